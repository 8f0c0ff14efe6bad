package io.orthant.server.coordinator.read.protocol;

import io.orthant.server.codec.OptionalField;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.Attestation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. */
public sealed interface Response {
    /** Returns whether the node has done none of the work, so the latency says nothing about that of other requests. */
    default boolean isRefusal() {
        return this instanceof Refusal
                || (this instanceof DelegateResult delegated
                        && delegated.results().stream()
                                .anyMatch(result -> result.status() == JobResult.Status.OVERLOADED)
                        && delegated.results().stream()
                                .noneMatch(result -> result.status() == JobResult.Status.COMPLETE));
    }

    /** Returns null unless an evaluation of the request has failed. */
    default @Nullable ReadFailure findFailure() {
        return this instanceof Refusal refusal ? refusal.failure() : null;
    }

    /**
     * Answers a frame.
     *
     * @param attestations taken when the frame arrived, by ascending range ID
     * @param routes the replicas whose generation or leadership is not what their target presumed
     * @param deferredJobs the words of a bit set: the jobs that are too expensive for the frame's {@link CostClass}. Their values are void
     */
    record FrameResult(
            List<Attestation> attestations, List<Evaluation> evaluations, List<Route> routes, long[] deferredJobs)
            implements Response {
        public FrameResult(List<Attestation> attestations, List<Evaluation> evaluations, List<Route> routes) {
            this(attestations, evaluations, routes, new long[0]);
        }
    }

    /** {@code width} is the number of delegates that the current request rate calls for. */
    record DelegateResult(List<JobResult> results, int width) implements Response {}

    /**
     * Part of an audience.
     *
     * @param ids an encoded {@code IdSet}; empty in a summary
     * @param summary see {@link Request.Content}
     * @param nextId where to resume, or null at the end of the version's interval
     */
    record IdBlock(byte[] ids, long[] summary, @Nullable Long nextId) implements Response {}

    /**
     * Counts of tags in code point order.
     *
     * @param names each name as its length minus one in a byte, and its UTF-8
     * @param maxError what the count of any tag, listed or not, may lack, since ranges have omitted it
     */
    record TagTotals(long audienceCount, byte[] names, long[] counts, long maxError) implements Response {}

    /**
     * The request was not served: a limit is reached, a pinned version is gone, or the node is unreachable.
     *
     * @param failure unless null, the request must not be repeated
     */
    record Refusal(@OptionalField(1) @Nullable ReadFailure failure) implements Response {
        public Refusal() {
            this(null);
        }
    }

    /**
     * Answers {@link Request.SelectRanges} with one block for each of its first versions, which may be none.
     *
     * @param idByteCount the encoded size of their IDs, also if the blocks are summaries
     */
    record IdBlocks(List<IdBlock> blocks, int idByteCount) implements Response {}
}
