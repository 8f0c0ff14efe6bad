package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Moves all ranges through the {@link RestoreStep}s. An attempt first claims every range, which stops all earlier attempts
 * for good, and only then reads what they left. A restore is committed when its first range opens: before that, a later
 * attempt discards it; after that, a later attempt opens the other ranges. The node keeps no state, so any node can take
 * over. Any thread may call it, and it never blocks.
 */
public final class RestoreProtocol {
    /** Concurrent attempts add a random increment below this to the same epoch. It leaves room for 2^22 attempts. */
    private static final long MAX_EPOCH_INCREMENT = 1L << 40;

    /** The backup that is restored. The methods are called while all ranges are closed, and must not block. */
    public interface Source {
        long getBackupHash();

        CompletableFuture<?> verifyBackup();

        /** Sends all batches as {@link RestoreStep.Load} steps of {@code epoch}, and checks the result. */
        CompletableFuture<?> loadBackup(long epoch);
    }

    /** An epoch that has claimed every range, and their fences after that. */
    private record Claim(long epoch, List<RestoreFence> fences) {
        long getRestoredEpoch() {
            return fences.stream().mapToLong(RestoreFence::restoredEpoch).max().orElseThrow();
        }

        /** Returns whether an attempt with an epoch above {@code fencingToken} has closed or opened a range. */
        boolean hasAttemptAfter(long fencingToken) {
            return fences.stream().anyMatch(fence -> Math.max(fence.loadingEpoch(), fence.endedEpoch()) > fencingToken);
        }

        boolean hasClosedRange() {
            return !fences.stream().allMatch(RestoreFence::isOpen);
        }

        /** Every range was loaded before a restore committed, so one without that epoch has lost entries since. */
        boolean hasLostPart() {
            long restoredEpoch = getRestoredEpoch();
            return fences.stream()
                    .anyMatch(fence -> fence.restoredEpoch() != restoredEpoch && fence.loadingEpoch() != restoredEpoch);
        }

        /** Returns the fences that a committed restore has not opened yet. */
        List<RestoreFence> listCommittedFences() {
            long restoredEpoch = getRestoredEpoch();
            return fences.stream()
                    .filter(fence -> !fence.isOpen() && fence.loadingEpoch() == restoredEpoch)
                    .toList();
        }
    }

    private final Environment environment;
    private final QueryCoordinator queries;
    private final WriteCoordinator writes;
    private final Duration stepTimeout;

    public RestoreProtocol(
            Environment environment, QueryCoordinator queries, WriteCoordinator writes, Duration stepTimeout) {
        this.environment = environment;
        this.queries = queries;
        this.writes = writes;
        this.stepTimeout = stepTimeout;
    }

    /** Returns the highest claimed epoch. Every attempt that starts later has a higher one. */
    public CompletableFuture<Long> issueFencingToken() {
        return readFences()
                .thenApply(fences -> fences.stream()
                        .mapToLong(RestoreFence::claimedEpoch)
                        .max()
                        .orElseThrow());
    }

    public CompletableFuture<?> restoreBackup(Source source) {
        return restoreBackup(source, CommandOptions.ofTimeout(stepTimeout));
    }

    /**
     * Restores {@code source} into a cluster that is empty apart from an unfinished restore, which it supersedes.
     *
     * @param options its token comes from {@link #issueFencingToken}, and its timeout has no effect
     */
    public CompletableFuture<?> restoreBackup(Source source, CommandOptions options) {
        return claimRanges(options).thenCompose(claim -> {
            List<RestoreFence> committed = claim.listCommittedFences();
            if (!committed.isEmpty()) {
                return openRanges(claim, claim.getRestoredEpoch()).thenRun(() -> {
                    if (committed.getFirst().backupHash() != source.getBackupHash()) {
                        throw createNotEmptyError("the content of another backup, whose restore is now finished");
                    }
                });
            }
            // The ranges check this too, but a mistaken request must not close the empty ranges of a cluster in use.
            return claim.hasClosedRange()
                    ? runRestore(claim, source)
                    : checkClusterIsEmpty().thenCompose(_ -> runRestore(claim, source));
        });
    }

    public CompletableFuture<AbandonResult> abandonRestore() {
        return abandonRestore(CommandOptions.ofTimeout(stepTimeout));
    }

    /** Ends any restore and opens every range. It discards only data that no client has been able to read or change. */
    public CompletableFuture<AbandonResult> abandonRestore(CommandOptions options) {
        return claimRanges(options)
                .thenCompose(claim -> openRanges(claim, claim.getRestoredEpoch())
                        .thenApply(_ -> {
                            if (!claim.hasClosedRange()) {
                                return AbandonResult.NO_RESTORE;
                            }
                            return claim.listCommittedFences().isEmpty()
                                    ? AbandonResult.ABANDONED
                                    : AbandonResult.FINISHED;
                        }));
    }

    private CompletableFuture<Claim> claimRanges(CommandOptions options) {
        return issueFencingToken()
                .thenComposeAsync(
                        highestEpoch -> {
                            requireWaitingCaller(options);
                            if (options.fencingToken() != null && options.fencingToken() < highestEpoch) {
                                throw createStaleTokenError();
                            }
                            return claimEpochAbove(highestEpoch, options)
                                    .thenCompose(claim -> claim.hasAttemptAfter(highestEpoch)
                                            ? repeatOvertakenClaim(options)
                                            : requireWholeRestore(claim));
                        },
                        environment.loop());
    }

    /**
     * Claims twice. The first claim puts the epochs of later attempts above this one's. The second exceeds every first claim from the
     * same or a lower {@code highestEpoch}, so a delayed one cannot supersede this attempt.
     */
    private CompletableFuture<Claim> claimEpochAbove(long highestEpoch, CommandOptions options) {
        long firstEpoch = Math.addExact(highestEpoch, environment.random().nextLong(1, MAX_EPOCH_INCREMENT));
        long epoch = Math.addExact(firstEpoch, MAX_EPOCH_INCREMENT);
        return applyStep(firstEpoch, new RestoreStep.Claim())
                .thenRunAsync(() -> requireWaitingCaller(options), environment.loop())
                .thenCompose(_ -> applyStep(epoch, new RestoreStep.Claim()))
                .thenCompose(_ -> readFences())
                .thenApply(fences -> new Claim(epoch, fences));
    }

    /** Only an epoch that was read or claimed while the caller waited is below those of its next requests. */
    private static void requireWaitingCaller(CommandOptions options) {
        if (options.isAbandoned().getAsBoolean()) {
            throw new OrthantException(ErrorCode.TRANSPORT, "the client disconnected");
        }
    }

    /** A delayed claim can have a larger increment than a later attempt, which it must not undo. */
    private CompletableFuture<Claim> repeatOvertakenClaim(CommandOptions options) {
        return options.fencingToken() == null
                ? claimRanges(options)
                : CompletableFuture.failedFuture(createStaleTokenError());
    }

    private static OrthantException createStaleTokenError() {
        return new OrthantException(
                ErrorCode.STALE_FENCING_TOKEN,
                "fencing_token: another request to restore, or to abandon a restore, has come after it");
    }

    private CompletableFuture<Claim> requireWholeRestore(Claim claim) {
        return claim.hasLostPart()
                ? openRanges(claim, claim.getRestoredEpoch()).thenApply(_ -> {
                    throw new OrthantException(
                            ErrorCode.CONFLICT,
                            "a range has lost its part of the restored backup. The cluster now serves without that"
                                    + " part; restore the backup into a new cluster");
                })
                : CompletableFuture.completedFuture(claim);
    }

    private CompletableFuture<Void> runRestore(Claim claim, Source source) {
        return closeRanges(claim, source)
                .thenCompose(_ -> source.verifyBackup())
                .exceptionallyCompose(failure -> {
                    // After an unfinished restore, the cluster stays closed unless it has data and cannot be restored.
                    boolean reopens = !claim.hasClosedRange() || isConflict(failure);
                    return reopens
                            ? failAfter(openRanges(claim, claim.getRestoredEpoch()), failure)
                            : CompletableFuture.failedFuture(failure);
                })
                .thenCompose(_ -> source.loadBackup(claim.epoch())
                        .exceptionallyCompose(
                                failure -> failAfter(applyStep(claim.epoch(), new RestoreStep.Claim()), failure)))
                .thenCompose(_ -> openRanges(claim, claim.epoch()));
    }

    private CompletableFuture<Void> checkClusterIsEmpty() {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, stepTimeout.toMillis(), true);
        return queries.count("ALL", options).thenAcceptBoth(queries.listTags("", null, 1, options), (users, page) -> {
            if (users.count() > 0 || !page.tags().isEmpty()) {
                throw createNotEmptyError(
                        (users.count() > 0 ? users.count() + " known users" : "tags") + "; nothing was changed");
            }
        });
    }

    private CompletableFuture<Void> closeRanges(Claim claim, Source source) {
        return applyStep(claim.epoch(), new RestoreStep.Close(source.getBackupHash()))
                .thenAccept(nonEmptyRangeCount -> {
                    if (nonEmptyRangeCount > 0) {
                        throw createNotEmptyError(
                                "data that clients wrote, suppressed users, or the offsets of a Kafka group; nothing was restored");
                    }
                });
    }

    /** An epoch calls it at most once, so that all ranges get the same decision. */
    private CompletableFuture<Void> openRanges(Claim claim, long restoredEpoch) {
        return applyStep(claim.epoch(), new RestoreStep.Open(restoredEpoch)).thenRun(() -> {});
    }

    private CompletableFuture<List<RestoreFence>> readFences() {
        return queries.readRestoreFences(stepTimeout.toMillis());
    }

    private CompletableFuture<Long> applyStep(long epoch, RestoreStep step) {
        return writes.applyRestoreStep(epoch, step, stepTimeout).exceptionally(failure -> {
            throw isConflict(failure)
                    ? new OrthantException(
                            ErrorCode.CONFLICT,
                            "another request to restore, or to abandon a restore, has superseded this one")
                    : OrthantException.from(failure);
        });
    }

    /** Waits for {@code step}, then fails: as superseded if the step shows that, and otherwise with {@code failure}. */
    private static <T> CompletableFuture<T> failAfter(CompletableFuture<?> step, Throwable failure) {
        return step.handle((_, stepFailure) -> {
            throw OrthantException.from(stepFailure != null && isConflict(stepFailure) ? stepFailure : failure);
        });
    }

    private static boolean isConflict(Throwable failure) {
        return OrthantException.from(failure).getCode() == ErrorCode.CONFLICT;
    }

    private static OrthantException createNotEmptyError(String content) {
        return new OrthantException(
                ErrorCode.CONFLICT, "a restore needs an empty cluster, and this one has " + content);
    }
}
