package io.orthant.testkit.cluster;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.cluster.LocalNode;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of node processes on free loopback ports, with a client and the means to inject faults. In JUnit:
 *
 * <pre>{@code
 * @TempDir static Path directory;
 * @AutoClose static TestCluster cluster;
 *
 * @BeforeAll
 * static void startCluster() throws IOException {
 *     cluster = TestCluster.builder(directory).nodeCount(3).start();
 * }
 * }</pre>
 */
public final class TestCluster implements AutoCloseable {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final int REPLICA_COUNT = 3;
    private static final int SEED_COUNT = 3;

    private final LocalCluster cluster;
    private final ProxyNetwork network;
    private final @Nullable SlowDiskLibrary slowDisks;
    private final OrthantClient client;

    private TestCluster(LocalCluster cluster, ProxyNetwork network, @Nullable SlowDiskLibrary slowDisks)
            throws IOException {
        this.cluster = cluster;
        this.network = network;
        this.slowDisks = slowDisks;
        client = cluster.createClientBuilder().build();
    }

    public static Builder builder(Path directory) {
        return new Builder(directory);
    }

    /** Configures a {@link TestCluster}. */
    public static final class Builder {
        private final Path directory;
        private int nodeCount = 3;
        private boolean hasProxies;
        private boolean hasSlowDisks;
        private UnaryOperator<LocalClusterOptions> customizer = UnaryOperator.identity();

        private Builder(Path directory) {
            this.directory = directory;
        }

        public Builder nodeCount(int count) {
            nodeCount = count;
            return this;
        }

        /** Routes node-to-node traffic through {@link #getNetwork}. It does not work with TLS. */
        public Builder withProxies() {
            hasProxies = true;
            return this;
        }

        /** Enables {@link #setFsyncDelay} and {@link #setFreeSpace}, which need {@code cc}. */
        public Builder withSlowDisks() {
            hasSlowDisks = true;
            return this;
        }

        /** Changes the launcher's options, for example to {@code LocalClusterOptions::withSecurity}. */
        public Builder withOptions(UnaryOperator<LocalClusterOptions> change) {
            customizer = change;
            return this;
        }

        /** Returns once every range has all its replicas. */
        public TestCluster start() throws IOException {
            LocalClusterOptions options =
                    customizer.apply(LocalClusterOptions.ofFreePorts(nodeCount).withHeap("512m"));
            SlowDiskLibrary slowDisks = hasSlowDisks ? new SlowDiskLibrary(directory.resolve("slow-disk")) : null;
            if (slowDisks != null) {
                options = options.withEnvironment(slowDisks.getEnvironment());
            }
            ProxyNetwork network = new ProxyNetwork();
            TestCluster cluster = new TestCluster(
                    LocalCluster.start(directory, hasProxies ? addProxies(options, network) : options),
                    network,
                    slowDisks);
            try {
                cluster.awaitReplication();
            } catch (RuntimeException exception) {
                cluster.close();
                throw exception;
            }
            return cluster;
        }

        private LocalClusterOptions addProxies(LocalClusterOptions options, ProxyNetwork network) {
            Map<Integer, String> addresses = new ConcurrentHashMap<>();
            Function<Integer, String> findAddress = nodeIndex -> addresses.computeIfAbsent(
                    nodeIndex,
                    index -> "127.0.0.1:" + network.addNode("n" + (index + 1), options.basePort() + 2 * index + 1));
            String seeds = IntStream.range(0, Math.min(SEED_COUNT, nodeCount))
                    .boxed()
                    .map(findAddress)
                    .collect(Collectors.joining(","));
            return options.withServerArguments(index -> Stream.concat(
                            options.serverArguments().apply(index).stream(),
                            Stream.of("--advertise", findAddress.apply(index), "--seeds", seeds))
                    .toList());
        }
    }

    /** Returns a client with the default settings, which the cluster closes. */
    public OrthantClient getClient() {
        return client;
    }

    /** Returns a client that uses only this node and never retries. The caller closes it. */
    public OrthantClient connectToNode(String nodeId) throws IOException {
        return cluster.createClientBuilder()
                .urls(getUrl(nodeId))
                .discovery(false)
                .retries(false)
                .build();
    }

    public LocalCluster getLauncher() {
        return cluster;
    }

    public ProxyNetwork getNetwork() {
        return network;
    }

    public List<String> getNodeIds() {
        return cluster.getNodes().stream().map(LocalNode::nodeId).toList();
    }

    public List<String> getUrls() {
        return cluster.getUrls();
    }

    public String getUrl(String nodeId) {
        return cluster.getNode(nodeId).httpUrl();
    }

    public Path getDataDirectory(String nodeId) {
        return Path.of(cluster.getNode(nodeId).dataDirectory());
    }

    public boolean isRunning(String nodeId) {
        return ProcessHandle.of(cluster.getNode(nodeId).pid())
                .filter(ProcessHandle::isAlive)
                .isPresent();
    }

    /** Sends SIGKILL, and returns when the process has exited. */
    public void killNode(String nodeId) {
        cluster.killNode(nodeId);
    }

    /** Does not wait for the node. */
    public void startNode(String nodeId) {
        try {
            cluster.startNode(nodeId);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public void pauseNode(String nodeId) throws IOException {
        sendSignal(nodeId, "STOP");
    }

    public void resumeNode(String nodeId) throws IOException {
        sendSignal(nodeId, "CONT");
    }

    /** Lets the node run for only a tenth of each {@code period}, and returns after {@code duration}. */
    public void throttleNode(String nodeId, Duration period, Duration duration) throws IOException {
        long endNanos = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() < endNanos) {
            Commands.runCommand(
                    "sh",
                    "-c",
                    "kill -s STOP $0; sleep $1; kill -s CONT $0",
                    Long.toString(cluster.getNode(nodeId).pid()),
                    Double.toString(period.toMillis() * 0.9 / 1e3));
            Waits.sleep(period.dividedBy(10));
        }
    }

    /** Makes the node's current process see {@code mebibytes} of free disk space, or with 0 the real amount. */
    public void setFreeSpace(String nodeId, int mebibytes) throws IOException {
        getSlowDisks().setFreeSpace(cluster.getNode(nodeId).pid(), mebibytes);
    }

    /** Delays each fsync of the node's current process. */
    public void setFsyncDelay(String nodeId, Duration delay) throws IOException {
        getSlowDisks().setDelay(cluster.getNode(nodeId).pid(), delay);
    }

    /** Waits until a count succeeds through every node. */
    public void awaitReadiness() {
        for (String nodeId : getNodeIds()) {
            if (!awaitReadinessOrExit(nodeId)) {
                throw new IllegalStateException(nodeId + " has exited; see " + cluster.getLogFile(nodeId));
            }
        }
    }

    /** Returns true once a count succeeds through the node, or false once its process has exited. */
    public boolean awaitReadinessOrExit(String nodeId) {
        try (OrthantClient direct = connectToNode(nodeId)) {
            Waits.waitUntil(
                    nodeId + " serves a count", RECOVERY_TIMEOUT, () -> !isRunning(nodeId) || direct.count("ALL") >= 0);
            return isRunning(nodeId);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Waits until every node serves, and every range has been seen with a leader and all its replicas in sync. */
    public void awaitReplication() {
        awaitReadiness();
        int replicaCount = Math.min(REPLICA_COUNT, getNodeIds().size());
        Set<String> healthyRangeIds = new HashSet<>();
        Waits.waitUntil("every range has " + replicaCount + " replicas in sync", RECOVERY_TIMEOUT, () -> {
            // While ranges keep moving, they are rarely all in sync at the same instant.
            var ranges = client.getRanges();
            ranges.stream()
                    .filter(range ->
                            range.leader() != null && range.inSyncReplicas().size() >= replicaCount)
                    .forEach(range -> healthyRangeIds.add(range.rangeId()));
            return ranges.stream().allMatch(range -> healthyRangeIds.contains(range.rangeId()));
        });
    }

    /** Kills the nodes, including paused ones. Their directories stay. */
    @Override
    public void close() throws IOException {
        client.close();
        getNodeIds().forEach(cluster::killNode);
        cluster.close();
        network.close();
    }

    public static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    private SlowDiskLibrary getSlowDisks() {
        return Objects.requireNonNull(slowDisks, "the cluster was started without withSlowDisks()");
    }

    private void sendSignal(String nodeId, String signal) throws IOException {
        ProcessHandle process = Objects.requireNonNull(cluster.findProcesses().get(nodeId), nodeId + " is not running");
        // The shell's built-in exists also where the kill program is not installed.
        Commands.runCommand("sh", "-c", "kill -s " + signal + " " + process.pid());
    }
}
