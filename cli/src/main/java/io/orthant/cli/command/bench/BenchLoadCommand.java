package io.orthant.cli.command.bench;

import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "load", description = "Generate a data set and import it into an empty cluster.")
final class BenchLoadCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    BenchDatasetOptions dataset = new BenchDatasetOptions();

    @Mixin
    BenchGroupOptions groupOptions = new BenchGroupOptions();

    @Option(
            names = "--copy-prefix",
            description = "Imports the tags under this prefix, as a background load for a run on a loaded cluster.")
    @Nullable
    String tagPrefix;

    @Override
    public Integer call() throws IOException {
        if (tagPrefix != null && !tagPrefix.endsWith(":")) {
            throw new IllegalArgumentException("--copy-prefix must end with ':', but is '" + tagPrefix + "'");
        }
        try (OrthantClient client = connection.connect();
                ClientGroup group = groupOptions.joinGroup()) {
            dataset.importDataset(client, group, tagPrefix, spec.commandLine().getOut());
        }
        return 0;
    }
}
