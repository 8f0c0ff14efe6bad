package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.EditLog.ADD_SHIFT;
import static io.orthant.bitmap.storage.EditLog.EDIT_LENGTH;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueLists;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a tag's {@link EditLog}s in a heap delta. */
final class DeltaCursor extends LayerCursor {
    private static final DeltaMemory NO_MEMORY = new DeltaMemory();

    private DeltaMemory memory = NO_MEMORY;
    private int sequence;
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
        int generation = delta.tags.findGeneration(key, sequence);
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
        container = memory.get(log + EditLog.CONTAINER);
        while (container != 0 && memory.get(container + EditLog.CONTAINER_SEQUENCE) > sequence) {
            log = memory.get(container + EditLog.PREVIOUS_LOG);
            container = memory.get(log + EditLog.CONTAINER);
        }
        // The null container reads as NO_CONTAINER.
        encoding = memory.get(container + EditLog.ENCODING);
        length = memory.get(container + EditLog.PAYLOAD_LENGTH);
        int[] page = memory.getPage(log);
        start = DeltaMemory.getOffset(log) + EditLog.EDITS;
        end = start + EditLog.getCount(memory, log) * EDIT_LENGTH;
        while (end > start && page[end - 1] > sequence) {
            end -= EDIT_LENGTH;
        }
        removeCount = end == start ? 0 : page[end - EDIT_LENGTH] >>> EditLog.REMOVE_COUNT_SHIFT;
        addCount = (end - start) / EDIT_LENGTH - removeCount;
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
            int edit = page[start + index * EDIT_LENGTH];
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
        for (int index = start; index < end; index += EDIT_LENGTH) {
            ValueLists.putValue(target, position, page[index]);
            position += getAddBit(page[index]);
        }
    }

    @Override
    void applyEdits(long bitset) {
        int[] page = memory.getPage(log);
        for (int index = start; index < end; index += EDIT_LENGTH) {
            Bitsets.putBit(bitset, (char) page[index], getAddBit(page[index]));
        }
    }

    @Override
    void saveBits(long bitset, byte[] savedBits, int offset) {
        int[] page = memory.getPage(log);
        int position = offset;
        for (int index = start; index < end; index += EDIT_LENGTH) {
            savedBits[position] = (byte) Bitsets.getBit(bitset, (char) page[index]);
            position += getAddBit(page[index]) ^ 1;
        }
    }

    @Override
    void applyEdits(long bitset, byte[] savedBits, int offset) {
        int[] page = memory.getPage(log);
        int position = offset;
        for (int index = start; index < end; index += EDIT_LENGTH) {
            int addBit = getAddBit(page[index]);
            Bitsets.putBit(bitset, (char) page[index], addBit | savedBits[position]);
            position += addBit ^ 1;
        }
    }

    @Override
    int prefetch() {
        int[] page = memory.getPage(log);
        int sum = 0;
        for (int index = start; index < end; index += Bitsets.ALIGNMENT / Integer.BYTES) {
            sum += page[index];
        }
        return sum;
    }

    private static int getAddBit(int edit) {
        return edit >>> ADD_SHIFT & 1;
    }
}
