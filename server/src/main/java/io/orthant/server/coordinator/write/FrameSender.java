package io.orthant.server.coordinator.write;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.orthant.server.coordinator.write.WriteMessages.Proposal;
import io.orthant.server.coordinator.write.WriteMessages.WriteFrame;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Pacing;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Coalesces proposals into one frame per node. An idle sender flushes at once; a busy one pauses between flushes. Pacing by
 * time, not by frames in flight, keeps a stalled range from delaying the others on its node. Only the event loop may call
 * it.
 */
final class FrameSender {
    /** Half of the time after which a dispatcher takes a reply for late. */
    private static final long MAX_PAUSE_NANOS = MICROSECONDS.toNanos(50_000);

    private record Destination(String nodeId, Lane lane) {}

    private static final class FrameStream {
        private final long id;
        private long frameCount;

        FrameStream(long id) {
            this.id = id;
        }
    }

    private final Environment environment;
    private final Transport transport;
    private final LongConsumer unsentAttemptHandler;
    private final Map<Destination, FrameStream> streams = new HashMap<>();
    private Map<String, List<Proposal>> pendingProposals = new LinkedHashMap<>();
    private long nextFlushNanos;

    /** @param unsentAttemptHandler receives the ID of each attempt that the transport certainly did not send */
    FrameSender(Environment environment, Transport transport, LongConsumer unsentAttemptHandler) {
        this.environment = environment;
        this.transport = transport;
        this.unsentAttemptHandler = unsentAttemptHandler;
        nextFlushNanos = environment.loop().getNanoTime();
    }

    void sendProposal(String nodeId, Proposal proposal) {
        if (WriteBudget.getByteCount(proposal.write().operation()) > WriteBudget.BULK_BYTES) {
            sendFrame(new Destination(nodeId, Lane.BULK), List.of(proposal));
            return;
        }
        if (pendingProposals.isEmpty()) {
            EventLoop loop = environment.loop();
            long delayNanos = nextFlushNanos - loop.getNanoTime();
            if (delayNanos > 0) {
                loop.schedule(delayNanos, this::flushProposals);
            } else {
                loop.execute(this::flushProposals);
            }
        }
        pendingProposals.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(proposal);
    }

    private void flushProposals() {
        Map<String, List<Proposal>> proposalsByNode = pendingProposals;
        pendingProposals = new LinkedHashMap<>();
        nextFlushNanos = environment.loop().getNanoTime()
                + Math.min(
                        proposalsByNode.size() * Pacing.getNanosPerWriteFrame(environment.workers()), MAX_PAUSE_NANOS);
        proposalsByNode.forEach((nodeId, proposals) -> {
            int start = 0;
            int byteCount = 0;
            for (int index = 0; index < proposals.size(); index++) {
                byteCount +=
                        WriteBudget.getByteCount(proposals.get(index).write().operation());
                if (byteCount > WriteBudget.BULK_BYTES || index + 1 == proposals.size()) {
                    sendFrame(new Destination(nodeId, Lane.REPLICATION), proposals.subList(start, index + 1));
                    start = index + 1;
                    byteCount = 0;
                }
            }
        });
    }

    private void sendFrame(Destination destination, List<Proposal> proposals) {
        FrameStream stream = streams.computeIfAbsent(
                destination, _ -> new FrameStream(environment.random().nextLong()));
        WriteFrame frame = new WriteFrame(stream.id, stream.frameCount++, proposals);
        if (!transport.send(destination.nodeId(), destination.lane(), frame)) {
            proposals.forEach(proposal -> unsentAttemptHandler.accept(proposal.attemptId()));
        }
    }
}
