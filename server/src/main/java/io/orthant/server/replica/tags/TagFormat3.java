package io.orthant.server.replica.tags;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.server.codec.Predecessor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;

/** The records of the staged commit that have changed since log format 3, under their names of that time. */
public final class TagFormat3 {
    public static final List<Class<? extends Predecessor<?>>> PREDECESSORS = List.of(TagSet.class, TagVersions.class);

    private TagFormat3() {}

    /** Without intervals. */
    public record TagSet(List<String> names, List<String> prefixes)
            implements Predecessor<io.orthant.bitmap.expression.TagSet> {
        @Override
        public io.orthant.bitmap.expression.TagSet upgrade() {
            return new io.orthant.bitmap.expression.TagSet(names, prefixes);
        }
    }

    /** The records could overlap, and the highest operation ID counted. */
    public record TagVersions(
            long completedId,
            long forgottenId,
            List<TagChange> staged,
            List<Long> resolvedIds,
            NavigableMap<String, Long> idsByTag,
            NavigableMap<String, Long> idsByPrefix,
            List<Long> userAddingIds)
            implements Predecessor<io.orthant.server.replica.tags.TagVersions> {
        @Override
        public io.orthant.server.replica.tags.TagVersions upgrade() {
            List<TagRecord> records = new ArrayList<>();
            idsByTag.forEach((tag, operationId) -> records.add(new TagRecord(tag, null, operationId)));
            idsByPrefix.forEach(
                    (prefix, operationId) -> records.add(TagRecord.of(TagInterval.ofPrefix(prefix), operationId)));
            records.sort(Comparator.comparingLong(TagRecord::operationId));
            return new io.orthant.server.replica.tags.TagVersions(
                    completedId, forgottenId, staged, resolvedIds, records, userAddingIds);
        }
    }
}
