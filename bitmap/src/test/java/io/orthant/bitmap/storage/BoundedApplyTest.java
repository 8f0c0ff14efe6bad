package io.orthant.bitmap.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small changes of large states. Decoding a tag allocates its size, so the allocated bytes also measure the work. */
class BoundedApplyTest {
    private static final long MIB = 1 << 20;
    private static final long EXHAUSTED_BUDGET = -(1L << 40);

    static final ReplacementSets SETS = new ReplacementSets() {
        @Override
        public String getAuxiliaryPrefix() {
            return "\u0001";
        }

        @Override
        public String getNewUsersTag() {
            return "\u0001new";
        }

        @Override
        public String getMaskTag(String tag) {
            return "\u0001mask " + tag;
        }

        @Override
        public String getIncrementsTag(String tag) {
            return "\u0001increments " + tag;
        }

        @Override
        public String getAssignmentsTag(String prefix) {
            return "\u0001assignments " + prefix;
        }

        @Override
        public String getOwnAssignmentsTag(String tag) {
            return "\u0001own " + tag;
        }
    };

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private final SplittableRandom random = new SplittableRandom(1);

    /** 6.5 million pairs would take 52 MB of the edit log. */
    @ParameterizedTest
    @CsvSource({"65536, false", "65536, true", "2000, false", "2000, true", "16, false", "16, true"})
    void removalsOfAnAssignmentAreNotLoggedOneByOne(int usersPerUpdate, boolean isEvicted) throws IOException {
        IntStream.range(0, 200).forEach(day -> addUsers("visited:" + day, createBitset(1)));
        saveTags(isEvicted);
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (long firstId = 0; firstId < 65_000; firstId += usersPerUpdate) {
            long[] ids = LongStream.range(firstId, Math.min(65_000, firstId + usersPerUpdate))
                    .toArray();
            batch.appendAssignment("visited:", null, IdSet.of(ids));
        }

        store.apply(batch.build());

        assertThat(store.getUnsavedBytes()).isLessThan(16 * MIB);
        saveTags(true);
        assertThat(Stores.count(store.getVersion(), "ANY(visited:*)")).isEqualTo(536);
    }

    @Test
    void indexesStayWithinAPartOfTheBudget() {
        String name = "x".repeat(40);
        IntStream.range(0, 4).forEach(index -> addUsers(name + index, createFullChunks(2)));
        heap.setBudgetBytes(32 * MIB);
        for (int round = 0; round < 20; round++) {
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int userId = 0; userId < 100; userId++) {
                for (int length = 1; length <= name.length(); length++) {
                    batch.appendAssignment(name.substring(0, length), null, IdSet.of(100L * round + userId));
                }
            }
            store.apply(batch.build());
            assertThat(heap.getUsedBytes()).isLessThan(10 * MIB);
        }
        assertThat(heap.getUsedBytes()).as("some prefixes have got an index").isGreaterThan(3 * MIB);
        assertThat(Stores.count(store.getVersion(), "ANY(x*)")).isEqualTo(2 * 65_536 - 2_000);
    }

    @Test
    void assignmentsUnderManyPrefixesDoNotDecodeTheirTags() {
        IntStream.range(0, 130).forEach(attribute -> addUsers("a" + attribute + ":no", createBitset(4)));
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int userId = 0; userId < 10; userId++) {
            for (int attribute = 0; attribute < 130; attribute++) {
                batch.appendAssignment("a" + attribute + ":", "a" + attribute + ":yes", IdSet.of(userId));
            }
        }

        assertThat(measureAllocation(() -> store.apply(batch.build()))).isLessThan(24 * MIB);

        assertThat(Stores.count(store.getVersion(), "a129:yes AND NOT a129:no")).isEqualTo(10);
    }

    @Test
    void assignmentsWithoutMemoryForAnIndexShareOnePassOverTheirTags() throws IOException {
        IntStream.range(0, 20).forEach(index -> addUsers("a:" + index, createBitset(8)));
        saveTags(true);
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        LongStream.range(0, 1_000).forEach(userId -> batch.appendAssignment("a:", "a:3", IdSet.of(userId * 500)));

        assertThat(measureAllocation(() -> store.apply(batch.build()))).isLessThan(24 * MIB);

        assertThat(heap.getUsedBytes()).isLessThan(MIB);
        assertThat(Stores.count(store.getVersion(), "a:3 AND NOT AT_LEAST(2, a:*)"))
                .isGreaterThanOrEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputOfAReplaceStaysCompressedBesideAnUpdate(boolean isIncrement) {
        store.stageUpdates(createValues(
                Kind.INCREMENT, isIncrement ? SETS.getIncrementsTag("a:1") : SETS.getAssignmentsTag("a:"), 7, 1));
        UpdateBatch input = new UpdateBatch.Builder()
                .append(Kind.ADD, "a:1", createFullChunks(64))
                .build();

        assertThat(measureAllocation(() -> store.stageInput(input, SETS))).isLessThan(16 * MIB);

        store.switchToStaged(new TagSwitch(TagSet.ofPrefix("a:"), SETS.getNewUsersTag()));
        assertThat(Stores.count(store.getVersion(), "a:1")).isEqualTo(64 * 65_536 - (isIncrement ? 0 : 1));
        assertThat(Stores.count(store.getVersion(), "a:1 > 1")).isEqualTo(isIncrement ? 1 : 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"ADD", "REMOVE", "PUT", "INCREMENT", "UNASSIGN"})
    void editsOfOneUserLeaveTagsWithValuesEvicted(Kind kind) throws IOException {
        List<String> tags = addColumns();
        tags.forEach(tag -> store.apply(createValues(Kind.PUT, tag, 1, 5)));
        saveTags(true);

        for (String tag : tags) {
            store.apply(
                    switch (kind) {
                        case PUT, INCREMENT -> createValues(kind, tag, 1, 2);
                        case UNASSIGN ->
                            new UpdateBatch.Builder()
                                    .appendAssignment(tag, null, IdSet.of(1))
                                    .build();
                        default ->
                            new UpdateBatch.Builder()
                                    .append(kind, tag, IdSet.of(1))
                                    .build();
                    });
        }

        assertThat(tags).allMatch(tag -> store.getVersion().isCold(TagKey.of(tag)));
        String expression = switch (kind) {
            case ADD -> "score:3 == 5";
            case PUT -> "score:3 == 2";
            case INCREMENT -> "score:3 == 7";
            default -> "ALL AND NOT score:3";
        };
        assertThat(Stores.count(store.getVersion(), expression)).isEqualTo(1);
        saveTags(true);
        assertThat(Stores.count(store.getVersion(), expression)).isEqualTo(1);
    }

    @Test
    void tagsWithUnsavedValuesCanBeEvicted() throws IOException {
        List<String> tags = addColumns();
        saveTags(false);
        tags.forEach(tag -> store.apply(createValues(Kind.INCREMENT, tag, 1, 5)));

        store.evictTags(Long.MAX_VALUE);
        store.evictTags(Long.MAX_VALUE);

        assertThat(tags).allMatch(tag -> store.getVersion().isCold(TagKey.of(tag)));
        assertThat(Stores.count(store.getVersion(), "score:3 == 6")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstValuesDoNotExpandTagsBeyondTheBudget(boolean isSaved) throws IOException {
        List<String> tags = addColumns();
        if (isSaved) {
            saveTags(false);
        }
        heap.setBudgetBytes(0);

        tags.forEach(tag -> store.apply(createValues(Kind.PUT, tag, 1, 5)));

        assertThat(heap.getUsedBytes()).isLessThan(MIB / 4);
        saveTags(true);
        assertThat(Stores.count(store.getVersion(), "score:3 == 1")).isEqualTo(2 * 65_536 - 1);
    }

    /** Every range of a node may make such copies at once. */
    @Test
    void firstValuesCopyOnlyASmallPartOfTheHeapPerRange() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> tags =
                IntStream.range(0, 256).mapToObj(index -> "viewed:" + index).toList();
        for (String tag : tags) {
            IdSet.Builder ids = new IdSet.Builder();
            for (int chunk = 0; chunk < 16; chunk++) {
                ids.addChunk(chunk, random.longs(1024).toArray());
            }
            addUsers(tag, ids.build());
        }
        heap.setBudgetBytes(0);

        tags.forEach(tag -> store.apply(createValues(Kind.PUT, tag, 1, 5)));

        assertThat(store.getVersion().getContent().coldLog.getUnsavedBytes()).isLessThan(5L * MIB);
    }

    /** As bitsets, the tags would take 32 MB. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scatteredRemovalsDoNotExpandRunsBeyondTheBudget(boolean isSaved) throws IOException {
        IntStream.range(0, 1_000).forEach(index -> addUsers("a:" + index, createFullChunks(4)));
        if (isSaved) {
            saveTags(false);
        }
        heap.setBudgetBytes(0);
        IdSet ids =
                IdSet.of(LongStream.range(0, 1_000).map(index -> 250 * index).toArray());

        store.apply(new UpdateBatch.Builder().appendAssignment("a:", null, ids).build());

        assertThat(heap.getUsedBytes()).isLessThan(4 * MIB);
        assertThat(store.getUnsavedBytes()).isLessThan(16 * MIB);
        saveTags(true);
        assertThat(Stores.count(store.getVersion(), "ALL AND NOT ANY(a:*)")).isEqualTo(1_000);
    }

    @Test
    void updatesOfItsTargetDoNotWaitForALongSave() {
        addUsers("source", createFullChunks(1));
        AtomicBoolean isStarted = new AtomicBoolean();
        store.stageTag("a:1", new Selector() {
            @Override
            public long estimateCostNanos(RangeVersion version) {
                return Long.MAX_VALUE;
            }

            @Override
            public BooleanSupplier startSelection(RangeVersion version, ObjIntConsumer<long[]> consumer) {
                isStarted.set(true);
                return Plan.compile(ExpressionParser.parse("source")).startSelection(version, consumer);
            }
        });
        UpdateBatch.Builder batch = new UpdateBatch.Builder()
                .append(Kind.REMOVE, "a:1", IdSet.of(LongStream.range(0, 40_000).toArray()))
                .appendValues(Kind.PUT, "a:1", new IdValues(IdSet.of(1), new long[] {5}));
        LongStream.range(50_000, 50_010).forEach(userId -> batch.appendAssignment("a:", "a:2", IdSet.of(userId)));

        store.apply(batch.build(), List.of(TagSet.ofName("a:1")));

        assertThat(isStarted).isFalse();
        assertThat(store.countStagedMembers("a:1")).isEqualTo(65_536 - 40_000 + 1 - 10);
    }

    @Test
    void largeUpdatesAndASwitchLeaveTagsEvicted() throws IOException {
        IdSet members = createBitset(2);
        UpdateBatch batch =
                new UpdateBatch.Builder().append(Kind.ADD, "a:1", members).build();
        store.apply(batch);
        store.stageUpdates(batch);
        saveTags(true);

        store.apply(
                new UpdateBatch.Builder()
                        .append(Kind.ADD, "a:1", createFullChunks(1))
                        .build(),
                List.of(TagSet.ofName("a:1")));
        assertThat(store.getVersion().isCold(TagKey.of("a:1"))).isTrue();
        long memberCount = Stores.count(store.getVersion(), "a:1");
        store.switchToStaged(new TagSwitch(TagSet.ofName("a:1"), SETS.getNewUsersTag()));

        assertThat(store.getVersion().isCold(TagKey.of("a:1"))).isTrue();
        saveTags(true);
        assertThat(Stores.count(store.getVersion(), "a:1"))
                .isEqualTo(memberCount)
                .isGreaterThan(members.getCardinality());
    }

    @Test
    void smallCopiesAreMeasuredAndDiscardedWithoutDecodingTheKnownUsers() {
        addUsers("customer", createBitset(70));
        UpdateBatch.Builder copies = new UpdateBatch.Builder();
        IntStream.range(0, 500).forEach(index -> copies.append(Kind.ADD, "a:" + index, IdSet.of(index % 2)));
        Stores.apply(store, Kind.ADD, "customer", 0, 1);
        TagSet targets = TagSet.ofPrefix("a:");
        store.stageUpdates(copies.build());
        assertThat(measureAllocation(() -> store.discardStaged(targets))).isLessThan(8 * MIB);

        IntStream.range(0, 500).forEach(index -> addUsers("a:" + index, IdSet.of(index % 2)));
        Stores.apply(store, Kind.DELETE_USERS, UpdateBatch.NO_TAG, 0);
        assertThat(measureAllocation(() -> IntStream.range(0, 500)
                        .forEach(index -> assertThat(store.countPairs(TagSet.ofName("a:" + index)))
                                .isEqualTo(index % 2))))
                .isLessThan(8 * MIB);
    }

    private List<String> addColumns() {
        List<String> tags =
                IntStream.range(0, 5).mapToObj(index -> "score:" + index).toList();
        tags.forEach(tag -> addUsers(tag, createFullChunks(2)));
        return tags;
    }

    private void addUsers(String tag, IdSet ids) {
        store.apply(new UpdateBatch.Builder().append(Kind.ADD, tag, ids).build());
    }

    private void saveTags(boolean evicts) throws IOException {
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), store.getSource() == null ? 0 : 1);
        if (evicts) {
            heap.setBudgetBytes(EXHAUSTED_BUDGET);
            store.evictTags(Long.MAX_VALUE);
            store.evictTags(Long.MAX_VALUE);
        }
    }

    private IdSet createBitset(int chunkCount) {
        IdSet.Builder ids = new IdSet.Builder();
        IntStream.range(0, chunkCount)
                .forEach(chunk ->
                        ids.addChunk(chunk, random.longs(IdSet.WORD_COUNT).toArray()));
        return ids.build();
    }

    private static IdSet createFullChunks(int chunkCount) {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.range(0, chunkCount).forEach(ids::addFullChunk);
        return ids.build();
    }

    private static UpdateBatch createValues(Kind kind, String tag, long userId, long value) {
        return new UpdateBatch.Builder()
                .appendValues(kind, tag, new IdValues(IdSet.of(userId), new long[] {value * Decimals.ONE}))
                .build();
    }

    private static long measureAllocation(Runnable action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
