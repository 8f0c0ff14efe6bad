package io.orthant.testkit.faults;

/** The faults of the black-box test. Each is healed before the next one starts. */
public enum Fault {
    /** SIGSTOP, and later SIGCONT. */
    PAUSE,
    /** SIGKILL, and later a restart. */
    KILL,
    KILL_ALL,
    /** One node can exchange nothing with the others, while clients still reach it. */
    ISOLATE,
    /** One node either cannot send or cannot receive. */
    ONE_WAY_CUT,
    /** Each direction between two nodes is cut with probability 1/3. */
    RANDOM_CUTS,
    SLOW_NETWORK,
    SLOW_DISK,
    /** A node restarts with an empty directory, while one peer is stale and the other is paused. */
    EMPTY_DISK,
    /** As {@link #EMPTY_DISK}, with an older copy of the directory. */
    OLD_DISK,
    /** A node restarts after its files were overwritten with older content, which keeps their inodes. */
    OLD_DISK_IN_PLACE,
    /** A node restarts with a flipped byte in some of its files. */
    DAMAGED_DISK,
    /** A node is started on a copy of another node's directory, and then on its own again. */
    SWAPPED_DISK,
    /** Two replicas of a range are killed; that range must refuse requests and all others must serve. */
    LOST_MAJORITY
}
