package io.orthant.server.replica;

import io.orthant.raft.Leader;
import io.orthant.raft.RaftNode;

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
