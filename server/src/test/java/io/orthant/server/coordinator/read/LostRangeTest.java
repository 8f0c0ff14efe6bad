package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.CountResponse;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts over two ranges, of which the one on n4 to n6 loses its majority. Durations are in simulated time. */
class LostRangeTest {
    private static final long RANGE_SIZE = 1 << 20;
    private static final List<String> FAULTY_NODE_IDS = List.of("n4", "n5");

    enum Fault {
        PAUSE,
        CUT,
        /** The nodes respond, but attest nothing, as after a reboot. */
        DECLINE
    }

    private ReadCluster cluster;
    private Simulation simulation;

    static Stream<Arguments> listFaults() {
        // As a delegate, a node would attest to itself without the network, where the test removes its attestations.
        return Stream.concat(
                Stream.of(Fault.values()).map(fault -> Arguments.of(FanOut.DEFAULT, fault)),
                Stream.of(Fault.PAUSE, Fault.CUT).map(fault -> Arguments.of(FanOut.FORWARD_TREE, fault)));
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void countsUnderLoadNameTheLostRange(FanOut fanOut, Fault fault) {
        startCluster(fanOut);
        setFault(fault, true);
        var _ = runLoad(9);

        List<CompletableFuture<CountResponse>> counts = runLoad(1);

        for (CompletableFuture<CountResponse> count : counts) {
            OrthantException error = cluster.awaitError(count, ErrorCode.RANGE_UNAVAILABLE);
            assertThat(error.getFailedRanges().getFirst().fromId()).isEqualTo(RANGE_SIZE);
        }
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void laterCountsFailQuicklyUntilTheMajorityReturns(FanOut fanOut, Fault fault) {
        startCluster(fanOut);
        setFault(fault, true);
        for (int index = 0; index < 4; index++) {
            cluster.awaitError(startCount(), ErrorCode.RANGE_UNAVAILABLE);
        }
        simulation.runFor(Duration.ofSeconds(3));

        long startNanos = simulation.getNanoTime();
        cluster.awaitError(startCount(), ErrorCode.RANGE_UNAVAILABLE);
        assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos)).isLessThan(Duration.ofMillis(250));

        setFault(fault, false);
        assertThat(simulation.awaitResult(startCount()).count()).isEqualTo(2);
    }

    private void startCluster(FanOut fanOut) {
        cluster = new ReadCluster(1, 7, fanOut).createRanges(2, RANGE_SIZE);
        simulation = cluster.simulation;
        cluster.addUsers("a", 0, RANGE_SIZE);
    }

    private void setFault(Fault fault, boolean isActive) {
        for (String nodeId : FAULTY_NODE_IDS) {
            if (fault == Fault.PAUSE && isActive) {
                cluster.getNode(nodeId).process().pause();
            } else if (fault == Fault.PAUSE) {
                cluster.getNode(nodeId).process().resume();
            }
        }
        simulation
                .getNetwork()
                .setInterceptor((sender, receiver, _) -> isActive
                                && fault == Fault.CUT
                                && FAULTY_NODE_IDS.contains(sender) != FAULTY_NODE_IDS.contains(receiver)
                        ? Interceptor.DROP
                        : 0);
        simulation
                .getNetwork()
                .setRewriter((sender, _, message) -> isActive
                                && fault == Fault.DECLINE
                                && FAULTY_NODE_IDS.contains(sender)
                                && message instanceof Message.Reply reply
                                && reply.response() instanceof Response.FrameResult
                        ? new Message.Reply(
                                reply.callId(),
                                new Response.FrameResult(List.of(), List.of(), List.of()),
                                reply.times())
                        : message);
    }

    /** Starts 500 counts per second. */
    private List<CompletableFuture<CountResponse>> runLoad(int seconds) {
        List<CompletableFuture<CountResponse>> counts = new ArrayList<>();
        for (int index = 0; index < 500 * seconds; index++) {
            counts.add(startCount());
            simulation.runFor(Duration.ofMillis(2));
        }
        return counts;
    }

    private CompletableFuture<CountResponse> startCount() {
        return cluster.getNode("n7").queries().count("a", EVERYWHERE);
    }
}
