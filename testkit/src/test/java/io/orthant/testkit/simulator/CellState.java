package io.orthant.testkit.simulator;

import java.util.Locale;

/** The content of one cell: a byte of users for each of its producer's tags, one for the known users, and one for the suppressed users. */
record CellState(long bits) {
    static final CellState EMPTY = new CellState(0);

    private static final int KNOWN_USERS = Users.TAGS_PER_PRODUCER;
    private static final int SUPPRESSED_USERS = KNOWN_USERS + 1;

    /** Set while the state includes the unacknowledged update of the shared tags, so that it applies only once. */
    private static final long PENDING_UPDATE_BIT = 1L << 62;

    boolean hasPendingUpdate() {
        return (bits & PENDING_UPDATE_BIT) != 0;
    }

    CellState withPendingUpdate(boolean hasPendingUpdate) {
        return new CellState(hasPendingUpdate ? bits | PENDING_UPDATE_BIT : bits & ~PENDING_UPDATE_BIT);
    }

    int getMembers(int tag) {
        return (int) (bits >>> (8 * tag)) & 0xFF;
    }

    int getKnownUsers() {
        return getMembers(KNOWN_USERS);
    }

    CellState withMembers(int tag, int users) {
        return new CellState((bits & ~(0xFFL << (8 * tag))) | (long) users << (8 * tag));
    }

    CellState addUsers(int tag, int users) {
        int addedUsers = users & ~getMembers(SUPPRESSED_USERS);
        return withMembers(tag, getMembers(tag) | addedUsers).withMembers(KNOWN_USERS, getKnownUsers() | addedUsers);
    }

    CellState removeUsers(int tag, int users) {
        return withMembers(tag, getMembers(tag) & ~users);
    }

    CellState withoutTags() {
        return new CellState(bits & (-1L << (8 * KNOWN_USERS)));
    }

    CellState deleteUsers(int users) {
        return new CellState(bits & ~(users * 0x0101010101L));
    }

    CellState suppressUsers(int users) {
        return deleteUsers(users).withMembers(SUPPRESSED_USERS, getMembers(SUPPRESSED_USERS) | users);
    }

    CellState unsuppressUsers(int users) {
        return removeUsers(SUPPRESSED_USERS, users);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%012x", bits);
    }
}
