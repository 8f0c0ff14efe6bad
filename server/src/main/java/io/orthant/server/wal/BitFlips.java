package io.orthant.server.wal;

import io.orthant.server.codec.Checksums;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Tells one flipped bit from a torn write, which leaves zeros where it did not reach the disk. A flipped bit means that the
 * extent was written in full, and may have been acknowledged. See journal/shared-log.md.
 */
final class BitFlips {
    private static final int REVERSED_CRC32C_POLYNOMIAL = 0x82F63B78;
    private static final int SECTOR_BYTES = 512;
    private static final MemorySegment ZERO_SECTOR = MemorySegment.ofArray(new byte[SECTOR_BYTES]);

    private BitFlips() {}

    /** Returns whether one bit of the extent or of {@code checksum} explains their mismatch, and no torn write does. */
    static boolean hasFlippedBit(MemorySegment file, long offset, int length, int checksum) {
        if (hasZeroSector(file, offset, offset + length)) {
            return false;
        }
        ByteBuffer bytes = LogFormat.slice(file, offset, length);
        int syndrome = Checksums.computeCrc32c(bytes) ^ checksum;
        if (Integer.bitCount(syndrome) == 1) {
            return (byte) (checksum >>> (Integer.numberOfTrailingZeros(syndrome) & -Byte.SIZE)) != 0;
        }
        // A CRC is linear, so the syndrome of a bit depends only on its distance from the end.
        int bitSyndrome = 1;
        for (long bit = (long) length * Byte.SIZE - 1; bit >= 0; bit--) {
            bitSyndrome = (bitSyndrome >>> 1) ^ (REVERSED_CRC32C_POLYNOMIAL & -(bitSyndrome & 1));
            if (bitSyndrome == syndrome) {
                return bytes.get((int) (bit / Byte.SIZE)) != 0;
            }
        }
        return false;
    }

    private static boolean hasZeroSector(MemorySegment file, long start, long end) {
        for (long from = start, to; from < end; from = to) {
            to = Math.min(end, (from & -SECTOR_BYTES) + SECTOR_BYTES);
            if (MemorySegment.mismatch(file, from, to, ZERO_SECTOR, 0, to - from) < 0) {
                return true;
            }
        }
        return false;
    }
}
