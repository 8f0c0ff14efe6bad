package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.names.TagDictionary;

/** Divides the additions of a batch, whose IDs must lie inside the range, by whether the range knows their users. Reads no file. */
public final class KnownUsers {
    private KnownUsers() {}

    /** Returns {@code batch} without the additions of unknown users. An addition that loses all its IDs still creates its tag. */
    public static UpdateBatch omitUnknownUsers(RangeVersion version, UpdateBatch batch) {
        return ValueUpdates.omitUsers(batch, update -> {
            IdSet userIds = update.getKind().addsUsers() ? IdSets.collect(update.getIds()) : IdSet.EMPTY;
            IdSet knownIds = userIds.isEmpty() ? userIds : selectKnownUsers(version, userIds);
            return knownIds.getCardinality() == userIds.getCardinality()
                    ? IdSet.EMPTY
                    : IdSets.subtract(userIds, knownIds);
        });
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
