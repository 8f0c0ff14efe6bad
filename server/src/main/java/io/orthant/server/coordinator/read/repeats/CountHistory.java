package io.orthant.server.coordinator.read.repeats;

import io.orthant.bitmap.storage.EditPosition;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The latest count of one expression on each replica of this node. Any thread may call it. */
public final class CountHistory {
    /** A row epoch, which is never 0; an edit count; and the dictionary's epoch above the count of a range's rows. */
    static final int WORDS_PER_REPLICA = 3;

    /** The other replicas get an expression's counts for one turn in each period, however often it is asked for. */
    private static final long SHARING_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Long enough for all ranges of one frame. */
    private static final long SHARING_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A count of a whole range, and the version that it holds for. */
    record StoredCount(EditPosition position, int dictionaryEpoch, long count) {}

    final CountKey key;
    final long createdNanos;

    /** The lock of {@link CountHistories} guards it. */
    long lastUseNanos;

    /** Whether the expression has been asked for again, so that the other replicas should get its counts too. */
    volatile boolean isRepeated;

    private long[] words;
    private long turnStartNanos;

    CountHistory(CountKey key, int replicaCount, long now) {
        createdNanos = now;
        lastUseNanos = now;
        turnStartNanos = now - SHARING_PERIOD_NANOS;
        this.key = key;
        words = new long[WORDS_PER_REPLICA * replicaCount];
    }

    public boolean isRepeated() {
        return isRepeated;
    }

    /** Returns whether a count that is computed {@code now} should be sent to the other replicas. */
    synchronized boolean takeSharingTurn(long now) {
        if (isRepeated && now - turnStartNanos >= SHARING_PERIOD_NANOS) {
            turnStartNanos = now;
        }
        return isRepeated && now - turnStartNanos < SHARING_TURN_NANOS;
    }

    /** An index may have belonged to another replica, whose row epoch then matches no version of this one. */
    synchronized @Nullable StoredCount findCount(int replicaIndex) {
        int offset = WORDS_PER_REPLICA * replicaIndex;
        return offset >= words.length || words[offset] == 0
                ? null
                : new StoredCount(
                        new EditPosition(words[offset], words[offset + 1]),
                        (int) (words[offset + 2] >>> Integer.SIZE),
                        Integer.toUnsignedLong((int) words[offset + 2]));
    }

    /** Keeps the later of {@code stored} and the present count. */
    synchronized void storeCount(int replicaIndex, StoredCount stored) {
        int offset = WORDS_PER_REPLICA * replicaIndex;
        if (offset >= words.length) {
            words = Arrays.copyOf(words, offset + WORDS_PER_REPLICA);
        }
        if (words[offset] != stored.position.rowEpoch() || words[offset + 1] <= stored.position.editCount()) {
            words[offset] = stored.position.rowEpoch();
            words[offset + 1] = stored.position.editCount();
            words[offset + 2] = (long) stored.dictionaryEpoch << Integer.SIZE | stored.count;
        }
    }
}
