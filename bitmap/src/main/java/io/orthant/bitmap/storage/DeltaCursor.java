package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a tag's entries in a heap delta. */
final class DeltaCursor extends LayerCursor {
    private static final TagDelta ABSENT = new TagDelta(TagKey.of(""), TagState.EDITED);

    private TagDelta tag = ABSENT;
    private int position;

    @Override
    @Nullable
    TagState open(Layer layer, TagKey key) {
        TagDelta found = ((Delta) layer).find(key);
        tag = found == null ? ABSENT : found;
        position = 0;
        return found == null ? null : found.state;
    }

    @Override
    void close() {
        tag = ABSENT;
    }

    @Override
    boolean seek(long chunkIndex) {
        if (findNextChunk(chunkIndex) != chunkIndex) {
            return false;
        }
        char[] edits = readEdits();
        removeCount = edits[0];
        addCount = Edits.getCount(edits) - removeCount;
        char[] container = tag.getContainer(position);
        encoding = container == null ? NO_CONTAINER : container[0];
        length = container == null ? 0 : container.length - 1;
        return true;
    }

    @Override
    long findNextChunk(long from) {
        position = tag.findPosition(from, position);
        return position < tag.entryCount ? tag.chunkIndexes[position] : TagCursor.NO_CHUNK;
    }

    @Override
    long getPayloadAddress(long staging) {
        Memory.write(staging, readContainer(), 1, length);
        return staging;
    }

    @Override
    char[] readContainer() {
        return Objects.requireNonNull(tag.getContainer(position));
    }

    @Override
    char[] readEdits() {
        return tag.edits[position];
    }

    @Override
    void copyRemoves(char[] target, int offset) {
        System.arraycopy(readEdits(), 1, target, offset, removeCount);
    }

    @Override
    void copyAdds(long target, int offset) {
        Memory.write(target + (long) offset * Character.BYTES, readEdits(), 1 + removeCount, addCount);
    }

    @Override
    void scatterAdds(long bitset) {
        ValueLists.scatter(bitset, readEdits(), 1 + removeCount);
    }

    @Override
    void clearRemoves(long bitset) {
        ValueLists.unscatter(bitset, readEdits(), 1, 1 + removeCount);
    }

    @Override
    int prefetch() {
        char[] edits = readEdits();
        int sum = 0;
        for (int index = 0; index < edits.length; index += Bitsets.ALIGNMENT / Character.BYTES) {
            sum += edits[index];
        }
        return sum;
    }
}
