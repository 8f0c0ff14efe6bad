package io.orthant.server.replica.tags;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.server.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The pairs of each target of a replace in one range, now and in the staged copies, in the order of {@link #listTargets}. */
public record TargetSizes(long[] currentCounts, long[] stagedCounts) {
    private static final RecordCodec CODEC = new RecordCodec(List.of(TargetSizes.class));

    /** Returns one element for each name, prefix and interval. */
    public static List<TagSet> listTargets(TagSet targets) {
        return Stream.of(
                        targets.names().stream().map(TagSet::ofName),
                        targets.prefixes().stream().map(TagSet::ofPrefix),
                        targets.intervals().stream().map(TagSet::ofInterval))
                .flatMap(sets -> sets)
                .toList();
    }

    public static TargetSizes measureTargets(RangeStore store, TagSet targets) {
        List<TagSet> tagSets = listTargets(targets);
        return new TargetSizes(store.countPairs(tagSets), store.countStagedPairs(tagSets));
    }

    public static TargetSizes decode(byte[] bytes) {
        return (TargetSizes) CODEC.decode(ByteBuffer.wrap(bytes));
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }
}
