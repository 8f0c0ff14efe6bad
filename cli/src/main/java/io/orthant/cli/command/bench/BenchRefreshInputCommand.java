package io.orthant.cli.command.bench;

import com.github.luben.zstd.ZstdOutputStream;
import io.orthant.benchmarks.load.RefreshInput;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "refresh-input",
        description =
                "Write a part of the analyst data as files for 'import --replace-prefix " + RefreshInput.PREFIX + "'.")
final class BenchRefreshInputCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "Where the files go.")
    Path directory = Path.of("");

    @Mixin
    BenchDatasetOptions datasetOptions = new BenchDatasetOptions();

    @Override
    public Integer call() throws IOException {
        Dataset dataset = datasetOptions.createDataset();
        if (dataset.workload() != Workload.ANALYST) {
            throw new IllegalArgumentException("refresh-input needs an analyst profile");
        }
        Files.createDirectories(directory);
        RefreshInput.Summary summary = RefreshInput.writeFiles(
                dataset,
                index -> new ZstdOutputStream(
                        Files.newOutputStream(
                                directory.resolve(String.format(Locale.ROOT, "part-%05d.csv.zst", index))),
                        1));
        System.out.printf(
                Locale.ROOT,
                "Wrote %,d of %,d tags, with %,d of %,d pairs%n",
                summary.tagCount(),
                dataset.tagCount(),
                summary.pairCount(),
                summary.loadedPairCount());
        return 0;
    }
}
