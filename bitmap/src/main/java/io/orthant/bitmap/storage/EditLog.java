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
    static final int MAX_COUNT = Integer.getInteger("tune.heap", 512);

    /** Most logs of a scattered update stream never get more. */
    private static final int INITIAL_CAPACITY = 2;

    // The fields of a log, after its chunk index.
    /** The capacity in the high 16 bits, and the number of edits in the low. */
    private static final int SIZE = ChunkTree.KIND;

    static final int CONTAINER = 3;
    static final int EDITS = 4;

    /** An edit is two ints: the value, the add bit and the number of removes so far; then the sequence number. */
    static final int EDIT_LENGTH = 2;

    static final int ADD_SHIFT = 16;
    static final int REMOVE_COUNT_SHIFT = 17;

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

    /** Appends an edit to the log whose address is in {@code slot}. */
    static void append(DeltaMemory memory, int slot, long chunkIndex, int value, boolean isAdd, int sequence) {
        int log = memory.get(slot);
        int size = memory.get(log + SIZE);
        int count = (char) size;
        if (count == size >>> Character.SIZE) {
            int larger = allocateLog(memory, chunkIndex, Math.max(INITIAL_CAPACITY, 2 * count));
            System.arraycopy(
                    memory.getPage(log),
                    DeltaMemory.getOffset(log) + CONTAINER,
                    memory.getPage(larger),
                    DeltaMemory.getOffset(larger) + CONTAINER,
                    EDITS - CONTAINER + count * EDIT_LENGTH);
            size = memory.get(larger + SIZE) + count;
            log = larger;
            memory.set(log + SIZE, size);
            memory.set(slot, log);
        }
        int[] page = memory.getPage(log);
        int edit = DeltaMemory.getOffset(log) + EDITS + count * EDIT_LENGTH;
        int removeCount = count == 0 ? 0 : page[edit - EDIT_LENGTH] >>> REMOVE_COUNT_SHIFT;
        int addBit = isAdd ? 1 : 0;
        page[edit] = value | addBit << ADD_SHIFT | (removeCount + 1 - addBit) << REMOVE_COUNT_SHIFT;
        page[edit + 1] = sequence;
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
        memory.set(slot, log);
    }

    private static int allocateLog(DeltaMemory memory, long chunkIndex, int capacity) {
        int log = ChunkTree.allocateNode(memory, chunkIndex, EDITS + capacity * EDIT_LENGTH);
        memory.set(log + SIZE, capacity << Character.SIZE);
        return log;
    }
}
