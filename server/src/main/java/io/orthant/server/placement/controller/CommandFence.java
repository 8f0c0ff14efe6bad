package io.orthant.server.placement.controller;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.util.LinkedHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed admin command from undoing a later one. Each command carries a fencing token that was issued while its
 * caller still waited, so a command that starts afterwards has a higher one. Nothing is stored: each controller issues
 * its tokens from a random start, and refuses those of any other.
 */
public final class CommandFence {
    /** A token that is older than the latest command of a forgotten subject is refused for all subjects. */
    private static final int MAX_SUBJECT_COUNT = 4096;

    private final LinkedHashMap<String, Long> tokensBySubject = new LinkedHashMap<>();
    private long minToken;
    private long nextToken;

    public CommandFence(RandomGenerator random) {
        nextToken = random.nextLong(1, Long.MAX_VALUE / 2);
        minToken = nextToken;
    }

    public long issueToken() {
        return nextToken++;
    }

    /**
     * Fences all older commands of {@code subject}, and returns whether {@code token} is the latest for it.
     *
     * @param token null orders the command by its arrival
     */
    public boolean tryAdmit(String subject, @Nullable Long token) {
        long value = token == null ? issueToken() : token;
        if (value < minToken || value >= nextToken || value < tokensBySubject.getOrDefault(subject, 0L)) {
            return false;
        }
        tokensBySubject.putLast(subject, value);
        if (tokensBySubject.size() > MAX_SUBJECT_COUNT) {
            minToken = Math.max(minToken, tokensBySubject.pollFirstEntry().getValue());
        }
        return true;
    }

    /** Like {@link #tryAdmit}, but throws {@code stale_fencing_token} instead of returning false. */
    void admit(String subject, @Nullable Long token) {
        if (!tryAdmit(subject, token)) {
            throw createStaleError();
        }
    }

    static OrthantException createStaleError() {
        return new OrthantException(
                ErrorCode.STALE_FENCING_TOKEN,
                "fencing_token: another command of the same subject, or a change of the placement controller, has come"
                        + " between; prepare the command again if it is still intended");
    }
}
