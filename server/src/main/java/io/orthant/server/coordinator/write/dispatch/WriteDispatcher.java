package io.orthant.server.coordinator.write.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.dispatch.WritePart.Attempt;
import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Completion;
import io.orthant.server.coordinator.write.protocol.WriteMessages.LostReply;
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
import io.orthant.server.rpc.Backoff;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.Workers;
import io.orthant.server.trace.StageTimes;
import io.orthant.server.trace.Trace;
import io.orthant.server.transport.Pacing;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts requests at range bounds and retries each part until it is acknowledged or fails. A part that is only late causes a ping
 * of its node and an inquiry, so slowness does not multiply the load. It is sent again only if it was refused or lost, its relay
 * is silent, or its range has another leader. Only the event loop may call it.
 */
public final class WriteDispatcher {
    /** From this many cores on, the event loop limits the rate of updates, and a worker cuts what takes longer than waking it. */
    private static final int MANY_CORE_COUNT = 8;

    private static final int MAX_LOOP_CUT_BYTES = 32 << 10;

    /** Above a relay's pause plus a commit, so that a healthy relay is rarely pinged. */
    private static final long LATE_RELAY_NANOS = MILLISECONDS.toNanos(60);

    /** Far above a pause of the sender plus a commit, and far below an election. */
    private static final long LATE_LEADER_NANOS = MILLISECONDS.toNanos(120);

    /** Covers a message that was lost without a disconnect. */
    private static final long INQUIRY_PERIOD_NANOS = MILLISECONDS.toNanos(1000);

    private static final Backoff BACKOFF = new Backoff(MILLISECONDS.toNanos(1), MILLISECONDS.toNanos(128));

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

    private final Set<WriteRequest> openRequests = new LinkedHashSet<>();
    private boolean isCheckScheduled;

    /** Starts at a random value, so that a reply to an earlier boot matches nothing. */
    private long nextAttemptId;

    public WriteDispatcher(
            Environment environment, Transport transport, ClusterView view, PeerMonitor peers, RelaySelector relays) {
        this.environment = environment;
        this.loop = environment.loop();
        this.transport = transport;
        this.view = view;
        this.peers = peers;
        this.relays = relays;
        cutBudget = new CutBudget(environment.getPool(MemoryUse.WRITE_PARTS));
        locator = new LeaderLocator(environment, transport, view, peers);
        Workers workers = environment.workers();
        leaderSender =
                new FrameSender(environment, transport, Pacing.forWriteFrames(workers), this::handleUnsentAttempt);
        relaySender =
                new FrameSender(environment, transport, Pacing.forRelayedFrames(workers), this::handleUnsentAttempt);
        retryCounter = Counter.builder("orthant.write.retries")
                .description("Parts of write requests that were refused or unanswered and dispatched again")
                .register(environment.metrics());
        nextAttemptId = environment.random().nextLong() >>> 2;
    }

    /** Returns the first ID of each known range that overlaps {@code interval}, ascending. */
    public static long[] listFirstIds(ClusterView view, IdInterval interval) {
        List<Route> routes = view.getRoutes(interval);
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

    /** Applies {@code write} to every range in its interval. Then it releases {@code permit} and calls {@code callback}. */
    public void submitWrite(
            Write write, int hopCount, long deadlineNanos, Permit permit, Trace trace, Consumer<WriteResult> callback) {
        if (!view.isReady()) {
            permit.release(Completion.OTHER);
            callback.accept(WriteResult.ofRejection(write.interval(), Cause.UNAVAILABLE));
            return;
        }
        WriteRequest request =
                new WriteRequest(write, hopCount, loop.getNanoTime(), deadlineNanos, permit, trace, callback);
        WritePart whole = request.addPart(write.interval(), write.operation(), false);
        openRequests.add(request);
        scheduleCheck();
        whole.usesCellRelay = hopCount == 0 && whole.getByteCount() <= WriteBudget.BULK_BYTES && relays.hasRelays();
        dispatchPart(whole);
    }

    private void dispatchPart(WritePart part) {
        if (!part.isOpen()) {
            return;
        }
        if (loop.getNanoTime() - part.request.deadlineNanos >= 0) {
            expirePart(part);
            return;
        }
        Route route = getRoute(part);
        if (route.getInterval().lastId() < part.interval.lastId()) {
            cutPart(part);
        } else if (!part.usesCellRelay) {
            dispatchToLeader(part, route);
        } else if (canRelay(part.request)) {
            String relayNodeId = relays.selectRelay(route, part);
            if (relayNodeId != null) {
                sendPart(part, relayNodeId, true);
            } else if (relays.tryBypassRelays(route)) {
                dispatchToLeader(part, route);
            } else {
                scheduleDispatch(part);
            }
        }
    }

    private Route getRoute(WritePart part) {
        return Objects.requireNonNull(view.findRoute(part.interval.firstId()));
    }

    private void dispatchToLeader(WritePart part, Route route) {
        boolean needsSearch =
                route.leaderNodeId() == null || peers.isSilent(route.leaderNodeId(), part.request.getMaxSilenceNanos());
        LeaderLocator.Search search = needsSearch ? locator.ensureSearch(route) : locator.findActiveSearch(route);
        if (search == null) {
            sendPart(part, route.getPreferredNodeId(), false);
            return;
        }
        String followerNodeId = findRelayingFollower(part, search);
        if (followerNodeId != null) {
            sendPart(part, followerNodeId, true);
        } else if ((search.isCurrent() || part.probeRoundCount++ >= LeaderLocator.MIN_PROBE_ROUNDS)
                && search.hasLostMajority(route)) {
            search.recordUse();
            failPart(part, Cause.UNAVAILABLE);
        } else {
            part.request.hasMetFault = true;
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
        long[] firstIds = listFirstIds(view, part.interval);
        firstIds[0] = part.interval.firstId();
        boolean hasManyCores = environment.workers().getParallelism() >= MANY_CORE_COUNT;
        if (part.getByteCount() <= (hasManyCores ? MAX_LOOP_CUT_BYTES : WriteBudget.BULK_BYTES)) {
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
                : Objects.requireNonNullElseGet(
                        cutBudget.tryReserveCopies(rangeFirstIds.length, batch.length),
                        () -> cutBudget.reservePieces(
                                UpdateBatch.wrap(batch).measureParts(rangeFirstIds), batch.length));
        long[] firstIds = Arrays.copyOf(rangeFirstIds, Math.min(rangeFirstIds.length, reservation.pieceCount() + 1));
        @Nullable Operation[] operations = part.cutOperation(firstIds);
        loopExecutor.execute(() -> {
            replacePart(part, firstIds, operations, (piece, index) -> {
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
                piece.usesCellRelay = part.usesCellRelay;
                piece.failedRelayNodeId = part.failedRelayNodeId;
                initializer.initializePiece(piece, index);
                if (piece.isOpen() && !part.request.isDeferred(piece)) {
                    pieces.add(piece);
                }
            }
        }
        closePart(part);
        pieces.forEach(this::dispatchPart);
    }

    private void sendPart(WritePart part, String nodeId, boolean isRelayed) {
        long now = loop.getNanoTime();
        Attempt attempt = new Attempt(nextAttemptId++, part, nodeId, isRelayed, now);
        part.attempt = attempt;
        part.unansweredAttemptCount++;
        part.probeRoundCount = 0;
        part.inquiryNanos = now + INQUIRY_PERIOD_NANOS;
        part.cause = part.failedRelayNodeId == null ? Cause.TIMEOUT : Cause.UNAVAILABLE;
        unansweredAttempts.put(attempt.id(), attempt);
        part.request.attemptIds.add(attempt.id());
        getSender(attempt).sendAttempt(attempt);
    }

    private FrameSender getSender(Attempt attempt) {
        return attempt.isRelayed() ? relaySender : leaderSender;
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

    private void handleUnsentAttempt(Attempt attempt) {
        if (takeAttempt(attempt.id()) != null && attempt.isCurrent()) {
            boolean isCongested = transport.isCongested(attempt.nodeId(), attempt.getLane());
            if (!isCongested) {
                peers.recordDisconnect(attempt.nodeId());
            }
            retryPart(attempt.part(), isCongested ? Cause.BUSY : Cause.TIMEOUT);
        }
    }

    private void handleDisconnect(String nodeId) {
        for (Attempt attempt : unansweredAttempts.values()) {
            if (attempt.nodeId().equals(nodeId) && attempt.isCurrent()) {
                retryPart(attempt.part(), Cause.TIMEOUT);
            }
        }
    }

    private void handleReply(String nodeId, Reply reply, @Nullable StageTimes remoteTimes) {
        // A lost attempt stays unanswered, since its reply may only have been overtaken.
        Attempt attempt =
                reply instanceof LostReply ? unansweredAttempts.get(reply.attemptId()) : takeAttempt(reply.attemptId());
        if (attempt == null) {
            return;
        }
        WritePart part = attempt.part();
        boolean isCurrent = attempt.isCurrent();
        if (isCurrent) {
            part.request.hasMetFault |= part.hasMetFault;
            part.request.recordReply(attempt, loop.getNanoTime(), remoteTimes);
        }
        switch (reply) {
            case ReplicaReply replicaReply -> handleReplicaReply(part, isCurrent, nodeId, replicaReply);
            case RelayReply relayReply -> handleRelayResult(part, isCurrent, nodeId, relayReply.result());
            case LostReply _ -> {
                if (isCurrent) {
                    retryPart(part, Cause.TIMEOUT);
                }
            }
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
        } else if (isCurrent && outcome == Outcome.READ_ONLY) {
            failPart(part, Cause.READ_ONLY);
        } else if (isCurrent && outcome == Outcome.LOW_DISK) {
            retryPart(part, Cause.LOW_DISK);
        } else if (isCurrent && outcome == Outcome.BUSY) {
            retryPart(part, Cause.BUSY);
        } else if (isCurrent) {
            locator.learnReports(nodeId, reply.reports());
            List<Route> routes = view.getRoutes(part.interval);
            if (routes.size() == 1) {
                var _ = locator.ensureSearch(routes.getFirst());
            }
            retryPart(part, Cause.TIMEOUT);
        }
    }

    private void handleRelayResult(WritePart part, boolean isCurrent, String nodeId, WriteResult result) {
        if (result.failures().isEmpty()) {
            acknowledgePart(part, result.count(), result.payloads());
        } else if (!isCurrent) {
            part.hasUnknownOutcome |=
                    result.hasAcknowledgedPart() || result.failures().stream().anyMatch(Failure::mayApply);
        } else if (result.isOverloaded() && result.failures().getFirst().cause() != Cause.READ_ONLY) {
            retryPart(part, result.failures().getFirst().cause());
        } else {
            takeOverFailures(part, nodeId, result);
        }
    }

    /** Continues once with the intervals in which a relay has found no leader, since it may be the node that is cut off. */
    private void takeOverFailures(WritePart part, String relayNodeId, WriteResult result) {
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
                piece.allowsFollowerRelay = false;
                piece.failedRelayNodeId = relayNodeId;
                if (failure.cause() != Cause.UNAVAILABLE || (part.usesCellRelay && part.failedRelayNodeId != null)) {
                    part.request.recordFailure(piece, failure.cause());
                    part.request.removePart(piece);
                }
            }
        });
    }

    private void retryPart(WritePart part, Cause cause) {
        part.attempt = null;
        part.cause = cause;
        part.lacksDiskSpace = cause == Cause.LOW_DISK;
        part.hasMetFault |= cause != Cause.BUSY;
        retryCounter.increment();
        scheduleDispatch(part);
    }

    private void scheduleDispatch(WritePart part) {
        // Aligned to the period, so that the parts of one failed frame share a frame again.
        long periodNanos = BACKOFF.getDelayNanos(part.retryCount++) / 2;
        loop.schedule(2 * periodNanos - Math.floorMod(loop.getNanoTime(), periodNanos), () -> dispatchPart(part));
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !openRequests.isEmpty()) {
            isCheckScheduled = true;
            loop.schedule(PeerMonitor.CHECK_PERIOD_NANOS, () -> {
                isCheckScheduled = false;
                List.copyOf(openRequests).forEach(this::checkRequest);
                scheduleCheck();
            });
        }
    }

    private void checkRequest(WriteRequest request) {
        long now = loop.getNanoTime();
        if (request.deadlineNanos - now < PeerMonitor.CHECK_PERIOD_NANOS) {
            loop.schedule(
                    Math.max(0, request.deadlineNanos - now),
                    () -> request.copyOpenParts().forEach(this::expirePart));
            return;
        }
        request.reportProgress(now - request.startNanos, this::listLateIntervals);
        if (now - request.startNanos
                >= Math.clamp(request.getExpectedNanos(), LATE_RELAY_NANOS, PeerMonitor.LONG_SILENCE_NANOS)) {
            for (WritePart part : request.copyOpenParts()) {
                if (part.attempt != null) {
                    checkAttempt(part, part.attempt, now);
                }
            }
        }
    }

    /** Returns the intervals of {@code parts}, and of all ranges behind a relay or leader of theirs that has a backlog. */
    private List<IdInterval> listLateIntervals(List<WritePart> parts) {
        List<IdInterval> intervals = new ArrayList<>();
        Set<Integer> cellIndexes = new HashSet<>();
        Set<String> leaderNodeIds = new HashSet<>();
        for (WritePart part : parts) {
            intervals.add(part.interval);
            Attempt attempt = part.attempt;
            if (attempt != null && peers.isBacklogged(attempt.nodeId())) {
                if (attempt.isRelayed() && part.usesCellRelay) {
                    cellIndexes.add(relays.getCellIndex(getRoute(part)));
                } else {
                    leaderNodeIds.add(attempt.nodeId());
                }
            }
        }
        if (!cellIndexes.isEmpty() || !leaderNodeIds.isEmpty()) {
            view.getRoutes(IdInterval.ALL).stream()
                    .filter(route -> cellIndexes.contains(relays.getCellIndex(route))
                            || leaderNodeIds.contains(route.leaderNodeId()))
                    .forEach(route -> intervals.add(route.getInterval()));
        }
        return intervals;
    }

    private void checkAttempt(WritePart part, Attempt attempt, long now) {
        long ageNanos = now - attempt.sentNanos();
        if (ageNanos < (attempt.isRelayed() ? LATE_RELAY_NANOS : LATE_LEADER_NANOS)) {
            return;
        }
        peers.pingNode(attempt.nodeId(), ageNanos);
        if (isSuperseded(part, attempt)) {
            retryPart(part, Cause.TIMEOUT);
        } else if (now - part.inquiryNanos >= 0) {
            part.inquiryNanos = now + INQUIRY_PERIOD_NANOS;
            getSender(attempt).sendInquiry(attempt);
        }
    }

    private boolean isSuperseded(WritePart part, Attempt attempt) {
        Route route = getRoute(part);
        boolean isSilent = peers.isSilent(attempt.nodeId(), part.request.getMaxSilenceNanos());
        if (attempt.isRelayed()) {
            return isSilent && !(part.usesCellRelay && attempt.nodeId().equals(relays.selectRelay(route, part)));
        }
        if (route.leaderNodeId() != null && !route.leaderNodeId().equals(attempt.nodeId())) {
            return true;
        }
        if (!isSilent) {
            return false;
        }
        LeaderLocator.Search search = locator.ensureSearch(route);
        return search.hasLostMajority(route) || findRelayingFollower(part, search) != null;
    }

    private void expirePart(WritePart part) {
        Route route = getRoute(part);
        LeaderLocator.Search search = locator.findActiveSearch(route);
        failPart(part, search != null && search.isLeaderless(route) ? Cause.UNAVAILABLE : part.cause);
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
            openRequests.remove(request);
            request.attemptIds.forEach(unansweredAttempts::remove);
            request.reportResult();
        }
    }
}
