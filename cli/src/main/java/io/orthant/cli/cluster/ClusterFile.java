package io.orthant.cli.cluster;

import io.orthant.client.api.Json;
import io.orthant.server.runtime.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param initialized whether founding has finished; after that, empty data directories never found a new cluster
 * @param nextNodeIndex only grows, so that no node gets the name or the ports of a removed one
 */
record ClusterFile(
        int version,
        int basePort,
        @Nullable String heap,
        boolean secure,
        boolean initialized,
        int nextNodeIndex,
        List<LocalNode> nodes) {
    static final int VERSION = 1;

    static Path getPath(Path directory) {
        return directory.resolve("cluster.json");
    }

    static ClusterFile read(Path directory) throws IOException {
        Path path = getPath(directory);
        if (!Files.exists(path)) {
            throw new IllegalArgumentException(directory + " holds no cluster: " + path + " does not exist");
        }
        ClusterFile file = Json.MAPPER.readValue(path.toFile(), ClusterFile.class);
        if (file.version != VERSION) {
            throw new IOException(
                    path + " has version " + file.version + ", but this program reads version " + VERSION);
        }
        // If the directory was moved or copied, its nodes must use the files here.
        Path original = Objects.requireNonNull(
                Path.of(file.nodes.getFirst().dataDirectory()).getParent());
        Path current = directory.toRealPath();
        return file.withNodes(file.nodes.stream()
                .map(node -> node.relocate(original, current))
                .toList());
    }

    void write(Path directory) throws IOException {
        Path temporaryFile = directory.resolve("cluster.json.tmp");
        Files.writeString(
                temporaryFile,
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, getPath(directory), StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.syncPath(directory);
    }

    ClusterFile withNodes(List<LocalNode> newNodes) {
        int addedCount = Math.max(0, newNodes.size() - nodes.size());
        return new ClusterFile(
                version, basePort, heap, secure, initialized, nextNodeIndex + addedCount, List.copyOf(newNodes));
    }

    ClusterFile withHeap(String newHeap) {
        return new ClusterFile(version, basePort, newHeap, secure, initialized, nextNodeIndex, nodes);
    }

    ClusterFile markInitialized() {
        return new ClusterFile(version, basePort, heap, secure, true, nextNodeIndex, nodes);
    }
}
