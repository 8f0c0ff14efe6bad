package io.orthant.server.replica.maintenance;

import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Keeps the node's native memory below its budget by evicting tags of one replica after another. */
public final class Evictor {
    /** This fraction of the budget is kept free, so that a tag that a query loads can stay resident. */
    private static final int HEADROOM_DIVISOR = 16;

    /** The pause after a sweep of all replicas that found only tags in use or unsaved ones. */
    private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Environment environment;
    private final Consumer<Replica> checkpointRequester;
    private final Queue<Replica> unvisitedReplicas = new ArrayDeque<>();
    private boolean isSweeping;
    private long nextSweepNanos;

    /** The bytes that the running sweep has evicted. The loop and one worker at a time take turns with it. */
    private long evictedBytes;

    public Evictor(ReplicaRegistry host, Consumer<Replica> checkpointRequester) {
        environment = host.getEnvironment();
        this.checkpointRequester = checkpointRequester;
        nextSweepNanos = environment.loop().getNanoTime();
        host.repeatTask(1, () -> startSweepIfDue(host.getReplicas()));
    }

    private void startSweepIfDue(Collection<Replica> replicas) {
        if (!isSweeping && getExcessBytes() > 0 && environment.loop().getNanoTime() - nextSweepNanos >= 0) {
            isSweeping = true;
            evictedBytes = 0;
            unvisitedReplicas.addAll(replicas);
            visitNextReplica();
        }
    }

    private void visitNextReplica() {
        Replica replica = unvisitedReplicas.poll();
        if (replica == null) {
            isSweeping = false;
            nextSweepNanos = environment.loop().getNanoTime() + (evictedBytes == 0 ? BACKOFF_NANOS : 0);
            environment.metrics().counter("orthant.evicted.bytes").increment((double) evictedBytes);
            return;
        }
        long targetBytes = getExcessBytes() / (unvisitedReplicas.size() + 1);
        Runnable next = () -> environment.loop().execute(this::visitNextReplica);
        replica.getApplier().runExclusively(state -> {
            if (replica.isClosed() || targetBytes <= 0) {
                next.run();
                return;
            }
            if (!environment.nativeHeap().hasRoom() && state.getStore().hasUnevictableTags()) {
                checkpointRequester.accept(replica);
            }
            replica.getApplier()
                    .runOnWorker(_ -> evictedBytes += state.getStore().evictTags(targetBytes), next);
        });
    }

    private long getExcessBytes() {
        long budgetBytes = environment.nativeHeap().getBudgetBytes();
        return budgetBytes == 0
                ? Long.MAX_VALUE
                : environment.nativeHeap().getUsedBytes() - (budgetBytes - budgetBytes / HEADROOM_DIVISOR);
    }
}
