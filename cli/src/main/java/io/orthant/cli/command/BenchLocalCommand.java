package io.orthant.cli.command;

import io.orthant.benchmarks.load.BulkBenchmark;
import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.DatasetLoader;
import io.orthant.benchmarks.roofline.CountRoofline;
import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "local", description = "Start a cluster on this machine, load it, run the benchmark and stop it.")
final class BenchLocalCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--data-dir",
            required = true,
            description = "For the cluster, which stays there for further runs. The local profile needs 30 GB.")
    Path directory = Path.of("");

    @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
    int nodeCount = 9;

    @Option(names = "--heap", paramLabel = "SIZE", description = "Of each node, such as 2g.")
    @Nullable
    String heap;

    @Option(names = "--secure", description = "Uses TLS and tokens.")
    boolean isSecure;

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
        LocalClusterOptions options = LocalClusterOptions.ofFreePorts(nodeCount).withIdType(dataset.idKind.getIdType());
        options = heap == null ? options : options.withHeap(heap);
        PrintWriter output = spec.commandLine().getOut();
        try (LocalCluster cluster = LocalCluster.start(directory, isSecure ? options.withSecurity() : options);
                OrthantClient client = cluster.createClientBuilder().build();
                ClientGroup group = ClientGroup.createSingle()) {
            if (!DatasetLoader.isLoaded(client)) {
                dataset.importDataset(client, group, null, output);
            }
            if (isBulk) {
                return new BulkBenchmark(client, output).measureOperations() == 0 ? 0 : 1;
            }
            int exitCode = run.runBenchmark(client, client, group, dataset.profile.getCountsPerSecond(), output);
            CountRoofline roofline = CountRoofline.measure(dataset.createDataset());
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
