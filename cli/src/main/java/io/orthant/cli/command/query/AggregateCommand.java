package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.AggregateResponse;
import io.orthant.server.http.endpoint.ResultTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "aggregate",
        description = "Print the count, sum, extremes and mean of an audience's values, or their histogram.")
public final class AggregateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "EXPRESSION")
    private String expression = "";

    @Option(names = "--value", required = true, paramLabel = "VALUE", description = "A tag or a SUM(...).")
    private String value = "";

    @Option(
            names = "--bounds",
            split = ",",
            paramLabel = "NUMBER",
            description = "The ascending bounds of a histogram.")
    private List<BigDecimal> bounds = new ArrayList<>();

    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            AggregateResponse response = client.getAggregate(expression, value, bounds, query.toOptions());
            QueryWarnings.printWarnings(response);
            output.print(response, ResultTable.ofAggregate(response, bounds));
        }
        return 0;
    }
}
