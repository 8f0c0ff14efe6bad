package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.EditLog.ADD_SHIFT;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueLists;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads a tag's {@link EditLog}s in a heap delta. */
final class DeltaCursor extends LayerCursor {
    private static final DeltaMemory NO_MEMORY = new DeltaMemory();

    /** Keeps the JIT from removing loads. */
    int prefetchSink;

    private DeltaMemory memory = NO_MEMORY;
    private int sequence;
    private int generation;
    private int root;

    // The current log. Its page is looked up on each use, since storing a reference costs a write barrier.
    private int log;
    private int container;
    private int start;
    private int end;

    @Override
    @Nullable
    TagState open(Layer layer, TagKey key) {
        Delta delta = (Delta) layer;
        memory = delta.tags.memory;
        sequence = delta.sequence;
        generation = delta.tags.findGeneration(key, sequence);
        root = memory.get(generation + DeltaTags.ROOT);
        return delta.tags.getState(generation, sequence);
    }

    @Override
    void close() {
        memory = NO_MEMORY;
    }

    @Override
    boolean seek(long chunkIndex) {
        log = ChunkTree.findLog(memory, root, chunkIndex);
        if (log == 0) {
            return false;
        }
        encoding = NO_CONTAINER;
        for (container = memory.get(log + EditLog.CONTAINER);
                container != 0;
                container = memory.get(log + EditLog.CONTAINER)) {
            if (memory.get(container + EditLog.CONTAINER_SEQUENCE) <= sequence) {
                encoding = memory.get(container + EditLog.ENCODING);
                length = memory.get(container + EditLog.PAYLOAD_LENGTH);
                break;
            }
            log = memory.get(container + EditLog.PREVIOUS_LOG);
        }
        int[] page = memory.getPage(log);
        int offset = DeltaMemory.getOffset(log);
        start = offset + EditLog.EDITS;
        end = start + (char) DeltaMemory.get(page, offset + EditLog.SIZE);
        removeCount = DeltaMemory.get(page, offset + EditLog.REMOVE_COUNT);
        if (page[offset + EditLog.LAST_SEQUENCE] > sequence) {
            skipNewerEdits();
        }
        addCount = end - start - removeCount;
        return container != 0 || end > start;
    }

    @Override
    long findNextChunk(long from) {
        int next = ChunkTree.findNextLog(memory, root, from);
        return next == 0 ? TagCursor.NO_CHUNK : ChunkTree.getChunkIndex(memory, next);
    }

    @Override
    long getPayloadAddress(long staging) {
        int offset = DeltaMemory.getOffset(container) + EditLog.PAYLOAD;
        Memory.write(staging, memory.getPage(container), offset, Math.ceilDiv(length, 2));
        return staging;
    }

    @Override
    char[] readContainer() {
        char[] result = new char[1 + length];
        result[0] = (char) encoding;
        MemorySegment.copy(
                memory.getSegment(container),
                ValueLayout.JAVA_CHAR,
                EditLog.PAYLOAD * Integer.BYTES,
                result,
                1,
                length);
        return result;
    }

    /** Of several edits of one value, the last counts. */
    @Override
    char[] readEdits() {
        int[] page = memory.getPage(log);
        int[] keys = new int[removeCount + addCount];
        for (int index = 0; index < keys.length; index++) {
            int edit = page[start + index];
            keys[index] = (char) edit << 15 | index << 1 | getAddBit(edit);
        }
        Arrays.sort(keys);
        char[] edits = new char[1 + keys.length];
        int position = 1;
        for (int addBit = 0; addBit <= 1; addBit++) {
            edits[0] = (char) (position - 1);
            for (int index = 0; index < keys.length; index++) {
                boolean isLast = index + 1 == keys.length || keys[index + 1] >>> 15 != keys[index] >>> 15;
                if (isLast && (keys[index] & 1) == addBit) {
                    edits[position++] = (char) (keys[index] >>> 15);
                }
            }
        }
        return position == edits.length ? edits : Arrays.copyOf(edits, position);
    }

    @Override
    void copyAdds(long target, int offset) {
        int[] page = memory.getPage(log);
        int position = offset;
        for (int index = start; index < end; index++) {
            ValueLists.putValue(target, position, page[index]);
            position += getAddBit(page[index]);
        }
    }

    @Override
    void applyEdits(long bitset) {
        int[] page = memory.getPage(log);
        for (int index = start; index < end; index++) {
            Bitsets.putBit(bitset, (char) page[index], getAddBit(page[index]));
        }
    }

    @Override
    void saveBits(long bitset, byte[] savedBits, int offset) {
        int[] page = memory.getPage(log);
        int position = offset;
        for (int index = start; index < end; index++) {
            savedBits[position] = (byte) Bitsets.getBit(bitset, (char) page[index]);
            position += getAddBit(page[index]) ^ 1;
        }
    }

    @Override
    void applyEdits(long bitset, byte[] savedBits, int offset) {
        int[] page = memory.getPage(log);
        int position = offset;
        for (int index = start; index < end; index++) {
            int addBit = getAddBit(page[index]);
            Bitsets.putBit(bitset, (char) page[index], addBit | savedBits[position]);
            position += addBit ^ 1;
        }
    }

    @Override
    int prefetch(long from) {
        int branch = ChunkTree.findLowestBranch(memory, root, from);
        if (branch == 0) {
            return 0;
        }
        int sum = 0;
        for (int child = 0; child < ChunkTree.CHILD_COUNT; child++) {
            sum += EditLog.getCount(memory, memory.get(branch + ChunkTree.CHILDREN + child));
        }
        // Shorter logs mostly lie in the cache line that was just read.
        for (int child = 0; sum > ChunkTree.CHILD_COUNT && child < ChunkTree.CHILD_COUNT; child++) {
            int childLog = memory.get(branch + ChunkTree.CHILDREN + child);
            int[] page = memory.getPage(childLog);
            int first = DeltaMemory.getOffset(childLog);
            int last = first + EditLog.EDITS + EditLog.getCount(memory, childLog) - 1;
            for (int index = last; index > first; index -= Bitsets.ALIGNMENT / Integer.BYTES) {
                sum += page[index] & 1;
            }
        }
        return sum;
    }

    boolean hasGenerationSince(int since) {
        return memory.get(generation + DeltaTags.SEQUENCE) > since;
    }

    /** See {@link ChunkTree#visitChangedLogs}. The changes may be newer than the cursor's version. */
    boolean visitChunksChangedSince(int since, LongPredicate visitor) {
        return ChunkTree.visitChangedLogs(memory, root, since, visitor);
    }

    boolean hasContainerSince(int since) {
        return memory.get(container + EditLog.CONTAINER_SEQUENCE) > since;
    }

    /** Restricts the current entry to the edits after the sequence number {@code since}. */
    void skipEditsThrough(int since) {
        int[] page = memory.getPage(log);
        int capacity = EditLog.getCapacity(memory, log);
        int first = end;
        addCount = 0;
        while (first > start && page[first - 1 + capacity] > since) {
            addCount += getAddBit(page[--first]);
        }
        start = first;
        removeCount = end - start - addCount;
    }

    @Override
    int applyEditsToValues(long values, int count) {
        int[] page = memory.getPage(log);
        int newCount = count;
        for (int index = start; index < end; index++) {
            newCount = ValueLists.editSorted(values, newCount, (char) page[index], getAddBit(page[index]) == 1);
        }
        return newCount;
    }

    private void skipNewerEdits() {
        int[] page = memory.getPage(log);
        int capacity = EditLog.getCapacity(memory, log);
        while (end > start && page[end - 1 + capacity] > sequence) {
            end--;
        }
        removeCount = 0;
        for (int index = start; index < end; index++) {
            removeCount += getAddBit(page[index]) ^ 1;
        }
    }

    private static int getAddBit(int edit) {
        return edit >>> ADD_SHIFT & 1;
    }
}
