package io.orthant.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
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

    /** Returns the server arguments that a further node of the cluster inherits. */
    List<String> getSharedServerArguments() {
        List<String> arguments = new ArrayList<>(NodeProcesses.getServerArguments(command));
        for (String option : List.of("--node-id", "--data-dir", "--http", "--listen", "--security-dir", "--seeds")) {
            int index = arguments.indexOf(option);
            if (index >= 0) {
                arguments.subList(index, index + 2).clear();
            }
        }
        return arguments;
    }
}
