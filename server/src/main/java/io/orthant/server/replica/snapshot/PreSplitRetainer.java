package io.orthant.server.replica.snapshot;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.CommittedHistory;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.state.RangeState;
import java.util.OptionalLong;

/**
 * Keeps the IDs that a replica gives up without having applied their split, as a <em>pre-split</em> replica of the right half. That
 * one lacks committed entries, so it takes no part in Raft and attests nothing until a snapshot replaces it. It may be the last
 * copy that {@code orthant recover} finds (journal/bugs/missed-split-has-no-log.md).
 */
final class PreSplitRetainer {
    private PreSplitRetainer() {}

    /**
     * Returns whether {@code parent} may be replaced or deleted now. Otherwise the caller repeats the call.
     *
     * @param newer a committed descriptor of the same range
     * @param history of {@code newer}
     */
    static boolean retainRightHalf(
            ReplicaRegistry host, Replica parent, RangeDescriptor newer, CommittedHistory history) {
        if (findUnhostedBound(host, parent, newer).isEmpty()) {
            return !parent.getPersistence().hasVolatileRightHalf();
        }
        // The parent may have stored acknowledged writes, or the split itself, without learning that they are
        // committed.
        RaftNode raft = parent.getRaft();
        long sharedIndex = history.terms().findLastSharedIndex(raft.getLog(), history.lastEntry());
        if (sharedIndex > raft.getCommitIndex()) {
            raft.offerSnapshot(raft.getTerm(), sharedIndex, raft.getLog().getTerm(sharedIndex));
            parent.scheduleFlush();
        }
        parent.getApplier().runExclusively(state -> {
            if (!parent.isClosed()
                    && !parent.hasUnfinishedSplit()
                    && parent.getAppliedIndex() == raft.getCommitIndex()) {
                findUnhostedBound(host, parent, newer).ifPresent(atId -> createReplica(host, parent, state, atId));
            }
        });
        return false;
    }

    private static void createReplica(ReplicaRegistry host, Replica parent, RangeState state, long atId) {
        parent.invalidateBounds();
        host.createRightHalf(parent, state.copyPreSplitHalf(atId));
    }

    /** Returns the start of the first right half inside {@code parent} of which this node has never had a replica. */
    private static OptionalLong findUnhostedBound(ReplicaRegistry host, Replica parent, RangeDescriptor newer) {
        IdInterval interval = newer.interval();
        while (interval.lastId() < parent.getDescriptor().interval().lastId()) {
            long rangeId = RangeDescriptor.toRangeId(interval.lastId() + 1);
            Replica rightHalf = host.findReplica(rangeId);
            if (rightHalf == null) {
                return host.getStore().hasTombstone(rangeId)
                        ? OptionalLong.empty()
                        : OptionalLong.of(interval.lastId() + 1);
            }
            interval = rightHalf.getDescriptor().interval();
        }
        return OptionalLong.empty();
    }
}
