package io.orthant.server.coordinator.read.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.ReadMessages;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RpcClientTest {
    private final Simulation simulation = new Simulation(1, RecordCodec.createExtensible(ReadMessages.TYPES));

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

    /** A copy would reach the server after its reply has left. */
    @Test
    void requestOfTheUsualLatencyIsExecutedOnce() {
        RpcClient client = startClient(simulation.addMachine("n1").startProcess());
        SimulatedProcess serverProcess = simulation.addMachine("n2").startProcess();
        startClient(serverProcess);
        EventLoop serverLoop = serverProcess.getEnvironment().loop();
        int[] executionCount = {0};
        new RpcServer(serverLoop, serverProcess.getTransport()).start((_, call) -> {
            executionCount[0]++;
            serverLoop.schedule(
                    Duration.ofMillis(350).toNanos(), () -> call.respond(new Response.DelegateResult(List.of(), 1)));
        });
        simulation
                .getNetwork()
                .setInterceptor((_, _, _) -> Duration.ofMillis(50).toNanos());
        sendRequest(client);
        simulation.runFor(Duration.ofSeconds(1));
        executionCount[0] = 0;

        for (int index = 0; index < 5; index++) {
            assertThat(sendRequest(client)).isInstanceOf(Response.DelegateResult.class);
        }
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(executionCount[0]).isEqualTo(5);
    }

    @Test
    void slowNodeGetsFewProbes() {
        FailureDetector detector =
                startClient(simulation.addMachine("n1").startProcess()).getDetector();
        startClient(simulation.addMachine("n2").startProcess());
        int[] pingCount = {0};
        simulation.getNetwork().setInterceptor((_, _, message) -> {
            pingCount[0] += message instanceof FailureDetector.Ping ? 1 : 0;
            return Duration.ofMillis(400).toNanos();
        });
        detector.recordDisconnect("n2");

        for (int index = 0; index < 2_000; index++) {
            assertThat(detector.isSuspected("n2")).isTrue();
            simulation.runFor(Duration.ofMillis(2));
        }

        assertThat(pingCount[0]).isBetween(8, 50);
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

    /** A connection attempt fails after the send has returned true, and sends return false until the next attempt. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callIsRefusedIfTheBulkConnectionOfItsReplyCannotBeOpened(boolean isReplyQueued) {
        RpcClient client = startClient(simulation.addMachine("n1").startProcess());
        SimulatedProcess serverProcess = simulation.addMachine("n2").startProcess();
        startClient(serverProcess);
        EventLoop serverLoop = serverProcess.getEnvironment().loop();
        List<Consumer<String>> listeners = new ArrayList<>();
        Transport transport = (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, (_, method, arguments) -> {
                    if (method.getName().equals("addDisconnectListener")) {
                        @SuppressWarnings("unchecked")
                        Consumer<String> listener = (Consumer<String>) arguments[0];
                        listeners.add(listener);
                    } else if (method.getName().equals("send") && arguments[1] == Transport.Lane.BULK) {
                        if (isReplyQueued) {
                            serverLoop.execute(() -> listeners.forEach(listener -> listener.accept("n1")));
                        }
                        return isReplyQueued;
                    }
                    return method.invoke(serverProcess.getTransport(), arguments);
                });
        new RpcServer(serverLoop, transport)
                .start((_, call) -> call.respond(new Response.TagTotals(0, new byte[0], new long[0], 0)));

        List<Response> responses = new ArrayList<>();
        Request request =
                new Request.CountTags(1, new Request.TagQuery("ALL", List.of(""), null, 1, null, 0), List.of(), 0);
        client.sendRequest("n2", request, Long.MAX_VALUE / 2, responses::add);
        simulation.runFor(Duration.ofMillis(100));

        assertThat(responses).containsExactly(new Response.Refusal());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void congestedBulkConnectionCausesNeitherARefusalNorCopiesOfTheReply(boolean hasQueueSpace) {
        RpcClient client = startClient(simulation.addMachine("n1").startProcess());
        SimulatedProcess serverProcess = simulation.addMachine("n2").startProcess();
        startClient(serverProcess);
        AtomicBoolean isCongested = new AtomicBoolean(true);
        List<Object> queuedReplies = new ArrayList<>();
        Transport transport = (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, (_, method, arguments) -> {
                    if (method.getName().equals("isCongested")) {
                        return isCongested.get();
                    }
                    if (method.getName().equals("send") && arguments[1] == Transport.Lane.BULK && isCongested.get()) {
                        return hasQueueSpace && queuedReplies.add(arguments[2]);
                    }
                    return method.invoke(serverProcess.getTransport(), arguments);
                });
        new RpcServer(serverProcess.getEnvironment().loop(), transport)
                .start((_, call) -> call.respond(new Response.TagTotals(0, new byte[0], new long[0], 0)));

        List<Response> responses = new ArrayList<>();
        Request request =
                new Request.CountTags(1, new Request.TagQuery("ALL", List.of(""), null, 1, null, 0), List.of(), 0);
        client.sendRequest("n2", request, Long.MAX_VALUE / 2, responses::add);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(responses).isEmpty();
        assertThat(queuedReplies).hasSize(hasQueueSpace ? 1 : 0);

        isCongested.set(false);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(responses).singleElement().isInstanceOf(Response.TagTotals.class);
    }

    private static RpcClient startClient(SimulatedProcess process) {
        FailureDetector detector = new FailureDetector(process.getEnvironment(), process.getTransport());
        detector.start();
        RpcClient client = new RpcClient(process.getEnvironment(), process.getTransport(), detector);
        client.start(process.getEnvironment().random());
        return client;
    }

    private Response sendRequest(RpcClient client) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Request request =
                new Request.CountTags(1, new Request.TagQuery("ALL", List.of(""), null, 1, null, 0), List.of(), 0);
        client.sendUnhedgedRequest("n2", request, Long.MAX_VALUE / 2, () -> false, false, response::complete);
        return simulation.awaitResult(response);
    }
}
