package io.orthant.client.api;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between exact numbers and those of a response, which are null below the caller's minimum audience size. */
public final class Disclosure {
    private Disclosure() {}

    /** Returns the text that stands for a withheld number. */
    public static String describeWithheld(@Nullable Long minAudienceSize) {
        return "fewer than " + Objects.toString(minAudienceSize, "the minimum audience size");
    }

    public static List<@Nullable Long> boxCounts(long[] counts) {
        return Arrays.stream(counts).<@Nullable Long>mapToObj(count -> count).toList();
    }

    static long[] requireCounts(List<@Nullable Long> counts, @Nullable Long minAudienceSize) {
        return counts.stream()
                .mapToLong(count -> requireValue(count, minAudienceSize))
                .toArray();
    }

    static <T> T requireValue(@Nullable T value, @Nullable Long minAudienceSize) {
        if (value == null) {
            throw new SmallAudienceException(minAudienceSize);
        }
        return value;
    }
}
