package io.orthant.bitmap.storage;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Fills, switches and discards staged copies, which are internal tags under {@link TagKey#toStagedKey}. */
final class StagedTags {
    private final RangeContent content;
    private final TagWriter writer;

    StagedTags(RangeContent content) {
        this.content = content;
        writer = new TagWriter(content);
    }

    void stageUpdates(UpdateBatch batch) {
        UpdateBatch.Cursor update = content.toRows(batch).openCursor();
        while (update.next()) {
            writer.applyUpdate(TagKey.of(update.getTag()).toStagedKey(), update.getKind(), update::getIds);
        }
    }

    void stageAdditions(
            UpdateBatch batch, UnaryOperator<String> getCopyName, Function<String, List<String>> listMasks) {
        for (UpdateBatch.Cursor update = content.toRows(batch).openCursor(); update.next(); ) {
            RowSet rows = RowSet.of(update.getIds());
            for (String mask : listMasks.apply(update.getTag())) {
                rows = rows.subtract(content.readRows(TagKey.of(mask).toStagedKey()));
            }
            writer.editTag(
                    TagKey.of(getCopyName.apply(update.getTag())).toStagedKey(), rows.collectRows()::openCursor, true);
        }
    }

    void switchTags(TagSwitch tagSwitch) {
        RowSet newUsers = content.readRows(TagKey.of(tagSwitch.newUsersTag()).toStagedKey());
        if (newUsers.countRows(0) > 0) {
            writer.replaceTag(
                    TagKey.KNOWN_USERS,
                    content.readRows(TagKey.KNOWN_USERS)
                            .unite(content.createRowFilter().apply(newUsers)));
            content.dictionary.setUserCount(content.readRows(TagKey.KNOWN_USERS).countRows());
        }
        for (TagKey key : content.listKeys(tagSwitch.targets(), UnaryOperator.identity())) {
            if (!content.hasTag(key.toStagedKey())) {
                writer.dropTag(key);
            }
        }
        for (TagKey stagedKey : content.listKeys(tagSwitch.targets(), TagKey::toStagedKey)) {
            writer.replaceTag(stagedKey.toLiveKey(), content.readRows(stagedKey));
            writer.dropTag(stagedKey);
        }
    }

    void discardTags(TagSet targets) {
        for (TagKey stagedKey : content.listKeys(targets, TagKey::toStagedKey)) {
            // The mask of a replace gives rows to deleted users, whose IDs must not outlive it.
            if (content.readRows(stagedKey)
                            .subtract(content.readRows(TagKey.KNOWN_USERS))
                            .countRows(0)
                    > 0) {
                content.dictionary.markUnusedRows();
            }
            writer.dropTag(stagedKey);
        }
    }
}
