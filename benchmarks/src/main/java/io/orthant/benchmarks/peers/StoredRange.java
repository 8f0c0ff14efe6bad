package io.orthant.benchmarks.peers;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.UpdatePairs;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.SegmentFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.roaringbitmap.RoaringBitmap;

/** A range on real files that is loaded, updated and checkpointed as on a node, with a clock on each step. */
final class StoredRange {
    /** The heap at which a range is checkpointed: a node's budget, shared by some twenty ranges. */
    private static final long MAX_DELTA_BYTES = 8 << 20;

    private static final int MAX_LOAD_BATCH_BYTES = 4 << 20;

    /** The work of all ranges, in nanoseconds, pairs and bytes. */
    static final class Totals {
        final LongAdder loadNanos = new LongAdder();
        final LongAdder loadedPairs = new LongAdder();
        final LongAdder loadCheckpointNanos = new LongAdder();
        final LongAdder updateNanos = new LongAdder();
        final LongAdder updatedPairs = new LongAdder();
        final LongAdder checkpointNanos = new LongAdder();
        final LongAdder checkpointBytes = new LongAdder();
    }

    private final IdInterval interval;
    private final Path baseFile;
    private final Totals totals;
    private final RangeStore store;

    /** Opens the first load of the range in {@code directory}, and creates it unless an earlier run did. */
    StoredRange(TagSource source, IdInterval interval, Path directory, Totals totals) throws IOException {
        this.interval = interval;
        this.totals = totals;
        baseFile = directory.resolve(interval.firstId() + "-" + interval.lastId() + ".segment");
        if (!Files.exists(baseFile)) {
            RangeStore loaded = loadTags(source);
            Path partialFile = Path.of(baseFile + ".partial");
            long start = System.nanoTime();
            writeFile(loaded.beginCheckpoint(true), partialFile);
            totals.loadCheckpointNanos.add(System.nanoTime() - start);
            Files.move(partialFile, baseFile);
        }
        store = RangeStore.open(interval, List.of(mapFile(baseFile)));
    }

    RangeStore getStore() {
        return store;
    }

    /** Applies the range's share of each request as one batch. */
    void applyUpdates(List<UpdatePairs> requests) {
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        for (UpdatePairs pairs : requests) {
            for (int index = 0; index < pairs.getPairCount(); index++) {
                if (interval.contains(pairs.userIds()[index])) {
                    UpdateBatch.Kind kind = pairs.isRemove()[index] ? UpdateBatch.Kind.REMOVE : UpdateBatch.Kind.ADD;
                    builder.append(
                            kind, Dataset.getTagName(pairs.ranks()[index]), new long[] {pairs.userIds()[index]}, 1);
                }
            }
            applyBatch(store, builder.build(), totals.updateNanos, totals.updatedPairs);
            if (store.getDeltaBytes() > MAX_DELTA_BYTES) {
                try {
                    runCheckpoint();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    private void runCheckpoint() throws IOException {
        Path file = Path.of(baseFile + "." + ProcessHandle.current().pid());
        long start = System.nanoTime();
        Checkpoint checkpoint = store.beginCheckpoint(store.needsCompaction());
        writeFile(checkpoint, file);
        store.finishCheckpoint(checkpoint, mapFile(file));
        totals.checkpointNanos.add(System.nanoTime() - start);
        totals.checkpointBytes.add(Files.size(file));
        Files.delete(file);
    }

    private RangeStore loadTags(TagSource source) {
        RangeStore loaded = RangeStore.open(interval, List.of());
        int fromChunk = (int) (interval.firstId() >> Dataset.CHUNK_BITS);
        int toChunk = (int) (interval.lastId() >> Dataset.CHUNK_BITS) + 1;
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        for (int rank = 1; rank <= source.tagCount(); rank++) {
            RoaringBitmap members = source.reader().readMembers(rank, fromChunk, toChunk);
            IdSet.Builder ids = new IdSet.Builder();
            members.forEach((int id) -> ids.add(Integer.toUnsignedLong(id)));
            builder.append(UpdateBatch.Kind.ADD, Dataset.getTagName(rank), ids.build());
            if (builder.getByteCount() > MAX_LOAD_BATCH_BYTES || rank == source.tagCount()) {
                applyBatch(loaded, builder.build(), totals.loadNanos, totals.loadedPairs);
            }
        }
        return loaded;
    }

    private static void applyBatch(RangeStore target, UpdateBatch batch, LongAdder nanos, LongAdder pairCount) {
        long start = System.nanoTime();
        target.apply(batch);
        nanos.add(System.nanoTime() - start);
        pairCount.add(batch.getPairCount());
    }

    private static void writeFile(Checkpoint checkpoint, Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE)) {
            checkpoint.writeTo(channel);
        }
    }

    private static SegmentFile mapFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ)) {
            MemorySegment content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
            return SegmentFile.open(file.toString(), content);
        }
    }
}
