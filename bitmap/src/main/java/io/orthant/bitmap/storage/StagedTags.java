package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.KNOWN_USERS;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.List;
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
                    writer.applyUpdate(copyId, update.getKind(), IdSets.collect(update.getIds()));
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
        addKnownUsers(readCopy(tagSwitch.newUsersTag()));
        TagSet targets = tagSwitch.targets();
        discardInheritedEmptyCopies(new TagSet(List.of(), targets.prefixes(), targets.intervals()));
        TagSet stampedTargets = new TagSet(targets.names(), targets.prefixes());
        RangeVersion version = new RangeVersion(content);
        for (int tagId : content.listIds(targets, UnaryOperator.identity())) {
            TagKey key = TagKey.of(content.names, tagId);
            if (content.hasTag(content.findId(key.toStagedKey()))) {
                continue;
            }
            if (!tagSwitch.keepsTags() || !version.ownsTag(key)) {
                writer.dropTag(tagId);
            } else if (stampedTargets.contains(key.toString())) {
                writer.replaceTag(tagId, RowSet.EMPTY);
            } else if (version.getMemberBound(tagId) != 0) {
                int addSeconds = Slots.getAddSeconds(content.directory.findSlot(tagId));
                writer.replaceTag(tagId, RowSet.EMPTY);
                // The replacement has made the slot writable, and has marked it for the next checkpoint.
                Slots.setAddSeconds(content.directory.findSlot(tagId), addSeconds);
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

    /**
     * Like a live tag, a copy that a right half has from its parent counts only while it has members. So it does not matter whether a
     * replica has staged empty copies, as release 0.3.0 did.
     */
    private void discardInheritedEmptyCopies(TagSet targets) {
        UnaryOperator<RowSet> rowFilter = content.createRowFilter();
        for (int copyId : content.listIds(targets, TagKey::toStagedKey)) {
            if (Slots.getAddSeconds(content.directory.findSlot(copyId)) < content.birthSeconds
                    && rowFilter.apply(content.readRows(copyId)).countRows(0) == 0) {
                writer.dropTag(copyId);
            }
        }
    }

    /** Edits only the unknown ones, since a replacement of the known users would invalidate every stored result. */
    private void addKnownUsers(RowSet users) {
        if (users.countRows(0) > 0) {
            IdSet rows = content.createRowFilter()
                    .apply(users)
                    .subtract(content.readRows(KNOWN_USERS))
                    .collectRows();
            if (!rows.isEmpty()) {
                writer.editTag(KNOWN_USERS, rows, true);
                content.dictionary.addUserCount(rows.getCardinality());
            }
        }
    }

    void discardTags(TagSet targets) {
        for (int copyId : content.listIds(targets, TagKey::toStagedKey)) {
            // The mask of a replace gives rows to deleted users, whose IDs must not outlive it.
            if (!content.dictionary.hasUnusedRows() && hasUnknownUsers(copyId)) {
                content.dictionary.markUnusedRows();
            }
            writer.dropTag(copyId);
        }
    }

    private boolean hasUnknownUsers(int copyId) {
        // A save selects known users, and its evaluation may still run.
        if (ColdTag.findSelection(content, copyId) != null) {
            return false;
        }
        for (IdSet rows : content.readRows(copyId)) {
            if (new RowSearch(rows).selectMembers(content, KNOWN_USERS).getCardinality() < rows.getCardinality()) {
                return true;
            }
        }
        return false;
    }

    private RowSet readCopy(String tag) {
        return content.readRows(content.findId(TagKey.of(tag).toStagedKey()));
    }

    static int provideCopyId(TagDictionary.Pin pin, String tag) {
        return pin.provideId(TagKey.of(tag).toStagedKey().getName());
    }
}
