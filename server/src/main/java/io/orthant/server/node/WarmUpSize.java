package io.orthant.server.node;

/**
 * The amount of data and requests in a {@link WarmUp}. See journal/bugs/counts-fail-after-a-first-load.md.
 *
 * @param maxUpdatesPerRequest large requests take other branches in parsing, mapping and applying
 * @param countThreadCount enough for counts to share batches
 */
record WarmUpSize(int userCount, int tagCount, int maxUpdatesPerRequest, int countThreadCount, int countsPerRound) {
    /** Holds about 25 MiB of heap. */
    static final WarmUpSize SMALL = new WarmUpSize(1 << 18, 200, 50, 8, 200);

    /**
     * Holds about 70 MiB of heap. Each range has several tiles, and the methods that run once per batch of counts reach the
     * optimizing compiler, which takes a method after 5,000 to 15,000 calls.
     */
    static final WarmUpSize LARGE = new WarmUpSize(1 << 21, 2_000, 5_000, 20, 600);

    /** The warm-up shares the heap with the node's loaded replicas, and is in none of their budgets. */
    private static final long MIN_HEAP_BYTES_FOR_LARGE = 900L << 20;

    /** With fewer, the large warm-up does not end within the default timeout. */
    private static final int MIN_PROCESSOR_COUNT_FOR_LARGE = 4;

    static WarmUpSize selectSize(long heapBytes, int processorCount) {
        return heapBytes >= MIN_HEAP_BYTES_FOR_LARGE && processorCount >= MIN_PROCESSOR_COUNT_FOR_LARGE ? LARGE : SMALL;
    }
}
