package io.orthant.bitmap.storage;

/** Estimates how often each range was evaluated recently. It has no lock: a race or a hash collision only skews an estimate. */
final class RangeActivity {
    /** Many times the replicas of a node. */
    private static final int SLOT_COUNT = 1 << 12;

    /** About a second of a busy node's evaluations. */
    static final int HALF_LIFE_EVALUATIONS = 1 << 13;

    private final int[] evaluationCounts = new int[SLOT_COUNT];
    private int maxCount;
    private int countSinceHalving;

    void recordEvaluation(RangeVersion version) {
        maxCount = Math.max(maxCount, ++evaluationCounts[locateSlot(version)]);
        if (++countSinceHalving >= HALF_LIFE_EVALUATIONS) {
            countSinceHalving = 0;
            maxCount /= 2;
            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                evaluationCounts[slot] /= 2;
            }
        }
    }

    /** Returns the range's evaluations relative to those of the most evaluated range. */
    double getShare(RangeVersion version) {
        return (evaluationCounts[locateSlot(version)] + 1.0) / (maxCount + 1);
    }

    /** Changes with each evaluation, so it can seed a random choice without shared state or real randomness. */
    int getCountSinceHalving() {
        return countSinceHalving;
    }

    private static int locateSlot(RangeVersion version) {
        return System.identityHashCode(version.cachedTags) & (SLOT_COUNT - 1);
    }
}
