package io.orthant.raft;

/** The evidence that a replica has forgotten votes or entries. */
public enum StateLoss {
    NONE,
    /** Its files are a copy, which may or may not be current. */
    SUSPECTED,
    /** Its disk was empty or damaged, or a later state of it is known. */
    CERTAIN,
    /** Its group has committed different entries at one index, after a loss that went unnoticed. */
    DIVERGED
}
