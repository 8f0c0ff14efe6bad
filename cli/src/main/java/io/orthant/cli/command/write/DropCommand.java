package io.orthant.cli.command.write;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.DropResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drop", description = "Delete tags and print their number. Their users stay known.")
public final class DropCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TAG")
    private List<String> tags = List.of();

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Delete every tag that starts with this text.")
    private @Nullable String prefix;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        if (tags.isEmpty() == (prefix == null)) {
            throw new IllegalArgumentException("pass either tag names or --prefix");
        }
        try (OrthantClient client = connection.connect()) {
            int droppedCount = prefix == null ? client.dropTags(tags) : client.dropPrefix(prefix);
            if (droppedCount == DropResponse.UNKNOWN_COUNT) {
                System.err.println(
                        "orthant: the tags are dropped; their number is unknown, since the request was retried");
            } else {
                Terminal.printCount(droppedCount);
            }
        }
        return 0;
    }
}
