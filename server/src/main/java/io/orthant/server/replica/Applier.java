package io.orthant.server.replica;

import io.orthant.raft.Entry;
import io.orthant.raft.RaftLog;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries to a {@link RangeState} and publishes its versions. Small entries apply on the event loop,
 * which saves two thread hand-offs per write; for others the state is lent to a worker.
 */
final class Applier {
    /** About 3,000 scattered pairs, or under a millisecond on the loop. */
    static final int SMALL_ENTRY_BYTES = 64 << 10;
    /** A version is published at least this often during a catch-up. */
    private static final int MAX_RUN_BYTES = 4 << 20;

    interface Listener {
        /** Called in log order, when {@link #getView} already includes the entry. */
        void onApplied(long index, RangeState.Result result);

        /** The state is back from a worker, or memory has been released. */
        void onIdle();
    }

    private final Environment environment;
    private final DeltaBudget budget;
    private final Listener listener;
    private final Runnable retry;
    private final Queue<Runnable> exclusiveTasks = new ArrayDeque<>();
    private RangeState state;
    private ReadView view;
    private long deltaBytes;

    private long fileBytes;
    private long chargedBytes;
    private boolean isLent;
    private boolean isClosed;

    Applier(Environment environment, DeltaBudget budget, RangeState state, Listener listener) {
        this.environment = environment;
        this.budget = budget;
        this.listener = listener;
        this.state = state;
        retry = listener::onIdle;
        view = state.createView();
        updateCharge(0);
    }

    ReadView getView() {
        return view;
    }

    long getDeltaBytes() {
        if (!isLent) {
            deltaBytes = state.getStore().getDeltaBytes();
        }
        return deltaBytes;
    }

    long getFileBytes() {
        if (!isLent) {
            fileBytes = state.getStore().getStoredBytes() - getDeltaBytes();
        }
        return fileBytes;
    }

    long getProducerBytes() {
        return state.getProducers().getByteCount();
    }

    /** Returns null if the range remembers the producer, or else the refusal of a node that admits no new one. */
    @Nullable
    Outcome checkKnownProducer(String producerId) {
        if (isLent) {
            return Outcome.BUSY;
        }
        return state.getProducers().hasProducer(producerId) ? null : Outcome.PRODUCER_LIMIT;
    }

    WriteSampler getWriteSampler() {
        return state.getWriteSampler();
    }

    boolean needsCompaction() {
        return !isLent && state.getStore().needsCompaction();
    }

    /** Runs {@code task} as soon as no worker has the state, and publishes what it changed. */
    void runExclusively(Consumer<RangeState> task) {
        if (isLent) {
            exclusiveTasks.add(() -> runExclusively(task));
        } else {
            task.accept(state);
            view = state.createView();
            updateCharge(0);
        }
    }

    /** Only a task of {@link #runExclusively} may call it. */
    void replaceState(RangeState newState) {
        state = newState;
        view = state.createView();
    }

    void applyThrough(RaftLog log, long commitIndex) {
        boolean isLarge =
                log.getBytesBetween(Math.min(view.appliedIndex(), commitIndex), commitIndex) > SMALL_ENTRY_BYTES;
        if (isLent || view.appliedIndex() >= commitIndex || !budget.admitsEntries(isLarge, retry)) {
            return;
        }
        List<Entry> entries = log.getEntries(view.appliedIndex() + 1, commitIndex, MAX_RUN_BYTES);
        if (isLarge) {
            long entryBytes = log.getBytesBetween(view.appliedIndex(), view.appliedIndex() + entries.size());
            applyOnWorker(entries, budget.estimateGrowth(entryBytes));
            return;
        }
        List<@Nullable Command> commands = decodeCommands(entries);
        if (commands.stream().noneMatch(RangeState::isExpensive)) {
            publish(applyEntries(entries, commands, chargedBytes + budget.getMaxEstimate()));
            if (view.appliedIndex() < commitIndex) {
                retry.run();
            }
        } else if (budget.admitsEntries(true, retry)) {
            applyOnWorker(entries, budget.getMaxEstimate());
        }
    }

    /** Returns the replica's charge to the budget. */
    void close() {
        isClosed = true;
        updateCharge(0);
    }

    private void updateCharge(long estimatedGrowthBytes) {
        long previousBytes = chargedBytes;
        chargedBytes = isClosed ? 0 : getDeltaBytes() + estimatedGrowthBytes;
        budget.changeCharge(chargedBytes - previousBytes);
    }

    private void applyOnWorker(List<Entry> entries, long estimatedGrowthBytes) {
        updateCharge(estimatedGrowthBytes);
        long maxDeltaBytes = chargedBytes;
        isLent = true;
        environment.workers().execute(Priority.WRITE, () -> {
            List<RangeState.Result> results = applyEntries(entries, decodeCommands(entries), maxDeltaBytes);
            environment.loop().execute(() -> {
                isLent = false;
                publish(results);
                while (!exclusiveTasks.isEmpty()) {
                    exclusiveTasks.remove().run();
                }
                listener.onIdle();
            });
        });
    }

    private static List<@Nullable Command> decodeCommands(List<Entry> entries) {
        List<@Nullable Command> commands = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            commands.add(RangeState.decodeCommand(entry));
        }
        return commands;
    }

    /** Stops after the entry that takes the delta to {@code maxDeltaBytes}. */
    private List<RangeState.Result> applyEntries(
            List<Entry> entries, List<@Nullable Command> commands, long maxDeltaBytes) {
        List<RangeState.Result> results = new ArrayList<>(entries.size());
        for (int offset = 0; offset < entries.size(); offset++) {
            results.add(state.apply(entries.get(offset), commands.get(offset)));
            if (state.getStore().getDeltaBytes() >= maxDeltaBytes) {
                break;
            }
        }
        return results;
    }

    private void publish(List<RangeState.Result> results) {
        long index = view.appliedIndex();
        view = state.createView();
        updateCharge(0);
        for (RangeState.Result result : results) {
            listener.onApplied(++index, result);
        }
    }
}
