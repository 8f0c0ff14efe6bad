package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.raft.Member;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.PlacementMessages;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.replica.ReplicaHost;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.Write;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real placement and replica code on simulated machines, named n0, n1 and so on. Node n0 is the default seed. */
public final class PlacementCluster {
    public static final Duration TIMEOUT = Duration.ofSeconds(100);
    static final long CHUNK = 1 << IdInterval.CHUNK_BITS;

    private static final RecordCodec CODEC =
            RecordCodec.createExtensible(Stream.concat(PlacementMessages.TYPES.stream(), ReplicaMessages.TYPES.stream())
                    .toList());

    public record TestNode(
            SimulatedMachine machine, SimulatedProcess process, ReplicaHost replicas, Placement placement) {}

    public final Simulation simulation;
    private final Map<String, TestNode> nodes = new LinkedHashMap<>();
    private final Map<String, List<String>> seedAddressesByNodeId = new LinkedHashMap<>();
    private final Map<String, Release> releasesByNodeId = new LinkedHashMap<>();
    private final int zoneCount;
    private long writeSequence;

    PlacementCluster(long seed, int zoneCount) {
        this.zoneCount = zoneCount;
        simulation = new Simulation(seed, CODEC);
        simulation.getNetwork().requireJoin();
    }

    public static PlacementCluster found(long seed, int nodeCount, int zoneCount) {
        PlacementCluster cluster = new PlacementCluster(seed, zoneCount);
        cluster.addNodes(nodeCount);
        cluster.await(cluster.getAdmin("n0").initialize(nodeCount, TIMEOUT));
        cluster.waitUntil(() -> cluster.nodes.keySet().stream()
                .allMatch(nodeId -> cluster.getView(nodeId).isReady()));
        return cluster;
    }

    public void addNodes(int nodeCount) {
        for (int i = 0; i < nodeCount; i++) {
            startNode(simulation.addMachine("n" + nodes.size()));
        }
    }

    /** Takes effect at the node's next start. */
    public void setSeeds(String nodeId, String... seedNodeIds) {
        seedAddressesByNodeId.put(
                nodeId,
                Arrays.stream(seedNodeIds)
                        .map(seedNodeId -> seedNodeId + ":7701")
                        .toList());
    }

    /** Takes effect at the node's next start. */
    void setRelease(String nodeId, Release release) {
        releasesByNodeId.put(nodeId, release);
    }

    public void restartNode(String nodeId) {
        startNode(getNode(nodeId).machine);
    }

    private void startNode(SimulatedMachine machine) {
        SimulatedProcess process = machine.startProcess();
        Environment environment = process.getEnvironment();
        ReplicaHost replicas = new ReplicaHost(environment, process.getTransport());
        PlacementOptions options = new PlacementOptions(
                machine.getAddress(),
                "http://" + machine.getNodeId(),
                getZone(machine.getNodeId()),
                seedAddressesByNodeId.getOrDefault(machine.getNodeId(), List.of("n0:7701")),
                PlacementOptions.DEFAULT_RANGE_BYTES,
                true);
        Placement placement = new Placement(
                environment,
                process.getTransport(),
                replicas,
                options,
                releasesByNodeId.getOrDefault(machine.getNodeId(), Release.CURRENT));
        environment.loop().execute(() -> {
            placement.start();
            replicas.start();
        });
        nodes.put(machine.getNodeId(), new TestNode(machine, process, replicas, placement));
    }

    String getZone(String nodeId) {
        return zoneCount == 0 ? "" : "z" + Integer.parseInt(nodeId.substring(1)) % zoneCount;
    }

    public TestNode getNode(String nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId));
    }

    public void killNode(String nodeId) {
        getNode(nodeId).machine.killProcess();
    }

    List<String> getRunningNodeIds() {
        return nodes.keySet().stream()
                .filter(nodeId -> getNode(nodeId).process.isAlive())
                .toList();
    }

    public ClusterAdmin getAdmin(String nodeId) {
        return getNode(nodeId).placement.getAdmin();
    }

    public ClusterAdmin getAdmin() {
        return getAdmin(getRunningNodeIds().getLast());
    }

    public ClusterView getView(String nodeId) {
        return getNode(nodeId).placement.getView();
    }

    public <T> T await(CompletableFuture<T> future) {
        return simulation.awaitResult(future);
    }

    public void runFor(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    /** Checks {@code condition}, which may itself run the simulation, ten times per second. */
    public void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = simulation.getNanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulation.getNanoTime())
                    .as("time at which the condition still fails")
                    .isLessThan(deadlineNanos);
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    List<RangeInfo> listRanges() {
        return await(getAdmin().listRanges());
    }

    boolean isFullyReplicated() {
        return listRanges().stream()
                .allMatch(range -> range.inSyncNodeIds().size() == 3
                        && range.descriptor().configuration().members().size() == 3);
    }

    void splitIntoRanges(int rangeCount) {
        await(CompletableFuture.allOf(IntStream.range(1, rangeCount)
                .mapToObj(index -> getAdmin().split(index * CHUNK, TIMEOUT))
                .toArray(CompletableFuture<?>[]::new)));
    }

    List<String> getSystemVoters() {
        return Objects.requireNonNull(findLeader(RangeDescriptor.SYSTEM_RANGE_ID))
                .getDescriptor()
                .configuration()
                .getVoters()
                .stream()
                .map(Member::nodeId)
                .toList();
    }

    @Nullable
    LocalReplica findLeader(long rangeId) {
        return streamLeaders()
                .filter(replica -> replica.getDescriptor().getRangeId() == rangeId)
                .findFirst()
                .orElse(null);
    }

    /** Proposes the additions to the leaders of their ranges, once, and returns the acknowledged IDs when all have ended. */
    CompletableFuture<List<Long>> addUsers(String tag, long[] userIds) {
        CompletableFuture<List<Long>> result = CompletableFuture.completedFuture(List.of());
        for (LocalReplica leader : streamLeaders().toList()) {
            IdInterval interval = leader.getDescriptor().interval();
            long[] part = Arrays.stream(userIds).filter(interval::contains).toArray();
            if (part.length > 0) {
                List<Long> partIds = Arrays.stream(part).boxed().toList();
                UpdateBatch batch = new UpdateBatch.Builder()
                        .append(UpdateBatch.Kind.ADD, tag, part, part.length)
                        .build();
                CompletableFuture<List<Long>> acknowledged = new CompletableFuture<>();
                leader.proposeWrite(
                        new Write(interval, "test", ++writeSequence, new Operation.Update(batch.getBytes())),
                        (outcome, count) -> acknowledged.complete(outcome == Outcome.DONE ? partIds : List.of()));
                result = result.thenCombine(
                        acknowledged,
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
            }
        }
        return result;
    }

    /** Returns the number of known users, once every range has one leader. */
    long countUsers() {
        waitUntil(() -> listRanges().stream().allMatch(range -> range.leaderNodeId() != null)
                && streamLeaders().count()
                        == getView(getRunningNodeIds().getLast())
                                        .getRoutes(IdInterval.ALL)
                                        .size()
                                + 1);
        Plan allUsers = Plan.compile(ExpressionParser.parse("ALL"));
        return streamLeaders()
                .filter(leader -> !leader.getDescriptor().interval().isEmpty())
                .mapToLong(leader ->
                        Evaluator.getForCurrentThread().count(allUsers, ReplicaData.getData(leader), IdInterval.ALL))
                .sum();
    }

    Stream<LocalReplica> streamLeaders() {
        return getRunningNodeIds().stream()
                .<LocalReplica>flatMap(nodeId -> getNode(nodeId).replicas.getReplicas().stream())
                .filter(replica -> replica.getView().leaderTerm() != 0);
    }
}
