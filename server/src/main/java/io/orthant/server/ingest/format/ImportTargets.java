package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.TableColumns;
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
        if (columns.hasTagColumns()) {
            return null;
        } else if (format == ImportFormat.BUNDLE && (tag != null || replaces)) {
            problem = "format=bundle names its own tags, and takes neither tag nor mode=replace";
        } else if (tag != null) {
            try {
                return TagNames.normalize(tag);
            } catch (IllegalArgumentException e) {
                problem = String.valueOf(e.getMessage());
            }
        } else if (replaces) {
            problem = "mode=replace needs the parameter tag or tag_columns";
        } else if (format == ImportFormat.CSV || format == ImportFormat.PARTS || format == ImportFormat.BUNDLE) {
            return null;
        } else {
            problem = "format=" + format.getWireName() + " needs the parameter tag";
        }
        throw new OrthantException(ErrorCode.INVALID_REQUEST, problem);
    }
}
