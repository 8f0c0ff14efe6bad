package io.orthant.testkit.simulator;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.UserResponse;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.report.Reports;
import io.orthant.server.node.NodeCore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws aggregates, crosstabs, lookups and breakdowns with a base. All numbers of one report must fit one state of each cell. */
final class ModelReports {
    record Report<T>(
            String text, Function<NodeCore, CompletableFuture<T>> sender, BiConsumer<ReferenceModel.Read, T> checker) {}

    private static final long HALF = Decimals.ONE / 2;

    /** A tag or a sum of tags, in halves. {@code covered} has the users whom an aggregate of it counts. */
    private record Quantity(String text, ModelExpression covered, Measure.Weight halves) {
        ModelExpression selectUsers(String condition, IntPredicate filter) {
            return covered.intersect(new ModelExpression(
                    text + condition,
                    (producer, state) -> IntStream.range(0, Users.USERS_PER_CELL)
                            .filter(user -> filter.test(halves.getWeight(producer, state, user)))
                            .map(user -> 1 << user)
                            .sum()));
        }

        Measure sumOver(ModelExpression users) {
            return new Measure("the halves of ", users.intersect(selectUsers("", _ -> true)), halves);
        }
    }

    /** The numbers of a response, each with its meaning. */
    private record Totals(List<Measure> measures, List<Long> values) {
        Totals() {
            this(new ArrayList<>(), new ArrayList<>());
        }

        void addTotal(Measure measure, long value) {
            measures.add(measure);
            values.add(value);
        }

        void addCount(ModelExpression users, long count) {
            addTotal(Measure.ofCount(users), count);
        }

        void checkTotals(ReferenceModel.Read read, IdInterval interval) {
            read.checkTotals(
                    measures,
                    interval,
                    values.stream().mapToLong(Long::longValue).toArray());
        }
    }

    private final RandomGenerator random;
    private final int owner;
    private final ModelExpression audience;
    private final ReadOptions options;

    ModelReports(RandomGenerator random, int owner, ModelExpression audience, ReadOptions options) {
        this.random = random;
        this.owner = owner;
        this.audience = audience;
        this.options = options;
    }

    Report<?> drawReport() {
        return switch (random.nextInt(4)) {
            case 0 -> drawAggregate();
            case 1 -> drawCrosstab();
            case 2 -> drawLookup();
            default -> drawIndexes();
        };
    }

    private Report<AggregateResponse> drawAggregate() {
        Quantity quantity = drawQuantity();
        int bound = random.nextInt(-1, 5);
        return new Report<>(
                "aggregate " + quantity.text + " of " + audience,
                core -> createReports(core)
                        .computeAggregate(audience.text(), quantity.text + " >= 0", List.of(bound * HALF), options),
                (read, response) -> {
                    Totals totals = new Totals();
                    totals.addCount(audience.intersect(quantity.covered), response.count());
                    totals.addTotal(quantity.sumOver(audience), parseHalves(response.sum()));
                    totals.addCount(
                            audience.intersect(quantity.selectUsers(" below the bound", value -> value < bound)),
                            response.histogram()[0]);
                    totals.addCount(
                            audience.intersect(quantity.selectUsers(" from the bound", value -> value >= bound)),
                            response.histogram()[1]);
                    if (response.count() > 0) {
                        long minimum = parseHalves(response.minimum());
                        long maximum = parseHalves(response.maximum());
                        totals.addCount(
                                audience.intersect(quantity.selectUsers(
                                        " beyond the extremes", value -> value < minimum || value > maximum)),
                                0);
                        for (long extreme : List.of(minimum, maximum)) {
                            read.checkNotEmpty(
                                    audience.intersect(
                                            quantity.selectUsers(" == " + extreme / 2.0, value -> value == extreme)),
                                    options.interval());
                        }
                    }
                    totals.checkTotals(read, options.interval());
                });
    }

    private Report<CrosstabResponse> drawCrosstab() {
        List<ModelExpression> rows = Stream.generate(() -> ModelExpression.drawQuery(random, owner))
                .limit(2)
                .toList();
        List<ModelExpression> columns = ModelReader.listTags(owner).subList(random.nextInt(3), Users.TAGS_PER_PRODUCER);
        Quantity quantity = drawQuantity();
        boolean hasSums = random.nextBoolean();
        List<List<String>> labels = Stream.of(rows, columns)
                .map(axis -> axis.stream().map(ModelExpression::text).toList())
                .toList();
        List<String> texts = new ArrayList<>(List.of(audience.text()));
        labels.forEach(texts::addAll);
        if (hasSums) {
            texts.add(quantity.text + " >= 0");
        }
        return new Report<>(
                "crosstab " + texts,
                core -> createReports(core).computeCrosstab(texts, labels, hasSums, options),
                (read, response) -> {
                    Totals totals = new Totals();
                    for (int cell = 0; cell < rows.size() * columns.size(); cell++) {
                        ModelExpression users = audience.intersect(rows.get(cell / columns.size()))
                                .intersect(columns.get(cell % columns.size()));
                        totals.addCount(users, response.counts()[cell]);
                        if (hasSums) {
                            totals.addTotal(
                                    quantity.sumOver(users),
                                    parseHalves(response.sums().get(cell)));
                        }
                    }
                    totals.checkTotals(read, options.interval());
                });
    }

    private Report<UserResponse> drawLookup() {
        long userId = Users.getUserId(
                Users.getCell(owner, random.nextInt(Users.CHUNK_COUNT)), random.nextInt(Users.USERS_PER_CELL));
        return new Report<>(
                "user " + userId + " with " + audience,
                core -> createReports(core)
                        .lookUpUser(IdSet.of(userId), Users.getTagPrefix(owner), audience.text(), options),
                (read, response) -> {
                    Map<String, String> values = response.tags().stream()
                            .collect(Collectors.toMap(UserResponse.TagValue::tag, UserResponse.TagValue::value));
                    Totals totals = new Totals();
                    totals.addCount(ModelExpression.ALL, response.known() ? 1 : 0);
                    totals.addCount(
                            new ModelExpression("suppressed", (_, state) -> state.getSuppressedUsers()),
                            response.suppressed() ? 1 : 0);
                    totals.addCount(audience, response.matches() ? 1 : 0);
                    for (int tag = 0; tag < Users.TAGS_PER_PRODUCER; tag++) {
                        Quantity quantity = createQuantity(tag);
                        totals.addCount(quantity.covered, values.containsKey(quantity.text) ? 1 : 0);
                        totals.addTotal(
                                quantity.sumOver(quantity.covered),
                                parseHalves(values.getOrDefault(quantity.text, "0")));
                    }
                    totals.checkTotals(read, new IdInterval(userId, userId));
                });
    }

    private Report<BreakdownResponse> drawIndexes() {
        ModelExpression base = ModelExpression.drawQuery(random, owner);
        List<ModelExpression> tags = ModelReader.listTags(owner).subList(0, 2);
        TagSelection selection = TagSelection.ofTags(
                        tags.stream().map(ModelExpression::text).toList())
                .withBase(base.text());
        return new Report<>(
                "breakdown " + audience + " by " + selection,
                core -> core.getQueries().computeBreakdown(audience.text(), selection, options),
                (read, response) -> {
                    Map<String, TagCount> rows =
                            response.tags().stream().collect(Collectors.toMap(TagCount::tag, row -> row));
                    Totals totals = new Totals();
                    totals.addCount(audience, response.count());
                    totals.addCount(base, response.baseCount());
                    for (ModelExpression tag : tags) {
                        totals.addCount(
                                audience.intersect(tag), rows.get(tag.text()).count());
                        totals.addCount(
                                base.intersect(tag), rows.get(tag.text()).baseCount());
                    }
                    totals.checkTotals(read, options.interval());
                });
    }

    private Quantity drawQuantity() {
        Quantity first = createQuantity(random.nextInt(Users.TAGS_PER_PRODUCER));
        Quantity second = createQuantity(random.nextInt(Users.TAGS_PER_PRODUCER));
        return random.nextBoolean()
                ? first
                : new Quantity(
                        "SUM(" + first.text + ", " + second.text + ")",
                        ModelExpression.ALL,
                        (producer, state, user) -> first.halves.getWeight(producer, state, user)
                                + second.halves.getWeight(producer, state, user));
    }

    private Quantity createQuantity(int tag) {
        return new Quantity(
                Users.getTagName(owner, tag),
                ModelExpression.ofTag(owner, tag),
                (producer, state, user) -> producer == owner ? state.getHalves(tag, user) : 0);
    }

    private static Reports createReports(NodeCore core) {
        return new Reports(core.getQueries(), core.getView());
    }

    private static long parseHalves(String decimal) {
        long millionths = Decimals.parse(decimal);
        if (millionths % HALF != 0) {
            throw new Violation(Violation.Check.ANSWER, "the value " + decimal + " is no multiple of 0.5");
        }
        return millionths / HALF;
    }
}
