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
 *
 * <p>Each loop over bitsets starts with a full memory latency. So a count combines a <em>span</em> at once: consecutive
 * chunks in which the same tags have bitsets, at contiguous addresses.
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

    private long chunkIndex;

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
        this.chunkIndex = chunkIndex;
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
        return evaluateSpan(target, 1);
    }

    /** Returns the length of the span that starts at the loaded chunk, from 1 to {@code maxChunkCount}. */
    int measureSpan(int maxChunkCount) {
        // The limit on clauses bounds the scratch memory.
        if (maxChunkCount == 1 || clauses.length > FusedPass.MAX_OPERANDS || hasFewCandidates()) {
            return 1;
        }
        boolean hasBitsets = false;
        for (UnionClause clause : clauses) {
            hasBitsets |= clause.hasBitsets();
        }
        int chunkCount = hasBitsets ? maxChunkCount : 1;
        for (int index = 0; index < clauses.length; index++) {
            chunkCount = clauses[index].measureSpan(chunkCount, index < unionCount ? MAX_CANDIDATES : 0);
        }
        return chunkCount;
    }

    /** Like {@link #evaluate} for a result of {@link #measureSpan}. Returns 0 for a count that it leaves to {@link DeferredCounts}. */
    int evaluateSpan(long target, int chunkCount) {
        Scratch blocks = chunkCount == 1 ? scratch : workspace.spanScratch;
        int depth = blocks.getDepth();
        int cardinality = hasFewCandidates() ? filterCandidates(target) : combineBitsets(target, chunkCount, blocks);
        blocks.popTo(depth);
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

    private boolean hasFewCandidates() {
        boolean isLoneUnion = unionCount == 1 && clauses[unionCount].maxCardinality == 0;
        return clauses[order[0]].maxCardinality <= (isLoneUnion ? MAX_LONE_CANDIDATES : MAX_CANDIDATES);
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

    private int combineBitsets(long target, int chunkCount, Scratch blocks) {
        DeferredCounts deferredCounts = workspace.deferredCounts;
        boolean isDeferred = target == 0 && deferredCounts.isRecording() && clauses.length <= FusedPass.MAX_OPERANDS;
        for (UnionClause clause : clauses) {
            isDeferred &= !clause.beginPass(chunkCount, blocks);
        }
        Program program = isDeferred ? deferredCounts.provideProgram(chunkIndex) : workspace.program;
        reducePassOperands(program, blocks);
        for (int index = 0, operandCount = 0; index < clauses.length; index++) {
            if (clauses[index].passOperandCount == 0) {
                continue;
            }
            if (operandCount == FusedPass.MAX_OPERANDS) {
                long partialResult = blocks.push();
                program.runPass(partialResult, chunkCount);
                program.addOperand(partialResult);
                program.endClause(false);
                operandCount = 1;
            }
            clauses[index].addToPass(program, blocks);
            program.endClause(index == unionCount);
            operandCount += clauses[index].passOperandCount;
        }
        if (isDeferred) {
            program.countPass(deferredCounts.getCountIndex(), chunkCount);
            return 0;
        }
        return program.runPass(target, chunkCount);
    }

    /** Unites the widest clauses until all operands fit one pass, or until no clause has more than one. */
    private void reducePassOperands(Program program, Scratch blocks) {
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
            widest.uniteBitsets(program, blocks);
        }
    }
}
