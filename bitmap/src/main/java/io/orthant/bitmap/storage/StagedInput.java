package io.orthant.bitmap.storage;

import static io.orthant.bitmap.Decimals.NO_VALUE;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the input of a replace to the staged copies, as if it preceded the updates in {@link ReplacementSets}. The input of a pair is
 * void if the pair is masked, or if an assignment that covers its tag named another. Otherwise the pair's increments are added to it.
 */
final class StagedInput {
    private final RangeContent content;
    private final ReplacementSets sets;
    private final List<String> assignedPrefixes;

    /** Whether an update has concerned a target. Mostly none has, and no set of a single tag needs a lookup. */
    private final boolean hasTagSets;

    StagedInput(RangeContent content, ReplacementSets sets) {
        this.content = content;
        this.sets = sets;
        String start = sets.getAssignmentsTag("");
        TagKey startKey = TagKey.of(start).toStagedKey();
        assignedPrefixes = content.streamIds(startKey, startKey)
                .mapToObj(tagId ->
                        TagKey.of(content.names, tagId).toLiveKey().toString().substring(start.length()))
                .toList();
        TagKey setsKey = TagKey.of(sets.getAuxiliaryPrefix()).toStagedKey();
        int newUsersId = findCopyId(sets.getNewUsersTag());
        int deletedUsersId = findCopyId(sets.getMaskTag(UpdateBatch.NO_TAG));
        hasTagSets =
                content.streamIds(setsKey, setsKey).anyMatch(tagId -> tagId != newUsersId && tagId != deletedUsersId);
    }

    /** {@code batch} has only {@code ADD} and {@code PUT}. */
    void stageInput(UpdateBatch batch) {
        PageWriter writer = content.getWriter();
        NewUsers newUsers = new NewUsers(content);
        try (TagDictionary.Pin pin = content.names.pinIds()) {
            UpdateBatch rowBatch = content.toRows(batch);
            IdSet deletedUsers = readCopy(sets.getMaskTag(UpdateBatch.NO_TAG)).collectRows();
            for (UpdateBatch.Cursor update = rowBatch.openCursor(); update.next(); ) {
                String tag = update.getTag();
                IdSet users = IdSets.subtract(IdSets.collect(update.getIds()), deletedUsers);
                newUsers.collectRows(users.openCursor());
                int copyId = StagedTags.provideCopyId(pin, tag);
                IdSet rows = hasTagSets ? IdSets.subtract(users, selectMembers(sets.getMaskTag(tag), users)) : users;
                List<String> prefixes = hasTagSets
                        ? assignedPrefixes.stream().filter(tag::startsWith).toList()
                        : List.of();
                if (update.getKind().hasValues()) {
                    stageValues(update, rows, prefixes, copyId);
                } else if (!prefixes.isEmpty()
                        || (hasTagSets && content.hasTag(findCopyId(sets.getIncrementsTag(tag))))) {
                    stageBesideUpdates(update, rows, prefixes, copyId);
                } else {
                    stageRows(rows, copyId);
                }
            }
            IdSet unknownUsers = newUsers.takeRows();
            if (!unknownUsers.isEmpty()) {
                writer.editTag(StagedTags.provideCopyId(pin, sets.getNewUsersTag()), unknownUsers, true);
            }
        }
    }

    private void stageRows(IdSet rows, int copyId) {
        PageWriter writer = content.getWriter();
        if (content.hasTag(copyId)) {
            writer.editTag(copyId, rows, true);
        } else {
            // One record instead of one per row, which would push the ordinary edits out of the edit stream.
            writer.replaceTag(copyId, RowSet.of(rows));
            writer.addedPairCount += rows.getCardinality();
        }
    }

    /** Stages an add with the result of {@link #stageValues}, but expands only the rows that may keep or get a value, a tile at a time. */
    private void stageBesideUpdates(UpdateBatch.Cursor update, IdSet unmaskedRows, List<String> prefixes, int copyId) {
        String tag = update.getTag();
        IdSet expandedRows = IdSets.unite(
                selectMembers(sets.getIncrementsTag(tag), unmaskedRows),
                selectMembers(sets.getOwnAssignmentsTag(tag), unmaskedRows));
        if (content.hasTag(copyId) && ValueTags.hasValues(content.directory.findSlot(copyId))) {
            expandedRows = IdSets.unite(expandedRows, selectMembers(tag, unmaskedRows));
        }
        IdSet rows = IdSets.subtract(unmaskedRows, expandedRows);
        for (String prefix : prefixes) {
            rows = IdSets.subtract(rows, selectMembers(sets.getAssignmentsTag(prefix), rows));
        }
        stageRows(rows, copyId);
        for (IdSet.Cursor tile = expandedRows.openCursor(); tile.next(); ) {
            stageValues(update, new IdSet.Builder().addChunk(tile).build(), prefixes, copyId);
        }
    }

    /** Stages the pairs of {@code update} that are in {@code unmaskedRows}. */
    private void stageValues(UpdateBatch.Cursor update, IdSet unmaskedRows, List<String> prefixes, int copyId) {
        long[] keptRows = unmaskedRows.toArray();
        long[] rows =
                update.getKind().hasValues() ? IdSets.collect(update.getIds()).toArray() : keptRows;
        long[] values = readValues(sets.getIncrementsTag(update.getTag()), keptRows);
        long[] ownAssignments = readValues(sets.getOwnAssignmentsTag(update.getTag()), keptRows);
        List<long[]> assignments = new ArrayList<>();
        prefixes.forEach(prefix -> assignments.add(readValues(sets.getAssignmentsTag(prefix), keptRows)));
        PendingEdits edits = new PendingEdits();
        edits.appendEdit(copyId, 0, SortedEdits.STAMP);
        for (int index = 0, rank = 0; index < keptRows.length; index++) {
            while (rows[rank] != keptRows[index]) {
                rank++;
            }
            long assignmentCount = 0;
            for (long[] counts : assignments) {
                assignmentCount += counts[index];
            }
            long input = update.getKind().hasValues() ? update.getValue(rank) : Decimals.ONE;
            if (assignmentCount == ownAssignments[index]) {
                long sum = input + values[index];
                edits.appendValueEdit(
                        copyId, (int) keptRows[index], SortedEdits.PUT, Decimals.isValid(sum) ? sum : input);
            }
        }
        edits.applyEdits(content.getWriter(), 0, edits.getCount());
    }

    /** Returns 0 for a row that the staged copy of {@code tag} lacks. */
    private long[] readValues(String tag, long[] rows) {
        long[] values = new long[rows.length];
        try (TagView view = new TagView()) {
            if (view.open(new RangeVersion(content), TagKey.of(tag).toStagedKey())) {
                for (int index = 0; index < rows.length; index++) {
                    long value = view.findValue((int) rows[index]);
                    values[index] = value == NO_VALUE ? 0 : value;
                }
            }
        }
        return values;
    }

    /** Returns those of {@code rows} that are in the staged copy of {@code tag}. */
    private IdSet selectMembers(String tag, IdSet rows) {
        int copyId = findCopyId(tag);
        return content.hasTag(copyId) ? new RowSearch(rows).selectMembers(content, copyId) : IdSet.EMPTY;
    }

    private RowSet readCopy(String tag) {
        return content.readRows(findCopyId(tag));
    }

    private int findCopyId(String tag) {
        return content.findId(TagKey.of(tag).toStagedKey());
    }
}
