package io.orthant.cli.command.bench;

import io.orthant.benchmarks.load.ClientGroup;
import io.orthant.benchmarks.load.ClusterClients;
import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "run", description = "Apply open-loop load to a loaded cluster, and check the answers.")
final class BenchRunCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    BenchRunOptions run = new BenchRunOptions();

    @Mixin
    BenchGroupOptions groupOptions = new BenchGroupOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect();
                OrthantClient listingClient = connection.connectToFirstNode();
                ClientGroup group = groupOptions.joinGroup()) {
            return run.runBenchmark(
                    new ClusterClients(client, listingClient, connection.createBuilder()),
                    group,
                    null,
                    spec.commandLine().getOut());
        }
    }
}
