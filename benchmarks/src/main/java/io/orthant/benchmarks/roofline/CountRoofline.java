package io.orthant.benchmarks.roofline;

import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.QueryGenerator;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The counts per second at which this machine would do nothing but read their operands from memory.
 *
 * @param operandBytes the mean of the reference mix
 */
public record CountRoofline(double readBytesPerSecond, double operandBytes) {
    private static final int QUERY_COUNT = 20_000;

    /** The storage holds a denser chunk as a bitset, and a sparser one as 16-bit values. */
    private static final double MAX_ARRAY_DENSITY = 1.0 / 64;

    public static CountRoofline measure(Dataset dataset) {
        return new CountRoofline(ReadBandwidth.measureAllCores() * 1e9, estimateOperandBytes(dataset));
    }

    public double getCountsPerSecond() {
        return readBytesPerSecond / operandBytes;
    }

    /** Ignores the clustering of some tags, and the higher density of the newest IDs. */
    static double estimateOperandBytes(Dataset dataset) {
        QueryGenerator queries = new QueryGenerator(dataset.seed(), dataset.tagCount());
        double bytesPerUser = IntStream.range(0, QUERY_COUNT)
                .flatMap(index -> Arrays.stream(queries.generateQuery(index).listRanks()))
                .mapToDouble(dataset::getDensity)
                .map(density -> density > MAX_ARRAY_DENSITY ? 1.0 / Byte.SIZE : density * Character.BYTES)
                .sum();
        return bytesPerUser / QUERY_COUNT * (double) dataset.userCount();
    }
}
