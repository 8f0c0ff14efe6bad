package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.FailureDetector;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the work of a late node is repeated elsewhere. A node is late relative to the others in the same round,
 * so a burst or an expensive query, which delays all of them, causes no hedge. See journal/hedging.md.
 */
public final class HedgePolicy {
    /** Hedges add at most this share to the load of nodes that still respond, so they cannot feed an overload. */
    private static final double TOKENS_PER_REQUEST = 0.05;

    /** When the median node takes this long, every node has a queue, and a hedge mostly lengthens another one. */
    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(200);

    private static final double OVERLOAD_TOKENS_PER_REQUEST = 0.005;

    /** Covers the requests that are in flight to a node when it fails, several times over. */
    private static final double MAX_TOKENS = 16;

    /** A silent node does no work, so hedging it needs no token. Under load, scheduling delays look like silence. */
    private static final long MIN_SILENCE_NANOS = MILLISECONDS.toNanos(20);

    private static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(60);

    /** Above the scheduling delays of a busy node; in between, the limit grows with the latency of the whole cluster. */
    private static final long MIN_DELEGATE_TIMEOUT_NANOS = MILLISECONDS.toNanos(30);

    private static final long MAX_DELEGATE_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    /** When the substitute is late too, the cause is usually load, which each further delegate would increase. */
    private static final long SUBSTITUTE_SILENCE_NANOS = MILLISECONDS.toNanos(600);

    /** Bulk work can wait, and its delegate may be accepting hundreds of connections. */
    private static final long BULK_DELEGATE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

    private static final long PROBE_SLACK_NANOS = MILLISECONDS.toNanos(2);

    /** A node that answers probes is hedged only this far behind three times the median: loads differ by 2x normally. */
    private static final long STRAGGLER_SLACK_NANOS = MILLISECONDS.toNanos(20);

    /** The moving average of the rounds' medians follows a change of load within about this many rounds. */
    private static final int TYPICAL_SAMPLE_COUNT = 16;

    /** A request of a round. */
    public static final class Attempt {
        private final String nodeId;
        private final long sentNanos;
        private final boolean isExpensive;
        private final boolean isDelegation;
        private RpcClient.@Nullable PendingCall call;
        private boolean isHedged;
        private boolean isSubstitute;
        private long responseNanos = -1;

        private Attempt(String nodeId, long sentNanos, boolean isExpensive, boolean isDelegation) {
            this.isDelegation = isDelegation;
            this.nodeId = nodeId;
            this.sentNanos = sentNanos;
            this.isExpensive = isExpensive;
        }

        /** Records that the node replaces the usual delegate. */
        public void markAsSubstitute() {
            isSubstitute = true;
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
            Attempt attempt =
                    new Attempt(nodeId, ticker.getObservedNanos(), isExpensive, request instanceof Request.Delegate);
            attempts.add(attempt);
            if (isExpensive) {
                expensiveCount++;
                double earned = typicalNanos > OVERLOAD_NANOS ? OVERLOAD_TOKENS_PER_REQUEST : TOKENS_PER_REQUEST;
                tokens = Math.min(MAX_TOKENS, tokens + earned);
            }
            attempt.call = rpc.sendRequest(nodeId, request, batch.getDeadlineNanos(), response -> {
                attempt.call = null;
                attempt.responseNanos = ticker.getObservedNanos();
                if (isExpensive
                        && !(response instanceof Response.Refusal)
                        && ++responseCount * 2 >= expensiveCount
                        && medianNanos < 0) {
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
                    if (hasSucceeded && attempt.isHedged && isStraggler(attempt)) {
                        detector.recordLostHedge(attempt.nodeId);
                    }
                }
            }
        }

        private boolean shouldHedge(Attempt attempt) {
            if (attempt.isDelegation && batch.getMode().isBulk()) {
                return detector.isProbeOverdue(attempt.nodeId, BULK_DELEGATE_TIMEOUT_NANOS);
            }
            long expectedNanos = getExpectedNanos();
            // The loss of a zone can take most aggregators at once, and then no median comes.
            long usualNanos = expectedNanos < 0 && attempt.isDelegation
                    ? Math.max(typicalNanos, MIN_DELEGATE_TIMEOUT_NANOS)
                    : expectedNanos;
            if (!batch.isInBurst()
                    && usualNanos >= 0
                    && getAge(attempt) > usualNanos + usualNanos / 2 + PROBE_SLACK_NANOS) {
                detector.probeLateNode(attempt.nodeId);
            }
            if (attempt.isDelegation) {
                boolean isFarBehind =
                        getAge(attempt) > 4 * Math.max(expectedNanos, typicalNanos) + MAX_DELEGATE_TIMEOUT_NANOS;
                return isDelegateUnresponsive(attempt.nodeId, attempt.isSubstitute)
                        || (isFarBehind && !attempt.isSubstitute && takeToken());
            }
            boolean isSuspected = detector.isSuspected(attempt.nodeId);
            long silenceNanos = Math.clamp(2 * typicalNanos, MIN_SILENCE_NANOS, MAX_SILENCE_NANOS);
            if (isSuspected && (!attempt.isExpensive || detector.isSilent(attempt.nodeId, silenceNanos))) {
                return true;
            }
            if (batch.isInBurst()) {
                // The nodes that answered before the burst reached them make all others look late.
                return false;
            }
            // A hedge takes about as long as a request usually does, so an earlier one would seldom finish first.
            boolean isOverdue = getAge(attempt) > 2 * (expectedNanos >= 0 ? expectedNanos : typicalNanos);
            return ((isSuspected && isOverdue) || isStraggler(attempt)) && (!attempt.isExpensive || takeToken());
        }

        /** Bulk work waits behind interactive work, so its delay says little about a node. */
        private boolean isStraggler(Attempt attempt) {
            return !batch.getMode().isBulk()
                    && getExpectedNanos() >= 0
                    && getAge(attempt) > 3 * getExpectedNanos() + STRAGGLER_SLACK_NANOS;
        }

        /** Returns -1 until half of the responses are in. A single request can only be compared with earlier rounds. */
        private long getExpectedNanos() {
            return medianNanos < 0 && expensiveCount == 1 ? typicalNanos : medianNanos;
        }

        private long getAge(Attempt attempt) {
            return ticker.getObservedNanos() - attempt.sentNanos;
        }
    }

    private final RpcClient rpc;
    private final Ticker ticker;
    private final FailureDetector detector;
    private final Counter hedgeCounter;
    private double tokens = MAX_TOKENS;
    private long typicalNanos;
    private int sampleCount;

    public HedgePolicy(RpcClient rpc, MeterRegistry metrics) {
        this.rpc = rpc;
        ticker = rpc.getTicker();
        detector = rpc.getDetector();
        hedgeCounter = metrics.counter("orthant.read.hedges");
    }

    public Attempts createAttempts(Batch batch) {
        return new Attempts(batch);
    }

    /**
     * Returns whether a delegate should be replaced. A substitute starts its own rounds, which share no frame with the
     * others, so replacing delegates that are merely late multiplies the messages that made them late. See
     * journal/fan-out.md.
     */
    public boolean isDelegateUnresponsive(String nodeId, boolean isSubstitute) {
        return isSubstitute
                ? detector.isSuspected(nodeId) && detector.isSilent(nodeId, SUBSTITUTE_SILENCE_NANOS)
                : detector.isProbeOverdue(
                        nodeId, Math.clamp(typicalNanos, MIN_DELEGATE_TIMEOUT_NANOS, MAX_DELEGATE_TIMEOUT_NANOS));
    }

    private boolean takeToken() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
