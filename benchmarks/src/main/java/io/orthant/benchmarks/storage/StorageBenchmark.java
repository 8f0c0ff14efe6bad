package io.orthant.benchmarks.storage;

import io.orthant.benchmarks.analyst.AnalystUpdates;
import io.orthant.benchmarks.analyst.DayHistory;
import io.orthant.benchmarks.analyst.Population;
import io.orthant.benchmarks.load.LoadedTags;
import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Profile;
import io.orthant.benchmarks.workload.UpdateGenerator;
import io.orthant.benchmarks.workload.UpdatePairs;
import io.orthant.benchmarks.workload.Workload;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.CheckpointWriter;
import io.orthant.bitmap.segment.InputFile;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.roaringbitmap.RoaringBitmap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Loads, updates, saves and reopens one range on one thread. It fails if a reopened store has another digest. */
@Command(name = "storage", description = "Measure the memory of one range, and the CPU time of its updates and files.")
public final class StorageBenchmark implements Callable<Integer> {
    private static final int CHUNKS_PER_BUNDLE = 4;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    @Option(names = "--profile", description = "Default: ${DEFAULT-VALUE}.")
    Profile profile = Profile.ANALYST_LOCAL;

    @Option(names = "--users", description = "Default: ${DEFAULT-VALUE}.")
    long userCount = 1 << 21;

    @Option(names = "--rounds", description = "Each has updates, a delta file and a start (default: ${DEFAULT-VALUE}).")
    int roundCount = 3;

    @Option(names = "--updates", description = "The pairs of one round (default: ${DEFAULT-VALUE}).")
    long updatePairCount = 2_000_000;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(
            names = "--apply",
            description = "Times updates by the length of their runs, and assignments, instead of files.")
    boolean timesApply;

    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private long pairCount;
    private long requestIndex;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StorageBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Dataset dataset = profile.createDataset(seed).withUserCount(userCount);
        LoadedTags tags = LoadedTags.generate(dataset);
        loadTags(tags, dataset.getChunkCount());
        writeFile("base file", 0, false);
        reopenStore();
        LongFunction<UpdatePairs> requests = createRequests(dataset);
        if (timesApply) {
            new ApplyCosts(store, () -> requests.apply(requestIndex++), tags.names(), userCount).printCosts(roundCount);
            return 0;
        }
        for (int round = 0; round < roundCount; round++) {
            applyUpdates(requests, tags.names());
            writeFile("delta file", SegmentSource.listFiles(store).size(), false);
            reopenStore();
        }
        writeFile("base file", 0, false);
        writeFile("renumbering", 0, true);
        reopenStore();
        return 0;
    }

    private static LongFunction<UpdatePairs> createRequests(Dataset dataset) {
        if (dataset.workload() == Workload.ANALYST) {
            AnalystUpdates updates = new AnalystUpdates(new Population(dataset));
            return index -> updates.generateRequest(index, DayHistory.LOADED);
        }
        return new UpdateGenerator(new DataGenerator(dataset))::generateRequest;
    }

    /** As in an import, the users arrive in bundles of all tags. */
    private void loadTags(LoadedTags tags, int chunkCount) {
        long nanos = 0;
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int chunk = 0; chunk < chunkCount; chunk += CHUNKS_PER_BUNDLE) {
            IntFunction<RoaringBitmap> members =
                    tags.reader().readMembers(chunk, Math.min(chunkCount, chunk + CHUNKS_PER_BUNDLE));
            for (int tag = tags.firstTag(); tag <= tags.lastTag(); tag++) {
                IdSet.Builder ids = new IdSet.Builder();
                members.apply(tag).forEach((int id) -> ids.add(id));
                pairCount += ids.getCardinality();
                if (ids.getCardinality() > 0) {
                    batch.append(UpdateBatch.Kind.ADD, tags.names().apply(tag), ids.build());
                }
                if (batch.getByteCount() > MAX_BATCH_BYTES || tag == tags.lastTag()) {
                    nanos += applyBatch(batch.build());
                }
            }
        }
        printResult(
                "import",
                nanos,
                "%,d pairs, %,d unsaved bytes; %s".formatted(pairCount, store.getUnsavedBytes(), describeMemory(heap)));
    }

    private void applyUpdates(LongFunction<UpdatePairs> requests, IntFunction<String> names) {
        long nanos = 0;
        long count = 0;
        while (count < updatePairCount) {
            UpdatePairs pairs = requests.apply(requestIndex++);
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int index = 0; index < pairs.getPairCount(); index++) {
                ApplyCosts.appendPair(batch, pairs, index, names);
            }
            store.setClockMillis(20 * requestIndex);
            nanos += applyBatch(batch.build());
            count += pairs.getPairCount();
        }
        printResult("updates", nanos, "%d ns per pair; %s".formatted(nanos / count, describeMemory(heap)));
    }

    private long applyBatch(UpdateBatch batch) {
        long startNanos = getCpuNanos();
        store.apply(batch);
        return getCpuNanos() - startNanos;
    }

    private void writeFile(String label, int retainedCount, boolean isRenumbering) throws IOException {
        long startNanos = getCpuNanos();
        List<SegmentFile> oldFiles = SegmentSource.listFiles(store);
        Checkpoint checkpoint = store.beginCheckpoint(isRenumbering);
        Path path = Files.createTempFile("segment", "");
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            new CheckpointWriter(checkpoint, new PurgeState(0, false), channel).writeFile(oldFiles, retainedCount);
        }
        SegmentFile file = SegmentFile.open(label, new OpenFile(new RandomAccessFile(path.toFile(), "r")));
        Files.delete(path);
        List<SegmentFile> files = new ArrayList<>(oldFiles.subList(0, retainedCount));
        files.add(file);
        SegmentSource source = new SegmentSource(files, _ -> {});
        if (isRenumbering) {
            store.finishRenumbering(checkpoint, source.loadStore(heap, IdInterval.ALL));
        } else {
            store.finishCheckpoint(checkpoint, source);
        }
        file.release();
        printResult(
                label,
                getCpuNanos() - startNanos,
                "%,d bytes, %.2f per pair".formatted(file.getByteCount(), (double) file.getByteCount() / pairCount));
    }

    private void reopenStore() throws IOException {
        long startNanos = getCpuNanos();
        try (NativeHeap otherHeap = new NativeHeap(Long.MAX_VALUE);
                RangeStore reopened = new SegmentSource(SegmentSource.listFiles(store), _ -> {})
                        .loadStore(otherHeap, IdInterval.ALL)) {
            printResult("start", getCpuNanos() - startNanos, describeMemory(otherHeap));
            if (reopened.getVersion().computeDigest() != store.getVersion().computeDigest()) {
                throw new IllegalStateException("the reopened store has another digest");
            }
        }
    }

    private String describeMemory(NativeHeap described) {
        return "%.3f bytes per pair used, %.3f reserved"
                .formatted(
                        (double) described.getUsedBytes() / pairCount,
                        (double) described.getReservedBytes() / pairCount);
    }

    private static void printResult(String label, long nanos, String details) {
        System.out.printf("%-12s %6.2f s  %s%n", label, nanos / 1e9, details);
    }

    static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private record OpenFile(RandomAccessFile file) implements InputFile {
        @Override
        public long getByteCount() throws IOException {
            return file.length();
        }

        @Override
        public synchronized void readBytes(long offset, byte[] target, int length) throws IOException {
            file.seek(offset);
            file.readFully(target, 0, length);
        }

        @Override
        public void close() {
            try {
                file.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
