package io.orthant.cli.command.write;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.QueryWarnings;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.DefineResponse;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "define", description = "Name an expression, which others then use as @NAME, or delete the name.")
public final class DefineCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name = "";

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "EXPRESSION",
            description = "It may use other definitions and {today-N}.")
    private @Nullable String expression;

    @Option(names = "--description", paramLabel = "TEXT", description = "Default: that of the existing definition.")
    private @Nullable String description;

    @Option(names = "--allow-unknown-tags", description = "Accept tags that do not exist yet.")
    private boolean allowUnknownTags;

    @Option(names = "--if-absent", description = "Fail instead of replacing a definition.")
    private boolean ifAbsent;

    @Option(names = "--delete", description = "Delete the definition, unless another uses it.")
    private boolean deletes;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        if (deletes != (expression == null)) {
            throw new IllegalArgumentException("give either an EXPRESSION or --delete");
        }
        String bareName = name.startsWith("@") ? name.substring(1) : name;
        try (OrthantClient client = connection.connect()) {
            if (expression == null) {
                client.deleteDefinition(bareName);
                return;
            }
            DefineResponse response = client.putDefinition(
                    new DefineRequest(bareName, expression, description, allowUnknownTags, ifAbsent));
            QueryWarnings.printWarnings(response.unknownTags(), response.missingDays());
        }
    }
}
