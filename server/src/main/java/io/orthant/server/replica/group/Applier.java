package io.orthant.server.replica.group;

import io.orthant.bitmap.rows.RowDemand;
import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.raft.Entry;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.limits.DeltaBudget;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.limits.RowLimit;
import io.orthant.server.replica.range.AppliedPosition;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.state.WriteSampler;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the committed entries of one range to its {@link RangeState}, and publishes the versions. Only the event loop may call it,
 * apart from the methods that lease a view.
 *
 * <p>The entries apply in <em>runs</em>, one run at a time. The range's state has one owner:
 *
 * <ul>
 *   <li>{@code LOOP}. The event loop may use the state. It applies the entries that edit no members, such as a split or a change of the
 *       configuration, and runs the tasks of {@link #runExclusively}. Committed entries of other kinds start a run on a worker.
 *   <li>{@code UPDATE_RUN}. An {@code APPLY} worker applies all waiting entries of ordinary updates. It takes turns with the counts through
 *       the {@link ApplyLock}, edits in place, and publishes the new version to the counts itself. A range that lags has longer runs,
 *       which cost less per pair.
 *   <li>{@code BULK_WORKER}. A {@code WRITE} worker applies long entries, such as an import or a save, or runs a task of {@link
 *       #runOnWorker}. The published version stays retained, so the worker copies what it edits, and counts go on with that version.
 *   <li>{@code LOADER}. After a start, a {@code BACKGROUND} worker reads the tags from the files. Until it ends, the state has a placeholder for
 *       them, no entry applies, and leases wait.
 * </ul>
 *
 * <p>A worker ends with a task on the event loop, which takes the state back, reports the results in log order, and then runs the
 * exclusive tasks that have waited. So {@link #getView} and {@link #getSummary} change only between the loop's own tasks, and may lag the
 * version that counts get. After {@link #close}, a worker still ends in this way, and the store is freed afterwards.
 */
public final class Applier {
    /**
     * How long a run waits for the running counts before it copies what it edits. New counts wait for both, so it is well above the time
     * that the passes of a saturated node take while they share the workers.
     */
    private static final long MAX_LOCK_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An edit of a list takes several times as long as one of a bitset, so tasks of equal size end far apart. */
    private static final int TASKS_PER_CORE = 3;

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

    private enum Owner {
        LOOP,
        UPDATE_RUN,
        BULK_WORKER,
        LOADER
    }

    private final Environment environment;
    private final DeltaBudget budget;
    private final ApplyQueue queue;
    private final Listener listener;
    private final Runnable retry;
    private final Queue<Runnable> exclusiveTasks = new ArrayDeque<>();
    private final ApplyLock lock;

    /** The tags of the saves whose evaluation has not ended. A worker adds to it. */
    private final Queue<String> deferredTags = new ConcurrentLinkedQueue<>();

    private RangeState state;
    private Owner owner = Owner.LOOP;
    private ReadView view;
    private RangeSummary summary;
    private long chargedBytes;
    private boolean isMemoryRetryScheduled;
    private boolean isApplyingBulk;
    private boolean isClosed;

    Applier(Environment environment, DeltaBudget budget, ApplyQueue queue, RangeState state, Listener listener) {
        this.environment = environment;
        this.budget = budget;
        this.queue = queue;
        this.listener = listener;
        this.state = state;
        retry = listener::onIdle;
        lock = new ApplyLock(state.createView());
        view = state.createView().withoutData();
        summary = RangeSummary.of(state.getStore());
        updateCharge(0);
    }

    /** Returns the applied version without its data. */
    public ReadView getView() {
        return view;
    }

    public RangeSummary getSummary() {
        return summary;
    }

    CompletableFuture<@Nullable ViewLease> leaseView(long leaderTerm) {
        return lock.leaseView(leaderTerm);
    }

    @Nullable
    ViewLease tryLeaseView() {
        return lock.tryLeaseView();
    }

    @Nullable
    AppliedPosition findPosition(long appliedIndex) {
        return lock.findPosition(appliedIndex);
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
        return owner != Owner.LOOP || isClosed ? null : state.getStore();
    }

    /** Runs {@code task} as soon as no worker has the state, and publishes what it changed. */
    public void runExclusively(Consumer<RangeState> task) {
        if (owner != Owner.LOOP) {
            exclusiveTasks.add(() -> runExclusively(task));
        } else {
            task.accept(state);
            // The task may have passed the state to a worker.
            if (owner == Owner.LOOP) {
                publishView();
            }
        }
    }

    /** Passes the state to a worker for {@code task} as soon as possible, then publishes it and runs {@code callback} on the loop. */
    public void runOnWorker(Consumer<RangeState> task, Runnable callback) {
        if (owner != Owner.LOOP) {
            exclusiveTasks.add(() -> runOnWorker(task, callback));
        } else {
            startBulkWorker(task, () -> {}, callback);
        }
    }

    /** Only a task of {@link #runExclusively} may call it. */
    public void replaceState(RangeState newState) {
        closeStore(state.getStore());
        state = newState;
        publishView();
    }

    /** Returns whether long entries are being applied, or wait for a worker. */
    boolean isApplyingBulk() {
        return isApplyingBulk;
    }

    public boolean isLoading() {
        return owner == Owner.LOADER;
    }

    /** Must be the first call. Replaces the state's placeholder with the tags of its files, and then runs {@code callback} on the loop. */
    void loadTags(Runnable callback) {
        owner = Owner.LOADER;
        lock.beginLoad();
        RangeImage image = state.createImage();
        SegmentSource source =
                (SegmentSource) Objects.requireNonNull(state.getStore().getSource());
        environment.workers().executeLoad(() -> {
            Runnable completion = readState(image, source);
            environment.loop().execute(() -> {
                finishWorker(completion);
                callback.run();
            });
        });
    }

    /** Runs on a worker, and returns what the loop must do afterwards. */
    private Runnable readState(RangeImage image, SegmentSource source) {
        try {
            RangeState loaded =
                    new RangeState(image, source.loadStore(environment.nativeHeap(), image.getStoreInterval()));
            return () -> replaceState(loaded);
        } catch (CorruptSegmentException e) {
            return () -> listener.onDamaged(e.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot load range " + image.descriptor().interval() + ": " + e.getMessage(), e);
        }
    }

    /** Starts the next run, unless one is in progress. {@link ApplyQueue#startWorkers} must follow. */
    void applyThrough(RaftLog log, long commitIndex) {
        long appliedIndex = view.appliedIndex();
        if (owner != Owner.LOOP || appliedIndex >= commitIndex) {
            return;
        }
        List<Entry> entries = EntryRuns.selectRun(log, appliedIndex, commitIndex);
        boolean isUpdateRun = RangeState.isUpdateEntry(entries.getFirst());
        long entryBytes = log.getBytesBetween(appliedIndex, appliedIndex + entries.size());
        boolean isLarge = isUpdateRun
                ? entries.stream().anyMatch(entry -> entry.payload().length > MemoryBudget.SMALL_ENTRY_BYTES)
                : entryBytes > MemoryBudget.SMALL_ENTRY_BYTES;
        // Such a run would finish the evaluation itself, while it holds the lock of the counts and a worker of all
        // ranges.
        if (isUpdateRun && !deferredTags.isEmpty() && EntryRuns.changesValues(entries, deferredTags)) {
            return;
        }
        if (!budget.admitsEntries(isLarge, retry) || (isLarge && mustWaitForMemory())) {
            return;
        }
        if (RowDemand.isNearLimit(summary.tiles())
                && mustWaitForRenumbering(RangeState.decodeCommand(entries.getFirst()))) {
            scheduleMemoryRetry();
        } else if (isUpdateRun) {
            updateCharge(budget.estimateGrowth(entryBytes));
            owner = Owner.UPDATE_RUN;
            queue.addJob(new UpdateRun(entries, entryBytes, chargedBytes + budget.getMaxEstimate()));
        } else if (isLarge) {
            applyLargeEntries(entries, entryBytes);
        } else {
            applySmallEntries(entries, commitIndex);
        }
    }

    /** Frees the store, and returns the replica's charge to the budget. */
    void close() {
        if (!isClosed) {
            isClosed = true;
            lock.close();
            updateCharge(0);
            Runnable task = () -> runExclusively(closed -> closeStore(closed.getStore()));
            // The completion of a worker that has met damage precedes the waiting tasks, which still need the store.
            if (exclusiveTasks.isEmpty()) {
                task.run();
            } else {
                exclusiveTasks.add(task);
            }
        }
    }

    /** Freeing the tags of a range takes milliseconds. */
    public void releaseOnWorker(RangeVersion version) {
        environment.workers().execute(Priority.WRITE, version::release);
    }

    private void applyLargeEntries(List<Entry> entries, long entryBytes) {
        if (!budget.isOversized(entryBytes)) {
            applyOnBulkWorker(entries, budget.estimateGrowth(entryBytes), () -> {});
        } else if (budget.tryStartOversizedRun(retry)) {
            applyOnBulkWorker(entries, budget.estimateGrowth(entryBytes), budget::finishOversizedRun);
        }
    }

    private void applySmallEntries(List<Entry> entries, long commitIndex) {
        List<@Nullable Command> commands = EntryRuns.decodeCommands(entries);
        if (commands.stream().noneMatch(RangeState::isExpensive)) {
            // A split affects the node, which must learn of it before it handles another replica.
            List<RangeState.Result> results = applyEntries(entries, commands, Long.MAX_VALUE);
            publishView();
            reportResults(results);
            if (view.appliedIndex() < commitIndex) {
                retry.run();
            }
        } else if (!mustWaitForMemory() && budget.admitsEntries(true, retry)) {
            applyOnBulkWorker(entries, estimateGrowth(commands), () -> {});
        }
    }

    /** A small batch may hold full chunks of IDs, and a save needs a bit for each row. */
    private long estimateGrowth(List<@Nullable Command> commands) {
        long pairCount = commands.stream().mapToLong(EntryRuns::countPairs).sum();
        return Math.min(
                pairCount * Long.BYTES + summary.tiles().getRowCount() / Byte.SIZE + MemoryBudget.SMALL_ENTRY_BYTES,
                budget.getMaxEstimate());
    }

    private void applyOnBulkWorker(List<Entry> entries, long estimatedGrowthBytes, Runnable cleanup) {
        updateCharge(estimatedGrowthBytes);
        isApplyingBulk = true;
        long maxDeltaBytes = chargedBytes;
        List<RangeState.Result> results = new ArrayList<>();
        startBulkWorker(
                _ -> {
                    results.addAll(applyEntries(entries, EntryRuns.decodeCommands(entries), maxDeltaBytes));
                    state.getStore().finishUpdates();
                },
                cleanup,
                () -> reportResults(results));
    }

    /** Runs {@code cleanup} on the loop afterwards, and {@code callback} only if {@code task} has met no damage. */
    private void startBulkWorker(Consumer<RangeState> task, Runnable cleanup, Runnable callback) {
        owner = Owner.BULK_WORKER;
        RangeVersion published = state.getStore().getVersion().retain();
        environment.workers().execute(Priority.WRITE, () -> {
            Runnable completion = runBulkTask(task, callback);
            environment
                    .loop()
                    .execute(() -> finishWorker(() -> {
                        cleanup.run();
                        completion.run();
                        releaseOnWorker(published);
                    }));
        });
    }

    /** Runs on a worker, and returns what the loop must do afterwards. */
    private Runnable runBulkTask(Consumer<RangeState> task, Runnable callback) {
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

    private void finishWorker(Runnable completion) {
        owner = Owner.LOOP;
        isApplyingBulk = false;
        completion.run();
        while (owner == Owner.LOOP && !exclusiveTasks.isEmpty()) {
            exclusiveTasks.remove().run();
        }
        listener.onIdle();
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
        return RowLimit.needsRenumberingBefore(state.getStore().getDictionary(), command);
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

    private void closeStore(RangeStore store) {
        RangeVersion version = store.getVersion().retain();
        store.close();
        releaseOnWorker(version);
    }

    private void updateCharge(long estimatedGrowthBytes) {
        long previousBytes = chargedBytes;
        chargedBytes = isClosed ? 0 : summary.unsavedBytes() + estimatedGrowthBytes;
        budget.changeCharge(chargedBytes - previousBytes);
    }

    /** Stops after the entry that takes the unsaved edits to {@code maxDeltaBytes}, and after a split, whose right half a later failure would leak. */
    private List<RangeState.Result> applyEntries(
            List<Entry> entries, List<@Nullable Command> commands, long maxDeltaBytes) {
        List<RangeState.Result> results = new ArrayList<>(commands.size());
        for (int offset = 0; offset < commands.size(); offset++) {
            announceTagSwitch(commands.get(offset));
            results.add(state.apply(entries.get(offset), commands.get(offset)));
            if (results.getLast() instanceof RangeState.Result.Deferred deferred) {
                startDeferredCount(deferred, EntryRuns.getSavedTag(commands.get(offset)));
            }
            if (state.getStore().getUnsavedBytes() >= maxDeltaBytes
                    || (offset + 1 < commands.size() && mustWaitForRenumbering(commands.get(offset + 1)))
                    || results.getLast() instanceof RangeState.Result.SplitOff) {
                break;
            }
        }
        return results;
    }

    /** Every replica evaluates the save at once, so that its switch need not. */
    private void startDeferredCount(RangeState.Result.Deferred deferred, String tag) {
        deferredTags.add(tag);
        environment.workers().getScheduler().getSharedAccount(Priority.BULK, 0).submitTask(() -> {
            boolean hasEnded = deferred.count().runSlice();
            if (hasEnded) {
                environment.loop().execute(() -> {
                    deferredTags.remove(tag);
                    deferred.completion().complete(deferred.count().getCount());
                    if (!isClosed) {
                        retry.run();
                    }
                });
            }
            return hasEnded;
        });
    }

    private void announceTagSwitch(@Nullable Command command) {
        if (command instanceof Command.ApplyWrite applyWrite
                && applyWrite.write().operation() instanceof Operation.ChangeTags(TagStep.Resolve resolve)
                && resolve.isCommitted()) {
            ReadView before = state.createView();
            TagChange change = before.tagVersions().findStaged(resolve.operationId());
            if (change != null) {
                listener.beforeTagSwitch(before, change);
            }
        }
    }

    private void publishView() {
        ReadView newView = state.createView();
        adoptView(newView, isClosed ? summary : RangeSummary.of(state.getStore()));
        lock.publishView(newView);
    }

    private void adoptView(ReadView newView, RangeSummary newSummary) {
        view = newView.withoutData();
        summary = newSummary;
        updateCharge(0);
    }

    private void reportResults(List<RangeState.Result> results) {
        long index = view.appliedIndex() - results.size();
        for (RangeState.Result result : results) {
            listener.onApplied(++index, result);
        }
    }

    /** Decodes its entries beside the counts, and then edits, on several workers if it is long. If it must wait for the lock, it enters the queue again. */
    private final class UpdateRun implements ApplyQueue.Job {
        private final List<Entry> entries;
        private final long entryBytes;
        private final long maxDeltaBytes;
        private final List<@Nullable Command> commands = new ArrayList<>();

        private final AtomicInteger unfinishedTaskCount = new AtomicInteger();
        private List<RangeState.Result> results = List.of();

        // Only the event loop uses these two.
        private EventLoop.@Nullable Timer waitTimer;
        private boolean hasEnded;

        UpdateRun(List<Entry> entries, long entryBytes, long maxDeltaBytes) {
            this.entries = entries;
            this.entryBytes = entryBytes;
            this.maxDeltaBytes = maxDeltaBytes;
        }

        @Override
        public long getByteCount() {
            return entryBytes;
        }

        @Override
        public @Nullable Runnable runOnWorker() {
            if (commands.isEmpty()) {
                commands.addAll(EntryRuns.decodeUpdateRun(entries));
                if (!lock.tryLockForRun(this::resumeRun)) {
                    return this::startWaitTimer;
                }
            }
            List<Runnable> tasks;
            try {
                results = applyEntries(entries, commands, maxDeltaBytes);
                tasks = state.getStore().createEditTasks(getMaxTaskCount());
            } catch (UnreadableTagException e) {
                return () -> failRun(e);
            }
            if (tasks.isEmpty()) {
                return publishResults();
            }
            unfinishedTaskCount.set(tasks.size());
            if (tasks.size() > 1) {
                tasks.stream().skip(1).forEach(task -> queue.addJob(new EditJob(task, entryBytes / tasks.size())));
                queue.startWorkers();
            }
            return runEditTask(tasks.getFirst());
        }

        private int getMaxTaskCount() {
            int coreCount = environment.workers().getParallelism();
            return coreCount == 1 ? 1 : TASKS_PER_CORE * coreCount;
        }

        private void resumeRun() {
            queue.addJob(this);
            queue.startWorkers();
        }

        private void startWaitTimer() {
            if (!hasEnded) {
                waitTimer = environment.loop().schedule(MAX_LOCK_WAIT_NANOS, () -> {
                    if (lock.stopWaiting()) {
                        environment
                                .metrics()
                                .counter("orthant.apply.lock.timeouts")
                                .increment();
                    }
                });
            }
        }

        /** The last task to end publishes the version. */
        private @Nullable Runnable runEditTask(Runnable task) {
            task.run();
            return unfinishedTaskCount.decrementAndGet() == 0 ? publishResults() : null;
        }

        private Runnable publishResults() {
            try {
                state.getStore().finishUpdates();
            } catch (UnreadableTagException e) {
                return () -> failRun(e);
            }
            ReadView newView = state.createView();
            lock.publishView(newView);
            RangeSummary newSummary = RangeSummary.of(state.getStore());
            return () -> finishRun(() -> {
                adoptView(newView, newSummary);
                reportResults(results);
            });
        }

        private void failRun(UnreadableTagException error) {
            finishRun(() -> listener.onDamaged(String.valueOf(error.getMessage())));
        }

        private void finishRun(Runnable completion) {
            hasEnded = true;
            if (waitTimer != null) {
                waitTimer.cancel();
            }
            finishWorker(completion);
        }

        private final class EditJob implements ApplyQueue.Job {
            private final Runnable task;
            private final long byteCount;

            EditJob(Runnable task, long byteCount) {
                this.task = task;
                // Less would let one worker take several tasks of the run.
                this.byteCount = Math.max(byteCount, ApplyQueue.BYTES_PER_WORKER);
            }

            @Override
            public long getByteCount() {
                return byteCount;
            }

            @Override
            public @Nullable Runnable runOnWorker() {
                return runEditTask(task);
            }
        }
    }
}
