package io.orthant.benchmarks.load;

import io.orthant.benchmarks.analyst.Population;
import io.orthant.benchmarks.workload.Dataset;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * The files of a nightly refresh: a copy of about a tenth of the analyst tags, with about a fifth of the pairs, under {@link #PREFIX}. As in
 * a table that is partitioned by a hash of the user, each file has users of all ranges, and all tags.
 */
public final class RefreshInput {
    public static final String PREFIX = "partner:";

    private static final int FILE_COUNT = 32;

    /** Creates the file with an index. */
    public interface FileCreator {
        OutputStream createFile(int index) throws IOException;
    }

    /** @param loadedPairCount the pairs of all tags */
    public record Summary(long tagCount, long pairCount, long loadedPairCount) {}

    private RefreshInput() {}

    public static Summary writeFiles(Dataset dataset, FileCreator creator) {
        Population population = new Population(dataset);
        byte[][] rowEnds = new byte[dataset.tagCount()][];
        Arrays.setAll(rowEnds, tag -> {
            String name = population.getCatalog().formatName(tag);
            // The interests are few and large.
            boolean isCopied = tag % 11 == 0 || (tag % 2 == 0 && name.startsWith("interest:"));
            return (isCopied ? "," + PREFIX + name + "\n" : "").getBytes(StandardCharsets.UTF_8);
        });
        LongAdder pairCount = new LongAdder();
        LongAdder loadedPairCount = new LongAdder();
        ParallelTasks.forEachIndex("writer", Runtime.getRuntime().availableProcessors(), FILE_COUNT, index -> {
            try (OutputStream output = new BufferedOutputStream(creator.createFile(index), 1 << 16)) {
                output.write("user_id,tag\n".getBytes(StandardCharsets.UTF_8));
                for (long userId = index; userId < dataset.userCount(); userId += FILE_COUNT) {
                    byte[] rowStart = Long.toString(userId).getBytes(StandardCharsets.UTF_8);
                    int[] tags = population.generateTags(userId);
                    loadedPairCount.add(tags.length);
                    for (int tag : tags) {
                        if (rowEnds[tag].length > 0) {
                            output.write(rowStart);
                            output.write(rowEnds[tag]);
                            pairCount.increment();
                        }
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return new Summary(
                Arrays.stream(rowEnds).filter(rowEnd -> rowEnd.length > 0).count(),
                pairCount.sum(),
                loadedPairCount.sum());
    }
}
