package io.orthant.server.coordinator.read.quorum;

import io.orthant.server.coordinator.read.protocol.CostClass;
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

    public Query withCallback(Consumer<JobResult> newCallback) {
        return new Query(job, scope, mode, deadlineNanos, isAbandoned, trace, newCallback);
    }

    public enum Mode {
        /** Interactive and cheap, so it shares frames with other queries. */
        SHARED,
        /** Interactive, in a round of its own, which ends as soon as no operand is missing. */
        TAG_CHECK,
        /** Interactive, in a round of its own, with the tiles in its result. */
        ITEMIZED,
        /** Like {@link #ITEMIZED}, for a job that others should not wait for. */
        WIDE,
        /** Like {@link #ITEMIZED}, but evaluated only when no interactive work waits. */
        BULK,
        /** Like {@link #BULK}, for a cheap job without a pin. In a large cluster it shares frames with others. */
        SHARED_BULK;

        /** Returns the mode of the same priority that has a round of its own. */
        public Mode toUnshared() {
            return ofOwnRound(getCostClass());
        }

        /** Returns the mode in which a job of {@code costClass} has a round of its own. */
        public static Mode ofOwnRound(CostClass costClass) {
            return switch (costClass) {
                case NARROW -> ITEMIZED;
                case WIDE -> WIDE;
                case BULK -> BULK;
            };
        }

        public CostClass getCostClass() {
            return isBulk() ? CostClass.BULK : this == WIDE ? CostClass.WIDE : CostClass.NARROW;
        }

        public boolean isBulk() {
            return this == BULK || this == SHARED_BULK;
        }
    }
}
