package io.orthant.server.replica.range;

import io.orthant.raft.RaftLog;

/** The term and index of a log entry. Entries are ordered by term first, as in an election. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static LogPosition ofEntry(RaftLog log, long index) {
        return new LogPosition(log.getTerm(index), index);
    }

    @Override
    public int compareTo(LogPosition other) {
        return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
    }
}
