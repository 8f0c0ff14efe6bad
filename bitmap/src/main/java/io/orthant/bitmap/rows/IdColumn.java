package io.orthant.bitmap.rows;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** An append-only array of IDs in native memory. A string ID is its position and its text; an integer has no text. */
final class IdColumn {
    static final byte[] NO_TEXT = new byte[0];

    private final NativeBuffer ids;

    /** For each string ID, the offset in {@link #texts} after its text. */
    private final NativeBuffer textEnds;

    private final NativeBuffer texts;
    private int count;

    /** Equals {@link #count} in a column of strings, and 0 in one of integers. */
    private int textCount;

    IdColumn(NativeHeap heap) {
        ids = new NativeBuffer(heap);
        textEnds = new NativeBuffer(heap);
        texts = new NativeBuffer(heap);
    }

    /** Shares the memory of {@code original}. Only one of the two may append before {@link #unshareMemory}. */
    IdColumn(IdColumn original) {
        ids = original.ids.fork();
        textEnds = original.textEnds.fork();
        texts = original.texts.fork();
        count = original.count;
        textCount = original.textCount;
    }

    void release() {
        ids.release();
        textEnds.release();
        texts.release();
    }

    /** Copies the column to blocks without spare capacity. */
    void unshareMemory() {
        ids.reallocate(toOffset(count), toOffset(count));
        textEnds.reallocate(toOffset(textCount), toOffset(textCount));
        texts.reallocate(getTextOffset(count), getTextOffset(count));
    }

    /** Writes {@code paddingCount} times the highest ID after the last one, and returns the address of the first ID. */
    long padIds(int paddingCount) {
        ids.reallocate(toOffset(count), toOffset(count + paddingCount));
        for (int index = count; index < count + paddingCount; index++) {
            Memory.putLong(ids.getAddress() + toOffset(index), Long.MAX_VALUE);
        }
        return ids.getAddress();
    }

    int getCount() {
        return count;
    }

    long getByteCount() {
        return ids.getCapacity() + textEnds.getCapacity() + texts.getCapacity();
    }

    long getId(int index) {
        return Memory.getLong(ids.getAddress() + toOffset(index));
    }

    byte[] readText(int index) {
        if (index >= textCount) {
            return NO_TEXT;
        }
        long offset = getTextOffset(index);
        byte[] text = new byte[(int) (getTextOffset(index + 1) - offset)];
        Memory.read(texts.getAddress() + offset, text, 0, text.length);
        return text;
    }

    /** Loads a text into the CPU cache. The result only keeps the JIT from removing the loads. */
    int prefetchText(int index) {
        return index >= textCount
                ? 0
                : Memory.getByte(texts.getAddress() + getTextOffset(index))
                        + Memory.getByte(texts.getAddress() + getTextOffset(index + 1));
    }

    /** Like {@link #prefetchText} for {@code indexes[from, to)}. Loads all offsets first, so that no load waits for another. */
    int prefetchTexts(int[] indexes, int from, int to) {
        int sum = 0;
        for (int position = from; position < to && hasTexts(); position++) {
            sum += (int) getTextOffset(indexes[position]);
        }
        for (int position = from; position < to && hasTexts(); position++) {
            sum += prefetchText(indexes[position]);
        }
        return sum;
    }

    boolean hasId(int index, long id, byte[] text) {
        long offset = getTextOffset(index);
        return getId(index) == id
                && getTextOffset(index + 1) - offset == text.length
                && (text.length == 0 || Memory.hasBytes(texts.getAddress() + offset, text));
    }

    boolean hasTexts() {
        return textCount > 0;
    }

    void appendId(long id, byte[] text) {
        if (count > 0 && hasTexts() != (text.length > 0)) {
            throw new IllegalArgumentException("a range cannot hold both integer and string IDs: id=" + id);
        }
        if (text.length > 0) {
            long offset = getTextOffset(count);
            texts.reserveBytes(offset, text.length);
            Native.write(texts.getAddress() + offset, text, 0, text.length);

            appendLong(textEnds, textCount++, offset + text.length);
        }
        appendLong(ids, count++, id);
    }

    /** Writes the IDs from {@code fromIndex} on. */
    void writeIds(DataOutput output, int fromIndex) throws IOException {
        int fromTextIndex = Math.min(fromIndex, textCount);

        output.writeInt(fromIndex);
        output.writeInt(count);
        output.writeInt(textCount);
        ids.writeBytes(output, toOffset(fromIndex), toOffset(count));
        textEnds.writeBytes(output, toOffset(fromTextIndex), toOffset(textCount));
        texts.writeBytes(output, getTextOffset(fromIndex), getTextOffset(count));
    }

    /** Appends what {@link #writeIds} wrote. */
    void readIds(DataInput input) throws IOException {
        int fromIndex = input.readInt();
        if (fromIndex != count) {
            throw new IOException("the saved IDs start at index " + fromIndex + ", expected " + count);
        }
        int fromTextIndex = textCount;
        count = input.readInt();
        textCount = input.readInt();
        ids.readBytes(input, toOffset(fromIndex), toOffset(count));
        textEnds.readBytes(input, toOffset(fromTextIndex), toOffset(textCount));
        texts.readBytes(input, getTextOffset(fromIndex), getTextOffset(count));
    }

    private long getTextOffset(int index) {
        int precedingCount = Math.min(index, textCount);
        return precedingCount == 0 ? 0 : Memory.getLong(textEnds.getAddress() + toOffset(precedingCount - 1));
    }

    private static void appendLong(NativeBuffer buffer, int index, long value) {
        buffer.reserveBytes(toOffset(index), Long.BYTES);
        Memory.putLong(buffer.getAddress() + toOffset(index), value);
    }

    private static long toOffset(int index) {
        return (long) index * Long.BYTES;
    }
}
