package io.orthant.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** Tracks which part of a replica's state has been handed to the disk, and which part the disk has fsynced. */
final class Durability {
    private static final class PendingWrite {
        final HardState hardState;
        long lastIndex;

        PendingWrite(HardState hardState, long lastIndex) {
            this.hardState = hardState;
            this.lastIndex = lastIndex;
        }
    }

    private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
    private HardState writtenState;
    private long writtenIndex;
    private HardState durableState;
    private long durableIndex;

    Durability(HardState hardState, long lastIndex) {
        writtenState = hardState;
        durableState = hardState;
        writtenIndex = lastIndex;
        durableIndex = lastIndex;
    }

    HardState getDurableState() {
        return durableState;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getWrittenIndex() {
        return writtenIndex;
    }

    HardState getWrittenState() {
        return writtenState;
    }

    void beginWrite(HardState hardState, long lastIndex) {
        writtenState = hardState;
        writtenIndex = lastIndex;
        pendingWrites.add(new PendingWrite(hardState, lastIndex));
    }

    void finishWrite() {
        PendingWrite write = pendingWrites.remove();
        durableState = write.hardState;
        durableIndex = write.lastIndex;
    }

    /** The entries after {@code index} were replaced, so no write in flight may later vouch for them. */
    void invalidateAfter(long index) {
        writtenIndex = Math.min(writtenIndex, index);
        durableIndex = Math.min(durableIndex, index);
        for (PendingWrite write : pendingWrites) {
            write.lastIndex = Math.min(write.lastIndex, index);
        }
    }
}
