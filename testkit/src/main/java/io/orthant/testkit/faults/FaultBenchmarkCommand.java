package io.orthant.testkit.faults;

import io.orthant.benchmarks.check.CheckResult;
import io.orthant.benchmarks.load.BenchmarkRun;
import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.ClusterClients;
import io.orthant.benchmarks.load.DatasetLoader;
import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.result.Measurement;
import io.orthant.benchmarks.result.TextReport;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Profile;
import io.orthant.benchmarks.workload.Workload;
import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.cluster.Ports;
import io.orthant.cli.command.admin.ClusterCommand;
import io.orthant.client.OrthantClient;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "bench", description = "Measure a workload on a local cluster during faults and range changes.")
final class FaultBenchmarkCommand implements Callable<Integer> {
    /** From the request for a measurement, which starts half a second later, to its event. */
    private static final Duration EVENT_DELAY = Duration.ofMillis(1_500);

    private static final int IMPORT_THREAD_COUNT = 16;
    private static final int ANALYST_CORE_COUNT = 8;
    private static final int EXTENSION_SECONDS = 15;
    private static final int BURST_SIZE = 300;
    private static final int EXPORT_COUNT = 300;
    private static final int STALLED_EXPORT_COUNT = 30;

    /** These depend on the tags or the users of the reference workload. */
    private static final Set<Scenario> REFERENCE_SCENARIOS = EnumSet.of(
            Scenario.IMPORT,
            Scenario.EXPORTS,
            Scenario.DELETIONS,
            Scenario.BULK_DELETION,
            Scenario.EXPENSIVE_QUERIES,
            Scenario.ABANDONED_QUERY,
            Scenario.OVERLOAD,
            Scenario.STALLED_UPLOADS);

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--work-dir",
            required = true,
            description = "For the cluster and result.json. A loaded cluster in it is used again.")
    Path workDirectory = Path.of("");

    @Option(
            names = "--scenarios",
            split = ",",
            description = "Some of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    List<Scenario> scenarios = List.of(
            Scenario.STEADY,
            Scenario.PAUSE,
            Scenario.ENDPOINT_PAUSE,
            Scenario.NETWORK_CUT,
            Scenario.SLOW_DISK,
            Scenario.SLOW_NETWORK,
            Scenario.SPLITS,
            Scenario.MOVES,
            Scenario.KILL);

    @Option(names = "--profile", description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    Profile profile = Profile.LOCAL;

    @Option(names = "--users", description = "Overrides the profile's number of users.")
    @Nullable
    Long userCount;

    @Option(names = "--counts-per-second", description = "Default: the profile's.")
    @Nullable
    Double countsPerSecond;

    @Option(names = "--updates-per-second", description = "Default: the profile's.")
    @Nullable
    Double updatesPerSecond;

    @Option(names = "--nodes", description = "Default: 9, or 3 for an analyst profile.")
    @Nullable
    Integer nodeCount;

    @Option(names = "--restarted-nodes", paramLabel = "COUNT", description = "In a rolling restart (default: all).")
    int restartedNodeCount = Integer.MAX_VALUE;

    @Option(names = "--base-port", paramLabel = "P", description = "Of a new cluster (default: any free ports).")
    @Nullable
    Integer basePort;

    @Option(names = "--heap", paramLabel = "SIZE", description = "Of each node (default: ${DEFAULT-VALUE}).")
    String heap = "2g";

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    double warmUpSeconds = 10;

    @Option(
            names = "--overload-rate",
            split = ",",
            paramLabel = "RATE",
            description = "Counts per second of the overloading client, in each overload scenario in turn "
                    + "(default: ${DEFAULT-VALUE}, about twice saturation).")
    List<Double> overloadRates = List.of(4_400.0);

    @Option(names = "--server-lib", paramLabel = "DIR", defaultValue = "${env:ORTHANT_SERVER_LIB}", hidden = true)
    @Nullable
    Path serverLibrary;

    @Option(names = "--seed", description = "Selects the data and the queries (default: a new one).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(
            names = "--tag-operations",
            description = "Also save, replace and drop tags concurrently, and check their counts.")
    boolean hasTagOperations;

    @Option(names = "--secure", description = "Use TLS and tokens. Excludes network_cut, zone_cut and slow_network.")
    boolean isSecure;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean needsProxies = scenarios.stream().anyMatch(Scenario::needsProxies);
        if (isSecure && needsProxies) {
            throw new ParameterException(
                    spec.commandLine(), "--secure needs --scenarios without network_cut, zone_cut and slow_network");
        }
        if (needsProxies && LocalCluster.exists(workDirectory)) {
            throw new ParameterException(
                    spec.commandLine(), "network_cut, zone_cut and slow_network need a new --work-dir");
        }
        Dataset dataset = profile.createDataset(seed);
        dataset = userCount == null ? dataset : dataset.withUserCount(userCount);
        if (dataset.workload() != Workload.REFERENCE
                && (hasTagOperations || scenarios.stream().anyMatch(REFERENCE_SCENARIOS::contains))) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--tag-operations and the scenarios " + REFERENCE_SCENARIOS + " need a reference profile");
        }
        PrintWriter output = spec.commandLine().getOut();
        output.println("running with --seed " + seed);
        if (serverLibrary != null) {
            // The launcher starts nodes with the class path that this property names.
            System.setProperty(
                    "java.class.path", serverLibrary.resolve("orthant.jar").toString());
        }
        LocalClusterOptions options = createClusterOptions(dataset.workload() == Workload.ANALYST);
        TestCluster.Builder builder = TestCluster.builder(workDirectory)
                .nodeCount(options.nodeCount())
                .withOptions(_ -> options);
        if (needsProxies) {
            builder.withProxies();
        }
        if (scenarios.contains(Scenario.SLOW_DISK) || scenarios.contains(Scenario.FULL_DISK)) {
            builder.withSlowDisks();
        }
        try (TestCluster cluster = builder.start();
                OrthantClient endpointClient = cluster.getLauncher()
                        .createClientBuilder()
                        .urls(cluster.getUrl(ScenarioPlayer.ENDPOINT_NODE_ID))
                        .build();
                ClientGroup group = ClientGroup.createSingle()) {
            if (DatasetLoader.findLoadedDataset(cluster.getClient()) == null) {
                new DatasetLoader(cluster.getClient(), group, dataset).loadDataset(IMPORT_THREAD_COUNT);
            }
            BenchmarkRun run = new BenchmarkRun(
                    new ClusterClients(
                            cluster.getClient(), cluster.getLauncher().createClientBuilder()),
                    group,
                    seed);
            try (TagOperationWorkload tagOperations =
                            hasTagOperations ? new TagOperationWorkload(cluster, run.getDataset(), run) : null;
                    CompetingWork competitor = new CompetingWork(cluster, run)) {
                return runScenarios(cluster, endpointClient, run.getDataset(), run, competitor, tagOperations) ? 0 : 1;
            }
        }
    }

    /** The nodes of an analyst profile are sized like those of {@code orthant bench local}. */
    private LocalClusterOptions createClusterOptions(boolean isAnalyst) {
        int nodes = Objects.requireNonNullElse(nodeCount, isAnalyst ? 3 : 9);
        boolean hasSpareCores = isAnalyst && Runtime.getRuntime().availableProcessors() > nodes * ANALYST_CORE_COUNT;
        List<String> jvmOptions =
                new ArrayList<>(hasSpareCores ? List.of("-XX:ActiveProcessorCount=" + ANALYST_CORE_COUNT) : List.of());
        jvmOptions.addAll(ClusterCommand.getJvmOptions());
        return new LocalClusterOptions(
                nodes,
                basePort == null ? Ports.findFreeBlock(2 * nodes) : basePort,
                heap,
                isSecure,
                false,
                index -> List.of("--zone", "z" + index % ScenarioPlayer.ZONE_COUNT),
                jvmOptions);
    }

    /** Returns whether every answer was right. */
    private boolean runScenarios(
            TestCluster cluster,
            OrthantClient endpointClient,
            Dataset dataset,
            BenchmarkRun run,
            CompetingWork competitor,
            @Nullable TagOperationWorkload tagOperations)
            throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        if (tagOperations != null) {
            tagOperations.startClients();
        }
        ScenarioPlayer player = new ScenarioPlayer(
                cluster,
                dataset,
                competitor,
                overloadRates,
                Math.min(restartedNodeCount, cluster.getNodeIds().size()));
        ScenarioSummary summary = new ScenarioSummary();
        TextReport report = new TextReport(output);
        Path resultFile = workDirectory.resolve("result.json");
        List<Measurement> measurements = new ArrayList<>();
        for (int index = 0; index < scenarios.size(); index++) {
            output.printf("%nscenario %s", scenarios.get(index));
            Scenario scenario = scenarios.get(index);
            OrthantClient countClient = scenario == Scenario.ENDPOINT_PAUSE ? endpointClient : cluster.getClient();
            int firstEventIndex = player.getEvents().size();
            player.prepareScenario(scenario);
            double warmUp = index == 0 ? warmUpSeconds : 1;
            List<Measurement> parts =
                    measureScenario(run, countClient, player, scenario, scenario == Scenario.COLD_START ? 0 : warmUp);
            List<String> failures = competitor.drainFailures();
            summary.addScenario(
                    scenario,
                    parts,
                    player.getEvents()
                            .subList(firstEventIndex, player.getEvents().size()),
                    failures.size(),
                    competitor.getOverloadGoodput());
            Files.writeString(workDirectory.resolve("summary.txt"), summary.getText());
            for (Measurement part : parts) {
                report.printMeasurement(part);
                report.printEvents(part, player.getEvents());
            }
            failures.stream().distinct().forEach(failure -> output.println("failed: " + failure));
            // A run that is interrupted keeps its samples, with no answer checked.
            measurements.addAll(parts);
            new BenchmarkResult(
                            BenchmarkResult.FORMAT_VERSION,
                            dataset,
                            measurements,
                            player.getEvents(),
                            CheckResult.EMPTY,
                            null)
                    .writeFile(resultFile);
        }
        boolean areTagsRight = tagOperations == null || tagOperations.checkAnswers(output);
        BenchmarkResult result = run.checkAnswers().withEvents(player.getEvents());
        result.writeFile(resultFile);
        output.printf("%n%s", summary.getText());
        report.printCheck(result.check());
        return areTagsRight && result.check().wrongCount() == 0;
    }

    /** Returns further measurements, with pauses of about a second between them, if the scenario outlasts the first. */
    private List<Measurement> measureScenario(
            BenchmarkRun run, OrthantClient countClient, ScenarioPlayer player, Scenario scenario, double warmUp)
            throws IOException {
        boolean hasExports = scenario == Scenario.EXPORTS;
        boolean isIdle = scenario == Scenario.ABANDONED_QUERY;
        CompletableFuture<Void> playing = CompletableFuture.runAsync(
                () -> {
                    Waits.sleep(EVENT_DELAY.plusMillis((long) (warmUp * 1e3)));
                    try {
                        player.playScenario(scenario);
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                },
                Thread.ofPlatform().daemon()::start);
        LoadSettings defaults = LoadSettings.createDefaults(run.getDataset());
        List<Measurement> parts = new ArrayList<>();
        do {
            parts.add(run.measureLoad(
                    new LoadSettings(
                            parts.isEmpty() ? warmUp : 0,
                            parts.isEmpty() ? player.getDurationSeconds(scenario) : EXTENSION_SECONDS,
                            isIdle
                                    ? 0
                                    : Objects.requireNonNullElse(
                                            countsPerSecond, (double) profile.getCountsPerSecond()),
                            isIdle ? 0 : Objects.requireNonNullElse(updatesPerSecond, defaults.updatesPerSecond()),
                            defaults.connectionCount(),
                            scenario == Scenario.BURSTS ? BURST_SIZE : 0,
                            hasExports ? EXPORT_COUNT : 0,
                            hasExports ? STALLED_EXPORT_COUNT : 0,
                            defaults.repeatShare()),
                    countClient));
        } while (!playing.isDone());
        playing.join();
        return parts;
    }
}
