package io.orthant.cli.command.query;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagsResponse;
import io.orthant.server.http.endpoint.ResultTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "tags", description = "List tags by name, with their sizes.")
public final class TagsCommand implements Callable<Integer> {
    /** A larger page is faster on an idle cluster, but could time out on a busy one. */
    private static final int PAGE_SIZE = 25_000;

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only tags with this prefix.")
    private String prefix = "";

    @Option(names = "--limit", paramLabel = "N", description = "Only the first N tags. Default: all.")
    private int limit = Integer.MAX_VALUE;

    @Mixin
    private TableOutput output = new TableOutput();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        List<TagCount> tags = new ArrayList<>();
        String nextTag = null;
        Long minAudienceSize = null;
        try (OrthantClient client = connection.connect()) {
            do {
                TagsResponse page = client.listTags(prefix, nextTag, Math.min(PAGE_SIZE, limit - tags.size()));
                tags.addAll(page.tags());
                nextTag = page.nextTag();
                minAudienceSize = page.minAudienceSize();
            } while (nextTag != null && tags.size() < limit);
        }
        output.print(new TagsResponse(tags, nextTag, minAudienceSize), ResultTable.ofTags(tags, minAudienceSize));
        return 0;
    }
}
