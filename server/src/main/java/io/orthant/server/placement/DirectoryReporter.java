package io.orthant.server.placement;

import io.orthant.server.placement.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.PlacementMessages.MemberRecord;
import io.orthant.server.placement.PlacementMessages.Metadata;
import io.orthant.server.placement.PlacementMessages.RouteRecord;
import io.orthant.server.replica.RangeDescriptor;
import io.orthant.server.replica.RecoveryDirectory;
import io.orthant.server.replica.RecoveryMessages.DirectoryState;
import io.orthant.server.replica.RecoveryMessages.KnownRange;
import io.orthant.server.replica.RecoveryMessages.RecoveryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reports the values of the directory that a range must exceed after it has lost committed entries. */
final class DirectoryReporter implements RecoveryDirectory {
    private final Directory directory;

    DirectoryReporter(Directory directory) {
        this.directory = directory;
    }

    @Override
    public DirectoryState captureState(RecoveryRequest request) {
        DirectoryDelta delta = directory.createFullDelta();
        // A member's version starts with the term of the controller that published it.
        long controllerTerm =
                delta.members().stream().mapToLong(MemberRecord::version).max().orElse(0) >> Integer.SIZE;
        List<KnownRange> routes = new ArrayList<>();
        for (RouteRecord record : delta.routes()) {
            long rangeId = record.route().getRangeId();
            if (request.covers(rangeId)) {
                long minTerm = rangeId == RangeDescriptor.SYSTEM_RANGE_ID ? controllerTerm : 0;
                routes.add(new KnownRange(record.route().descriptor(), Math.max(minTerm, record.term())));
            }
        }
        Metadata metadata =
                request.covers(RangeDescriptor.SYSTEM_RANGE_ID) ? directory.getMetadata() : new Metadata(0, Map.of());
        List<String> nodeIds =
                directory.getNodes().stream().map(NodeInfo::nodeId).toList();
        return new DirectoryState(nodeIds, routes, metadata.version(), metadata.values());
    }

    @Override
    public boolean isNodeRemoved(String nodeId) {
        return directory.isRemoved(nodeId);
    }

    @Override
    public @Nullable RangeDescriptor findDescriptor(long rangeId) {
        Route route = directory.getRoutes().findRouteOfRange(rangeId);
        return route == null ? null : route.descriptor();
    }

    @Override
    public List<RangeDescriptor> listDescriptors() {
        return directory.createFullDelta().routes().stream()
                .map(record -> record.route().descriptor())
                .toList();
    }
}
