package io.orthant.server.coordinator.read.context;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.VersionLimit;
import io.orthant.server.coordinator.read.quorum.Query;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job until all ranges agree on the saves, replaces and drops of the tags that it reads. An operation that one range
 * shows is committed, so the next attempt asks the others for their staged copies instead of waiting for them to switch. Only
 * the event loop may call it.
 *
 * @param isPinned whether the evaluators keep their versions. If the read succeeds, the caller must release the pin
 */
public record ConsistentRead(ReadContext context, Job job, IdInterval interval, Query.Mode mode, boolean isPinned) {
    /** An attempt fails only if yet another operation switches while the ranges take their versions. */
    static final int MAX_ATTEMPT_COUNT = 32;

    /** Later attempts bypass batches and delegates, whose queues make the ranges take their versions further apart. */
    private static final int MAX_SHARED_ATTEMPT_COUNT = 2;

    /** Keeping versions takes a message to every node, so a read first tries again without, if it has time for this many attempts. */
    private static final int MIN_REMAINING_ATTEMPT_COUNT = 16;

    public record Result(JobResult jobResult, long pinId, ReadVersion version) {
        public void releasePin(ReadContext context) {
            context.releasePin(pinId, jobResult.tiles());
        }

        /** Releases the pin and throws if a tag is newer than in {@code required}, which this read must include. */
        public void requireVersion(ReadContext context, ReadVersion required, ErrorCode errorCode) {
            String newerTag = required.findNewerTag(jobResult.digest());
            if (newerTag != null) {
                releasePin(context);
                throw new OrthantException(
                        errorCode,
                        newerTag + " was saved, replaced or dropped after other ranges were read; start again");
            }
        }
    }

    /** Reads {@code minimum} or a later version. */
    public CompletableFuture<Result> readAtLeast(ReadVersion minimum) {
        return runAttempt(minimum, null, null, 1);
    }

    static OrthantException createTagIncomplete(String tagDescription) {
        return new OrthantException(
                ErrorCode.TAG_INCOMPLETE,
                "a save, replace or drop of " + tagDescription + " had reached only some ranges; repeat the query");
    }

    /** @param keeper unless null, has kept versions since the start of the previous attempt or of this one */
    private CompletableFuture<Result> runAttempt(
            ReadVersion minimum, @Nullable VersionLimit limit, @Nullable VersionKeeper keeper, int attemptCount) {
        long startNanos = context.getNanoTime();
        // With one pin for all attempts, a late frame of an earlier one could overwrite a version with staged copies.
        long pinId = isPinned ? context.createPinId() : Job.NO_PIN;
        Query.Mode attemptMode = attemptCount > MAX_SHARED_ATTEMPT_COUNT || limit != null ? mode.toUnshared() : mode;
        return context.tryJob(job.forAttempt(pinId, minimum.committedIds(), limit), interval, attemptMode)
                .thenCompose(jobResult -> {
                    if (jobResult.status() == JobResult.Status.DEFERRED) {
                        context.releasePin(pinId, jobResult.tiles());
                        Query.Mode nextMode =
                                Query.Mode.ofOwnRound(mode.getCostClass().getNext());
                        ConsistentRead next = new ConsistentRead(context, job, interval, nextMode, isPinned);
                        return context.readmitter()
                                .get()
                                .thenCompose(_ -> next.runAttempt(minimum, limit, keeper, attemptCount));
                    }
                    context.requireComplete(jobResult, pinId);
                    Result result = new Result(jobResult, pinId, minimum.addOperations(jobResult.digest()));
                    String mixedTag = minimum.findMixedTag(jobResult.digest());
                    if (mixedTag == null) {
                        return CompletableFuture.completedFuture(result);
                    }
                    result.releasePin(context);
                    long now = context.getNanoTime();
                    boolean isNearDeadline = attemptCount > 1 && context.deadlineNanos() - now < 2 * (now - startNanos);
                    if (attemptCount == MAX_ATTEMPT_COUNT || isNearDeadline) {
                        throw createTagIncomplete(mixedTag);
                    }
                    context.services().tagRetryCounter().increment();
                    if (keeper != null) {
                        return runAttempt(result.version, keeper.createLimit(result.version), keeper, attemptCount + 1);
                    }
                    boolean isSlow = (context.deadlineNanos() - now) / MIN_REMAINING_ATTEMPT_COUNT < now - startNanos;
                    return attemptCount > 1 || isSlow
                            ? keepVersionsAndRetry(result.version, attemptCount + 1)
                            : runAttempt(result.version, null, null, attemptCount + 1);
                });
    }

    /** The next attempt finds the newest version in any range. If the ranges differ again, the one after it can ask all for that version. */
    private CompletableFuture<Result> keepVersionsAndRetry(ReadVersion minimum, int attemptCount) {
        VersionKeeper keeper = VersionKeeper.tryCreate(context, job);
        if (keeper == null) {
            return runAttempt(minimum, null, null, attemptCount);
        }
        keeper.startKeeping();
        return runAttempt(minimum, null, keeper, attemptCount).whenComplete((_, _) -> keeper.stopKeeping());
    }
}
