package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.CountResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "count", description = "Print the exact number of users that match an expression.")
public final class CountCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "EXPRESSION", description = "Such as '(a AND b) AND NOT c'.")
    private List<String> words = List.of();

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            CountResponse response = client.count(String.join(" ", words), query.toOptions());
            QueryWarnings.printWarnings(response);
            Terminal.printCount(response);
        }
        return 0;
    }
}
