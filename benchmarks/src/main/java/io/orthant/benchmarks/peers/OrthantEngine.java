package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.load.LoadedTags;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.UpdatePairs;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** The product's storage and evaluator, holding all tags. The updates are applied in place, so the edited lists have gaps. */
final class OrthantEngine implements Engine {
    private static final int MAX_LOAD_BATCH_BYTES = 4 << 20;

    /** Applies batches, and sums their time and pairs over all ranges. */
    private record TimedWriter(LongAdder nanos, LongAdder pairCount) {
        TimedWriter() {
            this(new LongAdder(), new LongAdder());
        }

        void applyBatch(RangeStore store, UpdateBatch batch) {
            long start = System.nanoTime();
            store.apply(batch);
            nanos.add(System.nanoTime() - start);
            pairCount.add(batch.getPairCount());
        }

        double getNanosPerPair() {
            return nanos.doubleValue() / Math.max(1, pairCount.doubleValue());
        }
    }

    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final TimedWriter loader = new TimedWriter();
    private final TimedWriter updater = new TimedWriter();
    private final List<RangeStore> stores;
    private final long pairCount;
    private final IntFunction<String> tagNames;
    private List<RangeVersion> versions;

    OrthantEngine(TagSource source, int rangeBits) {
        tagNames = source.tags().names();
        Evaluator.warmUp(() -> false);
        stores = LongStream.range(0, Math.ceilDiv((long) source.chunkCount() << Dataset.CHUNK_BITS, 1L << rangeBits))
                .parallel()
                .mapToObj(index ->
                        loadRange(source, new IdInterval(index << rangeBits, ((index + 1) << rangeBits) - 1)))
                .toList();
        versions = stores.stream().map(RangeStore::getVersion).toList();
        pairCount = versions.parallelStream()
                .mapToLong(version -> AnalystQueries.sumBreakdown("ALL", version))
                .sum();
    }

    @Override
    public String getName() {
        return "Orthant";
    }

    /** The time includes parsing and planning. */
    @Override
    public Map<String, ToLongFunction<PeerQuery>> getStrategies() {
        return Map.of("fused", this::countUsers);
    }

    @Override
    public double getBytesPerPair() {
        long byteCount = versions.parallelStream()
                .flatMapToLong(version ->
                        version.streamTags("", null).mapToLong(key -> version.computeTagBytes(key.toString())))
                .sum();
        return (double) byteCount / (double) pairCount;
    }

    @Override
    public void close() {
        heap.close();
    }

    IntFunction<String> getTagNames() {
        return tagNames;
    }

    List<RangeVersion> getVersions() {
        return versions;
    }

    NativeHeap getHeap() {
        return heap;
    }

    /** Invalidates the earlier {@link #getVersions versions}. It ignores the users above the last range. */
    void applyRequest(UpdatePairs pairs) {
        stores.forEach(store -> applyRequest(store, pairs));
        versions = stores.stream().map(RangeStore::getVersion).toList();
    }

    private long countUsers(PeerQuery query) {
        List<TagKey> keys = new ArrayList<>();
        List<Plan> plans = List.of(Plan.compile(ExpressionParser.parse(query.expression()), name -> {
            keys.add(TagKey.of(name));
            return keys.getLast();
        }));
        // A node looks the names up together, too.
        TagKey.findIds(versions.getFirst().getTagDictionary(), keys);
        long count = 0;
        for (RangeVersion version : versions) {
            count += Evaluator.startCounts(plans, version, IdInterval.ALL).finish()[0];
        }
        return count;
    }

    void printStorageReport(PrintWriter output) {
        output.printf(
                "%,d pairs in %d ranges; applying a pair took %.1f ns in the first load, and %.0f ns in %,d updates%n",
                pairCount,
                versions.size(),
                loader.getNanosPerPair(),
                updater.getNanosPerPair(),
                updater.pairCount().sum());
    }

    private RangeStore loadRange(TagSource source, IdInterval interval) {
        RangeStore store = RangeStore.create(heap, interval);
        int fromChunk = (int) (interval.firstId() >> Dataset.CHUNK_BITS);
        int toChunk = (int) (interval.lastId() >> Dataset.CHUNK_BITS) + 1;
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        LoadedTags tags = source.tags();
        IntFunction<RoaringBitmap> members = tags.reader().readMembers(fromChunk, toChunk);
        for (int tag = tags.firstTag(); tag <= tags.lastTag(); tag++) {
            IdSet.Builder ids = new IdSet.Builder();
            members.apply(tag).forEach((int id) -> ids.add(Integer.toUnsignedLong(id)));
            IdSet idSet = ids.build();
            // As in an import, only the first range gets the tags in which it has no member.
            if (fromChunk == 0 || !idSet.isEmpty()) {
                builder.append(UpdateBatch.Kind.ADD, tagNames.apply(tag), idSet);
            }
            if (builder.getByteCount() > MAX_LOAD_BATCH_BYTES || tag == tags.lastTag()) {
                loader.applyBatch(store, builder.build());
            }
        }
        source.updates().forEach(pairs -> applyRequest(store, pairs));
        return store;
    }

    private void applyRequest(RangeStore store, UpdatePairs pairs) {
        IdInterval interval = store.getVersion().getInterval();
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        for (int index = 0; index < pairs.getPairCount(); index++) {
            if (interval.contains(pairs.userIds()[index])) {
                int tag = pairs.ranks()[index];
                long[] userIds = {pairs.userIds()[index]};
                if (tag == UpdatePairs.ALL_TAGS) {
                    builder.append(UpdateBatch.Kind.DELETE_USERS, "", userIds, 1);
                } else {
                    UpdateBatch.Kind kind = pairs.isRemove()[index] ? UpdateBatch.Kind.REMOVE : UpdateBatch.Kind.ADD;
                    builder.append(kind, tagNames.apply(tag), userIds, 1);
                }
            }
        }
        updater.applyBatch(store, builder.build());
    }
}
