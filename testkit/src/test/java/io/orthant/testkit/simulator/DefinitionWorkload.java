package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionException;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.DefineRequest;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.definitions.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Changes definitions through any node, and checks the expansions that queries get.
 *
 * <p>Each of two writers owns one <em>counter</em>, a definition of the tag {@code vN}, and raises N with each request. A query must
 * see at least the N that was acknowledged when it began. Further clients make a few <em>links</em> use each other, and delete them,
 * all at once. No catalog may then have a cycle or a link to a deleted one.
 */
final class DefinitionWorkload {
    private static final int COUNTER_COUNT = 2;
    private static final int LINK_COUNT = 3;
    private static final Pattern COUNTER_TAG = Pattern.compile("(?<=v)[0-9]+");

    private final SimulatedCluster cluster;
    private final RunStatistics statistics;
    private final RandomGenerator random;
    private final ClientScheduler scheduler;
    private final String namePrefix;
    private final Runnable acknowledgementListener;
    private final int[] sentValues = new int[COUNTER_COUNT];
    private final int[] acknowledgedValues = new int[COUNTER_COUNT];
    private boolean checksReplies = true;

    /** No definition's name may start with {@code namePrefix} yet. */
    DefinitionWorkload(
            SimulatedCluster cluster,
            RandomGenerator random,
            RunStatistics statistics,
            String namePrefix,
            Runnable acknowledgementListener) {
        this.cluster = cluster;
        this.random = random;
        this.statistics = statistics;
        this.namePrefix = namePrefix;
        this.acknowledgementListener = acknowledgementListener;
        scheduler = new ClientScheduler(cluster, random);
    }

    void start() {
        // A writer does not wait for its reply. The sequence keeps its earlier request from taking effect later.
        scheduler.repeatRandomly(600_000_000, () -> raiseCounter(random.nextInt(COUNTER_COUNT)));
        scheduler.repeatRandomly(400_000_000, this::sendQuery);
        scheduler.repeatRandomly(1_500_000_000, () -> {
            changeLink();
            changeLink();
        });
    }

    void stop() {
        scheduler.stop();
    }

    void setSuspended(boolean isSuspended) {
        scheduler.setSuspended(isSuspended);
    }

    /** Stops, and ignores all later replies, because a recovery is about to lose acknowledged changes. */
    void stopChecks() {
        stop();
        checksReplies = false;
    }

    /** Without faults, a change succeeds, and every range then has the catalog with all acknowledged changes. */
    void checkHealthyCluster() {
        int value = ++sentValues[0];
        cluster.repeatUntilSuccess(
                "raise a counter", random, core -> sendCounter(core, 0, value, SimulatedCluster.REQUEST_TIMEOUT));
        acknowledgedValues[0] = value;
        cluster.waitUntilNoDefect(
                () -> listLeaderCatalogs().stream().distinct().count() == 1
                        ? null
                        : "the ranges have different catalogs",
                SimulatedCluster.REQUEST_TIMEOUT);
        Catalog catalog = listLeaderCatalogs().getFirst();
        checkLinks(catalog);
        for (int counter = 0; counter < COUNTER_COUNT; counter++) {
            if (acknowledgedValues[counter] > 0) {
                var definition = catalog.getDefinitions().get(getCounterName(counter));
                checkValue(counter, definition == null ? "v0" : definition.expression(), acknowledgedValues[counter]);
            }
        }
    }

    private List<Catalog> listLeaderCatalogs() {
        List<Catalog> catalogs = new ArrayList<>();
        cluster.collectDescriptors().forEach((rangeId, descriptor) -> {
            SimulatedNode leader = cluster.findLeader(rangeId);
            if (!descriptor.interval().isEmpty()) {
                catalogs.add(
                        leader == null
                                ? Catalog.EMPTY
                                : leader.findReplica(rangeId).getView().catalog());
            }
        });
        return catalogs;
    }

    private void raiseCounter(int counter) {
        int value = ++sentValues[counter];
        Duration timeout = scheduler.drawTimeout();
        scheduler
                .drawEndpoint()
                .sendRequest(
                        "define " + getCounterName(counter) + " as v" + value,
                        timeout,
                        core -> sendCounter(core, counter, value, timeout),
                        (_, error) -> {
                            if (error != null) {
                                checkErrorCode(error, ErrorCode.CONFLICT);
                                return;
                            }
                            statistics.incrementCounter("acknowledged definitions");
                            acknowledgedValues[counter] = Math.max(acknowledgedValues[counter], value);
                            acknowledgementListener.run();
                            sendQuery();
                        });
    }

    private CompletableFuture<?> sendCounter(NodeCore core, int counter, int value, Duration timeout) {
        String name = getCounterName(counter);
        return core.getDefinitions()
                .putDefinition(
                        new DefineRequest(name, "v" + value, null, true, false),
                        "writer",
                        new WriteOptions(name, value, timeout));
    }

    /** Half of the queries read one chunk, and so one range. */
    private void sendQuery() {
        int counter = random.nextInt(COUNTER_COUNT);
        int minValue = acknowledgedValues[counter];
        if (minValue == 0) {
            return;
        }
        long firstId = Users.getChunkFirstId(random.nextInt(Users.CHUNK_COUNT));
        Duration timeout = scheduler.drawTimeout();
        ReadOptions options = new ReadOptions(
                random.nextBoolean() ? IdInterval.ALL : new IdInterval(firstId, firstId), true, timeout.toMillis());
        String text = "@" + getCounterName(counter);
        scheduler
                .drawEndpoint()
                .<String>sendRequest(
                        "count " + text + " in " + options.interval(),
                        timeout,
                        core -> core.getDefinitions()
                                .runQuery(
                                        List.of(text),
                                        null,
                                        options,
                                        expansion -> core.getQueries()
                                                .count(expansion.getExpression(), expansion.options())
                                                .thenApply(_ -> expansion.getExpression()))
                                .exceptionally(DefinitionWorkload::describeUnknownDefinition),
                        (expression, error) -> {
                            if (error != null) {
                                checkErrorCode(error);
                            } else if (checksReplies) {
                                statistics.incrementCounter("checked expansions");
                                checkValue(counter, expression, minValue);
                            }
                        });
    }

    /** Only the HTTP layer translates the error for an unknown definition. It reads as the value before the first change. */
    private static String describeUnknownDefinition(Throwable failure) {
        OrthantException error = OrthantException.from(failure);
        if (error.getCause() instanceof ExpressionException) {
            return "v0";
        }
        throw error;
    }

    private void checkValue(int counter, String expression, int minValue) {
        int value = COUNTER_TAG
                .matcher(expression)
                .results()
                .map(MatchResult::group)
                .mapToInt(Integer::parseInt)
                .sum();
        if (value < minValue || value > sentValues[counter]) {
            throw new Violation(
                    Violation.Check.ANSWER,
                    getCounterName(counter) + " stands for " + expression + ", but v" + minValue
                            + " was acknowledged before, and v" + sentValues[counter] + " is the last that was sent");
        }
    }

    private void changeLink() {
        String name = drawLinkName();
        String expression = random.nextInt(3) == 0 ? "ALL" : "@" + drawLinkName();
        boolean isDeletion = random.nextInt(4) == 0;
        Duration timeout = scheduler.drawTimeout();
        WriteOptions options = WriteOptions.withTimeout(timeout);
        scheduler
                .drawEndpoint()
                .<String>sendRequest(
                        isDeletion ? "delete " + name : "define " + name + " as " + expression,
                        timeout,
                        core -> (isDeletion
                                        ? core.getDefinitions().deleteDefinition(name, options)
                                        : core.getDefinitions()
                                                .putDefinition(new DefineRequest(name, expression), "linker", options))
                                .thenApply(_ -> "done")
                                .exceptionally(DefinitionWorkload::describeUnknownDefinition),
                        (_, error) -> {
                            if (error != null) {
                                checkErrorCode(error, ErrorCode.CONFLICT, ErrorCode.NOT_FOUND);
                            } else if (checksReplies) {
                                listLeaderCatalogs().forEach(this::checkLinks);
                            }
                        });
    }

    private void checkLinks(Catalog catalog) {
        for (String name : catalog.getDefinitions().keySet()) {
            String expression = "@" + name;
            for (int depth = 0; expression.startsWith("@"); depth++) {
                var definition = catalog.getDefinitions().get(expression.substring(1));
                if (definition == null || depth == LINK_COUNT) {
                    throw new Violation(
                            Violation.Check.ANSWER,
                            name + " leads to a cycle or a deleted definition in " + catalog.getDefinitions());
                }
                expression = definition.expression();
            }
        }
    }

    private String getCounterName(int counter) {
        return namePrefix + "counter" + counter;
    }

    private String drawLinkName() {
        return namePrefix + "link" + random.nextInt(LINK_COUNT);
    }

    private static void checkErrorCode(OrthantException error, ErrorCode... expectedCodes) {
        if (!error.getCode().isRetryable() && !List.of(expectedCodes).contains(error.getCode())) {
            throw new Violation(Violation.Check.ERROR_CODE, "a request for a definition failed: " + error.getMessage());
        }
    }
}
