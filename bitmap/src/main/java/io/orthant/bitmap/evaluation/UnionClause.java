package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.MappedContainer;
import io.orthant.bitmap.storage.TagChunk;
import io.orthant.bitmap.storage.TagCursor;

/**
 * A union of tags and nodes, as one clause of an {@link IntersectionNode}.
 *
 * <p>The bitsets of each chunk evict the cursors from the L1 cache. So it reads {@link TagCursor#WINDOW_CHUNKS} chunks of
 * one tag after another into a table, concatenates their short lists, and then needs one row of that table per chunk.
 */
final class UnionClause {
    /** The chunks of a window share one block for their short lists. */
    private static final int LIST_BYTES = Bitsets.BYTES / TagCursor.WINDOW_CHUNKS;

    private static final int LIST_CAPACITY = (LIST_BYTES - ValueLists.OVERRUN_BYTES) / Character.BYTES;
    /** Copying a longer array costs more than the end of a loop of its own. */
    private static final int MAX_CONCATENATED_COUNT = 100;

    // The fields of a row. The addresses of bitsets follow them. The other entries fill the row from its end: each is a
    // MappedContainer, or the complement of the index of a tag to load again.
    private static final int MAX_CARDINALITY = 0;
    private static final int VALUE_COUNT = 1;
    private static final int BITSET_COUNT = 2;
    private static final int OTHER_COUNT = 3;
    private static final int BITSETS = 4;

    private final Workspace workspace;
    private final Scratch scratch;
    private final Operands operands;
    private final int rowLength;
    private final int firstRow;
    private final long lists;
    /** 0 if the workspace had no block left for the lists. */
    private final int listCapacity;

    private long windowStart = -TagCursor.WINDOW_CHUNKS;
    /** Has a bit for each row with a tag to load again. */
    private int layeredRows;

    private long chunkIndex;
    private int row;
    private long list;
    /** 0, or the scratch bitset that collects the nodes, the united bitsets and the lists. */
    private long accumulator;
    /** The bitsets of the row that are not in the accumulator. */
    private int bitsetCount;

    private int spanLength;

    /** After {@link #load}: an upper bound of the cardinality, {@link Bitsets#BITS} unless all operands are lists. */
    int maxCardinality;
    /** After {@link #beginPass}: how many operands {@link #addToPass} adds. */
    int passOperandCount;

    UnionClause(Workspace workspace, Operands operands) {
        this.workspace = workspace;
        this.operands = operands;
        scratch = workspace.scratch;
        rowLength = BITSETS + operands.tags.length;
        firstRow = workspace.allocateTable(rowLength * TagCursor.WINDOW_CHUNKS);
        lists = operands.tags.length == 0 ? 0 : workspace.acquireWindowBlock();
        listCapacity = lists == 0 ? 0 : LIST_CAPACITY;
    }

    /** Moves to a chunk and returns {@link #maxCardinality}. */
    int load(long newChunkIndex) {
        chunkIndex = newChunkIndex;
        if (Long.compareUnsigned(chunkIndex - windowStart, TagCursor.WINDOW_CHUNKS) >= 0) {
            fillTable();
        }
        selectRow();
        maxCardinality = operands.loadNodes(chunkIndex) > 0
                ? Bitsets.BITS
                : (int) Math.min(workspace.table[row + MAX_CARDINALITY], Bitsets.BITS);
        return maxCardinality;
    }

    long findNextChunk(long from) {
        if (operands.nodes.length > 0 || Long.compareUnsigned(from - windowStart, TagCursor.WINDOW_CHUNKS) >= 0) {
            return operands.findNextChunk(from);
        }
        long next = from;
        for (; next < windowStart + TagCursor.WINDOW_CHUNKS; next++) {
            if (workspace.table[firstRow + (int) (next - windowStart) * rowLength + MAX_CARDINALITY] > 0) {
                return next;
            }
        }
        return operands.findNextChunk(next);
    }

    /** Writes the members, of which there are few, to {@code values}, unsorted and with duplicates; returns their count. */
    int copyValues(long values) {
        long[] table = workspace.table;
        int count = (int) table[row + VALUE_COUNT];
        if (count > 0) {
            ValueLists.copy(values, 0, list, count);
        }
        for (int index = findFirstOther(row); index < row + rowLength; index++) {
            long entry = table[index];
            if (entry < 0) {
                count = loadTag(entry, 0).appendValues(values, count);
            } else {
                ValueLists.copy(values, count, MappedContainer.getAddress(entry), MappedContainer.getLength(entry));
                count += MappedContainer.getLength(entry);
            }
        }
        return count;
    }

    /** Makes {@code members} equal to the union at each of the {@code count} values at {@code candidates}. */
    void probeCandidates(long members, long candidates, int count) {
        long[] table = workspace.table;
        ValueLists.clearBits(members, candidates, count);
        for (int index = 0; index < table[row + BITSET_COUNT]; index++) {
            ValueLists.gather(members, table[row + BITSETS + index], candidates, count);
        }
        for (int index = findFirstOther(row); index < row + rowLength; index++) {
            long entry = table[index];
            if (entry < 0) {
                loadTag(entry, 0).addCandidatesTo(members, candidates, count);
            } else if (MappedContainer.isArray(entry)
                    && MappedContainer.getLength(entry) > count * TagChunk.SEARCH_RATIO) {
                ValueLists.search(
                        members,
                        MappedContainer.getAddress(entry),
                        MappedContainer.getLength(entry),
                        candidates,
                        count);
            } else {
                MappedContainer.addTo(entry, members);
            }
        }
        ValueLists.scatter(members, list, (int) table[row + VALUE_COUNT]);
        operands.addNodesTo(members, scratch);
    }

    boolean hasBitsets() {
        return workspace.table[row + BITSET_COUNT] > 0;
    }

    /** See {@link IntersectionNode#measureSpan}. The span also ends before a chunk with a bound below {@code minCardinality}. */
    int measureSpan(int maxChunkCount, int minCardinality) {
        long[] table = workspace.table;
        long limit = operands.nodes.length > 0
                ? 1
                : Math.min(maxChunkCount, windowStart + TagCursor.WINDOW_CHUNKS - chunkIndex);
        int chunkCount = 1;
        for (int next = row + rowLength; chunkCount < limit; next += rowLength, chunkCount++) {
            long difference = table[next + BITSET_COUNT] ^ table[row + BITSET_COUNT];
            for (int index = BITSETS; index < BITSETS + table[row + BITSET_COUNT]; index++) {
                difference |= table[next + index] - table[next - rowLength + index] - Bitsets.BYTES;
            }
            if (difference != 0 || table[next + MAX_CARDINALITY] < minCardinality) {
                break;
            }
        }
        return chunkCount;
    }

    /**
     * Adds the nodes and the tags that need their cursors to the accumulator at once, since a {@link Program} cannot. Precedes
     * {@link #addToPass} of all clauses. Pushes one of {@code blocks} or none, and returns whether it did.
     */
    boolean beginPass(int chunkCount, Scratch blocks) {
        spanLength = chunkCount;
        bitsetCount = (int) workspace.table[row + BITSET_COUNT];
        accumulator = 0;
        if (operands.loadedNodeCount > 0 || (layeredRows >>> (chunkIndex - windowStart) & (1 << chunkCount) - 1) != 0) {
            accumulator = blocks.push();
            for (int offset = 0; offset < chunkCount; offset++) {
                Bitsets.clear(locateAccumulator(offset));
                addLayeredTags(offset);
            }
            operands.addNodesTo(accumulator, scratch);
        }
        passOperandCount = bitsetCount + (accumulator != 0 || hasListsOrOthers() ? 1 : 0);
        return accumulator != 0;
    }

    /** Reduces several pass operands to one. Pushes one of {@code blocks} or none. */
    void uniteBitsets(Program program, Scratch blocks) {
        if (accumulator == 0) {
            accumulator = blocks.push();
        } else {
            program.addSource(accumulator);
        }
        for (int index = 0; index < bitsetCount; index++) {
            program.addSource(workspace.table[row + BITSETS + index]);
        }
        program.uniteSources(accumulator, spanLength);
        bitsetCount = 0;
        passOperandCount = 1;
    }

    /** Adds the union as operands to the pass of {@code program}. Pushes one of {@code blocks} or none. */
    void addToPass(Program program, Scratch blocks) {
        long[] table = workspace.table;
        for (int index = 0; index < bitsetCount; index++) {
            program.addOperand(table[row + BITSETS + index]);
        }
        boolean needsClearing = accumulator == 0 && passOperandCount > bitsetCount;
        if (needsClearing) {
            accumulator = blocks.push();
        }
        if (accumulator == 0) {
            return;
        }
        program.addOperand(accumulator);
        for (int offset = 0, start = row; offset < spanLength; offset++, start += rowLength) {
            long bitset = locateAccumulator(offset);
            if (needsClearing) {
                program.clearBitset(bitset);
            }
            if (table[start + VALUE_COUNT] > 0) {
                long values = list + (long) offset * LIST_BYTES;
                program.addContainer(MappedContainer.packArray(values, (int) table[start + VALUE_COUNT]), bitset);
            }
            for (int index = findFirstOther(start); index < start + rowLength; index++) {
                if (table[index] >= 0) {
                    program.addContainer(table[index], bitset);
                }
            }
        }
    }

    private void selectRow() {
        int offset = (int) (chunkIndex - windowStart);
        row = firstRow + offset * rowLength;
        list = locateList(offset);
    }

    private boolean hasListsOrOthers() {
        for (int start = row; start < row + spanLength * rowLength; start += rowLength) {
            if ((workspace.table[start + VALUE_COUNT] | workspace.table[start + OTHER_COUNT]) != 0) {
                return true;
            }
        }
        return false;
    }

    private void addLayeredTags(int offset) {
        long[] table = workspace.table;
        int start = row + offset * rowLength;
        for (int index = findFirstOther(start); index < start + rowLength; index++) {
            long bitset = table[index] < 0 ? loadTag(table[index], offset).getMappedBitset() : 0;
            if (bitset != 0) {
                workspace.loader.add(bitset);
            }
        }
        workspace.loader.flush();
        for (int index = findFirstOther(start); index < start + rowLength; index++) {
            if (table[index] < 0) {
                loadTag(table[index], offset).addTo(locateAccumulator(offset));
            }
        }
    }

    private void fillTable() {
        long[] table = workspace.table;
        layeredRows = 0;
        windowStart = chunkIndex & -TagCursor.WINDOW_CHUNKS;
        for (int offset = 0; offset < TagCursor.WINDOW_CHUNKS; offset++) {
            for (int field = 0; field < BITSETS; field++) {
                table[firstRow + offset * rowLength + field] = 0;
            }
        }
        long[] containers = workspace.containers;
        for (int tagIndex = 0; tagIndex < operands.tags.length; tagIndex++) {
            int layeredChunks = operands.tags[tagIndex].readWindow(windowStart, containers);
            for (int offset = 0; offset < TagCursor.WINDOW_CHUNKS; offset++) {
                if (containers[offset] != 0) {
                    addContainer(table, offset, containers[offset]);
                }
            }
            for (; layeredChunks != 0; layeredChunks &= layeredChunks - 1) {
                addLayers(table, Integer.numberOfTrailingZeros(layeredChunks), tagIndex);
            }
        }
    }

    private void addLayers(long[] table, int offset, int tagIndex) {
        TagCursor tag = operands.tags[tagIndex];
        int cardinality = tag.load(windowStart + offset);
        if (cardinality == 0) {
            return;
        }
        int start = firstRow + offset * rowLength;
        int valueCount = (int) table[start + VALUE_COUNT];
        long container = tag.getMappedContainer();
        if (container != 0) {
            addContainer(table, offset, container);
        } else if (valueCount + cardinality <= listCapacity) {
            table[start + VALUE_COUNT] = tag.isConcatenation()
                    ? tag.appendLists(locateList(offset), valueCount)
                    : tag.appendValues(locateList(offset), valueCount);
            // Removes may leave nothing, and a row with a positive bound must have an operand for the pass.
            table[start + MAX_CARDINALITY] += table[start + VALUE_COUNT] - valueCount;
        } else if (!tryAddMergedArray(table, offset, tag)) {
            layeredRows |= 1 << offset;
            table[start + rowLength - (int) ++table[start + OTHER_COUNT]] = ~tagIndex;
            table[start + MAX_CARDINALITY] += cardinality;
        }
    }

    /** A copy with the edits applied needs no cursor, so its count can be deferred. */
    private boolean tryAddMergedArray(long[] table, int offset, TagCursor tag) {
        long values = tag.isArrayWithFewEdits() ? workspace.deferredCounts.allocateList(tag.getMaxCardinality()) : 0;
        if (values == 0) {
            return false;
        }
        int count = tag.copySortedValues(values);
        if (count > 0) {
            addContainer(table, offset, MappedContainer.packArray(values, count));
        }
        return true;
    }

    private void addContainer(long[] table, int offset, long container) {
        int start = firstRow + offset * rowLength;
        int length = MappedContainer.getLength(container);
        int valueCount = (int) table[start + VALUE_COUNT];
        boolean isArray = MappedContainer.isArray(container);
        table[start + MAX_CARDINALITY] += isArray ? length : Bitsets.BITS;
        if (isArray && length <= MAX_CONCATENATED_COUNT && valueCount + length <= listCapacity) {
            ValueLists.copy(locateList(offset), valueCount, MappedContainer.getAddress(container), length);
            table[start + VALUE_COUNT] += length;
        } else if (MappedContainer.isBitset(container)) {
            table[start + BITSETS + (int) table[start + BITSET_COUNT]++] = MappedContainer.getAddress(container);
        } else {
            table[start + rowLength - (int) ++table[start + OTHER_COUNT]] = container;
        }
    }

    private int findFirstOther(int start) {
        return start + rowLength - (int) workspace.table[start + OTHER_COUNT];
    }

    private long locateAccumulator(int offset) {
        return accumulator + (long) offset * Bitsets.BYTES;
    }

    private long locateList(int offset) {
        return lists + (long) offset * LIST_BYTES;
    }

    private TagCursor loadTag(long entry, int offset) {
        TagCursor tag = operands.tags[(int) ~entry];
        tag.load(chunkIndex + offset);
        return tag;
    }
}
