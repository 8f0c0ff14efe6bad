package io.orthant.testkit.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.IntBinaryOperator;

/**
 * The content of one cell.
 *
 * @param bits a byte of users for each of its producer's tags, one for the known users, and one for the suppressed users
 * @param offsetsByTag a signed byte per user: by how many halves a member's value exceeds 1, and 0 for other users
 */
record CellState(long bits, List<Long> offsetsByTag) {
    static final CellState EMPTY = new CellState(0, Collections.nCopies(Users.TAGS_PER_PRODUCER, 0L));

    private static final int HALVES_IN_ONE = 2;

    private static final int KNOWN_USERS = Users.TAGS_PER_PRODUCER;
    private static final int SUPPRESSED_USERS = KNOWN_USERS + 1;

    /** Set while the state includes the unacknowledged update of the shared tags, so that it applies only once. */
    private static final long PENDING_UPDATE_BIT = 1L << 62;

    boolean hasPendingUpdate() {
        return (bits & PENDING_UPDATE_BIT) != 0;
    }

    CellState withPendingUpdate(boolean hasPendingUpdate) {
        return new CellState(hasPendingUpdate ? bits | PENDING_UPDATE_BIT : bits & ~PENDING_UPDATE_BIT, offsetsByTag);
    }

    int getMembers(int tag) {
        return (int) (bits >>> (8 * tag)) & 0xFF;
    }

    int getKnownUsers() {
        return getMembers(KNOWN_USERS);
    }

    int getSuppressedUsers() {
        return getMembers(SUPPRESSED_USERS);
    }

    /** Returns a user's value in halves, or 0 for one who is no member. */
    int getHalves(int tag, int user) {
        return (getMembers(tag) >>> user & 1) * (HALVES_IN_ONE + (byte) (offsetsByTag.get(tag) >>> (8 * user)));
    }

    /** Replaces a tag with one whose values are 1. */
    CellState withMembers(int tag, int users) {
        return removeUsers(tag, 0xFF).withBits(tag, users);
    }

    /** Adds {@code users}, and gives each the halves that {@code newHalves} returns for the user's index and present halves. */
    CellState putValues(int tag, int users, IntBinaryOperator newHalves) {
        CellState result = addUsers(tag, users);
        for (int user = 0; user < Users.USERS_PER_CELL; user++) {
            if (((users & result.getMembers(tag)) >>> user & 1) != 0) {
                result = result.withOffset(tag, user, newHalves.applyAsInt(user, getHalves(tag, user)) - HALVES_IN_ONE);
            }
        }
        return result;
    }

    /** Removes {@code users} from all tags other than {@code keptTag}, which may be -1. */
    CellState removeFromOtherTags(int keptTag, int users) {
        CellState result = this;
        for (int tag = 0; tag < Users.TAGS_PER_PRODUCER; tag++) {
            result = tag == keptTag ? result : result.removeUsers(tag, users);
        }
        return result;
    }

    CellState addUsers(int tag, int users) {
        int addedUsers = users & ~getMembers(SUPPRESSED_USERS);
        return withBits(tag, getMembers(tag) | addedUsers).withBits(KNOWN_USERS, getKnownUsers() | addedUsers);
    }

    CellState removeUsers(int tag, int users) {
        CellState result = withBits(tag, getMembers(tag) & ~users);
        for (int user = 0; user < Users.USERS_PER_CELL && offsetsByTag.get(tag) != 0; user++) {
            result = (users >>> user & 1) == 0 ? result : result.withOffset(tag, user, 0);
        }
        return result;
    }

    CellState withoutTags() {
        return removeFromOtherTags(-1, 0xFF);
    }

    CellState deleteUsers(int users) {
        return removeFromOtherTags(-1, users).withBits(KNOWN_USERS, getKnownUsers() & ~users);
    }

    CellState suppressUsers(int users) {
        return deleteUsers(users).withBits(SUPPRESSED_USERS, getMembers(SUPPRESSED_USERS) | users);
    }

    CellState unsuppressUsers(int users) {
        return withBits(SUPPRESSED_USERS, getMembers(SUPPRESSED_USERS) & ~users);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%012x", bits)
                + offsetsByTag.stream().map(Long::toHexString).toList();
    }

    private CellState withBits(int index, int users) {
        return new CellState((bits & ~(0xFFL << (8 * index))) | (long) users << (8 * index), offsetsByTag);
    }

    private CellState withOffset(int tag, int user, int offset) {
        if (offset != (byte) offset) {
            throw new IllegalStateException("the model cannot hold the offset " + offset);
        }
        List<Long> offsets = new ArrayList<>(offsetsByTag);
        offsets.set(tag, (offsets.get(tag) & ~(0xFFL << (8 * user))) | (offset & 0xFFL) << (8 * user));
        return new CellState(bits, offsets);
    }
}
