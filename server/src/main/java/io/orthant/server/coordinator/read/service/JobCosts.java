package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import java.util.BitSet;

/**
 * Decides which jobs of one frame are too expensive for its {@link CostClass}. Workers race on the arrays, which costs at most an
 * estimate or an evaluation: a job that is deferred stays so.
 */
final class JobCosts {
    /** Intersecting two tiles in the cache, for a cell of an overlap. */
    private static final long NANOS_PER_TILE_PAIR = 100;

    private final CostClass costClass;
    private final boolean[] isDeferredByJob;

    /** For each job, the tiles of the largest range on which it is cheap enough. Smaller ranges need no estimate. */
    private final int[] checkedTileCounts;

    JobCosts(CostClass costClass, int jobCount) {
        this.costClass = costClass;
        isDeferredByJob = new boolean[jobCount];
        checkedTileCounts = new int[jobCount];
    }

    CostClass getCostClass() {
        return costClass;
    }

    /** Returns whether the plans of the job at {@code jobIndex} may scan {@code version}. If not, the job is deferred. */
    boolean admitScan(int jobIndex, CompiledJob compiled, RangeVersion version) {
        if (isDeferredByJob[jobIndex]) {
            return false;
        }
        int tileCount = version.getTileCount();
        if (costClass == CostClass.BULK || tileCount <= checkedTileCounts[jobIndex]) {
            return true;
        }
        long costNanos = compiled.job().computation() instanceof Computation.Overlap
                ? NANOS_PER_TILE_PAIR * tileCount * compiled.job().getValueCount() / 2
                : 0;
        for (Plan plan : compiled.plans()) {
            // An estimate misses the CPU caches for each tag.
            if (compiled.plans().size() == 1
                    && plan.isSurelyCheaperThan(costClass.getMaxRangeNanos() - costNanos, version)) {
                break;
            }
            costNanos += plan.estimateCostNanos(version);
            if (costNanos > costClass.getMaxRangeNanos()) {
                isDeferredByJob[jobIndex] = true;
                return false;
            }
        }
        checkedTileCounts[jobIndex] = tileCount;
        return true;
    }

    /** Returns the words of a bit set. All ranges of the frame must have ended. */
    long[] listDeferredJobs() {
        BitSet deferredJobs = new BitSet(0);
        for (int index = 0; index < isDeferredByJob.length; index++) {
            if (isDeferredByJob[index]) {
                deferredJobs.set(index);
            }
        }
        return deferredJobs.toLongArray();
    }
}
