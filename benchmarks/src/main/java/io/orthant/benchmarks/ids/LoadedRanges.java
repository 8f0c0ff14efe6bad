package io.orthant.benchmarks.ids;

import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.IdKind;
import io.orthant.benchmarks.workload.UpdatePairs;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.CheckpointWriter;
import io.orthant.bitmap.segment.InputFile;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A data set under one kind of ID, in ranges of equally many users. */
final class LoadedRanges implements AutoCloseable {
    private static final int RANGE_USERS = 1 << 20;

    /** Range bounds come from every this many users. */
    private static final int SAMPLE_STRIDE = 16;

    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final IdKind idKind;
    private final long[] firstIds;
    private final List<RangeStore> stores;

    LoadedRanges(DataGenerator data, IdKind idKind) {
        this.idKind = idKind;
        long userCount = data.getDataset().userCount();
        long[] samples = toIds(LongStream.range(0, userCount / SAMPLE_STRIDE).map(index -> index * SAMPLE_STRIDE))
                .toArray();
        firstIds = new long[(int) Math.ceilDiv(userCount, RANGE_USERS)];
        Arrays.setAll(
                firstIds, index -> index == 0 ? 0 : samples[index * (RANGE_USERS / SAMPLE_STRIDE)] & -IdSet.CHUNK_SIZE);
        stores = IntStream.range(0, firstIds.length)
                .mapToObj(index -> IdInterval.ofHalfOpen(
                        firstIds[index], index + 1 < firstIds.length ? firstIds[index + 1] : null))
                .map(interval -> RangeStore.create(heap, interval))
                .toList();
        IntStream.range(0, data.getDataset().getChunkCount()).parallel().forEach(chunk -> loadChunk(data, chunk));
        stores.parallelStream().forEach(this::renumberRows);
    }

    /** Returns a request's part for each range. */
    @Nullable
    UpdateBatch[] encodeRequest(UpdatePairs pairs) {
        Map<Integer, LongStream.Builder> usersBySignedRank = new TreeMap<>();
        for (int index = 0; index < pairs.getPairCount(); index++) {
            int signedRank = pairs.isRemove()[index] ? -pairs.ranks()[index] : pairs.ranks()[index];
            usersBySignedRank
                    .computeIfAbsent(signedRank, _ -> LongStream.builder())
                    .add(pairs.userIds()[index]);
        }
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        usersBySignedRank.forEach((rank, users) -> batch.append(
                rank < 0 ? Kind.REMOVE : Kind.ADD, Dataset.getTagName(Math.abs(rank)), toIds(users.build())));
        return batch.build().partition(firstIds);
    }

    void applyParts(@Nullable UpdateBatch[] parts) {
        for (int index = 0; index < parts.length; index++) {
            UpdateBatch part = parts[index];
            if (part != null) {
                synchronized (stores.get(index)) {
                    stores.get(index).apply(part);
                }
            }
        }
    }

    long countUsers(Plan plan) {
        return stores.stream()
                .mapToLong(store -> Evaluator.startCounts(List.of(plan), store.getVersion(), IdInterval.ALL)
                        .finish()[0])
                .sum();
    }

    /** Selects the IDs of all users of {@code plan}, and returns their number. */
    long selectUsers(Plan plan) {
        return stores.stream()
                .map(store -> Evaluator.startSelection(
                                plan, store.getVersion(), IdInterval.ALL, Long.MAX_VALUE, Integer.MAX_VALUE)
                        .finish())
                .mapToLong(selection -> selection.ids().getCardinality())
                .sum();
    }

    long getResidentBytes() {
        return heap.getUsedBytes();
    }

    long getDictionaryBytes() {
        return stores.stream()
                .mapToLong(store -> store.getVersion().getDictionary().getByteCount())
                .sum();
    }

    @Override
    public void close() {
        stores.forEach(RangeStore::close);
        heap.close();
    }

    private void loadChunk(DataGenerator data, int chunk) {
        char[] values = new char[Dataset.CHUNK_SIZE];
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int rank = 1; rank <= data.getDataset().tagCount(); rank++) {
            LongStream users = IntStream.range(0, data.generateValues(rank, chunk, values))
                    .mapToLong(index -> ((long) chunk << Dataset.CHUNK_BITS) + values[index]);
            batch.append(Kind.ADD, Dataset.getTagName(rank), toIds(users));
        }
        applyParts(batch.build().partition(firstIds));
    }

    private IdSet toIds(LongStream userIndexes) {
        return idKind == IdKind.STRING
                ? IdSet.ofStrings(userIndexes
                        .mapToObj(index -> StringId.parse(idKind.toText(index), IdHash.SHA_256))
                        .toList())
                : IdSet.of(userIndexes.map(idKind::toInteger).toArray());
    }

    private void renumberRows(RangeStore store) {
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            Checkpoint checkpoint = store.beginCheckpoint(true);
            new CheckpointWriter(checkpoint, new PurgeState(0, false), Channels.newChannel(output))
                    .writeFile(List.of(), 0);
            SegmentFile file = SegmentFile.open("base", new MemoryFile(ByteBuffer.wrap(output.toByteArray())));
            store.finishRenumbering(
                    checkpoint,
                    new SegmentSource(List.of(file), _ -> {})
                            .loadStore(heap, store.getVersion().getInterval()));
            file.release();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record MemoryFile(ByteBuffer content) implements InputFile {
        @Override
        public long getByteCount() {
            return content.capacity();
        }

        @Override
        public void readBytes(long offset, byte[] target, int length) {
            content.get((int) offset, target, 0, length);
        }

        @Override
        public void close() {}
    }
}
