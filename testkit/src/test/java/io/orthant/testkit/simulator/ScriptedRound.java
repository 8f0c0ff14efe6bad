package io.orthant.testkit.simulator;

import org.jspecify.annotations.Nullable;

/** The rounds whose order of faults is fixed, because a random one is seldom that order. Each needs three nodes. */
enum ScriptedRound {
    FORK_WITH_CLONE(false),
    FORK_WITH_NEW_STORE(false),
    FORK_WITH_NEW_STORE_AND_CLONE(true),
    FORK_AT_ADMISSION(false),
    FORK_AT_ADMISSION_WITH_CLONE(true),
    FORK_AT_SETTLEMENT(true),
    REBOOT_AT_SETTLEMENT(false),
    FORK_AT_DEMOTION(false),
    FORK_AT_PROMOTION(false),
    RECOVERY_AFTER_ROLLBACK(true),
    RECOVERY_AFTER_UNDONE_RECOVERY(true),
    RECOVERY_OF_UNREGISTERED_SAVE(true),
    FORK_AT_HANDOVER(false);

    /** A prime, so that each round meets every other setting that a seed's remainder selects. */
    static final int SEED_PERIOD = 29;

    final boolean mayLoseWrites;

    ScriptedRound(boolean mayLoseWrites) {
        this.mayLoseWrites = mayLoseWrites;
    }

    static @Nullable ScriptedRound findForSeed(long seed) {
        int index = Math.floorMod(seed, SEED_PERIOD);
        return index < values().length ? values()[index] : null;
    }
}
