package io.orthant.testkit.simulator;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.node.NodeCore;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The operator's {@code orthant recover}, under load and with crashes at its steps. After a lossless recovery the reference model
 * goes on. A lossy one must keep all that a participant knew to be committed. The excluded nodes then return beside checked
 * clients: they must exit, and rejoin with an empty disk.
 */
final class RecoveryRun {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(15);
    private static final Pattern EMPTY_RANGES_ADVICE = Pattern.compile("--allow-empty-ranges ([0-9,]+)");

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final FaultInjector faults;
    private final CheckedLoad load;
    private final RunStatistics statistics;
    private final RandomGenerator random;
    private final boolean hasCopiedDisk;
    private final List<SimulatedNode> excludedNodes = new ArrayList<>();

    /** The excluded nodes whose cluster ID the participants have had, and so know to be superseded. */
    private final List<SimulatedNode> supersededNodes = new ArrayList<>();

    private int @Nullable [] minCounterValues;
    private Set<Long> emptyRangeIds = Set.of();
    private boolean mayHaveCommitted;
    private boolean hasOtherCluster;
    private long clusterId;

    /** Clients and excluded nodes may still have any of these. */
    private final Set<Long> previousClusterIds = new TreeSet<>();

    RecoveryRun(
            SimulatedCluster cluster,
            FaultInjector faults,
            CheckedLoad load,
            RunStatistics statistics,
            boolean hasCopiedDisk) {
        this.hasCopiedDisk = hasCopiedDisk;
        this.cluster = cluster;
        this.faults = faults;
        this.load = load;
        this.statistics = statistics;
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
    }

    /** All faults must have ended, and no participant may reach {@code lostNodes}. */
    void recoverCluster(List<SimulatedNode> lostNodes, boolean isLossless) {
        supersededNodes.addAll(lostNodes);
        runRecovery(lostNodes, isLossless);
    }

    /** Like {@link #recoverCluster}, for {@code lostNodes} with a cluster ID that no participant knows. They are never told to exit. */
    void recoverBesideOtherCluster(List<SimulatedNode> lostNodes) {
        hasOtherCluster = true;
        runRecovery(lostNodes, false);
    }

    /** Runs only the command. {@code lostNode} must be disabled, and stays an extra machine. */
    void excludeLosslessly(SimulatedNode lostNode) {
        statistics.incrementCounter("recoveries: lossless");
        excludeNode(lostNode);
        runCommandUntilSuccess(true);
        waitUntilInstalled();
    }

    private void runRecovery(List<SimulatedNode> lostNodes, boolean isLossless) {
        statistics.incrementCounter(isLossless ? "recoveries: lossless" : "recoveries: lossy");
        lostNodes.forEach(this::excludeNode);
        runCommandUntilSuccess(isLossless);
        if (load.allowsLoss() && cluster.getNodes().size() > 1 && random.nextInt(6) == 0) {
            simulation.runFor(Duration.ofNanos(random.nextLong(2_000_000_000L >> random.nextInt(12))));
            SimulatedNode failedNode = cluster.drawNode(random);
            simulation.trace(() -> failedNode + " fails for good after the commit of the recovery");
            statistics.incrementCounter("recoveries: second, without a participant of the first");
            failedNode.disable();
            excludeNode(failedNode);
            runCommandUntilSuccess(false);
        }
        if (random.nextInt(4) == 0 && !hasOtherCluster) {
            startExcludedNodes();
        }
        waitUntilInstalled();
        if (minCounterValues != null) {
            checkCounter(minCounterValues);
            // Excluded nodes with a majority may serve their own history to a client that enters through them.
            cluster.getExtraNodes().clear();
            load.restartAfterLoss();
        }
        rejoinExcludedNodes();
        load.waitUntilRecovered();
    }

    private void waitUntilInstalled() {
        waitForParticipants(core -> core.getView().getClusterId() == clusterId, "does not install the plan");
        load.waitUntilRecovered();
        waitForParticipants(
                core -> core.getView().getPreviousClusterIds().containsAll(previousClusterIds),
                "lacks one of the previous cluster IDs " + previousClusterIds);
    }

    private void waitForParticipants(Predicate<NodeCore> condition, String defect) {
        cluster.waitUntilNoDefect(
                () -> cluster.getNodes().stream().allMatch(node -> node.isRunning() && condition.test(node.findCore()))
                        ? null
                        : "a participant " + defect,
                TIMEOUT);
    }

    private void excludeNode(SimulatedNode node) {
        cluster.removeMember(node);
        excludedNodes.add(node);
    }

    private void runCommandUntilSuccess(boolean isLossless) {
        waitForParticipants(core -> core.getReplicas().isStarted(), "does not start");
        for (SimulatedNode node : cluster.getNodes()) {
            previousClusterIds.addAll(node.findCore().getView().getPreviousClusterIds());
            previousClusterIds.add(node.findCore().getView().getClusterId());
        }
        previousClusterIds.remove(0L);
        if (!isLossless) {
            load.prepareForLoss();
            minCounterValues = readCounterValues();
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            faults.injectFaultAtMessage(
                    RecoveryPlan.class.getPackage(),
                    random.nextInt(7 * cluster.getNodes().size() + 12 * excludedNodes.size()));
            OrthantException error = sendCommand(isLossless);
            runForUpTo(2000);
            faults.stop();
            if (error == null) {
                return;
            }
            statistics.incrementCounter("recoveries: interrupted commands");
        }
        cluster.waitUntilNoDefect(
                () -> {
                    OrthantException error = sendCommand(isLossless);
                    return error == null ? null : "the recovery fails: " + error.getMessage();
                },
                TIMEOUT);
    }

    /** If the command may lose writes, a repetition allows the empty ranges that its error has named. */
    private @Nullable OrthantException sendCommand(boolean isLossless) {
        Set<String> excludedNodeIds = new TreeSet<>();
        excludedNodes.forEach(node -> excludedNodeIds.add(node.getNodeId()));
        RecoveryOptions options = new RecoveryOptions(excludedNodeIds, emptyRangeIds, true, COMMAND_TIMEOUT);
        CompletableFuture<@Nullable OrthantException> reply = new CompletableFuture<>();
        SimulatedNode coordinator = cluster.drawNode(random);
        NodeCore coordinatorCore = coordinator.findCore();
        coordinator.<RecoveryPlan>sendRequest(
                options, COMMAND_TIMEOUT, core -> core.getRecovery().recover(options), (plan, error) -> {
                    if (error == null) {
                        recordPlan(plan);
                    }
                    reply.complete(error);
                });
        simulation.waitUntil(() -> reply.isDone() || coordinator.findCore() != coordinatorCore, TIMEOUT);
        // The operator repeats the command soon after its connection has broken.
        simulation.runUntil(reply::isDone, Duration.ofSeconds(1));
        OrthantException error = reply.getNow(new OrthantException(ErrorCode.TRANSPORT, "no reply"));
        mayHaveCommitted |= error == null || error.getCode() == ErrorCode.TRANSPORT;
        Matcher advice = EMPTY_RANGES_ADVICE.matcher(error == null ? "" : error.getMessage());
        if (!isLossless && advice.find()) {
            statistics.incrementCounter("recoveries: commands that needed empty ranges");
            emptyRangeIds = Arrays.stream(advice.group(1).split(",", -1))
                    .map(Long::valueOf)
                    .collect(Collectors.toCollection(TreeSet::new));
        }
        return error;
    }

    /** The first plan's complete ranges must have every acknowledged write, unless a disk is a copy. */
    private void recordPlan(RecoveryPlan plan) {
        clusterId = plan.clusterId();
        if (minCounterValues == null || hasCopiedDisk || mayHaveCommitted) {
            return;
        }
        for (RangePlan range : plan.ranges()) {
            for (int chunk = 0; chunk < Users.CHUNK_COUNT; chunk++) {
                if (range.isComplete() && range.descriptor().interval().contains(Users.getChunkFirstId(chunk))) {
                    minCounterValues[chunk] =
                            Math.max(minCounterValues[chunk], load.getCounter().getAcknowledgedValue());
                }
            }
        }
    }

    /** Returns, by chunk, the highest value that a participant has applied. */
    private int[] readCounterValues() {
        // A crash of a participant loses what it has applied but not yet stored.
        simulation.waitUntil(() -> cluster.getNodes().stream().allMatch(RecoveryRun::hasStoredAppliedEntries), TIMEOUT);
        NavigableMap<Long, RangeDescriptor> descriptors = cluster.collectDescriptors();
        int[] values = new int[Users.CHUNK_COUNT];
        for (SimulatedNode node : cluster.getNodes()) {
            for (int chunk = 0; chunk < values.length; chunk++) {
                long firstId = Users.getChunkFirstId(chunk);
                LocalReplica replica = node.findCore().getReplicas().findReplicaContaining(firstId);
                // A removed replica may be deleted before the freeze.
                if (replica != null
                        && descriptors.values().stream()
                                .filter(range -> range.interval().contains(firstId))
                                .allMatch(range -> range.configuration().hasVoter(ReplicaLogs.getReplicaId(replica)))) {
                    values[chunk] = Math.max(values[chunk], load.getCounter().readValue(replica, chunk));
                }
            }
        }
        return values;
    }

    private static boolean hasStoredAppliedEntries(SimulatedNode node) {
        return node.isRunning()
                && node.findCore().getReplicas().isStarted()
                && node.getReplicas().stream()
                        .allMatch(replica ->
                                !ReplicaLogs.isLoading(replica) && ReplicaLogs.hasStoredAppliedEntries(replica));
    }

    private void checkCounter(int[] minValues) {
        int[] values = CounterTags.queryValues(cluster, random);
        for (int chunk = 0; chunk < values.length; chunk++) {
            if (values[chunk] < minValues[chunk]) {
                throw new Violation(
                        Violation.Check.RECOVERY,
                        "the chunks have the writes " + Arrays.toString(values) + ", and must have at least "
                                + Arrays.toString(minValues) + cluster.describeReplicas());
            }
        }
        if (Arrays.stream(values).min().orElseThrow() < load.getCounter().getAcknowledgedValue()) {
            statistics.incrementCounter("recoveries: lost an acknowledged write");
        }
    }

    private void startExcludedNodes() {
        simulation.trace(() -> "the excluded nodes " + excludedNodes + " return");
        simulation.getNetwork().setRouter(null);
        excludedNodes.forEach(SimulatedNode::enable);
    }

    /** Half of the time, the excluded machines return only after new ones have taken their node IDs. */
    private void rejoinExcludedNodes() {
        if (excludedNodes.isEmpty()) {
            return;
        }
        if (hasOtherCluster) {
            startExcludedNodes();
            runForUpTo(6000);
            excludedNodes.forEach(SimulatedNode::disable);
            startReplacements();
            return;
        }
        boolean replacesFirst = random.nextBoolean();
        if (replacesFirst) {
            excludedNodes.forEach(SimulatedNode::disable);
            startReplacements();
            runForUpTo(3000);
        }
        startExcludedNodes();
        if (replacesFirst) {
            List<SimulatedNode> allNodes = new ArrayList<>(cluster.getNodes());
            allNodes.addAll(excludedNodes);
            simulation.getNetwork().setRouter(MachineRouters.createRandomChoice(allNodes, random));
            runForUpTo(4000);
        } else {
            // The second time shows that a restart does not bring them back.
            for (int count = 0; count < 2; count++) {
                supersededNodes.forEach(SimulatedNode::start);
                cluster.waitUntilNoDefect(
                        () -> supersededNodes.stream().anyMatch(this::mustExit)
                                ? "one of the excluded nodes " + supersededNodes + " still runs"
                                : null,
                        TIMEOUT);
            }
            statistics.addToCounter("recoveries: excluded nodes that exited", supersededNodes.size());
            startReplacements();
        }
        excludedNodes.forEach(SimulatedNode::disable);
        cluster.getExtraNodes().clear();
        simulation.getNetwork().setRouter(null);
    }

    /** No participant dials an excluded node, so one that has no replica and knows the address of no participant goes on running. */
    private boolean mustExit(SimulatedNode node) {
        return node.isRunning()
                && (!node.findCore().getReplicas().isStarted()
                        || !node.getReplicas().isEmpty()
                        || cluster.getNodes().stream()
                                .anyMatch(member -> node.findCore().getView().findNode(member.getNodeId()) != null
                                        || node.getSeedAddresses()
                                                .contains(member.getMachine().getAddress())));
    }

    private void startReplacements() {
        List<String> seedAddresses = cluster.getNodes().stream()
                .map(node -> node.getMachine().getAddress())
                .toList();
        simulation.getNetwork().setRouter(null);
        for (SimulatedNode node : excludedNodes) {
            SimulatedNode replacement = node.createDuplicate(seedAddresses);
            load.getTokens().recordJoin(replacement);
            cluster.setMember(replacement);
            replacement.start();
        }
    }

    private void runForUpTo(long millis) {
        simulation.runFor(Duration.ofMillis(random.nextLong(millis)));
    }
}
