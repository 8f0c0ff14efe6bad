package io.orthant.server.ingest;

import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.placement.ClusterAdmin;
import io.orthant.server.runtime.Environment;
import java.io.InputStream;

/** Streams bulk input into the cluster. */
public final class Importer {
    public Importer(Environment environment, WriteCoordinator writes, ClusterAdmin admin) {}

    /** Blocks until all of {@code body} is durable, and returns the number of pairs in it. */
    public long importStream(InputStream body, ImportOptions options) {
        throw new UnsupportedOperationException("imports are not implemented yet");
    }
}
