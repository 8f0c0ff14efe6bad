package io.orthant.server.replica.tags;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.storage.ReplacementSets;
import io.orthant.bitmap.storage.TagSwitch;

/**
 * An operation that a range has staged.
 *
 * @param addsUsers whether its switch may also add known users
 */
public record TagChange(long operationId, TagSet targets, boolean addsUsers) implements ReplacementSets {
    /** Every range of a node decodes the same names from its own log entry, and keeps them in {@link TagVersions}. */
    public TagChange {
        targets = new TagSet(
                targets.names().stream().map(String::intern).toList(), targets.prefixes(), targets.intervals());
    }

    public TagSwitch toSwitch() {
        return new TagSwitch(targets, getNewUsersTag(), addsUsers);
    }

    @Override
    public String getAuxiliaryPrefix() {
        return "\u0001" + operationId + "/";
    }

    @Override
    public String getNewUsersTag() {
        return getAuxiliaryPrefix() + "new";
    }

    @Override
    public String getMaskTag(String tag) {
        return getAuxiliaryPrefix() + "removed/" + tag;
    }

    @Override
    public String getIncrementsTag(String tag) {
        return getAuxiliaryPrefix() + "incremented/" + tag;
    }

    @Override
    public String getAssignmentsTag(String prefix) {
        return getAuxiliaryPrefix() + "assigned/" + prefix;
    }

    @Override
    public String getOwnAssignmentsTag(String tag) {
        return getAuxiliaryPrefix() + "assigned-to/" + tag;
    }
}
