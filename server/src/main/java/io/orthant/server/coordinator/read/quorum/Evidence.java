package io.orthant.server.coordinator.read.quorum;

import io.orthant.raft.Member;
import io.orthant.server.replica.Attestation;
import io.orthant.server.replica.DiskReport;
import io.orthant.server.replica.RangeDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The attestations that one round has received. All were taken after every query of the round began. */
final class Evidence {
    private record Reply(
            List<Attestation> attestations, @Nullable DiskReport diskReport) {}

    private final Map<String, List<Reply>> repliesByNodeId = new HashMap<>();

    /** By node ID, the reports that name a position of that node. */
    private final Map<String, List<DiskReport>> witnessReportsByNodeId = new HashMap<>();

    /** {@code attestations} must be sorted by range ID. */
    void addReply(String nodeId, List<Attestation> attestations, @Nullable DiskReport diskReport) {
        repliesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>(1)).add(new Reply(attestations, diskReport));
        if (diskReport != null) {
            for (String peerNodeId : diskReport.peerPositions().keySet()) {
                witnessReportsByNodeId
                        .computeIfAbsent(peerNodeId, _ -> new ArrayList<>(2))
                        .add(diskReport);
            }
        }
    }

    boolean hasReply(String nodeId) {
        return repliesByNodeId.containsKey(nodeId);
    }

    /**
     * Returns what {@code member}, matched by node and replica ID, attests for a range, itself or as its unsplit ancestor.
     * The first attestation is the most useful, because terms and commit indexes only rise.
     */
    @Nullable
    Attestation findAttestation(Member member, RangeDescriptor range) {
        for (Reply reply : repliesByNodeId.getOrDefault(member.nodeId(), List.of())) {
            if (isFromOldDisk(member.nodeId(), reply.diskReport())) {
                continue;
            }
            Attestation attestation = findFloor(reply.attestations(), range.getRangeId());
            if (attestation != null
                    && attestation.replicaId() == member.replicaId()
                    && attestation.lastId() >= range.interval().firstId()) {
                return attestation;
            }
        }
        return null;
    }

    private boolean isFromOldDisk(String nodeId, @Nullable DiskReport diskReport) {
        for (DiskReport witnessReport : witnessReportsByNodeId.getOrDefault(nodeId, List.of())) {
            if (diskReport != null && diskReport.isSupersededBy(nodeId, witnessReport)) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable Attestation findFloor(List<Attestation> attestations, long rangeId) {
        int low = 0;
        int high = attestations.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (attestations.get(middle).rangeId() <= rangeId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? null : attestations.get(low - 1);
    }
}
