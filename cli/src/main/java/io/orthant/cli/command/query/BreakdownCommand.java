package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.TagSelection;
import io.orthant.server.http.endpoint.ResultTable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "breakdown", description = "Count an audience's users in each tag, largest first.")
public final class BreakdownCommand implements Callable<Integer> {
    @Parameters(paramLabel = "EXPRESSION")
    private String expression = "";

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only tags with this prefix. Default: all tags.")
    private @Nullable String prefix;

    @Option(names = "--tag", paramLabel = "TAG", description = "Only this tag; repeatable.")
    private @Nullable List<String> tags;

    @Option(names = "--top", paramLabel = "N", description = "Only the first N.")
    private @Nullable Integer top;

    @Option(
            names = "--base",
            paramLabel = "EXPRESSION",
            description = "Add each tag's index: 200 if its share of the audience is twice its share of these users.")
    private @Nullable String base;

    @Option(
            names = "--sort",
            paramLabel = "KEY",
            description = "count, or index, whose default base is ALL. Default: count.")
    private TagSelection.Sort sort = TagSelection.Sort.COUNT;

    @Option(names = "--min-count", paramLabel = "N", description = "Only tags with at least N users of the audience.")
    private long minCount;

    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            BreakdownResponse response = client.getBreakdown(
                    expression, new TagSelection(prefix, tags, top, base, sort, minCount), query.toOptions());
            QueryWarnings.printWarnings(response);
            output.print(response, ResultTable.ofBreakdown(response));
        }
        return 0;
    }
}
