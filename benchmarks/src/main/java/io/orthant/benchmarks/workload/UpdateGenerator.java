package io.orthant.benchmarks.workload;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates the update stream of a data set. Immutable, so threads may share it.
 *
 * <p>A hash assigns each pair either to adds or to removes. Updates therefore commute, and the data after a set of
 * requests does not depend on the order in which concurrent ones were applied.
 */
public final class UpdateGenerator {
    public static final int PAIRS_PER_REQUEST = 5_000;

    /** 1,000 new users per second at the reference rate of 100 requests per second. */
    private static final int NEW_USERS_PER_REQUEST = 10;

    private static final double REMOVE_SHARE = 0.2;
    private static final double HOT_SHARE = 0.6;
    /** A rare tag may have no member in an interval; after this many probes the remove becomes an add. */
    private static final int MAX_PROBES = 64;

    private static final ThreadLocal<char[]> SCRATCH = ThreadLocal.withInitial(() -> new char[Dataset.CHUNK_SIZE]);

    private final DataGenerator data;
    private final Dataset dataset;
    private final ZipfDistribution zipf;

    public UpdateGenerator(DataGenerator data) {
        this.data = data;
        dataset = data.getDataset();
        zipf = new ZipfDistribution(dataset.tagCount());
    }

    /** Returns the exclusive upper bound of the IDs in the data and in the first {@code requestCount} requests. */
    public long getUserCountAfter(long requestCount) {
        return dataset.userCount() + requestCount * NEW_USERS_PER_REQUEST;
    }

    public UpdatePairs generateRequest(long requestIndex) {
        RandomGenerator random = new SplittableRandom(Randomness.hash(dataset.seed(), -3, requestIndex));
        UpdatePairs pairs = new UpdatePairs(
                new int[PAIRS_PER_REQUEST], new long[PAIRS_PER_REQUEST], new boolean[PAIRS_PER_REQUEST]);
        long firstNewId = getUserCountAfter(requestIndex);
        long firstHotId = (long) dataset.getFirstHotChunk() << Dataset.CHUNK_BITS;
        char[] scratch = SCRATCH.get();
        for (int index = 0; index < PAIRS_PER_REQUEST; index++) {
            int rank = zipf.drawRank(random);
            long userId;
            if (index < NEW_USERS_PER_REQUEST) {
                userId = firstNewId + index;
                while (isRemovable(rank, userId)) {
                    rank = zipf.drawRank(random);
                }
            } else {
                boolean isHot = random.nextDouble() < HOT_SHARE || firstHotId == 0;
                long fromId = isHot ? firstHotId : 0;
                long toId = isHot ? firstNewId : firstHotId;
                userId = random.nextDouble() < REMOVE_SHARE ? findRemovable(rank, fromId, toId, random, scratch) : -1;
                pairs.isRemove()[index] = userId >= 0;
                if (userId < 0) {
                    do {
                        userId = random.nextLong(fromId, toId);
                    } while (isRemovable(rank, userId));
                }
            }
            pairs.ranks()[index] = rank;
            pairs.userIds()[index] = userId;
        }
        return pairs;
    }

    private long findRemovable(int rank, long fromId, long toId, RandomGenerator random, char[] scratch) {
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            long userId = data.findMemberNear(rank, random.nextLong(fromId, toId), random, scratch);
            if (userId >= 0 && isRemovable(rank, userId)) {
                return userId;
            }
        }
        return -1;
    }

    private boolean isRemovable(int rank, long userId) {
        return Randomness.hash(~dataset.seed(), rank, userId) < 0;
    }
}
