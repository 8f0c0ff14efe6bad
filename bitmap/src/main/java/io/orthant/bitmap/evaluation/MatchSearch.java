package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds out which of several patterns and tag ranges match a tag of a version. */
final class MatchSearch implements Step.Operation {
    private final Workspace workspace;
    private final RangeVersion version;
    private final List<Expression.TagMatcher> matchers;
    private final boolean[] hasMatch;
    private int index;
    private @Nullable MatchScan scan;

    MatchSearch(Workspace workspace, RangeVersion version, List<Expression.TagMatcher> matchers, boolean[] hasMatch) {
        this.workspace = workspace;
        this.version = version;
        this.matchers = matchers;
        this.hasMatch = hasMatch;
    }

    @Override
    public boolean advance() {
        if (index == matchers.size()) {
            return false;
        }
        if (scan == null) {
            scan = new MatchScan(workspace, version, matchers.get(index));
            workspace.cost += Costs.NAME_SEARCH;
        }
        hasMatch[index] = scan.findNextMatch() != null;
        if (hasMatch[index] || !scan.hasCandidates()) {
            scan = null;
            index++;
        }
        return true;
    }
}
