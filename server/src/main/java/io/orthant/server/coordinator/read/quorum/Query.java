package io.orthant.server.coordinator.read.quorum;

import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.trace.Trace;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A job to run over a scope.
 *
 * @param isAbandoned returns true once nobody waits for the result; {@code callback} still runs, exactly once
 */
public record Query(
        Job job,
        Scope scope,
        Mode mode,
        long deadlineNanos,
        BooleanSupplier isAbandoned,
        Trace trace,
        Consumer<JobResult> callback) {
    public Query(
            Job job,
            Scope scope,
            Mode mode,
            long deadlineNanos,
            BooleanSupplier isAbandoned,
            Consumer<JobResult> callback) {
        this(job, scope, mode, deadlineNanos, isAbandoned, Trace.DISABLED, callback);
    }

    public enum Mode {
        /** Interactive and cheap, so it shares frames with other queries. */
        SHARED,
        /** Interactive, in a round of its own, which ends as soon as no operand is missing. */
        TAG_CHECK,
        /** Interactive, in a round of its own, with the tiles in its result. */
        ITEMIZED,
        /** Like {@link #ITEMIZED}, but evaluated only when no interactive work waits. */
        BULK,
        /** Like {@link #BULK}, for a cheap job without a pin. In a large cluster it shares frames with others. */
        SHARED_BULK;

        /** Returns the mode of the same priority that has a round of its own. */
        public Mode toUnshared() {
            return isBulk() ? BULK : ITEMIZED;
        }

        public boolean isBulk() {
            return this == BULK || this == SHARED_BULK;
        }
    }
}
