package io.orthant.server.coordinator.read.quorum;

import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.replica.Attestation;
import io.orthant.server.replica.RangeDescriptor;

/**
 * Decides whether an evaluated version includes every write that was acknowledged before its attestations were taken
 * (I4). A majority of the voters <em>of that version</em> must support one of two rules. No supporter has committed a later generation.
 *
 * <ul>
 *   <li>L: the evaluator leads term T and has applied an entry of T. A supporter has seen no later term,
 *       so no other leader and no other configuration has acknowledged anything.
 *   <li>F: a supporter has committed no more than the evaluated index. A write is acknowledged only when a majority has
 *       a commit index that covers it, and two majorities intersect.
 * </ul>
 */
final class ReadRules {
    private ReadRules() {}

    static boolean isFresh(Evaluation evaluation, Evidence evidence) {
        RangeDescriptor descriptor = evaluation.descriptor();
        int leaderSupport = 0;
        int followerSupport = 0;
        for (Member member : descriptor.configuration().members()) {
            Attestation attestation = member.isVoter() ? evidence.findAttestation(member, descriptor) : null;
            // Indexes of two histories are not comparable, but a reconciled one has the higher generation.
            if (attestation == null || attestation.generation() > descriptor.getGeneration()) {
                continue;
            }
            if (attestation.rangeId() != descriptor.getRangeId()) {
                // An ancestor that has not committed the split has committed nothing of this range.
                followerSupport++;
                continue;
            }
            if (attestation.commitIndex() <= evaluation.appliedIndex()) {
                followerSupport++;
            }
            if (evaluation.leaderTerm() > 0 && attestation.term() <= evaluation.leaderTerm()) {
                leaderSupport++;
            }
        }
        return Math.max(leaderSupport, followerSupport)
                >= descriptor.configuration().getQuorumSize();
    }
}
