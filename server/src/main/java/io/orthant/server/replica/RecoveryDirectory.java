package io.orthant.server.replica;

import io.orthant.server.replica.RecoveryMessages.DirectoryState;
import io.orthant.server.replica.RecoveryMessages.RecoveryRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This node's members, routes and metadata, as the {@link RangeReconciler} needs them. Only the event loop may call it. */
public interface RecoveryDirectory {
    /** For replicas that run without placement. */
    RecoveryDirectory EMPTY = new RecoveryDirectory() {
        @Override
        public DirectoryState captureState(RecoveryRequest request) {
            return new DirectoryState(List.of(), List.of(), 0, Map.of());
        }

        @Override
        public boolean isNodeRemoved(String nodeId) {
            return false;
        }

        @Override
        public @Nullable RangeDescriptor findDescriptor(long rangeId) {
            return null;
        }

        @Override
        public List<RangeDescriptor> listDescriptors() {
            return List.of();
        }
    };

    DirectoryState captureState(RecoveryRequest request);

    boolean isNodeRemoved(String nodeId);

    /** Returns the newest descriptor that this node has seen of the range. */
    @Nullable
    RangeDescriptor findDescriptor(long rangeId);

    /** Returns those of all known ranges, including the system range. */
    List<RangeDescriptor> listDescriptors();
}
