package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.coordinator.read.quorum.Hop.Attempt;
import io.orthant.server.coordinator.scatter.FailureDetector.Health;
import io.orthant.server.placement.Route;
import io.orthant.server.replica.Attestation;
import io.orthant.server.replica.RangeDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The progress of one round on one range, and the choice of whom to ask next. */
final class RangeRead {
    /** Enough for a reply to refute a verdict that dates from an earlier outage. */
    private static final long STOPPED_GRACE_NANOS = MILLISECONDS.toNanos(50);

    /** Enough for a refused connection to be retried and for a stale route to be refreshed. */
    private static final long DOWN_GRACE_NANOS = MILLISECONDS.toNanos(400);

    /** Nodes that respond without attesting are starting, recovering, or not the range's replicas any more. */
    private static final long UNATTESTED_GRACE_NANOS = MILLISECONDS.toNanos(2_500);

    /** A hedge and a second evaluation under rule F follow the first request at once; later passes back off. */
    private static final int IMMEDIATE_PASS_COUNT = 3;

    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(100);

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
            long backoffNanos = MILLISECONDS.toNanos(1) << Math.min(passCount - IMMEDIATE_PASS_COUNT, Byte.SIZE);
            nextPassNanos = reader.ticker.getObservedNanos() + Math.min(backoffNanos, MAX_BACKOFF_NANOS);
            reader.view.requestRefresh(route.getInterval());
        }
    }

    boolean isAwaitingResponse() {
        return hasAwaited(attempts);
    }

    /** Returns whether too few voters respond for a majority. That precedes {@link #hasLostMajority} by over a second. */
    boolean isStalled(EvaluatorChoice choice) {
        return getAgeNanos() >= STOPPED_GRACE_NANOS && !isMajority(voter -> !isStopped(voter.nodeId(), choice));
    }

    boolean hasLostMajority(EvaluatorChoice choice) {
        return getAgeNanos() >= DOWN_GRACE_NANOS
                && !isMajority(voter -> choice.getHealth(voter.nodeId()) != Health.DOWN && !hasRefused(voter));
    }

    /**
     * Returns the node that should evaluate in a retry, or null if the round should wait.
     *
     * @param hasCandidate whether an evaluation awaits attestations; once a majority has attested, it has failed
     */
    @Nullable
    String chooseNextEvaluator(boolean hasCandidate, EvaluatorChoice choice) {
        if (hasAwaited(evaluatorAttempts) || (hasCandidate && !isMajority(this::hasAttested))) {
            return null;
        }
        boolean skipsStopped = isAwaitingLateNode(choice);
        Optional<String> best = getConfiguration().getVoters().stream()
                .filter(voter -> !hasOpen(evaluatorAttempts, voter.nodeId())
                        && !(skipsStopped && isStopped(voter.nodeId(), choice)))
                .min(Comparator.<Member>comparingLong(voter -> getPenalty(voter.nodeId(), choice))
                        .thenComparingLong(voter -> hasCandidate ? -getFreshness(voter) : 0)
                        .thenComparingDouble(voter -> choice.estimateFinish(voter.nodeId())))
                .map(Member::nodeId);
        best.ifPresent(choice::addRange);
        return best.orElse(null);
    }

    /**
     * Returns the nodes that should attest. The first pass asks all healthy voters, so that the fastest majority decides. A
     * retry asks every member, also those of {@code candidates}, whose configuration may be an older one.
     */
    List<String> chooseAttesters(List<Tile> candidates, EvaluatorChoice choice) {
        List<String> attesters = new ArrayList<>(3);
        if (!isRetry()) {
            for (Member member : getConfiguration().members()) {
                if (member.isVoter() && choice.getHealth(member.nodeId()) == Health.HEALTHY) {
                    attesters.add(member.nodeId());
                }
            }
        }
        if (attesters.size() < getConfiguration().getQuorumSize()) {
            addUnattestedMembers(route.descriptor(), attesters, choice);
            for (Tile candidate : candidates) {
                addUnattestedMembers(candidate.evaluation().descriptor(), attesters, choice);
            }
        }
        return attesters;
    }

    private void addUnattestedMembers(RangeDescriptor descriptor, List<String> attesters, EvaluatorChoice choice) {
        for (Member member : descriptor.configuration().members()) {
            if (!hasOpen(attempts, member.nodeId())
                    && evidence.findAttestation(member, descriptor) == null
                    && !attesters.contains(member.nodeId())
                    && !(isStopped(member.nodeId(), choice)
                            && (isMajority(this::hasAttested) || isAwaitingLateNode(choice)))) {
                attesters.add(member.nodeId());
            }
        }
    }

    /** While a late node may still answer, each refusal of a stopped one would only lengthen the backoff. */
    private boolean isAwaitingLateNode(EvaluatorChoice choice) {
        return attempts.stream().anyMatch(attempt -> attempt.isOpen() && !isStopped(attempt.getNodeId(), choice));
    }

    /** Prefers a second attempt on a healthy node to the first on a suspected one. */
    private long getPenalty(String nodeId, EvaluatorChoice choice) {
        long attemptCount = evaluatorAttempts.stream()
                .filter(attempt -> attempt.getNodeId().equals(nodeId))
                .count();
        return 3L * choice.getHealth(nodeId).ordinal() + 2 * attemptCount;
    }

    /** The leader satisfies rule L, and the replica with the highest commit index rule F, with the attestations at hand. */
    private long getFreshness(Member voter) {
        if (voter.nodeId().equals(route.leaderNodeId())) {
            return Long.MAX_VALUE;
        }
        Attestation attestation = evidence.findAttestation(voter, route.descriptor());
        return attestation != null && attestation.rangeId() == route.getRangeId() ? attestation.commitIndex() : -1;
    }

    private boolean isMajority(Predicate<Member> condition) {
        return getConfiguration().getVoters().stream().filter(condition).count()
                >= getConfiguration().getQuorumSize();
    }

    private boolean hasAttested(Member member) {
        return evidence.findAttestation(member, route.descriptor()) != null;
    }

    private boolean hasRefused(Member voter) {
        return getAgeNanos() >= UNATTESTED_GRACE_NANOS && evidence.hasReply(voter.nodeId()) && !hasAttested(voter);
    }

    private long getAgeNanos() {
        return reader.ticker.getObservedNanos() - startNanos;
    }

    private Configuration getConfiguration() {
        return route.descriptor().configuration();
    }

    private static boolean isStopped(String nodeId, EvaluatorChoice choice) {
        return choice.getHealth(nodeId).compareTo(Health.STOPPED) >= 0;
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
