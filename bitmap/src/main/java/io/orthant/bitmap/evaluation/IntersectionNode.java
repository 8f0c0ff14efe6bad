package io.orthant.bitmap.evaluation;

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

    private final Workspace workspace;
    private final Scratch scratch;
    /** The unions, then the excluded one. */
    private final UnionClause[] clauses;

    private final int unionCount;
    /** The indexes of the unions, smallest first. */
    private final int[] order;

    IntersectionNode(Workspace workspace, UnionClause[] clauses) {
        this.workspace = workspace;
        this.clauses = clauses;
        scratch = workspace.scratch;
        unionCount = clauses.length - 1;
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
        int count = clauses[order[0]].copyValues(candidates);
        for (int position = 1; position < unionCount && count > 0; position++) {
            clauses[order[position]].probeCandidates(members, candidates, count);
            count = ValueLists.retain(candidates, count, members, 1);
        }
        if (count > 0 && clauses[unionCount].maxCardinality > 0) {
            clauses[unionCount].probeCandidates(members, candidates, count);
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

    private int combineBitsets(long target) {
        for (UnionClause clause : clauses) {
            clause.evaluateNodes();
        }
        reducePassOperands();
        FusedPass pass = workspace.pass;
        for (int index = 0; index < clauses.length; index++) {
            if (clauses[index].maxCardinality == 0) {
                continue;
            }
            if (pass.isFull()) {
                long partialResult = scratch.push();
                pass.execute(partialResult);
                pass.addOperand(partialResult);
                pass.endClause(false);
            }
            clauses[index].addToPass();
            pass.endClause(index == unionCount);
        }
        return pass.execute(target);
    }

    /** Unites the widest clauses until all operands fit one pass, or until no clause has more than one. */
    private void reducePassOperands() {
        while (true) {
            UnionClause widest = clauses[0];
            int operandCount = 0;
            for (UnionClause clause : clauses) {
                operandCount += clause.passOperandCount;
                widest = clause.passOperandCount > widest.passOperandCount ? clause : widest;
            }
            if (operandCount <= FusedPass.MAX_OPERANDS || widest.passOperandCount == 1) {
                return;
            }
            widest.uniteBitsets();
        }
    }
}
