package io.orthant.server.placement.cluster;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.IdType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Operations on the cluster as a whole. Any thread may call them on any node. Futures complete on the event loop, and
 * fail with {@code OrthantException}. Repeating an operation, also after a timeout, is safe. One that takes {@link
 * CommandOptions} never undoes another that started after its caller had stopped waiting.
 */
public interface ClusterAdmin {
    /**
     * Founds a cluster on this node, and completes once {@code expectedNodeCount} nodes have joined and every range has
     * {@code min(3, expectedNodeCount)} voters. Fails with {@code conflict} if this node or a seed already belongs to a
     * cluster whose founding has finished, and with {@code timeout} if a seed does not answer.
     */
    CompletableFuture<Void> initialize(int expectedNodeCount, IdType idType, Duration timeout);

    /** Founds a cluster of integer IDs. */
    default CompletableFuture<Void> initialize(int expectedNodeCount, Duration timeout) {
        return initialize(expectedNodeCount, IdType.INTEGER, timeout);
    }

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

    /**
     * Brings {@link ClusterView#getMetadata} up to date, and returns a token for {@link CommandOptions} that outranks all
     * earlier ones.
     */
    CompletableFuture<Long> issueFencingToken(Duration timeout);

    /** Replaces a range's voter on {@code fromNodeId} with one on {@code toNodeId}. */
    CompletableFuture<Void> move(long rangeId, String fromNodeId, String toNodeId, CommandOptions options);

    default CompletableFuture<Void> move(long rangeId, String fromNodeId, String toNodeId, Duration timeout) {
        return move(rangeId, fromNodeId, toNodeId, CommandOptions.ofTimeout(timeout));
    }

    /** Moves all replicas off a node and completes once it has none. The drain continues after a timeout. */
    CompletableFuture<Void> drainNode(String nodeId, CommandOptions options);

    default CompletableFuture<Void> drainNode(String nodeId, Duration timeout) {
        return drainNode(nodeId, CommandOptions.ofTimeout(timeout));
    }

    /** Ends a drain, so that the node receives replicas again. */
    CompletableFuture<Void> resumeNode(String nodeId, CommandOptions options);

    default CompletableFuture<Void> resumeNode(String nodeId, Duration timeout) {
        return resumeNode(nodeId, CommandOptions.ofTimeout(timeout));
    }

    /** Drains a node, which may be dead, and then deletes it from the member list. */
    CompletableFuture<Void> removeNode(String nodeId, CommandOptions options);

    default CompletableFuture<Void> removeNode(String nodeId, Duration timeout) {
        return removeNode(nodeId, CommandOptions.ofTimeout(timeout));
    }

    /** Checks whether every range stays available if {@code nodeId} stops now. Needs no controller. */
    CompletableFuture<StopSafety> checkSafeToStop(String nodeId);

    /**
     * Brings {@link ClusterView#getMetadata} up to date, calls {@code newValue} on the loop, and sets {@code key} to the
     * result. Null removes it. If another call changes the key meanwhile, these steps are repeated.
     */
    CompletableFuture<Void> updateMetadata(String key, Supplier<@Nullable String> newValue, CommandOptions options);

    default CompletableFuture<Void> updateMetadata(String key, Supplier<@Nullable String> newValue, Duration timeout) {
        return updateMetadata(key, newValue, CommandOptions.ofTimeout(timeout));
    }

    /** Sends this node's metadata to all members, and returns those that have not stored it within {@code timeout}. */
    CompletableFuture<List<String>> storeMetadataOnAllNodes(Duration timeout);

    /**
     * Fetches the metadata of the controller, or else of every member that answers within seconds. Fails with {@code
     * range_unavailable} if this node has no stored metadata, and has not received any. In a large cluster a hub asks the
     * members, and it also fails if neither the controller nor a hub answers.
     */
    CompletableFuture<Void> fetchMetadata();

    /** Returns whether the controller has confirmed this node's metadata within the last seconds. Any thread may call it. */
    boolean isMetadataCurrent();

    /**
     * Announces that about {@code byteCount} bytes of about {@code tagCount} tags follow for {@code interval}, so that ranges are cut and
     * placed while they are empty. Completes at once if no range needs cutting. Never fails: if placement stalls,
     * it completes, and the ranges split later by size.
     */
    CompletableFuture<Void> prepareImport(IdInterval interval, long byteCount, int tagCount);
}
