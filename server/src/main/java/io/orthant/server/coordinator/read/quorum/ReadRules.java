package io.orthant.server.coordinator.read.quorum;

import io.orthant.raft.Configuration;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.RangeDescriptor;

/**
 * Decides whether an evaluated version includes every write that was acknowledged before its attestations were taken
 * (I4). A {@link Configuration#hasQuorum quorum} of the identities that <em>that version</em> names must support one of two rules. No supporter has committed a later generation.
 *
 * <ul>
 *   <li>L: the evaluator leads term T and has applied an entry of T. A supporter has seen no later term,
 *       so no other leader and no other configuration has acknowledged anything.
 *   <li>F: a supporter has committed no more than the evaluated index. A write is acknowledged only when a quorum has
 *       a commit index that covers it, and two quorums intersect.
 * </ul>
 */
final class ReadRules {
    private ReadRules() {}

    static boolean isFresh(Evaluation evaluation, Evidence evidence) {
        RangeDescriptor descriptor = evaluation.descriptor();
        Configuration configuration = descriptor.configuration();
        int leaderSupporterMask = 0;
        int followerSupporterMask = 0;
        for (int index = 0; index < configuration.members().size(); index++) {
            Attestation attestation =
                    evidence.findAttestation(configuration.members().get(index), descriptor);
            if (attestation == null || attestation.generation() > descriptor.getGeneration()) {
                continue;
            }
            // An ancestor that has not committed the split has committed nothing of this range.
            boolean isAncestor = attestation.rangeId() != descriptor.getRangeId();
            if (isAncestor || attestation.commitIndex() <= evaluation.appliedIndex()) {
                followerSupporterMask |= 1 << index;
            }
            if (!isAncestor && evaluation.leaderTerm() > 0 && attestation.term() <= evaluation.leaderTerm()) {
                leaderSupporterMask |= 1 << index;
            }
        }
        return configuration.hasQuorum(leaderSupporterMask) || configuration.hasQuorum(followerSupporterMask);
    }
}
