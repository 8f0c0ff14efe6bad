package io.orthant.cli.command.write;

import io.orthant.bitmap.expression.TagNames;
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
            tags.stream().filter(tag -> tag.contains("*")).forEach(tag -> requireExistingTag(client, tag));
            if (prefix != null) {
                requireLiteralPrefix(client, prefix);
            }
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

    /** Refuses a prefix that was probably meant as a pattern, and would silently match nothing. */
    static void requireLiteralPrefix(OrthantClient client, String prefix) {
        if (prefix.contains("*") && client.listTags(prefix, null, 1).tags().isEmpty()) {
            throw new IllegalArgumentException(
                    "no tag starts with " + TagNames.describe(prefix) + "; a prefix is literal, so omit the *");
        }
    }

    /** Dropping an absent tag succeeds, so that a drop can be repeated. That would hide a name meant as a pattern. */
    private static void requireExistingTag(OrthantClient client, String tag) {
        String name = TagNames.normalize(tag);
        if (client.listTags(name, null, 1).tags().stream()
                .noneMatch(existing -> existing.tag().equals(name))) {
            throw new IllegalArgumentException(
                    "no tag is named " + TagNames.describe(name)
                            + ", and drop does not expand *; nothing was dropped. To drop all tags of a prefix, use: orthant drop --prefix PREFIX");
        }
    }
}
