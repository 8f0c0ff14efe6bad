package io.orthant.server.replica;

import io.orthant.server.replica.RecoveryMessages.LogPosition;
import java.util.List;

/** The messages of the {@link RightHalfChecker}. The sender repeats them, and earlier releases skip them. */
public final class RightHalfMessages {
    public static final List<Class<? extends Record>> TYPES =
            List.of(ParentStep.class, RightHalfConflict.class, SupersededStep.class);

    /**
     * The sender's replica still has the bounds of {@code parent}, inside which it has learned of another range.
     *
     * @param step its latest applied entry that followed {@code --accept-data-loss}
     */
    public record ParentStep(RangeDescriptor parent, LogPosition step) {}

    /** The sender has a right half inside the parent's bounds whose history lacks the step. */
    public record RightHalfConflict(ParentStep cause) {}

    /** The sender has a replica with {@code step}, a route of a later step for its IDs, and no {@code --accept-data-loss} that may discard it. */
    public record SupersededStep(RangeDescriptor descriptor, LogPosition step) {}

    private RightHalfMessages() {}
}
