package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.names.SelectionScan;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds out which of several patterns and tag ranges match a tag of a version. */
final class MatchSearch implements Operation {
    private final Workspace workspace;
    private final RangeVersion version;
    private final List<Expression.TagMatcher> matchers;
    private final boolean[] hasMatch;
    private final int[] tagId = new int[1];
    private int index;
    private @Nullable SelectionScan scan;
    private @Nullable SelectedTags tags;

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
        if (tags == null) {
            scan = scan == null ? version.getTagDictionary().startScan(matchers.get(index)) : scan;
            TagSelection selection = workspace.advanceScan(scan);
            if (selection == null) {
                return true;
            }
            scan = null;
            tags = new SelectedTags(workspace, version, selection);
        }
        int count = tags.readTagIds(tagId);
        workspace.cost += Costs.OPEN;
        hasMatch[index] = count > 0 && version.hasTag(tagId[0]);
        if (hasMatch[index] || count < 0) {
            tags = null;
            index++;
        }
        return true;
    }
}
