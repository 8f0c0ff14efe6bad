package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.evaluation.ResolvedPlan.Part;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes by how much a count has changed since an earlier position of the edit stream, from the current version alone.
 *
 * <p>Only an edited row can change the count. Each factor of the plan's intersection tells for the <em>remaining</em> rows whether they are
 * members now, and whether they were: a group's earlier count of operands is its current one minus the row's edits. A row no longer remains
 * once it fails in both states, or once the factors in which it was edited have left it unchanged. The factors go by their cost per eliminated
 * row, so a wide one is probed for few rows or none. A method returns null or false once a scan would be cheaper.
 */
final class ChangeCounter {
    // The bits of a row's state.
    private static final int IS_MEMBER = 1;
    private static final int WAS_MEMBER = 2;
    private static final int BOTH_STATES = IS_MEMBER | WAS_MEMBER;

    // These keep the work, which cannot pause, within two slices.
    private static final int MAX_EDITS = 16_384;
    private static final long MAX_COST = 2 * Costs.SLICE;

    /** Even the scan of a tiny range takes about this long, with its share of a pass. */
    private static final long MIN_COST = 20_000;

    /** Each refusal by the estimate lowers it by this factor, so that an outdated one ends. */
    private static final float ESTIMATE_DECAY = 0.9f;

    /** The cost of fewer edits is mostly that of opening tags. */
    private static final int MIN_ESTIMATED_EDITS = 4_096;

    // Per tile, the guess for a plan that this node has not scanned.
    private static final long SCAN_COST = 4_000;
    private static final long SCAN_COST_PER_TAG = 150;

    private final Binder binder;
    private final RangeVersion version;
    private final Workspace workspace;
    private final Term.Intersection root;
    private final ResolvedPlan plan;
    private final PlanEdits edits;
    private final EditedRows rows;
    private final long maxCost;

    // The remaining rows, as a list and by their indexes in the edited rows; and their states.
    private final long rowList;
    private final long marks;
    private final int[] indexes;
    private final byte[] states;
    private int rowCount;

    /** The part of the workspace's cost that does not grow with the edits. */
    private long openCost;

    private ChangeCounter(Binder binder, Term.Intersection root, ResolvedPlan plan, PlanEdits edits, long maxCost) {
        this.binder = binder;
        this.root = root;
        this.plan = plan;
        this.edits = edits;
        this.maxCost = maxCost;
        version = binder.pass.version;
        workspace = binder.pass.workspace;
        rows = new EditedRows(edits.getEditCount());
        rowList = workspace.allocateRows(edits.getEditCount());
        marks = workspace.allocateMarks(edits.getEditCount());
        indexes = new int[edits.getEditCount()];
        states = new byte[edits.getEditCount()];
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
            Binder binder = new Binder(new Pass(workspace, version, 0, version.getTileCount(), 1), storedSets, false);
            ResolvedPlan resolved = plan.resolveTags(version.getTagDictionary(), binder.storedSets);
            long tileCost = plan.scanCostPerTile;
            long scanCost = version.getTileCount()
                    * (tileCost > 0 ? tileCost : SCAN_COST + resolved.tagCount * SCAN_COST_PER_TAG);
            long rangeEditCount = version.getEditPosition().editCount() - since.editCount();
            if (resolved.factors.isEmpty()
                    || since.rowEpoch() != version.getEditPosition().rowEpoch()) {
                return OptionalLong.empty();
            }
            if (rangeEditCount * resolved.costPerEdit > scanCost) {
                resolved.costPerEdit *= ESTIMATE_DECAY;
                return OptionalLong.empty();
            }
            return computeChange(binder, plan.root, resolved, since, scanCost, rangeEditCount);
        } finally {
            workspace.release();
        }
    }

    private static OptionalLong computeChange(
            Binder binder,
            Term.Intersection root,
            ResolvedPlan plan,
            EditPosition since,
            long scanCost,
            long rangeEditCount) {
        Workspace workspace = binder.pass.workspace;
        // Without hidden rows, every tag is a subset of the known users, which are the last factor.
        List<Part> factors =
                plan.factors.subList(0, plan.factors.size() - (binder.pass.version.hasHiddenRows() ? 0 : 1));
        int maxEditCount = (int) Math.min(MAX_EDITS, Math.max(MIN_COST, scanCost) / PlanEdits.EDIT_COST);
        PlanEdits edits = new PlanEdits(binder.pass, binder.storedSets, plan, since, maxEditCount, scanCost);
        boolean isRead = edits.readEdits(factors);
        // The work on logs so far serves all counts.
        long startCost = workspace.cost;
        long maxCost =
                startCost + Math.min(MAX_COST, Math.max(MIN_COST, scanCost) + plan.tagCount * TagProber.OPEN_COST);
        ChangeCounter counter =
                isRead && edits.getEditCount() > 0 ? new ChangeCounter(binder, root, plan, edits, maxCost) : null;
        OptionalLong change =
                counter != null ? counter.applyFactors(factors) : isRead ? OptionalLong.of(0) : OptionalLong.empty();
        if (change.isPresent()) {
            edits.recordLogUses();
        }
        if (rangeEditCount >= MIN_ESTIMATED_EDITS) {
            long cost = change.isEmpty()
                    ? 2 * scanCost
                    : workspace.cost
                            - startCost
                            - (counter == null ? 0 : counter.openCost)
                            + edits.getEditCount() * PlanEdits.EDIT_COST / 2;
            plan.costPerEdit = (plan.costPerEdit + (float) cost / rangeEditCount) / 2;
        }
        return change;
    }

    private OptionalLong applyFactors(List<Part> factors) {
        // Each is a rank above the index of its factor.
        long[] order = new long[factors.size()];
        for (int index = 0; index < order.length; index++) {
            Part factor = factors.get(index);
            float uneditedShare = 1 - (float) edits.indexRows(factor, rows, 1L << index) / edits.getEditCount();
            float rank = estimateProbeCount(factor) / ((1 - plan.getSelectivity(index)) * uneditedShare + 0.02f);
            order[index] = (long) Float.floatToIntBits(rank) << Integer.SIZE | index;
        }
        Arrays.sort(order);
        rowCount = rows.count;
        Memory.write(rowList, rows.rows, 0, rowCount);
        Arrays.setAll(indexes, index -> index);
        Arrays.fill(states, (byte) BOTH_STATES);
        for (int step = 0; step < order.length && rowCount > 0; step++) {
            int factorIndex = (int) order[step];
            byte[] results = evaluatePart(factors.get(factorIndex));
            if (results == null) {
                return OptionalLong.empty();
            }
            retainRows(factorIndex, results);
        }
        long change = 0;
        for (int index = 0; index < rowCount; index++) {
            change += (states[index] & IS_MEMBER) - (states[index] & WAS_MEMBER) / WAS_MEMBER;
        }
        return OptionalLong.of(change);
    }

    /** Returns about the number of tags whose probes cost as much as those of {@code part}. */
    private float estimateProbeCount(Part part) {
        Column column = findColumn(part);
        int codeCount = column == null ? 0 : Long.bitCount(column.tags().findCodes(part.tagIds()));
        return 0.5f + part.tagCount() - Math.max(0, codeCount - 1);
    }

    /** The loop has no branch that depends on the rows. */
    private void retainRows(int factorIndex, byte[] results) {
        int negation = factorIndex < root.getFactorCount() && root.isExcluded(factorIndex) ? BOTH_STATES : 0;
        int keptCount = 0;
        int uneditedCount = 0;
        int acceptedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int rowIndex = indexes[index];
            int result = results[index] ^ negation;
            int state = states[index] & result;
            long factorBits = rows.factorBits[rowIndex];
            int isUnedited = (int) (~factorBits >>> factorIndex) & 1;
            uneditedCount += isUnedited;
            acceptedCount += isUnedited & result;
            factorBits &= ~(1L << factorIndex);
            rows.factorBits[rowIndex] = factorBits;
            indexes[keptCount] = rowIndex;
            states[keptCount] = (byte) state;
            Memory.putInt(rowList, keptCount, rows.rows[rowIndex]);
            int hasLaterEdits = (int) ((factorBits | -factorBits) >>> (Long.SIZE - 1));
            keptCount += ((state ^ state >>> 1) | (state & hasLaterEdits)) & 1;
        }
        rowCount = keptCount;
        plan.recordSelectivity(factorIndex, uneditedCount, acceptedCount);
    }

    /** Returns the states of the remaining rows. */
    private byte @Nullable [] evaluatePart(Part part) {
        return switch (part.term()) {
            case Term.Intersection intersection -> evaluateIntersection(part, intersection);
            case Term.Group group when edits.isLogged(part) -> evaluateLoggedGroup(part, group.threshold());
            case Term.Group group -> evaluateGroup(part, group.threshold());
            case Term.Leaf leaf -> evaluateLeaf(leaf);
        };
    }

    private byte @Nullable [] evaluateIntersection(Part part, Term.Intersection intersection) {
        byte[] results = new byte[rowCount];
        Arrays.fill(results, (byte) BOTH_STATES);
        for (int factor = 0; factor < part.children().size(); factor++) {
            byte[] factorResults = evaluatePart(part.children().get(factor));
            if (factorResults == null) {
                return null;
            }
            for (int index = 0; index < rowCount; index++) {
                results[index] &=
                        (byte) (intersection.isExcluded(factor) ? ~factorResults[index] : factorResults[index]);
            }
        }
        return results;
    }

    /** The tags of a leaf have no edits. */
    private byte @Nullable [] evaluateLeaf(Term.Leaf leaf) {
        binder.startTerm(leaf);
        while (binder.advance()) {
            if (workspace.cost > maxCost) {
                return null;
            }
        }
        Node node = binder.getResult();
        if (workspace.cost + node.estimateProbeCost(rowCount) > maxCost) {
            return null;
        }
        long leafMarks = workspace.allocateMarks(rowCount);
        node.markRows(rowList, leafMarks, rowCount, 0, version.getTileCount());
        byte[] results = new byte[rowCount];
        for (int index = 0; index < rowCount; index++) {
            results[index] = (byte) (-Memory.getInt(leafMarks, index) & BOTH_STATES);
        }
        return results;
    }

    /** The log tells both states of the rows that it has changed. */
    private byte @Nullable [] evaluateLoggedGroup(Part part, int threshold) {
        int[] gains = edits.sumGains(part, rows.count);
        long unchangedRows = workspace.allocateRows(rowCount + 1L);
        int unchangedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            Memory.putInt(unchangedRows, unchangedCount, Memory.getInt(rowList, index));
            unchangedCount += ~gains[indexes[index]] & 1;
        }
        long[] counts = new long[unchangedCount];
        if (unchangedCount > 0 && !addCounts(part, threshold, unchangedRows, counts)) {
            return null;
        }
        byte[] results = new byte[rowCount];
        for (int index = 0, unchangedIndex = 0; index < rowCount; index++) {
            int gain = gains[indexes[index]];
            results[index] = (byte)
                    (gain == 0
                            ? testCount(threshold, counts[unchangedIndex++]) * BOTH_STATES
                            : gain > 0 ? IS_MEMBER : WAS_MEMBER);
        }
        return results;
    }

    private byte @Nullable [] evaluateGroup(Part part, int threshold) {
        long[] counts = new long[rowCount];
        if (!addCounts(part, edits.hasOwnEdits(part) ? Integer.MAX_VALUE : threshold, rowList, counts)) {
            return null;
        }
        int[] gains = edits.hasOwnEdits(part) ? edits.sumGains(part, rows.count) : null;
        if (!part.children().isEmpty()) {
            gains = gains == null ? new int[rows.count] : gains;
            for (Part child : part.children()) {
                byte[] childResults = evaluatePart(child);
                if (childResults == null) {
                    return null;
                }
                for (int index = 0; index < rowCount; index++) {
                    int state = childResults[index];
                    counts[index] += state & IS_MEMBER;
                    gains[indexes[index]] += (state & IS_MEMBER) - (state & WAS_MEMBER) / WAS_MEMBER;
                }
            }
        }
        byte[] results = new byte[rowCount];
        for (int index = 0; index < rowCount; index++) {
            int gain = gains == null ? 0 : gains[indexes[index]];
            int isMember = testCount(threshold, counts[index]);
            int wasMember = testCount(threshold, counts[index] - gain);
            results[index] = (byte) (isMember * IS_MEMBER | wasMember * WAS_MEMBER);
        }
        return results;
    }

    /** Returns 1 if a row in {@code count} operands is a member, and otherwise 0. */
    private static int testCount(int threshold, long count) {
        return (int) (threshold == Term.Group.PARITY ? count & 1 : (threshold - 1 - count) >>> (Long.SIZE - 1));
    }

    /** Adds for each of {@code probedRows} how many of the part's own tags have it. The counts may saturate from {@code maxCount} on. */
    private boolean addCounts(Part part, int maxCount, long probedRows, long[] counts) {
        int[] tagIds = part.tagIds();
        Column column = findColumn(part);
        long codeSet = column == null ? 0 : column.tags().findCodes(tagIds);
        if (column != null && codeSet != 0) {
            column.addCounts(workspace, counts, probedRows, codeSet);
            tagIds = column.tags().listOtherTags(tagIds);
            Objects.requireNonNull(binder.storedSets)
                    .recordColumnUse(
                            column,
                            (Long.bitCount(codeSet) - 1)
                                    * (TagProber.OPEN_COST + counts.length * TagProber.BITSET_COST));
        } else if (binder.storedSets != null && part.window() != null) {
            Operand digits = binder.storedSets.findSet(workspace, part.window(), 0, maxCount, false);
            if (digits != null) {
                digits.addCounts(counts, probedRows, marks);
                workspace.cost += (long) counts.length * digits.count * TagProber.BITSET_COST;
                return true;
            }
        }
        openCost += tagIds.length * TagProber.OPEN_COST;
        return TagProber.addCounts(workspace, version, tagIds, probedRows, counts, maxCost);
    }

    private @Nullable Column findColumn(Part part) {
        return binder.storedSets != null && part.term() instanceof Term.Group group && group.family() != null
                ? binder.storedSets.findColumn(workspace, group.family())
                : null;
    }
}
