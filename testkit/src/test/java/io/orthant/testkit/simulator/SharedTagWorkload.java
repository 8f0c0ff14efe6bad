package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.CountResponse;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Clients that save, replace and drop the same tags at once through different nodes, beside one that updates those tags
 * and deletes their users. They retry, abandon and duplicate requests.
 */
final class SharedTagWorkload {
    private static final int CLIENT_COUNT = 3;

    /** Above this many possible states only one client goes on, with replaces, which reduce them. */
    private static final int MAX_STATE_COUNT = 400;

    /** Above this many operations of unknown outcome no client abandons one, since each multiplies the possible orders. */
    private static final int MAX_PENDING_COUNT = 5;

    private static final Duration HEALTHY_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HEALTHY_WRITE_TIMEOUT = Duration.ofSeconds(30);

    /** A save, replace or drop, and its attempts. */
    private final class Request {
        private final SharedTagModel.Operation operation;

        /** A save reports the size of its result, perhaps as of an earlier attempt. */
        private final ReferenceModel.Read read = clients.getModel().openRead();

        private boolean mayApply;

        Request(@Nullable String producerId, ModelWrite write) {
            operation = model.beginOperation(producerId, write);
        }

        void sendAttempt(SimulatedNode node, Duration timeout, SimulatedNode.Callback<Object> callback) {
            WriteOptions options =
                    new WriteOptions(operation.producerId(), sequenceOffset + operation.number(), timeout);
            sendWrite(node, operation.write(), options, false, (result, error) -> {
                mayApply |= error == null || !isRejection(error);
                if (error == null) {
                    model.acknowledgeOperation(operation);
                    read.close();
                    ModelExpression savedTag = operation.write().savedTag();
                    if (savedTag != null) {
                        read.checkCounts(
                                List.of(savedTag), IdInterval.ALL, new long[] {((CountResponse) result).count()});
                    }
                }
                statistics.incrementCounter(
                        error == null ? "acknowledged shared tag operations" : "failed shared tag attempts");
                callback.handleReply(result, error);
            });
        }

        void sendLateDuplicate() {
            WriteOptions options = new WriteOptions(
                    operation.producerId(), sequenceOffset + operation.number(), scheduler.drawTimeout());
            sendWrite(scheduler.drawEndpoint(), operation.write(), options, true, (_, _) -> {});
        }
    }

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final CheckedCluster clients;
    private final SharedTagModel model;
    private final RunStatistics statistics;
    private final Runnable acknowledgementListener;
    private final RandomGenerator random;
    private final ClientScheduler scheduler;
    private final long meanPauseNanos;
    private final long sequenceOffset;

    /** Fewer targets make more conflicts. */
    private final int targetTagCount;

    private final boolean[] isBusyByClient = new boolean[CLIENT_COUNT];
    private int pendingWriteCount;
    private long lastUpdateSequence;

    /** An abandoned operation without a producer ID may take effect at any later time, so a run has at most one. */
    private boolean allowsAnonymousOperation = true;

    SharedTagWorkload(
            SimulatedCluster cluster,
            CheckedCluster clients,
            RunStatistics statistics,
            long lastSequence,
            Runnable acknowledgementListener) {
        sequenceOffset = lastSequence;
        lastUpdateSequence = lastSequence;
        this.cluster = cluster;
        this.clients = clients;
        this.statistics = statistics;
        this.acknowledgementListener = acknowledgementListener;
        model = new SharedTagModel(clients.getModel());
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
        scheduler = new ClientScheduler(cluster, random);
        meanPauseNanos = 200_000_000L << random.nextInt(3);
        targetTagCount = 1 + random.nextInt(Users.TAGS_PER_PRODUCER);
    }

    void start() {
        sendNextUpdate();
        scheduler.repeatRandomly(2 * meanPauseNanos, this::startOperations);
        scheduler.repeatRandomly(meanPauseNanos, this::sendQuery);
    }

    /** Starts no further request; the clients still retry their current ones. */
    void stop() {
        scheduler.stop();
    }

    /** The updates go on. */
    void setSuspended(boolean isSuspended) {
        scheduler.setSuspended(isSuspended);
    }

    boolean hasPendingWrite() {
        return pendingWriteCount > 0;
    }

    /**
     * Requires a recovered cluster. Concurrent operations must succeed whatever earlier clients abandoned, and so must
     * every count beside them. The members of the tags must be those of a serial order, before and after.
     */
    void checkHealthyOperations() {
        clients.checkMembers(Users.SHARED_PRODUCER);
        for (int client = 0; client < CLIENT_COUNT; client++) {
            pendingWriteCount++;
            sendHealthyAttempts(
                    new Request(getProducerId(client), drawOperation()),
                    simulation.getNanoTime() + HEALTHY_WRITE_TIMEOUT.toNanos());
        }
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, HEALTHY_TIMEOUT.toMillis());
        List<ModelExpression> tags = ModelReader.listTags(Users.SHARED_PRODUCER);
        List<CompletableFuture<Boolean>> counts = new ArrayList<>();
        while (hasPendingWrite()) {
            counts.add(clients.getReader().sendCounts(cluster.drawNode(random), tags, options));
            // The pauses grow, so that counts meet the phases of an operation at any network latency.
            simulation.runFor(Duration.ofNanos(random.nextLong(2_000_000L * counts.size())));
        }
        if (!counts.stream().allMatch(simulation::awaitResult)) {
            throw new Violation(
                    Violation.Check.AVAILABILITY, "a count fails beside a save, replace or drop without faults");
        }
        clients.checkMembers(Users.SHARED_PRODUCER);
    }

    /** A node with a small heap admits one write at a time, which is the only reason for a retry. */
    private void sendHealthyAttempts(Request request, long deadlineNanos) {
        request.sendAttempt(cluster.drawNode(random), HEALTHY_WRITE_TIMEOUT, (_, error) -> {
            if (error == null) {
                pendingWriteCount--;
            } else if (error.getCode() == ErrorCode.OVERLOADED && simulation.getNanoTime() < deadlineNanos) {
                scheduler.scheduleRandomly(20_000_000, () -> sendHealthyAttempts(request, deadlineNanos));
            } else {
                throw new Violation(
                        Violation.Check.LIVENESS,
                        request.operation.write().text() + " fails without faults: " + error.getMessage());
            }
        });
    }

    /** Starts operations of several idle clients within a few round trips, and queries that meet their commits. */
    private void startOperations() {
        long meanDelayNanos = 1_000_000L << random.nextInt(8);
        for (int client = 0; client < CLIENT_COUNT; client++) {
            int clientIndex = client;
            if (random.nextBoolean()) {
                scheduler.scheduleRandomly(meanDelayNanos, () -> startOperation(clientIndex));
                scheduler.scheduleRandomly(4 * meanDelayNanos, this::sendQuery);
            }
        }
    }

    private void startOperation(int client) {
        boolean isAmbiguous = model.countStates() > MAX_STATE_COUNT;
        if (scheduler.isStopped() || isBusyByClient[client] || (isAmbiguous && pendingWriteCount > 1)) {
            return;
        }
        boolean isAnonymous = allowsAnonymousOperation && !isAmbiguous && random.nextInt(16) == 0;
        allowsAnonymousOperation &= !isAnonymous;
        ModelWrite write = isAmbiguous
                ? ModelWrite.drawReplacement(random, Users.SHARED_PRODUCER, random.nextInt(targetTagCount))
                : drawOperation();
        isBusyByClient[client] = true;
        pendingWriteCount++;
        sendAttempts(client, new Request(isAnonymous ? null : getProducerId(client), write), isAnonymous);
    }

    private void sendAttempts(int client, Request request, boolean isAnonymous) {
        request.sendAttempt(scheduler.drawEndpoint(), scheduler.drawTimeout(), (_, error) -> {
            if (error == null) {
                allowsAnonymousOperation |= isAnonymous;
                if (!isAnonymous && random.nextInt(4) == 0) {
                    scheduler.scheduleRandomly(4 * meanPauseNanos, request::sendLateDuplicate);
                }
                acknowledgementListener.run();
            } else if (!isAnonymous
                    && !clients.getModel().isLostOperation(error)
                    && (random.nextInt(8) != 0
                            || (request.mayApply && model.countPendingOperations() > MAX_PENDING_COUNT))) {
                scheduler.scheduleRandomly(meanPauseNanos / 2, () -> sendAttempts(client, request, false));
                return;
            }
            if (!request.mayApply) {
                model.rejectOperation(request.operation);
            }
            request.read.close();
            isBusyByClient[client] = false;
            pendingWriteCount--;
            sendQuery();
        });
    }

    private ModelWrite drawOperation() {
        int tag = random.nextInt(targetTagCount);
        return switch (random.nextInt(6)) {
            case 0 -> ModelWrite.createDrop(Users.SHARED_PRODUCER, tag);
            case 1, 2 -> ModelWrite.drawReplacement(random, Users.SHARED_PRODUCER, tag);
            default -> ModelWrite.drawSave(random, Users.SHARED_PRODUCER, tag);
        };
    }

    private void sendNextUpdate() {
        if (scheduler.isStopped()) {
            return;
        }
        if (model.countStates() > 2 * MAX_STATE_COUNT) {
            scheduler.scheduleRandomly(meanPauseNanos, this::sendNextUpdate);
            return;
        }
        ModelWrite update = random.nextInt(5) == 0
                ? ModelWrite.drawDeletion(random, Users.SHARED_PRODUCER)
                : ModelWrite.drawUpdate(random, Users.SHARED_PRODUCER, 1, true);
        model.beginUpdate(update);
        pendingWriteCount++;
        sendUpdateAttempts(update, ++lastUpdateSequence);
    }

    private void sendUpdateAttempts(ModelWrite update, long sequence) {
        WriteOptions options = new WriteOptions("shared-updates", sequence, scheduler.drawTimeout());
        sendWrite(scheduler.drawEndpoint(), update, options, false, (_, error) -> {
            if (error == null) {
                model.acknowledgeUpdate();
                pendingWriteCount--;
                scheduler.scheduleRandomly(random.nextBoolean() ? 0 : 2 * meanPauseNanos, this::sendNextUpdate);
            } else {
                scheduler.scheduleRandomly(meanPauseNanos / 2, () -> sendUpdateAttempts(update, sequence));
            }
        });
    }

    private void sendQuery() {
        clients.getReader()
                .sendRandomQuery(scheduler.drawEndpoint(), Users.SHARED_PRODUCER, scheduler.drawTimeout())
                .thenAccept(hasResult -> statistics.incrementCounter(
                        hasResult ? "checked shared tag queries" : "failed shared tag queries"));
    }

    private void sendWrite(
            SimulatedNode node,
            ModelWrite write,
            WriteOptions options,
            boolean isLateDuplicate,
            SimulatedNode.Callback<Object> callback) {
        String description = "write " + options.producerId() + "#" + options.sequence() + " " + write.text();
        // The timeout of a replace applies to each of its steps: the start, the members and the commit.
        int stepCount = write.tagChange() != null && write.tagChange().isReplacement() ? 3 : 1;
        node.<Object>sendRequest(
                description,
                options.timeout().multipliedBy(stepCount),
                core -> write.sender().send(core, options),
                (result, error) -> {
                    if (error != null
                            && !error.getCode().isRetryable()
                            && !clients.getModel().isLostOperation(error)
                            && !(isLateDuplicate && error.getCode() == ErrorCode.CONFLICT)) {
                        throw new Violation(Violation.Check.ERROR_CODE, description + " failed: " + error.getMessage());
                    }
                    callback.handleReply(result, error);
                });
    }

    /** Returns whether {@code error} states that the attempt takes effect nowhere. */
    private static boolean isRejection(OrthantException error) {
        return error.getCode() == ErrorCode.OVERLOADED
                || error.getFailedRanges().stream()
                        .anyMatch(range -> range.outcome() == FailedRange.Outcome.REJECTED
                                && IdInterval.ofHalfOpen(range.fromId(), range.toId())
                                        .equals(IdInterval.ALL));
    }

    private static String getProducerId(int client) {
        return "shared-" + client;
    }
}
