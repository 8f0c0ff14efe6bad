package io.orthant.server.coordinator.write.dispatch;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Completion;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.coordinator.write.protocol.WriteResult.Cause;
import io.orthant.server.coordinator.write.protocol.WriteResult.Failure;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Write;
import io.orthant.server.trace.RoundTrip;
import io.orthant.server.trace.Stage;
import io.orthant.server.trace.StageTimes;
import io.orthant.server.trace.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A request in progress. Its open parts, acknowledged parts and failures always tile the IDs that it affects. */
final class WriteRequest {
    final String producerId;
    final long sequence;

    /** The number of relays that the request has reached; 0 on the node where it entered. */
    final int hopCount;

    final long startNanos;
    final long deadlineNanos;

    /** When relays give up: early enough for their precise results to arrive before the deadline. */
    final long relayDeadlineNanos;

    final Trace trace;
    final List<Long> attemptIds = new ArrayList<>();

    /** Whether a part has waited for a leader, or was answered only after a failed attempt. */
    boolean hasMetFault;

    private final Set<WritePart> openParts = new LinkedHashSet<>();
    private final Deque<WritePart> deferredParts = new ArrayDeque<>(0);
    private final List<Failure> failures = new ArrayList<>();
    private final List<byte[]> payloads = new ArrayList<>();
    private final Permit permit;
    private final Consumer<WriteResult> callback;
    private WritePart.@Nullable Attempt lastAttempt;
    private @Nullable RoundTrip lastRoundTrip;
    private long count;
    private long reportedAgeNanos;
    private int reportedPartCount;
    private boolean hasAcknowledgedPart;

    WriteRequest(
            Write write,
            int hopCount,
            long startNanos,
            long deadlineNanos,
            Permit permit,
            Trace trace,
            Consumer<WriteResult> callback) {
        this.trace = trace;
        this.producerId = write.producerId();
        this.sequence = write.sequence();
        this.hopCount = hopCount;
        this.permit = permit;
        this.startNanos = startNanos;
        this.deadlineNanos = deadlineNanos;
        this.relayDeadlineNanos = deadlineNanos - (deadlineNanos - startNanos) / 10;
        this.callback = callback;
    }

    WritePart addPart(IdInterval interval, Operation operation, boolean mayApply) {
        WritePart part = new WritePart(this, interval, operation, mayApply);
        openParts.add(part);
        return part;
    }

    List<WritePart> copyOpenParts() {
        return new ArrayList<>(openParts);
    }

    boolean hasOpenParts() {
        return !openParts.isEmpty();
    }

    long getExpectedNanos() {
        return permit.getGrant().expectedNanos();
    }

    /** Returns how long a node may leave a ping unanswered before the parts are sent elsewhere. */
    long getMaxSilenceNanos() {
        return Math.clamp(getExpectedNanos(), PeerMonitor.SHORT_SILENCE_NANOS, PeerMonitor.LONG_SILENCE_NANOS);
    }

    /** Reports the open parts once the request is late, and after a change at most as often as its age grows by a quarter. */
    void reportProgress(long ageNanos, Function<List<WritePart>, List<IdInterval>> intervalFinder) {
        if (ageNanos < permit.getGrant().lateNanos()
                || ageNanos < reportedAgeNanos + reportedAgeNanos / 4
                || openParts.size() == reportedPartCount) {
            return;
        }
        reportedAgeNanos = ageNanos;
        reportedPartCount = openParts.size();
        permit.reportLateIntervals(Permit.joinIntervals(intervalFinder.apply(
                openParts.stream().filter(part -> !part.lacksDiskSpace).toList())));
    }

    boolean isOpen(WritePart part) {
        return openParts.contains(part);
    }

    void removePart(WritePart part) {
        openParts.remove(part);
        deferredParts.remove(part);
    }

    void deferPart(WritePart part) {
        deferredParts.add(part);
    }

    boolean isDeferred(WritePart part) {
        return deferredParts.contains(part);
    }

    /** Returns the next deferred part if no other part is open, or null. */
    @Nullable
    WritePart pollDeferredPart() {
        return openParts.size() == deferredParts.size() ? deferredParts.poll() : null;
    }

    void recordAcknowledgement(long partCount, List<byte[]> partPayloads) {
        count += partCount;
        if (!partPayloads.isEmpty()) {
            payloads.addAll(partPayloads);
        }
        hasAcknowledgedPart = true;
    }

    void recordFailure(WritePart part, Cause cause) {
        failures.add(new Failure(part.interval, cause, part.mayApply()));
    }

    void recordReply(WritePart.Attempt attempt, long receivedNanos, @Nullable StageTimes remoteTimes) {
        lastAttempt = attempt;
        lastRoundTrip = new RoundTrip(
                attempt.isRelayed() ? Stage.CELL_NETWORK : Stage.REPLICA_NETWORK,
                attempt.part().flushNanos,
                receivedNanos,
                remoteTimes);
    }

    void reportResult() {
        if (lastAttempt != null && lastRoundTrip != null) {
            trace.endStage(Stage.DISPATCH, lastAttempt.sentNanos());
            trace.endStage(hopCount == 0 ? Stage.ENTRY_BATCH : Stage.CELL_BATCH, lastRoundTrip.sentNanos());
            trace.addRoundTrip(lastRoundTrip);
        }
        failures.sort(Comparator.comparingLong(failure -> failure.interval().firstId()));
        permit.release(getCompletion());
        callback.accept(new WriteResult(count, payloads, hasAcknowledgedPart, List.copyOf(failures)));
    }

    /** A range that is known to be lost adds no latency, so the rest of its request still measures the load. */
    private Completion getCompletion() {
        if (failures.isEmpty()) {
            return hasMetFault ? Completion.OTHER : Completion.SUCCESS;
        }
        if (failures.stream().anyMatch(failure -> failure.cause() == Cause.TIMEOUT)) {
            return Completion.TIMEOUT;
        }
        boolean isAnsweredPromptly = lastAttempt != null && !hasMetFault && reportedPartCount == 0;
        return isAnsweredPromptly && failures.stream().allMatch(failure -> failure.cause() == Cause.UNAVAILABLE)
                ? Completion.SUCCESS
                : Completion.OTHER;
    }
}
