package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The counts of the tags with some prefixes, summed over the ranges of one node. The ranges share the list of tag IDs, so each name is
 * read once. A tag's <em>position</em> is its index in that list, which is in the order of the names and grows by <em>chunks</em>. The
 * versions of all ranges must have been retained before the first call. Any thread may call it.
 */
final class TagSums {
    static final int CHUNK_SIZE = 2_048;

    /** @param names null for a tag that no range has added */
    private record Chunk(int[] tagIds, byte[] @Nullable [] names, long[] sums) {}

    private final Request.TagQuery query;
    private final List<Chunk> chunks = new ArrayList<>();
    private PrimitiveIterator.OfInt tagIds = IntStream.empty().iterator();
    private int nextPrefixIndex;

    TagSums(Request.TagQuery query) {
        this.query = query;
    }

    /** Returns the IDs from position {@code index * CHUNK_SIZE} on, or none after the last. The caller must have asked for the earlier ones. */
    synchronized int[] provideChunk(TagDictionary dictionary, int index) {
        if (index == chunks.size()) {
            int[] ids = new int[CHUNK_SIZE];
            int count = 0;
            while (count < ids.length && hasNextTag(dictionary)) {
                ids[count++] = tagIds.nextInt();
            }
            chunks.add(new Chunk(Arrays.copyOf(ids, count), new byte[count][], new long[count]));
        }
        return chunks.get(index).tagIds;
    }

    /** Adds the counts of one range, whose version has the tags at {@code positions} and is still retained. */
    synchronized void addCounts(TagDictionary dictionary, int[] positions, long[] counts) {
        for (int index = 0; index < positions.length; index++) {
            Chunk chunk = chunks.get(positions[index] / CHUNK_SIZE);
            int offset = positions[index] % CHUNK_SIZE;
            chunk.sums[offset] += counts[index];
            if (chunk.names[offset] == null) {
                chunk.names[offset] = dictionary.getName(chunk.tagIds[offset]);
            }
        }
    }

    /** Returns the first tags up to the query's limit, with no audience. */
    synchronized Response.TagTotals buildTotals() {
        TagTotalsBuilder builder = new TagTotalsBuilder();
        for (Chunk chunk : chunks) {
            for (int offset = 0; offset < chunk.sums.length && builder.getTagCount() < query.limit(); offset++) {
                byte[] name = chunk.names[offset];
                if (name != null) {
                    builder.addTag(name, 0, name.length, chunk.sums[offset]);
                }
            }
        }
        return builder.build(0);
    }

    private boolean hasNextTag(TagDictionary dictionary) {
        while (!tagIds.hasNext() && nextPrefixIndex < query.prefixes().size()) {
            String prefix = query.prefixes().get(nextPrefixIndex++);
            byte[] fromName = TagKey.of(Objects.requireNonNullElse(query.fromTag(), prefix))
                    .getName();
            tagIds = dictionary.streamIds(TagKey.of(prefix).getName(), fromName).iterator();
        }
        return tagIds.hasNext();
    }
}
