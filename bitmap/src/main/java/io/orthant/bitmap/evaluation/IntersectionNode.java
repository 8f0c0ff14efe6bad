package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitsetUnion;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagCursor;
import java.util.Arrays;

/**
 * An intersection of unions, minus a union. In a chunk where one union is small, its members are candidates that the
 * other clauses filter; otherwise all clauses go through one {@link FusedPass}.
 */
final class IntersectionNode implements Node {
    /** Probing more candidates touches most cache lines of a bitset, and more slowly than streaming does. */
    private static final int MAX_CANDIDATES = 96;

    /** A lone union is counted faster in a bitset, unless it is this small. */
    private static final int MAX_LONE_CANDIDATES = 24;

    /** Fewer bitsets per store do not keep enough loads in flight, so they are loaded together with other clauses'. */
    private static final int MIN_UNITED_COUNT = 3;
    /** Copying a longer array costs more than the end of a loop of its own. */
    private static final int MAX_CONCATENATED_COUNT = 100;

    private final Workspace workspace;
    private final Scratch scratch;
    /** The unions, then the excluded one. */
    private final Operands[] clauses;

    private final int unionCount;
    /** Per clause, the union of its nodes, or 0. */
    private final long[] bitsets;
    /** The indexes of the unions, smallest first. */
    private final int[] order;

    IntersectionNode(Workspace workspace, Operands[] clauses) {
        this.workspace = workspace;
        this.clauses = clauses;
        scratch = workspace.scratch;
        unionCount = clauses.length - 1;
        bitsets = new long[clauses.length];
        order = new int[unionCount];
        Arrays.setAll(order, index -> index);
    }

    @Override
    public boolean load(long chunkIndex) {

        // An insertion sort from the previous chunk's order, which rarely changes.
        for (int position = 0; position < unionCount; position++) {
            int clause = order[position];
            int cardinality = clauses[clause].load(chunkIndex);
            int target = position;
            for (; target > 0 && clauses[order[target - 1]].maxCardinality > cardinality; target--) {
                order[target] = order[target - 1];
            }
            order[target] = clause;
            if (cardinality == 0) {
                return false;
            }
        }
        clauses[unionCount].load(chunkIndex);
        return true;
    }

    @Override
    public int evaluate(long target) {
        int depth = scratch.getDepth();
        boolean isLoneUnion = unionCount == 1 && clauses[unionCount].maxCardinality == 0;
        int cardinality = clauses[order[0]].maxCardinality <= (isLoneUnion ? MAX_LONE_CANDIDATES : MAX_CANDIDATES)
                ? filterCandidates(target)
                : combineBitsets(target);
        scratch.popTo(depth);
        return cardinality;
    }

    @Override
    public long findNextChunk(long from) {
        long next = from;
        for (int index = 0; index < unionCount && next != TagCursor.NO_CHUNK; index++) {
            next = clauses[index].findNextChunk(next);
        }
        return next;
    }

    private int filterCandidates(long target) {
        long candidates = scratch.push();
        long members = scratch.push();
        Operands smallest = clauses[order[0]];
        int count = 0;
        for (int index = 0; index < smallest.loadedTagCount; index++) {
            TagCursor tag = smallest.getLoadedTag(index);
            count = tag.isConcatenation() ? tag.appendLists(candidates, count) : tag.appendValues(candidates, count);
        }
        for (int position = 1; position < unionCount && count > 0; position++) {
            addCandidates(clauses[order[position]], members, candidates, count);
            count = ValueLists.retain(candidates, count, members, 1);
        }
        if (count > 0 && clauses[unionCount].maxCardinality > 0) {
            addCandidates(clauses[unionCount], members, candidates, count);
            count = ValueLists.retain(candidates, count, members, 0);
        }
        if (count > 1) {
            ValueLists.scatter(members, candidates, count);
            count = ValueLists.retainOnce(candidates, count, members);
        }
        if (target != 0) {
            Bitsets.clear(target);
            ValueLists.scatter(target, candidates, count);
        }
        return count;
    }

    /** Makes {@code members} equal to the union of {@code clause} at each candidate. */
    private void addCandidates(Operands clause, long members, long candidates, int count) {
        ValueLists.clearBits(members, candidates, count);
        long values = scratch.push();
        int valueCount = 0;
        for (int index = 0; index < clause.loadedTagCount; index++) {
            TagCursor tag = clause.getLoadedTag(index);
            if (tag.getMaxCardinality() <= count * TagCursor.SEARCH_RATIO && canAppend(tag, valueCount)) {
                valueCount = tag.appendLists(values, valueCount);
            } else {
                tag.addCandidatesTo(members, candidates, count);
            }
        }
        ValueLists.scatter(members, values, valueCount);
        scratch.pop();
        clause.addNodesTo(members, scratch);
    }

    private int combineBitsets(long target) {
        // Nested nodes use the same pass, so they run before it has operands.
        for (int index = 0; index < clauses.length; index++) {
            bitsets[index] = 0;
            if (clauses[index].maxCardinality > 0 && clauses[index].loadedNodeCount > 0) {
                bitsets[index] = scratch.pushCleared();
                clauses[index].addNodesTo(bitsets[index], scratch);
            }
        }
        for (int index = 0; index < clauses.length; index++) {
            if (clauses[index].maxCardinality > 0) {
                addClause(clauses[index], bitsets[index]);
                workspace.pass.endClause(index == unionCount);
            }
        }
        workspace.loader.flush();
        return workspace.pass.execute(target);
    }

    /**
     * Adds a clause to the pass, and leaves in it only the tags that are not plain bitsets.
     *
     * @param nodeResults 0, or the union of the clause's nodes
     */
    private void addClause(Operands clause, long nodeResults) {
        BitsetUnion union = workspace.union;
        union.reset();
        if (nodeResults != 0) {
            union.add(nodeResults);
        }
        int remainingCount = 0;
        boolean hasEditedBitsets = false;
        for (int index = 0; index < clause.loadedTagCount; index++) {
            TagCursor tag = clause.getLoadedTag(index);
            long mapped = tag.getMappedBitset();
            if (mapped != 0 && !tag.hasEdits()) {
                union.add(mapped);
                continue;
            }
            if (mapped != 0) {
                workspace.loader.add(mapped);
                hasEditedBitsets = true;
            }
            clause.loadedTags[remainingCount++] = clause.loadedTags[index];
        }
        clause.loadedTagCount = remainingCount;
        long bitset = nodeResults;
        if (union.getCount() >= MIN_UNITED_COUNT) {
            bitset = bitset != 0 ? bitset : scratch.push();
            union.writeTo(bitset);
        } else {
            for (int index = nodeResults != 0 ? 1 : 0; index < union.getCount(); index++) {
                workspace.loader.add(union.getSource(index));
                workspace.pass.addOperand(union.getSource(index));
            }
            bitset = bitset != 0 || remainingCount == 0 ? bitset : scratch.pushCleared();
        }
        if (hasEditedBitsets) {
            workspace.loader.flush();
        }
        if (bitset != 0) {
            workspace.pass.addOperand(bitset);
            addTags(clause, bitset);
        }
    }

    private void addTags(Operands clause, long bitset) {
        long values = scratch.push();
        int valueCount = 0;
        for (int index = 0; index < clause.loadedTagCount; index++) {
            TagCursor tag = clause.getLoadedTag(index);
            if (tag.getMaxCardinality() > MAX_CONCATENATED_COUNT && tag.getMappedArray() != 0) {
                ValueLists.scatter(bitset, tag.getMappedArray(), tag.getMaxCardinality());
            } else if (canAppend(tag, valueCount)) {
                valueCount = tag.appendLists(values, valueCount);
            } else {
                tag.addTo(bitset);
            }
        }
        ValueLists.scatter(bitset, values, valueCount);
        scratch.pop();
    }

    /** One long loop over the concatenated lists of a clause mispredicts its end once, not once per list. */
    private static boolean canAppend(TagCursor tag, int valueCount) {
        return tag.isConcatenation() && valueCount + tag.getMaxCardinality() <= ValueLists.MAX_COUNT;
    }
}
