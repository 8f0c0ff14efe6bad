package io.orthant.server.replica.tags;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.storage.TagSwitch;

/**
 * An operation that a range has staged.
 *
 * @param addsUsers whether its switch may also add known users
 */
public record TagChange(long operationId, TagSet targets, boolean addsUsers) {
    /** Every range of a node decodes the same names from its own log entry, and keeps them in {@link TagVersions}. */
    public TagChange {
        targets = new TagSet(
                targets.names().stream().map(String::intern).toList(),
                targets.prefixes().stream().map(String::intern).toList());
    }

    public TagSwitch toSwitch() {
        return new TagSwitch(targets, getNewUsersTag());
    }

    /** A replace keeps its auxiliary sets of users as staged copies with this prefix, which no valid tag name has. */
    public String getAuxiliaryPrefix() {
        return "\u0001" + operationId + "/";
    }

    /** Names the users of the input. One who is removed from the target again still becomes known. */
    public String getNewUsersTag() {
        return getAuxiliaryPrefix() + "new";
    }

    /** Names the users who were removed from {@code tag} since the staging; for the empty name, the deleted users. */
    public String getMaskTag(String tag) {
        return getAuxiliaryPrefix() + "removed/" + tag;
    }
}
