package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.evaluation.ResolvedPlan.Part;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditKind;
import io.orthant.bitmap.storage.EditPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The edits of each part of a plan since a position. An edit is twice a row, plus 1 for a remove. If a group's family has a {@link
 * ChangeLog}, the group's own changes replace the edits of its tags.
 */
final class PlanEdits {
    private record LogUse(ChangeLog log, long savedCost) {}

    /** Reading an edit, and probing its row in the first factors. */
    static final long EDIT_COST = 70;

    /** What each tag of a group adds to that, since about one row in ten passes the other factors. */
    private static final long EDIT_COST_PER_TAG = TagProber.SEARCH_COST / 10;

    /** Fewer edits are not worth a log. */
    private static final int MIN_LOGGED_EDITS = 24;

    private static final int[] NO_EDITS = {};

    private final Pass pass;
    private final StoredSets.@Nullable Reader storedSets;
    private final EditPosition since;
    private final int maxEditCount;
    private final long scanCost;

    // By part.
    private final int[][] edits;
    private final boolean[] isLogged;

    private final List<LogUse> logUses = new ArrayList<>(0);
    private int editCount;

    /** @param scanCost what it costs if the edits are more than {@code maxEditCount} */
    PlanEdits(
            Pass pass,
            StoredSets.@Nullable Reader storedSets,
            ResolvedPlan plan,
            EditPosition since,
            int maxEditCount,
            long scanCost) {
        this.pass = pass;
        this.storedSets = storedSets;
        this.since = since;
        this.maxEditCount = maxEditCount;
        this.scanCost = scanCost;
        edits = new int[plan.partCount][];
        isLogged = new boolean[plan.partCount];
    }

    /** Returns false if the edits are unknown or too many, or do not determine the change. */
    boolean readEdits(List<Part> parts) {
        for (Part part : parts) {
            int[] ownEdits = part.tagIds().length == 0 ? NO_EDITS : readOwnEdits(part);
            if (ownEdits == null) {
                return false;
            }
            edits[part.index()] = ownEdits;
            editCount += ownEdits.length;
            if (!readEdits(part.children())) {
                return false;
            }
        }
        return true;
    }

    /** The logs have saved nothing if the count needs a scan after all. */
    void recordLogUses() {
        for (LogUse use : logUses) {
            Objects.requireNonNull(storedSets).recordUse(use.log, use.savedCost);
        }
    }

    int getEditCount() {
        return editCount;
    }

    /** Returns whether the edits of {@code part} are the changes of its result. */
    boolean isLogged(Part part) {
        return isLogged[part.index()];
    }

    boolean hasOwnEdits(Part part) {
        return edits[part.index()].length > 0;
    }

    /** Adds the edited rows of {@code part} and its children to {@code rows}, whose indexes replace them. Returns the number of edits. */
    int indexRows(Part part, EditedRows rows, long factorBit) {
        int[] ownEdits = edits[part.index()];
        for (int index = 0; index < ownEdits.length; index++) {
            ownEdits[index] = 2 * rows.addRow(ownEdits[index] >>> 1, factorBit) + (ownEdits[index] & 1);
        }
        int count = ownEdits.length;
        for (Part child : part.children()) {
            count += indexRows(child, rows, factorBit);
        }
        return count;
    }

    /** Returns for the {@link #indexRows index} of each row its adds minus its removes in the part's own tags. */
    int[] sumGains(Part part, int rowCount) {
        int[] gains = new int[rowCount];
        for (int edit : edits[part.index()]) {
            gains[edit >>> 1] += 1 - 2 * (edit & 1);
        }
        return gains;
    }

    private int @Nullable [] readOwnEdits(Part part) {
        int maxCount = maxEditCount - editCount;
        TagBlocks family = part.family();
        int[] changes = storedSets == null || family == null
                ? null
                : readChanges(part, storedSets.findLog(pass.workspace, family));
        if (changes == null) {
            EditCursor cursor = pass.version.readEditsSince(since, part.tagIds(), maxCount);
            int count = cursor == null ? maxCount : cursor.getEditCount();
            if (storedSets != null && family != null && count >= MIN_LOGGED_EDITS) {
                ChangeLog log =
                        storedSets.requestLog(pass.workspace, family, since, count, estimateSavedCost(part, count));
                changes = readChanges(part, log);
            }
            if (changes == null) {
                return cursor == null ? null : count == 0 ? NO_EDITS : convertEdits(part, cursor);
            }
        }
        isLogged[part.index()] = true;
        return changes.length <= maxCount ? changes : null;
    }

    private int @Nullable [] readChanges(Part part, @Nullable ChangeLog log) {
        if (log == null) {
            return null;
        }
        ChangeLog.Changes changes = log.readChanges(
                pass.workspace,
                since,
                pass.version.getEditPosition(),
                part.familyMask(),
                ((Term.Group) part.term()).threshold());
        if (changes == null) {
            return null;
        }
        logUses.add(new LogUse(log, estimateSavedCost(part, changes.editCount())));
        return changes.rows();
    }

    private long estimateSavedCost(Part part, int count) {
        return Math.min(scanCost, count * (EDIT_COST + part.tagCount() * EDIT_COST_PER_TAG));
    }

    private static int @Nullable [] convertEdits(Part part, EditCursor cursor) {
        int[] converted = new int[cursor.getEditCount()];
        int count = 0;
        boolean isGroup = part.term() instanceof Term.Group;
        while (cursor.next()) {
            EditKind kind = cursor.getKind();
            if (isGroup && (kind == EditKind.ADD || kind == EditKind.REMOVE)) {
                converted[count++] = 2 * cursor.getRow() + (kind == EditKind.REMOVE ? 1 : 0);
            } else if (kind != EditKind.TOUCHED && kind != EditKind.CREATED && (kind != EditKind.VALUE || !isGroup)) {
                return null;
            }
        }
        return count == converted.length ? converted : Arrays.copyOf(converted, count);
    }
}
