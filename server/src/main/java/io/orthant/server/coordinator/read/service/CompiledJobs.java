package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.replica.ReadView;
import io.orthant.server.replica.RestoreFence;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The jobs of a frame, compiled once for all ranges. Any thread may call it. */
final class CompiledJobs {

    private final List<CompiledJob> jobs = new ArrayList<>();
    private final List<Plan> countPlans = new ArrayList<>();
    private final int valueCount;

    /**
     * An operand that one range of the frame knows is not looked up in the others; if that evaluation is not accepted, a
     * {@code CHECK_TAGS} job follows. Workers race on this array, which costs at most a lookup.
     */
    private final boolean[] isFoundByOperand;

    /** The coordinator has validated the expressions. */
    CompiledJobs(List<Job> sourceJobs, PlanCache cache) {
        int totalValueCount = 0;
        int operandCount = 0;
        for (Job job : sourceJobs) {
            CompiledJob compiled = cache.compileJob(job);
            if (job.kind() == Job.Kind.COUNT) {
                countPlans.addAll(compiled.plans());
            }
            jobs.add(compiled);
            operandCount += compiled.operands().size();
            totalValueCount += job.getValueCount();
        }
        valueCount = totalValueCount;
        isFoundByOperand = new boolean[operandCount];
    }

    /** Returns the plans of all {@code COUNT} jobs, which the caller evaluates together with those of other frames. */
    List<Plan> getCountPlans() {
        return countPlans;
    }

    /** Evaluates the other jobs; the results of the count plans are in {@code counts} from {@code countOffset} on. */
    Evaluation createEvaluation(
            ReadView view, IdInterval interval, long[] counts, int countOffset, long costPerPlanNanos) {
        RangeVersion version = view.data();
        long[] values = new long[valueCount];
        BitSet missingOperands = new BitSet();
        List<String> tagNames = List.of();
        int countIndex = countOffset;
        int valueIndex = 0;
        int operandIndex = 0;
        for (CompiledJob compiled : jobs) {
            int planCount = compiled.plans().size();
            switch (compiled.job().kind()) {
                case COUNT -> {
                    System.arraycopy(counts, countIndex, values, valueIndex, planCount);
                    countIndex += planCount;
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
            for (Operand operand : compiled.operands()) {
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
                costPerPlanNanos * countPlans.size(),
                RestoreVersions.readVersion(view.metadata()));
    }
}
