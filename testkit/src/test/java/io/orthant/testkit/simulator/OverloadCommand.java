package io.orthant.testkit.simulator;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code testkit/simulate overload}. */
@Command(
        name = "overload",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Reports goodput, latency, connections, retries and elections per window, on nodes with little CPU time.")
final class OverloadCommand implements Runnable {
    record Phase(int seconds, double countsPerSecond, double updatesPerSecond) {}

    static final class PhaseConverter implements ITypeConverter<Phase> {
        @Override
        public Phase convert(String text) {
            if (!text.matches("\\d+(:\\d+(\\.\\d+)?){2}")) {
                throw new TypeConversionException(
                        "phase '" + text + "' must be SECONDS:COUNTS:UPDATES, such as 30:100:50");
            }
            String[] fields = text.split(":", -1);
            return new Phase(Integer.parseInt(fields[0]), Double.parseDouble(fields[1]), Double.parseDouble(fields[2]));
        }
    }

    @Parameters(
            arity = "1..*",
            paramLabel = "SECONDS:COUNTS:UPDATES",
            converter = PhaseConverter.class,
            description = "The phases, with their requests per second.")
    private List<Phase> phases = List.of();

    @Option(names = "--nodes", description = "The size of the cluster.")
    private int nodeCount = 32;

    @Option(names = "--seed", description = "Determines the run.")
    private long seed = 1;

    @Option(names = "--nodes-per-host", description = "These nodes share their cores.")
    private int nodesPerHost = SharedHosts.DEFAULT_NODES_PER_HOST;

    @Option(names = "--cores-per-node", description = "A host has this many cores for each of its nodes.")
    private double coresPerNode = SharedHosts.DEFAULT_CORES_PER_NODE;

    @Option(names = "--byte-nanos", description = "The CPU time per byte of a message, on each end.")
    private long byteNanos = MessageCostMeter.Costs.DEFAULT.byteNanos();

    @Option(names = "--connection-nanos", description = "The CPU time for each end of a new connection.")
    private long connectionNanos = MessageCostMeter.Costs.DEFAULT.connectionNanos();

    @Option(names = "--cold-slowdown", description = "Multiplies the cost of a node's first messages of each type.")
    private double coldSlowdown = MessageCostMeter.Costs.DEFAULT.coldSlowdown();

    @Option(names = "--pairs", description = "The pairs per update, or 0 for four per range.")
    private int pairsPerUpdate;

    @Option(names = "--cut-zone", description = "The zone, from 0 to 2, that is cut off before the last phase, or -1.")
    private int cutZoneIndex = -1;

    @Option(names = "--window", description = "The seconds per row.")
    private int windowSeconds = 5;

    @Option(names = "--messages", description = "After each phase, list the most expensive message types.")
    private boolean listsMessages;

    @Override
    public void run() {
        MessageCostMeter.Costs costs = new MessageCostMeter.Costs(byteNanos, connectionNanos, coldSlowdown);
        OverloadRun run = new OverloadRun(seed, nodeCount, nodesPerHost, coresPerNode, costs);
        if (pairsPerUpdate > 0) {
            run.setPairsPerUpdate(pairsPerUpdate);
        }
        System.out.println(OverloadRun.HEADER);
        for (int index = 0; index < phases.size(); index++) {
            Phase phase = phases.get(index);
            if (cutZoneIndex >= 0 && index == phases.size() - 1) {
                run.cutZone(cutZoneIndex);
            }
            for (int second = 0; second < phase.seconds; second += windowSeconds) {
                int seconds = Math.min(windowSeconds, phase.seconds - second);
                System.out.println(run.measureWindow(seconds, phase.countsPerSecond, phase.updatesPerSecond)
                        .row());
            }
            if (listsMessages) {
                System.out.print(run.getMessages().drainUsage(phase.seconds));
            }
        }
    }
}
