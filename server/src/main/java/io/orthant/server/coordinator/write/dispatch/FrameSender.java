package io.orthant.server.coordinator.write.dispatch;

import io.orthant.server.coordinator.write.dispatch.WritePart.Attempt;
import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Proposal;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Relay;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteFrame;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Coalesces proposals into one frame per node. An idle sender flushes at once; a busy one pauses between flushes. Pacing by
 * time, not by frames in flight, keeps a stalled range from delaying the others on its node. Only the event loop may call
 * it.
 */
final class FrameSender {

    private record Destination(String nodeId, Lane lane) {}

    private static final class FrameStream {
        private final long id;
        private long frameCount;

        FrameStream(long id) {
            this.id = id;
        }
    }

    /** What the next flush sends to one destination. */
    private record Batch(List<Attempt> attempts, List<Long> lateAttemptIds) {}

    private final Environment environment;
    private final Transport transport;
    private final Consumer<Attempt> unsentAttemptHandler;
    private final Pacer pacer;
    private final Map<Destination, FrameStream> streams = new HashMap<>();
    private Map<Destination, Batch> pendingBatches = new LinkedHashMap<>();

    /** @param unsentAttemptHandler receives each attempt that the transport certainly did not send */
    FrameSender(Environment environment, Transport transport, Pacing pacing, Consumer<Attempt> unsentAttemptHandler) {
        this.environment = environment;
        this.transport = transport;
        this.unsentAttemptHandler = unsentAttemptHandler;
        pacer = new Pacer(environment.loop(), pacing, this::flushBatches);
    }

    void sendAttempt(Attempt attempt) {
        if (attempt.getLane() == Lane.BULK) {
            sendFrame(new Destination(attempt.nodeId(), Lane.BULK), List.of(attempt), List.of());
        } else {
            getBatch(attempt).attempts.add(attempt);
        }
    }

    /** Asks the receiver whether it has the attempt. The question follows it on its connection, so a late one is not taken for lost. */
    void sendInquiry(Attempt attempt) {
        getBatch(attempt).lateAttemptIds.add(attempt.id());
    }

    private Batch getBatch(Attempt attempt) {
        pacer.requestFlush();
        return pendingBatches.computeIfAbsent(
                new Destination(attempt.nodeId(), attempt.getLane()),
                _ -> new Batch(new ArrayList<>(), new ArrayList<>()));
    }

    private int flushBatches() {
        Map<Destination, Batch> batches = pendingBatches;
        pendingBatches = new LinkedHashMap<>();
        batches.forEach((destination, batch) -> {
            List<Attempt> attempts = batch.attempts;
            attempts.removeIf(attempt -> !attempt.part().isOpen());
            int start = 0;
            int byteCount = 0;
            for (int index = 0; index + 1 < attempts.size(); index++) {
                byteCount += attempts.get(index).part().getByteCount();
                if (byteCount > WriteBudget.BULK_BYTES) {
                    sendFrame(destination, attempts.subList(start, index + 1), List.of());
                    start = index + 1;
                    byteCount = 0;
                }
            }
            sendFrame(destination, attempts.subList(start, attempts.size()), batch.lateAttemptIds);
        });
        return batches.size();
    }

    private void sendFrame(Destination destination, List<Attempt> attempts, List<Long> lateAttemptIds) {
        long now = environment.loop().getNanoTime();
        long timeoutNanos = 0;
        List<Proposal> proposals = new ArrayList<>(attempts.size());
        for (Attempt attempt : attempts) {
            WriteRequest request = attempt.part().request;
            attempt.part().flushNanos = now;
            timeoutNanos = Math.max(timeoutNanos, request.deadlineNanos - now);
            Relay relay = attempt.isRelayed()
                    ? new Relay(request.hopCount + 1, request.relayDeadlineNanos - now, request.getExpectedNanos())
                    : null;
            proposals.add(new Proposal(attempt.id(), attempt.part().toWrite(), relay));
        }
        FrameStream stream = streams.computeIfAbsent(
                destination, _ -> new FrameStream(environment.random().nextLong()));
        WriteFrame frame = new WriteFrame(
                stream.id,
                stream.frameCount++,
                now,
                timeoutNanos,
                proposals,
                lateAttemptIds,
                destination.lane() == Lane.INTERACTIVE ? Lane.INTERACTIVE : null);
        long deadlineNanos = lateAttemptIds.isEmpty() ? now + timeoutNanos : Transport.NO_DEADLINE;
        if (!transport.send(destination.nodeId(), destination.lane(), frame, deadlineNanos)) {
            attempts.forEach(unsentAttemptHandler);
        }
    }
}
