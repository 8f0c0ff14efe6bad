package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.OverlapResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "overlap", description = "Count the pairwise intersections of expressions.")
public final class OverlapCommand implements Callable<Integer> {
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
            OverlapResponse response = client.getOverlap(expressions, query.toOptions());
            QueryWarnings.printWarnings(response);
            List<List<Object>> rows = new ArrayList<>();
            for (int index = 0; index < expressions.size(); index++) {
                rows.add(Stream.<Object>concat(
                                Stream.of(expressions.get(index)),
                                LongStream.of(response.counts()[index]).boxed())
                        .toList());
            }
            output.print(
                    response,
                    Stream.concat(Stream.of("expression"), expressions.stream()).toList(),
                    rows);
        }
        return 0;
    }
}
