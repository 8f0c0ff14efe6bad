package io.orthant.bitmap.storage;

import io.orthant.bitmap.expression.TagSet;

/**
 * Replaces each of {@code targets} with its staged copy, or drops it if it has none.
 *
 * @param newUsersTag names a staged copy, if there is one, whose members become known; it covers all unknown new members
 */
public record TagSwitch(TagSet targets, String newUsersTag) {}
