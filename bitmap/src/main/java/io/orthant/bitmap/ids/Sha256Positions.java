package io.orthant.bitmap.ids;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Implements {@link IdHash#SHA_256}. */
final class Sha256Positions {
    /** Creating a digest takes longer than hashing an ID. */
    private static final ThreadLocal<MessageDigest> DIGESTS = ThreadLocal.withInitial(Sha256Positions::createDigest);

    private Sha256Positions() {}

    static long computePosition(byte[] utf8) {
        return ByteBuffer.wrap(DIGESTS.get().digest(utf8)).getLong() & Long.MAX_VALUE;
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java platform lacks SHA-256", e);
        }
    }
}
