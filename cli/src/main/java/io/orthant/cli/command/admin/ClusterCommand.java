package io.orthant.cli.command.admin;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.cluster.LocalNode;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.server.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cluster", description = "Manage a cluster of node processes on this machine.")
public final class ClusterCommand {
    /** The option that names the cluster. */
    static final class Location {
        @Option(
                names = "--data-dir",
                paramLabel = "DIR",
                description = "The cluster's directory. Default: ${DEFAULT-VALUE}.")
        Path directory = Path.of("orthant-data");

        LocalCluster open() throws IOException {
            return LocalCluster.open(directory, getJvmOptions());
        }
    }

    @Command(name = "start", description = "Start a new or existing cluster, and return when it serves.")
    void startCluster(
            @Mixin Location location,
            @Option(names = "--nodes", paramLabel = "N", description = "Nodes of a new cluster. Default: 3.") @Nullable
                    Integer nodeCount,
            @Option(
                            names = "--base-port",
                            paramLabel = "P",
                            description = "A new cluster uses ports P to P + 2N - 1. Default: 7700.")
                    @Nullable
                    Integer basePort,
            @Option(names = "--heap", paramLabel = "SIZE", description = "Maximum heap of each node, such as 2g.")
                    @Nullable
                    String heap,
            @Option(names = "--secure", description = "Create the cluster with TLS and tokens.") boolean isSecure,
            @Option(
                            names = "--id-type",
                            paramLabel = "TYPE",
                            description = "User IDs of a new cluster: integer (the default) or string.")
                    @Nullable
                    IdType idType,
            @Parameters(
                            paramLabel = "SERVER_OPTION",
                            description = "After --: further options of a new cluster's servers.")
                    @Nullable
                    List<String> serverArguments)
            throws IOException {
        if (serverArguments != null && LocalCluster.exists(location.directory)) {
            List<String> command = location.open().getNodes().getFirst().command();
            if (Collections.indexOfSubList(command, serverArguments) < 0) {
                throw new IllegalArgumentException(location.directory + " holds a cluster that was created without "
                        + String.join(" ", serverArguments)
                        + "; to change a node's options, edit its command in cluster.json");
            }
        }
        LocalCluster cluster = LocalCluster.start(
                location.directory,
                new LocalClusterOptions(
                                Objects.requireNonNullElse(nodeCount, 3),
                                Objects.requireNonNullElse(basePort, LocalClusterOptions.DEFAULT_BASE_PORT),
                                heap,
                                isSecure,
                                true,
                                index -> Objects.requireNonNullElse(serverArguments, List.of()),
                                getJvmOptions())
                        .withIdType(idType));
        if ((nodeCount != null && nodeCount != cluster.getNodes().size())
                || (basePort != null && !cluster.getUrls().getFirst().endsWith(":" + basePort))) {
            System.err.println("orthant: warning: " + location.directory + " already holds a cluster, which keeps its"
                    + " nodes and ports; use 'orthant cluster add-node' to grow it");
        }
        cluster.getNodes().forEach(ClusterCommand::printNode);
        Path security = cluster.getSecurityDirectory();
        if (security != null) {
            System.out.println("Clients need --ca-file " + security.resolve(SecurityDirectory.CA_CERTIFICATE)
                    + " --token-file " + security.resolve(SecurityDirectory.ADMIN_TOKEN));
        }
    }

    @Command(name = "stop", description = "Stop all nodes. The data stays.")
    void stopCluster(@Mixin Location location) throws IOException {
        System.out.println("Stopped " + Terminal.formatQuantity(location.open().stop(), "node") + ".");
    }

    @Command(name = "status", description = "List the nodes' processes. Exit with 0 if all run and a count succeeds.")
    int printStatus(@Mixin Location location, @Mixin TableOutput output) throws IOException {
        LocalCluster cluster = location.open();
        Map<String, ProcessHandle> processes = cluster.findProcesses();
        List<String> header = List.of("node_id", "http_url", "process", "pid");
        List<List<String>> rows = new ArrayList<>();
        for (LocalNode node : cluster.getNodes()) {
            ProcessHandle process = processes.get(node.nodeId());
            rows.add(List.of(
                    node.nodeId(),
                    node.httpUrl(),
                    process == null ? "stopped" : "running",
                    process == null ? "" : Long.toString(process.pid())));
        }
        output.printRecords("nodes", header, rows);
        if (!processes.isEmpty()) {
            try (OrthantClient client = cluster.createClientBuilder().build()) {
                System.err.println(
                        "The cluster serves " + Terminal.formatQuantity(client.count("ALL"), "known user") + ".");
            }
        }
        return processes.size() == rows.size() ? 0 : 1;
    }

    @Command(name = "add-node", description = "Start one more node. Ranges move to it by themselves.")
    void addNode(@Mixin Location location) throws IOException {
        printNode(location.open().addNode());
    }

    @Command(name = "remove-node", description = "Move a node's replicas away, remove it from the cluster and stop it.")
    void removeNode(@Mixin Location location, @Parameters(paramLabel = "NODE_ID") String nodeId) throws IOException {
        location.open().removeNode(nodeId);
    }

    @Command(name = "restart", description = "Restart the nodes one at a time. With three or more, service continues.")
    void restartCluster(@Mixin Location location) throws IOException {
        LocalCluster cluster = location.open();
        Set<String> running = cluster.findProcesses().keySet();
        // Stopped nodes start first, since no other node is safe to stop until they are back.
        for (LocalNode node : cluster.getNodes()) {
            cluster.startNode(node.nodeId());
        }
        cluster.awaitServing();
        for (LocalNode node : cluster.getNodes()) {
            if (running.contains(node.nodeId())) {
                cluster.restartNode(node.nodeId());
            }
            printNode(cluster.getNode(node.nodeId()));
        }
    }

    public static List<String> getJvmOptions() {
        return Stream.of(System.getenv()
                        .getOrDefault("ORTHANT_SERVER_JAVA_OPTS", "")
                        .split("\\s+", -1))
                .filter(option -> !option.isEmpty())
                .toList();
    }

    private static void printNode(LocalNode node) {
        System.out.println(node.nodeId() + " serves at " + node.httpUrl() + " (pid " + node.pid() + ")");
    }
}
