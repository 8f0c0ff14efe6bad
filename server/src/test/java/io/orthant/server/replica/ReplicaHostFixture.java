package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;

/** Drives replicas directly, without coordinators or placement. Range 0 starts on n1, its leader, n2 and n3. */
public abstract class ReplicaHostFixture {
    static final RecordCodec CODEC = RecordCodec.createExtensible(ReplicaMessages.TYPES);
    static final Duration TIMEOUT = Duration.ofSeconds(90);
    static final long HEAP_BYTES = 512 << 10;
    static final int BATCH_HEADER_BYTES = 56;
    public static final long CHUNK_SIZE = 1 << IdInterval.CHUNK_BITS;
    static final Plan PLAN = Plan.compile(ExpressionParser.parse("a"));

    public final Simulation simulation = new Simulation(7, CODEC);
    final Map<String, SimulatedMachine> machines = new TreeMap<>();
    public final Map<String, ReplicaHost> hosts = new TreeMap<>();
    final Map<String, SimulatedProcess> processes = new TreeMap<>();
    List<String> clusterNodeIds = List.of();
    long sequence;

    @BeforeEach
    void foundCluster() {
        for (String nodeId : List.of("n1", "n2", "n3", "n4")) {
            machines.put(nodeId, simulation.addMachine(nodeId));
            startNode(nodeId);
        }
        hosts.get("n1").foundCluster(() -> {});
        changeMembers(0, "n1", "n2", "n3");
    }

    CompletableFuture<Outcome> startProposal(String nodeId, Write write) {
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        hosts.get(nodeId).findReplica(0).proposeWrite(write, (outcome, _) -> result.complete(outcome));
        return result;
    }

    long getHeapBytes() {
        return HEAP_BYTES;
    }

    void startNode(String nodeId) {
        SimulatedProcess process = machines.get(nodeId).startProcess(getHeapBytes(), new SimpleMeterRegistry());
        ReplicaHost host = new ReplicaHost(process.getEnvironment(), process.getTransport());
        host.setClusterNodeIds(() -> clusterNodeIds);
        hosts.put(nodeId, host);
        processes.put(nodeId, process);
        host.start(Runnable::run, Duration.ofSeconds(10));
    }

    void stopNode(String nodeId) {
        machines.get(nodeId).cutPower();
        hosts.remove(nodeId);
    }

    /** {@code isDropped} receives the ID of the receiving node. */
    void dropEnvelopes(BiPredicate<String, Envelope> isDropped) {
        simulation.getNetwork().setRewriter((_, receiverNodeId, message) -> {
            if (!(message instanceof RaftFrame frame)) {
                return message;
            }
            List<Envelope> envelopes = frame.envelopes().stream()
                    .filter(envelope -> !isDropped.test(receiverNodeId, envelope))
                    .toList();
            return frame.withEnvelopes(envelopes);
        });
    }

    void editNewestLogFile(String nodeId, UnaryOperator<byte[]> edit) {
        SimulatedDisk disk = machines.get(nodeId).getDisk();
        String name = disk.listFiles().stream()
                .filter(file -> file.startsWith("wal-"))
                .toList()
                .getLast();
        disk.setContent(name, edit.apply(disk.getContent(name)));
    }

    static byte[] overwriteEnd(byte[] content, byte fillByte) {
        Arrays.fill(content, content.length - 24, content.length, fillByte);
        return content;
    }

    public void restartNode(String nodeId) {
        stopNode(nodeId);
        startNode(nodeId);
    }

    void restoreNode(String nodeId, SimulatedDisk.Image image) {
        stopNode(nodeId);
        machines.get(nodeId).getDisk().restoreImage(image);
        startNode(nodeId);
    }

    /**
     * Kills n3, copies the disk of n2 after {@code copyDelay}, adds 20 users, and replaces the leader n1 by n3. So n3 knows no
     * position that the returned copy lacks.
     */
    SimulatedDisk.Image copyDiskAndWriteWithoutThirdReplica(Duration copyDelay) {
        simulation.runFor(Duration.ofSeconds(3));
        killNode("n3");
        simulation.runFor(copyDelay);
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        addUsers(0, 20);
        simulation.runFor(Duration.ofSeconds(10));
        killNode("n1");
        startNode("n3");
        return oldDisk;
    }

    /** Unlike {@link #stopNode}, this keeps the machine's memory. */
    void killNode(String nodeId) {
        machines.get(nodeId).killProcessAndLoseUnsyncedWrites();
        hosts.remove(nodeId);
    }

    /** Rolls n2 back with its memory, which nothing detects. It then continues with n3, and only the stopped n1 has the first 20 users. */
    void continueFromUnnoticedRollback() {
        simulation.runFor(Duration.ofSeconds(3));
        killNode("n3");
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        Map<Long, AnchorStore.Position> oldAnchors = machines.get("n2").copyAnchors();
        addUsers(0, 20);
        simulation.runFor(Duration.ofSeconds(1));
        killNode("n1");
        killNode("n2");
        machines.get("n2").restoreAnchors(oldAnchors);
        getDisk("n2").restoreImage(oldDisk);
        List.of("n2", "n3").forEach(this::startNode);
    }

    /** The first frame starts the handshake, and the second carries the position. */
    void exchangePositions(String senderNodeId, String receiverNodeId) {
        for (int frameIndex = 0; frameIndex < 2; frameIndex++) {
            hosts.get(senderNodeId).getChannel().sendPosition(receiverNodeId);
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    Outcome callLeader(long rangeId, BiConsumer<LocalReplica, Consumer<Outcome>> call) {
        for (int attempt = 0; attempt < 400; attempt++) {
            for (ReplicaHost host : hosts.values()) {
                LocalReplica replica = host.findReplica(rangeId);
                if (replica != null && replica.isLeader()) {
                    CompletableFuture<Outcome> result = new CompletableFuture<>();
                    call.accept(replica, result::complete);
                    Outcome outcome = simulation.awaitResult(result);
                    if (outcome != Outcome.BUSY && outcome != Outcome.NOT_LEADER && outcome != Outcome.UNKNOWN) {
                        return outcome;
                    }
                }
            }
            simulation.runFor(Duration.ofMillis(50));
        }
        throw new AssertionError("no leader of range " + rangeId + " accepted the call");
    }

    void changeMembers(long rangeId, String... nodeIds) {
        assertThat(callLeader(rangeId, (leader, callback) -> leader.changeMembers(Set.of(nodeIds), callback)))
                .isEqualTo(Outcome.DONE);
    }

    public void split(long chunkIndex) {
        assertThat(callLeader(0, (leader, callback) -> leader.proposeSplit(chunkIndex * CHUNK_SIZE, callback)))
                .isEqualTo(Outcome.DONE);
    }

    /** Stops the node, then splits off range 1 with 10 users. The 3,000 users of range 0 truncate its log. */
    void splitAndTruncateLogWithout(String nodeId) {
        stopNode(nodeId);
        splitAndTruncateLog();
    }

    void splitAndTruncateLog() {
        simulation.runFor(Duration.ofSeconds(2));
        split(1);
        addUsers(0, 3000);
        addUsers(1, 10);
    }

    public static Write createWrite(IdInterval interval, long sequence, UpdateBatch.Kind kind, long... userIds) {
        byte[] batch = new UpdateBatch.Builder()
                .append(kind, "a", IdSet.of(userIds))
                .build()
                .getBytes();
        return new Write(interval, "producer", sequence, new Operation.Update(batch));
    }

    public Outcome propose(long rangeId, Write write) {
        return callLeader(
                rangeId, (leader, callback) -> leader.proposeWrite(write, (outcome, _) -> callback.accept(outcome)));
    }

    Outcome addUser(long rangeId, long userId) {
        sequence++;
        return callLeader(
                rangeId,
                (leader, callback) -> leader.proposeWrite(
                        createWrite(leader.getDescriptor().interval(), sequence, UpdateBatch.Kind.ADD, userId),
                        (outcome, _) -> callback.accept(outcome)));
    }

    public void addUsers(long rangeId, int userCount) {
        for (int offset = 0; offset < userCount; offset++) {
            assertThat(addUser(rangeId, rangeId * CHUNK_SIZE + offset)).isEqualTo(Outcome.DONE);
        }
    }

    public void awaitCount(long rangeId, long expectedCount, String... nodeIds) {
        for (String nodeId : nodeIds) {
            simulation.waitUntil(
                    () -> {
                        LocalReplica replica = hosts.get(nodeId).findReplica(rangeId);
                        return replica != null
                                && replica.attest() != null
                                && !hosts.get(nodeId).isLoading()
                                && Evaluator.getForCurrentThread()
                                                .count(PLAN, ReplicaData.getData(replica), IdInterval.ALL)
                                        == expectedCount;
                    },
                    TIMEOUT);
        }
    }

    /** Any reboot keeps a replica from counting, so only its store ID shows that a loss was noticed. */
    boolean hasNewStore(String nodeId) {
        return ReplicaLogs.hasNewStore(hosts.get(nodeId).findReplica(0));
    }

    SimulatedDisk getDisk(String nodeId) {
        return machines.get(nodeId).getDisk();
    }

    List<String> listFiles(String nodeId, String prefix) {
        return getDisk(nodeId).listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    double getDamageCount(String nodeId) {
        return processes
                .get(nodeId)
                .getEnvironment()
                .metrics()
                .counter("orthant.replica.damaged")
                .count();
    }
}
