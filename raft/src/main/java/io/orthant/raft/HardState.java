package io.orthant.raft;

/**
 * The state that a replica persists besides its entries.
 *
 * @param votedFor a replica ID, or 0
 * @param recoveredIndex {@code stateLoss} concerns the log through this index; {@link #RECOVERING} until it is known
 */
public record HardState(long term, int votedFor, long commitIndex, StateLoss stateLoss, long recoveredIndex) {
    public static final long RECOVERING = Long.MAX_VALUE;

    /** Returns the state of a replica that starts from committed state at {@code commitIndex}. */
    public static HardState createInitial(long term, long commitIndex, StateLoss stateLoss) {
        return new HardState(term, 0, commitIndex, stateLoss, stateLoss == StateLoss.NONE ? 0 : RECOVERING);
    }
}
