package io.orthant.cli.command.bench;

import io.orthant.benchmarks.load.BulkBenchmark;
import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.ClusterClients;
import io.orthant.benchmarks.load.DatasetLoader;
import io.orthant.benchmarks.roofline.CountRoofline;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Workload;
import io.orthant.cli.cluster.LocalCluster;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "local", description = "Start a cluster on this machine, load it, run the benchmark and stop it.")
final class BenchLocalCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    BenchClusterOptions clusterOptions = new BenchClusterOptions();

    @Option(
            names = "--bulk",
            description = "Times a top 20, a save and imports on the idle cluster, instead of counts.")
    boolean isBulk;

    @Mixin
    BenchDatasetOptions dataset = new BenchDatasetOptions();

    @Mixin
    BenchRunOptions run = new BenchRunOptions();

    @Override
    public Integer call() throws IOException {
        Dataset expected = dataset.createDataset();
        // Invalid options must not wait for the load.
        run.listSteps(expected, dataset.profile);
        if (isBulk && expected.workload() != Workload.REFERENCE) {
            throw new IllegalArgumentException("--bulk needs a reference profile");
        }
        PrintWriter output = spec.commandLine().getOut();
        try (LocalCluster cluster = clusterOptions.startCluster(expected);
                OrthantClient client = cluster.createClientBuilder().build();
                ClientGroup group = ClientGroup.createSingle()) {
            Dataset loaded = DatasetLoader.findLoadedDataset(client);
            if (loaded == null) {
                dataset.importDataset(client, group, null, output);
            } else if (loaded.workload() != expected.workload()) {
                throw new IllegalArgumentException("--profile has the workload " + expected.workload() + ", but "
                        + clusterOptions.directory + " holds " + loaded);
            }
            if (isBulk) {
                return new BulkBenchmark(client, output).measureOperations() == 0 ? 0 : 1;
            }
            int exitCode = run.runBenchmark(
                    new ClusterClients(client, cluster.createClientBuilder()), group, dataset.profile, output);
            if (expected.workload() != Workload.REFERENCE) {
                return exitCode;
            }
            CountRoofline roofline = CountRoofline.measure(expected);
            output.printf(
                    Locale.ROOT,
                    "roofline: %.0f per second; all cores read %.0f GB/s, and a count has %.0f MB of operands%n",
                    roofline.getCountsPerSecond(),
                    roofline.readBytesPerSecond() / 1e9,
                    roofline.operandBytes() / 1e6);
            return exitCode;
        }
    }
}
