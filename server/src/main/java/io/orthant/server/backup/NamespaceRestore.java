package io.orthant.server.backup;

import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.security.GroupNamespaces;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives the groups that an operator sets before or after a restore the namespaces in which the backup has their streams. */
record NamespaceRestore(ClusterView view, ClusterAdmin admin, Duration timeout) {
    /**
     * It blocks, and needs the controller only if the backup has recorded a group that writes.
     *
     * @param stored null for a backup of release 0.4.0 or earlier
     */
    void restoreNamespaces(@Nullable GroupNamespaces stored) {
        GroupNamespaces namespaces = Objects.requireNonNullElse(stored, GroupNamespaces.UNKNOWN);
        // Nodes of release 0.4.0 ignore the entry, so the others must not follow it.
        if (view.getFeatureVersion() < Release.SECOND_FEATURE_VERSION
                || namespaces.equals(GroupNamespaces.readFrom(view.getMetadata()))) {
            return;
        }
        if (namespaces.hasWriters()) {
            admin.updateMetadata(GroupNamespaces.METADATA_KEY, namespaces::encodeValue, timeout)
                    .join();
        } else {
            var _ = admin.updateMetadata(
                            GroupNamespaces.METADATA_KEY, namespaces::encodeValue, SettingsBackup.CONTROLLER_TIMEOUT)
                    .handle((_, _) -> true)
                    .join();
        }
    }
}
