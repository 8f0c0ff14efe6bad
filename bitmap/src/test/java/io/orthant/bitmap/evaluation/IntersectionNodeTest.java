package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeStore;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class IntersectionNodeTest {
    private static final int USER_COUNT = 5000;

    private final RangeStore store = RangeStore.open(IdInterval.ALL, List.of());
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void countsMoreClausesThanOnePassHasOperands() {
        BitSet expected = addRandomTag("excluded", 500);
        expected.flip(0, USER_COUNT);
        StringJoiner expression = new StringJoiner(" AND ").add("NOT excluded");
        for (int clause = 0; clause < 40; clause++) {
            BitSet union = new BitSet();
            StringJoiner tags = new StringJoiner(" OR ", "(", ")");
            for (int index = 0; index <= clause % 3; index++) {
                String tag = "t" + clause + "_" + index;
                union.or(addRandomTag(tag, (3 * USER_COUNT) >> (3 * index)));
                tags.add(tag);
            }
            expected.and(union);
            Plan plan = Plan.compile(
                    ExpressionParser.parse(expression.add(tags.toString()).toString()));

            long count = Evaluator.getForCurrentThread().count(plan, store.getVersion(), IdInterval.ALL);

            assertThat(count).as("%s", expression).isPositive().isEqualTo(expected.cardinality());
        }
    }

    private BitSet addRandomTag(String tag, int drawCount) {
        BitSet members = new BitSet();
        random.ints(drawCount, 0, USER_COUNT).forEach(members::set);
        IdSet users = IdSet.of(members.stream().asLongStream().toArray());
        store.apply(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, tag, users)
                .build());
        return members;
    }
}
