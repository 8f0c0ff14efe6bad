package io.orthant.server.replica.group;

import io.orthant.raft.Entry;
import io.orthant.raft.RaftMessage;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.protocol.ReplicaMessages.WitnessReport;
import io.orthant.server.replica.range.LogRecords.DiskPosition;
import io.orthant.server.replica.store.NodeStore;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Coalesces the Raft messages of all ranges per peer, and exchanges log positions with each frame. */
public final class RaftChannel {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftChannel.class);

    /** Bounds the transient copies that encoding a frame takes. */
    private static final long MAX_FRAME_BYTES = 2 << 20;

    /** Nodes that share a range send each other a frame after at most 2 s. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A node without replicas has no reason to send frames, so it answers some, lest it seem silent. */
    private static final long REPLY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    public interface Listener {
        /**
         * Called after the node's store ID has changed, and before any message of the frame that proved the rollback.
         *
         * @param sparesSettledReplicas the lost position is of another incarnation, so a replica that counts under this one has lost nothing
         */
        void onRollback(boolean sparesSettledReplicas);

        void onEnvelope(String senderNodeId, Envelope envelope);

        /** The sender has called {@link #requestWakeUp}, or has restarted. */
        void onWakeUp(String senderNodeId);
    }

    private final class Peer {
        final String nodeId;
        final HeartbeatBypass bypass = new HeartbeatBypass(loop.getNanoTime());
        boolean hasRecentFrame;
        long receivedNanos = startNanos;
        long sentNanos = startNanos - REPLY_PERIOD_NANOS;

        /** The newest that a frame has reported. It names the peer's current process. */
        @Nullable
        DiskPosition position;

        /** The process that last announced an orderly stop. Its notice may arrive after the frames of its successor. */
        @Nullable
        Long stoppingRunId;

        int wakeUpNumber = firstWakeUpNumber;
        int receivedWakeUpNumber;

        /** See {@link #tickPeer}. */
        long lastTick;

        int silentTicks;
        int unsentTicks;
        boolean isPending;
        boolean isDegraded;
        List<Envelope> envelopes = new ArrayList<>();
        long queuedBytes;

        Peer(String nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final NodeStore store;
    private final Listener listener;
    private final Map<String, Peer> peers = new HashMap<>();
    private final List<Peer> pendingPeers = new ArrayList<>();
    private final Pacer pacer;
    private final long startNanos;

    /** Random, so that a restart of this node is a request for a wake-up. */
    private final int firstWakeUpNumber;

    /** True until the first tick, so that a node that has just started is handed no leadership. */
    private boolean isDegraded = true;

    private boolean discardsEnvelopes;

    public RaftChannel(Environment environment, Transport transport, NodeStore store, Listener listener) {
        loop = environment.loop();
        startNanos = loop.getNanoTime();
        firstWakeUpNumber = environment.random().nextInt();
        pacer = new Pacer(environment.loop(), Pacing.forRaftFrames(environment.workers()), this::sendPendingFrames);
        this.transport = transport;
        this.store = store;
        this.listener = listener;
    }

    /** Returns the time since the peer's last frame, or since the start of this channel. */
    public long getSilenceNanos(String nodeId) {
        return loop.getNanoTime() - peers.computeIfAbsent(nodeId, Peer::new).receivedNanos;
    }

    /** Returns whether the peer has sent no frame during this start, or none for several seconds. */
    public boolean isSilent(String nodeId) {
        return !store.getWitnesses().hasEcho(nodeId) || getSilenceNanos(nodeId) >= MAX_SILENCE_NANOS;
    }

    public void recordStopNotice(String nodeId, long runId) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        peer.stoppingRunId = runId;
        peer.receivedNanos = loop.getNanoTime();
    }

    public boolean hasAnnouncedStop(String nodeId) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        return peer.stoppingRunId != null && (peer.position == null || peer.position.runId() == peer.stoppingRunId);
    }

    public void setDegraded(boolean isDegraded) {
        this.isDegraded = isDegraded;
    }

    /** Returns what the peer's last frame said of it. */
    public boolean isDegraded(String nodeId) {
        return peers.computeIfAbsent(nodeId, Peer::new).isDegraded;
    }

    /** Sends a frame at once. A peer that has sent none so far answers it. */
    public void sendPosition(String nodeId) {
        sendFrame(peers.computeIfAbsent(nodeId, Peer::new));
    }

    /** Sends a frame unless the peer has been sent one since the last call. */
    public void reportPosition(String nodeId) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        if (!peer.hasRecentFrame) {
            sendFrame(peer);
        }
        peer.hasRecentFrame = false;
    }

    /** Makes the peer activate its quiescent replicas that watch this node. Every later frame repeats the request. */
    void requestWakeUp(String nodeId) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        peer.wakeUpNumber++;
        queueFrame(peer);
    }

    /**
     * Queues a frame as a heartbeat if one is due, and returns the number of consecutive calls since the peer's last frame. Unlike a
     * time, that number does not grow during a pause of this node.
     */
    int tickPeer(String nodeId, long tick) {
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        peer.silentTicks = peer.lastTick == tick - 1 ? peer.silentTicks + 1 : 1;
        peer.lastTick = tick;
        if (++peer.unsentTicks >= RaftNode.HEARTBEAT_TICKS) {
            queueFrame(peer);
        }
        return peer.silentTicks;
    }

    /** Returns whether large entries may delay the next frame to the peer. */
    boolean hasBacklog(String nodeId) {
        return peers.computeIfAbsent(nodeId, Peer::new).bypass.hasBacklog(loop.getNanoTime());
    }

    private void queueFrame(Peer peer) {
        if (!peer.isPending) {
            peer.isPending = true;
            pendingPeers.add(peer);
        }
    }

    /** Ends the Raft messages of this process, which is about to exit. */
    public void discardEnvelopes() {
        discardsEnvelopes = true;
    }

    void send(String nodeId, Envelope envelope) {
        if (discardsEnvelopes) {
            return;
        }
        Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
        queueFrame(peer);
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
    public void flush() {
        if (!pendingPeers.isEmpty()) {
            pacer.flushOrSchedule();
        }
    }

    public void handleFrame(String senderNodeId, RaftFrame frame) {
        Peer peer = peers.computeIfAbsent(senderNodeId, Peer::new);
        WitnessReport report = frame.witnessReport();
        DiskPosition echo = report.echo();
        if (echo != null && store.getDiskIdentity().hasLost(echo)) {
            LOGGER.warn("Node {} has seen a later state of this disk, so it was rolled back or copied", senderNodeId);
            store.getDiskIdentity().replaceStoreId();
            listener.onRollback(
                    echo.identity().incarnationId() != store.getIdentity().incarnationId());
            store.writeNodeImage(() -> {});
        }
        store.getWitnesses().recordReport(senderNodeId, report);
        peer.receivedNanos = loop.getNanoTime();
        DiskPosition position = report.position();
        // A frame of a stopped process may arrive after those of its successor.
        if (position != null && (peer.position == null || !position.precedes(peer.position))) {
            peer.position = position;
        }
        if (report.requestsReply() || peer.receivedNanos - peer.sentNanos > REPLY_PERIOD_NANOS) {
            sendFrame(peer);
        }
        peer.silentTicks = 0;
        peer.isDegraded = frame.isDegraded();
        if (frame.wakeUpNumber() != peer.receivedWakeUpNumber) {
            peer.receivedWakeUpNumber = frame.wakeUpNumber();
            listener.onWakeUp(senderNodeId);
        }
        for (Envelope envelope : frame.envelopes()) {
            listener.onEnvelope(senderNodeId, envelope);
        }
    }

    private int sendPendingFrames() {
        int frameCount = 0;
        for (Peer peer : pendingPeers) {
            if (peer.isPending) {
                sendFrame(peer);
                frameCount++;
            }
        }
        pendingPeers.clear();
        return frameCount;
    }

    private void sendFrame(Peer peer) {
        WitnessReport report = store.getWitnesses()
                .createReport(peer.nodeId, store.getDiskIdentity().findDurablePosition());
        RaftFrame frame = new RaftFrame(report, peer.wakeUpNumber, isDegraded, peer.envelopes);
        List<Envelope> copies = peer.bypass.recordFrame(peer.envelopes, peer.queuedBytes, loop.getNanoTime());
        peer.envelopes = new ArrayList<>();
        peer.queuedBytes = 0;
        peer.isPending = false;
        peer.unsentTicks = 0;
        peer.hasRecentFrame = true;
        peer.sentNanos = loop.getNanoTime();
        transport.send(peer.nodeId, Transport.Lane.REPLICATION, frame);
        if (!copies.isEmpty()) {
            transport.send(peer.nodeId, Transport.Lane.INTERACTIVE, frame.withEnvelopes(copies));
        }
    }
}
