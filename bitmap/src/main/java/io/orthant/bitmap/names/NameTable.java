package io.orthant.bitmap.names;

import io.orthant.bitmap.expression.TagNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The names of one epoch of a {@link TagDictionary}. It only grows. One thread at a time adds names, while any thread reads. */
final class NameTable {
    /** The edit log keeps 4 bits beside an ID. */
    private static final int MAX_NAME_COUNT = 1 << 27;

    private static final VarHandle BUCKETS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;
    private static final AtomicInteger LAST_EPOCH = new AtomicInteger();

    /** Differs from that of every other table in the process, and is never 0. */
    final int epoch = LAST_EPOCH.incrementAndGet();

    final NameOrder byteOrder = new NameOrder(this, Arrays::compareUnsigned);
    final NameOrder naturalOrder = new NameOrder(this, TagNames::compareNaturally);
    final SelectionCache selections = new SelectionCache(this);

    /** One bit for each ID that the next epoch may omit. */
    volatile long[] unusedMarks = {};

    /** Linear probing, at most half full. A bucket has a hash above its ID plus 1, or is 0. */
    private volatile long[] buckets = new long[64];

    private volatile byte[] @Nullable [] namesById = new byte[32][];
    private volatile int[] createdIds = new int[32];
    private volatile int nameCount;
    private int lowestFreeId;

    /** Mixes in eight bytes at a time. Each step folds the high half down, so that every byte reaches every bit. */
    static int computeHash(byte[] bytes, int offset, int length) {
        long hash = length;
        for (int index = 0; index < length; index += Long.BYTES) {
            hash = ((hash * HASH_FACTOR) ^ readWord(bytes, offset + index, length - index)) * HASH_FACTOR;
            hash ^= hash >>> Integer.SIZE;
        }
        return (int) ((hash * HASH_FACTOR) >>> Integer.SIZE);
    }

    /** Returns up to eight of the {@code length} bytes at {@code offset}, as a little-endian number. */
    private static long readWord(byte[] bytes, int offset, int length) {
        if (offset + Long.BYTES <= bytes.length) {
            return (long) WORDS.get(bytes, offset) & (-1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - length)));
        }
        long word = 0;
        for (int index = 0; index < length; index++) {
            word |= Byte.toUnsignedLong(bytes[offset + index]) << (Byte.SIZE * index);
        }
        return word;
    }

    int getNameCount() {
        return nameCount;
    }

    /** Returns the ID of the name that was added at {@code index}. */
    int getCreatedId(int index) {
        return createdIds[index];
    }

    byte[] getName(int tagId) {
        byte[] name = namesById[tagId];
        if (name == null) {
            throw new IllegalArgumentException("tag ID " + tagId + " has no name");
        }
        return name;
    }

    boolean isMarkedUnused(int tagId) {
        long[] marks = unusedMarks;
        return tagId >>> TagDictionary.PAGE_BITS < marks.length
                && (marks[tagId >>> TagDictionary.PAGE_BITS] >>> tagId & 1) != 0;
    }

    int findId(byte[] bytes, int offset, int length, int hash) {
        long[] table = buckets;
        for (int index = hash; ; index++) {
            long bucket = (long) BUCKETS.getAcquire(table, index & (table.length - 1));
            int tagId = (int) bucket - 1;
            if (bucket == 0) {
                return TagDictionary.NO_TAG;
            }
            if ((int) (bucket >>> Integer.SIZE) == hash) {
                byte[] name = getName(tagId);
                if (Arrays.equals(name, 0, name.length, bytes, offset, offset + length)) {
                    return tagId;
                }
            }
        }
    }

    /** Loads what {@link #findId} reads, in stages whose cache misses overlap. The result keeps the JIT from removing the loads. */
    int prefetchNames(int[] hashes, int fromIndex, int toIndex) {
        long[] table = buckets;
        byte[] @Nullable [] names = namesById;
        int mask = table.length - 1;
        int sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            sum += (int) table[hashes[index] & mask];
        }
        for (int index = fromIndex; index < toIndex; index++) {
            sum += names[guessId(table, hashes[index], names.length)] == null ? 0 : 1;
        }
        for (int index = fromIndex; index < toIndex; index++) {
            byte[] name = names[guessId(table, hashes[index], names.length)];
            sum += name == null ? 0 : name.length;
        }
        return sum;
    }

    /** Returns the ID in one of the first two buckets of {@code hash}, or any other below {@code idCount}. It has no branch. */
    private static int guessId(long[] table, int hash, int idCount) {
        int mask = table.length - 1;
        int difference = (int) (table[hash & mask] >>> Integer.SIZE) ^ hash;
        long bucket = table[(hash + ((difference | -difference) >>> 31)) & mask];
        return Math.max(0, Math.min((int) bucket - 1, idCount - 1));
    }

    /** Returns the ID that the next name should get: the lowest free one, so that names created together share pages. */
    int findFreeId() {
        if (nameCount == MAX_NAME_COUNT) {
            throw new IllegalStateException("a node cannot hold more than " + MAX_NAME_COUNT + " tag names");
        }
        while (lowestFreeId < namesById.length && namesById[lowestFreeId] != null) {
            lowestFreeId++;
        }
        return lowestFreeId;
    }

    /** Takes over {@code name}, which the table must lack. */
    void addName(int tagId, byte[] name) {
        if (tagId >= namesById.length) {
            namesById = Arrays.copyOf(namesById, tagId + tagId / 2);
        }
        if (nameCount == createdIds.length) {
            createdIds = Arrays.copyOf(createdIds, nameCount + nameCount / 2);
        }
        namesById[tagId] = name;
        createdIds[nameCount] = tagId;
        int count = nameCount + 1;
        if (count > buckets.length / 2) {
            long[] grown = new long[2 * buckets.length];
            Arrays.stream(buckets).filter(bucket -> bucket != 0).forEach(bucket -> insertBucket(grown, bucket));
            buckets = grown;
        }
        // A writer may store the tag as soon as it finds the bucket, and by then every selection must see the name.
        nameCount = count;
        insertBucket(buckets, (long) computeHash(name, 0, name.length) << Integer.SIZE | (tagId + 1));
    }

    /** Returns the table of the next epoch. The kept names keep their IDs. */
    NameTable copyNames(IntPredicate isKept) {
        NameTable copy = new NameTable();
        for (int index = 0; index < nameCount; index++) {
            if (isKept.test(createdIds[index])) {
                copy.addName(createdIds[index], getName(createdIds[index]));
            }
        }
        copy.byteOrder.copyOrder(byteOrder, isKept);
        copy.naturalOrder.copyOrder(naturalOrder, isKept);
        return copy;
    }

    private static void insertBucket(long[] table, long bucket) {
        int index = (int) (bucket >>> Integer.SIZE);
        while (table[index & (table.length - 1)] != 0) {
            index++;
        }
        BUCKETS.setRelease(table, index & (table.length - 1), bucket);
    }
}
