package io.orthant.cli.importing;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.cli.importing.source.JobOutput;
import io.orthant.cli.importing.source.ReaderBudget;
import io.orthant.cli.importing.source.Source;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportParameters;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.LocalReader;
import io.orthant.server.ingest.format.TableSet;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of a command before any loads. It refuses an invalid file, two files whose names give one tag, and two files that
 * <i>conflict</i>: one removes a pair that the other adds. Files without a conflict give the same result in any order.
 *
 * <p>The first pass validates each file and records its removals. If there are any, a second pass looks up the additions. If the
 * removals do not fit their share of the heap, both passes are repeated for each partition of the user IDs.
 */
final class InputCheck {
    /** A reader of a table holds four blocks and their batches. */
    private static final long READER_BYTES = 64 << 20;

    /** Follows the first pass. Several threads call it at once. */
    interface Observer {
        default void beforeSource(BufferedInputStream content) throws IOException {}

        default void onRead(long byteCount) {}

        default void onBatch(Source source, UpdateBatch batch) {}

        default void afterSource(List<String> ignoredColumns) {}
    }

    private static final Observer NO_OBSERVER = new Observer() {};

    private final Observer firstPassObserver;
    private final ImportSettings settings;
    private final LocalReader reader;
    private final long maxRemovalBytes;
    private final TableSet parts = new TableSet();
    private final Map<Source, String> derivedTags = new ConcurrentHashMap<>();

    InputCheck(ImportSettings settings, IdType idType, long maxRemovalBytes) {
        this(settings, idType, maxRemovalBytes, NO_OBSERVER);
    }

    InputCheck(ImportSettings settings, IdType idType, long maxRemovalBytes, Observer firstPassObserver) {
        this.firstPassObserver = firstPassObserver;
        this.settings = settings;
        this.maxRemovalBytes = maxRemovalBytes;
        reader = new LocalReader(IdScheme.of(idType), ForkJoinPool.commonPool());
    }

    /**
     * Call it once.
     *
     * @param sets of sources, which must be repeatable if they have removals; one set loads after another
     * @throws IllegalArgumentException if the sources must not load
     */
    void checkSets(List<List<Source>> sets) throws InterruptedException {
        boolean hasSeveralSources = sets.stream().mapToInt(List::size).sum() > 1;
        for (List<Source> set : sets) {
            checkSet(set, hasSeveralSources);
        }
        // A replace would keep only the last file of a tag, whereas adds in a stated order are meant to merge.
        (settings.replaces() ? List.of(sets.stream().flatMap(List::stream).toList()) : sets)
                .forEach(this::checkDerivedTags);
        try {
            parts.checkParts();
        } catch (InvalidImportException e) {
            throw new IllegalArgumentException(
                    settings.translateError(String.valueOf(e.getMessage())) + "; nothing was imported", e);
        }
    }

    /** Runs {@link ArgumentOrderCheck}. Several sources must be repeatable. */
    void checkArgumentOrder(List<Source> sources) {
        new ArgumentOrderCheck(
                        sources, (source, consumer) -> readUpdates(source, false, true, consumer), maxRemovalBytes)
                .checkOrder();
    }

    private void checkSet(List<Source> set, boolean hasSeveralSources) throws InterruptedException {
        RemovedPairs removals = new RemovedPairs(0, 1, set.size() > 1 ? maxRemovalBytes : 0);
        Set<Source> removers = ConcurrentHashMap.newKeySet();
        visitSources(
                set,
                source -> readUpdates(source, true, hasSeveralSources, batch -> {
                    firstPassObserver.onBatch(source, batch);
                    if (removals.recordRemovals(source, batch)) {
                        removers.add(source);
                    }
                }));
        if (set.size() < 2 || removers.isEmpty()) {
            return;
        }
        if (removals.getByteCount() <= maxRemovalBytes) {
            checkAdditions(set, removals);
            return;
        }
        int partitionCount = Math.toIntExact(Math.ceilDiv(removals.getByteCount(), maxRemovalBytes));
        removals.clear();
        for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
            RemovedPairs partition = new RemovedPairs(partitionIndex, partitionCount, Long.MAX_VALUE);
            visitSources(
                    List.copyOf(removers),
                    source -> readUpdates(source, false, true, batch -> partition.recordRemovals(source, batch)));
            checkAdditions(set, partition);
        }
    }

    private void checkAdditions(List<Source> set, RemovedPairs removals) throws InterruptedException {
        visitSources(set, source -> readUpdates(source, false, true, batch -> removals.checkAdditions(source, batch)));
    }

    private void readUpdates(
            Source source, boolean isFirstPass, boolean hasSeveralSources, Consumer<UpdateBatch> consumer) {
        Observer observer = isFirstPass ? firstPassObserver : NO_OBSERVER;
        try (BufferedInputStream content = source.openContent(settings.columns(), observer::onRead)) {
            observer.beforeSource(content);
            ImportParameters parameters = settings.chooseParameters(source, content);
            String derivedTag = settings.tag() == null ? parameters.tag() : null;
            List<String> ignoredColumns;
            if (derivedTag == null && (hasSeveralSources || source.isPart())) {
                // A later pass must not count the part again, nor judge it as a whole input.
                ignoredColumns = reader.readUpdates(
                        content, parameters, isFirstPass ? parts : new TableSet(), source.location(), consumer);
            } else if (JobOutput.isPartName(source.fileName())) {
                TableSet onlyPart = new TableSet();
                ignoredColumns = reader.readUpdates(content, parameters, onlyPart, source.fileName(), consumer);
                onlyPart.checkParts();
            } else {
                ignoredColumns = reader.readUpdates(content, parameters, null, source.location(), consumer);
            }
            observer.afterSource(ignoredColumns);
            if (derivedTag != null) {
                derivedTags.put(source, TagNames.normalize(derivedTag));
            }
        } catch (InvalidImportException e) {
            throw createError(source.location() + ": " + settings.translateError(String.valueOf(e.getMessage())), e);
        } catch (OrthantException e) {
            throw createError(source.location() + ": " + e.getDetail(), e);
        } catch (IOException e) {
            throw createError("cannot read " + source.location() + ": " + Source.describeReadError(e), e);
        }
    }

    private void checkDerivedTags(List<Source> sources) {
        Map<String, Source> sourcesByTag = new HashMap<>();
        for (Source source : sources) {
            String tag = derivedTags.get(source);
            Source other = tag == null ? null : sourcesByTag.put(tag, source);
            // The slices of one file share its opener.
            if (tag != null
                    && other != null
                    && !other.opener().equals(source.opener())
                    && !other.location().equals(source.location())) {
                throw createError(
                        other.location() + " and " + source.location() + " have the same tag, " + TagNames.describe(tag)
                                + ", since only a file's own name counts; rename them, import each directory with its"
                                + " own --tag-prefix or, to merge them, pass --tag",
                        null);
            }
        }
    }

    private static IllegalArgumentException createError(String problem, @Nullable Exception cause) {
        return new IllegalArgumentException(problem + "; nothing was imported", cause);
    }

    /** Runs {@code action} in parallel, and throws the error of the first source that has one. */
    private void visitSources(List<Source> sources, Consumer<Source> action) throws InterruptedException {
        int threadCount = Math.clamp(
                Runtime.getRuntime().maxMemory() / READER_BYTES,
                1,
                Math.min(settings.parallelism(), ReaderBudget.computeMaxReaderCount(sources, settings.columns())));
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            List<Future<?>> results = new ArrayList<>();
            sources.forEach(source -> results.add(threads.submit(() -> action.accept(source))));
            try {
                for (Future<?> result : results) {
                    result.get();
                }
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException unchecked ? unchecked : OrthantException.from(e);
            } finally {
                threads.shutdownNow();
            }
        }
    }
}
