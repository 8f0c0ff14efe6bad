package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.Arrays;
import java.util.List;

/**
 * The result of all jobs of a frame on one version of one range. Everything in it is taken from that version (I2, I3).
 *
 * @param interval the part of the range that was evaluated
 * @param leaderTerm the term that the evaluator leads, if it has applied an entry of that term; otherwise 0
 * @param values the values of the jobs, concatenated
 * @param missingOperands the words of a bit set over the jobs' concatenated operands: those that the version lacks
 *     and that no other range of the frame has shown to exist
 * @param digests one per job, or a single one that holds for all jobs
 * @param costNanos the worker time that it took, divided by the number of workers
 * @param restoreVersion see {@link RestoreVersions}
 */
public record Evaluation(
        RangeDescriptor descriptor,
        IdInterval interval,
        long appliedIndex,
        long leaderTerm,
        long[] values,
        long[] missingOperands,
        List<String> tagNames,
        List<OperationDigest> digests,
        long costNanos,
        long restoreVersion) {
    /** Returns a copy with the values of one job, and without operands, tag names and digests. */
    public Evaluation selectValues(int offset, int valueCount) {
        long[] selected = Arrays.copyOfRange(values, offset, offset + valueCount);
        return new Evaluation(
                descriptor,
                interval,
                appliedIndex,
                leaderTerm,
                selected,
                new long[0],
                List.of(),
                List.of(),
                costNanos,
                restoreVersion);
    }
}
