package io.orthant.cli.cluster;

import io.orthant.client.ClientBuilder;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.client.api.StopSafety;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.runtime.AnchorFiles;
import io.orthant.server.security.SecurityDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of node processes on loopback. Its directory holds {@code cluster.json}, a data directory per node, {@code
 * logs/}, {@code backups/} and, if it is secure, {@code security/}. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private static final Duration REMOVAL_TIMEOUT = Duration.ofMinutes(10);

    private static final int SEED_COUNT = 3;

    private final Path directory;
    private final LocalClusterOptions options;
    private final ChildProcesses children;
    private volatile ClusterFile file;

    private LocalCluster(Path directory, LocalClusterOptions options, ClusterFile file) {
        this.directory = directory;
        this.options = options;
        this.file = file;
        children = new ChildProcesses(directory.resolve("logs"));
    }

    /** Starts the nodes that are not running, founds the cluster if it is new, and returns when it serves. */
    public static LocalCluster start(Path directory, LocalClusterOptions options) throws IOException {
        Path realDirectory = Files.createDirectories(directory).toRealPath();
        try (FileChannel lock = FileChannel.open(
                realDirectory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            LocalCluster cluster =
                    exists(realDirectory) ? reopen(realDirectory, options) : create(realDirectory, options);
            // An operator needs running nodes to diagnose a failed range, and the other ranges still serve.
            boolean keepsNodesOnFailure = options.isDetached() && cluster.file.initialized();
            try {
                cluster.startNodes(cluster.getNodes());
                cluster.initialize();
                cluster.awaitServing();
                cluster.checkIdType();
            } catch (IOException | RuntimeException e) {
                if (!keepsNodesOnFailure) {
                    NodeProcesses.stop(cluster.children.getRunning().values());
                }
                throw e;
            }
            return cluster;
        }
    }

    /** Opens an existing cluster without starting it. Nodes started through the result outlive this process. */
    public static LocalCluster open(Path directory, List<String> jvmOptions) throws IOException {
        ClusterFile file = ClusterFile.read(directory);
        return new LocalCluster(
                directory.toRealPath(),
                new LocalClusterOptions(
                        file.nodes().size(),
                        file.basePort(),
                        null,
                        file.secure(),
                        true,
                        index -> file.nodes().getFirst().getSharedServerArguments(),
                        jvmOptions),
                file);
    }

    public static boolean exists(Path directory) {
        return Files.exists(ClusterFile.getPath(directory));
    }

    public List<LocalNode> getNodes() {
        return file.nodes();
    }

    public LocalNode getNode(String nodeId) {
        return getNodes().stream()
                .filter(node -> node.nodeId().equals(nodeId))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException(directory + " has no node " + nodeId));
    }

    public List<String> getUrls() {
        return getNodes().stream().map(LocalNode::httpUrl).toList();
    }

    public Path getLogFile(String nodeId) {
        return children.getLogFile(nodeId);
    }

    /** Returns the directory with {@code ca.pem} and {@code admin-token}, or null if the cluster is not secure. */
    public @Nullable Path getSecurityDirectory() {
        return file.secure() ? directory.resolve("security") : null;
    }

    /** Returns the running nodes' processes by node ID, including those that were restarted by hand. */
    public Map<String, ProcessHandle> findProcesses() {
        Map<String, ProcessHandle> processes = NodeProcesses.find(getNodes());
        // A child may not have executed its JVM yet.
        processes.putAll(children.getRunning());
        return processes;
    }

    /** Returns a builder with the URLs of all nodes and the admin's credentials. */
    public ClientBuilder createClientBuilder() throws IOException {
        Path security = getSecurityDirectory();
        return security == null
                ? OrthantClient.builder().urls(getUrls())
                : createTlsClientBuilder(security)
                        .token(LauncherToken.selectToken(
                                security.resolve(SecurityDirectory.ADMIN_TOKEN), createTlsClientBuilder(security)));
    }

    private ClientBuilder createTlsClientBuilder(Path security) {
        return OrthantClient.builder()
                .urls(getUrls())
                .trustedCertificates(security.resolve(SecurityDirectory.CA_CERTIFICATE));
    }

    /** Starts a node unless it runs, without waiting for it. */
    public void startNode(String nodeId) throws IOException {
        startNodes(List.of(getNode(nodeId)));
    }

    /** Ends a node with SIGTERM, and returns when it has exited. */
    public void stopNode(String nodeId) {
        NodeProcesses.stop(releaseProcess(nodeId));
    }

    /** Ends a node with SIGKILL, and returns when it has exited. */
    public void killNode(String nodeId) {
        NodeProcesses.kill(releaseProcess(nodeId));
    }

    /** Starts one more node on the next two ports, and returns it once it has joined. */
    public synchronized LocalNode addNode() throws IOException {
        LocalNode node = describeNode(file.nextNodeIndex(), getNodes().size() + 1);
        requireFreePorts(node);
        file = file.withNodes(
                Stream.concat(getNodes().stream(), Stream.of(node)).toList());
        startNode(node.nodeId());
        awaitReady(node.nodeId());
        return getNode(node.nodeId());
    }

    /** Removes a node from the cluster and stops it. Its data directory stays. */
    public synchronized void removeNode(String nodeId) throws IOException {
        LocalNode node = getNode(nodeId);
        try (OrthantClient client = createClientBuilder().build()) {
            client.getAdmin().withTimeout(REMOVAL_TIMEOUT).remove(nodeId);
        }
        stopNode(nodeId);
        deleteSharedMemory(node);
        file = file.withNodes(
                getNodes().stream().filter(other -> !other.equals(node)).toList());
        file.write(directory);
    }

    /** Restarts a node as soon as every range can spare it, and returns when it serves and its votes count again. */
    public void restartNode(String nodeId) throws IOException {
        if (getNodes().size() >= 3 && findProcesses().containsKey(nodeId)) {
            try (OrthantClient client = createClientBuilder().build()) {
                children.waitUntil("it is safe to stop " + nodeId, () -> {
                    StopSafety safety = client.getAdmin().checkSafeToStop(nodeId);
                    return safety.safe() ? null : String.join("; ", safety.reasons());
                });
            }
        }
        stopNode(nodeId);
        startNode(nodeId);
        awaitReady(nodeId);
        try (OrthantClient client = connectDirectly(getNode(nodeId))) {
            children.waitUntil("the votes of " + nodeId + " count", () -> {
                client.get("/readyz/voters", Map.class);
                return null;
            });
        }
    }

    /** Waits until a count through the node succeeds. */
    public void awaitReady(String nodeId) throws IOException {
        if (file.secure()) {
            // Only a node that knows the tokens can tell which one to use.
            try (OrthantClient client = connectDirectly(getNode(nodeId))) {
                children.waitUntil(nodeId + " is ready", () -> {
                    client.get("/readyz", Map.class);
                    return null;
                });
            }
        }
        try (OrthantClient client = connectDirectly(getNode(nodeId))) {
            children.waitUntil(nodeId + " serves", () -> {
                try {
                    client.count("ALL");
                } catch (OrthantException e) {
                    // The nodes must keep running, so that the restore can be repeated.
                    if (!e.getDetail().equals(RestoreFence.CLOSED_DETAIL)) {
                        throw e;
                    }
                }
                return null;
            });
        }
    }

    /** Waits until every node answers a count and every range has a leader. */
    public void awaitServing() throws IOException {
        for (LocalNode node : getNodes()) {
            awaitReady(node.nodeId());
        }
        try (OrthantClient client = connectDirectly(getNodes().getFirst())) {
            children.waitUntil(
                    "every range has a leader",
                    () -> client.getRanges().stream()
                            .filter(range -> range.leader() == null)
                            .map(range -> "range " + range.rangeId() + " has none")
                            .findAny()
                            .orElse(null));
        }
    }

    /** Stops all nodes, and returns how many were running. Their shared memory stays, so the next start is no reboot. */
    public int stop() {
        Collection<ProcessHandle> processes = findProcesses().values();
        getNodes().forEach(node -> children.release(node.nodeId()));
        NodeProcesses.stop(processes);
        return processes.size();
    }

    /** Stops all nodes, and frees their shared memory. */
    @Override
    public void close() {
        stop();
        getNodes().forEach(LocalCluster::deleteSharedMemory);
    }

    private static void deleteSharedMemory(LocalNode node) {
        AnchorFiles.deleteFromSharedMemory(Path.of(node.dataDirectory()));
    }

    private static LocalCluster create(Path directory, LocalClusterOptions options) throws IOException {
        LocalCluster cluster = new LocalCluster(
                directory,
                options,
                new ClusterFile(
                        ClusterFile.VERSION,
                        options.basePort(),
                        options.heap(),
                        options.isSecure(),
                        false,
                        0,
                        List.of()));
        List<LocalNode> nodes = new ArrayList<>();
        for (int index = 0; index < options.nodeCount(); index++) {
            nodes.add(cluster.describeNode(index, options.nodeCount()));
        }
        cluster.file = cluster.file.withNodes(nodes);
        Files.createDirectories(directory.resolve("backups"));
        Path security = cluster.getSecurityDirectory();
        if (security != null) {
            SecurityDirectory.create(security, List.of(HOST));
        }
        return cluster;
    }

    private static LocalCluster reopen(Path directory, LocalClusterOptions options) throws IOException {
        ClusterFile file = ClusterFile.read(directory);
        if (options.isSecure() && !file.secure()) {
            throw new IllegalArgumentException(directory + " holds a cluster that was created without --secure");
        }

        return new LocalCluster(directory, options, options.heap() == null ? file : file.withHeap(options.heap()));
    }

    private LocalNode describeNode(int index, int nodeCount) throws IOException {
        String nodeId = "n" + (index + 1);
        String dataDirectory = directory.resolve(nodeId).toString();
        String httpAddress = HOST + ":" + (file.basePort() + 2 * index);
        List<String> arguments = new ArrayList<>(List.of(
                "--node-id",
                nodeId,
                "--data-dir",
                dataDirectory,
                "--http",
                httpAddress,
                "--listen",
                getNodeAddress(index)));
        Path security = getSecurityDirectory();
        if (security != null) {
            arguments.addAll(List.of("--security-dir", security.resolve(HOST).toString()));
        }
        arguments.addAll(options.serverArguments().apply(index));
        if (!arguments.contains("--backup-dir")) {
            arguments.addAll(
                    List.of("--backup-dir", directory.resolve("backups").toString()));
        }
        if (!arguments.contains("--seeds")) {
            Stream<String> seeds = getNodes().isEmpty()
                    ? IntStream.range(0, nodeCount).mapToObj(this::getNodeAddress)
                    : getNodes().stream().map(LocalNode::nodeAddress);
            arguments.addAll(List.of("--seeds", seeds.limit(SEED_COUNT).collect(Collectors.joining(","))));
        }
        String url = (file.secure() ? "https://" : "http://") + httpAddress;
        List<String> command =
                NodeProcesses.createCommand(dataDirectory, file.heap(), nodeCount, options.jvmOptions(), arguments);
        return new LocalNode(nodeId, 0, url, getNodeAddress(index), dataDirectory, command);
    }

    private String getNodeAddress(int index) {
        return HOST + ":" + (file.basePort() + 2 * index + 1);
    }

    private synchronized void startNodes(List<LocalNode> selected) throws IOException {
        Map<String, ProcessHandle> running = findProcesses();
        for (LocalNode node : selected) {
            if (!running.containsKey(node.nodeId())) {
                requireFreePorts(node);
            }
        }

        List<LocalNode> nodes = new ArrayList<>();
        for (LocalNode node : getNodes()) {
            ProcessHandle process = running.get(node.nodeId());
            if (process != null) {
                nodes.add(node.withProcess(process.pid(), node.command()));
            } else if (selected.stream().anyMatch(other -> other.nodeId().equals(node.nodeId()))) {
                // The command is rebuilt, so that a restart picks up a new version of the program.
                List<String> command = NodeProcesses.createCommand(
                        node.dataDirectory(),
                        file.heap(),
                        getNodes().size(),
                        options.jvmOptions(),
                        NodeProcesses.getServerArguments(node.command()));
                nodes.add(node.withProcess(children.start(node.nodeId(), command, options), command));
            } else {
                nodes.add(node);
            }
        }
        file = file.withNodes(nodes);
        file.write(directory);
    }

    /** Without this check, the launcher could mistake another cluster's node for its own. */
    private static void requireFreePorts(LocalNode node) throws IOException {
        int httpPort = URI.create(node.httpUrl()).getPort();
        if (!Ports.areFree(httpPort, 2)) {
            throw new IOException("node " + node.nodeId() + " needs ports " + httpPort + " and " + (httpPort + 1)
                    + ", but one is in use; stop its owner, or create a cluster with another --base-port");
        }
    }

    private synchronized void initialize() throws IOException {
        if (file.initialized()) {
            return;
        }
        try (OrthantClient client = connectDirectly(getNodes().getFirst())) {
            children.waitUntil("the cluster is founded", () -> {
                try {
                    // A short timeout lets the launcher notice a node that has exited.
                    client.getAdmin()
                            .withTimeout(Duration.ofSeconds(5))
                            .initialize(
                                    getNodes().size(), Objects.requireNonNullElse(options.idType(), IdType.INTEGER));
                } catch (OrthantException e) {
                    if (e.getCode() != ErrorCode.CONFLICT) {
                        throw e;
                    }
                }
                return null;
            });
        }
        file = file.markInitialized();
        file.write(directory);
    }

    private void checkIdType() throws IOException {
        if (options.idType() == null) {
            return;
        }
        try (OrthantClient client = createClientBuilder().build()) {
            IdType idType = client.getIdType();
            if (idType != options.idType()) {
                throw new IllegalArgumentException(directory + " holds a cluster of " + idType.getWireName()
                        + " IDs, which --id-type cannot change");
            }
        }
    }

    private OrthantClient connectDirectly(LocalNode node) throws IOException {
        return createClientBuilder()
                .urls(node.httpUrl())
                .discovery(false)
                .retries(false)
                .build();
    }

    private List<ProcessHandle> releaseProcess(String nodeId) {
        ProcessHandle process = findProcesses().get(getNode(nodeId).nodeId());
        children.release(nodeId);
        return process == null ? List.of() : List.of(process);
    }
}
