package io.orthant.server.coordinator.read.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.ReadMessages;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.HedgePolicy;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.simulated.*;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A round to three delegates that answer probes but no request, so that it has no median. */
class DelegateHedgeRuleTest {
    private static final List<String> DELEGATE_NODE_IDS = List.of("n1", "n2", "n3");

    private final Simulation simulation = new Simulation(1, RecordCodec.createExtensible(ReadMessages.TYPES));
    private final RpcClient rpc = startNode("root");
    private final HedgePolicy policy =
            new HedgePolicy(rpc, new DelegateHedgeRule(rpc.getDetector()), new SimpleMeterRegistry());

    DelegateHedgeRuleTest() {
        DELEGATE_NODE_IDS.forEach(this::startNode);
    }

    @Test
    void replacesDelegatesThatAllFailAtOnce() {
        DELEGATE_NODE_IDS.forEach(simulation.getNetwork()::isolateNode);
        List<HedgePolicy.Attempt> attempts = startRound();

        simulation.runFor(Duration.ofMillis(90));

        assertThat(attempts).noneMatch(HedgePolicy.Attempt::isAwaited);
    }

    @Test
    void replacesADelegateInTimeAfterAnOutageHasRaisedTheTypicalLatency() {
        raiseTypicalLatency();
        DELEGATE_NODE_IDS.forEach(simulation.getNetwork()::isolateNode);
        List<HedgePolicy.Attempt> attempts = startRound();

        simulation.runFor(Duration.ofMillis(400));

        assertThat(attempts).noneMatch(HedgePolicy.Attempt::isAwaited);
    }

    @Test
    void keepsADelegateWhoseSlowProbesAreASmallPartOfTheTypicalLatency() {
        raiseTypicalLatency();
        simulation
                .getNetwork()
                .setInterceptor((_, _, _) -> Duration.ofMillis(125).toNanos());
        startRound();
        simulation.runFor(Duration.ofMillis(500));
        List<HedgePolicy.Attempt> attempts = startRound();

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(attempts).allMatch(HedgePolicy.Attempt::isAwaited);
    }

    @Test
    void refusalOfAnOverloadedRootDoesNotLowerTheTypicalLatency() {
        raiseTypicalLatency();
        long typicalNanos = policy.getTypicalNanos();
        SimulatedProcess root = simulation.addMachine("overloaded").startProcess();
        JobResult refusal = JobResult.ofNoRange(new Job(new Computation.Count("a")), JobResult.Status.OVERLOADED);
        new RpcServer(root.getEnvironment().loop(), root.getTransport())
                .start((_, call) -> call.respond(new Response.DelegateResult(List.of(refusal), 1)));

        List<HedgePolicy.Attempt> attempts = startRound(List.of("overloaded"));
        simulation.runFor(Duration.ofMillis(20));

        assertThat(attempts).noneMatch(HedgePolicy.Attempt::isOpen);
        assertThat(policy.getTypicalNanos()).isEqualTo(typicalNanos);
    }

    private void raiseTypicalLatency() {
        SimulatedProcess slow = simulation.addMachine("slow").startProcess();
        slow.getTransport()
                .register(
                        Message.Call.class,
                        (sender, call) -> slow.getEnvironment()
                                .loop()
                                .schedule(
                                        Duration.ofSeconds(1).toNanos(),
                                        () -> slow.getTransport()
                                                .send(
                                                        sender,
                                                        Transport.Lane.INTERACTIVE,
                                                        new Message.Reply(
                                                                call.callId(),
                                                                new Response.DelegateResult(List.of(), 1),
                                                                null))));
        startRound(List.of("slow"));
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(Duration.ofNanos(policy.getTypicalNanos())).isGreaterThan(Duration.ofMillis(900));
    }

    @Test
    void keepsADelegateThatAnswersProbesUntilItIsFarBehind() {
        List<HedgePolicy.Attempt> attempts = startRound();

        simulation.runFor(Duration.ofMillis(990));
        assertThat(attempts).allMatch(HedgePolicy.Attempt::isAwaited);

        simulation.runFor(Duration.ofMillis(20));
        assertThat(attempts).noneMatch(HedgePolicy.Attempt::isAwaited);
    }

    @Test
    void keepsOldRequestsAtADelegateWhoseProbesSlowDown() {
        List<HedgePolicy.Attempt> attempts = startRound();
        simulation.runFor(Duration.ofMillis(200));

        simulation
                .getNetwork()
                .setInterceptor((_, _, _) -> Duration.ofMillis(25).toNanos());
        simulation.runFor(Duration.ofMillis(500));

        assertThat(attempts).allMatch(HedgePolicy.Attempt::isAwaited);
    }

    @Test
    void replacesASubstituteOnlyAfterALongSilence() {
        simulation.getNetwork().isolateNode("n1");
        List<HedgePolicy.Attempt> attempts = startRound();
        attempts.forEach(HedgePolicy.Attempt::markAsSubstitute);

        simulation.runFor(Duration.ofMillis(600));
        assertThat(attempts).allMatch(HedgePolicy.Attempt::isAwaited);

        simulation.runFor(Duration.ofMillis(100));
        assertThat(attempts).map(HedgePolicy.Attempt::isAwaited).containsExactly(false, true, true);
    }

    @Test
    void probesOfALateDelegateBackOff() {
        List<Record> probes = new ArrayList<>();
        simulation.getNetwork().setObserver((_, receiver, _, message, _) -> {
            if (receiver.equals("n1") && message instanceof FailureDetector.Ping) {
                probes.add(message);
            }
        });
        startRound().forEach(HedgePolicy.Attempt::markAsSubstitute);

        simulation.runFor(Duration.ofSeconds(2));

        assertThat(probes).hasSizeBetween(4, 10);
    }

    private List<HedgePolicy.Attempt> startRound() {
        return startRound(DELEGATE_NODE_IDS);
    }

    private List<HedgePolicy.Attempt> startRound(List<String> nodeIds) {
        Job job = new Job(new Computation.Count("a"));
        Scope scope = Scope.of(IdInterval.ALL);
        HedgePolicy.Attempts attempts = policy.createAttempts(
                new Batch(new Query(job, scope, Query.Mode.SHARED, Long.MAX_VALUE / 2, () -> false, _ -> {})));
        rpc.getTicker().addPoller(() -> {
            attempts.markHedges();
            return true;
        });
        Request request = new Request.Delegate(List.of(job), scope, Request.DelegateRole.AGGREGATOR, 1);
        return nodeIds.stream()
                .map(nodeId -> attempts.sendRequest(nodeId, request, true, _ -> {}))
                .toList();
    }

    private RpcClient startNode(String nodeId) {
        SimulatedProcess process = simulation.addMachine(nodeId).startProcess();
        FailureDetector detector = new FailureDetector(process.getEnvironment(), process.getTransport());
        detector.start();
        RpcClient client = new RpcClient(process.getEnvironment(), process.getTransport(), detector);
        client.start(process.getEnvironment().random());
        return client;
    }
}
