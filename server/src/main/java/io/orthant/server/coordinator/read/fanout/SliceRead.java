package io.orthant.server.coordinator.read.fanout;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.quorum.HedgePolicy.Attempt;
import io.orthant.server.rpc.FailureDetector.Reachability;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests of one round for one slice, and the choice of the next delegate. */
final class SliceRead {
    /** After this many delegates have failed or are late, the node reads the slice itself (I7), if it may. */
    private static final int MAX_DELEGATE_ATTEMPTS = 3;

    final Slicer.Slice slice;
    boolean isDone;

    private final Delegator delegator;
    private final List<Attempt> attempts = new ArrayList<>(1);

    /** The attempts that have reported a lost majority, which may only mean that their delegates are cut off. */
    private final List<Attempt> unavailableAttempts = new ArrayList<>(0);

    /** The result of the last of {@link #unavailableAttempts}. */
    private Response.@Nullable DelegateResult deferredResult;

    private boolean hasProbedVoters;
    private long maxOpenCount;

    /** Whether the last search found neither a further delegate, nor that this node may read the slice itself. */
    private boolean isExhausted;

    SliceRead(Delegator delegator, Slicer.Slice slice) {
        this.delegator = delegator;
        this.slice = slice;
    }

    /** If all candidates seem unresponsive, the usual one gets the request. */
    String chooseFirstDelegate() {
        String nodeId = delegator.chooseDelegate(slice, _ -> true);
        return nodeId == null ? delegator.getUsualDelegate(slice) : nodeId;
    }

    int getAttemptCount() {
        return attempts.size();
    }

    void addAttempt(Attempt attempt) {
        attempts.add(attempt);
    }

    /**
     * Returns whether {@code result} must await confirmation. A delegate sends a stall notice before any error that its own
     * links could explain.
     */
    boolean deferResult(int attemptIndex, Response.DelegateResult result) {
        Attempt attempt = attempts.get(attemptIndex);
        if (!attempt.hasStalled() || listUnavailableIntervals(result).isEmpty()) {
            return false;
        }
        unavailableAttempts.add(attempt);
        deferredResult = result;
        return true;
    }

    /** Returns an error for {@code jobs} once neither another delegate nor this node can be expected to do better. */
    Response.@Nullable DelegateResult findConfirmedResult(List<Job> jobs) {
        if (deferredResult != null) {
            return checkOwnReachability() == Reachability.UNREACHABLE ? deferredResult : null;
        }
        if (!isExhausted
                || attempts.stream().anyMatch(attempt -> attempt.isOpen() && !delegator.isDown(attempt.getNodeId()))) {
            return null;
        }
        return new Response.DelegateResult(
                jobs.stream()
                        .map(job -> JobResult.ofUnavailableIntervals(
                                job, slice.scope().intervals()))
                        .toList(),
                delegator.width);
    }

    /** Returns {@code UNKNOWN} unless a result is deferred and no delegate makes progress. */
    private Reachability checkOwnReachability() {
        if (deferredResult == null) {
            return Reachability.UNKNOWN;
        }
        boolean hasOwnStall = false;
        for (Attempt attempt : attempts) {
            if (isStalled(attempt)) {
                hasOwnStall |= attempt.getNodeId().equals(delegator.nodeId);
            } else if (attempt.isOpen() && !delegator.isStopped(attempt.getNodeId())) {
                return Reachability.UNKNOWN;
            }
        }
        return hasOwnStall || delegator.findLastResort(slice) == null
                ? Reachability.UNREACHABLE
                : delegator.probeMajorities(listUnavailableIntervals(deferredResult));
    }

    private static List<IdInterval> listUnavailableIntervals(Response.DelegateResult result) {
        for (JobResult jobResult : result.results()) {
            if (jobResult.status() == JobResult.Status.UNAVAILABLE) {
                return jobResult.unavailableIntervals();
            }
        }
        return List.of();
    }

    private boolean isStalled(Attempt attempt) {
        return attempt.isStalled() || unavailableAttempts.contains(attempt);
    }

    /** Returns the node that should get the slice in addition to the earlier ones, or null if the round should wait. */
    @Nullable
    String chooseSubstitute() {
        String nodeId = chooseNextDelegate();
        if (nodeId == null && !hasProbedVoters && isStalled(attempts.getLast())) {
            // The probes then time out before the delegates report a lost majority, and do not delay that error.
            hasProbedVoters = true;
            if (delegator.findLastResort(slice) != null) {
                var _ = delegator.probeMajorities(slice.scope().intervals());
            }
        }
        return nodeId == null && checkOwnReachability() == Reachability.REACHABLE ? delegator.nodeId : nodeId;
    }

    private @Nullable String chooseNextDelegate() {
        Attempt latest = attempts.getLast();
        if (!latest.isOpen() && !isStalled(latest)) {
            return chooseDelegate(Set.of());
        }
        if (attempts.size() > MAX_DELEGATE_ATTEMPTS && latest.getNodeId().equals(delegator.nodeId)) {
            return null;
        }
        if (latest.isOpen() && !latest.isAwaited()) {
            return chooseDelegate(findStalledDomains());
        }
        if (!isStalled(latest)) {
            return null;
        }
        Set<String> stalledDomains = findStalledDomains();
        if (indicatesLostMajority(stalledDomains)) {
            return null;
        }
        String nodeId = chooseDelegate(stalledDomains);
        return nodeId == null || stalledDomains.contains(delegator.getFailureDomain(nodeId)) ? null : nodeId;
    }

    /** Returns whether this node has no working delegate in two failure domains, which the loss of one cannot explain. */
    boolean isCutOff() {
        Attempt latest = attempts.getLast();
        if (!isStalled(latest) && !delegator.isStopped(latest.getNodeId())) {
            return false;
        }
        Set<String> failedDomains = findStalledDomains();
        if (indicatesLostMajority(failedDomains)) {
            return false;
        }
        for (String nodeId : List.of(latest.getNodeId(), delegator.getUsualDelegate(slice))) {
            if (delegator.isStopped(nodeId)) {
                failedDomains.add(delegator.getFailureDomain(nodeId));
            }
        }
        // A stalled request is the latest only if no candidate in another domain responds.
        return isStalled(latest) || failedDomains.size() > 1;
    }

    /** If delegates in two domains miss the same majority, further ones would only add load. */
    private static boolean indicatesLostMajority(Set<String> stalledDomains) {
        return stalledDomains.size() > 1;
    }

    private @Nullable String chooseDelegate(Set<String> excludedDomains) {
        Predicate<String> isCandidate = nodeId ->
                attempts.stream().noneMatch(attempt -> attempt.getNodeId().equals(nodeId))
                        && !excludedDomains.contains(delegator.getFailureDomain(nodeId));
        String nodeId = attempts.size() >= MAX_DELEGATE_ATTEMPTS ? delegator.findLastResort(slice) : null;
        // Requests that were refused do no work, so further delegates may get theirs.
        maxOpenCount =
                Math.max(maxOpenCount, attempts.stream().filter(Attempt::isOpen).count());
        if (nodeId == null && maxOpenCount < MAX_DELEGATE_ATTEMPTS) {
            nodeId = delegator.chooseDelegate(slice, isCandidate);
        }
        isExhausted = nodeId == null;
        return nodeId;
    }

    private Set<String> findStalledDomains() {
        Set<String> domains = new HashSet<>();
        for (Attempt attempt : attempts) {
            if (isStalled(attempt)) {
                domains.add(delegator.getFailureDomain(attempt.getNodeId()));
            }
        }
        return domains;
    }
}
