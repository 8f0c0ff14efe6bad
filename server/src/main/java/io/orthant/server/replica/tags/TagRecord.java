package io.orthant.server.replica.tags;

import io.orthant.bitmap.expression.TagInterval;
import org.jspecify.annotations.Nullable;

/**
 * Says that {@code operationId} was the last switched operation on some tags. For a dropped tag, this is its tombstone.
 *
 * @param toName null if the record covers only the tag {@code fromName}; otherwise as in {@link TagInterval}
 */
public record TagRecord(String fromName, @Nullable String toName, long operationId) {
    public static TagRecord of(TagInterval tags, long operationId) {
        return new TagRecord(tags.fromName(), tags.isSingleName() ? null : tags.toName(), operationId);
    }

    public TagInterval getTags() {
        return toName == null ? TagInterval.ofName(fromName) : new TagInterval(fromName, toName);
    }

    /** Returns the characters of its names. */
    public int getLength() {
        return fromName.length() + (toName == null ? 0 : toName.length());
    }
}
