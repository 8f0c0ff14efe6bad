package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.memory.MemoryAccount;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An evaluation that runs in slices of about 1 ms of estimated work. Any thread may run the next slice, one at a time. The
 * caller keeps the version retained until the evaluation has finished or is closed.
 */
public final class SlicedEvaluation<T> implements AutoCloseable {
    private final Function<Workspace, Operation> starter;
    private final Supplier<T> resultSupplier;
    private Operation operation = Operation.FINISHED;
    private @Nullable Workspace workspace;
    private @Nullable T result;
    private MemoryAccount account = MemoryAccount.UNLIMITED;
    private long costNanos;
    private boolean isClosed;

    SlicedEvaluation(Function<Workspace, Operation> starter, Supplier<T> resultSupplier) {
        this.starter = starter;
        this.resultSupplier = resultSupplier;
    }

    /** Must precede the first slice. A slice throws if {@code account} refuses memory. */
    public SlicedEvaluation<T> chargeTo(MemoryAccount account) {
        this.account = account;
        return this;
    }

    /** Returns whether the evaluation has finished. It closes itself when it finishes or throws. */
    public boolean runSlice() {
        return runSlice(Costs.SLICE);
    }

    boolean runSlice(long sliceCost) {
        if (isClosed) {
            throw new IllegalStateException("the evaluation is closed");
        }
        boolean isPaused = false;
        try {
            if (workspace == null) {
                workspace = Workspace.acquire(account);
                operation = starter.apply(workspace);
            }
            while (!isPaused && operation.advance()) {
                isPaused = workspace.cost - costNanos >= sliceCost;
            }
            costNanos = workspace.cost;
            result = isPaused ? null : resultSupplier.get();
            return !isPaused;
        } finally {
            if (!isPaused) {
                close();
            }
        }
    }

    /** Runs the remaining slices on the calling thread. */
    public T finish() {
        if (result == null) {
            runSlice(Long.MAX_VALUE);
        }
        return getResult();
    }

    public T getResult() {
        if (result == null) {
            throw new IllegalStateException("the evaluation has not finished");
        }
        return result;
    }

    /** Returns an estimate of the CPU time so far, which depends only on the query and the data. */
    public long getCostNanos() {
        return costNanos;
    }

    @Override
    public void close() {
        isClosed = true;
        operation = Operation.FINISHED;
        if (workspace != null) {
            workspace.release();
            workspace = null;
        }
    }
}
