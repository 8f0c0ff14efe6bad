package io.orthant.testkit.simulator;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.replica.ReplicaHost;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.security.TokenRegistry;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A machine and the node core that runs on it, as a client and an operator see them. */
final class SimulatedNode {
    interface Callback<T> {
        void handleReply(T result, @Nullable OrthantException error);
    }

    /** How much longer than a request's timeout a client waits for the reply. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long STEP_NANOS = GRACE_NANOS / 20;

    /** A node with this heap evicts every tag. A budget in between would not be deterministic, since all nodes of a JVM share tag indexes. */
    private static final long EVICTING_HEAP_BYTES = 256 << 10;

    /** The timeouts of the steps of an orderly stop, as in {@code Node}. The handover gets what the demotion leaves. */
    private static final Duration DEMOTION_TIMEOUT = Duration.ofSeconds(7);

    private static final Duration TRANSFER_TIMEOUT = Duration.ofMillis(500);

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final long heapBytes;
    private final Consumer<SimulatedNode> startListener;
    private NodeCore.Options options;
    private @Nullable NodeCore core;
    private boolean isDisabled;
    private long pauseStartNanos;
    private long pausedNanos;

    SimulatedNode(
            Simulation simulation,
            SimulatedMachine machine,
            NodeCore.Options options,
            long heapBytes,
            Consumer<SimulatedNode> startListener) {
        this.simulation = simulation;
        this.machine = machine;
        this.options = options;
        this.heapBytes = heapBytes;
        this.startListener = startListener;
    }

    /** Returns a stopped machine with an empty disk, and with this node's ID, address and options. */
    SimulatedNode createDuplicate() {
        return createDuplicate(options.placement().seedAddresses());
    }

    SimulatedNode createDuplicate(List<String> seedAddresses) {
        PlacementOptions old = options.placement();
        PlacementOptions placement = new PlacementOptions(
                old.address(), old.httpUrl(), old.zone(), seedAddresses, old.rangeBytes(), old.isAutomatic());
        return new SimulatedNode(
                simulation,
                simulation.addMachine(getNodeId()),
                new NodeCore.Options(placement, options.usesRelays(), options.adminTokenHash()),
                heapBytes,
                startListener);
    }

    String getNodeId() {
        return machine.getNodeId();
    }

    List<String> getSeedAddresses() {
        return options.placement().seedAddresses();
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    /** Returns the core of the running or paused process. */
    @Nullable
    NodeCore findCore() {
        return machine.findProcess() == null ? null : core;
    }

    /** Returns whether the process exists and is not paused. */
    boolean isRunning() {
        SimulatedProcess process = machine.findProcess();
        return process != null && !process.isPaused();
    }

    Collection<? extends LocalReplica> getReplicas() {
        return findCore() == null ? List.of() : core.getReplicas().getReplicas();
    }

    @Nullable
    LocalReplica findReplica(long rangeId) {
        return findCore() == null ? null : core.getReplicas().findReplica(rangeId);
    }

    /** Starts the process, unless it exists or the machine is disabled. */
    void start() {
        if (machine.findProcess() == null && !isDisabled) {
            // A composite registry without members discards all measurements.
            SimulatedProcess process = machine.startProcess(heapBytes, new CompositeMeterRegistry());
            if (heapBytes == EVICTING_HEAP_BYTES) {
                process.getEnvironment().nativeHeap().setBudgetBytes(0);
            }
            core = new NodeCore(process.getEnvironment(), process.getTransport(), options);
            process.getEnvironment().loop().execute(core::start);
            var _ = core.getRecovery()
                    .getRestartRequest()
                    .thenRun(() -> simulation.schedule(0, () -> {
                        if (process.isAlive()) {
                            machine.killProcess();
                            start();
                        }
                    }));
            startListener.accept(this);
        }
    }

    void restart() {
        machine.killProcess();
        start();
    }

    /** Kills the process, and keeps the end of any other fault from starting it. */
    void disable() {
        isDisabled = true;
        machine.killProcess();
    }

    /** Ends {@link #disable}, and starts the process. */
    void enable() {
        isDisabled = false;
        start();
    }

    /** Like {@code SIGTERM}. {@code afterExit} runs only if the process gets to its exit. */
    void stopOrderly(Runnable afterExit) {
        SimulatedProcess process = machine.findProcess();
        if (process == null) {
            return;
        }
        simulation.trace(() -> this + " gets SIGTERM");
        NodeCore stoppingCore = core;
        EventLoop loop = process.getEnvironment().loop();
        Runnable exit = () -> simulation.schedule(0, () -> {
            if (process.isAlive()) {
                machine.killProcess();
                afterExit.run();
            }
        });
        loop.execute(() -> {
            long startNanos = loop.getNanoTime();
            runStep(loop, stoppingCore::demoteAbsentVoters, DEMOTION_TIMEOUT, () -> {
                Duration remaining = DEMOTION_TIMEOUT.minusNanos(loop.getNanoTime() - startNanos);
                runStep(
                        loop,
                        stoppingCore::transferLeaderships,
                        TRANSFER_TIMEOUT,
                        remaining.isPositive()
                                ? () -> runStep(loop, stoppingCore::handOverAnchor, remaining, exit)
                                : exit);
            });
        });
    }

    /** Makes an orderly stop of the running process demote an absent voter, as it does until an upgrade from 0.4.0 has ended. */
    void disableHandover() {
        if (findCore() != null) {
            ((ReplicaHost) core.getReplicas()).setMayHandOverAnchor(() -> false);
        }
    }

    /** Runs {@code nextStep} once, when {@code step} has called back or after {@code timeout}. */
    private static void runStep(EventLoop loop, Consumer<Runnable> step, Duration timeout, Runnable nextStep) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        Runnable end = () -> {
            if (!hasEnded.getAndSet(true)) {
                loop.execute(nextStep);
            }
        };
        loop.schedule(timeout.toNanos(), end);
        step.accept(end);
    }

    void restartWithBootstrapToken(String token) {
        options = new NodeCore.Options(options.placement(), options.usesRelays(), TokenRegistry.hashToken(token));
        restart();
    }

    /** Returns what this node adds to the error of an unavailable range after a reboot; empty if no replica waits. */
    String describeRebootWait() {
        OrthantException error = new OrthantException(ErrorCode.RANGE_UNAVAILABLE, "");
        return findCore() == null
                ? ""
                : core.getVoterReporter().explainError(error).getDetail();
    }

    void pause() {
        if (isRunning()) {
            pauseStartNanos = simulation.getNanoTime();
            machine.findProcess().pause();
        }
    }

    void resume() {
        if (machine.findProcess() != null && !isRunning()) {
            pausedNanos += simulation.getNanoTime() - pauseStartNanos;
            machine.findProcess().resume();
        }
    }

    /**
     * Calls {@code callback} once, outside the node. Without a reply the error is {@code transport}, and a paused node may
     * still execute the request later.
     */
    <T> void sendRequest(
            Object description,
            Duration timeout,
            Function<NodeCore, CompletableFuture<? extends T>> request,
            Callback<T> callback) {
        simulation.trace(() -> "client => " + this + " " + description);
        CompletableFuture<T> reply = new CompletableFuture<>();
        reply.whenComplete((result, failure) -> simulation.schedule(0, () -> {
            OrthantException error = failure == null ? null : OrthantException.from(failure);
            simulation.trace(() -> "client <= " + this + " " + description + ": "
                    + (error == null ? String.valueOf(result).replace('\n', ' ') : error.getMessage()));
            if (error != null && error.getCode() == ErrorCode.INTERNAL) {
                throw new AssertionError("internal error in " + description + ": " + error.getDetail(), error);
            }
            callback.handleReply(result, error);
        }));
        SimulatedProcess process = machine.findProcess();
        simulation.schedule(process == null ? 1_000_000 : timeout.toNanos() + GRACE_NANOS, () -> {
            if (!reply.isDone()) {
                reply.completeExceptionally(new OrthantException(ErrorCode.TRANSPORT, "no reply"));
            }
        });
        if (process == null) {
            return;
        }
        NodeCore receiver = core;
        EventLoop loop = process.getEnvironment().loop();
        loop.execute(() -> {
            CompletableFuture<? extends T> future = request.apply(receiver);
            future.whenComplete((result, failure) -> {
                if (failure == null) {
                    reply.complete(result);
                } else {
                    reply.completeExceptionally(failure);
                }
            });
            // The node may start its own timeout in a later task, and so after a pause.
            long initialPausedNanos = pausedNanos;
            loop.schedule(
                    timeout.toNanos(),
                    () -> checkDeadline(
                            loop, future, description, (GRACE_NANOS + pausedNanos - initialPausedNanos) / STEP_NANOS));
        });
    }

    @Override
    public String toString() {
        return machine.toString();
    }

    /** Waits in many short steps, so that pauses of the node do not use up the grace period. */
    private void checkDeadline(EventLoop loop, CompletableFuture<?> future, Object description, long remainingSteps) {
        if (future.isDone()) {
            return;
        }
        if (remainingSteps == 0) {
            throw new Violation(Violation.Check.DEADLINE, description + " has outlived its timeout");
        }
        loop.schedule(STEP_NANOS, () -> checkDeadline(loop, future, description, remainingSteps - 1));
    }
}
