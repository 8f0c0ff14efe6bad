package io.orthant.bitmap.storage;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueBlock;
import io.orthant.bitmap.values.ValueBlockBuilder;
import io.orthant.bitmap.values.ValueSequence;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The tags with the encoding {@link Blocks#VALUES}. A tag gets it with its first value other than 1, and keeps it until it is replaced.
 * A checkpoint saves the value of each row that was edited since the previous one.
 */
final class ValueTags {
    private ValueTags() {}

    static boolean isValueBlock(long handle) {
        return Blocks.getEncoding(handle) == Blocks.VALUES;
    }

    /** Also knows that of a cold tag. */
    static boolean hasValues(long slot) {
        long handle = Slots.getHandle(slot);
        return isValueBlock(handle) || (Blocks.isCold(handle) && Slots.hasColdValues(slot));
    }

    static ValueBlock openBlock(long handle) {
        return new ValueBlock().open(Blocks.getBlock(handle));
    }

    static long createHandle(long address) {
        return Blocks.createHandle(address, Blocks.VALUES, ValueBlock.getTileCount(address));
    }

    /** Returns the handle of a new block; see {@link BlockCodec#encode}. */
    static long encode(NativeHeap heap, ValueSequence values, LongConsumer reserveBytes) {
        return createHandle(ValueBlockBuilder.createBlock(heap, values, reserveBytes));
    }

    /** Replaces the block with a copy. */
    static long moveBlock(NativeHeap heap, long handle) {
        ValueBlock block = openBlock(handle);
        long copy = ValueBlockBuilder.copyBlock(heap, block, block.getTileCount(), block.getFormat(), false);
        Blocks.release(heap, handle);
        return createHandle(copy);
    }

    /** Returns all members with their values, including hidden ones, or null for a tag without values. A cold tag stays cold. */
    static @Nullable ValueSequence readValues(RangeContent content, int tagId) {
        long slot = content.directory.findSlot(tagId);
        if (slot == 0 || !hasValues(slot)) {
            return null;
        }
        long handle = Slots.getHandle(slot);
        if (isValueBlock(handle)) {
            return ValueSequence.of(openBlock(handle));
        }
        ColdTag tag = new ColdTag(content, tagId, handle);
        return tag.readValues(tag.readRows());
    }

    /** Returns a hash of the users of {@code rows} and their values, to which the value 1 adds nothing. */
    static long digestValues(RangeContent content, int tagId, RowSet rows, Runnable pause) {
        ValueSequence values = readValues(content, tagId);
        long[] digest = {0};
        ValueSequence.Reader reader = (values == null ? ValueSequence.EMPTY : values.selectRows(rows)).openReader();
        while (reader.readSlice((row, millionths) -> {
            long hash = (content.dictionary.getId(row) + 1) * 0x9E3779B97F4A7C15L;
            digest[0] += ((hash ^ hash >>> 29) | 1) * (millionths - Decimals.ONE);
        })) {
            pause.run();
        }
        return digest[0];
    }

    static IdSet readTiles(long handle, int fromTile, int toTile) {
        ValueBlock block = openBlock(handle);
        IdSet.Builder rows = IdSet.Builder.borrow();
        if (block.getLayout() != ValueBlock.Layout.BITSET) {
            block.visitMembers(fromTile, toTile, (row, _) -> rows.add(row));
            return rows.build();
        }
        long[] words = new long[IdSet.WORD_COUNT];
        for (int tile = fromTile; tile < toTile; tile++) {
            Memory.read(block.getMembersAddress() + tile * Blocks.TILE_BYTES, words);
            rows.addChunk(tile, words);
        }
        return rows.build();
    }
}
