package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ExportFormat;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.placement.Placement;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.PlacementMessages;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.replica.ReplicaHost;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.*;
import io.orthant.server.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Simulated nodes with real replicas and placement. By default, ranges change only when a test says so. */
final class ReadCluster {
    static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(100);
    static final ReadOptions EVERYWHERE = new ReadOptions(IdInterval.ALL, false, 5_000);

    private static final RecordCodec CODEC = RecordCodec.createExtensible(
            Stream.of(ReplicaMessages.TYPES, PlacementMessages.TYPES, WriteMessages.TYPES, ReadMessages.TYPES)
                    .flatMap(List::stream)
                    .toList());

    record TestNode(
            SimulatedMachine machine,
            SimulatedProcess process,
            ClusterAdmin admin,
            WriteCoordinator writes,
            QueryCoordinator queries,
            TagCoordinator tags,
            LocalReplicas replicas,
            ClusterView view) {
        String getNodeId() {
            return machine.getNodeId();
        }
    }

    final Simulation simulation;
    final List<TestNode> nodes = new ArrayList<>();
    private final FanOut fanOut;

    private final boolean isAutomatic;
    private final int zoneCount;
    private final long heapBytes;
    private final UnaryOperator<Environment> environmentDecorator;

    /** Makes the reads behave as during an upgrade. */
    int maxFeatureVersion = Integer.MAX_VALUE;

    ReadCluster(long seed, int nodeCount, FanOut fanOut) {
        this(seed, nodeCount, fanOut, false, 0);
    }

    /** A {@code zoneCount} of 0 gives the nodes no zone. */
    ReadCluster(long seed, int nodeCount, FanOut fanOut, boolean isAutomatic, int zoneCount) {
        this(seed, nodeCount, fanOut, isAutomatic, zoneCount, 512L << 20);
    }

    ReadCluster(long seed, int nodeCount, FanOut fanOut, boolean isAutomatic, int zoneCount, long heapBytes) {
        this(seed, nodeCount, fanOut, isAutomatic, zoneCount, heapBytes, UnaryOperator.identity());
    }

    ReadCluster(
            long seed,
            int nodeCount,
            FanOut fanOut,
            boolean isAutomatic,
            int zoneCount,
            long heapBytes,
            UnaryOperator<Environment> environmentDecorator) {
        this.environmentDecorator = environmentDecorator;
        this.heapBytes = heapBytes;
        this.zoneCount = zoneCount;
        this.fanOut = fanOut;
        this.isAutomatic = isAutomatic;
        simulation = new Simulation(seed, CODEC);
        simulation.getNetwork().requireJoin();
        for (int index = 1; index <= nodeCount; index++) {
            nodes.add(startNode(simulation.addMachine("n" + index)));
        }
        simulation.awaitResult(nodes.getFirst().admin().initialize(nodeCount, ADMIN_TIMEOUT));
        simulation.runFor(Duration.ofSeconds(3));
    }

    /** Cuts ranges of {@code rangeSize} IDs, and moves a replica of each so that they lie on different nodes. */
    ReadCluster createRanges(int rangeCount, long rangeSize) {
        for (int index = 1; index < rangeCount; index++) {
            simulation.awaitResult(nodes.getFirst().admin().split(index * rangeSize, ADMIN_TIMEOUT));
        }
        for (int index = 0; index < rangeCount; index++) {
            List<String> targets = new ArrayList<>();
            for (int offset = 0; offset < 3; offset++) {
                targets.add(nodes.get((3 * index + offset) % nodes.size()).getNodeId());
            }
            RangeInfo range = listRanges().get(index);
            List<String> sources = new ArrayList<>(range.getVoterNodeIds());
            sources.removeAll(targets);
            targets.removeAll(range.getVoterNodeIds());
            for (String source : sources) {
                simulation.awaitResult(nodes.getFirst()
                        .admin()
                        .move(range.descriptor().getRangeId(), source, targets.removeFirst(), ADMIN_TIMEOUT));
            }
        }
        simulation.runFor(Duration.ofSeconds(3));
        return this;
    }

    /** Cuts ranges as for an import of {@code bytesPerRange} each, and adds the first ID of each to {@code tag}. */
    void loadOneUserPerRange(String tag, int rangeCount, long rangeSize, long bytesPerRange) {
        simulation.awaitResult(nodes.getFirst()
                .admin()
                .prepareImport(new IdInterval(0, rangeCount * rangeSize - 1), rangeCount * bytesPerRange, 1));
        addUsers(
                tag,
                LongStream.range(0, rangeCount).map(index -> index * rangeSize).toArray());
    }

    List<RangeInfo> listRanges() {
        return simulation.awaitResult(nodes.getFirst().admin().listRanges());
    }

    TestNode getNode(String nodeId) {
        return nodes.get(Integer.parseInt(nodeId.substring(1)) - 1);
    }

    double sumCounter(String name) {
        return nodes.stream()
                .flatMap(node -> node.process().getEnvironment().metrics().find(name).counters().stream())
                .mapToDouble(Counter::count)
                .sum();
    }

    String getZone(String nodeId) {
        return zoneCount == 0 ? "" : "z" + Integer.parseInt(nodeId.substring(1)) % zoneCount;
    }

    TestNode getNodeExcept(Collection<String> nodeIds) {
        return nodes.stream()
                .filter(node -> !nodeIds.contains(node.getNodeId()))
                .findFirst()
                .orElseThrow();
    }

    /** Cuts both directions between the two groups. */
    void cutLinks(List<String> nodeIds, List<String> otherNodeIds) {
        for (String nodeId : nodeIds) {
            for (String otherNodeId : otherNodeIds) {
                simulation.getNetwork().cutLink(nodeId, otherNodeId);
                simulation.getNetwork().cutLink(otherNodeId, nodeId);
            }
        }
    }

    void restartNode(String nodeId) {
        TestNode stopped = getNode(nodeId);
        nodes.set(nodes.indexOf(stopped), startNode(stopped.machine()));
    }

    static CompletableFuture<Long> startAdd(TestNode node, String tag, long... userIds) {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, tag, IdSet.of(userIds))
                .build();
        return node.writes().update(batch, WriteOptions.withTimeout(Duration.ofSeconds(30)));
    }

    void addUsers(String tag, long... userIds) {
        simulation.awaitResult(startAdd(nodes.getFirst(), tag, userIds));
    }

    long[] readExport(ExportStream stream, ExportFormat format, Runnable afterFirstBlock) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (ByteBuffer block; (block = simulation.awaitResult(stream.readBlock())) != null; ) {
            if (output.size() == 0) {
                afterFirstBlock.run();
            }
            output.write(block.array(), block.arrayOffset() + block.position(), block.remaining());
        }
        return format == ExportFormat.TEXT
                ? output.toString(StandardCharsets.US_ASCII)
                        .lines()
                        .mapToLong(Long::parseLong)
                        .toArray()
                : decodeRoaring(output.toByteArray());
    }

    OrthantException awaitError(CompletableFuture<?> query, ErrorCode expectedCode) {
        simulation.waitUntil(query::isDone, Duration.ofSeconds(10));
        OrthantException error = OrthantException.from(query.exceptionNow());
        assertThat(error.getCode()).as(error.getDetail()).isEqualTo(expectedCode);
        return error;
    }

    private static long[] decodeRoaring(byte[] bytes) {
        Roaring64NavigableMap bitmap = new Roaring64NavigableMap();
        try {
            bitmap.deserializePortable(new DataInputStream(new ByteArrayInputStream(bytes)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bitmap.toArray();
    }

    private TestNode startNode(SimulatedMachine machine) {
        SimulatedProcess process = machine.startProcess(heapBytes, new SimpleMeterRegistry());
        Environment environment = environmentDecorator.apply(process.getEnvironment());
        Transport transport = process.getTransport();
        String seed = (nodes.isEmpty() ? machine : nodes.getFirst().machine()).getAddress();
        PlacementOptions options = new PlacementOptions(
                machine.getAddress(),
                "http://" + machine.getNodeId(),
                getZone(machine.getNodeId()),
                List.of(seed),
                PlacementOptions.DEFAULT_RANGE_BYTES,
                isAutomatic);
        ReplicaHost replicas = new ReplicaHost(environment, transport);
        Placement placement = new Placement(environment, transport, replicas, options);
        FailureDetector detector = new FailureDetector(environment, transport);
        detector.start();
        WriteCoordinator writes = new WriteCoordinator(environment, transport, detector, replicas, placement.getView());
        QueryCoordinator queries = new QueryCoordinator(
                environment, transport, detector, replicas, limitFeatureVersion(placement.getView()), fanOut);
        TagCoordinator tags = new TagCoordinator(environment, replicas, queries, writes);
        environment.loop().execute(() -> {
            placement.start();
            replicas.start();
            writes.start();
            queries.start();
            tags.start();
        });
        return new TestNode(
                machine, process, placement.getAdmin(), writes, queries, tags, replicas, placement.getView());
    }

    private ClusterView limitFeatureVersion(ClusterView view) {
        return (ClusterView) Proxy.newProxyInstance(
                ClusterView.class.getClassLoader(),
                new Class<?>[] {ClusterView.class},
                (_, method, arguments) -> method.getName().equals("getFeatureVersion")
                        ? Math.min(maxFeatureVersion, view.getFeatureVersion())
                        : method.invoke(view, arguments));
    }
}
