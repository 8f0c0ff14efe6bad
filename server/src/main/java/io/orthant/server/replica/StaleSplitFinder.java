package io.orthant.server.replica;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.LogSummary.UncommittedSplit;
import io.orthant.server.replica.RecoveryMessages.HostedReplica;
import io.orthant.server.replica.RecoveryMessages.KnownRange;
import io.orthant.server.replica.RecoveryMessages.RecoveryReply;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Finds a split at the end of a log that the range's committed history has overwritten. Committing it in a recovery would create a
 * right half from old data, inside ranges that still have newer replicas (journal/bug-stale-split.md).
 */
final class StaleSplitFinder {
    private StaleSplitFinder() {}

    static @Nullable UncommittedSplit findStaleSplit(LogSummary log, Collection<RecoveryReply> replies) {
        return log.uncommittedSplits().stream()
                .filter(split -> replies.stream().anyMatch(reply -> isContradictedBy(split, reply)))
                .findFirst()
                .orElse(null);
    }

    private static boolean isContradictedBy(UncommittedSplit split, RecoveryReply reply) {
        return reply.directory().routes().stream().anyMatch(route -> spansBound(route, split))
                || reply.replicas().stream()
                        .anyMatch(replica -> spansBound(replica.range(), split) || lacksEntry(replica, split));
    }

    /** After the split, no descriptor contains the IDs on both sides of its bound. */
    private static boolean spansBound(KnownRange range, UncommittedSplit split) {
        IdInterval interval = range.descriptor().interval();
        return range.descriptor().getGeneration() >= split.generation()
                && interval.firstId() < split.atId()
                && interval.contains(split.atId());
    }

    /** Every range of a later generation inside the parent's bounds has the split in its history. A split at the same ID may have replaced it. */
    private static boolean lacksEntry(HostedReplica replica, UncommittedSplit split) {
        RangeDescriptor descriptor = replica.range().descriptor();
        return descriptor.getGeneration() >= split.generation()
                && descriptor.interval().overlaps(split.parentInterval())
                && replica.terms().lacksEntry(split.entry(), replica.committedEntry());
    }
}
