package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.coordinator.read.quorum.HedgePolicy.Attempt;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.rpc.Backoff;
import io.orthant.server.rpc.FailureDetector.Health;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The progress of one round on one range, and the choice of whom to ask next. */
final class RangeRead {
    /** Enough for a probe to refute a verdict that dates from an earlier outage. */
    private static final long STOPPED_GRACE_NANOS = MILLISECONDS.toNanos(50);

    /** Enough for a refused connection to be retried and for a stale route to be refreshed. */
    private static final long DOWN_GRACE_NANOS = MILLISECONDS.toNanos(400);

    /** Nodes that respond without attesting are starting, recovering, or not the range's replicas any more. */
    private static final long UNATTESTED_GRACE_NANOS = MILLISECONDS.toNanos(2_500);

    /** A hedge and a second evaluation under rule F follow the first request at once; later passes back off. */
    private static final int IMMEDIATE_PASS_COUNT = 3;

    private static final Backoff BACKOFF = new Backoff(MILLISECONDS.toNanos(1), MILLISECONDS.toNanos(100));

    private static final int STOPPED_RANK = 3;

    private final QuorumReader reader;
    private final Evidence evidence;
    private final long startNanos;
    private final List<Attempt> attempts = new ArrayList<>(3);
    private final List<Attempt> evaluatorAttempts = new ArrayList<>(1);
    private Route route;
    private int passCount;
    private long nextPassNanos;

    RangeRead(QuorumReader reader, Evidence evidence, Route route) {
        this.reader = reader;
        this.evidence = evidence;
        this.route = route;
        startNanos = reader.ticker.getObservedNanos();
    }

    Route getRoute() {
        return route;
    }

    void setRoute(Route currentRoute) {
        route = currentRoute;
    }

    boolean isRetry() {
        return passCount > 0;
    }

    /** Returns the flag {@code isRetry} of a target. Rule L cannot have failed for a leader that has not been asked to evaluate. */
    boolean needsAttestedIndex(String nodeId) {
        return isRetry()
                && (!nodeId.equals(route.leaderNodeId())
                        || evaluatorAttempts.stream()
                                .anyMatch(attempt -> attempt.getNodeId().equals(nodeId)));
    }

    boolean isBackingOff() {
        return reader.ticker.getObservedNanos() < nextPassNanos;
    }

    void addAttempt(Attempt attempt, boolean isEvaluator) {
        attempts.add(attempt);
        if (isEvaluator) {
            evaluatorAttempts.add(attempt);
        }
    }

    /** Ends a planning pass that has sent a request for this range. */
    void finishPass() {
        if (isRetry()) {
            reader.retryCounter.increment();
        }
        if (++passCount >= IMMEDIATE_PASS_COUNT) {
            nextPassNanos = reader.ticker.getObservedNanos() + BACKOFF.getDelayNanos(passCount - IMMEDIATE_PASS_COUNT);
            reader.view.requestRefresh(route.getInterval());
        }
    }

    /** Returns whether the round still relies on every request of the first pass. */
    boolean isOnSchedule() {
        for (Attempt attempt : attempts) {
            if (!attempt.isAwaited()) {
                return false;
            }
        }
        return passCount == 1 && !evaluatorAttempts.isEmpty();
    }

    boolean isAwaitingResponse() {
        return hasAwaited(attempts);
    }

    /**
     * Returns whether a majority is missing, and a voter that does not respond is among the causes. That precedes
     * {@link #detectLostMajority} by over a second.
     */
    boolean isStalled() {
        long ageNanos = reader.ticker.getObservedNanos() - startNanos;
        if (ageNanos < STOPPED_GRACE_NANOS) {
            return false;
        }
        return getConfiguration().getVoters().stream().anyMatch(voter -> isStopped(voter.nodeId()))
                && !getConfiguration()
                        .hasQuorum(voter -> !isStopped(voter.nodeId())
                                && !declinesPersistently(voter, ageNanos >= DOWN_GRACE_NANOS));
    }

    private boolean hasDeclined(Member voter) {
        return evidence.hasReply(voter.nodeId()) && !hasAttested(voter);
    }

    private boolean declinesPersistently(Member voter, boolean isGraceOver) {
        return hasDeclined(voter) && (isGraceOver || reader.lostVoters.isKnownDecliner(voter.nodeId(), route));
    }

    private boolean isPersistentlyDown(Member voter, long ageNanos) {
        return reader.detector.isDown(voter.nodeId())
                && (ageNanos >= DOWN_GRACE_NANOS || reader.lostVoters.isKnownDown(voter.nodeId()));
    }

    /**
     * Returns whether the range has no majority, and then tells later rounds which voters are lost. For those, a round waits
     * only until its own requests could have refuted the verdict.
     */
    boolean detectLostMajority() {
        long ageNanos = reader.ticker.getObservedNanos() - startNanos;
        if (ageNanos < (reader.lostVoters.isEmpty() ? DOWN_GRACE_NANOS : STOPPED_GRACE_NANOS)) {
            return false;
        }
        boolean isGraceOver = ageNanos >= UNATTESTED_GRACE_NANOS;
        if (getConfiguration()
                .hasQuorum(
                        voter -> !isPersistentlyDown(voter, ageNanos) && !declinesPersistently(voter, isGraceOver))) {
            return false;
        }
        for (Member voter : getConfiguration().getVoters()) {
            if (isPersistentlyDown(voter, ageNanos)) {
                reader.lostVoters.recordDownNode(voter.nodeId());
            } else if (declinesPersistently(voter, isGraceOver)) {
                reader.lostVoters.recordDecliner(voter.nodeId(), route);
            }
        }
        return true;
    }

    /**
     * Returns the node that should evaluate next, or null if the round should wait.
     *
     * @param hasCandidate whether an evaluation awaits attestations; once a majority has attested, it has failed
     */
    @Nullable
    String chooseEvaluator(boolean hasCandidate, long toleratedSilenceNanos) {
        if (hasAwaited(evaluatorAttempts) || (hasCandidate && !hasMajorityAttested())) {
            return null;
        }
        String leader = route.leaderNodeId();
        if (leader != null
                && getAttemptCount(leader) == 0
                && !shouldAvoid(leader, isRetry() ? 0 : toleratedSilenceNanos)) {
            return leader;
        }
        List<Member> voters = getConfiguration().getVoters();
        Member best = null;
        for (int index = 0; index < voters.size(); index++) {
            // The rotation spreads the ranges of a failed leader over both followers.
            Member voter = voters.get(
                    Math.floorMod(index + Long.hashCode(route.getRangeId() * 0x9E3779B97F4A7C15L), voters.size()));
            if (!hasOpen(evaluatorAttempts, voter.nodeId()) && (best == null || isBetterEvaluator(voter, best))) {
                best = voter;
            }
        }
        return best == null || isHedgeFutile(best.nodeId()) ? null : best.nodeId();
    }

    private boolean shouldAvoid(String nodeId, long toleratedSilenceNanos) {
        return reader.detector.isSuspected(nodeId)
                && (toleratedSilenceNanos == 0
                        || reader.detector.isPersistentlySlow(nodeId)
                        || reader.detector.isProbeOverdue(nodeId, toleratedSilenceNanos));
    }

    /** With two replicas left, both may have a backlog, and each would otherwise get the other's work on top. */
    private boolean isHedgeFutile(String targetNodeId) {
        for (Attempt attempt : evaluatorAttempts) {
            if (attempt.isOpen()
                    && !reader.detector.isSilent(attempt.getNodeId(), ReplicaHedgeRule.MIN_SILENCE_NANOS)
                    && reader.hasComparableBacklog(targetNodeId, attempt.getNodeId())) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the nodes that should attest. The first pass adds a node to {@code contactedNodeIds} only if a majority
     * needs it. A retry asks every member, also those of {@code candidates}, whose configuration may be an older one.
     */
    List<String> chooseAttesters(Set<String> contactedNodeIds, List<Tile> candidates) {
        List<String> attesters = new ArrayList<>(3);
        if (isRetry()) {
            addUnattestedMembers(route.descriptor(), attesters);
            for (Tile candidate : candidates) {
                addUnattestedMembers(candidate.evaluation().descriptor(), attesters);
            }
            return attesters;
        }
        Configuration configuration = getConfiguration();
        int attesterMask = 0;
        for (int rank = 0; rank <= STOPPED_RANK && !configuration.hasQuorum(attesterMask); rank++) {
            for (int index = 0; index < configuration.members().size(); index++) {
                Member member = configuration.members().get(index);
                if (member.isVoter()
                        && (rank == 0 || !configuration.hasQuorum(attesterMask))
                        && rank == getAttesterRank(member.nodeId(), contactedNodeIds)) {
                    attesters.add(member.nodeId());
                    attesterMask |= 1 << index;
                }
            }
        }
        return attesters;
    }

    private int getAttesterRank(String nodeId, Set<String> contactedNodeIds) {
        return switch (reader.detector.getHealth(nodeId)) {
            case HEALTHY -> reader.scores.hasDeclined(nodeId) ? 2 : contactedNodeIds.contains(nodeId) ? 0 : 1;
            case SUSPECTED -> 2;
            case STOPPED -> STOPPED_RANK;
        };
    }

    private void addUnattestedMembers(RangeDescriptor descriptor, List<String> attesters) {
        // While a late node may still answer, each refusal of a stopped one would only lengthen the backoff.
        boolean skipsStopped = hasMajorityAttested()
                || attempts.stream().anyMatch(attempt -> attempt.isOpen() && !isStopped(attempt.getNodeId()));
        for (Member member : descriptor.configuration().members()) {
            if (evidence.findAttestation(member, descriptor) == null
                    && !(skipsStopped && isStopped(member.nodeId()))
                    && !hasOpen(attempts, member.nodeId())
                    && !attesters.contains(member.nodeId())) {
                attesters.add(member.nodeId());
            }
        }
    }

    /** The replica with the highest attested commit index satisfies rule F with the attestations at hand. */
    private boolean isBetterEvaluator(Member voter, Member other) {
        int order = Integer.compare(getPenalty(other), getPenalty(voter));
        if (order == 0) {
            order = Long.compare(getAttestedCommitIndex(voter), getAttestedCommitIndex(other));
        }
        return order == 0 ? voter.nodeId().equals(reader.fallbackEvaluators.get(route.getRangeId())) : order > 0;
    }

    /** Prefers a second attempt on a healthy node to the first on a suspected one. */
    private int getPenalty(Member voter) {
        int healthPenalty = switch (reader.detector.getHealth(voter.nodeId())) {
            case HEALTHY -> 0;
            case SUSPECTED -> 3;
            case STOPPED -> 6;
        };
        int backlogPenalty = reader.hasLongBacklog(voter.nodeId()) ? 1 : 0;
        return healthPenalty + backlogPenalty + 2 * getAttemptCount(voter.nodeId());
    }

    private boolean isStopped(String nodeId) {
        return reader.detector.getHealth(nodeId) == Health.STOPPED;
    }

    private int getAttemptCount(String nodeId) {
        int attemptCount = 0;
        for (Attempt attempt : evaluatorAttempts) {
            attemptCount += attempt.getNodeId().equals(nodeId) ? 1 : 0;
        }
        return attemptCount;
    }

    private long getAttestedCommitIndex(Member voter) {
        Attestation attestation = evidence.findAttestation(voter, route.descriptor());
        return attestation != null && attestation.rangeId() == route.getRangeId() ? attestation.commitIndex() : -1;
    }

    private boolean hasMajorityAttested() {
        return getConfiguration().hasQuorum(this::hasAttested);
    }

    private boolean hasAttested(Member member) {
        return evidence.findAttestation(member, route.descriptor()) != null;
    }

    private Configuration getConfiguration() {
        return route.descriptor().configuration();
    }

    private static boolean hasAwaited(List<Attempt> attempts) {
        for (Attempt attempt : attempts) {
            if (attempt.isAwaited()) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasOpen(List<Attempt> attempts, String nodeId) {
        for (Attempt attempt : attempts) {
            if (attempt.isOpen() && attempt.getNodeId().equals(nodeId)) {
                return true;
            }
        }
        return false;
    }
}
