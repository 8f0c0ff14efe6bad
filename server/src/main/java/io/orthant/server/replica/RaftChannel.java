package io.orthant.server.replica;

import io.orthant.raft.Entry;
import io.orthant.raft.RaftMessage;
import io.orthant.server.replica.ReplicaMessages.Envelope;
import io.orthant.server.replica.ReplicaMessages.RaftFrame;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Coalesces the Raft messages of all ranges per peer, and exchanges log positions with each frame. */
final class RaftChannel {
    /** Bounds the transient copies that encoding a frame takes. */
    private static final long MAX_FRAME_BYTES = 2 << 20;

    interface Listener {
        /** Called before any message of the frame that proved the rollback. */
        void onRollback(String witnessNodeId, RollbackDetector.Evidence evidence);

        void onEnvelope(String senderNodeId, Envelope envelope);
    }

    private final class Peer {
        final String nodeId;
        final HeartbeatBypass bypass = new HeartbeatBypass(loop.getNanoTime());
        long bootId;
        /** The peer has reported, during this boot, what it saw of earlier ones; until then it is told no position. */
        boolean isVerified;

        boolean hasRecentFrame;
        long receivedNanos;

        /** The position of this node that the peer has stored, according to its last frame. */
        long witnessedPosition;

        /** The position of the peer that this node has fsynced on request. */
        long storedPosition;

        boolean isStoring;

        List<Envelope> envelopes = new ArrayList<>();
        long queuedBytes;

        Peer(String nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final NodeStore store;
    private final RollbackDetector rollbackDetector;
    private final Listener listener;
    private final long bootId;
    private final Map<String, Peer> peers = new HashMap<>();
    private final List<Peer> pendingPeers = new ArrayList<>();
    private final Pacer pacer;

    RaftChannel(Environment environment, Transport transport, NodeStore store, Listener listener) {
        loop = environment.loop();
        pacer = new Pacer(environment.loop(), Pacing.forRaftFrames(environment.workers()), this::sendPendingFrames);
        this.transport = transport;
        this.store = store;
        rollbackDetector = store.getRollbackDetector();
        bootId = environment.random().nextLong() | 1;
        this.listener = listener;
    }

    /** Returns whether the peer has reported what it saw of this node. */
    boolean isVerified(String nodeId) {
        return peers.computeIfAbsent(nodeId, Peer::new).isVerified;
    }

    /** Returns whether the peer has answered during this boot, and has sent a frame within {@code timeoutNanos}. */
    boolean isResponsive(String nodeId, long timeoutNanos) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        return peer.isVerified && loop.getNanoTime() - peer.receivedNanos < timeoutNanos;
    }

    /** Returns whether the peer has stored a position that reveals every other disk of this node as old. */
    boolean isWitness(String nodeId) {
        return rollbackDetector.isInCurrentHistory(peers.computeIfAbsent(nodeId, Peer::new).witnessedPosition);
    }

    /** Asks the peer to become a {@link #isWitness witness}. The caller repeats the request until it is one. */
    void requestStorage(String nodeId) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        if (peer.isVerified && rollbackDetector.isInCurrentHistory(rollbackDetector.getReportablePosition())) {
            transport.send(nodeId, Transport.Lane.INTERACTIVE, createFrame(peer, List.of(), true));
        } else if (!peer.isVerified) {
            sendFrame(peer);
        }
    }

    /** Sends a frame at once. A peer that is not verified answers it. */
    void sendPosition(String nodeId) {
        sendFrame(peers.computeIfAbsent(nodeId, Peer::new));
    }

    /** Sends a frame unless the peer has been sent one since the last call. */
    void reportPosition(String nodeId) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        if (!peer.hasRecentFrame) {
            sendFrame(peer);
        }
        peer.hasRecentFrame = false;
    }

    void send(String nodeId, Envelope envelope) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        if (peer.envelopes.isEmpty()) {
            pendingPeers.add(peer);
        }
        peer.envelopes.add(envelope);
        if (envelope.message() instanceof RaftMessage.Append append) {
            for (Entry entry : append.entries()) {
                peer.queuedBytes += entry.getSizeBytes();
            }
        }
        if (peer.queuedBytes >= MAX_FRAME_BYTES) {
            sendFrame(peer);
        }
    }

    /** Sends the queued messages at once, unless the node has used up its share of frames; they then wait for more. */
    void flush() {
        if (!pendingPeers.isEmpty()) {
            pacer.flushOrSchedule();
        }
    }

    void handleFrame(String senderNodeId, RaftFrame frame) {
        Peer peer = peers.computeIfAbsent(senderNodeId, Peer::new);
        RollbackDetector.Evidence evidence = rollbackDetector.detectRollback(frame.seenPosition());
        if (evidence != null) {
            listener.onRollback(senderNodeId, evidence);
        }
        peer.bootId = frame.bootId();
        peer.isVerified |= frame.echoedBootId() == bootId;
        peer.receivedNanos = loop.getNanoTime();
        rollbackDetector.recordPeerPosition(senderNodeId, frame.bootId(), frame.position());
        // An earlier release stores what it has seen with its next batch, or within a second.
        peer.witnessedPosition = Objects.requireNonNullElse(frame.storedPosition(), frame.seenPosition());
        if (Boolean.TRUE.equals(frame.requestsStorage())) {
            storePosition(peer);
        }
        if (frame.position() == 0) {
            sendFrame(peer);
        }
        for (Envelope envelope : frame.envelopes()) {
            listener.onEnvelope(senderNodeId, envelope);
        }
    }

    private void storePosition(Peer peer) {
        if (peer.isStoring) {
            return;
        }
        peer.isStoring = true;
        long position = rollbackDetector.getPeerPosition(peer.nodeId);
        store.writePeerPosition(peer.nodeId, () -> {
            peer.isStoring = false;
            peer.storedPosition = position;
            transport.send(peer.nodeId, Transport.Lane.INTERACTIVE, createFrame(peer, List.of(), false));
        });
    }

    private int sendPendingFrames() {
        int frameCount = 0;
        for (Peer peer : pendingPeers) {
            if (!peer.envelopes.isEmpty()) {
                sendFrame(peer);
                frameCount++;
            }
        }
        pendingPeers.clear();
        return frameCount;
    }

    private void sendFrame(Peer peer) {
        RaftFrame frame = createFrame(peer, peer.envelopes, false);
        List<Envelope> copies = peer.bypass.recordFrame(peer.envelopes, peer.queuedBytes, loop.getNanoTime());
        peer.envelopes = new ArrayList<>();
        peer.queuedBytes = 0;
        peer.hasRecentFrame = true;
        transport.send(peer.nodeId, Transport.Lane.REPLICATION, frame);
        if (!copies.isEmpty()) {
            transport.send(peer.nodeId, Transport.Lane.INTERACTIVE, createFrame(peer, copies, false));
        }
    }

    private RaftFrame createFrame(Peer peer, List<Envelope> envelopes, boolean requestsStorage) {
        return new RaftFrame(
                bootId,
                peer.bootId,
                peer.isVerified ? rollbackDetector.getReportablePosition() : 0,
                rollbackDetector.getPeerPosition(peer.nodeId),
                envelopes,
                peer.storedPosition,
                requestsStorage ? Boolean.TRUE : null);
    }
}
