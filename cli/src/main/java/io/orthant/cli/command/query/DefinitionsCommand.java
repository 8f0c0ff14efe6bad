package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Definition;
import io.orthant.client.api.DefinitionsResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "definitions", description = "List the definitions by name.")
public final class DefinitionsCommand implements Callable<Integer> {
    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only names with this prefix.")
    private String prefix = "";

    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            List<Definition> definitions = client.listDefinitions(prefix);
            output.print(
                    new DefinitionsResponse(definitions),
                    List.of("name", "owner", "updated_at", "description", "expression"),
                    definitions.stream()
                            .map(definition -> List.of(
                                    definition.name(),
                                    definition.owner(),
                                    definition.updatedAt(),
                                    joinLines(definition.description()),
                                    joinLines(definition.expression())))
                            .toList());
        }
        return 0;
    }

    /** No name has a line break or a tab, so an expression keeps its meaning. */
    private static String joinLines(String text) {
        return text.replaceAll("[\\t\\r\\n]\\s*", " ");
    }
}
