package io.orthant.bitmap.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which tags a tag range selects, and which bounds are refused. */
class TagRangeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            age:8 TO age:34                           | age:08 age:9 age:34                         | age:7 age:35 age:340 age:x ages:20
            age:25 TO age:99                          | age:65+                                     | age:18
            spend:0 TO spend:200                      | spend:0.5 spend:199.99 spend:200 spend:200.00 | spend:200.05 spend:200,5 spend:-250.00 spend:2000
            spend:200 TO spend:999                    | spend:200.0 spend:200.05                    | spend:199.99 spend:999.01
            spend:1 TO spend:10                       | spend:1,5 spend:2,50 spend:1,5000           | spend:1,500 spend:10,000.50
            spend:500 TO spend:2000                   | spend:500 spend:1,500 spend:1,999.99 spend:2,000 | spend:1 spend:499 spend:1,5 spend:2,000.01 spend:600,000
            spend:0 TO spend:1500000                  | spend:0,500 spend:999,999 spend:1,500,000   | spend:1,500,001
            w:1kg TO w:5kg                            | w:1kg w:1.5kg w:5.0kg                       | w:0.5kg w:5.5kg w:3lb w:3kgs w:3
            d:2026-12-11 TO d:2027-01-09              | d:2026-12-11 d:2027-1-9 d:2027-01-09T10:30  | d:2027-01 d:2027 d:2026-W52 d:2027-01-10
            d:2027-01 TO d:2027-03                    | d:2027-01-01 d:2027-03 d:2027-03-31         | d:2026-12-31 d:2027-04-01
            d:2026-12-11:ski TO d:2027-01-09:ski      | d:2026-12-11:ski d:2027-01-09:ski           | d:2026-12-20:golf d:2026-12-20 d:2026-12-20:skin
            d:2027-01-01T00:00 TO d:2027-01-02T17:00  | d:2027-01-01 d:2027-01-02 d:2027-01-02T17:00:30 | d:2027-01-02T17:01 d:2027-01
            d:2027-01-01T09:30:00Z TO d:2027-01-01T17:00:00Z | d:2027-01-01T09:30 d:2027-01-01T17:00:00Z | d:2027-01-01 d:2027-01-01T17:00:00.5Z
            v:5.1.0 TO v:5.10.999                     | v:5.1 v:5.2 v:5.9.3 v:5.10                  | v:5.0.9 v:5.11 v:5
            v1.5:d:1 TO v1.5:d:3                      | v1.5:d:2                                    | v1.5:d:4 v1.5
            grade:A TO grade:C                        | grade:A grade:B+ grade:C                    | grade:D grade:CC
            """)
    void selectsTheTagsOfItsFormAtThePrecisionOfItsBounds(String range, String selected, String omitted) {
        List<String> selectedTags = List.of(selected.split(" "));
        List<String> tags = Stream.concat(selectedTags.stream(), Stream.of(omitted.split(" ")))
                .toList();

        assertThat(selectTags(ExpressionParser.parse("ANY(" + range + ")"), tags))
                .isEqualTo(selectedTags);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            age:25 TO ages:34                                 | different prefixes
            25 TO age:34                                      | different prefixes
            age:25 TO 34                                      | different prefixes
            age_25 TO ages_34                                 | different prefixes
            city:Paris TO country:DE                          | different prefixes
            visited:2026-12-11 TO visited:sports:2027-01-09   | different prefixes
            visited:2026-12 TO visited:2027-01-09             | different prefixes or forms
            t:-5 TO t:5                                       | minus sign
            t:-10 TO t:-1                                     | minus sign
            s:0.5 TO s:0.75                                   | fraction
            s:0.5 TO s:0.5                                    | fraction
            's:0,5' TO 's:0,75'                               | fraction
            spend:200.1 TO spend:999999                       | fraction
            spend:0 TO spend:200.5                            | fraction
            d:1/1/2027 TO d:1/31/2027                         | year first
            d:01.01.2027 TO d:31.01.2027                      | year first
            d:1/1/26 TO d:1/1/27                              | year first
            d:01-Jan-2027 TO d:31-Jan-2027                    | year first
            month:01/2027 TO month:03/2027                    | year first
            age:34 TO age:25                                  | first bound above its last
            """)
    void refusesBoundsThatCannotMeanWhatTheySelect(String range, String cause) {
        assertThatThrownBy(() -> ExpressionParser.parse("ANY(" + range + ")"))
                .isInstanceOf(ExpressionException.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({
        "v2-2026-12-01, v2-2027-01-01",
        "store17-2025, store17-2027",
        "run:1/8/2027:1, run:1/8/2027:9",
        "app:5.1.0, app:5.9.2000",
        "d:2027/01/08, d:2027/01/20"
    })
    void acceptsBoundsThatOnlyResembleADateWithItsYearLast(String first, String last) {
        assertThat(TagBounds.findProblem(first, last)).isNull();
    }

    private static List<String> selectTags(Expression range, List<String> tags) {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
                RangeStore store = RangeStore.create(heap, IdInterval.ALL)) {
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            IntStream.range(0, tags.size())
                    .forEach(index -> batch.append(UpdateBatch.Kind.ADD, tags.get(index), IdSet.of(index)));
            store.apply(batch.build());
            return IntStream.range(0, tags.size())
                    .filter(index -> Evaluator.getForCurrentThread()
                                    .count(Plan.compile(range), store.getVersion(), new IdInterval(index, index))
                            == 1)
                    .mapToObj(tags::get)
                    .toList();
        }
    }
}
