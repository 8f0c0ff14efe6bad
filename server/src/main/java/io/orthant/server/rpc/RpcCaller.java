package io.orthant.server.rpc;

import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests until they are answered or time out, and matches the replies of type {@code R} to them. The transport may lose
 * or duplicate any message, so the handlers of requests must be idempotent. Only the event loop may call this class.
 *
 * <p>A {@link Call} has a random ID, which its requests carry and its replies repeat. It ends at its timeout, when its owner
 * finishes it, or when no node that it {@linkplain Call#askNodes asks} is pending. Later replies are dropped.
 */
public final class RpcCaller<R extends Record> {
    /** Sends one attempt of a request to a destination of its own choice. */
    public interface Sender {
        void sendAttempt(long requestId, int attemptIndex);
    }

    /** One request, to any number of nodes. */
    public final class Call {
        private final long requestId = environment.random().nextLong();
        private final long timeoutNanos;
        private final Set<String> pendingNodeIds = new TreeSet<>();
        private final NavigableMap<String, R> repliesByNodeId = new TreeMap<>();
        private final CompletableFuture<Call> result = new CompletableFuture<>();
        private BiConsumer<String, R> replyHandler = (_, _) -> {};
        private Predicate<R> isInterimReply = _ -> false;
        private @Nullable Consumer<String> disconnectHandler;
        private EventLoop.Timer timeout;
        private boolean isAskingNodes;

        private Call(long timeoutNanos) {
            this.timeoutNanos = timeoutNanos;
            timeout = environment.loop().schedule(timeoutNanos, this::finish);
        }

        public long getRequestId() {
            return requestId;
        }

        /** A reply that passes {@code predicate} only restarts the timeout, and its sender stays pending. */
        public void setInterimReplies(Predicate<R> predicate) {
            isInterimReply = predicate;
        }

        /** {@code handler} runs after each final reply has been recorded, and may add nodes or finish the call. */
        public void setReplyHandler(BiConsumer<String, R> handler) {
            replyHandler = handler;
        }

        /** Stops waiting for a node once it cannot be reached, and passes its ID to {@code handler}. By default it stays pending. */
        public void skipUnreachableNodes(Consumer<String> handler) {
            disconnectHandler = handler;
        }

        /** Calls {@code sender} now, and after each delay of {@code backoff} until this call ends. */
        public void repeatAttempts(Backoff backoff, Sender sender) {
            runAttempt(backoff, attemptIndex -> sender.sendAttempt(requestId, attemptIndex), 0);
        }

        /** Repeats to each pending node the request that {@code requestFactory} creates from its ID and the request ID. */
        public void askNodes(
                Collection<String> nodeIds, Backoff backoff, BiFunction<String, Long, Record> requestFactory) {
            if (result.isDone()) {
                return;
            }
            addNodes(nodeIds);
            isAskingNodes = true;
            finishIfAnswered();
            repeatAttempts(backoff, (_, _) -> {
                for (String nodeId : getPendingNodeIds()) {
                    if (!transport.send(nodeId, Transport.Lane.INTERACTIVE, requestFactory.apply(nodeId, requestId))) {
                        handleDisconnect(nodeId);
                    }
                }
            });
        }

        /** Makes those of {@code nodeIds} pending that have not replied. The next attempt asks them. */
        public void addNodes(Collection<String> nodeIds) {
            nodeIds.stream()
                    .filter(nodeId -> !repliesByNodeId.containsKey(nodeId))
                    .forEach(pendingNodeIds::add);
        }

        public List<String> getPendingNodeIds() {
            return List.copyOf(pendingNodeIds);
        }

        /** Returns the final replies by node ID. */
        public Map<String, R> getReplies() {
            return repliesByNodeId;
        }

        /** Completes with this call when it ends. */
        public CompletableFuture<Call> getResult() {
            return result;
        }

        public void finish() {
            if (callsByRequestId.remove(requestId) != null) {
                timeout.cancel();
                result.complete(this);
            }
        }

        private void runAttempt(Backoff backoff, IntConsumer attempt, int attemptIndex) {
            if (result.isDone()) {
                return;
            }
            environment
                    .loop()
                    .schedule(
                            backoff.getDelayNanos(attemptIndex), () -> runAttempt(backoff, attempt, attemptIndex + 1));
            attempt.accept(attemptIndex);
        }

        private void handleReply(String nodeId, R reply) {
            if (isInterimReply.test(reply)) {
                timeout.cancel();
                timeout = environment.loop().schedule(timeoutNanos, this::finish);
                return;
            }
            pendingNodeIds.remove(nodeId);
            repliesByNodeId.put(nodeId, reply);
            replyHandler.accept(nodeId, reply);
            finishIfAnswered();
        }

        private void handleDisconnect(String nodeId) {
            if (disconnectHandler != null && pendingNodeIds.remove(nodeId)) {
                disconnectHandler.accept(nodeId);
                finishIfAnswered();
            }
        }

        private void finishIfAnswered() {
            if (isAskingNodes && pendingNodeIds.isEmpty()) {
                finish();
            }
        }
    }

    private final Environment environment;
    private final Transport transport;
    private final Class<R> replyType;
    private final ToLongFunction<R> getRequestId;
    private final Map<Long, Call> callsByRequestId = new LinkedHashMap<>();

    public RpcCaller(Environment environment, Transport transport, Class<R> replyType, ToLongFunction<R> getRequestId) {
        this.environment = environment;
        this.transport = transport;
        this.replyType = replyType;
        this.getRequestId = getRequestId;
    }

    public void start() {
        start(_ -> {});
    }

    /** {@code observer} receives every reply first, also one whose call has ended. */
    public void start(Consumer<R> observer) {
        transport.register(replyType, (nodeId, reply) -> {
            observer.accept(reply);
            Call call = callsByRequestId.get(getRequestId.applyAsLong(reply));
            if (call != null) {
                call.handleReply(nodeId, reply);
            }
        });
        transport.addDisconnectListener(
                nodeId -> List.copyOf(callsByRequestId.values()).forEach(call -> call.handleDisconnect(nodeId)));
    }

    public int getCallCount() {
        return callsByRequestId.size();
    }

    /** Returns a call that has sent nothing yet. */
    public Call startCall(long timeoutNanos) {
        Call call = new Call(timeoutNanos);
        callsByRequestId.put(call.requestId, call);
        return call;
    }

    /** Returns the first reply of any node, or null after {@code timeoutNanos}. */
    public CompletableFuture<@Nullable R> sendRequest(long timeoutNanos, Backoff backoff, Sender sender) {
        Call call = startCall(timeoutNanos);
        call.setReplyHandler((_, _) -> call.finish());
        call.repeatAttempts(backoff, sender);
        return call.result.thenApply(_ -> call.repliesByNodeId.isEmpty()
                ? null
                : call.repliesByNodeId.firstEntry().getValue());
    }

    /** Returns, by node ID, the replies of those of {@code nodeIds} that answer within {@code timeoutNanos}. */
    public CompletableFuture<Map<String, R>> gatherReplies(
            Collection<String> nodeIds,
            long timeoutNanos,
            Backoff backoff,
            BiFunction<String, Long, Record> requestFactory) {
        Call call = startCall(timeoutNanos);
        call.askNodes(nodeIds, backoff, requestFactory);
        return call.result.thenApply(Call::getReplies);
    }
}
