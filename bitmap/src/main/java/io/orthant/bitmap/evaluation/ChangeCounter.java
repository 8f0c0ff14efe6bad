package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditKind;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes by how much a count has changed since an earlier position of the edit stream, from the current version alone.
 *
 * <p>Only an edited row can change the count. Such a row is usually edited in one factor of the plan's intersection, and the others give
 * it the same answer as before. So those factors go first, and eliminate most rows. For each remaining row, a group's earlier count of
 * operands is its current one minus the row's edits, which decides the edited factors in both states. If a window is stored, its {@link ChangeLog} replaces the edits of its tags.
 */
final class ChangeCounter {
    /** A term with the IDs of its own tags and their edits. */
    private static final class EditedTerm {
        final Term term;
        final List<EditedTerm> children = new ArrayList<>(0);
        int[] tagIds = {};

        /** Twice the index of each edited row, plus 1 for a remove. */
        int[] edits = {};

        /** Of a group that consists of one pattern or tag range which could be stored. */
        @Nullable
        TagBlocks blocks;

        /** Whether {@link #edits} are the changes of the term itself. */
        boolean hasOwnChanges;

        // These include the children.
        int tagCount;
        boolean isEdited;

        EditedTerm(Term term) {
            this.term = term;
        }
    }

    private record Factor(EditedTerm term, boolean isExcluded, long bit) {}

    // The bits of a row's state.
    private static final int IS_MEMBER = 1;
    private static final int WAS_MEMBER = 2;

    private static final int MAX_TAGS = 4_096;

    /** Per tile. Beyond this many edits, and one more per tag of the plan, a scan is cheaper. */
    private static final int MAX_EDITS_PER_TILE = 48;

    /** Keeps the work within a slice. */
    private static final int MAX_EDITS = 16_384;

    // Per tile, about the cost of a scan that shares its pass and reads stored sets.
    private static final long SCAN_COST = 3_000;
    private static final long SCAN_COST_PER_TAG = 50;

    /** What an edit costs more than a logged change, and the edits of a window from which that is worth a log. */
    private static final long EDIT_COST = 30;

    private static final int MIN_LOGGED_EDITS = 64;

    private final RangeVersion version;
    private final EditPosition since;
    private final Binder binder;
    private final Workspace workspace;
    private final EditedRows rows = new EditedRows();
    private final List<Factor> factors = new ArrayList<>();
    private int tagCount;
    private int editCount;

    private ChangeCounter(Binder binder, EditPosition since) {
        this.binder = binder;
        workspace = binder.pass.workspace;
        version = binder.pass.version;
        this.since = since;
    }

    static OptionalLong computeChange(
            Plan plan,
            RangeVersion version,
            EditPosition since,
            @Nullable StoredSets storedSets,
            MemoryAccount account) {
        if (version.getTileCount() > Pass.MAX_TILES) {
            return OptionalLong.empty();
        }
        Workspace workspace = Workspace.acquire(account);
        try {
            Pass pass = new Pass(workspace, version, 0, version.getTileCount(), 1);
            ChangeCounter counter = new ChangeCounter(new Binder(pass, storedSets, false), since);
            return counter.readFactors(plan.root) ? counter.new Prober().computeChange() : OptionalLong.empty();
        } finally {
            workspace.release();
        }
    }

    /** Like all methods that read edits, returns false if the change cannot or should not be computed from them. */
    private boolean readFactors(Term.Intersection root) {
        if (root.getFactorCount() >= Long.SIZE) {
            return false;
        }
        for (int index = 0; index < root.getFactorCount(); index++) {
            factors.add(new Factor(new EditedTerm(root.getFactor(index)), root.isExcluded(index), 1L << index));
        }
        for (Factor factor : factors) {
            if (!resolveTags(factor.term)) {
                return false;
            }
        }
        // Without cardinalities, the factors with few tags are the best guess for cheap and selective ones.
        factors.sort(Comparator.comparingInt(factor -> (factor.term.tagCount + 1) * (factor.isExcluded ? 8 : 1)));
        if (version.hasHiddenRows()) {
            factors.add(new Factor(new EditedTerm(Term.KNOWN_USERS), false, Long.MIN_VALUE));
            resolveTags(factors.getLast().term);
        }
        for (Factor factor : factors) {
            if (!readEdits(factor.term, factor.bit)) {
                return false;
            }
        }
        return true;
    }

    private boolean resolveTags(EditedTerm edited) {
        TagDictionary dictionary = version.getTagDictionary();
        switch (edited.term) {
            case Term.Intersection intersection -> {
                for (int index = 0; index < intersection.getFactorCount(); index++) {
                    edited.children.add(new EditedTerm(intersection.getFactor(index)));
                }
            }
            case Term.Group group -> {
                edited.tagIds = new int[group.tags().size()];
                Arrays.setAll(edited.tagIds, index -> group.tags().get(index).findId(dictionary));
                for (Expression.TagMatcher matcher : group.matchers()) {
                    TagSelection selection = dictionary.selectTags(matcher);
                    if (!appendTags(edited, selection)) {
                        return false;
                    }
                    if (binder.storedSets != null && isWindow(group) && TagBlocks.isStorable(selection.getTagCount())) {
                        edited.blocks = binder.storedSets.provideBlocks(matcher, selection);
                    }
                }
                group.subterms().forEach(subterm -> edited.children.add(new EditedTerm(subterm)));
                if (edited.tagIds.length > 1
                        && group.tags().size() + group.matchers().size() > 1
                        && !removeRepeats(edited, group)) {
                    return false;
                }
            }
            case Term.Leaf leaf -> {
                for (Expression.TagTerm tagTerm : leaf.condition().listTagTerms()) {
                    TagSelection selection = switch (tagTerm) {
                        case Expression.Tag tag ->
                            TagSelection.ofIds(TagKey.of(tag.name()).findId(dictionary));
                        case Expression.TagMatcher matcher -> dictionary.selectTags(matcher);
                    };
                    if (!appendTags(edited, selection)) {
                        return false;
                    }
                }
            }
        }
        edited.tagCount = edited.tagIds.length;
        tagCount += edited.tagCount + 1;
        for (EditedTerm child : edited.children) {
            if (!resolveTags(child)) {
                return false;
            }
            edited.tagCount += child.tagCount;
        }
        return tagCount <= MAX_TAGS;
    }

    private static boolean isWindow(Term.Group group) {
        return group.threshold() != Term.Group.PARITY
                && group.matchers().size() == 1
                && group.tags().isEmpty()
                && group.subterms().isEmpty();
    }

    private static boolean appendTags(EditedTerm edited, TagSelection selection) {
        int count = edited.tagIds.length;
        if (count + selection.getTagCount() > MAX_TAGS) {
            return false;
        }
        edited.tagIds = Arrays.copyOf(edited.tagIds, count + selection.getTagCount());
        System.arraycopy(selection.toIds(), 0, edited.tagIds, count, selection.getTagCount());
        return true;
    }

    /** The stream lists the edits of a repeated tag once, so a group in which it counts twice needs a scan. */
    private static boolean removeRepeats(EditedTerm edited, Term.Group group) {
        if (group.isUnion() && group.matchers().isEmpty()) {
            return true;
        }
        long presentCount = Arrays.stream(edited.tagIds)
                .filter(tagId -> tagId != TagDictionary.NO_TAG)
                .count();
        edited.tagIds = TagSelection.ofIds(edited.tagIds).toIds();
        return group.isUnion() || edited.tagIds.length == presentCount;
    }

    private boolean readEdits(EditedTerm edited, long factorBit) {
        if (edited.tagIds.length > 0 && !readOwnEdits(edited, factorBit)) {
            return false;
        }
        edited.isEdited = edited.edits.length > 0;
        for (EditedTerm child : edited.children) {
            if (!readEdits(child, factorBit)) {
                return false;
            }
            edited.isEdited |= child.isEdited;
        }
        return true;
    }

    private boolean readOwnEdits(EditedTerm edited, long factorBit) {
        long maxEditCount = Math.min(MAX_EDITS, (long) version.getTileCount() * (MAX_EDITS_PER_TILE + tagCount / 2));
        int maxCount = (int) maxEditCount - editCount;
        StoredSets.Reader storedSets = binder.storedSets;
        TagBlocks blocks = edited.blocks;
        int threshold = edited.term instanceof Term.Group group ? group.threshold() : 0;
        int[] changes = storedSets == null || blocks == null
                ? null
                : storedSets.readChanges(workspace, blocks, threshold, since, maxCount);
        if (changes != null) {
            editCount += changes.length;
            rows.reserveRows(changes.length);
            Arrays.setAll(changes, index -> 2 * rows.addRow(changes[index] >>> 1, factorBit) + (changes[index] & 1));
            edited.edits = changes;
            edited.hasOwnChanges = true;
            return true;
        }
        EditCursor cursor = version.readEditsSince(since, edited.tagIds, maxCount);
        if (storedSets != null && blocks != null && (cursor == null || cursor.getEditCount() >= MIN_LOGGED_EDITS)) {
            long savedCost = cursor == null ? version.getTileCount() * SCAN_COST : cursor.getEditCount() * EDIT_COST;
            storedSets.requestChanges(workspace, blocks, threshold, savedCost);
        }
        return cursor != null && (cursor.getEditCount() == 0 || addEdits(edited, cursor, factorBit));
    }

    private boolean addEdits(EditedTerm edited, EditCursor cursor, long factorBit) {
        editCount += cursor.getEditCount();
        int[] edits = new int[cursor.getEditCount()];
        int count = 0;
        rows.reserveRows(edits.length);
        while (cursor.next()) {
            EditKind kind = cursor.getKind();
            boolean isMemberEdit = kind == EditKind.ADD || kind == EditKind.REMOVE;
            if (edited.term instanceof Term.Group && isMemberEdit) {
                edits[count++] = 2 * rows.addRow(cursor.getRow(), factorBit) + (kind == EditKind.REMOVE ? 1 : 0);
            } else if (kind != EditKind.TOUCHED
                    && kind != EditKind.CREATED
                    && (kind != EditKind.VALUE || edited.term instanceof Term.Leaf)) {
                return false;
            }
        }
        edited.edits = count == edits.length ? edits : Arrays.copyOf(edits, count);
        return true;
    }

    /** Evaluates terms on edited rows, which it refers to by their index. A method returns null once a scan would be cheaper. */
    private final class Prober {
        private final long maxCost;

        Prober() {
            maxCost = Math.min(
                    Costs.SLICE,
                    2 * Costs.OPEN * tagCount + version.getTileCount() * (SCAN_COST + tagCount * SCAN_COST_PER_TAG));
        }

        OptionalLong computeChange() {
            int[] remaining = new int[rows.count];
            Arrays.setAll(remaining, index -> index);
            byte[] states = new byte[rows.count];
            Arrays.fill(states, (byte) (IS_MEMBER | WAS_MEMBER));
            int count = remaining.length;
            for (int step = 0; step < 2 * factors.size() && count > 0; step++) {
                count = applyFactor(
                        factors.get(step % factors.size()), step >= factors.size(), remaining, count, states);
            }
            long change = 0;
            for (int index = 0; index < count; index++) {
                change += (states[remaining[index]] & IS_MEMBER) - (states[remaining[index]] & WAS_MEMBER) / WAS_MEMBER;
            }
            return count < 0 ? OptionalLong.empty() : OptionalLong.of(change);
        }

        /** Evaluates {@code factor} on the rows that are or are not edited in it. Returns the count of the remaining rows, or -1. */
        private int applyFactor(Factor factor, boolean isEdited, int[] remaining, int count, byte[] states) {
            int[] selected = new int[count];
            int selectedCount = 0;
            long inversion = isEdited ? 0 : -1;
            for (int index = 0; index < count; index++) {
                selected[selectedCount] = remaining[index];
                selectedCount += Long.bitCount((rows.factorBits[remaining[index]] ^ inversion) & factor.bit);
            }
            if (selectedCount == 0) {
                return count;
            }
            byte[] results = evaluateTerm(factor.term, isEdited, Arrays.copyOf(selected, selectedCount));
            if (results == null) {
                return -1;
            }
            int negation = factor.isExcluded ? IS_MEMBER | WAS_MEMBER : 0;
            for (int index = 0; index < selectedCount; index++) {
                states[selected[index]] &= (byte) (results[index] ^ negation);
            }
            int keptCount = 0;
            for (int index = 0; index < count; index++) {
                remaining[keptCount] = remaining[index];
                keptCount += -states[remaining[index]] >>> 31;
            }
            return keptCount;
        }

        private byte @Nullable [] evaluateTerm(EditedTerm edited, boolean mayBeEdited, int[] indexes) {
            if (edited.hasOwnChanges) {
                byte[] states = probeNode(edited.term, indexes);
                if (states != null && mayBeEdited) {
                    int[] gains = sumGains(edited);
                    for (int index = 0; index < states.length; index++) {
                        states[index] ^= (byte) ((gains[indexes[index]] & 1) * WAS_MEMBER);
                    }
                }
                return states;
            }
            // Binding a wider term would fold it, which is a scan.
            if ((!(mayBeEdited && edited.isEdited) && edited.tagCount <= Binder.MAX_OPERANDS / 2)
                    || edited.term instanceof Term.Leaf) {
                return probeNode(edited.term, indexes);
            }
            return edited.term instanceof Term.Intersection intersection
                    ? evaluateIntersection(edited, intersection, indexes)
                    : evaluateGroup(edited, ((Term.Group) edited.term).threshold(), indexes);
        }

        private byte @Nullable [] probeNode(Term term, int[] indexes) {
            binder.startTerm(term);
            while (binder.advance()) {
                if (workspace.cost > maxCost) {
                    return null;
                }
            }
            Node node = binder.getResult();
            if (workspace.cost + node.estimateProbeCost(indexes.length) > maxCost) {
                return null;
            }
            long rowList = listRows(indexes);
            long marks = workspace.allocateMarks(indexes.length);
            node.markRows(rowList, marks, indexes.length, 0, version.getTileCount());
            byte[] states = new byte[indexes.length];
            for (int index = 0; index < states.length; index++) {
                states[index] = (byte) (-Memory.getInt(marks, index) & (IS_MEMBER | WAS_MEMBER));
            }
            return states;
        }

        private byte @Nullable [] evaluateIntersection(
                EditedTerm edited, Term.Intersection intersection, int[] indexes) {
            byte[] states = new byte[indexes.length];
            Arrays.fill(states, (byte) (IS_MEMBER | WAS_MEMBER));
            for (int factor = 0; factor < edited.children.size(); factor++) {
                byte[] results = evaluateTerm(edited.children.get(factor), true, indexes);
                if (results == null) {
                    return null;
                }
                for (int index = 0; index < states.length; index++) {
                    states[index] &= (byte) (intersection.isExcluded(factor) ? ~results[index] : results[index]);
                }
            }
            return states;
        }

        private byte @Nullable [] evaluateGroup(EditedTerm edited, int threshold, int[] indexes) {
            long[] counts = countTags(edited.tagIds, indexes);
            if (counts == null) {
                return null;
            }
            int[] gains = sumGains(edited);
            long[] earlierCounts = new long[counts.length];
            Arrays.setAll(earlierCounts, index -> counts[index] - gains[indexes[index]]);
            for (EditedTerm child : edited.children) {
                byte[] results = evaluateTerm(child, true, indexes);
                if (results == null) {
                    return null;
                }
                for (int index = 0; index < counts.length; index++) {
                    counts[index] += results[index] & IS_MEMBER;
                    earlierCounts[index] += (results[index] & WAS_MEMBER) / WAS_MEMBER;
                }
            }
            byte[] states = new byte[indexes.length];
            for (int index = 0; index < states.length; index++) {
                states[index] = (byte) ((Term.Group.acceptsCount(threshold, counts[index]) ? IS_MEMBER : 0)
                        | (Term.Group.acceptsCount(threshold, earlierCounts[index]) ? WAS_MEMBER : 0));
            }
            return states;
        }

        /** Returns for each edited row its adds minus its removes. */
        private int[] sumGains(EditedTerm edited) {
            int[] gains = new int[rows.count];
            for (int edit : edited.edits) {
                gains[edit >>> 1] += 1 - 2 * (edit & 1);
            }
            return gains;
        }

        /** Returns for each row how many of the tags have it. */
        private long @Nullable [] countTags(int[] tagIds, int[] indexes) {
            workspace.cost += (long) tagIds.length * indexes.length * Costs.BITSET_PROBE;
            long rowList = listRows(indexes);
            long marks = workspace.allocateMarks(indexes.length);
            long[] counts = new long[indexes.length];
            Operand[] tags = new Operand[Math.min(Workspace.BATCH_TAGS, tagIds.length)];
            for (int from = 0; from < tagIds.length; from += tags.length) {
                int batchCount = Math.min(tags.length, tagIds.length - from);
                System.arraycopy(tagIds, from, workspace.tagIds, 0, batchCount);
                workspace.prefetchTags(version, batchCount);
                int openCount = 0;
                for (int index = from; index < from + batchCount; index++) {
                    if (workspace.cost > maxCost) {
                        return null;
                    }
                    tags[openCount] = workspace.openTag(version, tagIds[index]);
                    openCount += tags[openCount].isEmpty(0) ? 0 : 1;
                }
                workspace.prefetchSearches(tags, openCount, rowList, indexes.length);
                for (int index = 0; index < openCount; index++) {
                    tags[index].addCounts(counts, rowList, marks);
                }
            }
            return counts;
        }

        private long listRows(int[] indexes) {
            long rowList = workspace.allocateRows(indexes.length);
            for (int index = 0; index < indexes.length; index++) {
                Memory.putInt(rowList, index, rows.rows[indexes[index]]);
            }
            return rowList;
        }
    }
}
