package io.orthant.bitmap.segment;

import static io.orthant.bitmap.segment.VerifiedFile.BUFFER_BYTES;
import static io.orthant.bitmap.segment.VerifiedFile.PAGE_BYTES;

import java.io.InputStream;

/** Reads a part of a {@link VerifiedFile} sequentially. */
final class VerifiedInput extends InputStream {
    private final VerifiedFile file;
    private final long endOffset;
    private final byte[] buffer;

    /** The file offset of the buffer's first byte. */
    private long bufferOffset;

    private int position;
    private int limit;

    VerifiedInput(VerifiedFile file, long offset, long endOffset) {
        this.file = file;
        this.endOffset = endOffset;
        bufferOffset = offset;
        long pagesEnd = Math.min(file.getContentBytes(), Math.ceilDiv(endOffset, PAGE_BYTES) * PAGE_BYTES);
        buffer = new byte[Math.clamp(pagesEnd - (offset & -PAGE_BYTES), 0, BUFFER_BYTES)];
    }

    long getOffset() {
        return bufferOffset + position;
    }

    /** Returns an independent input on the same file. */
    VerifiedInput openSlice(long fromOffset, long toOffset) {
        return new VerifiedInput(file, fromOffset, toOffset);
    }

    boolean hasRemaining() {
        return bufferOffset + position < endOffset;
    }

    @Override
    public int read() throws CorruptSegmentException {
        return hasRemaining() ? readUnsignedByte() : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws CorruptSegmentException {
        int byteCount = (int) Math.min(length, endOffset - bufferOffset - position);
        readFully(target, offset, byteCount);
        return byteCount == 0 && length > 0 ? -1 : byteCount;
    }

    int readUnsignedByte() throws CorruptSegmentException {
        if (position >= limit) {
            fillBuffer();
        }
        return Byte.toUnsignedInt(buffer[position++]);
    }

    long readVarint() throws CorruptSegmentException {
        long value = 0;
        int next = 0x80;
        for (int shift = 0; next >= 0x80; shift += 7) {
            next = readUnsignedByte();
            value |= (next & 0x7FL) << shift;
        }
        return value;
    }

    int readLength() throws CorruptSegmentException {
        return Math.toIntExact(readVarint());
    }

    /** Reads a length and that many bytes. */
    byte[] readByteString() throws CorruptSegmentException {
        byte[] bytes = new byte[readLength()];
        readFully(bytes, 0, bytes.length);
        return bytes;
    }

    void skipByteString() throws CorruptSegmentException {
        int length = readLength();
        position += length;
    }

    void readFully(byte[] target, int offset, int length) throws CorruptSegmentException {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            if (position >= limit) {
                fillBuffer();
            }
            int byteCount = Math.min(length - copiedBytes, limit - position);
            System.arraycopy(buffer, position, target, offset + copiedBytes, byteCount);
            position += byteCount;
            copiedBytes += byteCount;
        }
    }

    private void fillBuffer() throws CorruptSegmentException {
        if (!hasRemaining()) {
            throw new CorruptSegmentException(file.getName(), "a field extends past offset " + endOffset);
        }
        long offset = bufferOffset + position;
        bufferOffset = offset & -PAGE_BYTES;
        position = (int) (offset - bufferOffset);
        // A failed read leaves unverified bytes in the buffer.
        limit = 0;
        limit = (int) Math.min(file.readPages(bufferOffset, buffer), endOffset - bufferOffset);
    }
}
