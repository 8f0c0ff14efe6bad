package io.orthant.bitmap.storage;

import java.util.function.LongPredicate;

/**
 * A tag's {@link EditLog}s by chunk index: a radix tree of 16-way branches with path compression, in {@link
 * DeltaMemory}. The 16 chunks of a typical range need one branch. Insertions only add nodes, so readers need no lock.
 */
final class ChunkTree {
    private static final int DIGIT_BITS = 4;
    static final int CHILD_COUNT = 1 << DIGIT_BITS;

    // Every node starts with a chunk index in two ints; in a branch it is that of any descendant.
    /** In a branch, the complement of its digit's bit position. In a log this field is not negative. */
    static final int KIND = 2;

    static final int CHILDREN = 3;

    private ChunkTree() {}

    /** Returns a new node of {@code length} ints that starts with {@code chunkIndex}. */
    static int allocateNode(DeltaMemory memory, long chunkIndex, int length) {
        int node = memory.allocate(length);
        memory.set(node, (int) chunkIndex);
        memory.set(node + 1, (int) (chunkIndex >>> Integer.SIZE));
        return node;
    }

    static long getChunkIndex(DeltaMemory memory, int node) {
        return getChunkIndex(memory.getPage(node), DeltaMemory.getOffset(node));
    }

    private static long getChunkIndex(int[] page, int offset) {
        return Integer.toUnsignedLong(page[offset]) | (long) page[offset + 1] << Integer.SIZE;
    }

    /** Returns the log of a chunk, or 0. */
    static int findLog(DeltaMemory memory, int root, long chunkIndex) {
        for (int node = root; node != 0; ) {
            int[] page = memory.getPage(node);
            int offset = DeltaMemory.getOffset(node);
            int kind = page[offset + KIND];
            if (kind >= 0) {
                return getChunkIndex(page, offset) == chunkIndex ? node : 0;
            }
            node = DeltaMemory.get(page, locateChild(offset, chunkIndex, ~kind));
        }
        return 0;
    }

    /** Returns a branch on the path to {@code chunkIndex} whose children are all logs, or 0. */
    static int findLowestBranch(DeltaMemory memory, int root, long chunkIndex) {
        int node = root;
        for (int kind = memory.get(node + KIND); kind < ~0; kind = memory.get(node + KIND)) {
            node = memory.get(locateChild(node, chunkIndex, ~kind));
        }
        return memory.get(node + KIND) == ~0 ? node : 0;
    }

    /**
     * Descends from each of {@code nodes} toward its element of {@code chunkIndexes}, one level at a time, so that the
     * cache misses overlap. The result means nothing, but must be consumed.
     */
    static int prefetchLogs(DeltaMemory memory, int[] nodes, long[] chunkIndexes) {
        int kinds;
        do {
            for (int index = 0; index < nodes.length; index++) {
                int kind = memory.get(nodes[index] + KIND);
                // A log leads to address 0, which reads as zeros.
                nodes[index] = memory.get(locateChild(nodes[index], chunkIndexes[index], ~kind) & kind >> 31);
            }
            kinds = 0;
            for (int node : nodes) {
                kinds |= memory.get(node + KIND);
            }
        } while (kinds < 0);
        return kinds;
    }

    /** Returns the log of the first chunk from {@code from} on, or 0. */
    static int findNextLog(DeltaMemory memory, int node, long from) {
        int kind = memory.get(node + KIND);
        long chunkIndex = getChunkIndex(memory, node);
        if (kind >= 0) {
            return chunkIndex >= from ? node : 0;
        }
        int order = Long.compare(chunkIndex >>> ~kind >>> DIGIT_BITS, from >>> ~kind >>> DIGIT_BITS);
        int first = order > 0 ? node + CHILDREN : locateChild(node, from, ~kind);
        for (int slot = first; order >= 0 && slot < node + CHILDREN + CHILD_COUNT; slot++) {
            int child = memory.get(slot);
            int log = child == 0 ? 0 : findNextLog(memory, child, from);
            if (log != 0) {
                return log;
            }
        }
        return 0;
    }

    /** Passes the chunk index of each log with a change after {@code sequence} to {@code visitor}, until it returns false. */
    static boolean visitChangedLogs(DeltaMemory memory, int node, int sequence, LongPredicate visitor) {
        int[] page = memory.getPage(node);
        int offset = DeltaMemory.getOffset(node);
        if (page[offset + KIND] >= 0) {
            return page[offset + EditLog.LAST_SEQUENCE] <= sequence || visitor.test(getChunkIndex(page, offset));
        }
        // No branch depends on these loads, so their cache misses overlap.
        int candidates = 0;
        for (int digit = 0; digit < CHILD_COUNT; digit++) {
            int child = DeltaMemory.get(page, offset + CHILDREN + digit);
            int[] childPage = memory.getPage(child);
            int childOffset = DeltaMemory.getOffset(child);
            int age = sequence - childPage[childOffset + EditLog.LAST_SEQUENCE];
            candidates |= (childPage[childOffset + KIND] | age) >>> 31 << digit;
        }
        for (; candidates != 0; candidates &= candidates - 1) {
            int child = DeltaMemory.get(page, offset + CHILDREN + Integer.numberOfTrailingZeros(candidates));
            if (!visitChangedLogs(memory, child, sequence, visitor)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the address that holds the log of a chunk, or 0 in its place; adds a branch if it has to. */
    static int provideSlot(DeltaMemory memory, int rootSlot, long chunkIndex) {
        int slot = rootSlot;
        for (int node = memory.get(slot); node != 0; node = memory.get(slot)) {
            int kind = memory.get(node + KIND);
            long otherIndex = getChunkIndex(memory, node);
            long difference = otherIndex ^ chunkIndex;
            if (kind < 0 && difference >>> ~kind >>> DIGIT_BITS == 0) {
                slot = locateChild(node, chunkIndex, ~kind);
            } else if (difference == 0) {
                break;
            } else {
                int shift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(difference)) & -DIGIT_BITS;
                int branch = allocateNode(memory, chunkIndex, CHILDREN + CHILD_COUNT);
                memory.set(branch + KIND, ~shift);
                memory.set(locateChild(branch, otherIndex, shift), node);
                memory.set(slot, branch);
                return locateChild(branch, chunkIndex, shift);
            }
        }
        return slot;
    }

    private static int locateChild(int branch, long chunkIndex, int shift) {
        return branch + CHILDREN + (int) (chunkIndex >>> shift & (CHILD_COUNT - 1));
    }
}
