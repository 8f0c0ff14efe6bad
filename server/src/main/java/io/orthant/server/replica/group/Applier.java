package io.orthant.server.replica.group;

import io.orthant.bitmap.rows.RowDemand;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.raft.Entry;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.limits.DeltaBudget;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.limits.RowLimit;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.state.WriteSampler;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries to a {@link RangeState} and publishes its versions. Small entries apply in place, between
 * counts, within one task of the event loop; for others the state is lent to a worker. A worker copies what it edits, so counts go on with the version before.
 */
public final class Applier {
    /** A backlog of entries of this mean size still applies in place. Copying would make it grow. */
    private static final int BACKLOG_ENTRY_BYTES = 8 << 10;

    private static final int MAX_BACKLOG_BYTES = 256 << 10;

    /** A version is published at least this often during a catch-up. */
    private static final int MAX_RUN_BYTES = 4 << 20;

    /**
     * How long small entries wait for running counts before they copy what they edit. A follower that waited longer would
     * evaluate versions that rule F refuses.
     */
    private static final long MAX_LEASE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MEMORY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    interface Listener {
        /** Called in log order, when {@link #getView} already includes the entry. */
        void onApplied(long index, RangeState.Result result);

        /** Runs on a worker. {@code view} is readable only until this method returns. */
        void beforeTagSwitch(ReadView view, TagChange change);

        /** The state is back from a worker, or memory has been released. */
        void onIdle();

        /** An entry needed a damaged file and is half applied, so the replica must close. */
        void onDamaged(String reason);
    }

    private final Environment environment;
    private final DeltaBudget budget;
    private final Listener listener;
    private final Runnable retry;
    private final Queue<Runnable> exclusiveTasks = new ArrayDeque<>();
    private final Runnable leaseListener;
    private final ViewPublisher views;
    private RangeState state;
    private EventLoop.@Nullable Timer leaseTimer;
    private boolean isLeaseWaitOver;
    private boolean isMemoryRetryScheduled;

    /** The last committed entry that is known to be expensive. All ranges may wait with one, and retry each time that one of them ends. */
    private long expensiveIndex;

    private long deltaBytes;
    private long fileBytes;
    private long growthBytes;
    private long minStoredBytes;
    private long chargedBytes;
    private boolean isLent;
    private boolean hasOversizedRun;
    private boolean isClosed;

    Applier(Environment environment, DeltaBudget budget, RangeState state, Listener listener) {
        this.environment = environment;
        this.budget = budget;
        this.listener = listener;
        this.state = state;
        retry = listener::onIdle;
        leaseListener = () -> environment.loop().execute(retry);
        views = new ViewPublisher(state.createView());
        updateCharge(0);
    }

    public ReadView getView() {
        return views.getView();
    }

    /** Any thread may call it. */
    @Nullable
    ViewLease leaseView(long leaderTerm) {
        return views.leaseView(leaderTerm);
    }

    public long getDeltaBytes() {
        if (!isLent) {
            deltaBytes = state.getStore().getUnsavedBytes();
        }
        return deltaBytes;
    }

    long getFileBytes() {
        if (!isLent) {
            RangeStore store = state.getStore();
            fileBytes = (long)
                    (store.getVisibleShare() * (double) SegmentSource.countBytes(SegmentSource.listFiles(store)));
        }
        return fileBytes;
    }

    long getMinStoredBytes() {
        if (!isLent && !isClosed) {
            minStoredBytes =
                    RowLimit.computeMinStoredBytes(state.getStore().getVersion().getDictionary());
        }
        return minStoredBytes;
    }

    long getGrowthBytes() {
        if (!isLent) {
            growthBytes = state.getStore().estimateUnsavedGrowth();
        }
        return growthBytes;
    }

    /** A worker may be changing the table, so the caller may only read its sizes and look up producers. */
    public ProducerTable getProducers() {
        return state.getProducers();
    }

    WriteSampler getWriteSampler() {
        return state.getWriteSampler();
    }

    /** Returns the store for reading, or null while a worker has it. */
    public @Nullable RangeStore findIdleStore() {
        return isLent || isClosed ? null : state.getStore();
    }

    /** Runs {@code task} as soon as no worker has the state, and publishes what it changed. */
    public void runExclusively(Consumer<RangeState> task) {
        if (isLent) {
            exclusiveTasks.add(() -> runExclusively(task));
        } else {
            task.accept(state);
            // The task may have lent the state to a worker.
            if (!isLent) {
                publishView();
            }
        }
    }

    /** Lends the state to a worker for {@code task} as soon as possible, then publishes it and runs {@code callback} on the loop. */
    public void runOnWorker(Consumer<RangeState> task, Runnable callback) {
        if (isLent) {
            exclusiveTasks.add(() -> runOnWorker(task, callback));
            return;
        }
        isLent = true;
        RangeVersion published = getView().data().retain();
        environment.workers().execute(Priority.WRITE, () -> {
            Runnable completion = runTask(task, callback);
            environment.loop().execute(() -> {
                isLent = false;
                if (hasOversizedRun) {
                    hasOversizedRun = false;
                    budget.finishOversizedRun();
                }
                completion.run();
                releaseOnWorker(published);
                runExclusiveTasks();
                listener.onIdle();
            });
        });
    }

    /** Only a task of {@link #runExclusively} may call it. */
    public void replaceState(RangeState newState) {
        closeStore(state.getStore());
        state = newState;
        publishView();
    }

    /** The caller must run the jobs of {@code runner} in the same task. */
    void applyThrough(RaftLog log, long commitIndex, UpdateRunner runner) {
        ReadView view = getView();
        long maxSmallBytes = Math.clamp(
                (commitIndex - view.appliedIndex()) * BACKLOG_ENTRY_BYTES,
                MemoryBudget.SMALL_ENTRY_BYTES,
                MAX_BACKLOG_BYTES);
        boolean isLarge = log.getBytesBetween(Math.min(view.appliedIndex(), commitIndex), commitIndex) > maxSmallBytes;
        if (isLent || view.appliedIndex() >= commitIndex || !budget.admitsEntries(isLarge, retry)) {
            return;
        }
        if (isLarge && mustWaitForMemory()) {
            return;
        }
        if (!isLarge && runner.isFull()) {
            retry.run();
            return;
        }
        List<Entry> entries = log.getEntries(view.appliedIndex() + 1, commitIndex, MAX_RUN_BYTES);
        if (RowDemand.isNearLimit(view.data().getDictionary())
                && mustWaitForRenumbering(RangeState.decodeCommand(entries.getFirst()))) {
            scheduleMemoryRetry();
            return;
        }
        long entryBytes = log.getBytesBetween(view.appliedIndex(), view.appliedIndex() + entries.size());
        if (isLarge) {
            if (budget.isOversized(entryBytes)) {
                if (!budget.tryStartOversizedRun(retry)) {
                    return;
                }
                hasOversizedRun = true;
            }
            applyOnWorker(entries, budget.estimateGrowth(entryBytes));
            return;
        }
        List<@Nullable Command> commands = expensiveIndex > view.appliedIndex() ? List.of() : decodeCommands(entries);
        for (int offset = 0; offset < commands.size(); offset++) {
            if (RangeState.isExpensive(commands.get(offset))) {
                expensiveIndex = view.appliedIndex() + 1 + offset;
            }
        }
        if (expensiveIndex > view.appliedIndex()) {
            if (!mustWaitForMemory() && budget.admitsEntries(true, retry)) {
                applyOnWorker(entries, budget.getMaxEstimate());
            }
            return;
        }
        long maxDeltaBytes = chargedBytes + budget.getMaxEstimate();
        List<RangeState.Result> results = new ArrayList<>(entries.size());
        Runnable edit = () -> {
            if (isLeaseWaitOver || !views.isLeased(leaseListener)) {
                results.addAll(applyEntries(entries, commands, maxDeltaBytes));
                views.publishView(state.createView());
            }
        };
        updateCharge(budget.estimateGrowth(entryBytes));
        isLent = true;
        // Other commands, such as a split, affect the node, which must learn of them before it handles another replica.
        if (commands.stream().allMatch(RangeState::isUpdate)) {
            runner.addJob(entryBytes, edit, () -> finishInPlaceEdit(results, commitIndex));
        } else {
            edit.run();
            finishInPlaceEdit(results, commitIndex);
        }
    }

    /** Frees the store, and returns the replica's charge to the budget. */
    void close() {
        if (!isClosed) {
            isClosed = true;
            views.close();
            updateCharge(0);
            runExclusively(closed -> closeStore(closed.getStore()));
        }
    }

    /**
     * Bulk entries create tags that only a checkpoint makes evictable. Far above the budget, they wait for the one that the
     * {@code Evictor} requests (I8).
     */
    private boolean mustWaitForMemory() {
        if (!environment.nativeHeap().isExhausted() || !state.getStore().hasUnevictableTags()) {
            return false;
        }
        scheduleMemoryRetry();
        return true;
    }

    private boolean mustWaitForRenumbering(@Nullable Command command) {
        return RowLimit.needsRenumberingBefore(state.getStore().getVersion().getDictionary(), command);
    }

    private void scheduleMemoryRetry() {
        if (!isMemoryRetryScheduled) {
            isMemoryRetryScheduled = true;
            environment.loop().schedule(MEMORY_RETRY_NANOS, () -> {
                isMemoryRetryScheduled = false;
                retry.run();
            });
        }
    }

    /** {@code results} is empty if a count held the version. */
    private void finishInPlaceEdit(List<RangeState.Result> results, long commitIndex) {
        isLent = false;
        if (results.isEmpty()) {
            updateCharge(0);
            startLeaseWait();
        } else {
            recordPublication();
            reportResults(results);
            if (getView().appliedIndex() < commitIndex) {
                retry.run();
            }
        }
        runExclusiveTasks();
    }

    private void startLeaseWait() {
        if (leaseTimer == null) {
            leaseTimer = environment.loop().schedule(MAX_LEASE_WAIT_NANOS, () -> {
                isLeaseWaitOver = true;
                retry.run();
            });
        }
    }

    private void runExclusiveTasks() {
        while (!isLent && !exclusiveTasks.isEmpty()) {
            exclusiveTasks.remove().run();
        }
    }

    /** Runs on a worker, and returns what the loop must do afterwards. */
    private Runnable runTask(Consumer<RangeState> task, Runnable callback) {
        try {
            task.accept(state);
        } catch (UnreadableTagException e) {
            return () -> listener.onDamaged(String.valueOf(e.getMessage()));
        }
        return () -> {
            publishView();
            callback.run();
        };
    }

    private void closeStore(RangeStore store) {
        RangeVersion version = store.getVersion().retain();
        store.close();
        releaseOnWorker(version);
    }

    /** Freeing the tags of a range takes milliseconds. */
    public void releaseOnWorker(RangeVersion version) {
        environment.workers().execute(Priority.WRITE, version::release);
    }

    private void updateCharge(long estimatedGrowthBytes) {
        long previousBytes = chargedBytes;
        chargedBytes = isClosed ? 0 : getDeltaBytes() + estimatedGrowthBytes;
        budget.changeCharge(chargedBytes - previousBytes);
    }

    private void applyOnWorker(List<Entry> entries, long estimatedGrowthBytes) {
        updateCharge(estimatedGrowthBytes);
        long maxDeltaBytes = chargedBytes;
        List<RangeState.Result> results = new ArrayList<>();
        runOnWorker(
                _ -> results.addAll(applyEntries(entries, decodeCommands(entries), maxDeltaBytes)),
                () -> reportResults(results));
    }

    private static List<@Nullable Command> decodeCommands(List<Entry> entries) {
        List<@Nullable Command> commands = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            commands.add(RangeState.decodeCommand(entry));
        }
        return commands;
    }

    /** Stops after the entry that takes the unsaved edits to {@code maxDeltaBytes}, and after a split, whose right half a later failure would leak. */
    private List<RangeState.Result> applyEntries(
            List<Entry> entries, List<@Nullable Command> commands, long maxDeltaBytes) {
        List<RangeState.Result> results = new ArrayList<>(entries.size());
        for (int offset = 0; offset < entries.size(); offset++) {
            announceTagSwitch(commands.get(offset));
            results.add(state.apply(entries.get(offset), commands.get(offset)));
            if (state.getStore().getUnsavedBytes() >= maxDeltaBytes
                    || (offset + 1 < entries.size() && mustWaitForRenumbering(commands.get(offset + 1)))
                    || results.getLast() instanceof RangeState.Result.SplitOff) {
                break;
            }
        }
        return results;
    }

    private void announceTagSwitch(@Nullable Command command) {
        if (command instanceof Command.ApplyWrite applyWrite
                && applyWrite.write().operation() instanceof Operation.ChangeTags(TagStep.Resolve resolve)
                && resolve.isCommitted()) {
            ReadView view = state.createView();
            TagChange change = view.tagVersions().findStaged(resolve.operationId());
            if (change != null) {
                listener.beforeTagSwitch(view, change);
            }
        }
    }

    private void publishView() {
        views.publishView(state.createView());
        recordPublication();
    }

    private void recordPublication() {
        if (leaseTimer != null) {
            leaseTimer.cancel();
            leaseTimer = null;
            isLeaseWaitOver = false;
        }
        updateCharge(0);
    }

    private void reportResults(List<RangeState.Result> results) {
        long index = getView().appliedIndex() - results.size();
        for (RangeState.Result result : results) {
            listener.onApplied(++index, result);
        }
    }
}
