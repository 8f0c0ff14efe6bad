package io.orthant.server.replica.group;

import io.orthant.raft.Leader;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.range.RangeDescriptor;

/** What the roles that propose entries share while a replica leads its range. */
record LeaderTerm(Leader leader, RaftNode raft, Applier applier, Runnable flushScheduler) {
    RangeDescriptor getDescriptor() {
        return applier.getView().descriptor();
    }

    long getAppliedIndex() {
        return applier.getView().appliedIndex();
    }

    boolean canChangeConfiguration() {
        return leader.canChangeConfiguration()
                && getDescriptor().getGeneration()
                        == raft.getLog().getLatestConfiguration().generation();
    }

    void scheduleFlush() {
        flushScheduler.run();
    }
}
