package io.orthant.cli.command;

import io.orthant.client.OrthantClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "drop", description = "Delete tags. Their users stay known.")
public final class DropCommand implements Runnable {
    @Parameters(arity = "1..*", paramLabel = "TAG")
    private List<String> tags = List.of();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        try (OrthantClient client = connection.connect()) {
            tags.forEach(client::dropTag);
        }
    }
}
