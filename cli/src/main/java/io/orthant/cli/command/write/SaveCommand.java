package io.orthant.cli.command.write;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryArguments;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.CountResponse;
import java.io.IOException;
import java.time.LocalDate;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "save", description = "Store an audience as a tag, replacing its members, and print its size.")
public final class SaveCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "TAG")
    private String tag = "";

    @Parameters(index = "1", paramLabel = "EXPRESSION")
    private String expression = "";

    @Option(names = "--allow-unknown-tags", description = "Read an unknown tag as empty instead of failing.")
    private boolean allowUnknownTags;

    @Option(names = "--today", paramLabel = "DATE", description = QueryArguments.TODAY_DESCRIPTION)
    private @Nullable LocalDate today;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            CountResponse response = client.saveTagWithDetails(tag, expression, allowUnknownTags, today);
            QueryWarnings.printWarnings(response);
            Terminal.printCount(response);
        }
        return 0;
    }
}
