package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.OptionalField;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one job over a scope.
 *
 * @param values sums over the ranges; partial unless {@code status} is {@code COMPLETE}
 * @param missingOperands the words of a bit set: the operands that no range with an accepted evaluation knows
 * @param unavailableIntervals the ranges without a majority, clipped to the scope
 * @param tiles the accepted evaluations in ascending order, if the query asked for them
 * @param restoreVersion see {@link RestoreVersions}
 * @param digest shows whether the ranges agree on the tags that were read; if not, {@code values} mix two versions
 * @param failure unless null, an evaluation has failed, because of this job or of another that has shared its pass
 */
public record JobResult(
        Status status,
        long[] values,
        long[] missingOperands,
        List<IdInterval> unavailableIntervals,
        List<Tile> tiles,
        long restoreVersion,
        OperationDigest digest,
        @OptionalField(1) @Nullable ReadFailure failure) {

    /** In ascending order of precedence when the results of several scopes are merged. */
    public enum Status {
        COMPLETE,
        /** The job must be repeated in the next {@link CostClass}. */
        DEFERRED,
        TIMEOUT,
        UNAVAILABLE,
        /** A root has refused the job, and no other should get it. */
        OVERLOADED
    }

    /** Returns the result of {@code job} over no range, which is the identity of {@link #merge}. */
    public static JobResult ofNoRange(Job job, Status status) {
        return createEmpty(job, status, List.of());
    }

    public static JobResult ofUnavailableIntervals(Job job, List<IdInterval> intervals) {
        return createEmpty(job, Status.UNAVAILABLE, intervals);
    }

    private static JobResult createEmpty(Job job, Status status, List<IdInterval> unavailableIntervals) {
        BitSet operands = new BitSet();
        operands.set(0, job.operandCount());
        return new JobResult(
                status,
                new long[job.getValueCount()],
                operands.toLongArray(),
                unavailableIntervals,
                List.of(),
                RestoreVersions.NO_RANGE,
                OperationDigest.NO_RANGE,
                null);
    }

    /** Returns the result over the union of two disjoint scopes. */
    public JobResult merge(JobResult other) {
        long[] sums = values.clone();
        for (int index = 0; index < sums.length; index++) {
            sums[index] += other.values[index];
        }
        BitSet missing = BitSet.valueOf(missingOperands);
        missing.and(BitSet.valueOf(other.missingOperands));
        List<IdInterval> unavailable = unavailableIntervals;
        if (!other.unavailableIntervals.isEmpty()) {
            unavailable = Stream.concat(unavailable.stream(), other.unavailableIntervals.stream())
                    .sorted(Comparator.comparingLong(IdInterval::firstId))
                    .toList();
        }
        Status mergedStatus = status.compareTo(other.status) >= 0 ? status : other.status;
        List<Tile> mergedTiles = tiles;
        if (!other.tiles.isEmpty()) {
            mergedTiles = Stream.concat(tiles.stream(), other.tiles.stream())
                    .sorted(Comparator.comparingLong(tile -> tile.getInterval().firstId()))
                    .toList();
        }
        return new JobResult(
                mergedStatus,
                sums,
                missing.toLongArray(),
                unavailable,
                mergedTiles,
                RestoreVersions.merge(restoreVersion, other.restoreVersion),
                digest.merge(other.digest),
                failure != null ? failure : other.failure);
    }
}
