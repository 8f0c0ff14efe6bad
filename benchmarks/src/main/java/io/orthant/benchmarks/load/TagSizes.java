package io.orthant.benchmarks.load;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.TagsResponse;
import java.util.HashMap;
import java.util.Map;

/** Reads the sizes of all tags with a prefix. */
final class TagSizes {
    private static final int PAGE_SIZE = 10_000;

    private TagSizes() {}

    static Map<String, Long> listSizes(OrthantClient client, String prefix) {
        Map<String, Long> sizes = new HashMap<>();
        String nextTag = null;
        do {
            String fromTag = nextTag;
            TagsResponse page = Retries.callWithRetries(() -> client.listTags(prefix, fromTag, PAGE_SIZE));
            page.tags().forEach(tag -> sizes.put(tag.tag(), tag.count()));
            nextTag = page.nextTag();
        } while (nextTag != null);
        return sizes;
    }
}
