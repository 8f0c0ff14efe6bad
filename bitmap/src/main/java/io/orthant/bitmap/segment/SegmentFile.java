package io.orthant.bitmap.segment;

import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.storage.TagKey;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An immutable file with all tags of a range, or with their changes since the previous file. Thread-safe. */
public final class SegmentFile {
    static final int VERSION = 4;

    /** Version 2 never has runs, and version 3 always. Neither has values. */
    private static final int VERSION_WITHOUT_RUNS = 2;

    private static final int VERSION_WITH_RUNS = 3;

    static final int HEADER_BYTES = Long.BYTES;

    /** "ORSG" in little-endian order. */
    private static final int MAGIC = 0x4753524F;

    /** The offset of an index entry, and the reference, header and padding of its name. */
    private static final int INDEX_ENTRY_BYTES = 32;

    private final InputFile input;
    private final VerifiedFile file;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final long dictionaryOffset;
    private final long summaryOffset;
    private final long dictionaryPosition;
    private final PurgeState purgeState;
    private final boolean hasRuns;
    private final long expandedByteCount;

    /** The names of some records, ascending. */
    private final byte[][] indexNames;

    /** The offsets of those records, and the end of the last record. */
    private final long[] indexOffsets;

    private final long heapBytes;

    private SegmentFile(String name, InputFile input) throws IOException {
        this.input = input;
        file = VerifiedFile.open(name, input);
        long header = file.readBytes(0, HEADER_BYTES).getLong();
        int version = (int) (header >>> Integer.SIZE);
        if (header != encodeHeader(Math.clamp(version, VERSION_WITHOUT_RUNS, VERSION))) {
            // Not reported as corruption, whose remedy is to discard the replica.
            throw new IOException("segment file " + name + " has format version " + version
                    + "; this release reads versions 1 to " + VERSION);
        }
        long summaryEnd = file.getContentBytes() - Long.BYTES;
        summaryOffset = file.readBytes(summaryEnd, Long.BYTES).getLong();
        VerifiedInput summary = new VerifiedInput(file, summaryOffset, summaryEnd);
        dictionaryOffset = summary.readVarint();
        dictionaryPosition = summary.readVarint();
        purgeState = new PurgeState(summary.readVarint(), summary.readUnsignedByte() != 0);
        hasRuns = version == VERSION ? summary.readUnsignedByte() != 0 : version == VERSION_WITH_RUNS;
        expandedByteCount = file.getFileBytes() + (hasRuns ? summary.readVarint() : 0);
        indexNames = new byte[summary.readLength()][];
        indexOffsets = new long[indexNames.length + 1];
        for (int index = 0; index < indexNames.length; index++) {
            indexNames[index] = summary.readByteString();
            indexOffsets[index] = summary.readVarint();
        }
        indexOffsets[indexNames.length] = dictionaryOffset;
        heapBytes = file.getFileBytes()
                - file.getContentBytes()
                + Arrays.stream(indexNames)
                        .mapToLong(indexName -> INDEX_ENTRY_BYTES + indexName.length)
                        .sum();
    }

    /** Reads the checksums and the index, and returns the file with one reference. Takes over {@code input}. */
    public static SegmentFile open(String name, InputFile input) throws IOException {
        try {
            return new SegmentFile(name, input);
        } catch (IOException e) {
            input.close();
            throw e;
        }
    }

    static long encodeHeader(int version) {
        return (long) version << Integer.SIZE | MAGIC;
    }

    public String getName() {
        return file.getName();
    }

    public long getByteCount() {
        return file.getFileBytes();
    }

    /** Returns about the size that the file would have without runs. The time to load or rewrite it depends on that. */
    public long getExpandedByteCount() {
        return expandedByteCount;
    }

    /** Returns the Java heap of the checksums and the index. */
    long getHeapBytes() {
        return heapBytes;
    }

    /** Returns a checksum of the whole content, without reading it. */
    public int getChecksum() {
        return file.getChecksum();
    }

    public PurgeState getPurgeState() {
        return purgeState;
    }

    public void retain() {
        if (referenceCount.getAndIncrement() <= 0) {
            throw new IllegalStateException("segment file " + getName() + " is retained after its last release");
        }
    }

    /** The last release closes the file. */
    public void release() {
        if (referenceCount.decrementAndGet() == 0) {
            input.close();
        }
    }

    /** Returns up to {@code maxLength} verified bytes from {@code offset} on, for a copy of the file. */
    public byte[] readBytes(long offset, int maxLength) throws CorruptSegmentException {
        return file.readBytes(offset, (int) Math.min(maxLength, getByteCount() - offset))
                .array();
    }

    /** Reads the whole file again, including its trailer. */
    public void verifyChecksums() throws CorruptSegmentException {
        file.verifyChecksums();
    }

    @Override
    public String toString() {
        return getName();
    }

    /** Only a conversion from version 1 and the later checkpoints of its files store runs, since finding them slows the writer. */
    boolean hasRuns() {
        return hasRuns;
    }

    long getDictionaryPosition() {
        return dictionaryPosition;
    }

    void readDictionaryChanges(RowDictionary dictionary) throws IOException {
        dictionary.readChanges(new DataInputStream(new VerifiedInput(file, dictionaryOffset, summaryOffset)));
    }

    RecordReader openRecords() {
        return new RecordReader(new VerifiedInput(file, HEADER_BYTES, dictionaryOffset), new byte[0], hasRuns);
    }

    @Nullable
    TagRecord findRecord(TagKey key) throws CorruptSegmentException {
        int match = Arrays.binarySearch(indexNames, key.getName(), Arrays::compareUnsigned);
        int index = match >= 0 ? match : -match - 2;
        if (index < 0) {
            return null;
        }
        RecordReader reader = new RecordReader(
                new VerifiedInput(file, indexOffsets[index], indexOffsets[index + 1]), indexNames[index], hasRuns);
        while (reader.readName()) {
            int order = reader.compareName(key);
            if (order >= 0) {
                return order == 0 ? reader.readRecord() : null;
            }
            reader.skipRecord();
        }
        return null;
    }
}
