package io.orthant.server.simulated;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.server.runtime.AnchorStore;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A host: a disk, shared memory and a wall clock, which outlive the node's processes. */
public final class SimulatedMachine implements AnchorStore {
    private static final long DEFAULT_HEAP_BYTES = 256L << 20;

    private final Simulation simulation;
    private final String nodeId;
    private final String name;
    private final SimulatedDisk disk;
    private @Nullable SimulatedProcess process;
    private final Map<Long, Position> anchorsByIncarnationId = new HashMap<>();
    private boolean hasDurableAnchors;
    private int anchorLossCount;
    private double slowdown = 1;
    private long wallClockOffsetMillis = 1_800_000_000_000L;
    private long maxWorkerDelayNanos = 500_000;
    private long bulkDelayNanos;
    private long loadNanos;
    private long probeNanos;

    SimulatedMachine(Simulation simulation, String nodeId, String name) {
        this.simulation = simulation;
        this.nodeId = nodeId;
        this.name = name;
        disk = new SimulatedDisk(simulation.getRandom().split());
    }

    public String getNodeId() {
        return nodeId;
    }

    public String getAddress() {
        return nodeId + ":7701";
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    @Override
    public @Nullable Position readPosition(long incarnationId) {
        return anchorsByIncarnationId.get(incarnationId);
    }

    @Override
    public void writePosition(long incarnationId, Position position) {
        // The task in which the power fails runs to its end.
        if (findProcess() != null) {
            anchorsByIncarnationId.put(incarnationId, position);
        }
    }

    @Override
    public void deletePosition(long incarnationId) {
        anchorsByIncarnationId.remove(incarnationId);
    }

    @Override
    public boolean isEnabled() {
        return true;
    }

    /** Both kinds of ID are random, so they share the map. */
    @Override
    public void depositPosition(long depositId, Position position) {
        writePosition(depositId, position);
    }

    @Override
    public @Nullable Position withdrawPosition(long depositId) {
        return anchorsByIncarnationId.remove(depositId);
    }

    public Map<Long, Position> copyAnchors() {
        return Map.copyOf(anchorsByIncarnationId);
    }

    /** Rolls the machine's memory back to the result of {@link #copyAnchors}. */
    public void restoreAnchors(Map<Long, Position> anchors) {
        anchorsByIncarnationId.clear();
        anchorsByIncarnationId.putAll(anchors);
    }

    /** Returns the running process, or null if it has stopped. */
    public @Nullable SimulatedProcess findProcess() {
        return process != null && process.isAlive() ? process : null;
    }

    public SimulatedProcess startProcess() {
        return startProcess(DEFAULT_HEAP_BYTES, new SimpleMeterRegistry());
    }

    public SimulatedProcess startProcess(long heapBytes, MeterRegistry metrics) {
        if (findProcess() != null) {
            throw new IllegalStateException("node " + nodeId + " is already running");
        }
        simulation.trace(() -> name + " starts");
        process = new SimulatedProcess(simulation, this, heapBytes, metrics);
        return process;
    }

    /** Like {@code kill -9}: unsynced writes survive, and peers see their connections close. */
    public void killProcess() {
        if (process != null && process.isAlive()) {
            simulation.trace(() -> name + " is killed");
            process.stop();
            simulation.getNetwork().closeConnections(this);
        }
    }

    /** Stops the process without closing its connections, clears the memory, and loses or tears its unsynced writes. */
    public void cutPower() {
        simulation.trace(() -> name + " loses power");
        if (process != null) {
            process.stop();
        }
        if (!hasDurableAnchors) {
            anchorLossCount++;
            anchorsByIncarnationId.clear();
        }
        disk.loseUnsyncedWrites();
    }

    /** Loses the unsynced writes but keeps the memory, so that a test sees what was fsynced without the wait after a reboot. */
    public void killProcessAndLoseUnsyncedWrites() {
        killProcess();
        disk.loseUnsyncedWrites();
    }

    /** Like {@code --anchor-dir} on a second device, which outlives a reboot and is never rolled back. */
    public void setDurableAnchors(boolean hasDurableAnchors) {
        this.hasDurableAnchors = hasDurableAnchors;
    }

    /** Returns the number of reboots that have cleared the anchors. */
    public int getAnchorLossCount() {
        return anchorLossCount;
    }

    public void shiftWallClock(long deltaMillis) {
        wallClockOffsetMillis += deltaMillis;
    }

    /** Sets the limit of the random time that a worker task waits; one task in 16 waits up to 20 times as long. */
    public void setMaxWorkerDelayNanos(long maxWorkerDelayNanos) {
        this.maxWorkerDelayNanos = maxWorkerDelayNanos;
    }

    /** Sets a fixed time that each task of the priority {@code BULK} takes, which otherwise costs no simulated time. */
    public void setBulkDelayNanos(long bulkDelayNanos) {
        this.bulkDelayNanos = bulkDelayNanos;
    }

    /** Sets the mean time that a replica takes to load its tags after a start. Each takes from half to one and a half times that. */
    public void setLoadNanos(long loadNanos) {
        this.loadNanos = loadNanos;
    }

    /** Multiplies the CPU times of the {@link CostModel}. */
    public void setSlowdown(double slowdown) {
        this.slowdown = slowdown;
    }

    public double getSlowdown() {
        return slowdown;
    }

    /** Returns the node ID, with a suffix for each machine after the node's first. */
    @Override
    public String toString() {
        return name;
    }

    /** Sets the time that a start takes to probe for a process with the same node ID. */
    public void setProbeNanos(long probeNanos) {
        this.probeNanos = probeNanos;
    }

    long getProbeNanos() {
        return probeNanos;
    }

    long getLoadNanos() {
        return loadNanos;
    }

    long getBulkDelayNanos() {
        return bulkDelayNanos;
    }

    long getMaxWorkerDelayNanos() {
        return maxWorkerDelayNanos;
    }

    long getWallClockMillis() {
        return wallClockOffsetMillis + simulation.getNanoTime() / 1_000_000;
    }
}
