package io.orthant.cli.importing.source;

import io.orthant.client.api.TableColumns;
import java.util.List;
import java.util.stream.Stream;

/** Limits the number of sources that are open at once, so that their Parquet readers fit the heap together. */
public final class ReaderBudget {
    private ReaderBudget() {}

    /** Returns how many readers of the source with the highest estimate fit the heap, and at least 1. */
    public static int computeMaxReaderCount(List<Source> sources, TableColumns columns) {
        long readerBytes = sources.parallelStream()
                .mapToLong(source -> source.estimateHeapBytes(columns))
                .reduce(1, Math::max);
        return Math.clamp(Runtime.getRuntime().maxMemory() / readerBytes, 1, Integer.MAX_VALUE);
    }

    /** Returns a stream for an operation that opens each source. It is parallel only if a reader per thread fits the heap. */
    public static Stream<Source> streamSources(List<Source> sources, TableColumns columns) {
        return computeMaxReaderCount(sources, columns) > Runtime.getRuntime().availableProcessors()
                ? sources.parallelStream()
                : sources.stream();
    }
}
