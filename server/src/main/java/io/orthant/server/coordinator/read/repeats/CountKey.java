package io.orthant.server.coordinator.read.repeats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Identifies an expression on every node. It is half of the text's SHA-256, so no client can make two texts collide. */
record CountKey(long high, long low) {
    /** Keeps the counts that nodes of release 0.4.0 share apart, since their tag ranges can select other tags. */
    private static final String SALT = "2:";

    static CountKey of(String expression) {
        try {
            ByteBuffer digest =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest((SALT + expression).getBytes(UTF_8)));
            return new CountKey(digest.getLong(), digest.getLong());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }
}
