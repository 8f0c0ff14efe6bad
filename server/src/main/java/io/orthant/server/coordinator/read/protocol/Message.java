package io.orthant.server.coordinator.read.protocol;

import io.orthant.server.trace.StageTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the read protocol passes to the transport. */
public sealed interface Message {
    /** The receiver ignores a repeated {@code callId} while it works on the first. */
    record Call(long callId, long timeoutNanos, Request request) implements Message {}

    record Reply(long callId, Response response, @Nullable StageTimes times) implements Message {}

    /** Says that the sender cannot reach the nodes that a call needs, but keeps trying. */
    record StallNotice(long callId) implements Message {}

    record Cancel(long callId) implements Message {}

    /** Restarts the expiry period of the versions that are pinned under {@code pinId}. */
    record RenewPin(long pinId) implements Message {}

    record ReleasePin(long pinId) implements Message {}

    /** Asks a node to keep each version of {@code tags} that a save, replace or drop ends within {@code timeoutNanos}. */
    record KeepVersions(long readerId, ReadTags tags, long timeoutNanos) implements Message {}

    /** Ends a {@link KeepVersions}. */
    record ReleaseVersions(long readerId) implements Message {}

    /** Gives the other replicas of some ranges the latest results of repeated counts. */
    record ShareCounts(List<RangeCounts> ranges) implements Message {}

    /**
     * Counts of a whole range at {@code appliedIndex}.
     *
     * @param words for each count, the two halves of its expression's hash, and its result
     */
    record RangeCounts(long rangeId, long generation, long appliedIndex, long[] words) {
        public static final int WORDS_PER_COUNT = 3;
    }
}
