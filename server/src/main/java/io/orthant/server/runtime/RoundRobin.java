package io.orthant.server.runtime;

import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Deficit round robin: the members take turns, and one that overdraws its slice skips turns until it has repaid that. */
final class RoundRobin<T extends RoundRobin.Member> {
    /** Its owner subtracts the time that it uses from {@code creditNanos}. */
    abstract static class Member {
        long creditNanos = Scheduler.SLICE_NANOS;
        boolean isQueued;
    }

    private final ArrayDeque<T> members = new ArrayDeque<>();

    void addMember(T member) {
        if (!member.isQueued) {
            member.isQueued = true;
            moveToTail(member);
        }
    }

    /** Returns the eligible member whose turn it is, or null if there is none. */
    @Nullable
    T selectMember(Predicate<T> isEligible) {
        for (int skippedCount = 0; skippedCount < members.size(); moveToTail(members.remove())) {
            T member = members.element();
            if (!isEligible.test(member)) {
                skippedCount++;
            } else if (member.creditNanos > 0) {
                return member;
            } else {
                skippedCount = 0;
            }
        }
        return null;
    }

    /** An ineligible member is credited too, or one whose only task is running would lose every second turn. */
    private void moveToTail(T member) {
        member.creditNanos += member.creditNanos > 0 ? 0 : Scheduler.SLICE_NANOS;
        members.add(member);
    }

    /** Removes the member that {@link #selectMember} has just returned. */
    void removeSelected() {
        members.remove().isQueued = false;
    }

    boolean hasMember(Predicate<T> condition) {
        for (T member : members) {
            if (condition.test(member)) {
                return true;
            }
        }
        return false;
    }

    boolean isEmpty() {
        return members.isEmpty();
    }
}
