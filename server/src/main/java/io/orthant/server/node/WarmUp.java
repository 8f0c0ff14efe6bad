package io.orthant.server.node;

import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.client.ClientBuilder;
import io.orthant.client.OrthantClient;
import io.orthant.server.placement.PlacementOptions;
import io.orthant.server.security.SecurityDirectory;
import io.orthant.server.security.SecurityOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a temporary cluster inside this process before the node listens, so that the JVM has compiled the real paths when
 * the first request arrives. Stubs would not do: compiled code is discarded when it meets a class that it has not seen.
 * See journal/warm-start.md.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** Inside the locked data directory, so that the next start removes what a killed process left. */
    private static final String DIRECTORY_NAME = ".warm-up";

    private static final String HOST = "127.0.0.1";
    private static final int NODE_COUNT = 3;

    private final Path directory;
    private final List<Node> nodes = new ArrayList<>();

    private WarmUp(Path directory) {
        this.directory = directory;
    }

    /** Returns after about {@code duration}. A failure only leaves the node cold. */
    static void run(Path dataDirectory, boolean isSecure, Duration duration) throws IOException {
        run(dataDirectory, isSecure, duration, Integer.MAX_VALUE);
    }

    /** Ends earlier if each operation has run {@code maxRoundCount} times, and returns how many succeeded in total. */
    static long run(Path dataDirectory, boolean isSecure, Duration duration, int maxRoundCount) throws IOException {
        WarmUp warmUp = new WarmUp(dataDirectory.resolve(DIRECTORY_NAME));
        warmUp.deleteDirectory();
        if (!duration.isPositive()) {
            return 0;
        }
        LOG.info("Warming up for {} ms", duration.toMillis());
        try {
            long requestCount = warmUp.runCluster(isSecure, System.nanoTime() + duration.toNanos(), maxRoundCount);
            LOG.info("Warmed up with {} requests", requestCount);
            return requestCount;
        } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
            LOG.warn("The warm-up failed, so the first requests will be slow: {}", e.toString());
            return 0;
        } finally {
            warmUp.deleteDirectory();
        }
    }

    private long runCluster(boolean isSecure, long deadlineNanos, int maxRoundCount)
            throws IOException, ExecutionException, InterruptedException {
        // An operator would take the log lines of the temporary nodes for events of the real cluster.
        PrintStream log = System.err;
        System.setErr(new PrintStream(OutputStream.nullOutputStream()));
        Thread.ofPlatform().name("warm-up-evaluator").daemon().start(Evaluator::warmUp);
        try (OrthantClient client = startNodes(isSecure)) {
            WarmUpTraffic traffic = new WarmUpTraffic(client, deadlineNanos, maxRoundCount);
            FutureTask<Boolean> task = new FutureTask<>(() -> traffic.sendRequests(NODE_COUNT), true);
            Thread.ofPlatform().name("warm-up").daemon().start(task);
            try {
                task.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                // Closing the client ends the requests in progress.
            }
            return traffic.getSuccessCount();
        } finally {
            nodes.forEach(Node::close);
            System.setErr(log);
        }
    }

    /** The cluster has its own certificate authority, so no credential is valid in both it and the real cluster. */
    private OrthantClient startNodes(boolean isSecure) throws IOException {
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
            nodes.add(Node.startTemporary(new NodeOptions(
                    nodeId,
                    directory.resolve(nodeId),
                    addresses.get(index),
                    null,
                    nodeAddresses.get(index),
                    null,
                    nodeAddresses,
                    "",
                    security,
                    Duration.ofDays(1),
                    null,
                    false,
                    PlacementOptions.DEFAULT_RANGE_BYTES,
                    true)));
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
