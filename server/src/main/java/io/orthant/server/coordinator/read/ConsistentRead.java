package io.orthant.server.coordinator.read;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.quorum.Query;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a job until all ranges agree on the saves, replaces and drops of the tags that it reads. An operation that one range
 * shows is committed, so the next attempt asks the others for their staged copies instead of waiting for them to switch. Only
 * the event loop may call it.
 *
 * @param isPinned whether the evaluators keep their versions. If the read succeeds, the caller must release the pin
 */
record ConsistentRead(ReadContext context, Job job, IdInterval interval, Query.Mode mode, boolean isPinned) {
    /** An attempt fails only if yet another operation switches while the ranges take their versions. */
    static final int MAX_ATTEMPT_COUNT = 32;

    /** Later attempts bypass batches and delegates, whose queues make the ranges take their versions further apart. */
    private static final int MAX_SHARED_ATTEMPT_COUNT = 2;

    record Result(JobResult jobResult, long pinId, ReadVersion version) {
        void releasePin(ReadContext context) {
            context.releasePin(pinId, jobResult.tiles());
        }

        /** Releases the pin and throws if a tag is newer than in {@code required}, which this read must include. */
        void requireVersion(ReadContext context, ReadVersion required, ErrorCode errorCode) {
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
    CompletableFuture<Result> readAtLeast(ReadVersion minimum) {
        return runAttempt(minimum, 1);
    }

    static OrthantException createTagIncomplete(String tagDescription) {
        return new OrthantException(
                ErrorCode.TAG_INCOMPLETE,
                "a save, replace or drop of " + tagDescription + " had reached only some ranges; repeat the query");
    }

    private CompletableFuture<Result> runAttempt(ReadVersion minimum, int attemptCount) {
        long startNanos = context.getNanoTime();
        // With one pin for all attempts, a late frame of an earlier one could overwrite a version with staged copies.
        long pinId = isPinned ? context.createPinId() : Job.NO_PIN;
        Query.Mode attemptMode = attemptCount > MAX_SHARED_ATTEMPT_COUNT ? mode.toUnshared() : mode;
        return context.runJob(job.forAttempt(pinId, minimum.committedIds()), interval, attemptMode)
                .thenCompose(jobResult -> {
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
                    return runAttempt(result.version, attemptCount + 1);
                });
    }
}
