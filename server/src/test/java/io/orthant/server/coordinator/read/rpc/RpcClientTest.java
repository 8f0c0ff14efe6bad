package io.orthant.server.coordinator.read.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.ReadMessages;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RpcClientTest {
    private final Simulation simulation = new Simulation(1, new RecordCodec(ReadMessages.TYPES));

    @Test
    void unhedgedRequestReachesANodeThatWasSilentEarlier() {
        RpcClient client = startClient(simulation.addMachine("n1").startProcess());
        SimulatedProcess serverProcess = simulation.addMachine("n2").startProcess();
        startClient(serverProcess);
        EventLoop serverLoop = serverProcess.getEnvironment().loop();
        Response expected = new Response.DelegateResult(List.of(), 1);
        new RpcServer(serverLoop, serverProcess.getTransport())
                .start((_, call) -> serverLoop.schedule(Duration.ofMillis(50).toNanos(), () -> call.respond(expected)));

        simulation.getNetwork().isolateNode("n2");
        assertThat(sendRequest(client)).isInstanceOf(Response.Refusal.class);
        simulation.runFor(Duration.ofSeconds(10));

        simulation.getNetwork().healLinks();
        assertThat(sendRequest(client)).isEqualTo(expected);
    }

    @Test
    void nodeBehindASlowNetworkStaysSuspectedUntilItIsFastAgain() {
        FailureDetector detector =
                startClient(simulation.addMachine("n1").startProcess()).getDetector();
        startClient(simulation.addMachine("n2").startProcess());
        Duration step = Duration.ofMillis(2);
        simulation
                .getNetwork()
                .setInterceptor((_, _, _) -> Duration.ofMillis(75).toNanos());
        detector.recordDisconnect("n2");

        for (int index = 0; index < 500; index++) {
            assertThat(detector.isSuspected("n2")).isTrue();
            simulation.runFor(step);
        }
        assertThat(detector.getHealth("n2")).isEqualTo(FailureDetector.Health.SUSPECTED);

        simulation.getNetwork().setInterceptor(null);
        for (int index = 0; index < 200 && detector.isSuspected("n2"); index++) {
            simulation.runFor(step);
        }
        assertThat(detector.getHealth("n2")).isEqualTo(FailureDetector.Health.HEALTHY);
    }

    private static RpcClient startClient(SimulatedProcess process) {
        RpcClient client = new RpcClient(process.getEnvironment(), process.getTransport());
        client.start(process.getEnvironment().random());
        return client;
    }

    private Response sendRequest(RpcClient client) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Request request = new Request.CountTags(1, new Request.TagQuery("ALL", "", null, 1, null, 0), List.of(), 0);
        client.sendUnhedgedRequest("n2", request, Long.MAX_VALUE / 2, () -> false, false, response::complete);
        return simulation.awaitResult(response);
    }
}
