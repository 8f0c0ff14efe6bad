package io.orthant.bitmap.storage;

/** The constants of the segment file format, which docs/storage.md describes. */
final class SegmentFormat {
    /** "ORSG" in little-endian order. */
    static final int MAGIC = 0x4753524F;

    static final int VERSION = 1;
    static final int HEADER_BYTES = 8;

    /** Record offsets are stored as 32 bits in units of this size, which limits a file to 16 GiB. */
    static final int RECORD_ALIGNMENT = 4;

    /** Follows the last record, so that a list can be copied in whole vectors of up to 2,048 bits. */
    static final int RECORDS_PADDING_BYTES = 256;

    // Offsets in a record.
    static final int RECORD_FIRST_CHUNK = 0;
    static final int RECORD_ENTRY_COUNT = 8;
    static final int RECORD_NAME_LENGTH = 12;
    /** The {@link TagState} ordinal in the low 4 bits, and the size of a chunk key (0, 4 or 8) in the high 4. */
    static final int RECORD_FLAGS = 14;

    static final int RECORD_PADDING = 15;
    static final int RECORD_NAME = 16;

    /** An entry is its encoding above the end of its payload in 16-bit units, which limits a record to 1 GiB. */
    static final int ENTRY_END_BITS = 29;

    static final int ENTRY_END_MASK = (1 << ENTRY_END_BITS) - 1;

    // Entry encodings beside those of Containers.
    static final int ABSENT = 0;
    static final int EDITS = 5;

    // Offsets in the footer.
    static final int FOOTER_FIRST_CHUNK = 0;
    static final int FOOTER_LAST_CHUNK = 8;
    static final int FOOTER_TAG_COUNT = 16;
    static final int FOOTER_FLAGS = 20;
    static final int FOOTER_CHECKSUM = 24;
    static final int FOOTER_BYTES = 28;

    static final int HAS_DELETED_USERS = 1;
    static final int HAS_DROPPED_TAGS = 2;

    private SegmentFormat() {}

    /** At two thirds full, a lookup mostly stays within one cache line. */
    static int getSlotCount(int tagCount) {
        return tagCount + tagCount / 2 + 1;
    }

    static int getFirstSlot(int hash, int slotCount) {
        return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> 32);
    }
}
