package io.orthant.benchmarks.peers;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The roofline of a count: it finds the resident tags and reads each of their cache lines once, but computes nothing. */
record OperandLoader(OrthantEngine orthant, Prefetcher prefetcher) implements Engine {
    OperandLoader(OrthantEngine orthant) {
        this(orthant, new Prefetcher(1024));
    }

    @Override
    public String getName() {
        return "Only loading";
    }

    @Override
    public Map<String, ToLongFunction<PeerQuery>> getStrategies() {
        return Map.of("streams", this::loadOperands);
    }

    @Override
    public boolean returnsCounts() {
        return false;
    }

    @Override
    public double getBytesPerPair() {
        return orthant.getBytesPerPair();
    }

    private long loadOperands(PeerQuery query) {
        RangeVersion firstVersion = orthant.getVersions().getFirst();
        int[] tagIds = query.streamTags()
                .map(tag -> firstVersion.findId(TagKey.of(orthant.getTagNames().apply(tag))))
                .toArray();
        long sum = 0;
        try (TagView view = new TagView()) {
            for (RangeVersion version : orthant.getVersions()) {
                sum += version.prefetchSlots(tagIds, tagIds.length);
                for (int tagId : tagIds) {
                    view.open(version, tagId, MemoryAccount.UNLIMITED);
                    sum += loadExtent(view.getAddress(), (int) view.getByteCount());
                }
                prefetcher.loadExtents();
            }
        }
        return sum;
    }

    /** Several streams with one instruction per cache line keep the most lines in flight (journal/evaluator.md). */
    private int loadExtent(long address, int byteCount) {
        long part = byteCount < 4 * Bitsets.BYTES ? 0 : (byteCount / 8 & -Bitsets.ALIGNMENT) - Bitsets.ALIGNMENT;
        int sum = 0;
        for (int index = 0, end = (int) part / Integer.BYTES; index < end; index += Bitsets.ALIGNMENT / Integer.BYTES) {
            sum |= Memory.getInt(address, index)
                    | Memory.getInt(address + part, index)
                    | Memory.getInt(address + 2 * part, index)
                    | Memory.getInt(address + 3 * part, index)
                    | Memory.getInt(address + 4 * part, index)
                    | Memory.getInt(address + 5 * part, index)
                    | Memory.getInt(address + 6 * part, index)
                    | Memory.getInt(address + 7 * part, index);
        }
        prefetcher.addExtent(address + 8 * part, byteCount - 8 * part);
        return sum;
    }
}
