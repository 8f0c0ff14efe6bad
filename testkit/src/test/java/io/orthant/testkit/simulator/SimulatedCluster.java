package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.IdType;
import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.server.node.NodeCore;
import io.orthant.server.node.WireFormat;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReplicaStatus;
import io.orthant.server.security.TokenRegistry;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of one simulation, and a view of all their replicas. */
final class SimulatedCluster {
    record Settings(int nodeCount, long heapBytes, long rangeBytes, boolean isPlacementAutomatic, boolean usesRelays) {
        static Settings ofManualPlacement(int nodeCount, long heapBytes) {
            return new Settings(nodeCount, heapBytes, PlacementOptions.DEFAULT_RANGE_BYTES, false, false);
        }
    }

    static final String BOOTSTRAP_TOKEN = "bootstrap-token";

    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
    private static final int MAX_LOG_FILE_COUNT = 8;

    /** A base file and eight delta files (docs/segments.md). */
    private static final int MAX_FILES_PER_REPLICA = 9;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The timeout of {@code init} starts only after the node has asked its seeds for an existing cluster. */
    private static final Duration SEED_CHECK_ALLOWANCE = Duration.ofSeconds(10);

    private final Simulation simulation;
    private final Map<String, SimulatedNode> nodesById = new HashMap<>();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedNode> spareNodes = new ArrayList<>();

    /** The machines that may run beside {@link #nodes}: clones, predecessors and excluded nodes. */
    private final List<SimulatedNode> extraNodes = new ArrayList<>();

    private final ReplicaInvariants invariants = new ReplicaInvariants();
    private final List<Consumer<SimulatedNode>> startListeners = new ArrayList<>(List.of(invariants::watchNode));

    SimulatedCluster(long seed, Settings settings) {
        this(seed, settings, _ -> "");
    }

    SimulatedCluster(long seed, Settings settings, IntFunction<String> zoneOfIndex) {
        this(seed, settings, zoneOfIndex, settings.nodeCount);
    }

    /** The nodes after the first {@code founderCount} are no part of the cluster until {@link #addNode} starts them. */
    SimulatedCluster(long seed, Settings settings, IntFunction<String> zoneOfIndex, int founderCount) {
        simulation = new Simulation(seed, WireFormat.CODEC);
        simulation.getNetwork().requireJoin();
        List<SimulatedMachine> machines = IntStream.rangeClosed(1, settings.nodeCount)
                .mapToObj(number -> simulation.addMachine("n" + number))
                .toList();
        List<String> seedAddresses = machines.stream()
                .limit(Math.min(3, founderCount))
                .map(SimulatedMachine::getAddress)
                .toList();
        for (SimulatedMachine machine : machines) {
            PlacementOptions placement = new PlacementOptions(
                    machine.getAddress(),
                    "http://" + machine.getNodeId(),
                    zoneOfIndex.apply(nodesById.size()),
                    seedAddresses,
                    settings.rangeBytes,
                    settings.isPlacementAutomatic);
            SimulatedNode node = new SimulatedNode(
                    simulation,
                    machine,
                    new NodeCore.Options(placement, settings.usesRelays, TokenRegistry.hashToken(BOOTSTRAP_TOKEN)),
                    settings.heapBytes,
                    started -> startListeners.forEach(listener -> listener.accept(started)));
            (nodes.size() < founderCount ? nodes : spareNodes).add(node);
            nodesById.put(node.getNodeId(), node);
        }
    }

    Simulation getSimulation() {
        return simulation;
    }

    void addStartListener(Consumer<SimulatedNode> listener) {
        startListeners.add(listener);
    }

    List<SimulatedNode> getNodes() {
        return nodes;
    }

    SimulatedNode getNode(String nodeId) {
        return nodesById.get(nodeId);
    }

    SimulatedNode drawNode(RandomGenerator random) {
        return nodes.get(random.nextInt(nodes.size()));
    }

    List<SimulatedNode> getExtraNodes() {
        return extraNodes;
    }

    /** Returns the members, and then the extra machines. */
    List<SimulatedNode> listAllNodes() {
        return Stream.concat(nodes.stream(), extraNodes.stream()).toList();
    }

    /** Draws a member or an extra machine. */
    SimulatedNode drawAnyNode(RandomGenerator random) {
        int index = random.nextInt(nodes.size() + extraNodes.size());
        return index < nodes.size() ? nodes.get(index) : extraNodes.get(index - nodes.size());
    }

    /** Makes {@code node} the member with its node ID. An earlier member with that ID becomes an extra machine. */
    void setMember(SimulatedNode node) {
        SimulatedNode previous = nodesById.put(node.getNodeId(), node);
        if (nodes.contains(previous)) {
            extraNodes.add(previous);
            nodes.set(nodes.indexOf(previous), node);
        } else {
            nodes.add(node);
        }
        extraNodes.remove(node);
        simulation.getNetwork().setDefaultMachine(node.getMachine());
    }

    /** Makes a member an extra machine, so that the cluster counts as recovered without it. */
    void removeMember(SimulatedNode node) {
        nodes.remove(node);
        extraNodes.add(node);
    }

    boolean hasSpareNode() {
        return !spareNodes.isEmpty();
    }

    /** Starts the next spare node, which joins through its seeds. */
    SimulatedNode addNode() {
        SimulatedNode node = spareNodes.removeFirst();
        nodes.add(node);
        node.start();
        return node;
    }

    /** Heals all links, and then cuts those between {@code side} and the other nodes. */
    void separateNodes(List<SimulatedNode> side) {
        simulation.getNetwork().healLinks();
        for (SimulatedNode inside : side) {
            for (SimulatedNode outside : nodes) {
                if (!side.contains(outside)) {
                    simulation.getNetwork().cutLink(inside.getNodeId(), outside.getNodeId());
                    simulation.getNetwork().cutLink(outside.getNodeId(), inside.getNodeId());
                }
            }
        }
    }

    /** See {@link ReplicaInvariants#clearHistory}. */
    void clearReplicaHistory() {
        invariants.clearHistory();
    }

    /** Starts all nodes and founds the cluster. */
    void initialize() {
        initialize(IdType.INTEGER);
    }

    void initialize(IdType idType) {
        nodes.forEach(SimulatedNode::start);
        simulation.runFor(POLL_INTERVAL);
        simulation.awaitResult(requestInitialization(idType, RECOVERY_TIMEOUT));
        waitUntilRecovered();
    }

    /** Sends {@code init} to the first node; the future completes with any reply. */
    CompletableFuture<Void> requestInitialization(Duration timeout) {
        return requestInitialization(IdType.INTEGER, timeout);
    }

    private CompletableFuture<Void> requestInitialization(IdType idType, Duration timeout) {
        CompletableFuture<Void> reply = new CompletableFuture<>();
        nodes.getFirst()
                .sendRequest(
                        "init",
                        timeout.plus(SEED_CHECK_ALLOWANCE),
                        core -> core.getAdmin().initialize(nodes.size(), idType, timeout),
                        (_, _) -> reply.complete(null));
        return reply;
    }

    void checkReplicas() {
        listAllNodes().forEach(invariants::checkNode);
    }

    /** Returns the node that leads the range in the highest term, or null. */
    @Nullable
    SimulatedNode findLeader(long rangeId) {
        return nodes.stream()
                .filter(node -> node.findReplica(rangeId) != null
                        && node.findReplica(rangeId).isLeader())
                .max(Comparator.comparingLong(
                        node -> node.findReplica(rangeId).getStatus().term()))
                .orElse(null);
    }

    /** Returns the newest descriptor that any process has of each range, by range ID; the system range is first. */
    NavigableMap<Long, RangeDescriptor> collectDescriptors() {
        NavigableMap<Long, RangeDescriptor> descriptors = new TreeMap<>();
        for (SimulatedNode node : nodes) {
            for (LocalReplica replica : node.getReplicas()) {
                descriptors.merge(
                        replica.getDescriptor().getRangeId(),
                        replica.getDescriptor(),
                        (first, second) -> first.getGeneration() >= second.getGeneration() ? first : second);
            }
        }
        return descriptors;
    }

    void waitUntilRecovered() {
        waitUntilNoDefect(this::findDefect, RECOVERY_TIMEOUT);
    }

    /** Sends {@code request} to random members until it succeeds. Its own timeout must be {@link #REQUEST_TIMEOUT}. */
    <T> T repeatUntilSuccess(
            String description, RandomGenerator random, Function<NodeCore, CompletableFuture<? extends T>> request) {
        CompletableFuture<T> result = new CompletableFuture<>();
        waitUntilNoDefect(
                () -> {
                    CompletableFuture<@Nullable String> failure = new CompletableFuture<>();
                    drawNode(random).<T>sendRequest(description, REQUEST_TIMEOUT, request, (value, error) -> {
                        if (error == null) {
                            result.complete(value);
                        }
                        failure.complete(error == null ? null : description + " fails: " + error.getMessage());
                    });
                    return simulation.awaitResult(failure);
                },
                RECOVERY_TIMEOUT);
        return result.join();
    }

    /** Polls {@code defectFinder} until it returns null. */
    void waitUntilNoDefect(Supplier<@Nullable String> defectFinder, Duration timeout) {
        long deadline = simulation.getNanoTime() + timeout.toNanos();
        for (String defect = defectFinder.get(); defect != null; defect = defectFinder.get()) {
            if (simulation.getNanoTime() > deadline) {
                throw new Violation(Violation.Check.LIVENESS, defect + " after " + timeout + describeReplicas());
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }

    /** Returns null if all nodes are ready, and no range has a {@link #findRangeDefect() defect}. */
    @Nullable
    String findDefect() {
        for (SimulatedNode node : nodes) {
            if (!node.isRunning()
                    || !node.findCore().getView().isReady()
                    || !node.findCore().getReplicas().isStarted()) {
                return "node " + node + " is not ready";
            }
        }
        return findRangeDefect();
    }

    /** Returns null if the ranges tile the ID space, and each has a leader and three settled voters that are in sync. */
    @Nullable
    String findRangeDefect() {
        NavigableMap<Long, RangeDescriptor> descriptors = collectDescriptors();
        if (!descriptors.containsKey(RangeDescriptor.SYSTEM_RANGE_ID)) {
            return "the system range has no replica";
        }
        long nextId = 0;
        for (RangeDescriptor descriptor : descriptors.values()) {
            if (descriptor.interval().firstId() != nextId) {
                return "the ranges do not tile at ID " + nextId;
            }
            nextId = descriptor.interval().lastId() + 1;
            String defect = findRangeDefect(descriptor);
            if (defect != null) {
                return "range " + descriptor.getRangeId() + " " + defect;
            }
        }
        return nextId == Long.MIN_VALUE ? null : "no range starts at ID " + nextId;
    }

    /** Returns null if no node keeps a removed replica, a staged tag, a segment file of no replica, or too many files (I8). */
    @Nullable
    String findLeak() {
        NavigableMap<Long, RangeDescriptor> descriptors = collectDescriptors();
        for (SimulatedNode node : nodes) {
            for (LocalReplica replica : node.getReplicas()) {
                long rangeId = replica.getDescriptor().getRangeId();
                if (descriptors.get(rangeId).configuration().findMember(node.getNodeId()) == null) {
                    return "node " + node + " keeps a removed replica of range " + rangeId;
                }
                if (!replica.getView().tagVersions().staged().isEmpty()) {
                    return "node " + node + " keeps a staged tag in range " + rangeId;
                }
            }
            String fileLeak = findFileLeak(node);
            if (fileLeak != null) {
                return "node " + node + " keeps " + fileLeak;
            }
        }
        return null;
    }

    private static @Nullable String findFileLeak(SimulatedNode node) {
        List<String> unusedNames = new ArrayList<>(listFiles(node, "segment-"));
        for (LocalReplica replica : node.getReplicas()) {
            List<String> usedNames = ReplicaLogs.listSegmentNames(replica);
            if (usedNames.size() > MAX_FILES_PER_REPLICA) {
                return "too many files for one replica: " + usedNames;
            }
            unusedNames.removeAll(usedNames);
        }
        if (!unusedNames.isEmpty()) {
            return "the unused files " + unusedNames;
        }
        List<String> logNames = listFiles(node, "wal-");
        return logNames.size() > MAX_LOG_FILE_COUNT ? "the log files " + logNames : null;
    }

    private static List<String> listFiles(SimulatedNode node, String prefix) {
        return node.getMachine().getDisk().listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    private @Nullable String findRangeDefect(RangeDescriptor descriptor) {
        long rangeId = descriptor.getRangeId();
        SimulatedNode leader = findLeader(rangeId);
        if (leader == null) {
            return "has no leader";
        }
        List<Member> voters = descriptor.configuration().getVoters();
        if (voters.size() != Math.min(3, nodes.size())) {
            return "has " + voters.size() + " voters";
        }
        ReplicaStatus status = leader.findReplica(rangeId).getStatus();
        for (Member voter : voters) {
            LocalReplica replica = getNode(voter.nodeId()).findReplica(rangeId);
            if (replica == null
                    || !voter.isSettled()
                    || !voter.identity().equals(ReplicaLogs.getIdentity(replica))
                    || replica.attest() == null
                    || replica.attest().term() != status.term()
                    || !replica.getDescriptor().equals(descriptor)
                    || !status.inSyncNodeIds().contains(voter.nodeId())) {
                return "is not in sync on " + voter.nodeId();
            }
        }
        return null;
    }

    String describeReplicas() {
        StringBuilder text = new StringBuilder();
        for (long rangeId : collectDescriptors().keySet()) {
            for (SimulatedNode node : listAllNodes()) {
                LocalReplica replica = node.findReplica(rangeId);
                if (replica != null) {
                    text.append("\n  ").append(describeReplica(node, replica));
                }
            }
        }
        return text.toString();
    }

    private static String describeReplica(SimulatedNode node, LocalReplica replica) {
        ReplicaStatus status = replica.getStatus();
        Configuration configuration = ReplicaLogs.getLatestConfiguration(replica);
        return String.format(
                Locale.ROOT,
                "range %d..%d on %s#%d as %s%s: term %d leader %s applied %d logged %d/%d generation %d %s",
                status.descriptor().getRangeId(),
                status.descriptor().interval().lastId() >> IdInterval.CHUNK_BITS,
                node,
                ReplicaLogs.getReplicaId(replica),
                abbreviateIdentity(ReplicaLogs.getIdentity(replica)),
                ReplicaLogs.isPreSplit(replica) ? " pre-split" : "",
                status.term(),
                status.leaderNodeId(),
                status.appliedIndex(),
                ReplicaLogs.getLastIndex(replica),
                ReplicaLogs.getLastTerm(replica),
                configuration.generation(),
                configuration.members().stream()
                        .map(member -> member.nodeId() + "#" + member.replicaId() + " "
                                + abbreviateIdentity(member.identity())
                                + (member.isSettled() ? "" : " " + member.status()))
                        .toList());
    }

    private static String abbreviateIdentity(Identity identity) {
        return identity.storeId() % 1000 + "/" + identity.incarnationId() % 1000;
    }
}
