package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.scatter.Scatter;
import io.orthant.server.coordinator.scatter.StageTimers.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One level of the tree: to the roots, to the rows, or to the replicas. It times the requests of each round, and applies the
 * one rule for hedging: a late node is probed; a suspected one is replaced; one that responds is replaced only within the
 * {@link HedgeBudget}. Only the event loop may call it.
 */
public final class Hop {
    /** A request is late after twice the expected time plus this, which covers the scheduling delays of a busy machine. */
    private static final long LATE_SLACK_NANOS = MILLISECONDS.toNanos(10);

    /** A delegate hedges its own requests, so it is usually late because of its row, whose load a second one would double. */
    private static final long DELEGATE_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(1_000);

    /** The typical latency may stem from an outage that is over, and must not delay the detection of the next. */
    private static final long MAX_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(150);

    /** The typical latency follows a change of load within about this many rounds. */
    private static final int TYPICAL_SAMPLE_COUNT = 16;

    /** A request of a round. */
    public static final class Attempt {
        private final String nodeId;
        private final long sentNanos;
        private final boolean isExpensive;
        private RpcClient.@Nullable PendingCall call;
        private boolean isHedged;
        private boolean isOverdue;

        private Attempt(String nodeId, long sentNanos, boolean isExpensive) {
            this.nodeId = nodeId;
            this.sentNanos = sentNanos;
            this.isExpensive = isExpensive;
        }

        public String getNodeId() {
            return nodeId;
        }

        /** Returns whether a response may still arrive. */
        public boolean isOpen() {
            return call != null;
        }

        /** Returns whether the round still relies on the response. */
        public boolean isAwaited() {
            return call != null && !isHedged;
        }

        /** Returns whether the request is to be hedged although its node responds. */
        public boolean isOverdue() {
            return isOverdue;
        }

        /** Returns whether the request is open, and its delegate has reported that it cannot reach the nodes that it needs. */
        public boolean isStalled() {
            return call != null && call.isStalled();
        }
    }

    /** The requests of one round. They are late relative to each other, so a burst, which delays all, causes no hedge. */
    public final class Attempts {
        private final Batch batch;
        private final List<Attempt> attempts = new ArrayList<>();
        private int expensiveCount;
        private int responseCount;
        private long medianNanos = -1;

        private Attempts(Batch batch) {
            this.batch = batch;
        }

        /** {@code isExpensive} says whether repeating {@code request} elsewhere repeats an evaluation. */
        public Attempt sendRequest(String nodeId, Request request, boolean isExpensive, Consumer<Response> callback) {
            Attempt attempt = new Attempt(nodeId, scatter.ticker().getObservedNanos(), isExpensive);
            attempts.add(attempt);
            if (isExpensive) {
                expensiveCount++;
                scatter.hedgeBudget().recordRequest(typicalNanos);
            }
            attempt.call = rpc.sendRequest(nodeId, request, batch.getDeadlineNanos(), response -> {
                attempt.call = null;
                if (isExpensive && !(response instanceof Response.Refusal)) {
                    recordResponse(attempt);
                }
                callback.accept(response);
            });
            return attempt;
        }

        public int getCount() {
            return attempts.size();
        }

        /** Probes late nodes, stops relying on those that should be hedged, and returns whether there were any. */
        public boolean markHedges() {
            long lateNanos = computeLateNanos(medianNanos >= 0 ? medianNanos : typicalNanos);
            // Bulk work waits behind interactive work, so its delay says little about a node.
            boolean isComparable = !batch.getMode().isBulk() && (medianNanos >= 0 || expensiveCount == 1);
            boolean hasNewHedge = false;
            for (Attempt attempt : attempts) {
                long ageNanos = getAgeNanos(attempt);
                if (attempt.isOpen() && ageNanos > Math.min(lateNanos, MAX_PROBE_DELAY_NANOS)) {
                    scatter.detector().probeNode(attempt.nodeId, ageNanos);
                }
                if (!attempt.isAwaited()) {
                    continue;
                }
                boolean isSuspected = scatter.detector().isSuspected(attempt.nodeId);
                attempt.isOverdue = !isSuspected
                        && ageNanos > lateNanos + (reachesReplicas ? 0 : DELEGATE_HEDGE_DELAY_NANOS)
                        && (!attempt.isExpensive
                                || (isComparable && scatter.hedgeBudget().tryTakeToken()));
                if (isSuspected || attempt.isOverdue) {
                    attempt.isHedged = true;
                    hasNewHedge = true;
                    hedgeCounter.increment(attempt.isExpensive ? 1 : 0);
                }
            }
            return hasNewHedge;
        }

        /** Cancels the open requests. If the round has succeeded without an overdue one, its node is slow. */
        public void cancelAll(boolean hasSucceeded) {
            for (Attempt attempt : attempts) {
                if (attempt.call != null) {
                    attempt.call.cancel(attempt.isExpensive);
                    attempt.call = null;
                    if (hasSucceeded && attempt.isExpensive && attempt.isOverdue && isScored()) {
                        scatter.scores().recordLostHedge(attempt.nodeId);
                    }
                }
            }
        }

        private void recordResponse(Attempt attempt) {
            if (isScored()) {
                scatter.timers().recordDuration(Stage.COUNT_REPLICA_ROUND, getAgeNanos(attempt));
                scatter.scores().recordLatency(attempt.nodeId, getAgeNanos(attempt), typicalNanos);
            }
            if (++responseCount * 2 >= expensiveCount && medianNanos < 0) {
                medianNanos = getAgeNanos(attempt);
                if (batch.getMode() == Query.Mode.SHARED) {
                    // The limit keeps the rounds of one outage from delaying the detection of the next.
                    long sampleNanos = Math.min(medianNanos, 4 * computeLateNanos(typicalNanos));
                    sampleCount = Math.min(sampleCount + 1, TYPICAL_SAMPLE_COUNT);
                    typicalNanos += (sampleNanos - typicalNanos) / sampleCount;
                }
            }
        }

        private boolean isScored() {
            return reachesReplicas && batch.getMode() == Query.Mode.SHARED;
        }

        private long getAgeNanos(Attempt attempt) {
            return scatter.ticker().getObservedNanos() - attempt.sentNanos;
        }
    }

    private final Scatter scatter;
    private final RpcClient rpc;
    private final boolean reachesReplicas;
    private final Counter hedgeCounter;
    private long typicalNanos;
    private int sampleCount;

    public Hop(Scatter scatter, RpcClient rpc, MeterRegistry metrics, boolean reachesReplicas) {
        this.scatter = scatter;
        this.rpc = rpc;
        this.reachesReplicas = reachesReplicas;
        hedgeCounter = metrics.counter("orthant.read.hedges");
    }

    public Attempts createAttempts(Batch batch) {
        return new Attempts(batch);
    }

    private static long computeLateNanos(long expectedNanos) {
        return 2 * expectedNanos + LATE_SLACK_NANOS;
    }
}
