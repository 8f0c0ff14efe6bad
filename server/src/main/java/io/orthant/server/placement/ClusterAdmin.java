package io.orthant.server.placement;

import io.orthant.bitmap.IdInterval;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Operations on the cluster as a whole. Any thread may call them on any node. Futures complete on the event loop, and
 * fail with {@code OrthantException}. Repeating an operation, also after a timeout, is safe.
 */
public interface ClusterAdmin {
    /**
     * Founds a cluster on this node, and completes once {@code expectedNodeCount} nodes have joined and every range has
     * {@code min(3, expectedNodeCount)} voters. Fails with {@code conflict} if this node or a seed already belongs to a
     * cluster whose founding has finished, and with {@code timeout} if a seed does not answer.
     */
    CompletableFuture<Void> initialize(int expectedNodeCount, Duration timeout);

    /** Returns the data ranges in ascending order, as their replicas report them now. Needs no controller. */
    CompletableFuture<List<RangeInfo>> listRanges();

    /** Returns the random ID that the founding gave the cluster. Needs no controller. */
    CompletableFuture<Long> getClusterId();

    /** Returns the members, sorted by node ID, in the states that this node has last heard of. Needs no controller. */
    CompletableFuture<List<NodeInfo>> listNodes();

    /** Like {@link #listNodes}, but the states are at most seconds old, even without a controller. */
    CompletableFuture<List<NodeInfo>> surveyNodes();

    /** Makes {@code atId}, a multiple of 65,536, a range bound. */
    CompletableFuture<Void> split(long atId, Duration timeout);

    /** Replaces a range's voter on {@code fromNodeId} with one on {@code toNodeId}. */
    CompletableFuture<Void> move(long rangeId, String fromNodeId, String toNodeId, Duration timeout);

    /** Moves all replicas off a node and completes once it has none. The drain continues after a timeout. */
    CompletableFuture<Void> drainNode(String nodeId, Duration timeout);

    /** Ends a drain, so that the node receives replicas again. */
    CompletableFuture<Void> resumeNode(String nodeId, Duration timeout);

    /** Drains a node, which may be dead, and then deletes it from the member list. */
    CompletableFuture<Void> removeNode(String nodeId, Duration timeout);

    /** Checks whether every range stays available if {@code nodeId} stops now. Needs no controller. */
    CompletableFuture<StopSafety> checkSafeToStop(String nodeId);

    /**
     * Sets a replicated metadata value, or removes it if {@code value} is null. On completion this node's {@link
     * ClusterView#getMetadata} shows the change; other nodes follow within seconds.
     */
    CompletableFuture<Void> putMetadata(String key, @Nullable String value, Duration timeout);

    /**
     * Announces that about {@code byteCount} bytes of bulk data follow for {@code interval}, so that ranges are cut and
     * placed while they are empty. Completes at once if no range needs cutting. Never fails: if placement stalls,
     * it completes, and the ranges split later by size.
     */
    CompletableFuture<Void> prepareImport(IdInterval interval, long byteCount);
}
