package io.orthant.testkit.faults;

import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "test", description = "Run clients against a cluster under faults, and check their history.")
final class FaultTestCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_VIOLATIONS = 20;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--work-dir",
            required = true,
            description = "A new directory for the nodes' data and logs and for history.jsonl.")
    Path workDirectory = Path.of("");

    @Option(
            names = "--url",
            split = ",",
            description = "The nodes of an empty cluster that runs elsewhere and gets its faults from outside.")
    List<String> urls = new ArrayList<>();

    @Option(names = "--nodes", description = "The size of the local cluster (default: ${DEFAULT-VALUE}).")
    int nodeCount = 5;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The minimum (default: ${DEFAULT-VALUE}).")
    int durationSeconds = 300;

    @Option(names = "--faults", split = ",", description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
    List<Fault> faults = List.of(Fault.values());

    @Option(names = "--no-faults", description = "Injects nothing, and requires every request to succeed.")
    boolean isFaultFree;

    @Option(names = "--admin-operations", description = "Runs until this many splits and moves have succeeded.")
    int minAdminOperations = 1;

    @Option(
            names = "--chunks",
            description = "The chunks with tokens, which limits the splits (default: ${DEFAULT-VALUE}).")
    int tokenChunkCount = 64;

    @Option(
            names = "--constant-data",
            paramLabel = "ZIP",
            description = "dimension_033.zip, instead of synthetic data.")
    @Nullable
    Path constantData;

    @Option(names = "--seed", description = "Selects the faults and the split points (default: a new one).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        output.println("running with --seed " + seed);
        FaultTestRun.Options options = new FaultTestRun.Options(
                seed,
                Duration.ofSeconds(durationSeconds),
                isFaultFree || !urls.isEmpty() ? List.of() : faults,
                minAdminOperations,
                !isFaultFree,
                tokenChunkCount,
                constantData);
        Files.createDirectories(workDirectory);
        FaultTestRun.Result result;
        if (urls.isEmpty()) {
            try (TestCluster cluster = TestCluster.builder(workDirectory)
                    .nodeCount(nodeCount)
                    .withProxies()
                    .withSlowDisks()
                    .start()) {
                result = FaultTestRun.runTest(options, cluster.getUrls(), cluster);
            }
        } else {
            result = FaultTestRun.runTest(options, urls, null);
        }
        result.history().writeFile(workDirectory.resolve("history.jsonl"));
        result.violations().stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(violation -> output.println("VIOLATION: " + violation));
        output.printf(
                "%d splits, %d moves, events %s: %d violations%n",
                result.splitCount(),
                result.moveCount(),
                result.history().countEvents(),
                result.violations().size());
        return result.violations().isEmpty() ? 0 : 1;
    }
}
