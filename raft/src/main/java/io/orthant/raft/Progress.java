package io.orthant.raft;

/** What a leader knows about one other member. */
final class Progress {
    /** The value of {@code silentTicks} before the first response. */
    static final int NEVER_RESPONDED = 1 << 20;

    long matchIndex;
    long nextIndex;
    long promisedIndex;

    /** The commit index that the member reaches from the messages sent so far. */
    long sentCommitIndex;

    long echoedRound;
    int silentTicks = NEVER_RESPONDED;

    /** The end of the common log is unknown, so only empty appends are sent. */
    boolean isProbing = true;

    boolean isHeartbeatDue = true;
    boolean needsSnapshot;

    /** Since the last heartbeat tick, entries were sent and entries were accepted; together they replace a heartbeat. */
    boolean hasSentEntries;

    boolean hasAcceptedEntries;

    /** Nonzero while the member is recovering. */
    long recoveryNonce;
    /** The leader's last index when it learned of the recovery: the member promised nothing beyond it. */
    long recoveryIndex;
    /** The round that a majority must echo before the recovering member counts; 0 once it has. */
    long unconfirmedRound;

    Progress(long nextIndex) {
        this.nextIndex = nextIndex;
    }

    /** Returns whether the member's acknowledgements count toward a quorum. */
    boolean isTrusted() {
        return unconfirmedRound == 0;
    }

    /** Ends a heartbeat period. */
    void scheduleHeartbeat() {
        isHeartbeatDue |= !(hasSentEntries && hasAcceptedEntries);
        hasSentEntries = false;
        hasAcceptedEntries = false;
    }

    void restartProbe(long index) {
        nextIndex = index;
        isProbing = true;
        isHeartbeatDue = true;
    }
}
