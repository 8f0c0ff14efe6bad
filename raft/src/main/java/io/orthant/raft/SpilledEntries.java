package io.orthant.raft;

import java.util.List;

/** The committed entries after {@link #getBaseIndex} and through the base of the {@link RaftLog}, which the owner keeps on disk. */
public interface SpilledEntries {
    long getBaseIndex();

    long getTerm(long index);

    /** Returns an upper bound of the size of the spilled entries in {@code (afterIndex, lastIndex]}; 0 if there are none. */
    long getBytesBetween(long afterIndex, long lastIndex);

    /** Returns some entries from {@code firstIndex} on, or none while they are read. The owner flushes the replica after the read. */
    List<Entry> pollEntries(long firstIndex);
}
