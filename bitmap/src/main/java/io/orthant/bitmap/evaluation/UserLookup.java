package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.SuppressionList;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;

/** Finds the tags of one user by testing each, and the plans that select it. It keeps no cold tag. */
public final class UserLookup {
    public record Membership(String tag, long millionths) {}

    /** @param memberships in the order of their names */
    public record Result(List<Membership> memberships, boolean[] matches, boolean isSuppressed) {}

    private final RangeVersion version;
    private final List<Plan> plans;
    private final int maxTagCount;
    private final Result result;
    private final PrimitiveIterator.OfInt tagIds;

    /** -1 if the version has none for the user. */
    private final int row;

    private Operation pass = Operation.FINISHED;
    private int startedPlanCount;

    private UserLookup(IdSet user, String prefix, int maxTagCount, List<Plan> plans, RangeVersion version) {
        this.version = version;
        this.plans = plans;
        this.maxTagCount = maxTagCount;
        IdSet rows = version.getDictionary().findRows(user);
        row = rows.isEmpty() ? -1 : (int) rows.toArray()[0];
        result = new Result(
                new ArrayList<>(),
                new boolean[plans.size()],
                !SuppressionList.selectUsers(version, user).isEmpty());
        tagIds = version.streamTagIds(prefix, null).iterator();
    }

    /** {@code user} holds one user of {@code version}'s interval. The result has at most {@code maxTagCount} tags, all with {@code prefix}. */
    public static SlicedEvaluation<Result> startLookup(
            IdSet user, String prefix, int maxTagCount, List<Plan> plans, RangeVersion version) {
        UserLookup lookup = new UserLookup(user, prefix, maxTagCount, plans, version);
        return new SlicedEvaluation<>(
                workspace -> () -> lookup.row >= 0 && (lookup.testNextTag(workspace) || lookup.advancePlans(workspace)),
                () -> lookup.result);
    }

    private boolean testNextTag(Workspace workspace) {
        if (result.memberships.size() == maxTagCount || !tagIds.hasNext()) {
            return false;
        }
        int tagId = tagIds.nextInt();
        Workspace.Mark mark = workspace.createMark();
        long millionths = workspace.openView(version, tagId).findValue(row);
        workspace.releaseTo(mark);
        workspace.cost += Costs.NAME_SEARCH;
        if (millionths != Decimals.NO_VALUE) {
            result.memberships.add(
                    new Membership(TagKey.of(version.getTagDictionary(), tagId).toString(), millionths));
        }
        return true;
    }

    /** Tests the row's bit, since other string IDs may have the user's position. */
    private boolean advancePlans(Workspace workspace) {
        if (pass.advance()) {
            return true;
        }
        if (startedPlanCount == plans.size()) {
            return false;
        }
        int planIndex = startedPlanCount++;
        long position = version.getDictionary().getId(row);
        pass = plans.get(planIndex).startPass(workspace, version, new IdInterval(position, position), (words, tile) -> {
            if (tile == row >>> IdInterval.CHUNK_BITS) {
                result.matches[planIndex] = ((words[(char) row / Long.SIZE] >>> row) & 1) != 0;
            }
        });
        return true;
    }
}
