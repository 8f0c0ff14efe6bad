package io.orthant.bitmap.storage;

import io.orthant.bitmap.expression.TagSet;

/**
 * Replaces each of {@code targets} with its staged copy.
 *
 * @param newUsersTag names a staged copy, if there is one, whose members become known; it covers all unknown new members
 * @param keepsTags whether a target without a copy is emptied instead of dropped. One that only an interval covers keeps its add time
 */
public record TagSwitch(TagSet targets, String newUsersTag, boolean keepsTags) {
    public TagSwitch(TagSet targets, String newUsersTag) {
        this(targets, newUsersTag, false);
    }

    /** Returns a switch with the same effect on the members of {@code tags} and on the known users. */
    public TagSwitch restrictTo(TagSet tags) {
        return new TagSwitch(targets.intersect(tags), newUsersTag, keepsTags);
    }
}
