package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.ImportBatch;
import org.jspecify.annotations.Nullable;

/** Checks that the parameters of an import name its tags in one way. */
public final class ImportTargets {
    private ImportTargets() {}

    /** Returns the normalized {@code tag}, or null if the input names its tags. Throws {@code invalid_request}. */
    public static @Nullable String getValidTag(
            ImportFormat format, @Nullable String tag, TableColumns columns, boolean replaces) {
        String problem = ColumnSelection.findProblem(format, tag, columns);
        if (problem != null) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, problem);
        }
        refuseRelativeDate(tag);
        if (replaces && (columns.rules().upserts() || columns.rules().incrementId() != null)) {
            problem = "mode=replace excludes upsert and increment_id";
        } else if (columns.namesTags()) {
            return null;
        } else if (format == ImportFormat.BUNDLE && (tag != null || replaces)) {
            problem =
                    "format=bundle names its own tags, so it takes no tag, and mode=replace needs the parameter prefix";
        } else if (tag != null) {
            try {
                return TagNames.normalize(tag);
            } catch (IllegalArgumentException e) {
                problem = String.valueOf(e.getMessage());
            }
        } else if (replaces) {
            problem = "mode=replace needs the parameter tag, tag_columns or prefix";
        } else if (format == ImportFormat.CSV || format == ImportFormat.PARTS || format == ImportFormat.BUNDLE) {
            return null;
        } else {
            problem = "format=" + format.getWireName() + " needs the parameter tag";
        }
        throw new OrthantException(ErrorCode.INVALID_REQUEST, problem);
    }

    /** Throws {@code invalid_request} if a name or prefix that a request writes has a relative date, which would stay literal. */
    public static void refuseRelativeDate(@Nullable String name) {
        if (name != null && ExpressionExpander.hasRelativeDate(name)) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "the name " + TagNames.describe(name) + " has a relative date, which only expressions expand;"
                            + " write the date out, as in 2027-01-31. No tag was changed");
        }
    }

    /** Returns the tags that these normalized parameters select for a replace, or null if all are absent. Throws {@code invalid_request}. */
    public static @Nullable TagInterval findReplacedTags(
            @Nullable String prefix, @Nullable String fromTag, @Nullable String toTag) {
        if (prefix == null && fromTag == null && toTag == null) {
            return null;
        }
        if (prefix == null || prefix.isEmpty()) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    prefix == null
                            ? "from_tag and to_tag need the parameter prefix"
                            : "prefix is empty, which would replace all tags");
        }
        refuseRelativeDate(prefix);
        TagInterval tags = TagInterval.ofPrefix(prefix).findPart(fromTag, toTag);
        if (tags == null) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "no name with the prefix " + TagNames.describe(prefix) + " lies between from_tag and to_tag");
        }
        return tags;
    }

    /** Throws {@code invalid_request} unless the other parameters fit a replace of a prefix. */
    public static void checkPrefixReplace(
            ImportFormat format, @Nullable String tag, TableColumns columns, boolean replaces) {
        if (!replaces || tag != null) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, "prefix needs mode=replace, and excludes tag");
        }
        if (format != ImportFormat.CSV && format != ImportFormat.PARTS && format != ImportFormat.BUNDLE) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "prefix needs an input that names its tags, which format=" + format.getWireName() + " does not");
        }
        getValidTag(format, null, columns, columns.namesTags());
    }

    /** Throws {@code invalid_request} if {@code batch} names a tag outside {@code replacedTags}. */
    public static void checkReplacedTags(ImportBatch batch, TagInterval replacedTags) {
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            if (!replacedTags.contains(update.getTag())) {
                throw new OrthantException(
                        ErrorCode.INVALID_REQUEST,
                        "the tag " + TagNames.describe(update.getTag()) + ", at or before " + batch.endPosition()
                                + ", is not among the replaced tags " + TagNames.describe(replacedTags.toString()));
            }
        }
    }
}
