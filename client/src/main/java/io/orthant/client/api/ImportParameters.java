package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * How the body of an import is read and applied.
 *
 * @param tag the target of a Roaring bitmap or an ID list; otherwise null
 * @param replace whether the body replaces the tag's members instead of adding to them
 * @param allowEmpty whether a replace may empty the tag; otherwise a body that adds no user is refused
 * @param allowShrink whether a replace may leave a tag or a tag column with less than half of its pairs; {@code allowEmpty} implies it
 * @param replacedPrefix unless null, the body names its tags, and becomes the whole content of these; it requires {@code replace}
 */
public record ImportParameters(
        ImportFormat format,
        @Nullable String tag,
        boolean replace,
        boolean allowEmpty,
        TableColumns columns,
        boolean allowShrink,
        @Nullable ReplacedPrefix replacedPrefix) {
    public ImportParameters(
            ImportFormat format,
            @Nullable String tag,
            boolean replace,
            boolean allowEmpty,
            TableColumns columns,
            boolean allowShrink) {
        this(format, tag, replace, allowEmpty, columns, allowShrink, null);
    }

    public ImportParameters(
            ImportFormat format, @Nullable String tag, boolean replace, boolean allowEmpty, TableColumns columns) {
        this(format, tag, replace, allowEmpty, columns, false);
    }

    public ImportParameters(ImportFormat format, @Nullable String tag, boolean replace, boolean allowEmpty) {
        this(format, tag, replace, allowEmpty, TableColumns.DEFAULT);
    }

    public ImportParameters withReplacedPrefix(ReplacedPrefix prefix) {
        return new ImportParameters(format, tag, true, allowEmpty, columns, allowShrink, prefix);
    }

    /** Replaces all tags of {@code replacedPrefix} together, with a table of pairs or a bundle. */
    public static ImportParameters ofPrefix(
            ImportFormat format, ReplacedPrefix replacedPrefix, boolean allowEmpty, boolean allowShrink) {
        return new ImportParameters(format, null, true, allowEmpty, TableColumns.DEFAULT, allowShrink, replacedPrefix);
    }
}
