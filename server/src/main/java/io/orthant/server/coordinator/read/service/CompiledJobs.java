package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.coordinator.read.repeats.CountHistory;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.tags.TagVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The jobs of a frame, compiled once for all ranges. Any thread may call it. */
final class CompiledJobs {
    /** A count that is evaluated together with those of other frames. */
    record Count(Plan plan, CountHistory history, JobCosts costs, int jobIndex, CompiledJob job) {
        boolean admitScan(RangeVersion version) {
            return costs.admitScan(jobIndex, job, version);
        }
    }

    private record CachedDigests(TagState state, List<OperationDigest> digests) {}

    private record FoundOperands(TagState state, boolean[] isFoundByOperand, boolean[] hasPassedByJob) {}

    private final List<CompiledJob> jobs = new ArrayList<>();
    private final List<Count> counts = new ArrayList<>();
    private final List<CompiledJob> repeatedJobs = new ArrayList<>();
    private final IdInterval bounds;
    private final JobCosts costs;
    private final int valueCount;

    private final int operandCount;
    private volatile @Nullable FoundOperands foundOperands;

    private final boolean readsStagedCopies;

    /** Ranges that have resolved the same operations have the same digests, so usually one range per frame looks names up. */
    private volatile @Nullable CachedDigests cachedDigests;

    /** The coordinator has validated the expressions. */
    CompiledJobs(
            List<Job> sourceJobs,
            IdInterval bounds,
            JobCosts costs,
            PlanCache cache,
            Function<String, CountHistory> historyFinder) {
        this.bounds = bounds;
        this.costs = costs;
        int totalValueCount = 0;
        int totalOperandCount = 0;
        for (Job job : sourceJobs) {
            List<CountHistory> histories = CompiledJob.sharesPass(job)
                    ? job.getExpressions().stream().map(historyFinder).toList()
                    : List.of();
            boolean isRepeated = job.pinId() == Job.NO_PIN
                    && job.limit() == null
                    && !histories.isEmpty()
                    && histories.stream().allMatch(CountHistory::isRepeated);
            CompiledJob compiled = isRepeated ? cache.compileRepeatedJob(job) : cache.compileJob(job);
            if (isRepeated) {
                repeatedJobs.add(compiled);
            }
            for (int index = 0; index < histories.size(); index++) {
                counts.add(new Count(compiled.plans().get(index), histories.get(index), costs, jobs.size(), compiled));
            }
            jobs.add(compiled);
            totalOperandCount += job.operandCount();
            totalValueCount += job.getValueCount();
        }
        readsStagedCopies =
                sourceJobs.stream().anyMatch(job -> !job.committedIds().isEmpty());
        valueCount = totalValueCount;
        operandCount = totalOperandCount;
    }

    List<Count> getCounts() {
        return counts;
    }

    /** Returns what the pin of the only job must keep, for the caller to release, or null if the range cannot be read. */
    @Nullable
    ReadView createPinnedView(ReadView leasedView) {
        CompiledJob compiled = jobs.getFirst();
        try (ViewLease staged =
                ViewLease.of(leasedView.withCommitted(compiled.job().committedIds(), compiled.getReadTags()))) {
            return staged.getView().withData(staged.getView().data().retainTags(compiled.getReadTags()));
        } catch (UnreadableTagException e) {
            return null;
        }
    }

    /**
     * Adds the other jobs to {@code task}; the values and missing operands of the result are complete only once {@code task} is. The results of
     * {@link #getCounts} are in {@code results} from {@code countOffset} on.
     */
    Evaluation startEvaluation(
            EvaluationTask task,
            ReadView view,
            IdInterval interval,
            long[] results,
            int countOffset,
            long costPerPlanNanos) {
        Map<List<Long>, ReadView> stagedViews = readsStagedCopies ? createStagedViews(task, view) : Map.of();
        long[] values = new long[valueCount];
        TagState state = TagState.of(view);
        FoundOperands found = getFoundOperands(state);
        OperandCheck operandCheck = new OperandCheck(found.isFoundByOperand);
        List<String> tagNames = List.of();
        int countIndex = countOffset;
        int valueIndex = 0;
        for (int jobIndex = 0; jobIndex < jobs.size(); jobIndex++) {
            CompiledJob compiled = jobs.get(jobIndex);
            RangeVersion version = getJobView(compiled, view, stagedViews).data();
            int planCount = compiled.plans().size();
            int offset = valueIndex;
            switch (compiled.job().computation()) {
                case Computation.Count _ -> {
                    if (CompiledJob.sharesPass(compiled.job())) {
                        System.arraycopy(results, countIndex, values, valueIndex, planCount);
                        countIndex += planCount;
                    } else if (costs.admitScan(jobIndex, compiled, version)) {
                        task.addStep(
                                Evaluator.startCounts(compiled.plans(), version, interval),
                                ownCounts -> System.arraycopy(ownCounts, 0, values, offset, planCount));
                    }
                }
                case Computation.Overlap _ -> {
                    if (costs.admitScan(jobIndex, compiled, version)) {
                        task.addStep(Evaluator.startOverlaps(compiled.plans(), version, interval), matrix -> {
                            for (int row = 0; row < planCount; row++) {
                                System.arraycopy(matrix[row], 0, values, offset + row * planCount, planCount);
                            }
                        });
                    }
                }
                case Computation.Aggregate aggregate -> {
                    if (costs.admitScan(jobIndex, compiled, version)) {
                        new ReportSteps(task, compiled.plans(), version, values, offset)
                                .addAggregate(aggregate, interval);
                    }
                }
                case Computation.Crosstab crosstab -> {
                    if (costs.admitScan(jobIndex, compiled, version)) {
                        new ReportSteps(task, compiled.plans(), version, values, offset)
                                .addCrosstab(crosstab, interval);
                    }
                }
                case Computation.ReadUser lookup ->
                    tagNames = new ReportSteps(task, compiled.plans(), version, values, offset).addLookup(lookup);
                case Computation.Explain explain ->
                    tagNames = new ReportSteps(task, compiled.plans(), version, values, offset)
                            .addExplanation(explain, compiled.operands());
                case Computation.SuggestTags(String tag) -> tagNames = NearMatches.findInVersion(tag, version);
                case Computation.MeasureSave _ ->
                    SaveCost.estimateHeapBytes(
                            task,
                            compiled.plans().getFirst(),
                            version,
                            interval,
                            byteCount -> values[offset] += byteCount);
                case Computation.ReadFence _ -> {
                    long[] fence = view.attributes().fence().toValues();
                    System.arraycopy(fence, 0, values, valueIndex, fence.length);
                }
                case Computation.ReadIdleTimes page -> tagNames = readIdleTimes(page, view, values, offset);
                case Computation.ReadCatalog(long knownVersion, boolean includesCatalog) -> {
                    boolean isNewer = view.catalog().getVersion() > knownVersion;
                    values[offset + Computation.ReadCatalog.IS_NEWER_INDEX] = isNewer ? 1 : 0;
                    values[offset + Computation.ReadCatalog.VERSION_INDEX] =
                            view.catalog().getVersion();
                    if (isNewer && includesCatalog) {
                        tagNames = List.of(view.catalog().encode());
                    }
                }
                case Computation.ReadStreams(List<String> prefixes, String fromStream, long maxBytes) ->
                    tagNames = view.streams()
                            .readPage(prefixes, fromStream, maxBytes, interval)
                            .encode();
                case Computation.CheckTags _ -> {}
            }
            valueIndex += compiled.job().getValueCount();
            if (found.hasPassedByJob[jobIndex]) {
                operandCheck.skipOperands(compiled.job().operandCount());
            } else {
                found.hasPassedByJob[jobIndex] = operandCheck.addJob(compiled, version);
            }
        }
        operandCheck.searchMatches(task);
        return new Evaluation(
                view.descriptor(),
                interval,
                view.appliedIndex(),
                view.leaderTerm(),
                values,
                operandCheck.createMissingWords(),
                tagNames,
                computeDigests(view, state, stagedViews),
                costPerPlanNanos * counts.size(),
                state.restoreVersion());
    }

    /** Lets the repeats of the jobs skip their checks. No evaluation may be running. */
    void finishJobs() {
        FoundOperands found = foundOperands;
        if (found != null && !readsStagedCopies) {
            int operandIndex = 0;
            for (int jobIndex = 0; jobIndex < jobs.size(); jobIndex++) {
                int endIndex = operandIndex + jobs.get(jobIndex).job().operandCount();
                while (operandIndex < endIndex && found.isFoundByOperand[operandIndex]) {
                    operandIndex++;
                }
                if (operandIndex == endIndex) {
                    jobs.get(jobIndex).recordPassedCheck(found.state, bounds);
                }
                operandIndex = endIndex;
            }
        }
        repeatedJobs.forEach(CompiledJob::releaseOperands);
    }

    /** Ranges with an equal state skip the lookups that have succeeded. Workers race on the arrays, which costs at most a lookup. */
    private FoundOperands getFoundOperands(TagState state) {
        FoundOperands found = foundOperands;
        if (found == null || readsStagedCopies || !found.state.equals(state)) {
            found = new FoundOperands(state, new boolean[operandCount], new boolean[jobs.size()]);
            for (int index = 0; !readsStagedCopies && index < jobs.size(); index++) {
                found.hasPassedByJob[index] = jobs.get(index).hasPassedCheck(state, bounds);
            }
            foundOperands = found;
        }
        return found;
    }

    private static List<String> readIdleTimes(
            Computation.ReadIdleTimes page, ReadView view, long[] values, int offset) {
        List<TagKey> keys = view.data()
                .streamTags(page.prefix(), page.fromTag())
                .limit(page.getValueCount())
                .toList();
        long openSeconds = (view.clockMillis() - view.attributes().openingClockMillis()) / 1000;
        for (int index = 0; index < keys.size(); index++) {
            values[offset + index] =
                    Math.min(openSeconds, view.data().getIdleSeconds(keys.get(index), view.clockMillis()));
        }
        return keys.stream().map(TagKey::toString).toList();
    }

    /** Returns one view for each distinct list of committed IDs, since creating one copies the staged tags. */
    private Map<List<Long>, ReadView> createStagedViews(EvaluationTask task, ReadView view) {
        Map<List<Long>, ReadView> stagedViews = new HashMap<>();
        task.addCleanup(
                () -> stagedViews.values().forEach(staged -> staged.data().release()));
        for (CompiledJob compiled : jobs) {
            stagedViews.computeIfAbsent(
                    compiled.job().committedIds(),
                    committedIds -> view.withCommitted(committedIds, uniteReadTags(committedIds)));
        }
        return stagedViews;
    }

    private TagSet uniteReadTags(List<Long> committedIds) {
        return committedIds.isEmpty()
                ? TagSet.EMPTY
                : TagSet.unite(jobs.stream()
                        .filter(compiled -> compiled.job().committedIds().equals(committedIds))
                        .map(CompiledJob::getReadTags)
                        .toList());
    }

    private static ReadView getJobView(CompiledJob compiled, ReadView view, Map<List<Long>, ReadView> stagedViews) {
        return stagedViews.getOrDefault(compiled.job().committedIds(), view);
    }

    private List<OperationDigest> computeDigests(ReadView view, TagState state, Map<List<Long>, ReadView> stagedViews) {
        TagVersions versions = view.tagVersions();
        CachedDigests cached = cachedDigests;
        if (!readsStagedCopies && cached != null && cached.state.equals(state)) {
            return cached.digests;
        }
        if (!readsStagedCopies && versions.isEmpty()) {
            return List.of(new OperationDigest(versions.completedId(), versions.forgottenId(), List.of()));
        }
        List<OperationDigest> digests = jobs.stream()
                .map(compiled -> readsStagedCopies
                        ? DigestBuilder.computeDigest(
                                compiled,
                                getJobView(compiled, view, stagedViews).tagVersions(),
                                versions)
                        : compiled.getDigest(state, versions))
                .toList();
        if (digests.stream().allMatch(digests.getFirst()::equals)) {
            digests = List.of(digests.getFirst());
        }
        cachedDigests = new CachedDigests(state, digests);
        return digests;
    }
}
