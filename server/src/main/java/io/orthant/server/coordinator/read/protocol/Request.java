package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.IdInterval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to another node. Each is idempotent, so it may be repeated. */
public sealed interface Request {
    /**
     * Asks a node to attest for its replicas that overlap {@code targets}, and to evaluate {@code jobs} on some of them.
     *
     * @param bounds a range is evaluated inside these bounds, whatever the bounds of its target
     * @param targets in ascending order
     */
    record Frame(List<Job> jobs, IdInterval bounds, CostClass costClass, List<Target> targets) implements Request {
        public boolean isBulk() {
            return costClass == CostClass.BULK;
        }
    }

    /**
     * A range as the coordinator knows it; the node sends a route if it knows otherwise.
     *
     * @param isRetry whether rule L may have failed, so that even a leader must apply all that it attests
     */
    record Target(
            IdInterval interval, long generation, boolean isEvaluator, boolean isPresumedLeader, boolean isRetry) {}

    /**
     * Asks a node to coordinate {@code jobs} over {@code scope}, batched with those of other senders.
     *
     * @param width the number of delegates over which the sender assumes that requests for this scope are spread
     * @param followsRefusal whether a root has just refused jobs of the same client
     */
    record Delegate(List<Job> jobs, Scope scope, DelegateRole role, int width, boolean followsRefusal)
            implements Request {
        public Delegate(List<Job> jobs, Scope scope, DelegateRole role, int width) {
            this(jobs, scope, role, width, false);
        }
    }

    enum DelegateRole {
        /** May delegate slices of the scope in turn. */
        ROOT,
        /** Asks the replicas, and returns sums. */
        AGGREGATOR,
        /** Asks the replicas at low priority, and also returns the result of each range. */
        BULK_AGGREGATOR
    }

    /** What a block says of its IDs. All but {@code IDS} are summaries. */
    enum Content {
        IDS,
        /** Each non-empty chunk as its first ID plus its cardinality minus one. */
        CHUNKS,
        /** One value: the bytes of the IDs as lines of text. */
        TEXT_LENGTH
    }

    /** Asks for the first IDs of {@code expression} at or above {@code fromId} in a pinned version. */
    record SelectIds(
            long pinId,
            PinnedVersion version,
            String expression,
            long fromId,
            int maxIdCount,
            Content content,
            long clientId)
            implements Request {}

    /**
     * Asks for the sum of tag counts over pinned versions. The receiver evaluates the first share, and is the root of a
     * reduction tree over the others.
     */
    record CountTags(long pinId, TagQuery query, List<Share> shares, long clientId) implements Request {}

    /**
     * Asks for all IDs of {@code expression} in each of the first {@code versions}, as long as they take about {@code maxBytes} in all. It needs
     * the second feature version.
     */
    record SelectRanges(
            long pinId, List<PinnedVersion> versions, String expression, int maxBytes, Content content, long clientId)
            implements Request {}

    /** The pinned versions on one node. */
    record Share(String nodeId, List<PinnedVersion> versions) {}

    /**
     * Selects tags, and the audience in which their users are counted.
     *
     * @param prefixes ascending and disjoint
     * @param tags null selects the first {@code limit} tags with one of {@code prefixes} that are not below {@code fromTag}
     * @param pruningDivisor unless 0, each range omits the tags with a count below its audience divided by this
     */
    record TagQuery(
            String expression,
            List<String> prefixes,
            @Nullable String fromTag,
            int limit,
            @Nullable List<String> tags,
            int pruningDivisor) {
        public TagQuery withPage(@Nullable String newFromTag, int newLimit) {
            return new TagQuery(expression, prefixes, newFromTag, newLimit, tags, pruningDivisor);
        }

        public TagQuery withExpression(String newExpression) {
            return new TagQuery(newExpression, prefixes, fromTag, limit, tags, pruningDivisor);
        }
    }
}
