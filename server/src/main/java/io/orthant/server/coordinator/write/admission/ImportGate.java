package io.orthant.server.coordinator.write.admission;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.write.dispatch.Permit;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Completion;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Grant;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryPool;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Admits the batches of imports. They take too long for an {@link AdmissionQueue}, in which they would block their ranges for updates.
 * A batch is <em>stalled</em> once it has run for {@link #STALL_NANOS}. It then leaves the memory of writes to the batches of other ranges (I7), and
 * further batches of the ranges that it waits for are refused. Only the event loop may call it.
 */
final class ImportGate {
    /** Longer than an election. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final MemoryPool stalledMemory;
    private final IntervalCounts stalledCounts = new IntervalCounts();
    private final RecentLatency latency = new RecentLatency();

    ImportGate(EventLoop loop, MemoryPool stalledMemory) {
        this.loop = loop;
        this.stalledMemory = stalledMemory;
    }

    boolean isBlocked(List<IdInterval> intervals) {
        return stalledCounts.reachesCount(intervals, 1);
    }

    Permit createPermit(long cost, Runnable stallListener) {
        long startNanos = loop.getNanoTime();
        Grant grant = new Grant(STALL_NANOS, latency.getNanos());
        return new Permit() {
            private List<IdInterval> lateIntervals = List.of();
            private boolean isStalled;

            @Override
            public Grant getGrant() {
                return grant;
            }

            @Override
            public void reportLateIntervals(List<IdInterval> intervals) {
                stalledCounts.addIntervals(lateIntervals, -1);
                lateIntervals = intervals;
                stalledCounts.addIntervals(lateIntervals, 1);
                // A batch that only lacks disk space blocks no range, so nothing would bound such batches here.
                if (!isStalled && !intervals.isEmpty()) {
                    isStalled = true;
                    stalledMemory.addBytes(cost);
                    stallListener.run();
                }
            }

            @Override
            public void release(Completion completion) {
                stalledCounts.addIntervals(lateIntervals, -1);
                stalledMemory.addBytes(isStalled ? -cost : 0);
                if (completion == Completion.SUCCESS) {
                    latency.recordSuccess(loop.getNanoTime() - startNanos);
                }
            }
        };
    }
}
