package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.StringUsersResponse;
import java.io.IOException;
import java.io.Writer;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "users", description = "Print one page of matching user IDs. Use export for all of them.")
public final class UsersCommand implements Callable<Integer> {
    @Parameters(paramLabel = "EXPRESSION")
    private String expression = "";

    @Option(names = "--limit", paramLabel = "N", description = "Page size. Default: ${DEFAULT-VALUE}.")
    private int limit = 1_000;

    @Mixin
    private QueryArguments query = new QueryArguments();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            StringUsersResponse page = client.listStringUsers(expression, limit, query.toOptions());
            QueryWarnings.printWarnings(page);
            Writer output = Terminal.openWriter();
            for (String userId : page.userIds()) {
                output.append(userId).append('\n');
            }
            output.flush();
            if (page.nextId() != null) {
                System.err.println("Next page: --from-id " + page.nextId());
            }
        }
        return 0;
    }
}
