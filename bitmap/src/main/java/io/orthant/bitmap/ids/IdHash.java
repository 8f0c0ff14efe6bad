package io.orthant.bitmap.ids;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Gives a string ID its position in the ID space. Tests substitute a hash with collisions. */
@FunctionalInterface
public interface IdHash {
    /** The first 8 bytes of SHA-256, big-endian, without the top bit. Every SQL warehouse can compute it. */
    IdHash SHA_256 = utf8 -> {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(utf8))
                            .getLong()
                    & Long.MAX_VALUE;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java platform lacks SHA-256", e);
        }
    };

    /** Returns a number that is not negative. */
    long computePosition(byte[] utf8);
}
