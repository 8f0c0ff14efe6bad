package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.CountOptions;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.StoredSets;
import io.orthant.server.coordinator.read.repeats.RangeCounts;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The counts of some frames on one version of one range. A repeated count is computed from the edits since its last result, if that
 * is cheaper than a scan. The others share one scan, except those that are deferred, whose result is 0.
 */
final class CountPass {
    private final EvaluationTask task;
    private final List<CompiledJobs.Count> counts;
    private final ReadView view;
    private final IdInterval interval;
    private final @Nullable RangeCounts repeats;
    private final WorkerLoad load;
    private final StoredSets storedSets;
    private final long[] results;
    private final int[] scannedIndexes;
    private final List<Plan> scannedPlans = new ArrayList<>();
    private int nextIndex;
    private int maintainedCount;

    /** @param repeats null if the results must not be stored */
    CountPass(
            EvaluationTask task,
            CountServices services,
            List<CompiledJobs.Count> counts,
            ReadView view,
            IdInterval interval,
            @Nullable RangeCounts repeats) {
        this.task = task;
        this.counts = counts;
        this.view = view;
        this.interval = interval;
        this.repeats = repeats;
        load = services.load();
        storedSets = services.storedSets();
        results = new long[counts.size()];
        scannedIndexes = new int[counts.size()];
    }

    /** Adds the pass to the task. {@code resultConsumer} runs in its last slice. */
    void start(Consumer<long[]> resultConsumer) {
        long endNanos = load.getNanoTime() + Scheduler.SLICE_NANOS;
        while (nextIndex < counts.size()) {
            if (maintainCount(nextIndex++) && load.getNanoTime() - endNanos > 0) {
                task.addStep(() -> start(resultConsumer));
                return;
            }
        }
        if (scannedPlans.isEmpty()) {
            finish(new long[0], resultConsumer);
        } else {
            task.addStep(
                    Evaluator.startCounts(scannedPlans, view.data(), interval, new CountOptions(0, 1, storedSets)),
                    scanned -> finish(scanned, resultConsumer));
        }
    }

    /** Returns whether the count has its result. If not, it joins the scan or is deferred. */
    private boolean maintainCount(int index) {
        CompiledJobs.Count count = counts.get(index);
        count.job().resolveNames(view.data().getTagDictionary());
        OptionalLong result = repeats == null
                ? OptionalLong.empty()
                : repeats.computeCount(count.history(), count.plan(), storedSets, task.getMemory());
        if (result.isPresent()) {
            results[index] = result.getAsLong();
            maintainedCount++;
        } else if (count.admitScan(view.data())) {
            scannedIndexes[scannedPlans.size()] = index;
            scannedPlans.add(count.plan());
        }
        return result.isPresent();
    }

    private void finish(long[] scanned, Consumer<long[]> resultConsumer) {
        for (int position = 0; position < scanned.length; position++) {
            results[scannedIndexes[position]] = scanned[position];
            if (repeats != null) {
                repeats.storeCount(counts.get(scannedIndexes[position]).history(), scanned[position]);
            }
        }
        if (repeats != null) {
            repeats.shareCounts();
        }
        load.recordMaintainedCounts(maintainedCount);
        resultConsumer.accept(results);
    }
}
