package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.StopSafety;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Drain, resume or remove a node, or check whether it can stop.")
public final class NodeCommand {
    @Command(name = "drain", description = "Move all replicas off a node.")
    void drainNode(@Parameters(paramLabel = "NODE_ID") String nodeId, @Mixin ConnectionOptions connection) {
        connection.runAdminOperation(admin -> admin.drain(nodeId));
    }

    @Command(name = "resume", description = "Let a drained node hold replicas again.")
    void resumeNode(@Parameters(paramLabel = "NODE_ID") String nodeId, @Mixin ConnectionOptions connection) {
        connection.runAdminOperation(admin -> admin.resume(nodeId));
    }

    @Command(name = "remove", description = "Drain a node, which may be dead, and delete it from the cluster.")
    void removeNode(@Parameters(paramLabel = "NODE_ID") String nodeId, @Mixin ConnectionOptions connection) {
        connection.runAdminOperation(admin -> admin.remove(nodeId));
    }

    @Command(name = "safe-to-stop", description = "Exit with 0 if every range stays available without a node.")
    int checkSafeToStop(@Parameters(paramLabel = "NODE_ID") String nodeId, @Mixin ConnectionOptions connection) {
        try (OrthantClient client = connection.connect()) {
            StopSafety safety = client.getAdmin().checkSafeToStop(nodeId);
            System.out.println(safety.safe() ? "safe" : "not safe");
            safety.reasons().forEach(reason -> System.out.println("  " + reason));
            return safety.safe() ? 0 : 1;
        }
    }
}
