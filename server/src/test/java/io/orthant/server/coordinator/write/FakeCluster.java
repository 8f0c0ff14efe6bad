package io.orthant.server.coordinator.write;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.node.WireFormat;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.TestMembers;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReplicaStatus;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Real write coordinators on a simulated network, over ranges whose state a test sets directly instead of through Raft. */
final class FakeCluster {
    static final long RANGE_SIZE = 1 << 20;

    /** The state that the replicas of one range share. */
    static final class FakeRange {
        RangeDescriptor descriptor;
        String leaderNodeId;
        long term = 1;
        boolean isBusy;
        int proposalCount;
        long commitNanos = 2_000_000;

        /** The time for which each proposal delays the later ones. */
        long serviceNanos;

        long idleNanos;
        WeakReference<Operation> lastOperation;
        LocalReplica.WriteCallback lastCallback;
        final Map<String, Long> sequences = new HashMap<>();

        FakeRange(RangeDescriptor descriptor, String leaderNodeId) {
            this.descriptor = descriptor;
            this.leaderNodeId = leaderNodeId;
        }

        void electLeader(String nodeId) {
            leaderNodeId = nodeId;
            term++;
        }

        String getMemberNodeId(int index) {
            return descriptor.configuration().members().get(index).nodeId();
        }
    }

    final Simulation simulation;
    final TreeMap<Long, FakeRange> ranges = new TreeMap<>();
    final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
    final Map<String, WriteCoordinator> coordinators = new HashMap<>();

    /** How often each ID was added, in any tag. */
    final Map<Long, Integer> addCounts = new HashMap<>();

    /** The intervals in which a drop was applied. */
    final List<IdInterval> droppedIntervals = new ArrayList<>();

    private final List<NodeInfo> nodes = new ArrayList<>();

    FakeCluster(long seed, int nodeCount, int rangeCount, int relayNodeCount) {
        simulation = new Simulation(seed, WireFormat.CODEC);
        for (int index = 0; index < nodeCount; index++) {
            String nodeId = "n" + index;
            machines.put(nodeId, simulation.addMachine(nodeId));
            nodes.add(new NodeInfo(nodeId, "", "", "", NodeState.UP, 1, Release.CURRENT));
        }
        for (int index = 0; index < rangeCount; index++) {
            List<Member> members = new ArrayList<>();
            for (int offset = 0; offset < 3; offset++) {
                members.add(TestMembers.createVoter(offset + 1, "n" + (index + offset) % nodeCount));
            }
            IdInterval interval =
                    IdInterval.ofHalfOpen(index * RANGE_SIZE, index + 1 < rangeCount ? (index + 1) * RANGE_SIZE : null);
            RangeDescriptor descriptor = new RangeDescriptor(interval, new Configuration(1, members, 4));
            ranges.put(
                    interval.firstId(),
                    new FakeRange(descriptor, members.getFirst().nodeId()));
        }
        machines.forEach((nodeId, machine) -> {
            SimulatedProcess process = machine.startProcess();
            FailureDetector detector = new FailureDetector(process.getEnvironment(), process.getTransport());
            detector.start();
            WriteCoordinator coordinator = new WriteCoordinator(
                    process.getEnvironment(),
                    process.getTransport(),
                    detector,
                    createReplicas(nodeId, process.getEnvironment().loop()),
                    createView(),
                    relayNodeCount);
            coordinator.start();
            coordinators.put(nodeId, coordinator);
        });
    }

    FakeRange getRange(long userId) {
        return ranges.floorEntry(userId).getValue();
    }

    void splitRange(long atId) {
        FakeRange left = getRange(atId);
        IdInterval whole = left.descriptor.interval();
        if (whole.firstId() != atId) {
            Configuration configuration = left.descriptor.configuration().withNextGeneration();
            left.descriptor = new RangeDescriptor(new IdInterval(whole.firstId(), atId - 1), configuration);
            FakeRange right = new FakeRange(
                    new RangeDescriptor(new IdInterval(atId, whole.lastId()), configuration), left.leaderNodeId);
            right.sequences.putAll(left.sequences);
            ranges.put(atId, right);
        }
    }

    private Outcome applyWrite(FakeRange range, String nodeId, Write write) {
        range.proposalCount++;
        long lastSequence = range.sequences.getOrDefault(write.producerId(), -1L);
        if (!nodeId.equals(range.leaderNodeId)) {
            return Outcome.NOT_LEADER;
        } else if (!write.interval().equals(range.descriptor.interval())) {
            return Outcome.WRONG_RANGE;
        } else if (range.isBusy) {
            return Outcome.BUSY;
        } else if (write.sequence() <= lastSequence) {
            return write.sequence() == lastSequence ? Outcome.DONE : Outcome.STALE_SEQUENCE;
        }
        range.sequences.put(write.producerId(), write.sequence());
        if (write.operation() instanceof Operation.ChangeTags(TagStep.Stage(long _, TagOperation.Drop _))) {
            droppedIntervals.add(write.interval());
        }
        if (write.operation() instanceof Operation.Update(byte[] bytes)) {
            for (UpdateBatch.Cursor update = UpdateBatch.wrap(bytes).openCursor(); update.next(); ) {
                for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                    ids.forEachId(userId -> addCounts.merge(userId, 1, Integer::sum));
                }
            }
        }
        return Outcome.DONE;
    }

    private LocalReplicas createReplicas(String nodeId, EventLoop loop) {
        Function<Stream<FakeRange>, List<LocalReplica>> selectLocal = candidates -> candidates
                .filter(range -> range.descriptor.configuration().findMember(nodeId) != null)
                .map(range -> createReplica(range, nodeId, loop))
                .toList();
        return implementPartly(
                LocalReplicas.class,
                Map.of(
                        "getReplicas",
                        _ -> selectLocal.apply(ranges.values().stream()),
                        "findReplica",
                        arguments ->
                                selectLocal
                                        .apply(Stream.ofNullable(
                                                ranges.get((long) arguments[0] << IdInterval.CHUNK_BITS)))
                                        .stream()
                                        .findFirst()
                                        .orElse(null)));
    }

    private LocalReplica createReplica(FakeRange range, String nodeId, EventLoop loop) {
        return implementPartly(
                LocalReplica.class,
                Map.of(
                        "getDescriptor",
                        _ -> range.descriptor,
                        "getStatus",
                        _ -> new ReplicaStatus(
                                range.descriptor, range.term, range.leaderNodeId, List.of(), false, 0, 0, 0, 0),
                        "proposeWrite",
                        arguments -> {
                            Write write = (Write) arguments[0];
                            range.lastOperation = new WeakReference<>(write.operation());
                            range.lastCallback = (LocalReplica.WriteCallback) arguments[1];
                            Outcome outcome = applyWrite(range, nodeId, write);
                            // As its count, a range reports how many of the first 1,000 chunks it covers.
                            IdInterval counted = write.interval().intersect(new IdInterval(0, (1000L << 16) - 1));
                            long count = (counted.lastId() - counted.firstId() + 1) >> 16;
                            range.idleNanos = Math.max(range.idleNanos, simulation.getNanoTime()) + range.serviceNanos;
                            return loop.schedule(
                                    range.idleNanos - simulation.getNanoTime() + range.commitNanos,
                                    () -> ((LocalReplica.WriteCallback) arguments[1]).onOutcome(outcome, count));
                        }));
    }

    /** A route cache that starts accurate and afterwards learns only what the coordinator tells it. */
    private ClusterView createView() {
        TreeMap<Long, Route> routes = new TreeMap<>();
        ranges.forEach((firstId, range) -> routes.put(firstId, new Route(range.descriptor, range.leaderNodeId)));
        return implementPartly(
                ClusterView.class,
                Map.of(
                        "isReady",
                        _ -> true,
                        "getNodes",
                        _ -> nodes,
                        "findNode",
                        arguments -> nodes.get(Integer.parseInt(((String) arguments[0]).substring(1))),
                        "requestRefresh",
                        _ -> null,
                        "findRoute",
                        arguments -> routes.floorEntry((long) arguments[0]).getValue(),
                        "getRoutes",
                        arguments -> {
                            IdInterval interval = (IdInterval) arguments[0];
                            return List.copyOf(
                                    routes.subMap(routes.floorKey(interval.firstId()), true, interval.lastId(), true)
                                            .values());
                        },
                        "learnRoute",
                        arguments -> {
                            learnRoute(routes, (RangeDescriptor) arguments[0], (String) arguments[1]);
                            return null;
                        }));
    }

    private static void learnRoute(NavigableMap<Long, Route> routes, RangeDescriptor descriptor, String leaderNodeId) {
        IdInterval interval = descriptor.interval();
        Route known = routes.floorEntry(interval.firstId()).getValue();
        if (known.descriptor().getGeneration() > descriptor.getGeneration()
                || !known.getInterval().contains(interval)) {
            return;
        }
        Consumer<IdInterval> keepRemainder = remainder -> routes.put(
                remainder.firstId(),
                new Route(new RangeDescriptor(remainder, known.descriptor().configuration()), known.leaderNodeId()));
        if (known.getInterval().firstId() < interval.firstId()) {
            keepRemainder.accept(new IdInterval(known.getInterval().firstId(), interval.firstId() - 1));
        }
        if (known.getInterval().lastId() > interval.lastId()) {
            keepRemainder.accept(
                    new IdInterval(interval.lastId() + 1, known.getInterval().lastId()));
        }
        routes.put(
                interval.firstId(), new Route(descriptor, leaderNodeId == null ? known.leaderNodeId() : leaderNodeId));
    }

    /** The write path uses a few methods of wide interfaces; calling any other fails the test. */
    static <T> T implementPartly(Class<T> type, Map<String, Function<Object[], Object>> methods) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> Objects.requireNonNull(methods.get(method.getName()), method.getName())
                        .apply(arguments)));
    }
}
