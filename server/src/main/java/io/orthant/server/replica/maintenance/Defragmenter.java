package io.orthant.server.replica.maintenance;

import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Returns the free space between tags to the system, by moving the tags of one replica after another out of sparse regions. */
public final class Defragmenter {
    /** Free space up to this fraction of the recent peak stays, since growing tags reuse it. */
    private static final int FREE_DIVISOR = 16;

    private static final long MIN_FREE_BYTES = 32 << 20;

    /** One round moves this fraction of the used memory, which bounds what it adds before regions are freed. */
    private static final int MOVED_DIVISOR = 16;

    /** Each checkpoint copies tags, and mapping their memory anew each time would delay updates. */
    private static final long PEAK_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The pause after a round that gained little, such as beside a load or a long reader. */
    private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Environment environment;
    private final NativeHeap heap;
    private final Queue<Replica> unvisitedReplicas = new ArrayDeque<>();
    private boolean isRunning;
    private long nextRoundNanos;
    private long initialFreeBytes;
    private long windowEndNanos;
    private long peakBytes;
    private long previousPeakBytes;

    /** The loop and one worker at a time take turns with it. */
    private boolean isReplicaFinished;

    public Defragmenter(ReplicaRegistry host) {
        environment = host.getEnvironment();
        heap = environment.nativeHeap();
        nextRoundNanos = environment.loop().getNanoTime();
        windowEndNanos = nextRoundNanos;
        host.repeatTask(1, () -> startRoundIfDue(host.getReplicas()));
    }

    private void startRoundIfDue(Collection<Replica> replicas) {
        long neededBytes = updatePeakBytes();
        if (!isRunning
                && environment.loop().getNanoTime() - nextRoundNanos >= 0
                && heap.getReservedBytes() - heap.getSpareBytes() - neededBytes
                        > Math.max(MIN_FREE_BYTES, neededBytes / FREE_DIVISOR)) {
            isRunning = true;
            initialFreeBytes = getFreeBytes();
            unvisitedReplicas.addAll(replicas);
            environment.workers().execute(Priority.BACKGROUND, () -> {
                heap.evacuateRegions(heap.getUsedBytes() / MOVED_DIVISOR);
                environment.loop().execute(this::moveTags);
            });
        }
    }

    /** Returns the most memory that was in use during this window and the previous one. */
    private long updatePeakBytes() {
        if (environment.loop().getNanoTime() - windowEndNanos >= 0) {
            windowEndNanos = environment.loop().getNanoTime() + PEAK_WINDOW_NANOS;
            previousPeakBytes = peakBytes;
            peakBytes = 0;
        }
        peakBytes = Math.max(peakBytes, heap.getUsedBytes());
        return Math.max(peakBytes, previousPeakBytes);
    }

    private void moveTags() {
        Replica replica = unvisitedReplicas.peek();
        if (replica == null) {
            isRunning = false;
            boolean hasGained = initialFreeBytes - getFreeBytes() > initialFreeBytes / FREE_DIVISOR;
            nextRoundNanos = environment.loop().getNanoTime() + (hasGained ? PAUSE_NANOS : BACKOFF_NANOS);
            return;
        }
        replica.getApplier().runExclusively(state -> {
            isReplicaFinished = replica.isClosed();
            if (isReplicaFinished) {
                finishStep();
            } else {
                replica.getApplier()
                        .runOnWorker(_ -> isReplicaFinished = state.getStore().moveEvacuatedTags(), this::finishStep);
            }
        });
    }

    private void finishStep() {
        if (isReplicaFinished) {
            unvisitedReplicas.remove();
        }
        environment.loop().execute(this::moveTags);
    }

    private long getFreeBytes() {
        return heap.getReservedBytes() - heap.getSpareBytes() - heap.getUsedBytes();
    }
}
