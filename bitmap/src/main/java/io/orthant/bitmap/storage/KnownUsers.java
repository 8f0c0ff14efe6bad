package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.names.TagDictionary;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Divides the additions of a batch, whose IDs must lie inside the range, by whether the range knows their users. Reads no file. */
public final class KnownUsers {
    private KnownUsers() {}

    /** Returns {@code batch} without the additions of unknown users. An addition that loses all its IDs still creates its tag. */
    public static UpdateBatch omitUnknownUsers(RangeVersion version, UpdateBatch batch) {
        UpdateBatch.Builder result = new UpdateBatch.Builder(batch.getBytes().length);
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            IdSet userIds = IdSets.collect(update.getIds());
            IdSet keptIds = update.getKind().addsUsers() ? selectKnownUsers(version, userIds) : userIds;
            if (keptIds.getCardinality() == userIds.getCardinality()) {
                result.appendUpdate(update);
            } else if (update.getKind().hasValues()) {
                Set<Object> kept = new HashSet<>(ValueUpdates.listIds(keptIds.openCursor()));
                List<ValueUpdates.Pair> pairs = ValueUpdates.listPairs(update);
                ValueUpdates.appendPairs(
                        result,
                        update,
                        pairs.stream()
                                .filter(pair -> kept.contains(pair.userId()))
                                .toList());
            } else if (update.getKind().hasPrefix()) {
                result.appendAssignment(update.getPrefix(), update.getTag(), keptIds);
            } else {
                result.append(update.getKind(), update.getTag(), keptIds);
            }
        }
        return result.build();
    }

    /** Returns the users that {@link #omitUnknownUsers} omits. */
    public static UpdateBatch selectUnknownUsers(RangeVersion version, UpdateBatch batch) {
        UpdateBatch.Builder result = new UpdateBatch.Builder();
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind().addsUsers()) {
                IdSet userIds = IdSets.collect(update.getIds());
                result.append(
                        UpdateBatch.Kind.ADD_KNOWN_USERS,
                        UpdateBatch.NO_TAG,
                        IdSets.subtract(userIds, selectKnownUsers(version, userIds)));
            }
        }
        return result.build();
    }

    private static IdSet selectKnownUsers(RangeVersion version, IdSet userIds) {
        RangeContent content = version.getContent();
        IdSet rows = content.selectMembers(
                TagDictionary.KNOWN_USERS, content.dictionary.findRows(userIds).openCursor());
        return rows.getCardinality() == userIds.getCardinality() ? userIds : content.dictionary.toIds(rows);
    }
}
