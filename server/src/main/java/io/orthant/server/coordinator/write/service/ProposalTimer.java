package io.orthant.server.coordinator.write.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.coordinator.write.protocol.WriteMessages.Proposal;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delays scattered updates until the end of a short period, so that concurrent requests share their log entries, frames, fsyncs and runs. Those
 * cost more than the pairs of a request that is cut into many parts. See journal/proposal-period.md.
 *
 * <p>Only a small frame with parts of one request for several ranges waits, and only while requests overlap on this node: a client that
 * sends one at a time would gain nothing. Any other frame ends the period, so proposals keep their order. The periods follow the wall clock, which
 * lets the leaders of a cluster write together; nothing else depends on it. Only the event loop may call it.
 */
final class ProposalTimer {
    /** Twice as long saves a further tenth of the CPU time, for 15 ms more latency. */
    static final long PERIOD_MILLIS = 20;

    /** Requests that have overlapped are expected to do so for this long. */
    private static final long OVERLAP_NANOS = MILLISECONDS.toNanos(200);

    /** About 8,000 pairs, which take far longer than the fixed costs that waiting could save. */
    private static final int MAX_FRAME_BYTES = 128 << 10;

    private final EventLoop loop;
    private List<Runnable> waitingTasks = new ArrayList<>();
    private EventLoop.@Nullable Timer timer;
    private long overlapEndNanos;

    ProposalTimer(EventLoop loop) {
        this.loop = loop;
        overlapEndNanos = loop.getNanoTime();
    }

    /** @param overlaps whether an earlier frame still has a proposal without a reply */
    void submitFrame(List<Proposal> proposals, boolean overlaps, Runnable task) {
        boolean isScattered = isScattered(proposals);
        if (isScattered && overlaps) {
            overlapEndNanos = loop.getNanoTime() + OVERLAP_NANOS;
        }
        waitingTasks.add(task);
        if (!isScattered || loop.getNanoTime() - overlapEndNanos >= 0) {
            runTasks();
        } else if (timer == null) {
            long remainingMillis = PERIOD_MILLIS - Math.floorMod(loop.getWallClockMillis(), PERIOD_MILLIS);
            timer = loop.schedule(MILLISECONDS.toNanos(remainingMillis), this::runTasks);
        }
    }

    private void runTasks() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        List<Runnable> tasks = waitingTasks;
        waitingTasks = new ArrayList<>();
        tasks.forEach(Runnable::run);
    }

    private static boolean isScattered(List<Proposal> proposals) {
        long byteCount = 0;
        for (Proposal proposal : proposals) {
            byteCount += proposal.write().operation().estimateEncodedBytes();
            if (proposal.relay() != null
                    || !proposal.write().operation().isUpdate()
                    || !proposal.write()
                            .producerId()
                            .equals(proposals.getFirst().write().producerId())) {
                return false;
            }
        }
        return proposals.size() > 1 && byteCount <= MAX_FRAME_BYTES;
    }
}
