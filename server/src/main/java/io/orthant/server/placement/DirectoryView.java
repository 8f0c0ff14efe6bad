package io.orthant.server.placement;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The directory, as the coordinators and the HTTP server see it. */
final class DirectoryView implements ClusterView {
    private final Directory directory;
    private final DirectorySync sync;
    private final BooleanSupplier isNodeStarted;
    private volatile boolean isReady;

    DirectoryView(Directory directory, DirectorySync sync, BooleanSupplier isNodeStarted) {
        this.directory = directory;
        this.sync = sync;
        this.isNodeStarted = isNodeStarted;
    }

    void updateReadiness() {
        isReady = isReady || (isNodeStarted.getAsBoolean() && directory.isFounded() && findRoute(0) != null);
    }

    @Override
    public boolean isReady() {
        return isReady;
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
