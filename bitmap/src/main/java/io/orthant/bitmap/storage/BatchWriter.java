package io.orthant.bitmap.storage;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import java.util.List;
import java.util.function.Supplier;

/** Distributes the updates of one batch to the tags, their staged copies and the known users. */
final class BatchWriter {
    /** The updates whose cache misses overlap. */
    private static final int PREFETCH_COUNT = 32;

    private final RangeContent content;
    private final List<TagSet> stagedTargets;
    private final PageWriter writer;
    private final NewUsers newUsers;
    private long changedUserCount;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int prefetchSink;

    BatchWriter(RangeContent content, List<TagSet> stagedTargets) {
        this.content = content;
        this.stagedTargets = stagedTargets;
        writer = content.getWriter();
        newUsers = new NewUsers(content);
    }

    /** Returns the number of users that the batch has deleted or unsuppressed. */
    long applyBatch(UpdateBatch idBatch) {
        UpdateBatch batch = content.toRows(idBatch);
        int[] offsets = new int[PREFETCH_COUNT];
        int[] lengths = new int[PREFETCH_COUNT];
        int[] tagIds = new int[PREFETCH_COUNT];
        UpdateBatch.Cursor ahead = batch.openCursor();
        UpdateBatch.Cursor update = batch.openCursor();
        Supplier<IdSet.Cursor> rows = update::getIds;
        try (TagDictionary.Pin pin = content.names.pinIds()) {
            for (int count = PREFETCH_COUNT; count == PREFETCH_COUNT; ) {
                for (count = 0; count < PREFETCH_COUNT && ahead.next(); count++) {
                    offsets[count] = ahead.getTagOffset();
                    lengths[count] = ahead.getTagLength();
                }
                pin.findIds(batch.getBytes(), offsets, lengths, count, tagIds);
                prefetchSink = content.directory.prefetchSlots(tagIds, count);
                for (int index = 0; index < count && update.next(); index++) {
                    if (lengths[index] > 0) {
                        applyToTag(pin, batch.getBytes(), tagIds[index], update, rows);
                    }
                    applyToUsers(update.getKind(), rows);
                }
            }
        }
        addNewUsers();
        return changedUserCount;
    }

    /** @param foundId the result of a lookup before the previous updates, which may have created the name */
    private void applyToTag(
            TagDictionary.Pin pin, byte[] bytes, int foundId, UpdateBatch.Cursor update, Supplier<IdSet.Cursor> rows) {
        UpdateBatch.Kind kind = update.getKind();
        int tagId = foundId;
        if (tagId == TagDictionary.NO_TAG) {
            tagId = kind == UpdateBatch.Kind.REMOVE || kind == UpdateBatch.Kind.DROP
                    ? pin.findId(bytes, update.getTagOffset(), update.getTagLength())
                    : pin.provideId(bytes, update.getTagOffset(), update.getTagLength());
        }
        writer.applyUpdate(tagId, kind, rows);
        if (!stagedTargets.isEmpty() && stagedTargets.stream().anyMatch(targets -> targets.contains(update.getTag()))) {
            writer.applyUpdate(
                    pin.provideId(TagKey.of(update.getTag()).toStagedKey().getName()), kind, rows);
        }
    }

    private void applyToUsers(UpdateBatch.Kind kind, Supplier<IdSet.Cursor> rows) {
        if (kind.addsUsers()) {
            newUsers.collectRows(rows.get());
        } else if (kind == UpdateBatch.Kind.DELETE_USERS) {
            // The dictionary has retired the rows, so the other tags can keep them.
            addNewUsers();
            changedUserCount +=
                    content.selectMembers(TagDictionary.KNOWN_USERS, rows.get()).getCardinality();
            writer.editTag(TagDictionary.KNOWN_USERS, rows, false);
        } else if (kind == UpdateBatch.Kind.UNSUPPRESS_USERS) {
            changedUserCount += IdSets.collect(rows.get()).getCardinality();
        }
    }

    private void addNewUsers() {
        IdSet rows = newUsers.takeRows();
        if (!rows.isEmpty()) {
            writer.editTag(TagDictionary.KNOWN_USERS, rows::openCursor, true);
            content.dictionary.addUserCount(rows.getCardinality());
        }
    }
}
