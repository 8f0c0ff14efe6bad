package io.orthant.raft;

/** The state that a replica keeps only while it has one role in one term. */
sealed interface Role permits Follower, Candidate, Leader {
    void tick();

    /** Sends what has become due since the last call. */
    void flush();

    /** See {@link RaftNode#tryQuiesce}. */
    default boolean isQuiescent() {
        return false;
    }

    default void resume() {}

    default void recordSilence(int memberId, int ticks) {}
}
