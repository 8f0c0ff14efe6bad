package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

public final class Evaluator {
    /** Returns the calling thread's evaluator. */
    public static Evaluator getForCurrentThread() {
        throw new UnsupportedOperationException();
    }

    public static void warmUp() {
        throw new UnsupportedOperationException();
    }

    public long count(Plan plan, RangeVersion version, IdInterval interval) {
        throw new UnsupportedOperationException();
    }

    public long[] countAll(List<Plan> plans, RangeVersion version, IdInterval interval) {
        throw new UnsupportedOperationException();
    }

    public long[][] countOverlaps(List<Plan> plans, RangeVersion version, IdInterval interval) {
        throw new UnsupportedOperationException();
    }

    public Audience materialize(Plan plan, RangeVersion version, IdInterval interval) {
        throw new UnsupportedOperationException();
    }

    public long[] countTags(Audience audience, List<String> tags) {
        throw new UnsupportedOperationException();
    }

    public TagCounts countTags(Audience audience, String prefix, @Nullable String fromTag, int limit) {
        throw new UnsupportedOperationException();
    }

    public Selection select(Plan plan, RangeVersion version, IdInterval interval, long maxIds, int maxBytes) {
        throw new UnsupportedOperationException();
    }
}
