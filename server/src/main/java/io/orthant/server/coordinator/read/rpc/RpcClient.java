package io.orthant.server.coordinator.read.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.rpc.Ticker;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.RoundTrip;
import io.orthant.server.trace.Stage;
import io.orthant.server.trace.StageTimes;
import io.orthant.server.transport.Transport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends requests and matches their responses. Only the event loop may call it. */
public final class RpcClient {
    /** Connections report their failures, so retransmission only covers a dropped reply and may be slow. */
    private static final long RETRANSMIT_NANOS = MILLISECONDS.toNanos(400);

    /**
     * A request is also given this multiple of the usual latency. In an overload most would otherwise be sent again, and a copy that
     * crosses the reply is executed again. See journal/root-admission.md.
     */
    private static final int RETRANSMIT_LATENCY_FACTOR = 2;

    /** The response to a single expensive request must not delay the next retransmissions for long. */
    private static final long MAX_LATENCY_SAMPLE_NANOS = MILLISECONDS.toNanos(1_000);

    private static final int LATENCY_SAMPLE_DIVISOR = 4;

    /** The age of a request at which its node is probed, if nothing else shows that the node is late. */
    private static final long PROBE_AGE_NANOS = MILLISECONDS.toNanos(25);

    /** A delegate normally takes longer, and the probes of all its callers would outnumber their requests. */
    private static final long DELEGATE_PROBE_AGE_NANOS = MILLISECONDS.toNanos(300);

    /** A request that awaits its response. */
    public final class PendingCall {
        private final long callId = nextCallId++;
        private final String nodeId;
        private final Request request;
        private final long deadlineNanos;
        private final Consumer<Response> callback;
        private final long startNanos = ticker.getObservedNanos();
        private final long firstSendNanos = loop.getNanoTime();
        private @Nullable StageTimes remoteTimes;
        private long lastSendNanos;
        private boolean isStalled;

        private PendingCall(String nodeId, Request request, long deadlineNanos, Consumer<Response> callback) {
            this.nodeId = nodeId;
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }

        /** Returns whether the node has sent a stall notice for this call. */
        public boolean isStalled() {
            return isStalled;
        }

        /** Only the callback may call it. */
        public RoundTrip getRoundTrip() {
            Stage stage = !(request instanceof Request.Delegate delegate)
                    ? Stage.REPLICA_NETWORK
                    : delegate.role() == Request.DelegateRole.ROOT ? Stage.ROOT_NETWORK : Stage.CELL_NETWORK;
            return new RoundTrip(stage, firstSendNanos, loop.getNanoTime(), remoteTimes);
        }

        /** Drops the callback and tells the node to stop working. It has no effect after the response. */
        public void cancel() {
            if (pendingCalls.remove(callId) != null) {
                transport.send(nodeId, Transport.Lane.INTERACTIVE, new Message.Cancel(callId));
            }
        }

        private void transmit() {
            lastSendNanos = ticker.getObservedNanos();
            Message.Call call = new Message.Call(callId, deadlineNanos - loop.getNanoTime(), request);
            if (!transport.send(nodeId, Transport.Lane.INTERACTIVE, call)) {
                detector.recordDisconnect(nodeId);
                refuseLater();
            }
        }

        private void refuseLater() {
            loop.execute(() -> completeCall(callId, new Response.Refusal()));
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final Ticker ticker;
    private final FailureDetector detector;
    private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
    private boolean isPolling;
    private long usualLatencyNanos;

    /** Starts at random, since a reply to a call from before a restart would pass as fresh evidence (I4). */
    private long nextCallId;

    public RpcClient(Environment environment, Transport transport, FailureDetector detector) {
        this.loop = environment.loop();
        this.transport = transport;
        ticker = detector.getTicker();
        this.detector = detector;
    }

    public void start(RandomGenerator random) {
        nextCallId = random.nextLong() >>> 2;
        transport.register(Message.Reply.class, (sender, reply) -> {
            PendingCall call = findAnsweredCall(sender, reply.callId());
            if (call != null) {
                call.remoteTimes = reply.times();
                if (!reply.response().isRefusal()) {
                    recordLatency(ticker.getObservedNanos() - call.startNanos);
                }
                completeCall(reply.callId(), reply.response());
            }
        });
        transport.register(Message.StallNotice.class, (sender, notice) -> {
            PendingCall call = findAnsweredCall(sender, notice.callId());
            if (call != null) {
                call.isStalled = true;
            }
        });
        transport.addDisconnectListener(nodeId -> {
            for (PendingCall call : pendingCalls.values()) {
                if (call.nodeId.equals(nodeId)) {
                    call.refuseLater();
                }
            }
        });
    }

    /** It arrives after the cancellation of any earlier call to the node. */
    public void releasePin(String nodeId, long pinId) {
        transport.send(nodeId, Transport.Lane.INTERACTIVE, new Message.ReleasePin(pinId));
    }

    public Ticker getTicker() {
        return ticker;
    }

    public FailureDetector getDetector() {
        return detector;
    }

    /**
     * Sends {@code request}. Unless the call is cancelled, {@code callback} runs once, in a later task; it gets a refusal
     * if the connection breaks or the deadline passes.
     */
    public PendingCall sendRequest(String nodeId, Request request, long deadlineNanos, Consumer<Response> callback) {
        PendingCall call = new PendingCall(nodeId, request, deadlineNanos, callback);
        pendingCalls.put(call.callId, call);
        if (!isPolling) {
            isPolling = true;
            ticker.addPoller(this::pollCalls);
        }
        call.transmit();
        return call;
    }

    /**
     * Like {@link #sendRequest}, for a request that only one node can serve. {@code callback} also gets a refusal when the
     * request is abandoned and, unless {@code waitsForPausedNode}, when the node stops responding.
     */
    public void sendUnhedgedRequest(
            String nodeId,
            Request request,
            long deadlineNanos,
            BooleanSupplier isAbandoned,
            boolean waitsForPausedNode,
            Consumer<Response> callback) {
        PendingCall call = sendRequest(nodeId, request, deadlineNanos, callback);
        ticker.addPoller(() -> {
            if (!pendingCalls.containsKey(call.callId)) {
                return false;
            }
            // The verdict may date from an earlier outage, so the request and its probes get time to refute it.
            boolean isStopped = ticker.getObservedNanos() - call.startNanos > FailureDetector.STOPPED_NANOS
                    && detector.isStopped(nodeId);
            if (isAbandoned.getAsBoolean() || (!waitsForPausedNode && isStopped)) {
                call.cancel();
                callback.accept(new Response.Refusal());
            }
            return true;
        });
    }

    private @Nullable PendingCall findAnsweredCall(String senderNodeId, long callId) {
        detector.recordMessage(senderNodeId);
        PendingCall call = pendingCalls.get(callId);
        return call != null && call.nodeId.equals(senderNodeId) ? call : null;
    }

    private void recordLatency(long latencyNanos) {
        usualLatencyNanos +=
                (Math.min(latencyNanos, MAX_LATENCY_SAMPLE_NANOS) - usualLatencyNanos) / LATENCY_SAMPLE_DIVISOR;
    }

    private void completeCall(long callId, Response response) {
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            call.callback.accept(response);
        }
    }

    private boolean pollCalls() {
        long observedNanos = ticker.getObservedNanos();
        long now = loop.getNanoTime();
        long retransmitNanos = RETRANSMIT_NANOS + RETRANSMIT_LATENCY_FACTOR * usualLatencyNanos;
        for (PendingCall call : pendingCalls.values()) {
            if (now - call.deadlineNanos >= 0) {
                call.refuseLater();
            } else if (observedNanos - call.lastSendNanos
                    >= retransmitNanos + (call.lastSendNanos - call.startNanos) / 2) {
                call.transmit();
            } else if (observedNanos - call.startNanos
                    >= (call.request instanceof Request.Delegate ? DELEGATE_PROBE_AGE_NANOS : PROBE_AGE_NANOS)) {
                detector.probeBusyNode(call.nodeId, observedNanos - call.startNanos);
            }
        }
        isPolling = !pendingCalls.isEmpty();
        return isPolling;
    }
}
