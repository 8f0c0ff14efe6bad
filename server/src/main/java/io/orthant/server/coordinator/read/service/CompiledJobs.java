package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.replica.ReadView;
import io.orthant.server.replica.RestoreFence;
import io.orthant.server.replica.tags.TagVersions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The jobs of a frame, compiled once for all ranges. Any thread may call it. */
final class CompiledJobs {
    private record CachedDigests(TagVersions versions, List<OperationDigest> digests) {}

    private final List<CompiledJob> jobs = new ArrayList<>();
    private final List<Plan> countPlans = new ArrayList<>();
    private final int valueCount;

    /**
     * An operand that one range of the frame knows is not looked up in the others; if that evaluation is not accepted, a
     * {@code CHECK_TAGS} job follows. Workers race on this array, which costs at most a lookup.
     */
    private final boolean[] isFoundByOperand;

    private final boolean readsStagedCopies;

    /** Ranges that have resolved the same operations have the same digests, so usually one range per frame looks names up. */
    private volatile @Nullable CachedDigests cachedDigests;

    /** The coordinator has validated the expressions. */
    CompiledJobs(List<Job> sourceJobs, PlanCache cache) {
        int totalValueCount = 0;
        int operandCount = 0;
        for (Job job : sourceJobs) {
            CompiledJob compiled = cache.compileJob(job);
            if (compiled.sharesPass()) {
                countPlans.addAll(compiled.plans());
            }
            jobs.add(compiled);
            operandCount += job.operandCount();
            totalValueCount += job.getValueCount();
        }
        readsStagedCopies =
                sourceJobs.stream().anyMatch(job -> !job.committedIds().isEmpty());
        valueCount = totalValueCount;
        isFoundByOperand = new boolean[operandCount];
    }

    /** Returns the plans of the counts that the caller evaluates together with those of other frames. */
    List<Plan> getCountPlans() {
        return countPlans;
    }

    /** Evaluates the other jobs; the results of the count plans are in {@code counts} from {@code countOffset} on. */
    Evaluation createEvaluation(
            ReadView view, IdInterval interval, long[] counts, int countOffset, long costPerPlanNanos) {
        Map<List<Long>, ReadView> stagedViews = createStagedViews(view);
        long[] values = new long[valueCount];
        BitSet missingOperands = new BitSet();
        List<String> tagNames = List.of();
        int countIndex = countOffset;
        int valueIndex = 0;
        int operandIndex = 0;
        for (CompiledJob compiled : jobs) {
            RangeVersion version = getJobView(compiled, view, stagedViews).data();
            int planCount = compiled.plans().size();
            switch (compiled.job().kind()) {
                case COUNT -> {
                    if (compiled.sharesPass()) {
                        System.arraycopy(counts, countIndex, values, valueIndex, planCount);
                        countIndex += planCount;
                    } else {
                        long[] ownCounts =
                                Evaluator.getForCurrentThread().countAll(compiled.plans(), version, interval);
                        System.arraycopy(ownCounts, 0, values, valueIndex, planCount);
                    }
                }
                case OVERLAP -> {
                    long[][] matrix =
                            Evaluator.getForCurrentThread().countOverlaps(compiled.plans(), version, interval);
                    for (int row = 0; row < planCount; row++) {
                        System.arraycopy(matrix[row], 0, values, valueIndex + row * planCount, planCount);
                    }
                }
                case SUGGEST_TAGS ->
                    tagNames =
                            NearMatches.findInVersion(compiled.job().arguments().getFirst(), version);
                case MEASURE_SAVE ->
                    values[valueIndex] =
                            SaveCost.estimateHeapBytes(compiled.plans().getFirst(), version, interval);
                case READ_FENCE -> {
                    long[] fence = RestoreFence.fromMetadata(view.metadata()).toValues();
                    System.arraycopy(fence, 0, values, valueIndex, fence.length);
                }
                case CHECK_TAGS -> {}
            }
            valueIndex += compiled.job().getValueCount();
            for (Operand operand : compiled.getCheckedOperands()) {
                boolean isSkipped =
                        isFoundByOperand[operandIndex] && compiled.job().kind() != Job.Kind.CHECK_TAGS;
                if (!isSkipped
                        && (operand.isPrefix()
                                ? version.hasTagWithPrefix(operand.name())
                                : version.hasTag(operand.name()))) {
                    isFoundByOperand[operandIndex] = true;
                } else {
                    missingOperands.set(operandIndex);
                }
                operandIndex++;
            }
        }
        return new Evaluation(
                view.descriptor(),
                interval,
                view.appliedIndex(),
                view.leaderTerm(),
                values,
                missingOperands.toLongArray(),
                tagNames,
                computeDigests(view, stagedViews),
                costPerPlanNanos * countPlans.size(),
                RestoreVersions.readVersion(view.metadata()));
    }

    /** Returns a view for each distinct {@link Job#committedIds}. Creating one copies the staged tags. */
    private Map<List<Long>, ReadView> createStagedViews(ReadView view) {
        if (!readsStagedCopies) {
            return Map.of();
        }
        Map<List<Long>, ReadView> views = new HashMap<>();
        jobs.forEach(compiled -> views.computeIfAbsent(compiled.job().committedIds(), view::withCommitted));
        return views;
    }

    private static ReadView getJobView(CompiledJob compiled, ReadView view, Map<List<Long>, ReadView> stagedViews) {
        return stagedViews.getOrDefault(compiled.job().committedIds(), view);
    }

    private List<OperationDigest> computeDigests(ReadView view, Map<List<Long>, ReadView> stagedViews) {
        TagVersions versions = view.tagVersions();
        CachedDigests cached = cachedDigests;
        if (!readsStagedCopies && cached != null && hasSameOperations(cached.versions, versions)) {
            return cached.digests;
        }
        if (!readsStagedCopies && versions.isEmpty()) {
            return List.of(new OperationDigest(versions.completedId(), versions.forgottenId(), List.of()));
        }
        List<OperationDigest> digests = jobs.stream()
                .map(compiled -> DigestBuilder.computeDigest(
                        compiled, getJobView(compiled, view, stagedViews).tagVersions()))
                .toList();
        if (digests.stream().allMatch(digests.getFirst()::equals)) {
            digests = List.of(digests.getFirst());
        }
        cachedDigests = new CachedDigests(versions, digests);
        return digests;
    }

    private static boolean hasSameOperations(TagVersions left, TagVersions right) {
        return left.completedId() == right.completedId()
                && left.forgottenId() == right.forgottenId()
                && left.resolvedIds().equals(right.resolvedIds());
    }
}
