package io.orthant.server.coordinator.read.quorum;

import io.orthant.raft.Member;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The attestations that one round has received. All were taken after every query of the round began. */
final class Evidence {
    private final Map<String, List<List<Attestation>>> repliesByNodeId = new HashMap<>();

    /** {@code attestations} must be sorted by range ID. */
    void addReply(String nodeId, List<Attestation> attestations) {
        repliesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>(1)).add(attestations);
    }

    boolean hasReply(String nodeId) {
        return repliesByNodeId.containsKey(nodeId);
    }

    /**
     * Returns what {@code member}, matched by node ID, replica ID and identity, attests for a range, itself or as its unsplit ancestor.
     * The first attestation is the most useful, because terms and commit indexes only rise.
     */
    @Nullable
    Attestation findAttestation(Member member, RangeDescriptor range) {
        for (List<Attestation> attestations : repliesByNodeId.getOrDefault(member.nodeId(), List.of())) {
            Attestation attestation = findFloor(attestations, range.getRangeId());
            if (attestation != null
                    && attestation.replicaId() == member.replicaId()
                    && (member.isHeldBy(attestation.identity()) || !member.isVoter())
                    && attestation.lastId() >= range.interval().firstId()) {
                return attestation;
            }
        }
        return null;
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
