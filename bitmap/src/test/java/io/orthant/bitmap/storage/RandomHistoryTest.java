package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Aggregation;
import io.orthant.bitmap.evaluation.Crosstab;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.Selection;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.Operator;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.values.Totals;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Compares random histories of updates, checkpoints, evictions, splits and restarts with {@link ReferenceModel}. */
class RandomHistoryTest {
    private static final long LAST_CHUNK = Long.MAX_VALUE >>> 16;
    private static final long[] CHUNKS = {0, 1, 2, 3, 9, 65_535, 65_536, 1L << 40, LAST_CHUNK - 1, LAST_CHUNK};
    private static final List<String> TAGS =
            List.of("a", "a1", "a2", "ab", "b", "b c", "é", "\uFFFD", "\uD83D\uDE00", "z".repeat(256));
    private static final List<String> PREFIXES = List.of("", "a", "a1", "b", "missing");
    /** Around the limits of candidate lists, edits, arrays and ID set arrays. */
    private static final int[] CARDINALITIES = {1, 1, 2, 3, 8, 20, 60, 96, 257, 500, 513, 1_030, 4_200, 40_000};

    private record Half(
            RangeStore store,
            ReferenceModel model,
            @Nullable Checkpoint checkpoint) {
        void close() {
            if (checkpoint != null) {
                store.abortCheckpoint(checkpoint);
            }
            store.close();
        }
    }

    /** The other halves of all splits, which share blocks with {@link #store}. */
    private final Deque<Half> otherHalves = new ArrayDeque<>();

    private final Evaluator evaluator = Evaluator.getForCurrentThread();
    private NativeHeap heap;
    private SplittableRandom random;
    private boolean isCompact;
    private boolean hasValues;
    private long[] chunks;
    private RangeStore store;
    private ReferenceModel model;
    private Checkpoint checkpoint;
    private long clockSeconds;

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void matchesReferenceModel(@ForAll long seed) throws IOException {
        random = new SplittableRandom(seed);
        heap = new NativeHeap(random.nextBoolean() ? 0 : Long.MAX_VALUE);
        isCompact = random.nextBoolean();
        hasValues = random.nextInt(3) == 0;
        chunks = random.ints(1 + random.nextInt(4), 0, isCompact ? 5 : CHUNKS.length)
                .mapToLong(index -> CHUNKS[index])
                .toArray();
        store = RangeStore.create(heap, IdInterval.ALL);
        model = new ReferenceModel();
        checkpoint = null;
        otherHalves.clear();
        RangeVersion oldVersion = store.getVersion().retain();
        ReferenceModel oldModel = model.slice(IdInterval.ALL);
        for (int step = 0; step < 60; step++) {
            if (!otherHalves.isEmpty() && random.nextInt(6) == 0) {
                switchHalf(otherHalves.remove());
            }
            store.setClockMillis(1000 * ++clockSeconds);
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3, 4, 5 -> advanceCheckpoint();
                case 6 -> splitRange();
                case 7 -> saveTag();
                case 9, 10 -> store.evictTags(Long.MAX_VALUE);
                case 8 -> {
                    store.getHeap().evacuateRegions(Long.MAX_VALUE);
                    store.moveEvacuatedTags();
                    oldVersion.release();
                    oldVersion = random.nextBoolean()
                            ? store.getVersion().retain()
                            : store.getVersion().retainWithoutBitsets();
                    oldModel = model.slice(IdInterval.ALL);
                }
                default -> applyBatch();
            }
            checkQueries(store.getVersion(), model);
            if (random.nextInt(8) == 0) {
                checkQueries(oldVersion, oldModel);
            }
        }
        checkContent(store.getVersion(), model);
        checkContent(oldVersion, oldModel);
        otherHalves.forEach(half -> checkContent(half.store().getVersion(), half.model()));
        oldVersion.release();
        otherHalves.add(new Half(store, model, checkpoint));
        otherHalves.forEach(Half::close);
        assertThat(heap.getUsedBytes()).isZero();
        heap.close();
    }

    private void applyBatch() {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        int overflowCount = 0;
        for (int index = random.nextInt(6); index >= 0; index--) {
            if (hasValues && random.nextInt(4) == 0) {
                overflowCount += appendValues(batch);
                continue;
            }
            Kind kind = switch (random.nextInt(50)) {
                case 0 -> Kind.CLEAR;
                case 1 -> Kind.DROP;
                case 2 -> Kind.DELETE_USERS;
                case 3 -> Kind.ADD_KNOWN_USERS;
                case 4, 5 -> Kind.SUPPRESS_USERS;
                case 6 -> Kind.UNSUPPRESS_USERS;
                default -> random.nextInt(3) == 0 ? Kind.REMOVE : Kind.ADD;
            };
            String tag = kind.compareTo(Kind.DELETE_USERS) >= 0 ? UpdateBatch.NO_TAG : pick(TAGS);
            long[] ids = kind == Kind.CLEAR || kind == Kind.DROP ? new long[0] : generateIds(tag);
            batch.append(kind, tag, IdSet.of(ids));
            model.apply(kind, tag, ids);
            if (kind == Kind.ADD || kind == Kind.CLEAR) {
                model.addSecondsByTag.put(tag, clockSeconds);
            }
        }
        store.apply(batch.build());
        assertThat(UserValues.takeOverflows(store).getPairCount()).isEqualTo(overflowCount);
    }

    /** Returns the number of overflows. The first three tags get values, and only the third the largest. */
    private int appendValues(UpdateBatch.Builder batch) {
        int tagIndex = random.nextInt(3);
        String tag = TAGS.get(tagIndex);
        Kind kind = random.nextBoolean() ? Kind.PUT : Kind.INCREMENT;
        IdSet ids = IdSet.of(generateIds(tag));
        int count = (int) ids.getCardinality();
        LongStream values = switch (random.nextInt(3 + tagIndex / 2)) {
            case 0 -> LongStream.generate(() -> Decimals.ONE).limit(count);
            case 1 -> random.longs(count, -3, 4).map(value -> value * Decimals.ONE);
            case 2 -> random.longs(count, 0, 500).map(cents -> cents * Decimals.getUnit(2));
            default -> random.longs(count, 0, Decimals.MAX_VALUE);
        };
        IdValues pairs = new IdValues(ids, values.toArray());
        batch.appendValues(kind, tag, pairs);
        model.addSecondsByTag.put(tag, clockSeconds);
        return model.applyValues(kind, tag, pairs);
    }

    /** Half of the tags stay sparse. Values often come from a small pool, so that updates meet each other. */
    private long[] generateIds(String tag) {
        boolean isSparse = TAGS.indexOf(tag) % 2 == 1;
        LongStream.Builder ids = LongStream.builder();
        for (int part = random.nextInt(3); part >= 0; part--) {
            long baseId = chunks[random.nextInt(chunks.length)] << 16;
            int count = CARDINALITIES[random.nextInt(isSparse || random.nextBoolean() ? 6 : CARDINALITIES.length)];
            int first = random.nextInt(65_536);
            IntStream values = switch (random.nextInt(isSparse ? 12 : 13)) {
                case 0, 1, 2, 3, 4 -> random.ints(count, -20, 20).map(value -> value & 0xFFFF);
                case 5, 6 -> IntStream.range(first, Math.min(65_536, first + count));
                case 12 -> random.nextInt(4) == 0 ? IntStream.range(0, 65_536) : IntStream.empty();
                default -> random.ints(count, 0, 65_536);
            };
            values.forEach(value -> ids.add(baseId + value));
        }
        if (!isCompact && random.nextInt(10) == 0) {
            random.longs(5, 0, Long.MAX_VALUE).forEach(ids);
        }
        return ids.build().filter(store.getVersion().getInterval()::contains).toArray();
    }

    private void advanceCheckpoint() throws IOException {
        if (checkpoint == null) {

            checkpoint = store.beginCheckpoint(random.nextInt(5) == 0);
            return;
        }
        if (random.nextInt(4) == 0) {
            store.abortCheckpoint(checkpoint);
        } else {
            long expectedDigest = checkpoint.getVersion().computeDigest();
            List<Long> expectedIdleSeconds = listIdleSeconds(checkpoint.getVersion());
            int retainedCount = random.nextInt(SegmentSource.listFiles(store).size() + 1);
            SegmentSource source =
                    Stores.finishCheckpoint(store, checkpoint, checkpoint.isRenumbering() ? 0 : retainedCount);
            try (RangeStore reopened =
                    source.loadStore(heap, checkpoint.getVersion().getInterval())) {
                assertThat(reopened.getVersion().computeDigest()).isEqualTo(expectedDigest);
                assertThat(listIdleSeconds(reopened.getVersion())).isEqualTo(expectedIdleSeconds);
            }
        }
        checkpoint = null;
    }

    private List<Long> listIdleSeconds(RangeVersion version) {
        return version.streamTags("", null)
                .map(key -> version.getIdleSeconds(key, 1000 * clockSeconds))
                .toList();
    }

    private void splitRange() {
        long atId = (chunks[random.nextInt(chunks.length)] + random.nextInt(2)) << 16;
        IdInterval interval = store.getVersion().getInterval();
        if (atId <= interval.firstId() || atId > interval.lastId() || random.nextBoolean()) {
            return;
        }
        RangeStore right = store.splitOff(atId);
        ReferenceModel rightModel = model.slice(new IdInterval(atId, interval.lastId()));
        model = model.slice(new IdInterval(interval.firstId(), atId - 1));
        checkContent(store.getVersion(), model);
        checkContent(right.getVersion(), rightModel);
        Half rightHalf = new Half(right, rightModel, null);
        if (rightModel.knownUsers.getLongCardinality() > model.knownUsers.getLongCardinality()) {
            switchHalf(rightHalf);
        } else {
            otherHalves.add(rightHalf);
        }
        // An empty half would take steps from those with data.
        otherHalves.stream().filter(half -> half.model().knownUsers.isEmpty()).forEach(Half::close);
        otherHalves.removeIf(half -> half.model().knownUsers.isEmpty());
    }

    private void switchHalf(Half half) {
        otherHalves.add(new Half(store, model, checkpoint));
        store = half.store();
        model = half.model();
        checkpoint = half.checkpoint();
    }

    private void saveTag() {
        String tag = pick(TAGS);
        Expression expression = generateExpression(2);
        model.tags.put(tag, model.evaluate(expression));
        model.valuesByTag.remove(tag);
        model.addSecondsByTag.put(tag, clockSeconds);
        assertThat(store.saveTag(tag, Plan.compile(expression)))
                .isEqualTo(model.getMembers(tag).getLongCardinality());
    }

    private void checkContent(RangeVersion version, ReferenceModel expected) {
        RangeStore rebuilt = RangeStore.create(heap, version.getInterval());
        for (String tag : TAGS) {
            long[] members = expected.getMembers(tag).toArray();
            assertThat(version.hasTag(tag)).isEqualTo(expected.tags.containsKey(tag));
            Plan plan = Plan.compile(new Expression.Tag(tag));
            assertThat(evaluator
                            .select(plan, version, IdInterval.ALL, Long.MAX_VALUE, Integer.MAX_VALUE)
                            .ids())
                    .isEqualTo(IdSet.of(members));
            if (version.hasTag(tag)) {
                assertThat(version.createTagReader(Integer.MAX_VALUE, Integer.MAX_VALUE)
                                .apply(TagKey.of(tag)))
                        .isEqualTo(IdSet.of(members));
                if (expected.valuesByTag.containsKey(tag)) {
                    long[] values = Arrays.stream(members)
                            .map(userId -> expected.getValue(tag, userId))
                            .toArray();
                    try (TagView view = new TagView()) {
                        view.open(version, TagKey.of(tag));
                        assertThat(UserValues.readValues(version, view, IdSet.of(members))
                                        .getValues())
                                .isEqualTo(values);
                    }
                    rebuilt.apply(new UpdateBatch.Builder()
                            .appendValues(Kind.PUT, tag, new IdValues(IdSet.of(members), values))
                            .build());
                } else {
                    Stores.apply(rebuilt, Kind.ADD, tag, members);
                }
                assertThat(version.getIdleSeconds(TagKey.of(tag), 1000 * clockSeconds))
                        .isEqualTo(clockSeconds - expected.addSecondsByTag.get(tag));
            }
        }
        Stores.apply(rebuilt, Kind.ADD_KNOWN_USERS, UpdateBatch.NO_TAG, expected.knownUsers.toArray());
        IdSet suppressedUsers = IdSet.of(expected.suppressedUsers.toArray());
        assertThat(SuppressionList.streamUsers(version, IdInterval.ALL).reduce(IdSet.EMPTY, IdSets::unite))
                .isEqualTo(suppressedUsers);
        assertThat(SuppressionList.selectUsers(
                        version, IdSets.unite(suppressedUsers, IdSet.of(expected.knownUsers.toArray()))))
                .isEqualTo(suppressedUsers);
        Stores.apply(rebuilt, Kind.SUPPRESS_USERS, UpdateBatch.NO_TAG, suppressedUsers.toArray());
        assertThat(version.computeDigest()).isEqualTo(rebuilt.getVersion().computeDigest());
        rebuilt.close();
    }

    private void checkQueries(RangeVersion version, ReferenceModel expected) {
        String prefix = pick(PREFIXES);
        List<String> tags = expected.listTags(prefix);
        assertThat(version.listTags(prefix, null, 100)).isEqualTo(tags);
        assertThat(version.hasTagWithPrefix(prefix)).isEqualTo(!tags.isEmpty());

        IdInterval interval = random.nextInt(6) == 0 ? generateInterval() : IdInterval.ALL;
        List<Expression> expressions = List.of(generateExpression(3), generateExpression(2), generateExpression(1));
        List<Plan> plans = expressions.stream().map(Plan::compile).toList();
        List<Roaring64NavigableMap> results = expressions.stream()
                .map(expression -> ReferenceModel.clip(expected.evaluate(expression), interval))
                .toList();
        long[] counts = evaluator.countAll(plans, version, interval);
        long[][] overlaps = evaluator.countOverlaps(plans, version, interval);
        for (int index = 0; index < plans.size(); index++) {
            assertThat(evaluator.count(plans.get(index), version, interval))
                    .as("%s", expressions.get(index))
                    .isEqualTo(results.get(index).getLongCardinality())
                    .isEqualTo(counts[index]);
            assertThat(overlaps[0][index])
                    .isEqualTo(ReferenceModel.intersect(results.getFirst(), results.get(index))
                            .getLongCardinality())
                    .isEqualTo(overlaps[index][0]);
        }

        Roaring64NavigableMap result = results.getLast();
        int[] tagIds = version.streamTagIds(prefix, null).toArray();
        assertThat(version.toKeys(Arrays.stream(tagIds)).map(TagKey::toString)).containsExactlyElementsOf(tags);
        assertThat(Evaluator.startTagCounts(evaluator.materialize(plans.getLast(), version, interval), tagIds, 100, 0)
                        .finish())
                .isEqualTo(tags.stream()
                        .mapToLong(tag -> ReferenceModel.intersect(result, expected.getMembers(tag))
                                .getLongCardinality())
                        .toArray());

        long[] ids = result.toArray();
        if (hasValues && random.nextInt(4) == 0) {
            Quantity quantity = generateQuantity();
            Map<Long, BigDecimal> numbers = expected.computeNumbers(quantity);
            Totals totals = Arrays.stream(ids)
                    .filter(userId -> quantity.isSum() || numbers.containsKey(userId))
                    .mapToObj(userId -> Totals.ofValue(numbers.getOrDefault(userId, BigDecimal.ZERO)))
                    .reduce(Totals.EMPTY, Totals::add);
            BigDecimal bound = totals.count() == 0
                    ? BigDecimal.ONE
                    : totals.sum().divide(BigDecimal.valueOf(totals.count()), RoundingMode.UP);
            Aggregation.Result aggregate = Aggregation.startTotals(
                            quantity, List.of(bound), plans.getLast(), version, interval)
                    .finish();
            assertThat(aggregate.countsFromBounds())
                    .containsExactly(Arrays.stream(ids)
                            .filter(userId -> quantity.isSum() || numbers.containsKey(userId))
                            .filter(userId -> numbers.getOrDefault(userId, BigDecimal.ZERO)
                                            .compareTo(bound)
                                    >= 0)
                            .count());
            Crosstab.Cells cells = Crosstab.startCells(
                            List.of(plans.getLast(), plans.getLast(), plans.getLast()),
                            List.of(1, 1),
                            quantity,
                            version,
                            interval)
                    .finish();
            assertThat(cells.counts()).containsExactly(ids.length);
            assertThat(cells.sums()[0]).isEqualByComparingTo(totals.sum());
            assertThat(aggregate.totals())
                    .usingRecursiveComparison()
                    .withComparatorForType(BigDecimal::compareTo, BigDecimal.class)
                    .isEqualTo(totals);
        }
        int limit = 1 + random.nextInt(ids.length + 2);
        Selection selection = evaluator.select(plans.getLast(), version, interval, limit, Integer.MAX_VALUE);
        assertThat(selection.ids()).isEqualTo(IdSet.of(Arrays.copyOf(ids, Math.min(limit, ids.length))));
        assertThat(selection.nextId()).isEqualTo(limit < ids.length ? ids[limit] : null);
    }

    private IdInterval generateInterval() {
        long[] bounds = LongStream.generate(() -> (chunks[random.nextInt(chunks.length)] << 16)
                        + pick(List.of(0, 1, 63, 64, 65_535, random.nextInt(65_536))))
                .limit(2)
                .sorted()
                .toArray();
        return new IdInterval(bounds[0], bounds[1] - random.nextInt(2));
    }

    private Quantity generateQuantity() {
        String tag = TAGS.get(random.nextInt(5));
        return random.nextBoolean()
                ? Quantity.ofTag(tag)
                : new Quantity(List.of(new Expression.Tag(tag), new Expression.Pattern(pick(PREFIXES))), true);
    }

    private Expression generateExpression(int depth) {
        if (hasValues && random.nextInt(30) == 0) {
            return new Expression.Comparison(
                    generateQuantity(),
                    pick(List.of(Operator.values())),
                    BigDecimal.valueOf(random.nextInt(-2, 7) / 2.0));
        }
        return switch (depth == 0 ? 0 : random.nextInt(10)) {
            case 0 -> random.nextInt(20) == 0 ? new Expression.All() : new Expression.Tag(pick(TAGS));
            case 1, 2 -> new Expression.Not(generateExpression(depth - 1));
            case 3, 4, 5 -> new Expression.And(generateOperands(depth, false));
            case 6, 7 -> new Expression.Or(generateOperands(depth, true));
            case 8 -> new Expression.Xor(generateOperands(depth, false));
            default -> new Expression.AtLeast(1 + random.nextInt(5), generateOperands(depth, true));
        };
    }

    private List<Expression> generateOperands(int depth, boolean allowsPatterns) {
        return Stream.generate(() -> allowsPatterns && random.nextInt(6) == 0
                        ? new Expression.Pattern(pick(PREFIXES))
                        : generateExpression(random.nextInt(depth)))
                .limit(2 + random.nextInt(3))
                .toList();
    }

    private <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
