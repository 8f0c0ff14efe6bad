package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.KNOWN_USERS;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.List;
import java.util.function.Function;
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
                writer.applyUpdate(provideCopyId(pin, update.getTag()), update.getKind(), update::getIds);
            }
        }
    }

    void stageAdditions(
            UpdateBatch batch, UnaryOperator<String> getCopyName, Function<String, List<String>> listMasks) {
        try (TagDictionary.Pin pin = content.names.pinIds()) {
            for (UpdateBatch.Cursor update = content.toRows(batch).openCursor(); update.next(); ) {
                RowSet rows = RowSet.of(update.getIds());
                for (String mask : listMasks.apply(update.getTag())) {
                    rows = rows.subtract(readCopy(mask));
                }
                writer.editTag(
                        provideCopyId(pin, getCopyName.apply(update.getTag())), rows.collectRows()::openCursor, true);
            }
        }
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

    private static int provideCopyId(TagDictionary.Pin pin, String tag) {
        return pin.provideId(TagKey.of(tag).toStagedKey().getName());
    }
}
