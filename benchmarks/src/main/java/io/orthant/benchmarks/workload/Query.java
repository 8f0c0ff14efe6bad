package io.orthant.benchmarks.workload;

import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * The users that are in some tag of every group and in no excluded tag. Every query shape has this form. Tags are given
 * by rank, and no rank occurs twice.
 */
public record Query(int[][] groups, int[] excluded) {
    /** Returns the query for all members of one tag. */
    public static Query ofTag(int rank) {
        return new Query(new int[][] {{rank}}, new int[0]);
    }

    /** Returns the ranks of all groups in order, and then the excluded ones. */
    public int[] listRanks() {
        return IntStream.concat(Arrays.stream(groups).flatMapToInt(Arrays::stream), Arrays.stream(excluded))
                .toArray();
    }

    public String toExpression() {
        StringJoiner expression = new StringJoiner(" AND ");
        for (int[] group : groups) {
            expression.add(formatUnion(group));
        }
        if (excluded.length > 0) {
            expression.add("NOT " + formatUnion(excluded));
        }
        return expression.toString();
    }

    private static String formatUnion(int[] ranks) {
        StringJoiner union = ranks.length == 1 ? new StringJoiner("") : new StringJoiner(" OR ", "(", ")");
        for (int rank : ranks) {
            union.add(Dataset.getTagName(rank));
        }
        return union.toString();
    }
}
