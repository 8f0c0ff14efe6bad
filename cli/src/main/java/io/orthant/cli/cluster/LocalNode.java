package io.orthant.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A node in {@code cluster.json}.
 *
 * @param pid the JVM that the launcher started or found last; 0 before the first start
 * @param command runs the node in the foreground, also on an emptied data directory
 */
public record LocalNode(
        String nodeId, long pid, String httpUrl, String nodeAddress, String dataDirectory, List<String> command) {

    /** Returns this node with the paths under {@code oldDirectory} moved to {@code newDirectory}. */
    LocalNode relocate(Path oldDirectory, Path newDirectory) {
        UnaryOperator<String> move = text -> text.replace(oldDirectory + "/", newDirectory + "/");
        return new LocalNode(
                nodeId,
                pid,
                httpUrl,
                nodeAddress,
                move.apply(dataDirectory),
                command.stream().map(move).toList());
    }

    LocalNode withProcess(long newPid, List<String> newCommand) {
        return new LocalNode(nodeId, newPid, httpUrl, nodeAddress, dataDirectory, newCommand);
    }
}
