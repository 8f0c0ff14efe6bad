package io.orthant.bitmap.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * A file whose content is followed by a trailer: one checksum per page of content, the content's size, and a checksum of
 * those. The trailer stays on the heap, and each read compares its pages with it. Thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer wraps a whole array.
final class VerifiedFile {
    static final int PAGE_BYTES = 4096;

    /** Large enough to amortize a system call, and small enough to stay in the processor's cache until it is decoded. */
    static final int BUFFER_BYTES = 64 * PAGE_BYTES;

    static final int FOOTER_BYTES = Long.BYTES + Integer.BYTES;

    private final String name;
    private final InputFile input;
    private final long contentBytes;
    private final ByteBuffer trailer;

    private VerifiedFile(String name, InputFile input, long contentBytes, ByteBuffer trailer) {
        this.name = name;
        this.input = input;
        this.contentBytes = contentBytes;
        this.trailer = trailer;
    }

    /** Reads and verifies the trailer. The caller keeps the ownership of {@code input}. */
    static VerifiedFile open(String name, InputFile input) throws IOException {
        long fileBytes = input.getByteCount();
        long contentBytes = readUnverified(name, input, fileBytes - FOOTER_BYTES, Long.BYTES)
                .getLong();
        if (contentBytes < 0
                || contentBytes > fileBytes
                || contentBytes + getTableBytes(contentBytes) + FOOTER_BYTES != fileBytes) {
            throw new CorruptSegmentException(name, "its footer does not match its size of " + fileBytes + " bytes");
        }
        ByteBuffer trailer = readUnverified(name, input, contentBytes, (int) (fileBytes - contentBytes));
        int checkedBytes = trailer.capacity() - Integer.BYTES;
        if (computeChecksum(trailer.array(), 0, checkedBytes) != trailer.getInt(checkedBytes)) {
            throw new CorruptSegmentException(name, "the checksum of its trailer does not match");
        }
        return new VerifiedFile(name, input, contentBytes, trailer);
    }

    /** Verifies a file of format 1, which ends with its only checksum, and derives the page checksums from the same bytes. */
    static VerifiedFile openVersion1(String name, InputFile input) throws IOException {
        long contentBytes = input.getByteCount() - Integer.BYTES;
        int expectedChecksum =
                readUnverified(name, input, contentBytes, Integer.BYTES).getInt();
        ByteBuffer table = wrapBytes(new byte[getTableBytes(contentBytes)]);
        CRC32C checksum = new CRC32C();
        for (long offset = 0; offset < contentBytes; offset += BUFFER_BYTES) {
            int length = (int) Math.min(BUFFER_BYTES, contentBytes - offset);
            byte[] pages = readUnverified(name, input, offset, length).array();
            checksum.update(pages);
            table.put(computePageChecksums(pages, length));
        }
        if ((int) checksum.getValue() != expectedChecksum) {
            throw new CorruptSegmentException(name, "its checksum does not match");
        }
        return new VerifiedFile(name, input, contentBytes, table);
    }

    static ByteBuffer readUnverified(String name, InputFile input, long offset, int length)
            throws CorruptSegmentException {
        if (offset < 0) {
            throw new CorruptSegmentException(name, "it is truncated");
        }
        byte[] bytes = new byte[length];
        readInput(name, input, offset, bytes, length);
        return wrapBytes(bytes);
    }

    static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the trailer's entries for the first {@code length} bytes of {@code pages}. */
    static byte[] computePageChecksums(byte[] pages, int length) {
        ByteBuffer checksums = wrapBytes(new byte[getTableBytes(length)]);
        for (int offset = 0; offset < length; offset += PAGE_BYTES) {
            checksums.putInt(computeChecksum(pages, offset, Math.min(PAGE_BYTES, length - offset)));
        }
        return checksums.array();
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    String getName() {
        return name;
    }

    long getContentBytes() {
        return contentBytes;
    }

    long getFileBytes() {
        return contentBytes + trailer.capacity();
    }

    /** Returns the checksum of the trailer, which covers all pages. A file of format 1 has none. */
    int getChecksum() {
        return trailer.getInt(trailer.capacity() - Integer.BYTES);
    }

    /** Returns any part of the file, including the trailer. */
    ByteBuffer readBytes(long offset, int length) throws CorruptSegmentException {
        byte[] bytes = new byte[length];
        int contentLength = Math.clamp(contentBytes - offset, 0, length);
        if (contentLength > 0) {
            new VerifiedInput(this, offset, offset + contentLength).readFully(bytes, 0, contentLength);
        }
        if (contentLength < length) {
            trailer.get((int) (offset + contentLength - contentBytes), bytes, contentLength, length - contentLength);
        }
        return wrapBytes(bytes);
    }

    void verifyChecksums() throws CorruptSegmentException {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, contentBytes)];
        for (long offset = 0; offset < contentBytes; ) {
            offset += readPages(offset, buffer);
        }
        if (!readUnverified(name, input, contentBytes, trailer.capacity()).equals(trailer)) {
            throw new CorruptSegmentException(name, "its trailer has changed");
        }
    }

    /** Reads whole pages from the page bound {@code offset} until {@code target} or the content ends; returns their bytes. */
    int readPages(long offset, byte[] target) throws CorruptSegmentException {
        int length = (int) Math.min(target.length, contentBytes - offset);
        readInput(name, input, offset, target, length);
        byte[] checksums = computePageChecksums(target, length);
        int mismatch = trailer.slice(getTableBytes(offset), checksums.length).mismatch(ByteBuffer.wrap(checksums));
        if (mismatch >= 0) {
            long pageOffset = offset + (long) (mismatch / Integer.BYTES) * PAGE_BYTES;
            throw new CorruptSegmentException(
                    name, "the checksum of the page at offset " + pageOffset + " does not match");
        }
        return length;
    }

    private static void readInput(String name, InputFile input, long offset, byte[] target, int length)
            throws CorruptSegmentException {
        try {
            input.readBytes(offset, target, length);
        } catch (IOException e) {
            throw new CorruptSegmentException(name, e);
        }
    }

    private static int getTableBytes(long contentBytes) {
        return Math.toIntExact(Math.ceilDiv(contentBytes, PAGE_BYTES) * Integer.BYTES);
    }
}
