package io.orthant.server.simulated;

import java.util.ArrayDeque;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cores of one process under a {@link CostModel}. A task runs atomically once its thread is free, and then occupies that
 * thread for the time that it was charged. The event loop preempts workers, so its time also delays one core.
 */
final class SimulatedCpu {
    static final int CORE_COUNT = 2;

    /** Tasks that start in order of arrival, on the first free thread. */
    private final class RunQueue {
        final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        final long[] freeTimes;
        boolean isScheduled;

        RunQueue(int threadCount) {
            freeTimes = new long[threadCount];
        }

        void addTask(Runnable task) {
            tasks.add(task);
            if (!isScheduled) {
                runDueTasks();
            }
        }

        int findFirstFreeIndex() {
            int firstIndex = 0;
            for (int index = 1; index < freeTimes.length; index++) {
                firstIndex = freeTimes[index] < freeTimes[firstIndex] ? index : firstIndex;
            }
            return firstIndex;
        }

        void occupyThread(long nanos) {
            int index = findFirstFreeIndex();
            freeTimes[index] = Math.max(freeTimes[index], simulation.getNanoTime()) + nanos;
        }

        private void runDueTasks() {
            while (!tasks.isEmpty() && freeTimes[findFirstFreeIndex()] <= simulation.getNanoTime()) {
                runTask(this, tasks.remove());
            }
            isScheduled = !tasks.isEmpty();
            if (isScheduled) {
                simulation.scheduleOnProcess(freeTimes[findFirstFreeIndex()], process, null, this::runDueTasks);
            }
        }
    }

    enum ThreadKind {
        LOOP,
        WORKER
    }

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final SimulatedMachine machine;
    private final RunQueue loopQueue = new RunQueue(1);
    private final RunQueue workerQueue = new RunQueue(CORE_COUNT);
    private @Nullable RunQueue runningQueue;
    private long taskNanos;
    private long busyNanos;
    private long loopNanos;

    SimulatedCpu(Simulation simulation, SimulatedProcess process, SimulatedMachine machine) {
        this.simulation = simulation;
        this.process = process;
        this.machine = machine;
    }

    void submitTask(ThreadKind kind, Runnable task) {
        (kind == ThreadKind.LOOP ? loopQueue : workerQueue).addTask(task);
    }

    /** Charges the running task, if there is one. */
    void chargeTime(ToLongFunction<CostModel> cost) {
        CostModel model = simulation.findCostModel();
        if (runningQueue != null && model != null) {
            taskNanos += (long) (cost.applyAsLong(model) * machine.getSlowdown());
        }
    }

    /** Returns the simulated time plus what the running task has been charged, which delays its effects. */
    long getTaskTime() {
        return simulation.getNanoTime() + taskNanos;
    }

    boolean isOnWorker() {
        return workerQueue.equals(runningQueue);
    }

    long getLoopNanos() {
        return loopNanos;
    }

    long getBusyNanos() {
        return busyNanos + taskNanos;
    }

    private void runTask(RunQueue queue, Runnable task) {
        runningQueue = queue;
        chargeTime(CostModel::taskNanos);
        task.run();
        workerQueue.occupyThread(taskNanos);
        if (!isOnWorker()) {
            loopQueue.occupyThread(taskNanos);
            loopNanos += taskNanos;
        }
        busyNanos += taskNanos;
        taskNanos = 0;
        runningQueue = null;
    }
}
