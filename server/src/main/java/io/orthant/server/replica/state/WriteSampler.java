package io.orthant.server.replica.state;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Measures where a range's update stream writes. The applying thread records; the event loop reads. */
public final class WriteSampler {
    /** Larger batches come from imports, whose rate says nothing about the load that will last. */
    private static final int MAX_BATCH_BYTES = 256 << 10;
    /** About a second of batches; enough to find the median within a few percent. */
    private static final int SAMPLE_COUNT = 128;

    private final long[] sampledIds = new long[SAMPLE_COUNT];
    private final SplittableRandom random = new SplittableRandom(0);
    private long sampleCount;
    private long pairCount;

    void recordBatch(UpdateBatch batch) {
        if (batch.getBytes().length > MAX_BATCH_BYTES || batch.getPairCount() == 0) {
            return;
        }
        long skippedPairCount = random.nextLong(batch.getPairCount());
        for (UpdateBatch.Cursor updates = batch.openCursor(); updates.next(); ) {
            for (IdSet.Cursor chunks = updates.getIds(); chunks.next(); ) {
                skippedPairCount -= chunks.getCardinality();
                if (skippedPairCount < 0) {
                    addSample(chunks.getBaseId(), batch.getPairCount());
                    return;
                }
            }
        }
    }

    public synchronized long getPairCount() {
        return pairCount;
    }

    public synchronized long[] getSampledIds() {
        return LongStream.range(Math.max(0, sampleCount - SAMPLE_COUNT), sampleCount)
                .map(number -> sampledIds[(int) (number % SAMPLE_COUNT)])
                .toArray();
    }

    synchronized void clear() {
        sampleCount = 0;
        pairCount = 0;
    }

    private synchronized void addSample(long userId, long batchPairCount) {
        sampledIds[(int) (sampleCount++ % SAMPLE_COUNT)] = userId;
        pairCount += batchPairCount;
    }
}
