package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.coordinator.read.context.ReadOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A cluster with model-checked clients, and blocking requests for the scripted parts of a run. */
final class CheckedCluster {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** A restarted node may need a few attempts to learn the routes; with one timeout of 5 s each. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final SimulatedCluster cluster;
    private final ReferenceModel model = new ReferenceModel();
    private final RandomGenerator random;
    private final ModelReader reader;
    private final List<ModelProducer> producers;

    CheckedCluster(SimulatedCluster cluster) {
        this(cluster, 0);
    }

    /** The cluster must have no users, and no producer may have sent a sequence above {@code lastSequence}. */
    CheckedCluster(SimulatedCluster cluster, long lastSequence) {
        this.cluster = cluster;
        random = cluster.getSimulation().getRandom().split();
        reader = new ModelReader(model, random);
        producers = IntStream.range(0, Users.PRODUCER_COUNT)
                .mapToObj(producer -> new ModelProducer(model, producer, lastSequence))
                .toList();
    }

    ReferenceModel getModel() {
        return model;
    }

    ModelReader getReader() {
        return reader;
    }

    List<ModelProducer> getProducers() {
        return producers;
    }

    /** Begins a request of producer 1 that changes a tag in the chunks that start inside {@code interval}. */
    ModelProducer.Request beginUpdate(IdInterval interval) {
        long mask = 0;
        for (int chunk = 0; chunk < Users.CHUNK_COUNT; chunk++) {
            mask |= interval.contains(Users.getChunkFirstId(chunk)) ? 0xFFL << (8 * chunk) : 0;
        }
        long members = random.nextLong() | 0x0101010101010101L;
        List<ModelWrite.Step> steps = mask == 0
                ? List.of()
                : List.of(new ModelWrite.Step(Kind.REMOVE, 0, mask), new ModelWrite.Step(Kind.ADD, 0, members & mask));
        return producers.get(1).beginRequest(ModelWrite.createUpdate(1, steps, new long[0]), false);
    }

    /** Returns whether an update of {@code interval} through {@code node} is acknowledged within a few attempts. */
    boolean tryUpdate(SimulatedNode node, IdInterval interval) {
        ModelProducer.Request request = beginUpdate(interval);
        return repeatAttempt(() -> request.sendAttempt(node, REQUEST_TIMEOUT));
    }

    /** Returns whether a count of {@code interval} through {@code node} gets a result within a few attempts. */
    boolean tryCount(SimulatedNode node, IdInterval interval) {
        return repeatAttempt(() -> sendCount(node, interval, REQUEST_TIMEOUT));
    }

    CompletableFuture<Boolean> sendCount(SimulatedNode node, IdInterval interval, Duration timeout) {
        List<ModelExpression> expressions = new ArrayList<>(ModelReader.listTags(1));
        expressions.add(ModelExpression.ALL);
        return reader.sendCounts(node, expressions, new ReadOptions(interval, true, timeout.toMillis()));
    }

    /** Checks that every node serves, and that the members of every tag are right. */
    void checkAllData() {
        IntStream.range(0, Users.PRODUCER_COUNT).forEach(this::checkMembers);
        for (SimulatedNode node : cluster.getNodes()) {
            requireSuccess(tryUpdate(node, IdInterval.ALL), "an update", node);
            requireSuccess(tryCount(node, IdInterval.ALL), "a count", node);
        }
        cluster.checkReplicas();
    }

    /** Checks the members of each tag of {@code producer}, and which of them have a value below or up to 1. */
    void checkMembers(int producer) {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, REQUEST_TIMEOUT.toMillis());
        List<ModelExpression> tags = new ArrayList<>(ModelReader.listTags(producer));
        for (int tag = 0; tag < Users.TAGS_PER_PRODUCER; tag++) {
            tags.add(ModelExpression.ofComparison(producer, tag, random.nextInt(2, 4)));
        }
        for (ModelExpression tag : tags) {
            SimulatedNode node = cluster.drawNode(random);
            requireSuccess(repeatAttempt(() -> reader.sendUsers(node, tag, options, 1000)), "listing users", node);
        }
    }

    private void requireSuccess(boolean isSuccess, String action, SimulatedNode node) {
        if (!isSuccess) {
            throw new Violation(
                    Violation.Check.LIVENESS,
                    action + " through " + node + " fails without faults" + cluster.describeReplicas());
        }
    }

    private boolean repeatAttempt(Supplier<CompletableFuture<Boolean>> attempt) {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            if (cluster.getSimulation().awaitResult(attempt.get())) {
                return true;
            }
            cluster.getSimulation().runFor(Duration.ofSeconds(1));
        }
        return false;
    }
}
