package io.orthant.server.coordinator.write.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.dispatch.Permit;
import io.orthant.server.coordinator.write.dispatch.WriteDispatcher;
import io.orthant.server.coordinator.write.locks.PendingTagRecords;
import io.orthant.server.coordinator.write.locks.TagLockQueue;
import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteMessages.LeaderProbe;
import io.orthant.server.coordinator.write.protocol.WriteMessages.LeaderProbeReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.LostReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Proposal;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Relay;
import io.orthant.server.coordinator.write.protocol.WriteMessages.RelayReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.ReplicaReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.ReplicaReport;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Reply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteFrame;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteReplies;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Stage;
import io.orthant.server.trace.Trace;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving side: proposes parts to local replicas, relays them, and answers probes. Runs on the event loop. */
public final class WriteService {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteService.class);

    /** How long an acknowledgement waits for the rest of its frame: longer than a commit on a busy node. */
    private static final long ACKNOWLEDGEMENT_DELAY_NANOS = MILLISECONDS.toNanos(25);

    private final EventLoop loop;
    private final Transport transport;
    private final LocalReplicas replicas;
    private final WriteDispatcher dispatcher;
    private final WriteBudget budget;
    private final PendingTagRecords pendingRecords;
    private final TagLockQueue tagLocks;
    private final ProposalTimer proposalTimer;
    private final Counter expiredCounter;
    private final DuplicateFilter duplicates = new DuplicateFilter();
    private final PendingUpdates pendingUpdates = new PendingUpdates();

    /** Those whose replies are not sent yet. The IDs of each sender start at a random value. */
    private final Set<Long> openAttemptIds = new HashSet<>();

    public WriteService(
            Environment environment,
            Transport transport,
            LocalReplicas replicas,
            WriteDispatcher dispatcher,
            WriteBudget budget) {
        this.loop = environment.loop();
        this.transport = transport;
        this.replicas = replicas;
        this.dispatcher = dispatcher;
        this.budget = budget;
        pendingRecords = new PendingTagRecords(environment.heapBytes(), replicas);
        expiredCounter = Counter.builder("orthant.write.expired.frames")
                .description("Frames that arrived after the deadlines of all their writes, and were dropped")
                .register(environment.metrics());
        proposalTimer = new ProposalTimer(loop);
        tagLocks = new TagLockQueue(loop, pendingRecords);
    }

    public void start() {
        transport.register(WriteFrame.class, this::handleFrame);
        transport.register(
                LeaderProbe.class,
                (nodeId, probe) ->
                        transport.send(nodeId, Lane.INTERACTIVE, new LeaderProbeReply(listReports(probe.intervals()))));
    }

    private void handleFrame(String senderNodeId, WriteFrame frame) {
        if (!duplicates.admitFrame(frame.streamId(), frame.frameNumber())) {
            return;
        }
        List<Reply> lostReplies = new ArrayList<>(0);
        for (long attemptId : frame.lateAttemptIds()) {
            if (!openAttemptIds.contains(attemptId)) {
                lostReplies.add(new LostReply(attemptId));
            }
        }
        if (!lostReplies.isEmpty()) {
            transport.send(senderNodeId, frame.getReplyLane(), new WriteReplies(lostReplies, null));
        }
        if (!frame.proposals().isEmpty()
                && duplicates
                        .getClock(frame.streamId())
                        .detectExpiry(frame.sentNanos(), frame.timeoutNanos(), loop.getNanoTime())) {
            expiredCounter.increment();
            return;
        }
        if (frame.proposals().isEmpty()) {
            return;
        }
        FrameReplies replies = new FrameReplies(
                senderNodeId, frame.getReplyLane(), frame.proposals().size());
        List<Proposal> proposals = new ArrayList<>(frame.proposals());
        proposals.removeIf(proposal -> !isWellFormed(senderNodeId, proposal.write()));
        boolean overlaps = !openAttemptIds.isEmpty();
        proposals.forEach(proposal -> openAttemptIds.add(proposal.attemptId()));
        proposalTimer.submitFrame(proposals, overlaps, () -> startProposals(proposals, replies));
    }

    private void startProposals(List<Proposal> proposals, FrameReplies replies) {
        // As for a request at its entry node. Otherwise parts that exceed the limit together take one round trip each.
        boolean admitsAllParts = budget.isLoadLow();
        for (Proposal proposal : proposals) {
            if (proposal.relay() == null) {
                proposeWrite(proposal.attemptId(), proposal.write(), replies);
            } else {
                relayWrite(proposal.attemptId(), proposal.write(), proposal.relay(), admitsAllParts, replies);
            }
        }
    }

    /** A malformed entry in the log would stop every replica of its range, again at each restart. */
    private static boolean isWellFormed(String senderNodeId, Write write) {
        try {
            if (write.interval().isEmpty()) {
                throw new IllegalArgumentException("the interval is empty");
            }
            if (write.operation() instanceof Operation.PutMetadata) {
                throw new IllegalArgumentException("only the system range takes PutMetadata");
            }
            byte[] batch = write.operation().findBatch();
            if (batch != null) {
                UpdateBatch.wrap(batch).checkStructure(write.interval());
            }
            return true;
        } catch (IllegalArgumentException e) {
            LOGGER.error("Dropped a malformed write for {} from node {}", write.interval(), senderNodeId, e);
            return false;
        }
    }

    private void proposeWrite(long attemptId, Write write, FrameReplies replies) {
        IdInterval interval = write.interval();
        Trace trace = new Trace(replies.arrivalNanos);
        trace.endStage(Stage.DISPATCH, loop.getNanoTime());
        LocalReplica replica = replicas.findReplica(RangeDescriptor.toRangeId(interval.firstId()));
        // The callback must not capture write, whose batch would stay on the heap beside the log's copy.
        TagStep.Begin beginStep = write.operation() instanceof Operation.ChangeTags(TagStep.Begin step) ? step : null;
        LocalReplica.WriteCallback callback = new LocalReplica.WriteCallback() {
            private List<byte[]> payloads = List.of();

            @Override
            public void onPayload(byte[] payload) {
                payloads = List.of(payload);
            }

            @Override
            public Trace getTrace() {
                return trace;
            }

            @Override
            public void onOutcome(Outcome outcome, long count) {
                trace.endStage(Stage.ACKNOWLEDGEMENT, loop.getNanoTime());
                if (outcome == Outcome.DONE && replica != null && beginStep != null) {
                    tagLocks.recordAdmission(
                            beginStep,
                            Admission.decode(count),
                            replica.getView().tagRegistry());
                }
                boolean isMisrouted = outcome == Outcome.NOT_LEADER || outcome == Outcome.WRONG_RANGE;
                List<ReplicaReport> reports = isMisrouted ? listReports(List.of(interval)) : List.of();
                replies.addReply(
                        new ReplicaReply(attemptId, outcome, count, payloads, reports), outcome == Outcome.DONE, trace);
            }
        };
        if (replica == null) {
            callback.onOutcome(Outcome.WRONG_RANGE, 0);
            return;
        }
        Admission admission =
                write.operation() instanceof Operation.ChangeTags(TagStep.RegistryStep step) && replica.isLeader()
                        ? tagLocks.interceptStep(step, replica.getView())
                        : null;
        if (admission != null) {
            callback.onOutcome(Outcome.DONE, admission.encode());
        } else if (write.operation() instanceof Operation.ChangeTags(TagStep.Begin begin)) {
            replica.proposeWrite(write, pendingRecords.reserveOperation(begin.operation(), callback));
        } else {
            pendingUpdates.proposeWrite(write, callback, replica::proposeWrite);
        }
    }

    private void relayWrite(long attemptId, Write write, Relay relay, boolean isAdmitted, FrameReplies replies) {
        Trace trace = new Trace(replies.arrivalNanos);
        long charge = WriteBudget.computeRelayCharge(write.operation());
        if (isAdmitted) {
            budget.reserve(charge);
        } else if (!budget.tryReserve(charge)) {
            replies.addReply(
                    new RelayReply(attemptId, WriteResult.ofRejection(write.interval(), WriteResult.Cause.BUSY)),
                    false,
                    trace);
            return;
        }
        Permit permit = Permit.createUntracked(relay.expectedNanos(), _ -> {});
        long deadlineNanos = replies.arrivalNanos + relay.timeoutNanos();
        dispatcher.submitWrite(write, relay.hopCount(), deadlineNanos, permit, trace, result -> {
            budget.release(charge);
            replies.addReply(
                    new RelayReply(attemptId, result), result.failures().isEmpty(), trace);
        });
    }

    /** Looks up each interval, and goes through all replicas only for an interval that no single one matches. */
    private List<ReplicaReport> listReports(List<IdInterval> intervals) {
        Map<Long, LocalReplica> matchesByFirstId = new TreeMap<>();
        NavigableMap<Long, Long> lastIdsByFirstId = new TreeMap<>();
        for (IdInterval interval : intervals) {
            LocalReplica replica = replicas.findReplica(RangeDescriptor.toRangeId(interval.firstId()));
            if (replica != null && replica.getDescriptor().interval().equals(interval)) {
                matchesByFirstId.put(interval.firstId(), replica);
            } else {
                lastIdsByFirstId.merge(interval.firstId(), interval.lastId(), Math::max);
            }
        }
        if (!lastIdsByFirstId.isEmpty()) {
            for (LocalReplica replica : replicas.getReplicas()) {
                IdInterval bounds = replica.getDescriptor().interval();
                Map.Entry<Long, Long> probed = lastIdsByFirstId.floorEntry(bounds.lastId());
                if (probed != null && bounds.overlaps(new IdInterval(probed.getKey(), probed.getValue()))) {
                    matchesByFirstId.put(bounds.firstId(), replica);
                }
            }
        }
        return matchesByFirstId.values().stream()
                .map(LocalReplica::getStatus)
                .map(status -> new ReplicaReport(
                        status.descriptor(), status.term(), status.leaderNodeId(), status.isRecovering()))
                .toList();
    }

    /** Collects the replies to one frame, so that they usually return in one message. */
    private final class FrameReplies {
        private final String nodeId;
        private final Lane lane;
        private final long arrivalNanos = loop.getNanoTime();
        private Trace lastTrace = Trace.DISABLED;
        private List<Reply> unsentReplies = new ArrayList<>();
        private int outstandingCount;
        private EventLoop.@Nullable Timer timer;
        private boolean isSendDue;

        FrameReplies(String nodeId, Lane lane, int proposalCount) {
            this.lane = lane;
            this.nodeId = nodeId;
            this.outstandingCount = proposalCount;
        }

        /** Only an acknowledgement waits, because the retry of a refused part delays its request. */
        void addReply(Reply reply, boolean isAcknowledgement, Trace trace) {
            lastTrace = trace;
            unsentReplies.add(reply);
            outstandingCount--;
            if (isSendDue) {
                return;
            }
            if (outstandingCount == 0 || !isAcknowledgement) {
                isSendDue = true;
                if (timer != null) {
                    timer.cancel();
                }
                loop.execute(this::sendReplies);
            } else if (timer == null) {
                timer = loop.schedule(ACKNOWLEDGEMENT_DELAY_NANOS, this::sendReplies);
            }
        }

        private void sendReplies() {
            timer = null;
            isSendDue = false;
            transport.send(nodeId, lane, new WriteReplies(unsentReplies, lastTrace.finishForReply(loop.getNanoTime())));
            unsentReplies.forEach(reply -> openAttemptIds.remove(reply.attemptId()));
            unsentReplies = new ArrayList<>();
        }
    }
}
