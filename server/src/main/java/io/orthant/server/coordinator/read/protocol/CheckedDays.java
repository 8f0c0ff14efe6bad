package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.expression.DateRange;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.Format4Ranges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The days of a job's tag ranges between two dates. Each has a bit after those of the operands, which says that no range has a
 * tag for it.
 */
public record CheckedDays(List<DateRange> ranges, int dayCount) {
    public static final CheckedDays NONE = new CheckedDays(List.of(), 0);

    /** A longer range stands for an open end, as in {@code d:2000-01-01 TO d:2027-01-31}. */
    private static final int MAX_RANGE_DAY_COUNT = 1_100;

    private static final int MAX_JOB_DAY_COUNT = 10_000;

    public static CheckedDays of(List<Operand> operands) {
        return of(operands, range -> range.bounds().findDays());
    }

    /** Returns the days that a node of release 0.4.0 checks, which all nodes must do until the feature version rises. */
    public static CheckedDays ofFormat4(List<Operand> operands) {
        return of(operands, Format4Ranges::findDays);
    }

    /** Returns the days for which an entry node has reserved {@code dayCount} bits. */
    public static CheckedDays ofCount(List<Operand> operands, int dayCount) {
        CheckedDays days = dayCount == 0 ? NONE : of(operands);
        return days.dayCount == dayCount ? days : ofFormat4(operands);
    }

    private static CheckedDays of(List<Operand> operands, Function<Expression.TagRange, @Nullable DateRange> finder) {
        List<DateRange> ranges = new ArrayList<>(0);
        int dayCount = 0;
        for (Operand operand : operands) {
            DateRange range = operand.term() instanceof Expression.TagRange tags ? finder.apply(tags) : null;
            if (range != null && range.dayCount() <= Math.min(MAX_RANGE_DAY_COUNT, MAX_JOB_DAY_COUNT - dayCount)) {
                ranges.add(range);
                dayCount += range.dayCount();
            }
        }
        return dayCount == 0 ? NONE : new CheckedDays(ranges, dayCount);
    }

    /** Returns the distinct tags of the days whose bits are set in {@code missingBits}, from {@code firstBit} on. */
    public List<String> listMissingTags(BitSet missingBits, int firstBit) {
        Set<String> tags = new LinkedHashSet<>();
        int bit = firstBit;
        for (DateRange range : ranges) {
            for (int dayIndex = 0; dayIndex < range.dayCount(); dayIndex++) {
                if (missingBits.get(bit++)) {
                    tags.add(range.getDayTag(dayIndex));
                }
            }
        }
        return List.copyOf(tags);
    }
}
