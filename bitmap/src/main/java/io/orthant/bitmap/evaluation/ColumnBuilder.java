package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link StoredColumn}. It first finds the shared rows, and gives up if they are many, which the first tile usually shows. Each
 * digit is then the union of the tags whose code has it. The caller releases the workspace.
 */
final class ColumnBuilder implements Operation {
    private static final Node[] NO_NODES = {};

    private final Pass pass;
    private final Workspace workspace;
    private final StoredSets.Reader storedSets;
    private final StoredSets.Family family;
    private final ColumnTags tags;

    /** By code minus 1. */
    private final Operand[] operands;

    private final Map<Integer, Long> sharedCodeSets = new HashMap<>();
    private @Nullable StoredColumn unpublishedColumn;
    private Operation writing = FINISHED;
    private int nextTile;
    private int nextDigit;

    private ColumnBuilder(Pass pass, StoredSets.Reader storedSets, StoredSets.Family family, ColumnTags tags) {
        this.pass = pass;
        this.storedSets = storedSets;
        this.family = family;
        this.tags = tags;
        workspace = pass.workspace;
        operands = Arrays.stream(tags.tagIds)
                .mapToObj(tagId -> workspace.openTag(pass.version, tagId))
                .toArray(Operand[]::new);
        workspace.addResource(this::discardUnpublishedColumn);
    }

    /** {@code pass} must cover its range. */
    static Operation start(Pass pass, StoredSets.Reader storedSets, StoredSets.Family family) {
        ColumnTags tags = ColumnTags.chooseTags(pass.workspace, pass.version, storedSets.selectFamily(family.prefix()));
        if (tags == null) {
            storedSets.rejectFamily(family);
            return FINISHED;
        }
        return new ColumnBuilder(pass, storedSets, family, tags);
    }

    @Override
    public boolean advance() {
        if (nextTile < pass.toTile) {
            findSharedRows(nextTile++);
            if (sharedCodeSets.size() > StoredColumn.MAX_SHARED_ROWS_PER_TILE * nextTile) {
                storedSets.rejectFamily(family);
                return false;
            }
        } else if (unpublishedColumn == null) {
            unpublishedColumn = storedSets.tryCreateColumn(family, tags, estimateRowCounts());
            return unpublishedColumn != null;
        } else if (!writing.advance()) {
            if (nextDigit == unpublishedColumn.digitCount) {
                unpublishedColumn.writeCodeSets(sharedCodeSets);
                storedSets.publishBitsets(unpublishedColumn);
                unpublishedColumn = null;
                return false;
            }
            writing = startDigit(unpublishedColumn.getDigits(), nextDigit++);
        }
        return true;
    }

    /** Finds at most one more than a tile may have, if they are far too many. */
    private void findSharedRows(int tile) {
        long position = workspace.scratch.getPosition();
        Pass tilePass = new Pass(workspace, pass.version, tile, tile + 1, 1);
        Operand[] present = selectOperands(tile, _ -> true);
        Node node = new CounterNode(tilePass, 2, present, present.length, NO_NODES);
        long bitset = workspace.allocateBitsets(1);
        node.prepareScans();
        node.writeSpan(bitset, tile, tile + 1, Node.Candidates.ALL_ROWS);
        long rows = workspace.allocateRows(Bitsets.count(bitset));
        int rowCount = Math.min(
                RowLists.expandBitsets(rows, bitset, 1, tile * Bitsets.BITS),
                StoredColumn.MAX_SHARED_ROWS_PER_TILE * (tile + 1) + 1 - sharedCodeSets.size());
        long[] codeSets = new long[rowCount];
        long marks = workspace.allocateMarks(rowCount);
        for (int code = 1; code <= operands.length; code++) {
            if (!operands[code - 1].isEmpty(tile)) {
                operands[code - 1].markMembers(rows, marks, rowCount);
                RowLists.addMarks(codeSets, marks, 1L << code);
            }
        }
        for (int index = 0; index < rowCount; index++) {
            sharedCodeSets.put(Memory.getInt(rows, index), codeSets[index]);
        }
        workspace.cost += (long) rowCount * operands.length * Costs.SEARCH;
        workspace.scratch.releaseTo(position);
    }

    private Operation startDigit(Operand digits, int digit) {
        Operand[] selected = selectOperands(0, code -> (code >>> digit & 1) != 0);
        return pass.startWriting(
                new UnionNode(pass, selected, selected.length, NO_NODES),
                Operand.ofDigits(digits.address + digit * digits.getDigitStride(), 0, 1, pass.toTile));
    }

    /** Omits those that end before {@code tile}. */
    private Operand[] selectOperands(int tile, IntPredicate acceptsCode) {
        return IntStream.rangeClosed(1, operands.length)
                .filter(acceptsCode)
                .mapToObj(code -> operands[code - 1])
                .filter(operand -> !operand.isEmpty(tile))
                .toArray(Operand[]::new);
    }

    private long[] estimateRowCounts() {
        long[] rowCounts = new long[operands.length + 1];
        for (int code = 1; code <= operands.length; code++) {
            Operand[] selected = {operands[code - 1]};
            rowCounts[code] = selected[0].isEmpty(0) ? 0 : new UnionNode(pass, selected, 1, NO_NODES).cardinality;
        }
        return rowCounts;
    }

    private void discardUnpublishedColumn() {
        if (unpublishedColumn != null) {
            unpublishedColumn.discard();
        }
    }
}
