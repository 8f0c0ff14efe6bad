package io.orthant.bitmap.storage;

/**
 * Names the staged copies in which a replace records the updates since its staging. The replace is ordered before those updates, but its
 * input may arrive after them.
 */
public interface ReplacementSets {
    /** Starts the name of each set. It starts with U+0001, as no valid tag name does. */
    String getAuxiliaryPrefix();

    /** Names the users of the input that were unknown at its arrival. One who is removed from the target again still becomes known. */
    String getNewUsersTag();

    /** Names the users who were removed from {@code tag} or got a value put; for the empty name, the deleted users. */
    String getMaskTag(String tag);

    /** Names the sum of each user's increments of {@code tag}. */
    String getIncrementsTag(String tag);

    /** Names the number of each user's assignments with {@code prefix}. The name ends with the prefix. */
    String getAssignmentsTag(String prefix);

    /** Names the number of each user's assignments to {@code tag}. */
    String getOwnAssignmentsTag(String tag);
}
