package io.orthant.testkit.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.node.NodeCore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sends queries and checks their results against the reference model. Each returns whether it got a result. */
final class ModelReader {
    private final ReferenceModel model;
    private final RandomGenerator random;

    ModelReader(ReferenceModel model, RandomGenerator random) {
        this.model = model;
        this.random = random;
    }

    /** Sends a query of a random kind that concerns the tags of {@code producer}. */
    CompletableFuture<Boolean> sendRandomQuery(SimulatedNode node, int producer, Duration timeout) {
        ModelExpression expression = ModelExpression.drawQuery(random, producer);
        ReadOptions options = new ReadOptions(Users.drawInterval(random), true, timeout.toMillis());
        return switch (random.nextInt(16)) {
            case 0 -> sendUsers(node, expression, options, 1 + random.nextInt(100));
            case 1 -> sendExport(node, expression, options);
            case 2 -> sendBreakdown(node, expression, producer, options);
            case 3 -> sendOverlap(node, expression, ModelExpression.drawQuery(random, producer), options);
            case 4, 5, 6, 7 -> sendCounts(node, listTags(producer), options);
            case 8 -> sendListing(node, producer, options);
            case 9, 10, 11 ->
                sendReport(node, new ModelReports(random, producer, expression, options).drawReport(), options);
            default -> sendCount(node, expression, options);
        };
    }

    CompletableFuture<Boolean> sendCount(SimulatedNode node, ModelExpression expression, ReadOptions options) {
        return sendQuery(
                node,
                "count " + expression,
                options,
                queries -> queries.count(expression.text(), options),
                (read, response) ->
                        read.checkCounts(List.of(expression), options.interval(), new long[] {response.count()}));
    }

    CompletableFuture<Boolean> sendCounts(SimulatedNode node, List<ModelExpression> expressions, ReadOptions options) {
        return sendQuery(
                node,
                "counts " + expressions,
                options,
                queries -> queries.countAll(
                        expressions.stream().map(ModelExpression::text).toList(), options),
                (read, response) -> read.checkCounts(expressions, options.interval(), response.counts()));
    }

    CompletableFuture<Boolean> sendUsers(
            SimulatedNode node, ModelExpression expression, ReadOptions options, int limit) {
        return sendQuery(
                node,
                "users " + expression,
                options,
                queries -> queries.listUsers(expression.text(), limit, options, _ -> {}),
                (read, response) -> read.checkUserIds(
                        expression,
                        options.interval().intersect(IdInterval.ofHalfOpen(0, response.nextId())),
                        response.userIds()));
    }

    static List<ModelExpression> listTags(int producer) {
        return IntStream.range(0, Users.TAGS_PER_PRODUCER)
                .mapToObj(tag -> ModelExpression.ofTag(producer, tag))
                .toList();
    }

    private <T> CompletableFuture<Boolean> sendReport(
            SimulatedNode node, ModelReports.Report<T> report, ReadOptions options) {
        return sendQuery(
                node,
                report.text(),
                options,
                Duration.ofMillis(options.timeoutMillis()),
                report.sender(),
                report.checker());
    }

    private CompletableFuture<Boolean> sendOverlap(
            SimulatedNode node, ModelExpression first, ModelExpression second, ReadOptions options) {
        return sendQuery(
                node,
                "overlap " + first + ", " + second,
                options,
                queries -> queries.computeOverlap(List.of(first.text(), second.text()), options),
                (read, response) -> read.checkCounts(
                        List.of(first, first.intersect(second), second.intersect(first), second),
                        options.interval(),
                        Arrays.stream(response.counts())
                                .flatMapToLong(Arrays::stream)
                                .toArray()));
    }

    private CompletableFuture<Boolean> sendBreakdown(
            SimulatedNode node, ModelExpression audience, int producer, ReadOptions options) {
        List<ModelExpression> tags = listTags(producer);
        TagSelection selection = random.nextBoolean()
                ? TagSelection.ofPrefix(Users.getTagPrefix(producer))
                : TagSelection.ofTags(tags.stream().map(ModelExpression::text).toList());
        return sendQuery(
                node,
                "breakdown " + audience + " by " + selection,
                options,
                queries -> queries.computeBreakdown(audience.text(), selection, options),
                (read, response) -> {
                    read.checkCounts(
                            Stream.concat(Stream.of(audience), tags.stream().map(audience::intersect))
                                    .toList(),
                            options.interval(),
                            LongStream.concat(LongStream.of(response.count()), selectCounts(tags, response.tags()))
                                    .toArray());
                });
    }

    private CompletableFuture<Boolean> sendListing(SimulatedNode node, int producer, ReadOptions options) {
        List<ModelExpression> tags = listTags(producer);
        String prefix = Users.getTagPrefix(producer);
        return sendQuery(
                node,
                "tags " + prefix,
                options,
                queries -> queries.listTags(prefix, null, tags.size(), options),
                (read, response) -> read.checkCounts(
                        tags,
                        options.interval(),
                        selectCounts(tags, response.tags()).toArray()));
    }

    private static LongStream selectCounts(List<ModelExpression> tags, List<TagCount> counts) {
        Map<String, Long> countsByTag = counts.stream().collect(Collectors.toMap(TagCount::tag, TagCount::count));
        return tags.stream().mapToLong(tag -> countsByTag.getOrDefault(tag.text(), 0L));
    }

    private CompletableFuture<Boolean> sendExport(SimulatedNode node, ModelExpression expression, ReadOptions options) {
        // The timeout of an export applies to each range, and a run has fewer than 32.
        return sendQuery(
                node,
                "export " + expression,
                options,
                Duration.ofMillis(32 * options.timeoutMillis()),
                core -> core.getQueries()
                        .openExport(expression.text(), ExportFormat.TEXT, options)
                        .thenCompose(stream -> readText(stream, "")),
                (read, text) -> read.checkUserIds(
                        expression,
                        options.interval(),
                        text.lines().mapToLong(Long::parseLong).toArray()));
    }

    private static CompletableFuture<String> readText(ExportStream stream, String text) {
        return stream.readBlock().thenCompose(block -> {
            if (block == null) {
                stream.close();
                return CompletableFuture.completedFuture(text);
            }
            return readText(stream, text + US_ASCII.decode(block));
        });
    }

    private <T> CompletableFuture<Boolean> sendQuery(
            SimulatedNode node,
            String text,
            ReadOptions options,
            Function<QueryCoordinator, CompletableFuture<T>> query,
            BiConsumer<ReferenceModel.Read, T> checker) {
        return sendQuery(
                node,
                text,
                options,
                Duration.ofMillis(options.timeoutMillis()),
                core -> query.apply(core.getQueries()),
                checker);
    }

    private <T> CompletableFuture<Boolean> sendQuery(
            SimulatedNode node,
            String text,
            ReadOptions options,
            Duration timeout,
            Function<NodeCore, CompletableFuture<T>> query,
            BiConsumer<ReferenceModel.Read, T> checker) {
        ReferenceModel.Read read = model.openRead();
        CompletableFuture<Boolean> hasResult = new CompletableFuture<>();
        node.<T>sendRequest(text + " in " + options.interval(), timeout, query::apply, (result, error) -> {
            read.close();
            if (error == null) {
                checker.accept(read, result);
            } else if (!error.getCode().isRetryable()) {
                throw new Violation(Violation.Check.ERROR_CODE, text + " failed: " + error.getMessage());
            }
            hasResult.complete(error == null);
        });
        return hasResult;
    }
}
