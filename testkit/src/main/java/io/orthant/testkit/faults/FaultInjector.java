package io.orthant.testkit.faults;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.RangeInfo;
import io.orthant.testkit.cluster.ProxyNetwork;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects one fault at a time, mostly on the leader of a random range, and heals it. For one thread. */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    /** Longer than an election, so that the cluster moves on without the faulty node. */
    private static final int MAX_FAULT_MILLIS = 5_000;

    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    /** Time for acknowledged writes that one replica misses. */
    private static final Duration DIVERGENCE_TIME = Duration.ofMillis(2_500);

    private final TestCluster cluster;
    private final OrthantClient client;
    private final History history;
    private final AdminWorkload admin;
    private final MajorityLossProbe probe;
    private final RandomGenerator random;

    FaultInjector(TestCluster cluster, History history, AdminWorkload admin, Caller caller, long seed) {
        this.cluster = cluster;
        this.history = history;
        this.admin = admin;
        client = cluster.getClient();
        probe = new MajorityLossProbe(caller, history, client);
        random = new SplittableRandom(seed);
    }

    void injectFault(Fault fault) throws IOException {
        RangeInfo range = chooseRange();
        String faultyNode =
                Objects.requireNonNullElse(range.leader(), range.replicas().getFirst());
        List<String> peers = range.replicas().stream()
                .filter(nodeId -> !nodeId.equals(faultyNode))
                .toList();
        recordAction(fault + " on " + faultyNode + " of range " + range.rangeId() + " " + range.replicas());
        ProxyNetwork network = cluster.getNetwork();
        switch (fault) {
            case PAUSE -> {
                cluster.pauseNode(faultyNode);
                sleepRandomly();
                cluster.resumeNode(faultyNode);
            }
            case KILL -> restartNodes(List.of(faultyNode), this::sleepRandomly);
            case KILL_ALL -> restartNodes(cluster.getNodeIds(), () -> {});
            case ISOLATE -> holdCuts(() -> network.isolateNode(faultyNode, cluster.getNodeIds()));
            case ONE_WAY_CUT -> {
                boolean isOutgoing = random.nextBoolean();
                holdCuts(() -> cluster.getNodeIds()
                        .forEach(peer ->
                                network.cutLink(isOutgoing ? faultyNode : peer, isOutgoing ? peer : faultyNode)));
            }
            case RANDOM_CUTS -> holdCuts(this::cutRandomLinks);
            case SLOW_NETWORK ->
                holdCuts(() -> network.delayNode(faultyNode, Duration.ofMillis(random.nextInt(20, 500))));
            case SLOW_DISK -> {
                cluster.setFsyncDelay(faultyNode, Duration.ofMillis(random.nextInt(50, 2_000)));
                sleepRandomly();
                cluster.setFsyncDelay(faultyNode, Duration.ZERO);
            }
            case EMPTY_DISK, OLD_DISK -> restartWithStateLoss(faultyNode, peers, fault == Fault.OLD_DISK);
            case OLD_DISK_IN_PLACE -> restoreInPlace(faultyNode);
            case DAMAGED_DISK -> damageDisk(faultyNode);
            case SWAPPED_DISK -> startOnForeignDisk(faultyNode, peers.getFirst());
            case LOST_MAJORITY -> admin.runSuspended(this::loseMajority);
        }
        recordAction(fault + " healed");
        for (String nodeId : cluster.getNodeIds()) {
            if (!cluster.isRunning(nodeId)) {
                history.addViolation(nodeId + " exited by itself around " + fault);
                cluster.startNode(nodeId);
            }
        }
        cluster.awaitReadiness();
        Waits.sleep(Duration.ofMillis(random.nextInt(1_500)));
    }

    /** If {@code faultyNode} voted with what it has left, it would elect the stale peer and lose acknowledged writes. */
    private void restartWithStateLoss(String faultyNode, List<String> peers, boolean keepsOldCopy) throws IOException {
        awaitSafeToStop(faultyNode);
        Path oldCopy = keepsOldCopy ? copyDirectory(faultyNode) : null;
        cluster.getNetwork().isolateNode(peers.getFirst(), cluster.getNodeIds());
        Waits.sleep(DIVERGENCE_TIME);
        cluster.killNode(faultyNode);
        cluster.pauseNode(peers.getLast());
        Path directory = cluster.getDataDirectory(faultyNode);
        TestCluster.deleteDirectory(directory);
        if (oldCopy != null) {
            Files.move(oldCopy, directory);
        }
        cluster.startNode(faultyNode);
        cluster.getNetwork().healAll();
        Waits.sleep(Duration.ofMillis(MAX_FAULT_MILLIS));
        cluster.resumeNode(peers.getLast());
        cluster.awaitReplication();
    }

    private void restoreInPlace(String faultyNode) throws IOException {
        awaitSafeToStop(faultyNode);
        Path oldCopy = copyDirectory(faultyNode);
        Waits.sleep(DIVERGENCE_TIME);
        cluster.killNode(faultyNode);
        DataDirectories.copyContent(oldCopy, cluster.getDataDirectory(faultyNode));
        TestCluster.deleteDirectory(oldCopy);
        cluster.startNode(faultyNode);
        cluster.awaitReplication();
    }

    private void damageDisk(String faultyNode) throws IOException {
        awaitSafeToStop(faultyNode);
        cluster.killNode(faultyNode);
        recordAction("damaged " + DataDirectories.damageFiles(cluster.getDataDirectory(faultyNode), random));
        cluster.startNode(faultyNode);
        if (!cluster.awaitReadinessOrExit(faultyNode)) {
            recordAction(faultyNode + " refused its damaged directory, and restarts with an empty one");
            TestCluster.deleteDirectory(cluster.getDataDirectory(faultyNode));
            cluster.startNode(faultyNode);
        }
        cluster.awaitReplication();
    }

    private void startOnForeignDisk(String faultyNode, String owner) throws IOException {
        awaitSafeToStop(faultyNode);
        Path foreignCopy = copyDirectory(owner);
        cluster.killNode(faultyNode);
        Path directory = cluster.getDataDirectory(faultyNode);
        Path original = Files.move(directory, directory.resolveSibling(faultyNode + ".original"));
        Files.move(foreignCopy, directory);
        cluster.startNode(faultyNode);
        recordAction(faultyNode + (cluster.awaitReadinessOrExit(faultyNode) ? " runs on" : " refused")
                + " the directory of " + owner);
        cluster.killNode(faultyNode);
        TestCluster.deleteDirectory(directory);
        Files.move(original, directory);
        cluster.startNode(faultyNode);
        cluster.awaitReplication();
    }

    private void loseMajority() {
        cluster.awaitReplication();
        List<RangeInfo> ranges = client.getRanges();
        RangeInfo range = ranges.get(random.nextInt(ranges.size()));
        List<String> replicas = new ArrayList<>(range.replicas());
        Collections.shuffle(replicas, random);
        List<String> faultyNodes = replicas.subList(0, replicas.size() - replicas.size() / 2);
        List<String> liveUrls = cluster.getNodeIds().stream()
                .filter(nodeId -> !faultyNodes.contains(nodeId))
                .map(cluster::getUrl)
                .toList();
        recordAction("killing " + faultyNodes + " of range " + range.rangeId());
        restartNodes(faultyNodes, () -> probe.checkRanges(ranges, range, Set.copyOf(faultyNodes), liveUrls));
    }

    private void restartNodes(List<String> nodeIds, Runnable whileDown) {
        nodeIds.forEach(cluster::killNode);
        whileDown.run();
        nodeIds.forEach(cluster::startNode);
    }

    private void holdCuts(Runnable cut) {
        cut.run();
        sleepRandomly();
        cluster.getNetwork().healAll();
    }

    private void cutRandomLinks() {
        for (String from : cluster.getNodeIds()) {
            for (String to : cluster.getNodeIds()) {
                if (random.nextInt(3) == 0) {
                    cluster.getNetwork().cutLink(from, to);
                }
            }
        }
    }

    /** A pause makes the copy consistent, like a file system snapshot. */
    private Path copyDirectory(String nodeId) throws IOException {
        Path directory = cluster.getDataDirectory(nodeId);
        Path copy = directory.resolveSibling(nodeId + ".copy");
        cluster.pauseNode(nodeId);
        DataDirectories.copyContent(directory, copy);
        cluster.resumeNode(nodeId);
        return copy;
    }

    private void awaitSafeToStop(String nodeId) {
        Waits.waitUntil(
                nodeId + " is safe to stop",
                RECOVERY_TIMEOUT,
                () -> client.getAdmin().checkSafeToStop(nodeId).safe());
    }

    private RangeInfo chooseRange() {
        List<RangeInfo> ranges = new ArrayList<>();
        Waits.waitUntil(
                "a range with three replicas is listed",
                RECOVERY_TIMEOUT,
                () -> ranges.addAll(client.getRanges().stream()
                        .filter(range -> range.replicas().size() >= 3)
                        .toList()));
        return ranges.get(random.nextInt(ranges.size()));
    }

    private void sleepRandomly() {
        Waits.sleep(Duration.ofMillis(random.nextInt(200, MAX_FAULT_MILLIS)));
    }

    private void recordAction(String description) {
        LOG.info("{}", description);
        history.addEvent(new Event.Action(System.nanoTime(), description));
    }
}
