package io.orthant.server.coordinator.read.rpc;

import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Trace;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/** Dispatches requests to their handlers and sends the responses. Only the event loop may call it. */
public final class RpcServer {
    /** Far above what the admission control of all coordinators lets through, and a few MB of requests (I8). */
    private static final int MAX_ACTIVE_CALLS = 16_384;

    private static final int MAX_RECENT_BULK_CALLS = 1_024;

    private record CallKey(String senderNodeId, long callId) {}

    /** A request in progress. Its handler must call {@link #respond} once, also if it is abandoned. */
    public final class ActiveCall {
        private final CallKey key;
        private final long deadlineNanos;
        private final Trace trace = new Trace(loop.getNanoTime());
        private volatile boolean isCancelled;
        private Runnable responseListener = () -> {};

        private ActiveCall(CallKey key, long deadlineNanos) {
            this.key = key;
            this.deadlineNanos = deadlineNanos;
        }

        public String getSenderNodeId() {
            return key.senderNodeId();
        }

        public Trace getTrace() {
            return trace;
        }

        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        /** Returns whether the sender no longer waits. Any thread may call it. */
        public boolean isAbandoned() {
            return isCancelled || loop.getNanoTime() - deadlineNanos >= 0;
        }

        /** Advises the sender to ask another node too. The call stays open. */
        public void sendStallNotice() {
            transport.send(key.senderNodeId(), Transport.Lane.INTERACTIVE, new Message.StallNotice(key.callId()));
        }

        /** Sets the only listener, which {@link #respond} runs also if the call is abandoned. */
        public void setResponseListener(Runnable listener) {
            responseListener = listener;
        }

        public void respond(Response response) {
            activeCalls.remove(key);
            responseListener.run();
            if (!isAbandoned()) {
                boolean isLarge = response instanceof Response.IdBlock
                        || response instanceof Response.IdBlocks
                        || response instanceof Response.TagTotals;
                Transport.Lane lane = isLarge ? Transport.Lane.BULK : Transport.Lane.INTERACTIVE;
                boolean isQueued = transport.send(
                        key.senderNodeId(),
                        lane,
                        new Message.Reply(key.callId(), response, trace.finishForReply(loop.getNanoTime())));
                if (isLarge && isQueued) {
                    recordBulkReply(this);
                } else if (isLarge && !transport.isCongested(key.senderNodeId(), lane)) {
                    // A full queue drains, and the sender's retransmission then gets the reply.
                    sendRefusal();
                }
            }
        }

        /** The sender gets answers to its probes, so without a refusal it would wait for a lost reply until its deadline. */
        private void sendRefusal() {
            transport.send(
                    key.senderNodeId(),
                    Transport.Lane.INTERACTIVE,
                    new Message.Reply(key.callId(), new Response.Refusal(), trace.finishForReply(loop.getNanoTime())));
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final Map<CallKey, ActiveCall> activeCalls = new HashMap<>();

    /** The last calls whose replies were queued on the bulk lane, whose connection may still fail to open. */
    private final SequencedMap<CallKey, ActiveCall> recentBulkCalls = new LinkedHashMap<>();

    public RpcServer(EventLoop loop, Transport transport) {
        this.loop = loop;
        this.transport = transport;
    }

    public void start(BiConsumer<Request, ActiveCall> handler) {
        transport.register(Message.Call.class, (sender, message) -> {
            CallKey key = new CallKey(sender, message.callId());
            // The reply is still on its way, and a copy would lengthen the queue that delays it.
            if (recentBulkCalls.containsKey(key) && transport.isCongested(sender, Transport.Lane.BULK)) {
                return;
            }
            ActiveCall call = new ActiveCall(key, loop.getNanoTime() + message.timeoutNanos());
            if (activeCalls.putIfAbsent(key, call) != null) {
                return;
            }
            if (activeCalls.size() > MAX_ACTIVE_CALLS) {
                call.respond(new Response.Refusal());
            } else {
                handler.accept(message.request(), call);
            }
        });
        transport.register(Message.Cancel.class, (sender, message) -> {
            ActiveCall call = activeCalls.get(new CallKey(sender, message.callId()));
            if (call != null) {
                call.isCancelled = true;
            }
        });
        transport.addDisconnectListener(this::refuseRecentBulkCalls);
    }

    private void recordBulkReply(ActiveCall call) {
        recentBulkCalls.putLast(call.key, call);
        if (recentBulkCalls.size() > MAX_RECENT_BULK_CALLS) {
            recentBulkCalls.pollFirstEntry();
        }
    }

    /** A sender that has received the reply ignores the refusal. */
    private void refuseRecentBulkCalls(String nodeId) {
        for (Iterator<ActiveCall> calls = recentBulkCalls.values().iterator(); calls.hasNext(); ) {
            ActiveCall call = calls.next();
            if (call.getSenderNodeId().equals(nodeId)) {
                calls.remove();
                if (!call.isAbandoned()) {
                    call.sendRefusal();
                }
            }
        }
    }
}
