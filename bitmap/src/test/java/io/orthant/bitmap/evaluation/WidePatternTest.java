package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.TagCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WidePatternTest {
    private static final int TAG_COUNT = Workspace.MAX_CURSORS + 500;

    private final RangeStore store = RangeStore.open(IdInterval.ALL, List.of());
    private final Map<Long, Integer> tagCountsByUser = new HashMap<>();

    @BeforeEach
    void loadTags() {
        SplittableRandom random = new SplittableRandom(3);
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < TAG_COUNT; index++) {
            IdSet users = IdSet.of(random.longs(3, 0, 20_000)
                    .map(id -> id % 2 == 0 ? id * 70 : Long.MAX_VALUE - id)
                    .toArray());
            users.forEach(user -> tagCountsByUser.merge(user, 1, Integer::sum));
            batch.append(UpdateBatch.Kind.ADD, "t" + index, users);
        }
        store.apply(batch.append(UpdateBatch.Kind.ADD, "other", IdSet.of(1)).build());
    }

    @Test
    void countsPatternsWithMoreTagsThanCursors() {
        assertThat(count("ANY(t*)")).isEqualTo(countUsersWithTags(1));
        assertThat(count("NOT ANY(t*)")).isEqualTo(1);
        assertThat(count("AT_LEAST(3, t*)")).isEqualTo(countUsersWithTags(3));
        assertThat(count("AT_LEAST(3, t*, t*, other)")).isEqualTo(countUsersWithTags(2));
        assertThat(count("AT_LEAST(2, ANY(t*), other)")).isZero();
        assertThat(count(repeat(10, " AND ", "ANY(t*, unknown%d)"))).isEqualTo(countUsersWithTags(1));
    }

    @Test
    void boundsCursorsOfTheLargestExpressions() {
        for (String text :
                List.of(repeat(500, " AND ", "ANY(t*, t%d)"), "AT_LEAST(2, " + repeat(1_000, ", ", "t*") + ")")) {
            try (Workspace workspace = new Workspace(new TagCache(0))) {
                workspace.bind(Plan.compile(ExpressionParser.parse(text)), store.getVersion());
                assertThat(workspace.getUsedCursorCount()).isLessThan(Workspace.MAX_CURSORS);
            }
        }
        assertThat(count(repeat(500, " AND ", "(other OR t%d)"))).isEqualTo(1);
    }

    private long count(String text) {
        return new Evaluator().count(Plan.compile(ExpressionParser.parse(text)), store.getVersion(), IdInterval.ALL);
    }

    private long countUsersWithTags(int minimum) {
        return tagCountsByUser.values().stream()
                .filter(count -> count >= minimum)
                .count();
    }

    private static String repeat(int count, String separator, String format) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }
}
