package io.orthant.raft;

/** The evidence that a replica has forgotten votes or entries. */
public enum StateLoss {
    NONE,
    /** Its files are a copy, which may or may not be current. */
    SUSPECTED,
    /** Its disk was empty or damaged, or a later state of it is known. */
    CERTAIN,
    /** Its group has committed different entries at one index, after a loss that went unnoticed. */
    DIVERGED,
    /** Its machine has rebooted, so nothing proves that its disk is current. The weakest grade after {@link #NONE}; the order is stored. */
    UNVERIFIED;

    public boolean isStrongerThan(StateLoss other) {
        return getStrength() > other.getStrength();
    }

    private int getStrength() {
        return switch (this) {
            case NONE -> 0;
            case UNVERIFIED -> 1;
            case SUSPECTED -> 2;
            case CERTAIN -> 3;
            case DIVERGED -> 4;
        };
    }
}
