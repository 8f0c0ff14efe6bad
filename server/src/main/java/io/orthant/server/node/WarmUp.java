package io.orthant.server.node;

import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.client.ClientBuilder;
import io.orthant.client.OrthantClient;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.runtime.ThreadPriority;
import io.orthant.server.security.SecurityDirectory;
import io.orthant.server.security.SecurityOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a temporary cluster inside this process before the node serves, so that the JVM has compiled the real paths when
 * the first request arrives. Stubs would not do: compiled code is discarded when it meets a class that it has not seen.
 * See journal/warm-start.md.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** Inside the locked data directory, so that the next start removes what a killed process left. */
    private static final String DIRECTORY_NAME = ".warm-up";

    private static final String HOST = "127.0.0.1";
    private static final int NODE_COUNT = 3;

    /** Another socket can take a free port before the temporary node binds it. */
    private static final int MAX_START_ATTEMPTS = 3;

    /** 8,000 or 24,000 counts, by the {@link WarmUpSize}. */
    private static final int ROUND_COUNT = 40;

    private final Path directory;
    private final boolean isSecure;
    private final WarmUpSize size;
    private final List<Node> nodes = new ArrayList<>();
    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private final CompletableFuture<Boolean> endOfWork = new CompletableFuture<>();
    private volatile boolean isClosed;

    private WarmUp(Path directory, boolean isSecure, WarmUpSize size) {
        this.directory = directory;
        this.isSecure = isSecure;
        this.size = size;
    }

    /** Starts a fixed amount of work in the background, and abandons it after {@code timeout}. */
    static WarmUp start(Path dataDirectory, boolean isSecure, Duration timeout) throws IOException {
        Runtime runtime = Runtime.getRuntime();
        return start(
                dataDirectory,
                isSecure,
                timeout,
                WarmUpSize.selectSize(runtime.maxMemory(), runtime.availableProcessors()),
                ROUND_COUNT);
    }

    static WarmUp start(Path dataDirectory, boolean isSecure, Duration timeout, WarmUpSize size, int roundCount)
            throws IOException {
        WarmUp warmUp = new WarmUp(dataDirectory.resolve(DIRECTORY_NAME), isSecure, size);
        warmUp.deleteDirectory();
        if (timeout.isPositive()) {
            Thread.ofPlatform().name("warm-up").daemon().start(() -> warmUp.run(timeout, roundCount));
        } else {
            warmUp.result.complete(0L);
        }
        return warmUp;
    }

    /** Completes with the number of successful operations once the cluster is gone. A failure only leaves the node cold. */
    CompletableFuture<Long> getResult() {
        return result;
    }

    /** Abandons the remaining work. */
    @Override
    public void close() {
        isClosed = true;
        endOfWork.complete(false);
        result.join();
    }

    private void run(Duration timeout, int roundCount) {
        long startNanos = System.nanoTime();
        LOG.info("Warming up for at most {} s", timeout.toSeconds());
        var _ = endOfWork.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS);
        long operationCount = 0;
        try {
            // An operator would take the log lines of the temporary nodes for events of the real cluster.
            operationCount = MutedThreads.callMuted("warm-up", () -> runCluster(roundCount));
            if (endOfWork.join()) {
                ThreadPriority.deferOptimizingCompiler();
            }
            LOG.info(
                    "{} after {} ms and {} operations",
                    endOfWork.join() ? "Warmed up" : "Abandoned the warm-up",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    operationCount);
        } catch (ExecutionException | InterruptedException e) {
            LOG.warn("The warm-up failed, so the first requests will be slow: {}", e.getMessage());
        } finally {
            result.complete(operationCount);
        }
    }

    private long runCluster(int roundCount) throws IOException {
        // Otherwise dozens of threads that run slow code take the cores from the compilers that they wait for.
        ThreadPriority.minimizePriority();
        Executor threads = task -> Thread.ofPlatform().name("warm-up").daemon().start(task);
        // The evaluator's loops are many times slower until they are compiled, so its part outlasts the timeout. On one
        // core it also runs first, since the compiler would otherwise reach those loops last.
        CompletableFuture<?> evaluator = CompletableFuture.runAsync(() -> Evaluator.warmUp(() -> isClosed), threads);
        if (Runtime.getRuntime().availableProcessors() == 1) {
            CompletableFuture.anyOf(evaluator, endOfWork).join();
        }
        if (endOfWork.isDone()) {
            return 0;
        }
        try (OrthantClient client = startCluster()) {
            WarmUpTraffic traffic = new WarmUpTraffic(client, size, threads, endOfWork::isDone);
            var _ = CompletableFuture.runAsync(() -> traffic.sendRequests(NODE_COUNT, roundCount), threads)
                    .thenCompose(_ -> evaluator)
                    .handle((_, failure) ->
                            failure == null ? endOfWork.complete(true) : endOfWork.completeExceptionally(failure));
            endOfWork.join();
            return traffic.getSuccessCount();
        } finally {
            removeNodes();
        }
    }

    private OrthantClient startCluster() throws IOException {
        for (int attempt = 1; attempt < MAX_START_ATTEMPTS; attempt++) {
            try {
                return startNodes();
            } catch (IOException e) {
                removeNodes();
            }
        }
        return startNodes();
    }

    private void removeNodes() throws IOException {
        nodes.forEach(Node::close);
        nodes.clear();
        deleteDirectory();
    }

    /** The cluster has its own certificate authority, so no credential is valid in both it and the real cluster. */
    private OrthantClient startNodes() throws IOException {
        ClientBuilder client = OrthantClient.builder();
        SecurityOptions security = SecurityOptions.LOOPBACK_ONLY;
        if (isSecure) {
            SecurityDirectory.create(directory, List.of(HOST));
            security = new SecurityOptions(directory.resolve(HOST), false);
            client.trustedCertificates(directory.resolve(SecurityDirectory.CA_CERTIFICATE))
                    .token(Files.readString(directory.resolve(SecurityDirectory.ADMIN_TOKEN))
                            .strip());
        }
        List<String> addresses = findFreeAddresses(2 * NODE_COUNT);
        List<String> nodeAddresses = addresses.subList(NODE_COUNT, 2 * NODE_COUNT);
        List<String> urls = new ArrayList<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            String nodeId = "warm-up-" + index;
            nodes.add(Node.startTemporary(
                    new NodeOptions(
                            nodeId,
                            directory.resolve(nodeId),
                            null,
                            addresses.get(index),
                            null,
                            nodeAddresses.get(index),
                            null,
                            nodeAddresses,
                            "",
                            security,
                            Duration.ofDays(1),
                            null,
                            PlacementOptions.DEFAULT_RANGE_BYTES,
                            true),
                    /* usesRelays= */ index == 0));
            urls.add((isSecure ? "https://" : "http://") + addresses.get(index));
        }
        return client.urls(urls).build();
    }

    private static List<String> findFreeAddresses(int count) throws IOException {
        // The socket stays open during the recursion, so that the ports differ.
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<String> addresses = count == 1 ? new ArrayList<>() : findFreeAddresses(count - 1);
            addresses.add(HOST + ":" + socket.getLocalPort());
            return addresses;
        }
    }

    private void deleteDirectory() throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}
