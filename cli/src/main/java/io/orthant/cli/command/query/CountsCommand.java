package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.CountsResponse;
import io.orthant.server.http.endpoint.ResultTable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "counts", description = "Count several expressions on the same version of the data.")
public final class CountsCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "EXPRESSION")
    private List<String> expressions = List.of();

    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            CountsResponse response = client.countAll(expressions, query.toOptions());
            QueryWarnings.printWarnings(response);
            output.print(response, ResultTable.ofCounts(response, expressions));
        }
        return 0;
    }
}
