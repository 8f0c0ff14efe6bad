package io.orthant.server.coordinator.read.context;

import java.util.Set;

/** What a query learned of the ranges before it took memory, and whether that was outdated. Only the event loop may call it. */
public final class RangeProbe {
    private final Set<String> unverifiedTags;
    private boolean hasMetUnavailableRange;

    /** @param unverifiedTags the operands that only unavailable ranges outside the query's interval might know */
    RangeProbe(Set<String> unverifiedTags) {
        this.unverifiedTags = unverifiedTags;
    }

    /** Returns whether the query has waited in vain for a range since the probe. */
    public boolean hasMetUnavailableRange() {
        return hasMetUnavailableRange;
    }

    boolean isUnverified(String operandName) {
        return unverifiedTags.contains(operandName);
    }

    void recordUnavailableRange() {
        hasMetUnavailableRange = true;
    }
}
