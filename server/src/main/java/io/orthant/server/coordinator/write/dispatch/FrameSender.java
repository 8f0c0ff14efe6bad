package io.orthant.server.coordinator.write.dispatch;

import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Proposal;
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
import java.util.function.LongConsumer;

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

    private final Environment environment;
    private final Transport transport;
    private final LongConsumer sentAttemptHandler;
    private final LongConsumer unsentAttemptHandler;
    private final Pacer pacer;
    private final Map<Destination, FrameStream> streams = new HashMap<>();
    private Map<String, List<Proposal>> pendingProposals = new LinkedHashMap<>();

    /** @param unsentAttemptHandler receives the ID of each attempt that the transport certainly did not send */
    FrameSender(
            Environment environment,
            Transport transport,
            Pacing pacing,
            LongConsumer sentAttemptHandler,
            LongConsumer unsentAttemptHandler) {
        this.sentAttemptHandler = sentAttemptHandler;
        this.environment = environment;
        this.transport = transport;
        this.unsentAttemptHandler = unsentAttemptHandler;
        pacer = new Pacer(environment.loop(), pacing, this::flushProposals);
    }

    void sendProposal(String nodeId, Proposal proposal) {
        if (WriteBudget.getByteCount(proposal.write().operation()) > WriteBudget.BULK_BYTES) {
            sendFrame(new Destination(nodeId, Lane.BULK), List.of(proposal));
            return;
        }
        pendingProposals.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(proposal);
        pacer.requestFlush();
    }

    private int flushProposals() {
        Map<String, List<Proposal>> proposalsByNode = pendingProposals;
        pendingProposals = new LinkedHashMap<>();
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
        return proposalsByNode.size();
    }

    private void sendFrame(Destination destination, List<Proposal> proposals) {
        FrameStream stream = streams.computeIfAbsent(
                destination, _ -> new FrameStream(environment.random().nextLong()));
        WriteFrame frame = new WriteFrame(stream.id, stream.frameCount++, proposals);
        LongConsumer handler = transport.send(destination.nodeId(), destination.lane(), frame)
                ? sentAttemptHandler
                : unsentAttemptHandler;
        proposals.forEach(proposal -> handler.accept(proposal.attemptId()));
    }
}
