package io.orthant.server.replica.store;

import io.orthant.server.replica.protocol.ReplicaMessages.WitnessReport;
import io.orthant.server.replica.range.LogRecords.DiskPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The second defense against a rolled-back disk, after the anchor. Each Raft frame carries its sender's log position. The recipient is a
 * <em>witness</em>: it stores that position, and echoes it in its own frames. An echo that the log lacks takes the node's votes away.
 * Nothing waits for a witness to store a position.
 *
 * <p>A witness replaces the position of another run or store only if the report names it, so the node has seen the evidence first.
 */
public final class WitnessTracker {
    private final Map<String, DiskPosition> peerPositions;
    private Map<String, DiskPosition> changedPeerPositions = new TreeMap<>();

    /** By node ID, the latest echo of each peer that has sent a frame to this process; null if it knows no position. */
    private final Map<String, @Nullable DiskPosition> echoes = new HashMap<>();

    WitnessTracker(Map<String, DiskPosition> storedPeerPositions) {
        peerPositions = new TreeMap<>(storedPeerPositions);
    }

    public boolean hasEcho(String nodeId) {
        return echoes.containsKey(nodeId);
    }

    public WitnessReport createReport(String nodeId, @Nullable DiskPosition position) {
        DiskPosition echo = echoes.get(nodeId);
        boolean replacesEcho = position != null && echo != null && !position.isOfSameRun(echo);
        return new WitnessReport(position, peerPositions.get(nodeId), replacesEcho ? echo : null, !hasEcho(nodeId));
    }

    /** The caller must check the echo before it creates the next report. */
    public void recordReport(String nodeId, WitnessReport report) {
        echoes.put(nodeId, report.echo());
        DiskPosition position = report.position();
        DiskPosition stored = peerPositions.get(nodeId);
        if (position != null
                && (stored == null
                        || (position.isOfSameRun(stored)
                                ? position.sequence() > stored.sequence()
                                : stored.equals(report.replacedPosition())))) {
            peerPositions.put(nodeId, position);
            changedPeerPositions.put(nodeId, position);
        }
    }

    Map<String, DiskPosition> copyPeerPositions() {
        return new TreeMap<>(peerPositions);
    }

    boolean hasChangedPeerPositions() {
        return !changedPeerPositions.isEmpty();
    }

    Map<String, DiskPosition> takeChangedPeerPositions() {
        Map<String, DiskPosition> changed = changedPeerPositions;
        changedPeerPositions = new TreeMap<>();
        return changed;
    }
}
