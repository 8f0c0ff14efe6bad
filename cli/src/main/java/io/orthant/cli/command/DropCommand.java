package io.orthant.cli.command;

import io.orthant.bitmap.expression.TagNames;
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
            tags.stream().filter(tag -> tag.contains("*")).forEach(tag -> requireExistingTag(client, tag));
            tags.forEach(client::dropTag);
        }
    }

    /** Dropping an absent tag succeeds, so that a drop can be repeated. That would hide a name meant as a pattern. */
    private static void requireExistingTag(OrthantClient client, String tag) {
        String name = TagNames.normalize(tag);
        if (client.listTags(name, null, 1).tags().stream()
                .noneMatch(existing -> existing.tag().equals(name))) {
            throw new IllegalArgumentException(
                    "no tag is named " + TagNames.describe(name)
                            + ", and drop does not expand *; nothing was dropped. List the names with: orthant tags --prefix PREFIX");
        }
    }
}
