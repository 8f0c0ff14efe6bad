package io.orthant.server.wal;

import io.orthant.server.codec.Checksums;
import java.nio.ByteBuffer;

/**
 * Tells one flipped bit from a tear within a sector, which leaves zeros where the write did not reach the disk. A flipped bit
 * means that the bytes were written in full, and may have been acknowledged. See journal/shared-log.md.
 */
final class BitFlips {
    private static final int REVERSED_CRC32C_POLYNOMIAL = 0x82F63B78;

    private BitFlips() {}

    /** Returns whether one bit in a nonzero byte of {@code bytes} or of {@code checksum} explains their mismatch. */
    static boolean hasFlippedBit(ByteBuffer bytes, int checksum) {
        int syndrome = Checksums.computeCrc32c(bytes) ^ checksum;
        if (Integer.bitCount(syndrome) == 1) {
            return (byte) (checksum >>> (Integer.numberOfTrailingZeros(syndrome) & -Byte.SIZE)) != 0;
        }
        // A CRC is linear, so the syndrome of a bit depends only on its distance from the end.
        int bitSyndrome = 1;
        for (long bit = (long) bytes.remaining() * Byte.SIZE - 1; bit >= 0; bit--) {
            bitSyndrome = (bitSyndrome >>> 1) ^ (REVERSED_CRC32C_POLYNOMIAL & -(bitSyndrome & 1));
            if (bitSyndrome == syndrome) {
                return bytes.get(bytes.position() + (int) (bit / Byte.SIZE)) != 0;
            }
        }
        return false;
    }
}
