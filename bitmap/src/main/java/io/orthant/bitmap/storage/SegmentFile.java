package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.SegmentFormat.FOOTER_BYTES;
import static io.orthant.bitmap.storage.SegmentFormat.HEADER_BYTES;
import static io.orthant.bitmap.storage.SegmentFormat.RECORD_ALIGNMENT;
import static io.orthant.bitmap.storage.SegmentFormat.RECORD_NAME;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueLists;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.util.Iterator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An immutable, checksummed, mapped file with one layer of a range. It keeps no heap object per tag. Thread-safe. */
public final class SegmentFile extends Layer {
    /** Checksummed at a time, since the JVM cannot reach a safepoint meanwhile. */
    private static final int CHECKSUM_STEP_BYTES = 1 << 20;

    /** The header and directory of a record with 16 chunks, and the first payloads. */
    private static final int PREFETCH_BYTES = 256;

    private static final TagState[] STATES = TagState.values();

    private final String name;
    private final MemorySegment content;
    private final long start;
    private final long recordsEnd;
    /** Leaves room for copying a list in whole vectors. */
    private final long payloadLimit;

    private final long slots;
    private final int tagCount;
    private final int slotCount;
    private final int flags;
    private final long firstChunk;
    private final long lastChunk;

    private SegmentFile(String name, MemorySegment content) throws CorruptSegmentException {
        this.name = name;
        this.content = content;
        verifyContent(name, content);
        start = content.address();
        long footer = start + content.byteSize() - FOOTER_BYTES;
        firstChunk = Memory.getLong(footer + SegmentFormat.FOOTER_FIRST_CHUNK);
        lastChunk = Memory.getLong(footer + SegmentFormat.FOOTER_LAST_CHUNK);
        tagCount = Memory.getInt(footer + SegmentFormat.FOOTER_TAG_COUNT);
        flags = Memory.getInt(footer + SegmentFormat.FOOTER_FLAGS);
        slotCount = SegmentFormat.getSlotCount(tagCount);
        slots = footer - (long) slotCount * Long.BYTES;
        recordsEnd = slots - (long) tagCount * Integer.BYTES;
        payloadLimit = Math.min(recordsEnd, footer + FOOTER_BYTES - ValueLists.OVERRUN_BYTES);
        if (tagCount < 0 || slotCount < 0 || recordsEnd < start + HEADER_BYTES) {
            throw new CorruptSegmentException(name, "tagCount " + tagCount + " does not fit its size");
        }
    }

    /**
     * Verifies a file and opens it.
     *
     * @param content stays valid while it is reachable; a heap segment is copied
     */
    public static SegmentFile open(String name, MemorySegment content) throws CorruptSegmentException {
        return new SegmentFile(
                name,
                content.isNative()
                        ? content
                        : Arena.ofAuto()
                                .allocate(content.byteSize(), Bitsets.ALIGNMENT)
                                .copyFrom(content));
    }

    /** Reads the whole file again and compares it with its checksum. */
    public void verify() throws CorruptSegmentException {
        verifyContent(name, content);
    }

    public String getName() {
        return name;
    }

    public MemorySegment getContent() {
        return content;
    }

    @Override
    public String toString() {
        return name;
    }

    long getByteCount() {
        return content.byteSize();
    }

    /** Returns whether the file has entries outside {@code interval}, as it may after a split. */
    boolean exceeds(IdInterval interval) {
        return firstChunk <= lastChunk
                && !(interval.contains(firstChunk << IdInterval.CHUNK_BITS)
                        && interval.contains(lastChunk << IdInterval.CHUNK_BITS));
    }

    /** Returns the address of a tag's record, or 0. */
    long findRecord(TagKey key) {
        return findCandidate(key, true);
    }

    static TagState getState(long record) {
        return STATES[Memory.getByte(record + SegmentFormat.RECORD_FLAGS) & 0xF];
    }

    static int getNameLength(long record) {
        return Memory.getChar(record + SegmentFormat.RECORD_NAME_LENGTH);
    }

    /** Reads are unchecked, so an offset that was damaged after {@link #open} must not lead outside the mapping. */
    void checkEnd(long endAddress) {
        if (endAddress > payloadLimit) {
            throw createDamageError();
        }
    }

    UncheckedIOException createDamageError() {
        return new UncheckedIOException(new CorruptSegmentException(name, "a record has an invalid offset or length"));
    }

    @Override
    LayerCursor provideCursor(@Nullable LayerCursor reusable) {
        return reusable instanceof FileCursor ? reusable : new FileCursor();
    }

    @Override
    @Nullable
    TagState findState(TagKey key) {
        try {
            long record = findRecord(key);
            return record == 0 ? null : getState(record);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    @Override
    boolean hasDeletedUsers() {
        return (flags & SegmentFormat.HAS_DELETED_USERS) != 0;
    }

    @Override
    boolean hasTombstones() {
        return flags != 0;
    }

    @Override
    Iterator<TagKey> listNames(TagKey from) {
        return IntStream.range(from.findPosition(0, tagCount, this::readKey), tagCount)
                .mapToObj(this::readKey)
                .iterator();
    }

    @Override
    int prefetch(TagKey[] keys) {
        // The loops that miss the cache do nothing else, so that the misses of all keys overlap.
        int sum = 0;
        for (TagKey key : keys) {
            long slot = locateSlot(SegmentFormat.getFirstSlot(key.hash, slotCount));
            // Probing may continue in the next cache line. The footer keeps this load inside the file.
            sum += Memory.getByte(slot) + Memory.getByte(slot + FOOTER_BYTES);
        }
        long[] records = new long[keys.length];
        for (int index = 0; index < keys.length; index++) {
            records[index] = findCandidate(keys[index], false);
        }
        for (int offset = 0; offset < PREFETCH_BYTES; offset += Bitsets.ALIGNMENT) {
            for (long record : records) {
                sum += Memory.getByte(Math.clamp(record + offset, start, recordsEnd));
            }
        }
        return sum;
    }

    /** Returns the first record with the hash of {@code key}, or 0. Reads no record unless {@code comparesName}. */
    private long findCandidate(TagKey key, boolean comparesName) {
        int slot = SegmentFormat.getFirstSlot(key.hash, slotCount);
        for (int probeCount = 0; probeCount < slotCount; probeCount++) {
            long entry = Memory.getLong(locateSlot(slot));
            if (entry == 0) {
                break;
            }
            if ((int) (entry >>> 32) == key.hash) {
                long record = locateRecord((int) entry);
                if (!comparesName || hasName(record, key.name)) {
                    return record;
                }
            }
            slot = slot + 1 == slotCount ? 0 : slot + 1;
        }
        return 0;
    }

    private long locateSlot(int slot) {
        return slots + (long) slot * Long.BYTES;
    }

    private TagKey readKey(int ordinal) {
        try {
            long record = locateRecord(Memory.getInt(recordsEnd + (long) ordinal * Integer.BYTES));
            byte[] tagName = new byte[getNameLength(record)];
            checkEnd(record + RECORD_NAME + tagName.length);
            Memory.read(record + RECORD_NAME, tagName, 0, tagName.length);
            return new TagKey(tagName);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private long locateRecord(int storedOffset) {
        long record = start + Integer.toUnsignedLong(storedOffset) * RECORD_ALIGNMENT;
        checkEnd(record + RECORD_NAME);
        return record;
    }

    private boolean hasName(long record, byte[] tagName) {
        if (getNameLength(record) != tagName.length) {
            return false;
        }
        checkEnd(record + RECORD_NAME + tagName.length);
        int difference = 0;
        for (int index = 0; index < tagName.length; index++) {
            difference |= Memory.getByte(record + RECORD_NAME + index) ^ tagName[index];
        }
        return difference == 0;
    }

    private static void verifyContent(String name, MemorySegment content) throws CorruptSegmentException {
        long size = content.byteSize();
        if (size < HEADER_BYTES + FOOTER_BYTES
                || content.get(ValueLayout.JAVA_INT_UNALIGNED, 0) != SegmentFormat.MAGIC) {
            throw new CorruptSegmentException(name, "its " + size + " bytes are not a segment file");
        }
        CRC32C checksum = new CRC32C();
        long end = size - FOOTER_BYTES + SegmentFormat.FOOTER_CHECKSUM;
        for (long offset = 0; offset < end; offset += CHECKSUM_STEP_BYTES) {
            checksum.update(content.asSlice(offset, Math.min(CHECKSUM_STEP_BYTES, end - offset))
                    .asByteBuffer());
        }
        if ((int) checksum.getValue() != content.get(ValueLayout.JAVA_INT_UNALIGNED, end)) {
            throw new CorruptSegmentException(name, "its checksum does not match");
        }
        int version = content.get(ValueLayout.JAVA_INT_UNALIGNED, Integer.BYTES);
        if (version != SegmentFormat.VERSION) {
            // Not reported as corruption, whose remedy is to discard the replica.
            throw new IllegalStateException("segment file " + name + " has format version " + version
                    + ", but this release reads only version " + SegmentFormat.VERSION);
        }
    }
}
