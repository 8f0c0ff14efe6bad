package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.Stores;
import io.orthant.bitmap.storage.TagCache;
import io.orthant.bitmap.storage.TagCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntersectionNodeTest {
    private static final int CHUNK_COUNT = 22;
    private static final int USER_COUNT = CHUNK_COUNT * Bitsets.BITS;

    private final RangeStore store = RangeStore.open(IdInterval.ALL, List.of());
    private final SplittableRandom random = new SplittableRandom(1);
    private final Evaluator evaluator = new Evaluator();
    /** The members of the tags t0, t1 and so on. */
    private final List<BitSet> tags = new ArrayList<>();

    @Test
    void countsMoreClausesThanOnePassHasOperands() {
        BitSet expected = new BitSet();
        expected.set(0, USER_COUNT);
        StringJoiner expression = new StringJoiner(" AND ");
        expression.add(applyClause(expected, true, addTag(random.ints(500, 0, 5000))));
        for (int clause = 0; clause < 40; clause++) {
            int[] union = IntStream.of(15_000, 2000, 200)
                    .limit(1 + clause % 3)
                    .map(drawCount -> addTag(random.ints(drawCount, 0, 5000)))
                    .toArray();
            expression.add(applyClause(expected, false, union));

            long count = evaluator.count(compilePlan(expression), store.getVersion(), IdInterval.ALL);

            assertThat(count).as("%s", expression).isPositive().isEqualTo(expected.cardinality());
        }
    }

    @Test
    void endsSpansAtOtherEncodingsEditsAndIntervalBounds() throws IOException {
        storeTagsOfMixedEncodings();
        for (int round = 0; round < 400; round++) {
            if (round >= 200) {
                addMembers(random.nextInt(tags.size()), random.ints(1, 0, USER_COUNT));
            }
            int firstId = random.nextInt(USER_COUNT / 2);
            int lastId = random.nextInt(firstId, USER_COUNT) | (round % 2 == 0 ? 0 : Bitsets.BITS - 1);
            BitSet expected = new BitSet();
            expected.set(firstId, lastId + 1);
            StringJoiner expression = new StringJoiner(" AND ");
            for (int clause = random.nextInt(4); clause >= 0; clause--) {
                int[] union = random.ints(1 + random.nextInt(1 + round % 13), 0, tags.size())
                        .toArray();
                expression.add(applyClause(expected, clause == 1, union));
            }
            Plan plan = compilePlan(expression);
            IdInterval interval = new IdInterval(firstId, lastId);

            long count = evaluator.count(plan, store.getVersion(), interval);

            assertThat(count).as("%s in %s", expression, interval).isEqualTo(expected.cardinality());
            assertThat(evaluator.countAll(List.of(plan, plan), store.getVersion(), interval))
                    .containsOnly(count);
        }
    }

    /** The widest clauses exceed the limits of a pass on tags, window blocks and merged lists. */
    @ParameterizedTest
    @CsvSource({"0, 3, 0", "100, 3, 0", "100, 20, 0", "1500, 3, 0", "100, 3, 64"})
    void countsManyPlansInSharedPasses(int editCount, int maxClauseWidth, long cacheMebibytes) throws IOException {
        storeTagsOfMixedEncodings();
        editAllTags(editCount);
        Stores.runCheckpoint(store, false);
        editAllTags(editCount);
        IdInterval interval = new IdInterval(1000, USER_COUNT - 1000);
        List<Plan> plans = new ArrayList<>();
        long[] expectedCounts = new long[2 * Evaluator.MAX_SHARED_PLANS + 10];
        for (int index = 0; index < expectedCounts.length; index++) {
            BitSet expected = new BitSet();
            expected.set((int) interval.firstId(), (int) interval.lastId() + 1);
            StringJoiner expression = new StringJoiner(" AND ");
            for (int clause = random.nextInt(10); clause >= 0; clause--) {
                int[] union = random.ints(1 + random.nextInt(maxClauseWidth), 0, tags.size())
                        .toArray();
                expression.add(applyClause(expected, clause == 1, union));
            }
            plans.add(compilePlan(expression));
            expectedCounts[index] = expected.cardinality();
        }

        long[] counts = new Evaluator(new TagCache(cacheMebibytes << 20)).countAll(plans, store.getVersion(), interval);

        assertThat(counts).isEqualTo(expectedCounts);
    }

    @Test
    void boundsTheTableOfARepeatedPatternInASharedPass() {
        int tagCount = 3_000;
        for (int index = 0; index < tagCount; index++) {
            addTag(IntStream.of(index));
        }
        StringJoiner expression = new StringJoiner(" OR ");
        IntStream.range(0, 50).forEach(index -> expression.add("(ANY(t*) AND t" + index + ")"));
        Plan plan = compilePlan(expression);

        try (Workspace workspace = new Workspace(new TagCache(0))) {
            workspace.shareCursors();
            workspace.bind(plan, store.getVersion());
            assertThat(workspace.allocateTable(0)).isLessThan(2 * Workspace.MAX_CURSORS * TagCursor.WINDOW_CHUNKS);
        }
        assertThat(evaluator.countOverlaps(List.of(plan, plan), store.getVersion(), IdInterval.ALL)[0])
                .containsOnly(50);
    }

    private void storeTagsOfMixedEncodings() throws IOException {
        int[] drawCounts = {0, 30, 500, 3000, 3000, 20_000};
        for (int index = 0; index < 24; index++) {
            int usualCount = drawCounts[index % drawCounts.length];
            addTag(IntStream.range(0, CHUNK_COUNT)
                    .flatMap(chunk -> random.ints(
                            random.nextInt(16) == 0 ? drawCounts[random.nextInt(drawCounts.length)] : usualCount,
                            chunk * Bitsets.BITS,
                            (chunk + 1) * Bitsets.BITS)));
        }
        Stores.runCheckpoint(store, true);
    }

    /** Adds {@code editCount} random users to each tag, and removes up to as many members. */
    private void editAllTags(int editCount) {
        for (int index = 0; index < tags.size(); index++) {
            addMembers(index, random.ints(editCount, 0, USER_COUNT));
            BitSet members = tags.get(index);
            long[] removedIds = random.ints(editCount, 0, USER_COUNT)
                    .mapToLong(members::nextSetBit)
                    .filter(id -> id >= 0)
                    .toArray();
            for (long id : removedIds) {
                members.clear((int) id);
            }
            Stores.apply(store, UpdateBatch.Kind.REMOVE, "t" + index, removedIds);
        }
    }

    /** Intersects {@code result} with a union of tags or with its complement, and returns the clause's text. */
    private String applyClause(BitSet result, boolean isNegated, int... tagIndexes) {
        BitSet union = new BitSet();
        StringJoiner text = new StringJoiner(" OR ", isNegated ? "NOT (" : "(", ")");
        for (int index : tagIndexes) {
            union.or(tags.get(index));
            text.add("t" + index);
        }
        union.flip(0, isNegated ? USER_COUNT : 0);
        result.and(union);
        return text.toString();
    }

    private int addTag(IntStream ids) {
        tags.add(new BitSet());
        addMembers(tags.size() - 1, ids);
        return tags.size() - 1;
    }

    private void addMembers(int tagIndex, IntStream ids) {
        IdSet users = IdSet.of(ids.asLongStream().toArray());
        users.forEach(id -> tags.get(tagIndex).set((int) id));
        store.apply(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "t" + tagIndex, users)
                .build());
    }

    private static Plan compilePlan(StringJoiner expression) {
        return Plan.compile(ExpressionParser.parse(expression.toString()));
    }
}
