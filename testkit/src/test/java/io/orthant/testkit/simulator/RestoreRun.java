package io.orthant.testkit.simulator;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.backup.AbandonResult;
import io.orthant.server.backup.RestoreProtocol;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Proposal;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteFrame;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Backs up a cluster beside a write, empties it, and then runs concurrent restores and abandonments beside counts, writes,
 * splits and moves, all under faults. It needs an empty cluster, and leaves one.
 */
final class RestoreRun {
    /** Each tag has its own user in every chunk. */
    private enum Tag {
        /** In the backup. */
        KEPT,
        /** In the backup; its users are deleted after the first successful restore. */
        DELETED,
        /** Added during the backup. */
        CONCURRENT,
        /** Added during the restores. */
        FOREIGN;

        IdSet getUsers() {
            return IdSet.of(IntStream.range(0, USER_COUNT)
                    .mapToLong(chunk -> Users.getChunkFirstId(chunk) + ordinal())
                    .toArray());
        }

        UpdateBatch createAddition() {
            return new UpdateBatch.Builder()
                    .append(Kind.ADD, name(), getUsers())
                    .build();
        }

        UpdateBatch createDeletion() {
            return new UpdateBatch.Builder()
                    .append(Kind.DELETE_USERS, UpdateBatch.NO_TAG, getUsers())
                    .build();
        }
    }

    private static final int USER_COUNT = Users.CHUNK_COUNT;
    private static final int MAX_ATTEMPT_COUNT = 12;

    /** An update that is repeated until it is acknowledged. */
    private final class TrackedUpdate {
        private final String description;
        private final UpdateBatch batch;
        private boolean isSent;
        private boolean isAcknowledged;

        TrackedUpdate(String description, UpdateBatch batch) {
            this.description = description;
            this.batch = batch;
        }

        CompletableFuture<?> sendAttempt() {
            if (isAcknowledged) {
                return CompletableFuture.completedFuture(null);
            }
            isSent = true;
            return client.sendUpdate(description, batch).thenRun(() -> isAcknowledged = true);
        }

        /** A later update must have undone and superseded all attempts. */
        void reset() {
            isSent = false;
            isAcknowledged = false;
        }
    }

    private final SimulatedCluster cluster;
    private final FaultInjector faults;
    private final RunStatistics statistics;
    private final RandomGenerator random;
    private final RestoreClient client;
    private final SimulatedBackup backup;
    private final TrackedUpdate concurrentAddition =
            new TrackedUpdate("add CONCURRENT", Tag.CONCURRENT.createAddition());
    private final TrackedUpdate foreignAddition = new TrackedUpdate("add FOREIGN", Tag.FOREIGN.createAddition());
    private final TrackedUpdate deletion = new TrackedUpdate("delete DELETED", Tag.DELETED.createDeletion());
    private boolean isUnderFaults;
    private boolean isAddedBeforeBackup;

    /** Whether a client has learned that a restore is committed. */
    private boolean isRestored;

    RestoreRun(SimulatedCluster cluster, FaultInjector faults, RunStatistics statistics) {
        this.cluster = cluster;
        this.faults = faults;
        this.statistics = statistics;
        random = cluster.getSimulation().getRandom().split();
        client = new RestoreClient(cluster);
        backup = new SimulatedBackup(cluster, client, random);
    }

    void checkRestores() {
        for (Tag tag : List.of(Tag.KEPT, Tag.DELETED)) {
            changePlacement();
            repeatUntilSuccess(() -> client.sendUpdate("add " + tag, tag.createAddition()));
        }
        createBackup();
        emptyCluster();
        interruptRestore();
        finishRestore();
        runConcurrentRestores();
        finishRestore();
        countAcrossRestore();
        emptyCluster();
    }

    /** Ends with an empty cluster. */
    private void finishRestore() {
        if (random.nextBoolean()) {
            repeatUntilSuccess(this::sendAbandonment);
        } else {
            repeatUntilSuccess(() -> sendRestore().exceptionally(RestoreRun::ignoreConflict));
            repeatUntilSuccess(this::sendCounts);
            checkAnswer(isRestored || foreignAddition.isSent, "an empty cluster refused a restore");
        }
        repeatUntilSuccess(this::sendCounts);
        cluster.checkReplicas();
        emptyCluster();
        isRestored = false;
        foreignAddition.reset();
    }

    /** Keeps the batches or the opening of a restore from one range, and then reads and writes. Random faults seldom leave that state. */
    private void interruptRestore() {
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        long closedId = Users.getChunkFirstId(random.nextInt(USER_COUNT));
        Class<? extends RestoreStep> stepType = random.nextBoolean() ? RestoreStep.Load.class : RestoreStep.Open.class;
        network.setRewriter((_, _, message) -> omitStep(message, stepType, closedId));
        awaitSuccess(sendRestore());
        awaitSuccess(sendCounts());
        if (random.nextBoolean()) {
            awaitSuccess(foreignAddition.sendAttempt());
        }
        stopFaults();
        network.setRewriter(null);
    }

    private static Record omitStep(Record message, Class<? extends RestoreStep> stepType, long userId) {
        if (!(message instanceof WriteFrame frame)) {
            return message;
        }
        List<Proposal> proposals = frame.proposals().stream()
                .filter(proposal -> !(proposal.write().operation() instanceof Operation.Restore restore
                        && stepType.isInstance(restore.step())
                        && proposal.write().interval().contains(userId)))
                .toList();
        return new WriteFrame(
                frame.streamId(),
                frame.frameNumber(),
                frame.sentNanos(),
                frame.timeoutNanos(),
                proposals,
                frame.lateAttemptIds(),
                frame.replyLane());
    }

    /** Keeps one range out of a count for a whole restore. Random faults that delay a count so long delay the restore too. */
    private void countAcrossRestore() {
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        long delayedId = Users.getChunkFirstId(random.nextInt(USER_COUNT));
        network.setRewriter((_, _, message) -> omitFromCount(message, delayedId));
        CompletableFuture<?> count = client.sendRequest(
                        "count across a restore",
                        core -> core.getQueries().count(Tag.KEPT.name(), RestoreClient.READ_OPTIONS))
                .thenAccept(response -> checkAnswer(
                        response.count() == 0 || response.count() == USER_COUNT,
                        "a count across a restore returned " + response.count()));
        advanceTime();
        repeatUntilSuccess(() -> client.sendAttempt(
                "restore",
                protocol ->
                        protocol.restoreBackup(backup.createSource(() -> {})).thenApply(_ -> true)));
        network.setRewriter(null);
        awaitSuccess(count);
    }

    private static Record omitFromCount(Record message, long userId) {
        if (!(message instanceof Message.Call(long callId, long timeoutNanos, Request.Frame frame))
                || frame.jobs().stream().noneMatch(job -> job.getExpressions().contains(Tag.KEPT.name()))) {
            return message;
        }
        List<Request.Target> targets = frame.targets().stream()
                .filter(target -> !target.interval().contains(userId))
                .toList();
        return new Message.Call(
                callId, timeoutNanos, new Request.Frame(frame.jobs(), frame.bounds(), frame.costClass(), targets));
    }

    private void createBackup() {
        startFaults();
        faults.injectFault(cluster.drawNode(random));
        concurrentAddition.sendAttempt();
        advanceTime();
        boolean isComplete = awaitSuccess(sendBackup());
        stopFaults();
        if (!isComplete) {
            repeatUntilSuccess(this::sendBackup);
        }
    }

    private CompletableFuture<?> sendBackup() {
        isAddedBeforeBackup = concurrentAddition.isAcknowledged;
        return backup.readCluster();
    }

    private void runConcurrentRestores() {
        // A foreign write that precedes the fence makes the cluster refuse all restores, so most runs have none.
        boolean hasForeignWriter = random.nextInt(3) == 0;
        int stepsPerAttempt = 4 << random.nextInt(4);
        startFaults();
        sendRestore();
        for (int remainingCount = random.nextInt(100); remainingCount > 0; remainingCount--) {
            advanceTime();
            sendCounts();
            if (isRestored) {
                deletion.sendAttempt();
            }
            if (hasForeignWriter && random.nextBoolean()) {
                foreignAddition.sendAttempt();
            }
            if (random.nextInt(stepsPerAttempt) == 0) {
                sendRandomAttempt();
            }
            if (random.nextInt(16) == 0) {
                changePlacement();
            }
        }
        stopFaults();
    }

    private CompletableFuture<Void> sendRestore() {
        AtomicBoolean hasAdmittedWrite = new AtomicBoolean();
        RestoreProtocol.Source source = backup.createSource(() -> {
            hasAdmittedWrite.set(foreignAddition.isAcknowledged);
            disturbCommit();
        });
        statistics.incrementCounter("restore attempts");
        return client.sendAttempt(
                        "restore", protocol -> protocol.restoreBackup(source).thenApply(_ -> true))
                .thenRun(() -> {
                    statistics.incrementCounter("restore successes");
                    checkAnswer(
                            !hasAdmittedWrite.get(),
                            "a restore succeeded although a write entered before it was loaded");
                    isRestored = true;
                });
    }

    /** Aims at the short time in which only some ranges are open. */
    private void disturbCommit() {
        if (isUnderFaults && random.nextBoolean()) {
            faults.injectFault(cluster.drawNode(random));
            sendRandomAttempt();
        }
    }

    private void sendRandomAttempt() {
        if (random.nextInt(4) == 0) {
            sendAbandonment();
        } else {
            sendRestore();
        }
    }

    private CompletableFuture<?> sendAbandonment() {
        return client.sendAttempt("abandon", RestoreProtocol::abandonRestore).thenAccept(result -> {
            statistics.incrementCounter("restore abandonments: " + result.outcome());
            isRestored |= result.equals(AbandonResult.FINISHED);
        });
    }

    private CompletableFuture<?> sendCounts() {
        boolean wasRestored = isRestored;
        boolean wasDeleted = deletion.isAcknowledged;
        boolean wasAdded = foreignAddition.isAcknowledged;
        List<String> tags = Arrays.stream(Tag.values()).map(Tag::name).toList();
        return client.sendRequest("count " + tags, core -> core.getQueries().countAll(tags, RestoreClient.READ_OPTIONS))
                .thenAccept(response -> {
                    long[] counts = response.counts();
                    String answer = ": " + tags + " = " + Arrays.toString(counts);
                    long keptCount = counts[Tag.KEPT.ordinal()];
                    long deletedCount = counts[Tag.DELETED.ordinal()];
                    checkAnswer(
                            keptCount == USER_COUNT || (keptCount == 0 && !wasRestored), "a partial restore" + answer);
                    checkAnswer(deletion.isSent || deletedCount == keptCount, "a partial restore" + answer);
                    checkAnswer(!wasDeleted || deletedCount == 0, "a restore added deleted users again" + answer);
                    checkAnswer(
                            !isAddedBeforeBackup || counts[Tag.CONCURRENT.ordinal()] == keptCount,
                            "the backup lacks an acknowledged write" + answer);
                    checkAnswer(
                            !wasAdded || counts[Tag.FOREIGN.ordinal()] == USER_COUNT, "a write was discarded" + answer);
                    isRestored |= keptCount > 0;
                });
    }

    private void changePlacement() {
        long firstId = Users.getChunkFirstId(random.nextInt(1, USER_COUNT));
        if (random.nextInt(3) > 0) {
            client.sendRequest("split at " + firstId, core -> core.getAdmin().split(firstId, RestoreClient.TIMEOUT));
            return;
        }
        long rangeId = cluster.collectDescriptors().headMap(RangeDescriptor.toRangeId(firstId), true).keySet().stream()
                .reduce(0L, Math::max);
        String fromNodeId = cluster.drawNode(random).getNodeId();
        String toNodeId = cluster.drawNode(random).getNodeId();
        client.sendRequest(
                "move range " + rangeId,
                core -> core.getAdmin().move(rangeId, fromNodeId, toNodeId, RestoreClient.TIMEOUT));
    }

    private void emptyCluster() {
        UpdateBatch.Builder updates = new UpdateBatch.Builder();
        for (Tag tag : Tag.values()) {
            updates.appendAll(tag.createDeletion()).append(Kind.DROP, tag.name());
        }
        UpdateBatch batch = updates.build();
        repeatUntilSuccess(() -> client.sendUpdate("empty the cluster", batch));
        cluster.waitUntilRecovered();
    }

    private void startFaults() {
        isUnderFaults = true;
        faults.start();
    }

    private void stopFaults() {
        isUnderFaults = false;
        faults.stop();
        cluster.waitUntilNoDefect(
                () -> client.hasRunningRequest() || backup.hasRunningLoad() ? "a request is running" : null,
                RestoreClient.RESTORE_TIMEOUT);
        cluster.waitUntilRecovered();
    }

    private void repeatUntilSuccess(Supplier<CompletableFuture<?>> attempt) {
        for (int attemptCount = 1; ; attemptCount++) {
            CompletableFuture<?> reply = attempt.get();
            if (awaitSuccess(reply)) {
                return;
            }
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new Violation(
                        Violation.Check.LIVENESS, "a request fails without faults: " + reply.exceptionNow());
            }
            cluster.getSimulation().runFor(Duration.ofMillis(500));
        }
    }

    private boolean awaitSuccess(CompletableFuture<?> reply) {
        return cluster.getSimulation().awaitResult(reply.handle((_, failure) -> failure == null));
    }

    private void advanceTime() {
        cluster.getSimulation().runFor(Duration.ofNanos(random.nextLong(500_000_000L >> random.nextInt(8))));
    }

    /** Throws from an event of its own, because a future would swallow the error. */
    private void checkAnswer(boolean isCorrect, String detail) {
        if (!isCorrect) {
            cluster.getSimulation().schedule(0, () -> {
                throw new Violation(Violation.Check.ANSWER, detail);
            });
        }
    }

    private static Void ignoreConflict(Throwable failure) {
        OrthantException error = OrthantException.from(failure);
        if (error.getCode() != ErrorCode.CONFLICT) {
            throw error;
        }
        return null;
    }
}
