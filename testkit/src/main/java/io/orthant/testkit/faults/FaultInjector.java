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
        String victim =
                Objects.requireNonNullElse(range.leader(), range.replicas().getFirst());
        List<String> peers = range.replicas().stream()
                .filter(nodeId -> !nodeId.equals(victim))
                .toList();
        recordAction(fault + " on " + victim + " of range " + range.rangeId() + " " + range.replicas());
        ProxyNetwork network = cluster.getNetwork();
        switch (fault) {
            case PAUSE -> {
                cluster.pauseNode(victim);
                sleepRandomly();
                cluster.resumeNode(victim);
            }
            case KILL -> restartNodes(List.of(victim), this::sleepRandomly);
            case KILL_ALL -> restartNodes(cluster.getNodeIds(), () -> {});
            case ISOLATE -> holdCuts(() -> network.isolateNode(victim, cluster.getNodeIds()));
            case ONE_WAY_CUT -> {
                boolean isOutgoing = random.nextBoolean();
                holdCuts(() -> cluster.getNodeIds()
                        .forEach(peer -> network.cutLink(isOutgoing ? victim : peer, isOutgoing ? peer : victim)));
            }
            case RANDOM_CUTS -> holdCuts(this::cutRandomLinks);
            case SLOW_NETWORK -> holdCuts(() -> network.delayNode(victim, Duration.ofMillis(random.nextInt(20, 500))));
            case SLOW_DISK -> {
                cluster.setFsyncDelay(victim, Duration.ofMillis(random.nextInt(50, 2_000)));
                sleepRandomly();
                cluster.setFsyncDelay(victim, Duration.ZERO);
            }
            case EMPTY_DISK, OLD_DISK -> restartWithAmnesia(victim, peers, fault == Fault.OLD_DISK);
            case OLD_DISK_IN_PLACE -> restoreInPlace(victim);
            case DAMAGED_DISK -> damageDisk(victim);
            case SWAPPED_DISK -> startOnForeignDisk(victim, peers.getFirst());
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

    /** If the victim voted with what it has left, it would elect the stale peer and lose acknowledged writes. */
    private void restartWithAmnesia(String victim, List<String> peers, boolean keepsOldCopy) throws IOException {
        awaitSafeToStop(victim);
        Path oldCopy = keepsOldCopy ? copyDirectory(victim) : null;
        cluster.getNetwork().isolateNode(peers.getFirst(), cluster.getNodeIds());
        Waits.sleep(DIVERGENCE_TIME);
        cluster.killNode(victim);
        cluster.pauseNode(peers.getLast());
        Path directory = cluster.getDataDirectory(victim);
        TestCluster.deleteDirectory(directory);
        if (oldCopy != null) {
            Files.move(oldCopy, directory);
        }
        cluster.startNode(victim);
        cluster.getNetwork().healAll();
        Waits.sleep(Duration.ofMillis(MAX_FAULT_MILLIS));
        cluster.resumeNode(peers.getLast());
        cluster.awaitReplication();
    }

    private void restoreInPlace(String victim) throws IOException {
        awaitSafeToStop(victim);
        Path oldCopy = copyDirectory(victim);
        Waits.sleep(DIVERGENCE_TIME);
        cluster.killNode(victim);
        DataDirectories.copyContent(oldCopy, cluster.getDataDirectory(victim));
        TestCluster.deleteDirectory(oldCopy);
        cluster.startNode(victim);
        cluster.awaitReplication();
    }

    private void damageDisk(String victim) throws IOException {
        awaitSafeToStop(victim);
        cluster.killNode(victim);
        recordAction("damaged " + DataDirectories.damageFiles(cluster.getDataDirectory(victim), random));
        cluster.startNode(victim);
        if (!cluster.awaitReadinessOrExit(victim)) {
            recordAction(victim + " refused its damaged directory, and restarts with an empty one");
            TestCluster.deleteDirectory(cluster.getDataDirectory(victim));
            cluster.startNode(victim);
        }
        cluster.awaitReplication();
    }

    private void startOnForeignDisk(String victim, String owner) throws IOException {
        awaitSafeToStop(victim);
        Path foreignCopy = copyDirectory(owner);
        cluster.killNode(victim);
        Path directory = cluster.getDataDirectory(victim);
        Path original = Files.move(directory, directory.resolveSibling(victim + ".original"));
        Files.move(foreignCopy, directory);
        cluster.startNode(victim);
        recordAction(victim + (cluster.awaitReadinessOrExit(victim) ? " runs on" : " refused") + " the directory of "
                + owner);
        cluster.killNode(victim);
        TestCluster.deleteDirectory(directory);
        Files.move(original, directory);
        cluster.startNode(victim);
        cluster.awaitReplication();
    }

    private void loseMajority() {
        cluster.awaitReplication();
        List<RangeInfo> ranges = client.getRanges();
        RangeInfo range = ranges.get(random.nextInt(ranges.size()));
        List<String> replicas = new ArrayList<>(range.replicas());
        Collections.shuffle(replicas, random);
        List<String> victims = replicas.subList(0, replicas.size() - replicas.size() / 2);
        List<String> liveUrls = cluster.getNodeIds().stream()
                .filter(nodeId -> !victims.contains(nodeId))
                .map(cluster::getUrl)
                .toList();
        recordAction("killing " + victims + " of range " + range.rangeId());
        restartNodes(victims, () -> probe.checkRanges(ranges, range, Set.copyOf(victims), liveUrls));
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
