package io.orthant.server.placement.cluster;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.IdType;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What this node knows of the cluster. Only the event loop may call it, except where a method says otherwise. */
public interface ClusterView {
    /**
     * Returns whether this node has joined, has routes, and knows that founding has finished. Coordinators refuse
     * requests until then, so that no write is acknowledged on the founder's single copy. Any thread may call it.
     */
    boolean isReady();

    /** Returns the IDs of the ranges in which this node is a voter that does not count yet. Any thread may call it. */
    CompletableFuture<List<Long>> listRangesWithoutVote();

    /** Returns the IDs of the clusters that recoveries have replaced by this one, oldest first. Any thread may call it. */
    default List<Long> getPreviousClusterIds() {
        return List.of();
    }

    /** Returns the highest feature version that all members are known to support; see {@link Release}. Any thread may call it. */
    int getFeatureVersion();

    /** Returns 0 until this node has joined. Any thread may call it. */
    long getClusterId();

    /** Throws {@code range_unavailable} until this node knows of the founding. Any thread may call it. */
    IdType getIdType();

    /**
     * Returns routes in ascending order, without gaps or overlaps, that together cover {@code interval}. The first and
     * last are not clipped to it. The list is immutable; it is empty for an empty interval and before a node is ready.
     */
    List<Route> getRoutes(IdInterval interval);

    /** Returns the route that contains {@code userId}, or null before the node is ready. */
    @Nullable
    Route findRoute(long userId);

    /**
     * Records a committed descriptor, unless a newer generation is known. Cheap if nothing is new.
     *
     * @param leaderNodeId null keeps the current hint
     */
    void learnRoute(RangeDescriptor descriptor, @Nullable String leaderNodeId);

    /** Asks other nodes for the routes of {@code interval}, in the background. Rate-limited, so any retry may call it. */
    void requestRefresh(IdInterval interval);

    /** Returns the members, this node included, sorted by node ID. Immutable. Any thread may call it. */
    List<NodeInfo> getNodes();

    @Nullable
    NodeInfo findNode(String nodeId);

    /** Returns what {@link ClusterAdmin#updateMetadata} stored, up to a few seconds late. Immutable. Any thread may call it. */
    Map<String, String> getMetadata();

    /** Adds a listener that runs on the loop after the metadata has changed. Any thread may call it. */
    void addMetadataListener(Runnable listener);
}
