package io.orthant.server.replica.erasures;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.server.codec.Checksums;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * A set of users that holds no string ID, with an index to find them in batches. The <em>digest</em> of a string ID has its position,
 * and the second 8 bytes of its SHA-256 instead of the text. An integer ID is its own digest. Immutable.
 */
public final class UserDigests {
    private final IdSet digests;
    private final long[] chunkIndexes;
    private final List<IdSet.Cursor> chunks = new ArrayList<>();

    /** @param digestSets results of {@link #computeDigests} */
    public UserDigests(List<IdSet> digestSets) {
        digests = uniteSets(digestSets);
        for (IdSet.Cursor chunk = digests.openCursor(); chunk.next(); ) {
            chunks.add(chunk.copy());
        }
        chunkIndexes = chunks.stream().mapToLong(IdSet.Cursor::getChunkIndex).toArray();
    }

    public static IdSet computeDigests(IdSet userIds) {
        List<StringId> strings = userIds.listStrings();
        if (strings.isEmpty()) {
            return userIds;
        }
        MessageDigest sha256 = Checksums.createSha256();
        return IdSet.ofStrings(
                strings.stream().map(userId -> computeDigest(userId, sha256)).toList());
    }

    /** Returns the chunks of {@code ids} in {@code interval}, whose bounds are those of chunks. */
    public static IdSet clipSet(IdSet ids, IdInterval interval) {
        IdSet.Builder result = new IdSet.Builder();
        for (IdSet.Cursor chunk = ids.openCursor(); chunk.next(); ) {
            if (interval.contains(chunk.getBaseId())) {
                result.addChunk(chunk);
            }
        }
        return result.build();
    }

    /** Cuts {@code ids} at {@code bounds}, which must include 0, and returns the parts by their lower bound. Only an empty set has an empty part. */
    public static SortedMap<Long, IdSet> splitSet(IdSet ids, NavigableSet<Long> bounds) {
        if (bounds.size() == 1 || ids.isEmpty()) {
            return new TreeMap<>(Map.of(0L, ids));
        }
        Map<Long, IdSet.Builder> builders = new HashMap<>();
        LongFunction<IdSet.Builder> provideBuilder = userId ->
                builders.computeIfAbsent(Objects.requireNonNull(bounds.floor(userId)), _ -> new IdSet.Builder());
        for (IdSet.Cursor chunk = ids.openCursor(); chunk.next(); ) {
            long baseId = chunk.getBaseId();
            if (Objects.equals(bounds.floor(baseId), bounds.floor(baseId + (IdSet.CHUNK_SIZE - 1)))) {
                provideBuilder.apply(baseId).addChunk(chunk);
            } else if (chunk.hasStrings()) {
                chunk.readStrings()
                        .forEach(userId ->
                                provideBuilder.apply(userId.getPosition()).add(userId));
            } else {
                chunk.forEachId(userId -> provideBuilder.apply(userId).add(userId));
            }
        }
        SortedMap<Long, IdSet> parts = new TreeMap<>();
        builders.forEach((bound, builder) -> parts.put(bound, builder.build()));
        return parts;
    }

    /** Unites halves, so that each ID is copied a logarithmic number of times. */
    public static IdSet uniteSets(List<IdSet> sets) {
        int middle = sets.size() / 2;
        return middle == 0
                ? sets.stream().findFirst().orElse(IdSet.EMPTY)
                : IdSets.unite(uniteSets(sets.subList(0, middle)), uniteSets(sets.subList(middle, sets.size())));
    }

    /** Returns those of {@code userIds} whose digest this set has. It takes time for their chunks only. */
    public IdSet selectUsers(IdSet.Cursor userIds) {
        IdSet.Builder matches = new IdSet.Builder();
        while (userIds.next()) {
            int index = Arrays.binarySearch(chunkIndexes, userIds.getChunkIndex());
            if (index >= 0 && userIds.hasStrings()) {
                List<StringId> candidates = chunks.get(index).readStrings();
                MessageDigest sha256 = Checksums.createSha256();
                userIds.readStrings().stream()
                        .filter(userId -> candidates.contains(computeDigest(userId, sha256)))
                        .forEachOrdered(matches::add);
            } else if (index >= 0) {
                IdSet.Cursor common = IdSets.intersect(copyChunk(userIds), copyChunk(chunks.get(index)))
                        .openCursor();
                if (common.next()) {
                    matches.addChunk(common);
                }
            }
        }
        return matches.build();
    }

    /** Returns {@code batch} without these users in the updates that {@code filter} accepts. An addition still creates its tag. */
    public UpdateBatch omitUsers(UpdateBatch batch, Predicate<UpdateBatch.Kind> filter) {
        return digests.isEmpty()
                ? batch
                : ValueUpdates.omitUsers(
                        batch, update -> filter.test(update.getKind()) ? selectUsers(update.getIds()) : IdSet.EMPTY);
    }

    private static IdSet copyChunk(IdSet.Cursor chunk) {
        return new IdSet.Builder().addChunk(chunk).build();
    }

    private static StringId computeDigest(StringId userId, MessageDigest sha256) {
        return new StringId(
                userId.getPosition(), Arrays.copyOfRange(sha256.digest(userId.getUtf8()), Long.BYTES, 2 * Long.BYTES));
    }
}
