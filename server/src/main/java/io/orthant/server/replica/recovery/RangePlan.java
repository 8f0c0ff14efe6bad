package io.orthant.server.replica.recovery;

import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RestoreFence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one range continues after a recovery.
 *
 * @param descriptor its first member is on the node that has the source, or creates the empty range
 * @param term above that of every reported replica
 * @param sourceRangeId names the replica whose whole log is applied; null for a range that starts empty
 * @param isComplete the source has every acknowledged write, unless a disk was rolled back unnoticed
 * @param committedOperationIds the operations on whole tags that some range has committed, and this one finishes; ascending
 * @param restoreFence for a range that starts empty, since queries fail unless all ranges name the same restore
 */
public record RangePlan(
        RangeDescriptor descriptor,
        long term,
        @Nullable Long sourceRangeId,
        boolean isComplete,
        Command.Reconcile reconcile,
        List<Long> committedOperationIds,
        RestoreFence restoreFence) {
    public String getSourceNodeId() {
        return descriptor.configuration().members().getFirst().nodeId();
    }
}
