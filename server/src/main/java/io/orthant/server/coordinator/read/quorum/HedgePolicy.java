package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.rpc.RetryBudget;
import io.orthant.server.rpc.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Times the requests of each round, applies a {@link HedgeRule} to them, and limits its hedges. See journal/hedging.md. */
public final class HedgePolicy {
    /** Hedges add at most this share to the load of nodes that still respond, so they cannot feed an overload. */
    private static final double TOKENS_PER_REQUEST = 0.05;

    /** When the median node takes this long, every node has a queue, and a hedge mostly lengthens another one. */
    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(200);

    private static final double OVERLOAD_TOKENS_PER_REQUEST = 0.005;

    /** Covers the requests that are in flight to a node when it fails, several times over. */
    private static final double MAX_TOKENS = 16;

    /** The moving average of the rounds' medians follows a change of load within about this many rounds. */
    private static final int TYPICAL_SAMPLE_COUNT = 16;

    private static final int MAX_DESCRIBED_NODE_COUNT = 10;

    /** A request of a round. */
    public static final class Attempt {
        private final String nodeId;
        private final long sentNanos;
        private final boolean isExpensive;

        private RpcClient.@Nullable PendingCall call;
        private boolean isHedged;
        private boolean isSubstitute;
        private boolean hasStalled;
        private long responseNanos = -1;

        private Attempt(String nodeId, long sentNanos, boolean isExpensive) {
            this.nodeId = nodeId;
            this.sentNanos = sentNanos;
            this.isExpensive = isExpensive;
        }

        /** Records that the node replaces the usual delegate. */
        public void markAsSubstitute() {
            isSubstitute = true;
        }

        public boolean isSubstitute() {
            return isSubstitute;
        }

        boolean isExpensive() {
            return isExpensive;
        }

        public String getNodeId() {
            return nodeId;
        }

        /** Returns whether a response may still arrive. */
        public boolean isOpen() {
            return call != null;
        }

        /** Returns whether the request is open, and its delegate has reported that it cannot reach the nodes that it needs. */
        public boolean isStalled() {
            return call != null && call.isStalled();
        }

        /** Returns whether a stall notice preceded the response. */
        public boolean hasStalled() {
            return hasStalled;
        }

        /** Returns whether the round still relies on the response. */
        public boolean isAwaited() {
            return call != null && !isHedged;
        }
    }

    /** The requests of one round. */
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
            Attempt attempt = new Attempt(nodeId, ticker.getObservedNanos(), isExpensive);
            attempts.add(attempt);
            if (isExpensive) {
                expensiveCount++;
                double earned = typicalNanos > OVERLOAD_NANOS ? OVERLOAD_TOKENS_PER_REQUEST : TOKENS_PER_REQUEST;
                budget.addTokens(earned);
            }
            attempt.call = rpc.sendRequest(nodeId, request, batch.getDeadlineNanos(), response -> {
                batch.setLastRoundTrip(Objects.requireNonNull(attempt.call).getRoundTrip());
                attempt.hasStalled = attempt.isStalled();
                attempt.call = null;
                attempt.responseNanos = ticker.getObservedNanos();
                if (isExpensive && !response.isRefusal() && ++responseCount * 2 >= expensiveCount && medianNanos < 0) {
                    medianNanos = ticker.getObservedNanos() - attempt.sentNanos;
                    if (batch.getMode() == Query.Mode.SHARED) {
                        sampleCount = Math.min(sampleCount + 1, TYPICAL_SAMPLE_COUNT);
                        typicalNanos += (medianNanos - typicalNanos) / sampleCount;
                    }
                }
                callback.accept(response);
            });
            return attempt;
        }

        public int getCount() {
            return attempts.size();
        }

        /** Lists each request with the observed milliseconds from the first request to its start and to its response. */
        @Override
        public String toString() {
            StringJoiner text = new StringJoiner(", ");
            for (Attempt attempt : attempts) {
                long startNanos = attempts.getFirst().sentNanos;
                text.add("%s %s %d..%s%s"
                        .formatted(
                                attempt.nodeId,
                                attempt.isExpensive ? "evaluates" : "attests",
                                NANOSECONDS.toMillis(attempt.sentNanos - startNanos),
                                attempt.responseNanos < 0
                                        ? ""
                                        : NANOSECONDS.toMillis(attempt.responseNanos - startNanos),
                                attempt.isHedged ? " hedged" : ""));
            }
            return text.toString();
        }

        /** Names the first nodes that owe a response. One that answers probes has the request in a queue, or is evaluating it. */
        private String describeUnanswered() {
            return attempts.stream()
                    .filter(attempt -> attempt.responseNanos < 0)
                    .map(attempt -> attempt.nodeId)
                    .distinct()
                    .limit(MAX_DESCRIBED_NODE_COUNT)
                    .map(nodeId -> nodeId
                            + (detector.isProbeOverdue(nodeId, FailureDetector.STOPPED_NANOS) || detector.isDown(nodeId)
                                    ? ":silent"
                                    : ":working"))
                    .collect(Collectors.joining(","));
        }

        /** Probes late nodes, stops relying on those that should be hedged, and returns whether there were any. */
        public boolean markHedges() {
            boolean hasNewHedge = false;
            for (Attempt attempt : attempts) {
                if (attempt.isAwaited() && shouldHedge(attempt)) {
                    attempt.isHedged = true;
                    hasNewHedge = true;
                    hedgeCounter.increment();
                }
            }
            return hasNewHedge;
        }

        /** Cancels the open requests. If the round has succeeded without a hedged one, its node is slow. */
        public void cancelAll(boolean hasSucceeded) {
            for (Attempt attempt : attempts) {
                if (attempt.call != null) {
                    attempt.call.cancel();
                    attempt.call = null;
                    if (hasSucceeded && attempt.isHedged && getTiming(attempt).isStraggler(batch)) {
                        detector.recordLostHedge(attempt.nodeId);
                    }
                }
            }
        }

        private boolean shouldHedge(Attempt attempt) {
            return switch (rule.decideHedge(batch, attempt, getTiming(attempt))) {
                case WAIT -> false;
                case HEDGE -> true;
                case HEDGE_WITH_TOKEN -> budget.tryTakeToken();
            };
        }

        private HedgeRule.Timing getTiming(Attempt attempt) {
            // A single request can only be compared with earlier rounds.
            long expectedNanos = medianNanos < 0 && expensiveCount == 1 ? typicalNanos : medianNanos;
            return new HedgeRule.Timing(ticker.getObservedNanos() - attempt.sentNanos, expectedNanos, typicalNanos);
        }
    }

    private final RpcClient rpc;
    private final Ticker ticker;
    private final FailureDetector detector;
    private final HedgeRule rule;
    private final Counter hedgeCounter;
    private final RetryBudget budget = new RetryBudget(MAX_TOKENS);
    private long typicalNanos;
    private int sampleCount;

    public HedgePolicy(RpcClient rpc, HedgeRule rule, MeterRegistry metrics) {
        this.rule = rule;
        this.rpc = rpc;
        ticker = rpc.getTicker();
        detector = rpc.getDetector();
        hedgeCounter = metrics.counter("orthant.read.hedges");
    }

    public Attempts createAttempts(Batch batch) {
        Attempts attempts = new Attempts(batch);
        batch.beginWait(attempts::describeUnanswered);
        return attempts;
    }

    public long getTypicalNanos() {
        return typicalNanos;
    }
}
