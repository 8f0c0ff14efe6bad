package io.orthant.server.coordinator.write.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.dispatch.WritePart.Attempt;
import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Proposal;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Relay;
import io.orthant.server.coordinator.write.protocol.WriteMessages.RelayReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.ReplicaReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Reply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteReplies;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.coordinator.write.protocol.WriteResult.Cause;
import io.orthant.server.coordinator.write.protocol.WriteResult.Failure;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers;
import io.orthant.server.trace.StageTimes;
import io.orthant.server.trace.Trace;
import io.orthant.server.transport.Pacing;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts requests at range bounds and retries each part until it is acknowledged or fails. A late reply triggers only small
 * probes; the part itself is sent again when they find another leader, so slowness does not multiply the load. Only the
 * event loop may call it.
 */
public final class WriteDispatcher {
    /** How often a request looks for late replies; most requests finish before the first check. */
    private static final long CHECK_PERIOD_NANOS = MILLISECONDS.toNanos(35);

    /** For a request that only waits for leaders. A relay holds thousands of them during an election. */
    private static final long WAITING_CHECK_PERIOD_NANOS = MILLISECONDS.toNanos(140);

    /** Above a relay's pause plus a commit, so that a healthy relay is rarely pinged. */
    private static final long LATE_RELAY_NANOS = MILLISECONDS.toNanos(60);

    /** Far above a pause of the sender plus a commit, so that probes do not feed an overload; far below an election. */
    private static final long LATE_REPLY_NANOS = MILLISECONDS.toNanos(200);

    /** Covers a message that was lost without a disconnect. Doubles with each unanswered attempt. */
    private static final long RESEND_NANOS = MILLISECONDS.toNanos(1000);

    /** Longer than an election, which a relay waits out by itself. A copy would only double the parts that it holds. */
    private static final long RELAYED_RESEND_NANOS = MILLISECONDS.toNanos(2000);

    /** Large parts get extra time before a resend, as if they were replicated at 1 MB/s. */
    private static final long RESEND_NANOS_PER_BYTE = 1000;

    /** Retries back off from 1 ms to 2^7 ms. */
    private static final int MAX_BACKOFF_EXPONENT = 7;

    /** A part sees two fresh probe rounds before it fails, in case its range has just recovered. */
    private static final int MIN_PROBE_ROUNDS = 2;

    /** A cell's relay, then a follower that can reach the leader. */
    private static final int MAX_HOP_COUNT = 2;

    private final Environment environment;
    private final EventLoop loop;
    private final Transport transport;
    private final ClusterView view;
    private final PeerMonitor peers;
    private final LeaderLocator locator;
    private final RelaySelector relays;
    private final FrameSender leaderSender;
    private final FrameSender relaySender;
    private final Counter retryCounter;
    private final CutBudget cutBudget;
    private final Map<Long, Attempt> unansweredAttempts = new LinkedHashMap<>();

    /** Starts at a random value, so that a reply to an earlier boot matches nothing. */
    private long nextAttemptId;

    public WriteDispatcher(Environment environment, Transport transport, ClusterView view, int relayNodeCount) {
        this.environment = environment;
        this.loop = environment.loop();
        this.transport = transport;
        this.view = view;
        cutBudget = new CutBudget(environment.heapBytes());
        peers = new PeerMonitor(loop, transport);
        locator = new LeaderLocator(environment, transport, view, peers);
        relays = new RelaySelector(loop, view, peers, relayNodeCount);
        Workers workers = environment.workers();
        leaderSender = new FrameSender(
                environment,
                transport,
                Pacing.forWriteFrames(workers),
                this::handleSentAttempt,
                this::handleUnsentAttempt);
        relaySender = new FrameSender(
                environment,
                transport,
                Pacing.forRelayedFrames(workers),
                this::handleSentAttempt,
                this::handleUnsentAttempt);
        retryCounter = Counter.builder("orthant.write.retries")
                .description("Parts of write requests that were refused or unanswered and dispatched again")
                .register(environment.metrics());
        nextAttemptId = environment.random().nextLong() >>> 2;
    }

    public static long[] getFirstIds(List<Route> routes) {
        long[] firstIds = new long[routes.size()];
        Arrays.setAll(firstIds, index -> routes.get(index).getInterval().firstId());
        return firstIds;
    }

    public void start() {
        locator.start();
        transport.register(WriteReplies.class, (nodeId, message) -> {
            peers.recordMessage(nodeId);
            message.replies().forEach(reply -> handleReply(nodeId, reply, message.times()));
        });
        transport.addDisconnectListener(this::handleDisconnect);
    }

    /** Applies {@code write} to every range in its interval and calls {@code callback} once. */
    public void submitWrite(
            Write write, int hopCount, long deadlineNanos, Trace trace, Consumer<WriteResult> callback) {
        if (!view.isReady()) {
            callback.accept(WriteResult.ofRejection(write.interval(), Cause.UNAVAILABLE));
            return;
        }
        WriteRequest request = new WriteRequest(write, hopCount, loop.getNanoTime(), deadlineNanos, trace, callback);
        WritePart whole = request.addPart(write.interval(), write.operation(), false);
        scheduleCheck(request);
        whole.usesCellRelay =
                hopCount == 0 && whole.getByteCount() <= WriteBudget.BULK_BYTES && relays.isRelayed(write.interval());
        dispatchPart(whole);
    }

    private void dispatchPart(WritePart part) {
        if (!part.isOpen()) {
            return;
        }
        if (loop.getNanoTime() - part.request.deadlineNanos >= 0) {
            failPart(part, part.cause);
            return;
        }
        Route route = Objects.requireNonNull(view.findRoute(part.interval.firstId()));
        if (route.getInterval().lastId() < part.interval.lastId()) {
            cutPart(part);
            return;
        }
        String relayNodeId = part.usesCellRelay && canRelay(part.request) ? relays.selectRelay(route) : null;
        if (relayNodeId != null) {
            sendPart(part, relayNodeId, true);
            return;
        }
        if (route.leaderNodeId() == null || peers.isSuspected(route.leaderNodeId())) {
            locator.startSearch(route);
        }
        LeaderLocator.Search search = locator.findActiveSearch(route);
        if (search == null) {
            sendPart(part, route.getPreferredNodeId(), false);
            return;
        }
        String followerNodeId = findRelayingFollower(part, search);
        part.cause = Cause.UNAVAILABLE;
        if (followerNodeId != null) {
            sendPart(part, followerNodeId, true);
        } else if (part.probeRoundCount++ >= MIN_PROBE_ROUNDS && search.hasLostMajority(route)) {
            failPart(part, Cause.UNAVAILABLE);
        } else {
            search.awaitNextRound(() -> dispatchPart(part));
        }
    }

    private boolean canRelay(WriteRequest request) {
        return request.hopCount < MAX_HOP_COUNT && request.relayDeadlineNanos - loop.getNanoTime() > 0;
    }

    private @Nullable String findRelayingFollower(WritePart part, LeaderLocator.Search search) {
        return part.allowsFollowerRelay && canRelay(part.request) ? search.findFollowerWithLeader() : null;
    }

    /** Adjusts a new piece before it is dispatched; it may also remove it from its request. */
    private interface PieceInitializer {
        void initializePiece(WritePart piece, int index);
    }

    private void cutPart(WritePart part) {
        long[] firstIds = getFirstIds(view.getRoutes(part.interval));
        firstIds[0] = part.interval.firstId();
        if (part.getByteCount() <= WriteBudget.BULK_BYTES) {
            cutWithinBudget(part, firstIds, Runnable::run);
        } else {
            environment.workers().execute(Workers.Priority.WRITE, () -> cutWithinBudget(part, firstIds, loop));
        }
    }

    /** The ranges whose pieces exceed the budget stay in one piece, which waits for the others. */
    private void cutWithinBudget(WritePart part, long[] rangeFirstIds, Executor loopExecutor) {
        byte[] batch = part.operation.findBatch();
        CutBudget.Reservation reservation = batch == null
                ? new CutBudget.Reservation(rangeFirstIds.length, 0)
                : cutBudget.reservePieces(UpdateBatch.wrap(batch).measureParts(rangeFirstIds), batch.length);
        long[] firstIds = Arrays.copyOf(rangeFirstIds, Math.min(rangeFirstIds.length, reservation.pieceCount() + 1));
        @Nullable Operation[] operations = part.cutOperation(firstIds);
        loopExecutor.execute(() -> {
            replacePart(part, firstIds, operations, (piece, index) -> {
                piece.usesCellRelay = part.usesCellRelay;
                if (index == reservation.pieceCount()) {
                    part.request.deferPart(piece);
                } else if (batch != null) {
                    piece.chargedBytes = piece.getByteCount();
                    cutBudget.chargeBytes(piece.chargedBytes);
                }
            });
            cutBudget.releaseBytes(reservation.byteCount());
        });
    }

    private void replacePart(
            WritePart part, long[] firstIds, @Nullable Operation[] operations, PieceInitializer initializer) {
        if (!part.isOpen()) {
            return;
        }
        List<WritePart> pieces = new ArrayList<>();
        for (int index = 0; index < firstIds.length; index++) {
            Operation operation = operations[index];
            if (operation != null) {
                WritePart piece =
                        part.request.addPart(part.getPieceInterval(firstIds, index), operation, part.mayApply());
                initializer.initializePiece(piece, index);
                if (!part.request.isDeferred(piece)) {
                    pieces.add(piece);
                }
            }
        }
        closePart(part);
        pieces.forEach(this::dispatchPart);
    }

    private void sendPart(WritePart part, String nodeId, boolean isRelayed) {
        WriteRequest request = part.request;
        long now = loop.getNanoTime();
        Attempt attempt = new Attempt(nextAttemptId++, part, nodeId, isRelayed, now);
        part.attempt = attempt;
        part.unansweredAttemptCount++;
        part.probeRoundCount = 0;
        part.cause = Cause.TIMEOUT;
        unansweredAttempts.put(attempt.id(), attempt);
        request.attemptIds.add(attempt.id());

        Relay relay = isRelayed ? new Relay(request.hopCount + 1, request.relayDeadlineNanos - now) : null;
        (isRelayed ? relaySender : leaderSender)
                .sendProposal(nodeId, new Proposal(attempt.id(), part.toWrite(), relay));
    }

    /** Marks an attempt as answered, and returns it if its part is still open. */
    private @Nullable Attempt takeAttempt(long attemptId) {
        Attempt attempt = unansweredAttempts.remove(attemptId);
        if (attempt == null || !attempt.part().isOpen()) {
            return null;
        }
        attempt.part().unansweredAttemptCount--;
        return attempt;
    }

    private void handleSentAttempt(long attemptId) {
        Attempt attempt = unansweredAttempts.get(attemptId);
        if (attempt != null) {
            attempt.part().flushNanos = loop.getNanoTime();
        }
    }

    private void handleUnsentAttempt(long attemptId) {
        Attempt attempt = takeAttempt(attemptId);
        if (attempt != null && attempt.equals(attempt.part().attempt)) {
            peers.suspectNode(attempt.nodeId());
            retryPart(attempt.part(), Cause.UNAVAILABLE);
        }
    }

    private void handleDisconnect(String nodeId) {
        peers.suspectNode(nodeId);
        for (Attempt attempt : List.copyOf(unansweredAttempts.values())) {
            WritePart part = attempt.part();
            if (attempt.nodeId().equals(nodeId) && attempt.equals(part.attempt) && part.isOpen()) {
                retryPart(part, Cause.UNAVAILABLE);
            }
        }
    }

    private void handleReply(String nodeId, Reply reply, @Nullable StageTimes remoteTimes) {
        Attempt attempt = takeAttempt(reply.attemptId());
        if (attempt == null) {
            return;
        }
        WritePart part = attempt.part();
        boolean isCurrent = attempt.equals(part.attempt);
        if (isCurrent) {
            part.request.recordReply(attempt, loop.getNanoTime(), remoteTimes);
        }
        switch (reply) {
            case ReplicaReply replicaReply -> handleReplicaReply(part, isCurrent, nodeId, replicaReply);
            case RelayReply relayReply -> handleRelayResult(part, isCurrent, relayReply.result());
        }
    }

    private void handleReplicaReply(WritePart part, boolean isCurrent, String nodeId, ReplicaReply reply) {
        Outcome outcome = reply.outcome();
        part.hasUnknownOutcome |= outcome == Outcome.UNKNOWN;
        if (outcome == Outcome.DONE) {
            acknowledgePart(part, reply.count(), reply.payloads());
        } else if (outcome == Outcome.STALE_SEQUENCE) {
            failPart(part, Cause.STALE_SEQUENCE);
        } else if (isCurrent && outcome == Outcome.PRODUCER_LIMIT) {
            failPart(part, Cause.PRODUCER_LIMIT);
        } else if (isCurrent && outcome == Outcome.TAG_LIMIT) {
            failPart(part, Cause.TAG_LIMIT);
        } else if (isCurrent && outcome == Outcome.FENCED) {
            failPart(part, Cause.FENCED);
        } else if (isCurrent && outcome == Outcome.LOW_DISK) {
            retryPart(part, Cause.LOW_DISK);
        } else if (isCurrent && outcome == Outcome.BUSY) {
            retryPart(part, Cause.BUSY);
        } else if (isCurrent) {
            locator.learnReports(nodeId, reply.reports());
            List<Route> routes = view.getRoutes(part.interval);
            if (routes.size() == 1) {
                locator.startSearch(routes.getFirst());
            }
            retryPart(part, Cause.UNAVAILABLE);
        }
    }

    private void handleRelayResult(WritePart part, boolean isCurrent, WriteResult result) {
        if (result.failures().isEmpty()) {
            acknowledgePart(part, result.count(), result.payloads());
        } else if (!isCurrent) {
            part.hasUnknownOutcome |=
                    result.hasAcknowledgedPart() || result.failures().stream().anyMatch(Failure::mayApply);
        } else if (result.isOverloaded()) {
            retryPart(part, result.failures().getFirst().cause());
        } else {
            takeOverFailures(part, result);
        }
    }

    /** Continues with the intervals that a relay could not write, since the relay may be the node that is cut off. */
    private void takeOverFailures(WritePart part, WriteResult result) {
        part.attempt = null;
        TreeMap<Long, @Nullable Failure> pieces = new TreeMap<>();
        pieces.put(part.interval.firstId(), null);
        for (Failure failure : result.failures()) {
            pieces.put(failure.interval().firstId(), failure);
            if (failure.interval().lastId() < part.interval.lastId()) {
                pieces.put(failure.interval().lastId() + 1, null);
            }
        }
        long[] firstIds = pieces.keySet().stream().mapToLong(Long::longValue).toArray();
        if (result.hasAcknowledgedPart()) {
            part.request.recordAcknowledgement(result.count(), result.payloads());
        }
        replacePart(part, firstIds, part.cutOperation(firstIds), (piece, index) -> {
            Failure failure = pieces.get(firstIds[index]);
            if (failure == null) {
                part.request.removePart(piece);
            } else {
                piece.hasUnknownOutcome |= failure.mayApply();
                piece.cause = failure.cause();
                piece.allowsFollowerRelay = part.usesCellRelay;
            }
        });
    }

    private void retryPart(WritePart part, Cause cause) {
        part.attempt = null;
        part.cause = cause;
        retryCounter.increment();
        int exponent = Math.min(part.retryCount++, MAX_BACKOFF_EXPONENT);
        long delayNanos = MILLISECONDS.toNanos(1L << exponent);
        loop.schedule(environment.random().nextLong(delayNanos / 2, delayNanos), () -> dispatchPart(part));
    }

    private void scheduleCheck(WriteRequest request) {
        long periodNanos = request.isWaitingForLeaders() ? WAITING_CHECK_PERIOD_NANOS : CHECK_PERIOD_NANOS;
        long delayNanos = Math.clamp(request.deadlineNanos - loop.getNanoTime(), 0, periodNanos);
        request.checkTimer = loop.schedule(delayNanos, () -> {
            long now = loop.getNanoTime();
            for (WritePart part : request.copyOpenParts()) {
                if (now - request.deadlineNanos >= 0) {
                    failPart(part, part.cause);
                } else if (part.attempt != null) {
                    checkAttempt(part, part.attempt, now - part.attempt.sentNanos());
                }
            }
            if (request.hasOpenParts()) {
                scheduleCheck(request);
            }
        });
    }

    private void checkAttempt(WritePart part, Attempt attempt, long ageNanos) {
        long resendNanos = ((attempt.isRelayed() ? RELAYED_RESEND_NANOS : RESEND_NANOS)
                        + part.getByteCount() * RESEND_NANOS_PER_BYTE)
                << Math.min(part.unansweredAttemptCount - 1, MAX_BACKOFF_EXPONENT);
        if (attempt.isRelayed()) {
            if (ageNanos > LATE_RELAY_NANOS) {
                peers.pingLateNode(attempt.nodeId(), ageNanos);
            }
            boolean isReplaced = peers.isSuspected(attempt.nodeId())
                    && !(part.usesCellRelay
                            && attempt.nodeId()
                                    .equals(relays.selectRelay(
                                            view.getRoutes(part.interval).getFirst())));
            if (isReplaced || ageNanos > resendNanos) {
                retryPart(part, Cause.TIMEOUT);
            }
        } else if (ageNanos > LATE_REPLY_NANOS) {
            Route route = Objects.requireNonNull(view.findRoute(part.interval.firstId()));
            LeaderLocator.Search search = locator.verifyLeader(route);
            boolean isSuperseded = search == null
                    ? !attempt.nodeId().equals(route.leaderNodeId())
                    : search.hasLostMajority(route) || findRelayingFollower(part, search) != null;
            if (isSuperseded || ageNanos > resendNanos) {
                retryPart(part, Cause.TIMEOUT);
            }
        }
    }

    private void acknowledgePart(WritePart part, long count, List<byte[]> payloads) {
        part.request.recordAcknowledgement(count, payloads);
        closePart(part);
    }

    private void failPart(WritePart part, Cause cause) {
        part.request.recordFailure(part, cause);
        closePart(part);
    }

    private void closePart(WritePart part) {
        WriteRequest request = part.request;
        request.removePart(part);
        cutBudget.releaseBytes(part.chargedBytes);
        part.chargedBytes = 0;
        WritePart resumedPart = request.pollDeferredPart();
        if (resumedPart != null) {
            loop.execute(() -> dispatchPart(resumedPart));
        }
        if (!request.hasOpenParts()) {
            if (request.checkTimer != null) {
                request.checkTimer.cancel();
            }
            request.attemptIds.forEach(unansweredAttempts::remove);
            request.reportResult();
        }
    }
}
