package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.Dimension;
import io.orthant.server.http.endpoint.ResultTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "crosstab", description = "Count an audience's users in each combination of two or three dimensions.")
public final class CrosstabCommand implements Callable<Integer> {
    private static final class DimensionOption {
        @Option(
                names = "--by",
                required = true,
                paramLabel = "PREFIX",
                description = "A dimension of the tags with this prefix, which may end with *.")
        @Nullable
        String prefix;

        @Option(
                names = "--by-expressions",
                required = true,
                paramLabel = "LIST",
                description = "A dimension of expressions, separated by semicolons.")
        @Nullable
        String expressions;

        Dimension toDimension() {
            if (prefix == null) {
                return Dimension.parse(Objects.requireNonNull(expressions));
            }
            return prefix.endsWith("*") ? Dimension.parse(prefix) : Dimension.ofPrefix(prefix);
        }
    }

    @Parameters(paramLabel = "EXPRESSION")
    private String expression = "";

    @ArgGroup(multiplicity = "2..3")
    private List<DimensionOption> dimensions = new ArrayList<>();

    @Option(names = "--value", paramLabel = "VALUE", description = "A tag or a SUM(...) to add up in each cell.")
    private @Nullable String value;

    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            CrosstabResponse response = client.getCrosstab(
                    expression,
                    dimensions.stream().map(DimensionOption::toDimension).toList(),
                    value,
                    query.toOptions());
            QueryWarnings.printWarnings(response);
            output.print(response, ResultTable.ofCrosstab(response));
        }
        return 0;
    }
}
