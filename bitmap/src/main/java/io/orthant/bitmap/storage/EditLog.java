package io.orthant.bitmap.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The entry of one tag and one chunk in {@link DeltaMemory}: optionally a container, then edits in the order of their
 * batches. Each edit carries its batch's sequence number, so a reader ignores what is newer than its version.
 *
 * <p>A log is a leaf of a {@link ChunkTree}. A full log is copied to a larger one. A new container starts a new log, and
 * links to the previous one for older readers.
 */
final class EditLog {
    /** More edits become a container: it costs 8 KiB of the delta, but they cost every count (journal/delta.md). */
    static final int MAX_COUNT = 512;

    /** Most logs of a scattered update stream never get more. */
    private static final int INITIAL_CAPACITY = 2;

    // The fields of a log, after its chunk index.
    /** The capacity in the high 16 bits, and the number of edits in the low. */
    static final int SIZE = ChunkTree.KIND;

    static final int CONTAINER = 3;
    /** The number of removes and the sequence number of the last change spare most readers a look at the edits. */
    static final int REMOVE_COUNT = 4;

    static final int LAST_SEQUENCE = 5;

    /** Each edit is a value below an add bit. Their sequence numbers follow at the distance of the capacity. */
    static final int EDITS = 6;

    static final int ADD_SHIFT = 16;

    // The fields of a container.
    static final int CONTAINER_SEQUENCE = 0;
    static final int PREVIOUS_LOG = 1;
    static final int ENCODING = 2;
    static final int PAYLOAD_LENGTH = 3;
    static final int PAYLOAD = 4;

    private EditLog() {}

    /** Returns the number of edits of any version; 0 for the null log. */
    static int getCount(DeltaMemory memory, int log) {
        return (char) memory.get(log + SIZE);
    }

    static int getCapacity(DeltaMemory memory, int log) {
        return memory.get(log + SIZE) >>> Character.SIZE;
    }

    /** Appends an edit to the log whose address is in {@code slot}. */
    static void append(DeltaMemory memory, int slot, long chunkIndex, int value, boolean isAdd, int sequence) {
        int log = memory.get(slot);
        int count = getCount(memory, log);
        if (count == getCapacity(memory, log)) {
            log = growLog(memory, slot, chunkIndex, count);
        }
        int[] page = memory.getPage(log);
        int offset = DeltaMemory.getOffset(log);
        int size = page[offset + SIZE];
        page[offset + EDITS + count] = value | (isAdd ? 1 << ADD_SHIFT : 0);
        page[offset + EDITS + (size >>> Character.SIZE) + count] = sequence;
        // A reader that sees a newer count or remove count must also see the newer sequence number.
        page[offset + LAST_SEQUENCE] = sequence;
        memory.set(log + REMOVE_COUNT, page[offset + REMOVE_COUNT] + (isAdd ? 0 : 1));
        memory.set(log + SIZE, size + 1);
    }

    /** Replaces the log whose address is in {@code slot} with one that holds only {@code container}. */
    static void replace(DeltaMemory memory, int slot, long chunkIndex, char[] container, int sequence) {
        int log = allocateLog(memory, chunkIndex, 0);
        int length = container.length - 1;
        int stored = memory.allocate(PAYLOAD + Math.ceilDiv(length, 2));
        memory.set(stored + CONTAINER_SEQUENCE, sequence);
        memory.set(stored + PREVIOUS_LOG, memory.get(slot));
        memory.set(stored + ENCODING, container[0]);
        memory.set(stored + PAYLOAD_LENGTH, length);
        MemorySegment.copy(
                container, 1, memory.getSegment(stored), ValueLayout.JAVA_CHAR, PAYLOAD * Integer.BYTES, length);
        memory.set(log + CONTAINER, stored);
        memory.set(log + LAST_SEQUENCE, sequence);
        memory.set(slot, log);
    }

    private static int growLog(DeltaMemory memory, int slot, long chunkIndex, int count) {
        int log = memory.get(slot);
        int capacity = Math.max(INITIAL_CAPACITY, 2 * count);
        int larger = allocateLog(memory, chunkIndex, capacity);
        int from = DeltaMemory.getOffset(log);
        int to = DeltaMemory.getOffset(larger);
        System.arraycopy(
                memory.getPage(log),
                from + CONTAINER,
                memory.getPage(larger),
                to + CONTAINER,
                EDITS - CONTAINER + count);
        System.arraycopy(
                memory.getPage(log), from + EDITS + count, memory.getPage(larger), to + EDITS + capacity, count);
        memory.set(larger + SIZE, memory.get(larger + SIZE) + count);
        memory.set(slot, larger);
        return larger;
    }

    private static int allocateLog(DeltaMemory memory, long chunkIndex, int capacity) {
        int log = ChunkTree.allocateNode(memory, chunkIndex, EDITS + 2 * capacity);
        memory.set(log + SIZE, capacity << Character.SIZE);
        return log;
    }
}
