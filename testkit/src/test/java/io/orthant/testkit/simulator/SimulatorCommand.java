package io.orthant.testkit.simulator;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code testkit/simulate}. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        subcommands = OverloadCommand.class,
        description = "Runs simulator seeds.")
public final class SimulatorCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL = 1000;

    @Option(names = "--first-seed", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--seeds", description = "The number of seeds.")
    private long seedCount = 1000;

    @Option(
            names = "--step",
            description =
                    "The distance between the seeds; " + ScriptedRound.SEED_PERIOD + " repeats one scripted round.")
    private long seedStep = 1;

    @Option(names = "--threads", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Stop after this many failed seeds.")
    private int maxFailureCount = 1;

    @Option(
            names = "--trace",
            paramLabel = "SEED",
            description = "Run one seed and print every message, request and fault.")
    private @Nullable Long tracedSeed;

    @Option(
            names = "--scale",
            paramLabel = "NODES",
            description = "Report the traffic of one fault-free cluster of this size.")
    private @Nullable Integer scaleNodeCount;

    @Option(
            names = "--load",
            paramLabel = "NODES",
            description = "Report latencies on a cluster of this size, with CPU costs and network delays.")
    private @Nullable Integer loadNodeCount;

    @Option(names = "--scenarios", split = ",", description = "For --load.")
    private List<LoadScenario> scenarios = List.of(LoadScenario.values());

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulatorCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() {
        if (loadNodeCount != null) {
            for (LoadScenario scenario : scenarios) {
                System.out.println(scenario + ": " + scenario.measure(firstSeed, loadNodeCount));
            }
            return 0;
        }
        if (scaleNodeCount != null) {
            new ScaleRun(firstSeed, scaleNodeCount, System.out).run();
            return 0;
        }
        RunStatistics statistics = new RunStatistics();
        if (tracedSeed != null) {
            SeedRun run = new SeedRun(tracedSeed, statistics);
            run.getSimulation().setTracer(System.out::println);
            run.run();
            return 0;
        }
        long startNanos = System.nanoTime();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        AtomicInteger failureCount = new AtomicInteger();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (int thread = 0; thread < threadCount; thread++) {
                executor.execute(() -> runSeeds(nextSeed, failureCount, statistics));
            }
        }
        System.out.printf(
                Locale.ROOT,
                "%s%d seeds passed and %d failed in %.1f s%n",
                statistics,
                statistics.getCount("passed seeds"),
                failureCount.get(),
                (System.nanoTime() - startNanos) / 1e9);
        return failureCount.get() == 0 ? 0 : 1;
    }

    private void runSeeds(AtomicLong nextSeed, AtomicInteger failureCount, RunStatistics statistics) {
        while (failureCount.get() < maxFailureCount) {
            long seed = nextSeed.getAndAdd(seedStep);
            if ((seed - firstSeed) / seedStep >= seedCount) {
                return;
            }
            if (seed % PROGRESS_INTERVAL == 0) {
                System.out.println("reached seed " + seed);
            }
            try {
                new SeedRun(seed, statistics).run();
                statistics.incrementCounter("passed seeds");
            } catch (RuntimeException | Error e) {
                failureCount.incrementAndGet();
                System.out.println("seed " + seed + " failed: " + e.getMessage());
            }
        }
    }
}
