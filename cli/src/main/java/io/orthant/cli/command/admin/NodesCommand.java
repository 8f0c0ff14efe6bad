package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.NodeInfo;
import io.orthant.client.api.NodesResponse;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "nodes", description = "List the cluster's nodes.")
public final class NodesCommand implements Callable<Integer> {
    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            List<NodeInfo> nodes = client.getNodes();
            output.print(
                    new NodesResponse(nodes),
                    List.of("node_id", "http_url", "state", "zone", "version"),
                    nodes.stream()
                            .map(node -> List.of(
                                    node.nodeId(),
                                    node.httpUrl(),
                                    node.state(),
                                    Objects.toString(node.zone(), ""),
                                    Objects.toString(node.version(), "")))
                            .toList());
        }
        return 0;
    }
}
