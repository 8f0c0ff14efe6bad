package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.UserResponse;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "user", description = "Print the tags and values of one user, or explain an expression for that user.")
public final class UserCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID")
    private String userId = "";

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only the tags with this prefix.")
    private String prefix = "";

    @Option(
            names = "--explain",
            paramLabel = "EXPRESSION",
            description = "Print whether the user matches it and each of its operands.")
    private @Nullable String expression;

    @Option(names = "--allow-unknown-tags", description = "Read an unknown tag as empty instead of failing.")
    private boolean allowUnknownTags;

    @Option(names = "--today", paramLabel = "DATE", description = QueryArguments.TODAY_DESCRIPTION)
    private @Nullable LocalDate today;

    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            UserResponse user = client.lookUpUser(
                    userId, prefix, expression, new QueryOptions(0, null, allowUnknownTags, null, today));
            QueryWarnings.printWarnings(user);
            if (!user.known()) {
                System.err.println("orthant: warning: the user is " + (user.suppressed() ? "suppressed" : "unknown"));
            }
            List<List<Object>> rows = new ArrayList<>();
            if (expression == null || user.operands() == null) {
                user.tags().forEach(tag -> rows.add(List.of(tag.tag(), new BigDecimal(tag.value()))));
                output.print(user, List.of("tag", "value"), rows);
            } else {
                rows.add(List.of(expression, Boolean.TRUE.equals(user.matches())));
                user.operands().forEach(operand -> rows.add(List.of(operand.expression(), operand.matches())));
                output.print(user, List.of("expression", "matches"), rows);
            }
        }
        return 0;
    }
}
