package io.orthant.server.placement.agent;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryReply;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryRequest;
import io.orthant.server.placement.cluster.PlacementMessages.RouteRequest;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.ClusterRoles;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the directory's changes from a bounded set of peers. A peer sends its whole directory once, and then only what follows
 * this node's cursor for it.
 *
 * <p>A node of a large cluster pulls from one {@linkplain ClusterRoles source} of its cell, as long as that answers. Without an
 * answering source, it pulls from a small random sample of the members in turn.
 */
final class DirectoryPuller {
    private static final int SAMPLE_SIZE = 6;

    /** Connections close after two idle minutes, so replacements keep about 60 open at most. */
    private static final long MIN_REPLACEMENT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A source that is only late keeps its role, since the next one would send its whole directory. */
    private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** While requests for a refresh continue, the routes are probably not their cause. */
    private static final Backoff REFRESH_BACKOFF =
            new Backoff(TimeUnit.MILLISECONDS.toNanos(50), TimeUnit.MILLISECONDS.toNanos(400));

    private static final class Peer {
        Cursor cursor = Cursor.NONE;

        /** The time of the first pull since the last answer. */
        @Nullable
        Long unansweredNanos;
    }

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final ClusterRoles roles;
    private final Map<String, Peer> peersByNodeId = new HashMap<>();
    private final List<String> sampleNodeIds = new ArrayList<>();
    private int sampleIndex;
    private long nextReplacementNanos;
    private @Nullable String lastPeerNodeId;

    /** A random one of the {@code staleIntervalCount} intervals that were reported since the last refresh. */
    private @Nullable IdInterval staleInterval;

    private int staleIntervalCount;
    private boolean isRefreshScheduled;

    DirectoryPuller(Environment environment, Transport transport, Directory directory, ClusterRoles roles) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
        this.roles = roles;
        nextReplacementNanos = environment.loop().getNanoTime();
    }

    /** Returns the peer of the last pull, to which this node has a connection. */
    @Nullable
    String findLastPeerNodeId() {
        return lastPeerNodeId;
    }

    /** Returns the source to pull from, or null if the cluster is small, this node is a source, or all are silent. */
    @Nullable
    String findSourceNodeId() {
        List<String> sourceNodeIds = roles.listSourceNodeIds();
        if (sourceNodeIds.contains(environment.nodeId())) {
            return null;
        }
        for (int rank = 0; rank < sourceNodeIds.size(); rank++) {
            String nodeId =
                    sourceNodeIds.get(Math.floorMod(environment.nodeId().hashCode() + rank, sourceNodeIds.size()));
            if (directory.mayBeRunning(nodeId) && !isSilent(nodeId, SOURCE_TIMEOUT_NANOS)) {
                return nodeId;
            }
        }
        return null;
    }

    void pullChanges() {
        String sourceNodeId = findSourceNodeId();
        String nodeId = sourceNodeId != null ? sourceNodeId : selectSampledPeer();
        if (nodeId != null) {
            lastPeerNodeId = nodeId;
            sendPull(nodeId);
        }
    }

    /** Lets the sources that this node has abandoned show that they answer again. */
    void probeSilentSources() {
        for (String nodeId : roles.listSourceNodeIds()) {
            if (directory.mayBeRunning(nodeId) && isSilent(nodeId, SOURCE_TIMEOUT_NANOS)) {
                transport.send(
                        nodeId,
                        Lane.INTERACTIVE,
                        new DirectoryRequest(null, directory.getMetadata().version()));
            }
        }
    }

    void recordReply(String nodeId, DirectoryReply reply) {
        Peer peer = peersByNodeId.get(nodeId);
        if (peer != null) {
            peer.unansweredNanos = null;
            if (!reply.delta().cursor().equals(Cursor.NONE)) {
                peer.cursor = reply.delta().cursor();
            }
        }
    }

    void recordDisconnect(String nodeId) {
        Peer peer = peersByNodeId.get(nodeId);
        if (peer != null) {
            peer.unansweredNanos = environment.loop().getNanoTime() - SOURCE_TIMEOUT_NANOS;
        }
    }

    void requestRefresh(IdInterval interval) {
        if (!interval.isEmpty() && environment.random().nextInt(++staleIntervalCount) == 0) {
            staleInterval = interval;
        }
        if (!isRefreshScheduled) {
            sendRefresh(0);
        }
    }

    /** Also asks a member of one stale route, which knows of a split or a move even if the controller does not. */
    private void sendRefresh(int attemptIndex) {
        Route route = staleInterval == null ? null : directory.getRoutes().findRoute(staleInterval.firstId());
        staleInterval = null;
        staleIntervalCount = 0;
        isRefreshScheduled = route != null;
        if (route == null) {
            return;
        }
        List<Member> members = route.descriptor().configuration().members();
        transport.send(
                members.get(environment.random().nextInt(members.size())).nodeId(),
                Lane.INTERACTIVE,
                new RouteRequest(route.getInterval(), route.descriptor().getGeneration()));
        // The reply to an open pull may be a whole directory, and so would a second one. A source has its reports.
        String sourceNodeId = findSourceNodeId();
        if (sourceNodeId == null ? !roles.isClusterLarge() : !isSilent(sourceNodeId, 0)) {
            pullChanges();
        }
        environment.loop().schedule(REFRESH_BACKOFF.getDelayNanos(attemptIndex), () -> sendRefresh(attemptIndex + 1));
    }

    private void sendPull(String nodeId) {
        if (!peersByNodeId.containsKey(nodeId)) {
            peersByNodeId
                    .keySet()
                    .retainAll(Stream.concat(sampleNodeIds.stream(), roles.listSourceNodeIds().stream())
                            .toList());
        }
        Peer peer = peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer());
        if (peer.unansweredNanos == null) {
            peer.unansweredNanos = environment.loop().getNanoTime();
        }
        transport.send(
                nodeId,
                Lane.INTERACTIVE,
                new DirectoryRequest(peer.cursor, directory.getMetadata().version()));
    }

    private boolean isSilent(String nodeId, long timeoutNanos) {
        Peer peer = peersByNodeId.get(nodeId);
        return peer != null
                && peer.unansweredNanos != null
                && environment.loop().getNanoTime() - peer.unansweredNanos >= timeoutNanos;
    }

    /** Returns the next node of the sample, after it has filled the sample or replaced that node if it is silent. */
    private @Nullable String selectSampledPeer() {
        sampleNodeIds.removeIf(directory::isRemoved);
        String addedNodeId = sampleNodeIds.size() < SAMPLE_SIZE ? drawUnsampledNode() : null;
        if (addedNodeId != null) {
            sampleNodeIds.add(addedNodeId);
            return addedNodeId;
        }
        if (sampleNodeIds.isEmpty()) {
            return null;
        }
        sampleIndex = (sampleIndex + 1) % sampleNodeIds.size();
        long nowNanos = environment.loop().getNanoTime();
        if (isSilent(sampleNodeIds.get(sampleIndex), MIN_REPLACEMENT_PERIOD_NANOS)
                && nowNanos - nextReplacementNanos >= 0) {
            nextReplacementNanos = nowNanos + MIN_REPLACEMENT_PERIOD_NANOS;
            String replacementNodeId = drawUnsampledNode();
            if (replacementNodeId != null) {
                sampleNodeIds.set(sampleIndex, replacementNodeId);
            }
        }
        return sampleNodeIds.get(sampleIndex);
    }

    private @Nullable String drawUnsampledNode() {
        List<String> nodeIds = directory.getNodes().stream()
                .map(NodeInfo::nodeId)
                .filter(nodeId -> !nodeId.equals(environment.nodeId()) && !sampleNodeIds.contains(nodeId))
                .toList();
        return nodeIds.isEmpty() ? null : nodeIds.get(environment.random().nextInt(nodeIds.size()));
    }
}
