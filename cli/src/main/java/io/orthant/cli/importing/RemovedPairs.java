package io.orthant.cli.importing;

import io.netty.util.collection.LongObjectHashMap;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.cli.importing.source.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The pairs that the files of an unordered set remove, within one partition of the user IDs. Threads first record all removals, and
 * then check the additions. A string ID counts by its position, so a collision can only cause a needless refusal.
 */
final class RemovedPairs {
    /** A slot of 12 bytes in a table that is a quarter full after it has grown, and the old table. */
    static final int PAIR_BYTES = 72;

    private static final int TAG_BYTES = 512;

    private final int partitionIndex;
    private final int partitionCount;
    private final long maxBytes;

    /** The values hold one or two sources that remove the pair; any source differs from one of two. */
    private final Map<String, LongObjectHashMap<List<Source>>> removersByTag = new HashMap<>();

    private long byteCount;

    /** Beyond {@code maxBytes}, removals are only counted. */
    RemovedPairs(int partitionIndex, int partitionCount, long maxBytes) {
        this.partitionIndex = partitionIndex;
        this.partitionCount = partitionCount;
        this.maxBytes = maxBytes;
    }

    /** Estimates the heap that all removals take, also those that were only counted. */
    synchronized long getByteCount() {
        return byteCount;
    }

    synchronized void clear() {
        removersByTag.clear();
    }

    /** Returns whether {@code batch} has a removal. */
    boolean recordRemovals(Source source, UpdateBatch batch) {
        boolean hasRemoval = false;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() == UpdateBatch.Kind.REMOVE) {
                hasRemoval = true;
                recordRemoval(source, update.getTag(), update.getIds());
            }
        }
        return hasRemoval;
    }

    private synchronized void recordRemoval(Source source, String tag, IdSet.Cursor userIds) {
        byteCount += removersByTag.containsKey(tag) ? 0 : TAG_BYTES;
        LongObjectHashMap<List<Source>> removers =
                byteCount > maxBytes ? null : removersByTag.computeIfAbsent(tag, _ -> new LongObjectHashMap<>());
        List<Source> onlySource = List.of(source);
        while (userIds.next()) {
            userIds.forEachId(userId -> {
                long key = computeKey(userId);
                if (computePartition(key, partitionCount) != partitionIndex) {
                    return;
                }
                byteCount += PAIR_BYTES;
                if (removers != null && byteCount <= maxBytes) {
                    removers.merge(
                            key,
                            onlySource,
                            (sources, _) ->
                                    sources.getFirst().equals(source) ? sources : List.of(sources.getFirst(), source));
                }
            });
        }
    }

    /** @throws IllegalArgumentException if {@code batch} adds a pair that another source removes */
    void checkAdditions(Source source, UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            String tag = update.getTag();
            LongObjectHashMap<List<Source>> removers = removersByTag.get(tag);
            if (update.getKind() != UpdateBatch.Kind.ADD || removers == null) {
                continue;
            }
            for (IdSet.Cursor userIds = update.getIds(); userIds.next(); ) {
                IdSet.Cursor chunk = userIds;
                userIds.forEachId(userId -> {
                    List<Source> sources = removers.get(computeKey(userId));
                    if (sources != null) {
                        sources.stream()
                                .filter(other -> !other.equals(source))
                                .findFirst()
                                .ifPresent(other -> {
                                    throw createConflictError(source, other, tag, describeUser(chunk, userId));
                                });
                    }
                });
            }
        }
    }

    /** A bijection that spreads IDs with any stride, since the map's own hash function only folds the halves. */
    static long computeKey(long userId) {
        long product = userId * 0x9E3779B97F4A7C15L;
        return (product ^ product >>> Integer.SIZE) * 0x9E3779B97F4A7C15L;
    }

    static long computePartition(long key, int partitionCount) {
        return Long.remainderUnsigned(key >>> Integer.SIZE, partitionCount);
    }

    static String describeUser(IdSet.Cursor chunk, long userId) {
        return !chunk.hasStrings()
                ? Long.toString(userId)
                : chunk.readStrings().stream()
                        .filter(text -> text.getPosition() == userId)
                        .map(text -> TagNames.describe(text.toString()))
                        .findFirst()
                        .orElseThrow();
    }

    private static IllegalArgumentException createConflictError(Source adder, Source remover, String tag, String user) {
        return new IllegalArgumentException(adder.location() + " adds the user " + user + " to the tag "
                + TagNames.describe(tag) + " and " + remover.location() + " removes that user, so the result depends on"
                + " their order; pass --in-order and the files as arguments in their order; nothing was imported");
    }
}
