package io.orthant.server.coordinator.write.dispatch;

import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.RoleEligibility;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.policy.CellRole;
import io.orthant.server.placement.policy.NodeCells;
import io.orthant.server.rpc.BypassBudget;
import io.orthant.server.rpc.ConnectionKeeper.Link;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the relay of each cell of a large cluster.
 *
 * <p>A request of scattered pairs touches every range, and a message and its reply cost the sender about 100
 * microseconds. With relays, the entry node sends one message per cell. Each relay serves the leaders in its cell for all
 * entry nodes, so a leader gets all its parts of several requests in one frame, and replicates them together.
 */
public final class RelaySelector {
    /** Below this size a direct fan-out takes at most 3 ms, about what the extra hop would cost. */
    public static final int DEFAULT_MINIMUM_NODE_COUNT = 32;

    /** The usual node of a role and its first substitute, which is in another zone. */
    private static final int CONNECTED_CANDIDATE_COUNT = 2;

    /** Covers the retries of the update whose permit brought the report. */
    private static final long SILENCE_REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Makes the arbiter ping each relay four times per second. */
    private static final long MONITOR_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final ClusterView view;
    private final PeerMonitor peers;
    private final RoleEligibility eligibility;
    private final int minimumNodeCount;
    private final BypassBudget<Integer> bypassBudget;
    private List<NodeInfo> nodes = List.of();
    private NodeCells cells;
    private List<List<String>> candidatesByCellIndex = List.of();
    private List<String> reportedSilentNodeIds = List.of();
    private long reportNanos;

    public RelaySelector(EventLoop loop, ClusterView view, PeerMonitor peers, int minimumNodeCount) {
        this.loop = loop;
        this.view = view;
        this.peers = peers;
        eligibility = new RoleEligibility(loop, view);
        bypassBudget = new BypassBudget<>(loop);
        this.minimumNodeCount = minimumNodeCount;
        cells = createCells();
    }

    /**
     * Returns the node that admits an update of {@code rangeCount} ranges, or null. It has no other role in a healthy cluster. The updates
     * that reach most relays share one, and the others use that of their entry node's cell, so no arbiter gets more requests than a relay.
     */
    public @Nullable String findArbiter(String entryNodeId, int rangeCount) {
        int cellIndex = rangeCount < candidatesByCellIndex.size()
                ? cells.getCellIndex(entryNodeId)
                : candidatesByCellIndex.size() - 1;
        return candidatesByCellIndex.get(cellIndex).reversed().stream()
                .filter(eligibility::isEligible)
                .findFirst()
                .orElse(null);
    }

    /** Returns the connections to relays and arbiters that {@code nodeId} needs as an entry node and as a leader. */
    public List<Link> listLinks(String nodeId) {
        if (!hasRelays()) {
            return List.of();
        }
        List<String> ownRelays = candidatesByCellIndex.get(cells.getCellIndex(nodeId));
        Stream<List<String>> arbiters =
                Stream.of(ownRelays.reversed(), candidatesByCellIndex.getLast().reversed());
        return Stream.concat(
                        Stream.concat(candidatesByCellIndex.stream(), arbiters)
                                .flatMap(candidates -> streamLinks(candidates, Lane.INTERACTIVE)),
                        streamLinks(ownRelays, Lane.REPLICATION))
                .distinct()
                .toList();
    }

    private Stream<Link> streamLinks(List<String> candidates, Lane lane) {
        return candidates.stream()
                .filter(eligibility::isEligible)
                .limit(CONNECTED_CANDIDATE_COUNT)
                .map(candidate -> new Link(candidate, lane));
    }

    /**
     * Pings the usual relays, and returns those that are silent. The arbiter does so for its entry nodes, each of which would
     * otherwise delay an update to find out. In a large cluster that is every update, until the controller declares the relay down.
     */
    public List<String> probeRelays() {
        List<String> silentNodeIds = new ArrayList<>();
        for (List<String> candidates : hasRelays() ? candidatesByCellIndex : List.<List<String>>of()) {
            candidates.stream().filter(eligibility::isEligible).findFirst().ifPresent(nodeId -> {
                peers.pingNode(nodeId, MONITOR_AGE_NANOS);
                if (peers.isSilent(nodeId, PeerMonitor.LONG_SILENCE_NANOS)) {
                    silentNodeIds.add(nodeId);
                }
            });
        }
        return silentNodeIds;
    }

    /** Takes the result of an arbiter's {@link #probeRelays}. */
    public void recordSilentRelays(List<String> nodeIds) {
        reportedSilentNodeIds = nodeIds;
        reportNanos = loop.getNanoTime();
    }

    /** Returns whether the cluster is large enough for relays. Precedes {@link #selectRelay} and {@link #findArbiter}. */
    public boolean hasRelays() {
        if (view.getNodes().size() < minimumNodeCount) {
            return false;
        }
        if (!nodes.equals(view.getNodes())) {
            nodes = view.getNodes();
            cells = createCells();
            candidatesByCellIndex = IntStream.range(0, cells.getCells().size())
                    .mapToObj(index -> CellRole.RELAY.listCandidates(cells, index))
                    .toList();
        }
        return true;
    }

    /** Returns the first of three candidates in the leader's cell that is not silent, or null. They are in different zones. */
    @Nullable
    String selectRelay(Route route, WritePart part) {
        int rank = 0;
        for (String candidate : candidatesByCellIndex.get(getCellIndex(route))) {
            if (rank < CellRole.OWN_CANDIDATE_COUNT && eligibility.isEligible(candidate)) {
                // A substitute that is late too points to load, which each further relay would increase.
                if (peers.isSilent(
                        candidate, rank == 0 ? part.request.getMaxSilenceNanos() : PeerMonitor.LONG_SILENCE_NANOS)) {
                    peers.pingNode(candidate, 0);
                } else if (!candidate.equals(part.failedRelayNodeId) && !isReportedSilent(candidate)) {
                    return candidate;
                }
                rank++;
            }
        }
        return null;
    }

    private boolean isReportedSilent(String nodeId) {
        return reportedSilentNodeIds.contains(nodeId) && loop.getNanoTime() - reportNanos < SILENCE_REPORT_NANOS;
    }

    int getCellIndex(Route route) {
        return cells.getCellIndex(route.getPreferredNodeId());
    }

    /** Returns whether this node may send parts to the leaders in the cell of {@code route} itself. */
    boolean tryBypassRelays(Route route) {
        return bypassBudget.tryBypassCell(getCellIndex(route));
    }

    private NodeCells createCells() {
        return new NodeCells(
                nodes, NodeInfo::nodeId, NodeInfo::zone, Math.min(NodeCells.DEFAULT_MIN_SIZE, minimumNodeCount));
    }
}
