package io.orthant.server.http.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.Overflow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverflowsTest {
    private final List<Overflow> expected = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "30000, false", "30000, true"})
    void listsEveryPairWithItsValue(int userCount, boolean hasStringIds) {
        List<UpdateBatch> batches = List.of(
                createBatch(0, userCount, hasStringIds),
                new UpdateBatch.Builder().build(),
                createBatch(userCount, 2L * userCount, hasStringIds));

        List<Overflow> overflows = Overflows.listOverflows(batches, true);

        assertThat(overflows.size()).isEqualTo(expected.size());
        assertThat(new HashSet<>(overflows).equals(new HashSet<>(expected))).isTrue();
    }

    @Test
    void withholdsAllButTheTags() {
        assertThat(Overflows.listOverflows(List.of(createBatch(0, 5, false), createBatch(5, 9, false)), false))
                .containsExactly(new Overflow("a", "", "0"), new Overflow("b", "", "0"));
        assertThat(Overflows.listOverflows(List.of(), false)).isNull();
    }

    private UpdateBatch createBatch(long fromUser, long toUser, boolean hasStringIds) {
        long[] ids = LongStream.range(fromUser, toUser).map(user -> 7 * user).toArray();
        long[] values = LongStream.of(ids).map(id -> (id + 1) * Decimals.ONE).toArray();
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (String tag : List.of("b", "a")) {
            LongStream.of(ids).forEach(id -> expected.add(new Overflow(tag, "" + id, "" + (id + 1))));
            batch.appendValues(
                    UpdateBatch.Kind.INCREMENT,
                    tag,
                    hasStringIds
                            ? IdValues.ofStrings(
                                    LongStream.of(ids)
                                            .mapToObj(id -> StringId.parse("" + id, IdHash.SHA_256))
                                            .toList(),
                                    values.clone(),
                                    true)
                            : IdValues.ofIntegers(ids.clone(), values.clone(), true));
        }
        return batch.build();
    }
}
