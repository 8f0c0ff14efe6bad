package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.quorum.HedgePolicy.Attempt;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests of one round for one slice, and the choice of the next delegate. */
final class SliceRead {
    /** After this many delegates have failed or are late, the node reads the slice itself (I7). */
    private static final int MAX_DELEGATE_ATTEMPTS = 3;

    final Slicer.Slice slice;
    boolean isDone;

    private final Delegator delegator;
    private final List<Attempt> attempts = new ArrayList<>(1);

    SliceRead(Delegator delegator, Slicer.Slice slice) {
        this.delegator = delegator;
        this.slice = slice;
    }

    void addAttempt(Attempt attempt) {
        attempts.add(attempt);
    }

    /** Returns the node that should get the slice in addition to the earlier ones, or null if the round should wait. */
    @Nullable
    String chooseSubstitute() {
        Attempt latest = attempts.getLast();
        if (!latest.isOpen()) {
            return chooseDelegate(Set.of());
        }
        if (attempts.size() > MAX_DELEGATE_ATTEMPTS) {
            return null;
        }
        if (!latest.isAwaited()) {
            return chooseDelegate(findStalledDomains());
        }
        if (!latest.isStalled()) {
            return null;
        }
        Set<String> stalledDomains = findStalledDomains();
        if (indicatesLostMajority(stalledDomains)) {
            return null;
        }
        String nodeId = chooseDelegate(stalledDomains);
        return stalledDomains.contains(delegator.getFailureDomain(nodeId)) ? null : nodeId;
    }

    /** Returns whether this node has no working delegate in two failure domains, which the loss of one cannot explain. */
    boolean isCutOff() {
        Attempt latest = attempts.getLast();
        if (!latest.isStalled() && !delegator.isStopped(latest.getNodeId())) {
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
        return latest.isStalled() || failedDomains.size() > 1;
    }

    /** If delegates in two domains miss the same majority, further ones would only add load. */
    private static boolean indicatesLostMajority(Set<String> stalledDomains) {
        return stalledDomains.size() > 1;
    }

    private String chooseDelegate(Set<String> excludedDomains) {
        if (attempts.size() >= MAX_DELEGATE_ATTEMPTS) {
            return delegator.nodeId;
        }
        return delegator.chooseDelegate(
                slice,
                nodeId -> attempts.stream()
                                .noneMatch(attempt -> attempt.getNodeId().equals(nodeId))
                        && !excludedDomains.contains(delegator.getFailureDomain(nodeId)));
    }

    private Set<String> findStalledDomains() {
        Set<String> domains = new HashSet<>();
        for (Attempt attempt : attempts) {
            if (attempt.isStalled()) {
                domains.add(delegator.getFailureDomain(attempt.getNodeId()));
            }
        }
        return domains;
    }
}
