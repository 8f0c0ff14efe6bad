package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.KNOWN_USERS;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.function.UnaryOperator;

/** Fills, switches and discards staged copies, which are internal tags under {@link TagKey#toStagedKey}. */
final class StagedTags {
    private final RangeContent content;
    private final PageWriter writer;

    StagedTags(RangeContent content) {
        this.content = content;
        writer = content.getWriter();
    }

    void stageUpdates(UpdateBatch batch) {
        try (TagDictionary.Pin pin = content.names.pinIds()) {
            for (UpdateBatch.Cursor update = content.toRows(batch).openCursor(); update.next(); ) {
                int copyId = provideCopyId(pin, update.getTag());
                if (update.getKind() == UpdateBatch.Kind.INCREMENT) {
                    incrementValues(copyId, update);
                } else {
                    writer.applyUpdate(copyId, update.getKind(), update::getIds);
                }
            }
        }
    }

    private void incrementValues(int copyId, UpdateBatch.Cursor update) {
        PendingEdits edits = new PendingEdits();
        IdSets.collect(update.getIds())
                .forEach(row -> edits.appendValueEdit(
                        copyId, (int) row, SortedEdits.INCREMENT, update.getValue(edits.getCount())));
        edits.applyEdits(writer, 0, edits.getCount());
    }

    void switchTags(TagSwitch tagSwitch) {
        RowSet newUsers = readCopy(tagSwitch.newUsersTag());
        if (newUsers.countRows(0) > 0) {
            writer.replaceTag(
                    KNOWN_USERS,
                    content.readRows(KNOWN_USERS)
                            .unite(content.createRowFilter().apply(newUsers)));
            content.dictionary.setUserCount(content.readRows(KNOWN_USERS).countRows());
        }
        for (int tagId : content.listIds(tagSwitch.targets(), UnaryOperator.identity())) {
            if (!content.hasTag(content.findId(TagKey.of(content.names, tagId).toStagedKey()))) {
                writer.dropTag(tagId);
            }
        }
        try (TagDictionary.Pin pin = content.names.pinIds()) {
            for (int copyId : content.listIds(tagSwitch.targets(), TagKey::toStagedKey)) {
                writer.copyTag(
                        copyId,
                        pin.provideId(
                                TagKey.of(content.names, copyId).toLiveKey().getName()));
                writer.dropTag(copyId);
            }
        }
    }

    void discardTags(TagSet targets) {
        for (int copyId : content.listIds(targets, TagKey::toStagedKey)) {
            // The mask of a replace gives rows to deleted users, whose IDs must not outlive it.
            if (content.readRows(copyId).subtract(content.readRows(KNOWN_USERS)).countRows(0) > 0) {
                content.dictionary.markUnusedRows();
            }
            writer.dropTag(copyId);
        }
    }

    private RowSet readCopy(String tag) {
        return content.readRows(content.findId(TagKey.of(tag).toStagedKey()));
    }

    static int provideCopyId(TagDictionary.Pin pin, String tag) {
        return pin.provideId(TagKey.of(tag).toStagedKey().getName());
    }
}
