package io.orthant.bitmap.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tags of a heap delta: a hash table of records in {@link DeltaMemory}, for one writer and any readers.
 *
 * <p>A record holds a name and the address of the tag's newest <em>generation</em>, which has a {@link TagState} and a
 * {@link ChunkTree}. Clearing or dropping the tag starts a new generation that links to the previous one.
 */
final class DeltaTags {
    // The fields of a record.
    private static final int NAME_LENGTH = 0;
    private static final int GENERATION = 1;
    private static final int NAME = 2;

    // The fields of a generation.
    static final int ROOT = 0;
    static final int SEQUENCE = 1;
    private static final int PREVIOUS = 2;
    private static final int STATE = 3;
    /** For REDUCED, the sequence number from which it counts as EDITED. */
    private static final int FIRST_ADD_SEQUENCE = 4;

    /** The sequence number of the last change, which tells a {@link CachedTag} whether it is current. */
    static final int LAST_SEQUENCE = 5;

    private static final int GENERATION_LENGTH = 6;

    private static final TagState[] STATES = TagState.values();
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

    /** The records up to the address {@code lastRecord}, in name order. */
    private record Order(int[] records, int lastRecord) {}

    /** The first eight bytes decide most comparisons without a cache miss. */
    private record Name(long prefix, TagKey key, int record) implements Comparable<Name> {
        Name(TagKey key, int record) {
            this(ByteBuffer.wrap(Arrays.copyOf(key.name, Long.BYTES)).getLong(), key, record);
        }

        @Override
        public int compareTo(Name other) {
            return prefix != other.prefix ? Long.compareUnsigned(prefix, other.prefix) : key.compareTo(other.key);
        }
    }

    final DeltaMemory memory = new DeltaMemory();

    /** The number of batches in the range's earlier deltas. */
    final long startPosition;

    /** A hash above a record's address; at most half full. */
    private volatile long[] slots = new long[8];

    private int recordCount;
    private int lastRecord;

    /** Readers extend it when they need it, which keeps sorting off the write path. */
    private volatile Order order = new Order(new int[0], 0);

    DeltaTags(long startPosition) {
        this.startPosition = startPosition;
    }

    long getByteCount() {
        return recordCount == 0 ? 0 : memory.getByteCount() + (long) slots.length * Long.BYTES;
    }

    int getLastRecord() {
        return lastRecord;
    }

    /** Returns the tag's generation as of {@code sequence}, or 0. */
    int findGeneration(TagKey key, int sequence) {
        int generation = memory.get(findRecord(key) + GENERATION);
        while (memory.get(generation + SEQUENCE) > sequence) {
            generation = memory.get(generation + PREVIOUS);
        }
        return generation;
    }

    /** Returns null for generation 0. */
    @Nullable
    TagState getState(int generation, int sequence) {
        if (generation == 0) {
            return null;
        }
        boolean hasAdds = memory.get(generation + FIRST_ADD_SEQUENCE) <= sequence;
        return hasAdds ? TagState.EDITED : STATES[memory.get(generation + STATE)];
    }

    /** Starts an empty generation of a tag and returns it. */
    int addGeneration(TagKey key, TagState state, int sequence) {
        int record = findRecord(key);
        record = record == 0 ? addRecord(key) : record;
        int generation = memory.allocate(GENERATION_LENGTH);
        memory.set(generation + SEQUENCE, sequence);
        memory.set(generation + LAST_SEQUENCE, sequence);
        memory.set(generation + PREVIOUS, memory.get(record + GENERATION));
        memory.set(generation + STATE, state.ordinal());
        memory.set(generation + FIRST_ADD_SEQUENCE, Integer.MAX_VALUE);
        memory.set(record + GENERATION, generation);
        return generation;
    }

    /** Turns a REDUCED generation into an EDITED one. */
    void markAdded(int generation, int sequence) {
        memory.set(generation + FIRST_ADD_SEQUENCE, sequence);
    }

    /** Returns the names of the records after {@code from} through {@code to}, in no particular order. */
    Stream<TagKey> streamNames(int from, int to) {
        return streamRecords(from, to).mapToObj(this::readKey);
    }

    /** Returns in order the names from {@code from} on, of at least the records through {@code requiredRecord}. */
    Iterator<TagKey> listNames(TagKey from, int requiredRecord) {
        Order current = order;
        if (current.lastRecord < requiredRecord) {
            current = extendOrder(current, requiredRecord);
            order = current;
        }
        int[] records = current.records;
        return Arrays.stream(records, findPosition(records, 0, from), records.length)
                .mapToObj(this::readKey)
                .iterator();
    }

    /** Follows the pointers of all keys step by step, without branching on what it loads; the result means nothing. */
    int prefetch(TagKey[] keys) {
        return prefetchRoots(keys, new int[keys.length]);
    }

    /** Like {@link #prefetch}, but continues to the log of each key's element of {@code chunkIndexes}. */
    int prefetchLogs(TagKey[] keys, long[] chunkIndexes) {
        int[] nodes = new int[keys.length];
        return prefetchRoots(keys, nodes) + ChunkTree.prefetchLogs(memory, nodes, chunkIndexes);
    }

    /** Sets each of {@code addresses} to the probable root of its key. */
    private int prefetchRoots(TagKey[] keys, int[] addresses) {
        long[] table = slots;
        int sum = 0;
        for (TagKey key : keys) {
            sum += (int) table[key.hash & (table.length - 1)];
        }
        for (int index = 0; index < keys.length; index++) {
            int hash = keys[index].hash;
            for (int probe = 0; probe < 3; probe++) {
                long slot = (long) SLOTS.getAcquire(table, (hash + probe) & (table.length - 1));
                long matchMask = (((slot >>> Integer.SIZE) ^ Integer.toUnsignedLong(hash)) - 1) >> 63;
                addresses[index] ^= (int) ((addresses[index] ^ slot) & matchMask);
            }
        }
        for (int index = 0; index < keys.length; index++) {
            addresses[index] = memory.get(addresses[index] + GENERATION);
        }
        for (int index = 0; index < keys.length; index++) {
            addresses[index] = memory.get(addresses[index] + ROOT);
        }
        for (int root : addresses) {
            sum += memory.get(root + ChunkTree.KIND);
        }
        return sum;
    }

    private int findRecord(TagKey key) {
        long[] table = slots;
        for (int index = key.hash; ; index++) {
            long slot = (long) SLOTS.getAcquire(table, index & (table.length - 1));
            if (slot == 0 || ((int) (slot >>> Integer.SIZE) == key.hash && hasName((int) slot, key.name))) {
                return (int) slot;
            }
        }
    }

    private int addRecord(TagKey key) {
        int record = memory.allocate(NAME + Math.ceilDiv(key.name.length, Integer.BYTES));
        int[] page = memory.getPage(record);
        int offset = DeltaMemory.getOffset(record);
        page[offset + NAME_LENGTH] = key.name.length;
        for (int index = 0; index < key.name.length; index++) {
            page[offset + NAME + index / Integer.BYTES] |= Byte.toUnsignedInt(key.name[index]) << (index * Byte.SIZE);
        }
        if (2 * ++recordCount > slots.length) {
            long[] larger = new long[2 * slots.length];
            for (long slot : slots) {
                if (slot != 0) {
                    insertSlot(larger, slot);
                }
            }
            slots = larger;
        }
        insertSlot(slots, (long) key.hash << Integer.SIZE | record);
        lastRecord = record;
        return record;
    }

    private static void insertSlot(long[] table, long slot) {
        int index = (int) (slot >>> Integer.SIZE) & (table.length - 1);
        while (table[index] != 0) {
            index = (index + 1) & (table.length - 1);
        }
        SLOTS.setRelease(table, index, slot);
    }

    private boolean hasName(int record, byte[] name) {
        int[] page = memory.getPage(record);
        int offset = DeltaMemory.getOffset(record);
        int difference = page[offset + NAME_LENGTH] ^ name.length;
        for (int index = 0; difference == 0 && index < name.length; index++) {
            difference = getNameByte(page, offset, index) ^ name[index];
        }
        return difference == 0;
    }

    private TagKey readKey(int record) {
        int[] page = memory.getPage(record);
        int offset = DeltaMemory.getOffset(record);
        byte[] name = new byte[page[offset + NAME_LENGTH]];
        for (int index = 0; index < name.length; index++) {
            name[index] = getNameByte(page, offset, index);
        }
        return new TagKey(name);
    }

    private static byte getNameByte(int[] page, int offset, int index) {
        return (byte) (page[offset + NAME + index / Integer.BYTES] >>> (index * Byte.SIZE));
    }

    private IntStream streamRecords(int from, int to) {
        long[] table = slots;
        return IntStream.range(0, table.length)
                .map(index -> (int) (long) SLOTS.getAcquire(table, index))
                .filter(record -> from < record && record <= to);
    }

    private Order extendOrder(Order old, int newLastRecord) {
        // In address order, the names are read sequentially.
        List<Name> added = streamRecords(old.lastRecord, newLastRecord)
                .sorted()
                .mapToObj(record -> new Name(readKey(record), record))
                .sorted()
                .toList();
        int[] records = new int[old.records.length + added.size()];
        int copiedCount = 0;
        for (int index = 0; index < added.size(); index++) {
            int position =
                    findPosition(old.records, copiedCount, added.get(index).key());
            System.arraycopy(old.records, copiedCount, records, copiedCount + index, position - copiedCount);
            records[position + index] = added.get(index).record();
            copiedCount = position;
        }
        System.arraycopy(
                old.records, copiedCount, records, copiedCount + added.size(), old.records.length - copiedCount);
        return new Order(records, newLastRecord);
    }

    private int findPosition(int[] records, int from, TagKey key) {
        return key.findPosition(from, records.length, index -> readKey(records[index]));
    }
}
