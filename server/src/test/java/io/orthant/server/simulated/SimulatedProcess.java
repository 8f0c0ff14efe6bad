package io.orthant.server.simulated;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.server.coordinator.read.service.ReadFailures;
import io.orthant.server.recovery.SupersededException;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.runtime.Scheduler;
import io.orthant.server.runtime.Workers;
import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.SplittableRandom;

/** One run of a node, from start to crash: its event loop, workers, open disk and transport. */
public final class SimulatedProcess {
    /** A queued task waits up to this long, so that messages and timers can overtake it as on a real loop. */
    private static final long MAX_LOOP_DELAY_NANOS = 20_000;

    private static final Cleaner CLEANER = Cleaner.create();

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final SplittableRandom random;
    private final Environment environment;
    private final SimulatedTransport transport;
    private final SimulatedCpu cpu;
    private final ArrayDeque<Simulation.Event> heldEvents = new ArrayDeque<>();
    private long nanoTimeOffset;
    private boolean isAlive = true;
    private boolean isPaused;
    private int runningEventCount;
    private boolean allowsFailedEvaluations;

    SimulatedProcess(Simulation simulation, SimulatedMachine machine, long heapBytes, MeterRegistry metrics) {
        this.simulation = simulation;
        this.machine = machine;
        random = simulation.getRandom().split();
        cpu = new SimulatedCpu(simulation, this, machine);
        // Like System.nanoTime, the clock has an arbitrary origin.
        nanoTimeOffset = random.nextLong(1L << 50);
        // A node survives the exception of a read, which must still fail the test.
        metrics.config().onMeterAdded(meter -> {
            if (meter.getId().getName().equals(ReadFailures.COUNTER_NAME) && !allowsFailedEvaluations) {
                throw new AssertionError("an evaluation has failed on " + machine.getNodeId() + "; see the log");
            }
        });
        MemoryPools memory = new MemoryPools(heapBytes);
        environment = new Environment(
                machine.getNodeId(),
                new Loop(),
                new DelayedWorkers(memory, metrics),
                machine.getDisk().open(this::isAlive, machine::cutPower),
                machine,
                random.split(),
                metrics,
                memory,
                new NativeHeap(Long.MAX_VALUE),
                this::handleFatalError);
        // A test may end without stopping its processes.
        CLEANER.register(this, environment.nativeHeap()::close);
        transport = new SimulatedTransport(simulation.getNetwork(), machine, this);
    }

    public void allowFailedEvaluations() {
        allowsFailedEvaluations = true;
    }

    public Environment getEnvironment() {
        return environment;
    }

    public SimulatedTransport getTransport() {
        return transport;
    }

    /** Returns the CPU time that the {@link CostModel} has charged. */
    public long getBusyNanos() {
        return cpu.getBusyNanos();
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    SimulatedCpu getCpu() {
        return cpu;
    }

    public boolean isAlive() {
        return isAlive;
    }

    public boolean isPaused() {
        return isPaused;
    }

    /** Like {@code SIGSTOP}: timers, messages and worker tasks wait until {@link #resume}. */
    public void pause() {
        simulation.trace(() -> machine + " pauses");
        isPaused = true;
    }

    public void resume() {
        simulation.trace(() -> machine + " resumes");
        isPaused = false;
        while (!isPaused && !heldEvents.isEmpty()) {
            runEvent(heldEvents.remove());
        }
    }

    /** Moves the monotonic clock forward; timers keep their remaining delays. */
    public void advanceClock(long deltaNanos) {
        nanoTimeOffset += deltaNanos;
    }

    void stop() {
        isAlive = false;
        heldEvents.clear();
        closeHeapIfStopped();
    }

    void runEvent(Simulation.Event event) {
        if (!isAlive) {
            return;
        }
        if (isPaused) {
            heldEvents.add(event);
            return;
        }
        SimulatedCpu.ThreadKind kind = simulation.findCostModel() == null ? null : event.findThreadKind();
        if (kind == null) {
            runTask(event);
        } else {
            cpu.submitTask(kind, () -> runTask(event));
        }
    }

    private void runTask(Simulation.Event event) {
        if (!isAlive) {
            return;
        }
        simulation.nameThread(machine);
        runningEventCount++;
        try {
            event.runTask();
        } catch (RuntimeException | Error e) {
            handleFatalError(e);
        } finally {
            runningEventCount--;
            closeHeapIfStopped();
        }
    }

    /** A power cut stops the process in the middle of a task, which still uses the memory. */
    private void closeHeapIfStopped() {
        if (!isAlive && runningEventCount == 0) {
            environment.nativeHeap().close();
        }
    }

    private void handleFatalError(Throwable error) {
        if (!isAlive) {
            return;
        }
        simulation.trace(() -> machine + " halts: " + error);
        machine.killProcess();
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof SimulatedDisk.InjectedIoException || cause instanceof SupersededException) {
                return;
            }
        }
        simulation.reportFailure("node " + machine + " halted: " + error, error);
    }

    private final class Loop implements EventLoop {
        private long lastTaskTime;

        @Override
        public long getNanoTime() {
            return cpu.getTaskTime() + nanoTimeOffset;
        }

        @Override
        public long getCpuNanos() {
            return cpu.getLoopNanos();
        }

        @Override
        public long getWallClockMillis() {
            return machine.getWallClockMillis();
        }

        @Override
        public void execute(Runnable task) {
            if (cpu.isOnWorker()) {
                // The worker's time may be far ahead, and must not delay the tasks that are submitted meanwhile.
                simulation.scheduleOnProcess(cpu.getTaskTime(), SimulatedProcess.this, null, () -> execute(task));
                return;
            }
            lastTaskTime = Math.max(lastTaskTime, simulation.getNanoTime() + random.nextLong(MAX_LOOP_DELAY_NANOS));
            simulation.scheduleAt(lastTaskTime, SimulatedProcess.this, task);
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            long time = cpu.getTaskTime() + Math.min(delayNanos, Long.MAX_VALUE / 2);
            return simulation.scheduleAt(time, SimulatedProcess.this, task);
        }
    }

    /** Runs each task atomically after a random delay. Only {@code LOG} tasks keep their order. */
    private final class DelayedWorkers implements Workers, Scheduler.Platform {
        private final Scheduler scheduler;
        private long lastLogTaskTime;

        DelayedWorkers(MemoryPools memory, MeterRegistry metrics) {
            scheduler = new Scheduler(this, getParallelism(), memory, metrics);
        }

        @Override
        public void execute(Priority priority, Runnable task) {
            runOnWorker(priority, task);
        }

        @Override
        public void runOnWorker(Priority priority, Runnable task) {
            long delay = random.nextLong(1 + machine.getMaxWorkerDelayNanos() * (random.nextInt(16) == 0 ? 20 : 1));
            long time = cpu.getTaskTime();
            long syncNanos = machine.getDisk().getSyncLatencyNanos();
            switch (priority) {
                case LOG -> {
                    lastLogTaskTime = Math.max(lastLogTaskTime, time) + syncNanos + delay;
                    time = lastLogTaskTime;
                }
                case BACKGROUND -> time += syncNanos + 4 * delay;
                case BULK -> time += machine.getBulkDelayNanos() + delay;
                case INTERACTIVE, APPLY, WRITE -> time += delay;
            }
            // The log's thread mostly waits for the disk.
            simulation.scheduleOnProcess(
                    time,
                    SimulatedProcess.this,
                    priority == Priority.LOG ? null : SimulatedCpu.ThreadKind.WORKER,
                    task);
        }

        @Override
        public void executeLoad(Runnable task) {
            long loadNanos = machine.getLoadNanos();
            scheduleTask(loadNanos / 2 + random.nextLong(1 + loadNanos), () -> execute(Priority.BACKGROUND, task));
        }

        @Override
        public void simulatePass(int planCount) {
            cpu.chargeTime(model -> model.passNanos() + planCount * model.planNanos());
        }

        @Override
        public Scheduler getScheduler() {
            return scheduler;
        }

        @Override
        public void scheduleTask(long delayNanos, Runnable task) {
            simulation.scheduleAt(getNanoTime() + delayNanos, SimulatedProcess.this, task);
        }

        @Override
        public long getNanoTime() {
            return simulation.getNanoTime();
        }

        @Override
        public long getThreadCpuNanos() {
            return 0;
        }

        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public int getParallelism() {
            return SimulatedCpu.CORE_COUNT;
        }
    }
}
