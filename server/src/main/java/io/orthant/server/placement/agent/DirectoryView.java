package io.orthant.server.placement.agent;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.RouteTable;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The directory, as the coordinators and the HTTP server see it. */
public final class DirectoryView implements ClusterView {
    private final Directory directory;
    private final DirectorySync sync;
    private final BooleanSupplier isNodeStarted;
    private final LongSupplier clusterId;
    private final Supplier<CompletableFuture<List<Long>>> rangesWithoutVote;
    private volatile boolean isReady;

    public DirectoryView(
            Directory directory,
            DirectorySync sync,
            BooleanSupplier isNodeStarted,
            LongSupplier clusterId,
            Supplier<CompletableFuture<List<Long>>> rangesWithoutVote) {
        this.rangesWithoutVote = rangesWithoutVote;
        this.clusterId = clusterId;
        this.directory = directory;
        this.sync = sync;
        this.isNodeStarted = isNodeStarted;
    }

    public void updateReadiness() {
        isReady = isReady
                || (isNodeStarted.getAsBoolean()
                        && directory.isFounded()
                        && directory.isSelfListed()
                        && findRoute(0) != null);
    }

    @Override
    public boolean isReady() {
        return isReady;
    }

    @Override
    public CompletableFuture<List<Long>> listRangesWithoutVote() {
        return rangesWithoutVote.get();
    }

    @Override
    public List<Long> getPreviousClusterIds() {
        return directory.getPreviousClusterIds();
    }

    @Override
    public int getFeatureVersion() {
        return directory.getFeatureVersion();
    }

    @Override
    public long getClusterId() {
        return clusterId.getAsLong();
    }

    @Override
    public IdType getIdType() {
        IdType idType = directory.findIdType();
        if (idType == null) {
            throw new OrthantException(
                    ErrorCode.RANGE_UNAVAILABLE,
                    "this node is not ready: it has not joined a cluster. To join one, its --seeds must name a running member; only a new cluster needs init",
                    List.of(new FailedRange(0, null, FailedRange.Outcome.REJECTED)));
        }
        return idType;
    }

    @Override
    public List<Route> getRoutes(IdInterval interval) {
        return directory.getRoutes().getRoutes(interval);
    }

    @Override
    public @Nullable Route findRoute(long userId) {
        return directory.getRoutes().findRoute(userId);
    }

    @Override
    public void learnRoute(RangeDescriptor descriptor, @Nullable String leaderNodeId) {
        directory.getRoutes().learnRoute(descriptor, leaderNodeId, RouteTable.UNKNOWN_TERM);
    }

    @Override
    public void requestRefresh(IdInterval interval) {
        sync.requestRefresh(interval);
    }

    @Override
    public List<NodeInfo> getNodes() {
        return directory.getNodes();
    }

    @Override
    public @Nullable NodeInfo findNode(String nodeId) {
        return directory.findNode(nodeId);
    }

    @Override
    public Map<String, String> getMetadata() {
        return directory.getUserMetadata();
    }

    @Override
    public void addMetadataListener(Runnable listener) {
        directory.addMetadataListener(listener);
    }
}
