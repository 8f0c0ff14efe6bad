package io.orthant.server.replica.group;

import io.orthant.raft.RaftNode;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReplicaTicks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Ticks the replicas that have work, and replaces the heartbeats of the others by one per pair of nodes (journal/idle-replicas.md).
 *
 * <p>A replica is <em>active</em> or <em>quiescent</em>. A leader becomes quiescent once its range has been idle for a few ticks, and
 * tells its followers to do the same. A quiescent replica gets no ticks, so it neither sends heartbeats nor times out. This class
 * watches the nodes of its followers, or of its leader, instead. It becomes active again:
 *
 * <ul>
 *   <li>when a proposal or a message gives it work;
 *   <li>when a watched node is silent or disconnects. That silence counts toward its timeouts;
 *   <li>when a watched node asks for a wake-up. A node does so whenever one of its replicas closes, or misses its counterpart on the
 *       other node, so a quiescent replica never waits for one that is active or gone.
 * </ul>
 *
 * <p>Only liveness depends on this class: no read or write trusts a leader because it has been heard from.
 */
public final class TickScheduler {
    /** A leader advances its range's clock before this, so only a follower whose leader has failed unnoticed reaches it. */
    private static final int MAX_QUIESCENT_TICKS = 15 * ReplicaTicks.TICKS_PER_SECOND;

    /** The controller's work grows with the cluster, and so do the delays of its event loop, which must not cost it its role. */
    private static final int NODES_PER_SYSTEM_TICK_PERIOD = 250;

    /** An election timeout of 2.8 to 4.8 s. Heartbeats still arrive within the timeout of a node that knows of fewer members. */
    private static final int MAX_SYSTEM_TICK_PERIOD = 4;

    private record Quiescence(long startTick, List<String> watchedNodeIds) {}

    private final Replica.Host host;
    private final Set<Replica> activeReplicas = new LinkedHashSet<>();
    private final Map<Replica, Quiescence> quiescenceByReplica = new LinkedHashMap<>();
    private final Map<String, Set<Replica>> watchersByNodeId = new TreeMap<>();
    private long tickCount;
    private int systemTickPeriod = 1;
    private boolean avoidsLeadership;

    public TickScheduler(Replica.Host host) {
        this.host = host;
    }

    /** Returns a live view. */
    public Set<Replica> getActiveReplicas() {
        return activeReplicas;
    }

    public void setClusterSize(int nodeCount) {
        systemTickPeriod = Math.clamp(Math.ceilDiv(nodeCount, NODES_PER_SYSTEM_TICK_PERIOD), 1, MAX_SYSTEM_TICK_PERIOD);
    }

    /** @param avoidsLeadership no replica campaigns, and every leader tries to hand over */
    public void tickReplicas(boolean avoidsLeadership) {
        tickCount++;
        if (avoidsLeadership != this.avoidsLeadership) {
            this.avoidsLeadership = avoidsLeadership;
            for (Replica replica : List.copyOf(quiescenceByReplica.keySet())) {
                replica.getRaft().setCanCampaign(!avoidsLeadership);
                if (replica.isLeader()) {
                    activateReplica(replica);
                }
            }
        }
        checkWatchedNodes();
        if (tickCount % ReplicaTicks.TICKS_PER_SECOND == 0) {
            activateDueReplicas();
        }
        for (Replica replica : List.copyOf(activeReplicas)) {
            if (replica.getRangeId() == RangeDescriptor.SYSTEM_RANGE_ID && tickCount % systemTickPeriod != 0) {
                continue;
            }
            List<String> watchedNodeIds = replica.getTicker().tryQuiesce(avoidsLeadership);
            if (watchedNodeIds == null) {
                replica.getTicker().tick(avoidsLeadership || replica.isPreSplit());
            } else {
                activeReplicas.remove(replica);
                quiescenceByReplica.put(replica, new Quiescence(tickCount, watchedNodeIds));
                watchedNodeIds.forEach(nodeId -> watchersByNodeId
                        .computeIfAbsent(nodeId, _ -> new LinkedHashSet<>())
                        .add(replica));
            }
        }
        host.getChannel().flush();
    }

    /** Activates the replicas that watch {@code nodeId}, whose last frame is {@code silentTicks} old. */
    public void activateWatchers(String nodeId, int silentTicks) {
        for (Replica replica : List.copyOf(watchersByNodeId.getOrDefault(nodeId, Set.of()))) {
            activateReplica(replica);
            replica.getTicker().recordSilence(nodeId, silentTicks);
        }
    }

    /** Activates the replicas on both nodes that watch the other node. */
    public void wakeUpPair(String nodeId) {
        host.getChannel().requestWakeUp(nodeId);
        activateWatchers(nodeId, 0);
    }

    void addReplica(Replica replica) {
        activeReplicas.add(replica);
    }

    void removeReplica(Replica replica) {
        activateReplica(replica);
        activeReplicas.remove(replica);
    }

    void activateReplica(Replica replica) {
        Quiescence quiescence = quiescenceByReplica.remove(replica);
        if (quiescence == null) {
            return;
        }
        for (String nodeId : quiescence.watchedNodeIds) {
            watchersByNodeId.computeIfPresent(nodeId, (_, watchers) -> {
                watchers.remove(replica);
                return watchers.isEmpty() ? null : watchers;
            });
        }
        activeReplicas.add(replica);
        replica.getTicker().resume();
    }

    private void checkWatchedNodes() {
        RaftChannel channel = host.getChannel();
        for (String nodeId : List.copyOf(watchersByNodeId.keySet())) {
            int silentTicks = channel.tickPeer(nodeId, tickCount);
            // Only the heartbeats of active replicas bypass a backlog.
            if (silentTicks >= RaftNode.LATE_TICKS || channel.hasBacklog(nodeId)) {
                channel.requestWakeUp(nodeId);
                activateWatchers(nodeId, silentTicks);
            }
        }
    }

    /** Once a second, so that the clock entries of many ranges share their frames and their fsync. */
    private void activateDueReplicas() {
        List<Replica> dueReplicas = new ArrayList<>();
        quiescenceByReplica.forEach((replica, quiescence) -> {
            if (replica.isClockAdvanceDue() || tickCount - quiescence.startTick >= MAX_QUIESCENT_TICKS) {
                dueReplicas.add(replica);
            }
        });
        dueReplicas.forEach(this::activateReplica);
    }
}
