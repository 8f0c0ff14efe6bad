package io.orthant.server.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.UserValues;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverflowRanksTest {
    private static final long LIMIT = 1_000_000_000_000L * Decimals.ONE;

    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);

    /** Three string IDs share each position. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEntryNodeFindsTheIncrementsThatOverflowed(boolean hasStringIds) {
        SplittableRandom random = new SplittableRandom(1);
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        Map<String, Long> sums = new HashMap<>();
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            String tag = "t" + random.nextInt(3);
            long[] users = random.longs(6_000, 0, 10_000).distinct().toArray();
            long[] values = random.longs(users.length, 1, 4)
                    .map(quarters -> quarters * (LIMIT / 4))
                    .toArray();
            for (int rank = 0; rank < users.length; rank++) {
                String pair = tag + " " + users[rank];
                if (sums.getOrDefault(pair, 0L) + values[rank] >= LIMIT) {
                    expected.add(pair + " " + values[rank]);
                } else {
                    sums.merge(pair, values[rank], Long::sum);
                }
            }
            builder.appendValues(
                    UpdateBatch.Kind.INCREMENT,
                    tag,
                    hasStringIds
                            ? IdValues.ofStrings(
                                    Arrays.stream(users)
                                            .mapToObj(user -> new StringId(
                                                    user / 3, ("" + user).getBytes(StandardCharsets.UTF_8)))
                                            .toList(),
                                    values,
                                    false)
                            : IdValues.ofIntegers(users, values, false));
        }
        UpdateBatch batch = builder.build();
        store.apply(batch);

        byte[] ranks = OverflowRanks.encodeRanks(IdInterval.ALL, batch, UserValues.takeOverflows(store));

        List<String> selected = new ArrayList<>();
        for (UpdateBatch part : OverflowRanks.selectIncrements(batch, List.of(ranks))) {
            for (UpdateBatch.Cursor update = part.openCursor(); update.next(); ) {
                String tag = update.getTag();
                ValueUpdates.listPairs(update)
                        .forEach(pair -> selected.add(tag + " " + pair.userId() + " " + pair.millionths()));
            }
        }
        assertThat(expected).hasSizeGreaterThan(10_000);
        assertThat(selected.stream().sorted().toList())
                .isEqualTo(expected.stream().sorted().toList());
    }

    @Test
    void theOverflowsOfARangeDoNotRepeatTheTagForEachPair() {
        IdSet users = IdSet.of(LongStream.range(0, 50_000).toArray());
        long[] values = new long[50_000];
        Arrays.fill(values, LIMIT - 1);
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        for (int index = 0; index < 3; index++) {
            builder.appendValues(UpdateBatch.Kind.INCREMENT, "x".repeat(250), new IdValues(users, values));
        }
        store.apply(builder.build());

        UpdateBatch overflows = UserValues.takeOverflows(store);

        assertThat(overflows.getPairCount()).isEqualTo(100_000);
        assertThat(overflows.getBytes().length).isLessThan(100_000 * 12);
    }
}
