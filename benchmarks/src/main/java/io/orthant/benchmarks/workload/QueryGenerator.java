package io.orthant.benchmarks.workload;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates queries. Immutable, so threads may share it. */
public final class QueryGenerator {
    public enum Shape {
        /** {@code (a AND b) AND NOT c}. */
        AND_NOT_3(2, 1, 1),
        /** Two ANDed groups of four tags, minus two tags. */
        GROUPS_10(2, 4, 2),
        /** Three ANDed groups of five tags, minus five tags. */
        GROUPS_20(3, 5, 5),
        OR_20(1, 20, 0);

        private final int groupCount;
        private final int groupSize;
        private final int excludedCount;

        Shape(int groupCount, int groupSize, int excludedCount) {
            this.groupCount = groupCount;
            this.groupSize = groupSize;
            this.excludedCount = excludedCount;
        }
    }

    public enum TagDistribution {
        ZIPF,
        UNIFORM,
        /** Uniform over the 100 densest tags. */
        DENSEST
    }

    private final long seed;
    private final int tagCount;
    private final ZipfDistribution zipf;

    public QueryGenerator(long seed, int tagCount) {
        this.seed = seed;
        this.tagCount = tagCount;
        zipf = new ZipfDistribution(tagCount);
    }

    /** Returns a query of the reference mix: equal shares of the shapes; 80% Zipf, 10% uniform and 10% densest. */
    public Query generateQuery(long index) {
        RandomGenerator random = new SplittableRandom(Randomness.hash(seed, -1, index));
        Shape shape = Shape.values()[random.nextInt(Shape.values().length)];
        TagDistribution distribution = switch (random.nextInt(10)) {
            case 0 -> TagDistribution.UNIFORM;
            case 1 -> TagDistribution.DENSEST;
            default -> TagDistribution.ZIPF;
        };
        return generateQuery(index, shape, distribution);
    }

    public Query generateQuery(long index, Shape shape, TagDistribution distribution) {
        RandomGenerator random = new SplittableRandom(Randomness.hash(seed, -2, index));
        Set<Integer> usedRanks = new HashSet<>();
        int[][] groups = new int[shape.groupCount][];
        for (int group = 0; group < groups.length; group++) {
            groups[group] = drawRanks(shape.groupSize, distribution, random, usedRanks);
        }
        return new Query(groups, drawRanks(shape.excludedCount, distribution, random, usedRanks));
    }

    private int[] drawRanks(int count, TagDistribution distribution, RandomGenerator random, Set<Integer> usedRanks) {
        int[] ranks = new int[count];
        for (int index = 0; index < count; ) {
            int rank = switch (distribution) {
                case ZIPF -> zipf.drawRank(random);
                case UNIFORM -> 1 + random.nextInt(tagCount);
                case DENSEST -> 1 + random.nextInt(Dataset.MIN_TAG_COUNT);
            };
            if (usedRanks.add(rank)) {
                ranks[index++] = rank;
            }
        }
        return ranks;
    }
}
