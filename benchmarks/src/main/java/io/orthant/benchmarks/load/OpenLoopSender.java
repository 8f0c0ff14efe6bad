package io.orthant.benchmarks.load;

import io.orthant.benchmarks.result.RequestKind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Sends requests at their scheduled times, whether or not earlier ones were answered. */
final class OpenLoopSender {
    /** A request that waits this long for a connection fails unsent, which bounds the backlog of an overload. */
    private static final Duration MAX_CONNECTION_WAIT = Duration.ofSeconds(5);

    /** A prepared request. */
    interface Request {
        CompletableFuture<?> send();
    }

    private final ClientGroup group;
    private final SampleRecorder recorder;
    private final long startNanos;
    private final int connectionCount;

    OpenLoopSender(ClientGroup group, SampleRecorder recorder, long startNanos, int connectionCount) {
        this.group = group;
        this.recorder = recorder;
        this.startNanos = startNanos;
        this.connectionCount = Math.ceilDiv(connectionCount, group.getClientCount());
    }

    /**
     * Sends this client's share of {@code schedule}. {@code prepare} runs ahead of the scheduled time. The result
     * completes after the last reply.
     */
    CompletableFuture<Void> startSending(
            RequestKind kind, long[] schedule, int threadCount, IntFunction<Request> prepare) {
        Semaphore connections = new Semaphore(connectionCount, true);
        AtomicInteger nextIndex = new AtomicInteger();
        return ParallelTasks.startThreads("send-" + kind, threadCount, thread -> {
                    for (int index = nextIndex.getAndIncrement();
                            index < schedule.length;
                            index = nextIndex.getAndIncrement()) {
                        if (group.ownsItem(index)) {
                            sendRequest(kind, startNanos + schedule[index], prepare.apply(index), connections);
                        }
                    }
                })
                .thenRunAsync(() -> connections.acquireUninterruptibly(connectionCount), Thread.ofVirtual()::start);
    }

    private void sendRequest(RequestKind kind, long scheduledNanos, Request request, Semaphore connections) {
        group.sleepUntil(scheduledNanos);
        if (!acquireConnection(connections, scheduledNanos + MAX_CONNECTION_WAIT.toNanos() - group.getNanos())) {
            String detail = "the load generator had no free connection for " + MAX_CONNECTION_WAIT.toSeconds() + " s";
            recorder.recordReply(
                    kind, scheduledNanos, group.getNanos(), new OrthantException(ErrorCode.OVERLOADED, detail));
            return;
        }
        request.send().whenComplete((response, failure) -> {
            recorder.recordReply(kind, scheduledNanos, group.getNanos(), failure);
            connections.release();
        });
    }

    private static boolean acquireConnection(Semaphore connections, long timeoutNanos) {
        try {
            return timeoutNanos > 0 && connections.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
