package io.orthant.testkit.simulator;

import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The measurements of {@code testkit/simulate --load}. Each runs beside 100 updates per second. */
enum LoadScenario {
    LOW_RATE(100),
    STEADY(1_000),
    HIGH_RATE(4_000),
    OVERLOAD(10_000),

    /** A second client adds 16,000 counts per second, over twice the saturation of 36 nodes. */
    OVERLOADING_CLIENT(1_000),

    /** 300 counts at once, each second. */
    BURSTS(100),

    /** Every 500 ms, a tenth of the machines runs four times slower for that long, as during a garbage collection. */
    SLOW_NODES(2_000),

    /** Every second, a twelfth of a zone's nodes pauses for that long. */
    PAUSES(1_000),

    ZONE_LOSS(1_000);

    private static final int UPDATES_PER_SECOND = 100;
    private static final int WARM_UP_SECONDS = 2;
    private static final int SECONDS = 5;

    private final int countsPerSecond;

    LoadScenario(int countsPerSecond) {
        this.countsPerSecond = countsPerSecond;
    }

    LoadReport measure(long seed, int nodeCount) {
        LoadRun run = new LoadRun(seed, nodeCount);
        run.measureLoad(WARM_UP_SECONDS, countsPerSecond, UPDATES_PER_SECOND, 0);
        Simulation simulation = run.getCluster().getSimulation();
        RandomGenerator random = simulation.getRandom().split();
        List<SimulatedNode> zone = run.listZone(random.nextInt(3));
        switch (this) {
            case SLOW_NODES ->
                scheduleFaults(
                        simulation,
                        Duration.ofMillis(500),
                        run.getCluster().getNodes(),
                        0.1,
                        node -> scaleSlowdown(node, 4),
                        node -> scaleSlowdown(node, 0.25));
            case PAUSES -> {
                run.excludeEntryNodes(zone);
                scheduleFaults(
                        simulation, Duration.ofSeconds(1), zone, 1.0 / 12, SimulatedNode::pause, SimulatedNode::resume);
            }
            case ZONE_LOSS -> {
                run.excludeEntryNodes(zone);
                zone.forEach(node -> simulation.getNetwork().isolateNode(node.getNodeId()));
            }
            case OVERLOADING_CLIENT -> run.setCompetingRate(16_000);
            default -> {}
        }
        return run.measureLoad(SECONDS, countsPerSecond, UPDATES_PER_SECOND, this == BURSTS ? 300 : 0);
    }

    private static void scheduleFaults(
            Simulation simulation,
            Duration period,
            List<SimulatedNode> candidates,
            double share,
            Consumer<SimulatedNode> start,
            Consumer<SimulatedNode> end) {
        RandomGenerator random = simulation.getRandom().split();
        for (long nanos = 0; nanos < Duration.ofSeconds(SECONDS).toNanos(); nanos += period.toNanos()) {
            List<SimulatedNode> shuffled = new ArrayList<>(candidates);
            Collections.shuffle(shuffled, random);
            List<SimulatedNode> victims = shuffled.subList(0, (int) Math.ceil(share * shuffled.size()));
            simulation.schedule(nanos, () -> victims.forEach(start));
            simulation.schedule(nanos + period.toNanos(), () -> victims.forEach(end));
        }
    }

    private static void scaleSlowdown(SimulatedNode node, double factor) {
        SimulatedMachine machine = node.getMachine();
        machine.setSlowdown(factor * machine.getSlowdown());
    }
}
