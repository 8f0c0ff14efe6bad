package io.orthant.server.placement;

import io.orthant.server.runtime.Environment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stops a removed node whose ID a new node has taken. That join has deleted the record of the removal, so the old node recognizes it
 * by a change of {@link MetadataKeys#getReuseKey} to a process that never ran on its disk.
 */
final class RemovedDiskGuard {
    private final Environment environment;
    private final Directory directory;
    private final DirectoryStore store;
    private boolean hasBaseline;
    private @Nullable String knownValue;

    RemovedDiskGuard(Environment environment, Directory directory, DirectoryStore store) {
        this.environment = environment;
        this.directory = directory;
        this.store = store;
    }

    /** Call it after {@link DirectoryStore#load}. Without stored metadata, the first reply of a controller is the baseline. */
    void start() {
        hasBaseline = directory.getMetadata().version() > 0;
        knownValue = findReuseValue();
    }

    /** Call it after merging a controller's reply. */
    void checkMetadata() {
        String value = findReuseValue();
        boolean isSuperseded = hasBaseline
                && value != null
                && !Objects.equals(value, knownValue)
                && !value.equals(Long.toString(directory.getBootId()))
                // The joining process may have ended before it stored the value.
                && !value.equals(Long.toString(store.getStoredBootId()));
        hasBaseline = true;
        knownValue = value;
        if (isSuperseded) {
            // With the value stored, only the marker blocks the next start, so an operator can override it.
            var _ = store.saveNow().thenRun(this::stopProcess);
        }
    }

    private @Nullable String findReuseValue() {
        return directory.getMetadata().values().get(MetadataKeys.getReuseKey(environment.nodeId()));
    }

    private void stopProcess() {
        DuplicateMarker.writeMarker(environment.disk(), environment.nodeId());
        environment
                .fatalErrorHandler()
                .accept(new IllegalStateException("node " + environment.nodeId()
                        + " was removed from the cluster, and a node with another data directory has joined with that ID."
                        + " A new node needs an empty data directory and its own --node-id"));
    }
}
