package io.orthant.bitmap.ids;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.memory.ThreadCaches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted set of user IDs.
 *
 * <p>The encoding is one block per non-empty chunk, in ascending order: the chunk index and the cardinality minus one as
 * varints, then little-endian 16-bit values (up to {@link #MAX_ARRAY_CARDINALITY}), a bitset, or nothing for a full
 * chunk. Equal sets have equal bytes. Blocks are self-contained, so cutting a set at a chunk bound is a byte copy. The
 * message, batch or file that contains a set carries the format version.
 *
 * <p>A set may hold {@link StringId}s instead of integers. Its numbers are then their positions, which repeat if two strings
 * collide. Such a block has {@link #CHUNK_SIZE} added to its cardinality, and its values are followed by each string's length
 * minus one and its bytes.
 */
public final class IdSet {
    public static final IdSet EMPTY = new IdSet(new byte[0], 0);

    public static final int CHUNK_SIZE = 1 << IdInterval.CHUNK_BITS;
    public static final int WORD_COUNT = CHUNK_SIZE / Long.SIZE;

    /** The cardinality at which an array is as large as a bitset. */
    public static final int MAX_ARRAY_CARDINALITY = 4096;

    static final int BITSET_BYTES = CHUNK_SIZE / Byte.SIZE;
    static final long MAX_CHUNK_INDEX = Long.MAX_VALUE >>> IdInterval.CHUNK_BITS;

    private final byte[] bytes;
    private final long cardinality;

    private IdSet(byte[] bytes, long cardinality) {
        this.bytes = bytes;
        this.cardinality = cardinality;
    }

    /** Returns the set of {@code userIds}, which may be unsorted and contain duplicates. */
    public static IdSet of(long... userIds) {
        long[] sorted = userIds.clone();
        Arrays.sort(sorted);
        Builder builder = new Builder();
        for (long userId : sorted) {
            builder.add(userId);
        }
        return builder.build();
    }

    /** Returns the set of {@code userIds}, which may be unsorted and contain duplicates. */
    public static IdSet ofStrings(Collection<StringId> userIds) {
        Builder builder = new Builder();
        userIds.stream().sorted().forEachOrdered(builder::add);
        return builder.build();
    }

    /**
     * Wraps the result of {@link #toBytes()} without copying it.
     *
     * @throws IllegalArgumentException if the blocks are truncated or out of order
     */
    public static IdSet fromBytes(byte[] bytes) {
        return new IdSet(bytes, new Cursor().reset(bytes, 0, bytes.length).checkBlocks(IdInterval.ALL));
    }

    /** Returns the encoding, not a copy; the caller must not change it. */
    public byte[] toBytes() {
        return bytes;
    }

    public int getByteCount() {
        return bytes.length;
    }

    public long getCardinality() {
        return cardinality;
    }

    public boolean isEmpty() {
        return cardinality == 0;
    }

    public Cursor openCursor() {
        return new Cursor().reset(bytes, 0, bytes.length);
    }

    /** Passes each ID to {@code action}, in ascending order. */
    public void forEach(LongConsumer action) {
        for (Cursor cursor = openCursor(); cursor.next(); ) {
            cursor.forEachId(action);
        }
    }

    public long[] toArray() {
        long[] userIds = new long[Math.toIntExact(cardinality)];
        int[] size = {0};
        forEach(userId -> userIds[size[0]++] = userId);
        return userIds;
    }

    /** Returns the members of a set of string IDs, in ascending order. */
    public List<StringId> listStrings() {
        List<StringId> strings = new ArrayList<>();
        for (Cursor cursor = openCursor(); cursor.next(); ) {
            strings.addAll(cursor.readStrings());
        }
        return strings;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IdSet set && Arrays.equals(bytes, set.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return cardinality <= 20 ? Arrays.toString(toArray()) : cardinality + " IDs";
    }

    /** Iterates over the non-empty chunks without allocating. A value is the low 16 bits of an ID. */
    public static final class Cursor {
        private byte[] bytes = new byte[0];
        private int position;
        private int end;
        private int blockOffset;
        private int payloadOffset;
        private long chunkIndex;
        private int cardinality;
        private boolean hasStrings;

        Cursor() {}

        /** Returns an independent cursor at the current chunk. */
        public Cursor copy() {
            Cursor copy = new Cursor().reset(bytes, blockOffset, end);
            copy.next();
            return copy;
        }

        Cursor reset(byte[] bytes, int offset, int end) {
            this.bytes = bytes;
            this.position = offset;
            this.end = end;
            return this;
        }

        /** Like {@link #reset} with the same array, which saves the collector's barrier. */
        Cursor seek(int offset, int end) {
            this.position = offset;
            this.end = end;
            return this;
        }

        /** Advances to the next chunk and returns whether there is one. */
        public boolean next() {
            if (position >= end) {
                return false;
            }
            blockOffset = position;
            chunkIndex = readVarint();
            cardinality = (int) readVarint() + 1;
            payloadOffset = position;
            hasStrings = cardinality > CHUNK_SIZE;
            if (hasStrings) {
                skipStrings();
            } else {
                position += isArray() ? cardinality * Character.BYTES : isFull() ? 0 : BITSET_BYTES;
            }
            return true;
        }

        private void skipStrings() {
            cardinality -= CHUNK_SIZE;
            position += cardinality * Character.BYTES;
            for (int index = 0; index < cardinality; index++) {
                position = findStringEnd(position);
            }
        }

        private int findStringEnd(int lengthOffset) {
            return lengthOffset + 2 + Byte.toUnsignedInt(bytes[lengthOffset]);
        }

        public boolean hasStrings() {
            return hasStrings;
        }

        /** Returns the string IDs of this chunk in ascending order; none if it holds integers. */
        public List<StringId> readStrings() {
            if (!hasStrings) {
                return List.of();
            }
            StringId[] strings = new StringId[cardinality];
            int offset = payloadOffset + cardinality * Character.BYTES;
            for (int index = 0; index < cardinality; index++) {
                int stringEnd = findStringEnd(offset);
                strings[index] =
                        new StringId(getBaseId() + getValue(index), Arrays.copyOfRange(bytes, offset + 1, stringEnd));
                offset = stringEnd;
            }
            return Arrays.asList(strings);
        }

        public long getChunkIndex() {
            return chunkIndex;
        }

        /** Returns the ID of value 0 in this chunk. */
        public long getBaseId() {
            return chunkIndex << IdInterval.CHUNK_BITS;
        }

        public int getCardinality() {
            return cardinality;
        }

        /** Returns whether {@link #getValue} applies to this chunk; otherwise {@link #getWord} does. */
        public boolean isArray() {
            return cardinality <= MAX_ARRAY_CARDINALITY || hasStrings;
        }

        public boolean isFull() {
            return cardinality == CHUNK_SIZE && !hasStrings;
        }

        public char getValue(int index) {
            return (char) ByteSink.CHARS.get(bytes, payloadOffset + index * Character.BYTES);
        }

        public long getWord(int index) {
            return isFull() ? -1L : (long) ByteSink.LONGS.get(bytes, payloadOffset + index * Long.BYTES);
        }

        /** Writes the sorted values of a chunk in any encoding to the start of {@code values}; returns their count. */
        public int copyValues(char[] values) {
            if (isArray()) {
                for (int index = 0; index < cardinality; index++) {
                    values[index] = getValue(index);
                }
                return cardinality;
            }
            int count = 0;
            for (int index = 0; index < WORD_COUNT; index++) {
                for (long word = getWord(index); word != 0; word &= word - 1) {
                    values[count++] = (char) (index * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            }
            return count;
        }

        /** Overwrites the 1,024 {@code words} with a chunk in any encoding. */
        public void copyWords(long[] words) {
            Arrays.fill(words, 0, WORD_COUNT, 0);
            setBits(words);
        }

        /** Sets the bits of a chunk in any encoding in the 1,024 {@code words}. */
        public void setBits(long[] words) {
            if (isArray()) {
                for (int index = 0; index < cardinality; index++) {
                    char value = getValue(index);
                    words[value >>> 6] |= 1L << value;
                }
            } else {
                for (int index = 0; index < WORD_COUNT; index++) {
                    words[index] |= getWord(index);
                }
            }
        }

        /** Passes each ID of this chunk to {@code action}, in ascending order. */
        public void forEachId(LongConsumer action) {
            long baseId = getBaseId();
            if (isArray()) {
                for (int index = 0; index < cardinality; index++) {
                    action.accept(baseId + getValue(index));
                }
                return;
            }
            for (int index = 0; index < WORD_COUNT; index++) {
                for (long word = getWord(index); word != 0; word &= word - 1) {
                    action.accept(baseId + (long) index * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            }
        }

        /** Returns the array that holds the chunk, not a copy. */
        public byte[] getBytes() {
            return bytes;
        }

        /** Returns the offset of the chunk's values or words in {@link #getBytes}. */
        public int getPayloadOffset() {
            return payloadOffset;
        }

        int getBlockOffset() {
            return blockOffset;
        }

        /** Returns the offset after the current block. */
        int getPosition() {
            return position;
        }

        long readVarint() {
            long value = bytes[position++];
            return value >= 0 ? value : readVarintRest(value & 0x7F);
        }

        private long readVarintRest(long lowBits) {
            if (position + Long.BYTES <= bytes.length) {
                // The chunk of a hashed ID has seven bytes, and the lengths of others vary, which would mispredict a
                // loop.
                long word = (long) ByteSink.LONGS.get(bytes, position);
                long lastBits = ~word & 0x8080808080808080L;
                if (lastBits != 0) {
                    position += Long.numberOfTrailingZeros(lastBits) / Byte.SIZE + 1;
                    return lowBits | (packGroups(word & (lastBits ^ (lastBits - 1))) << 7);
                }
            }
            long value = lowBits;
            for (int shift = 7; ; shift += 7) {
                byte next = bytes[position++];
                value |= (next & 0x7FL) << shift;
                if (next >= 0) {
                    return value;
                }
            }
        }

        /** Joins the low seven bits of each byte. */
        private static long packGroups(long word) {
            long pairs = (word & 0x007F007F007F007FL) | ((word & 0x7F007F007F007F00L) >>> 1);
            long quads = (pairs & 0x00003FFF00003FFFL) | ((pairs & 0x3FFF00003FFF0000L) >>> 2);
            return (quads & 0x0FFFFFFFL) | ((quads & 0x0FFFFFFF00000000L) >>> 4);
        }

        /** Checks that the remaining blocks are complete, ascending and in chunks of {@code bounds}; counts their IDs. */
        long checkBlocks(IdInterval bounds) {
            long total = 0;
            long minimumChunkIndex = bounds.firstId() >>> IdInterval.CHUNK_BITS;
            try {
                while (next()) {
                    if (chunkIndex < minimumChunkIndex
                            || chunkIndex > bounds.lastId() >>> IdInterval.CHUNK_BITS
                            || cardinality < 1
                            || cardinality > CHUNK_SIZE
                            || position > end) {
                        throw new IllegalArgumentException("invalid ID block at offset " + blockOffset + ": chunkIndex="
                                + chunkIndex + ", cardinality=" + cardinality + ", bounds=" + bounds);
                    }
                    minimumChunkIndex = chunkIndex + 1;
                    total += cardinality;
                }
            } catch (IndexOutOfBoundsException e) {
                throw new IllegalArgumentException("truncated ID block at offset " + blockOffset, e);
            }
            return total;
        }
    }

    /** Builds a set from IDs or whole chunks in ascending order. {@link #build()} resets it for reuse. */
    public static final class Builder {
        /** Twice a part of a set of rows, if the heap allows. */
        private static final long MAX_POOLED_BYTES = Math.min(1 << 20, ThreadCaches.MAX_BYTES);

        private static final ThreadLocal<Builder> POOL = ThreadLocal.withInitial(Builder::new);

        private final ByteSink sink;
        private long cardinality;
        private long lastChunkIndex = -1;

        /** The values that {@link #add} has collected for {@code lastChunkIndex} and that are not encoded yet. */
        private char[] pendingValues = new char[16];

        private int pendingCount;

        /** The encoded strings of the pending values, if they are positions. */
        private final ByteSink pendingStrings = new ByteSink(0);

        private @Nullable StringId lastString;

        public Builder() {
            this(64);
        }

        public Builder(int capacityBytes) {
            sink = new ByteSink(capacityBytes);
        }

        /**
         * Returns the calling thread's empty builder, whose buffer is reused. The caller must build its set before it calls
         * anything else that may borrow it.
         */
        public static Builder borrow() {

            Builder builder = POOL.get();
            builder.reset();
            return builder;
        }

        /** Adds an ID that is not below any earlier one; a repeated ID is ignored. */
        public Builder add(long userId) {
            long chunkIndex = userId >>> IdInterval.CHUNK_BITS;
            char value = (char) userId;
            if (chunkIndex != lastChunkIndex || pendingCount == 0) {
                beginChunk(chunkIndex);
            } else if (value == pendingValues[pendingCount - 1]) {
                return this;
            } else if (value < pendingValues[pendingCount - 1]) {
                throw new IllegalArgumentException("userId " + userId + " is below an earlier ID");
            }
            appendValue(value);
            return this;
        }

        /** Like {@link #add(long)}. A set must not mix integers and strings. */
        public Builder add(StringId userId) {
            long chunkIndex = userId.getPosition() >>> IdInterval.CHUNK_BITS;
            if (chunkIndex != lastChunkIndex || lastString == null) {
                beginChunk(chunkIndex);
            } else if (userId.equals(lastString)) {
                return this;
            } else if (userId.compareTo(lastString) < 0) {
                throw new IllegalArgumentException("userId '" + userId + "' is below an earlier ID");
            }
            lastString = userId;
            appendValue((char) userId.getPosition());
            pendingStrings.writeByte(userId.getUtf8().length - 1);
            pendingStrings.writeBytes(userId.getUtf8(), 0, userId.getUtf8().length);
            return this;
        }

        /**
         * Adds the first {@code count} IDs of the current chunk of {@code cursor}, and any further strings at the position of the
         * last one. Returns the number of added IDs.
         */
        public int addFirstIds(Cursor cursor, int count) {
            char[] values = new char[cursor.cardinality];
            cursor.copyValues(values);
            int addedCount = count;
            while (addedCount > 0 && addedCount < values.length && values[addedCount] == values[addedCount - 1]) {
                addedCount++;
            }
            if (cursor.hasStrings) {
                cursor.readStrings().subList(0, addedCount).forEach(this::add);
            } else {
                addChunk(cursor.chunkIndex, values, addedCount);
            }
            return addedCount;
        }

        /** Adds the bits of the 1,024 {@code words}, which may all be zero. */
        public Builder addChunk(long chunkIndex, long[] words) {
            beginChunk(chunkIndex);
            cardinality += IdBlockEncoder.writeWords(sink, chunkIndex, words);
            return this;
        }

        /** Adds the first {@code count} of {@code values}, which must be strictly ascending. */
        public Builder addChunk(long chunkIndex, char[] values, int count) {
            beginChunk(chunkIndex);
            cardinality += IdBlockEncoder.writeValues(sink, chunkIndex, values, count);
            return this;
        }

        public void addFullChunk(long chunkIndex) {
            addEncodedChunk(chunkIndex, CHUNK_SIZE, EMPTY.bytes);
        }

        /** Adds the current chunk of {@code cursor}. */
        public Builder addChunk(Cursor cursor) {
            return addChunk(cursor.chunkIndex, cursor);
        }

        /** Adds the values of the current chunk of {@code cursor} as the chunk {@code chunkIndex}. */
        public Builder addChunk(long chunkIndex, Cursor cursor) {
            beginChunk(chunkIndex);
            IdBlockEncoder.writeHeader(sink, chunkIndex, cursor.cardinality + (cursor.hasStrings ? CHUNK_SIZE : 0));
            sink.writeBytes(cursor.bytes, cursor.payloadOffset, cursor.position - cursor.payloadOffset);
            cardinality += cursor.cardinality;
            return this;
        }

        /** Adds a chunk whose validated array or bitset is at the start of {@code payload}. */
        public void addEncodedChunk(long chunkIndex, int count, byte[] payload) {
            beginChunk(chunkIndex);
            IdBlockEncoder.writePayload(sink, chunkIndex, count, payload);
            cardinality += count;
        }

        public long getCardinality() {
            return cardinality + pendingCount;
        }

        /** Returns the encoded size so far, to within a block header. */
        public int getByteCount() {
            return sink.getSize() + Math.min(pendingCount * Character.BYTES, BITSET_BYTES) + pendingStrings.getSize();
        }

        public IdSet build() {
            IdSet set = new IdSet(finishBlocks().toByteArray(), cardinality);
            reset();
            if (sink.getArray().length > MAX_POOLED_BYTES && equals(POOL.get())) {
                POOL.remove();
            }
            return set;
        }

        ByteSink finishBlocks() {
            int count = pendingCount;
            pendingCount = 0;
            cardinality += count;
            if (lastString == null) {
                IdBlockEncoder.writeValues(sink, lastChunkIndex, pendingValues, count);
            } else {
                IdBlockEncoder.writeStrings(sink, lastChunkIndex, pendingValues, count, pendingStrings);
                pendingStrings.clear();
                lastString = null;
            }
            return sink;
        }

        void reset() {
            sink.clear();
            pendingStrings.clear();
            lastString = null;
            cardinality = 0;
            pendingCount = 0;
            lastChunkIndex = -1;
        }

        private void appendValue(char value) {
            if (pendingCount == pendingValues.length) {
                pendingValues = Arrays.copyOf(pendingValues, pendingCount * 2);
            }
            pendingValues[pendingCount++] = value;
        }

        private void beginChunk(long chunkIndex) {
            if (chunkIndex <= lastChunkIndex || chunkIndex > MAX_CHUNK_INDEX) {
                throw new IllegalArgumentException("chunkIndex " + chunkIndex + " must be above " + lastChunkIndex
                        + " and at most " + MAX_CHUNK_INDEX);
            }
            finishBlocks();
            lastChunkIndex = chunkIndex;
        }
    }
}
