package io.orthant.bitmap.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which tags a tag range selects, and which bounds are refused. */
class TagRangeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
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
            d:2027-01-01T09:30:00Z TO d:2027-01-01T17:00:00Z | d:2027-01-01T09:30 d:2027-01-01T17:00:00Z d:2027-01-01T17:00:00.5Z | d:2027-01-01 d:2027-01-01T17:00:01Z
            v:5.1.0 TO v:5.10.999                     | v:5.1 v:5.2 v:5.9.3 v:5.10                  | v:5.0.9 v:5.11 v:5
            v1.5:d:1 TO v1.5:d:3                      | v1.5:d:2                                    | v1.5:d:4 v1.5
            b:2027-01-01:store12 TO b:2027-01-31:store12 | b:2027-01-01:store12 b:2027-01-31:store12 | b:2027-01-09:store7 b:2027-01-09:store120 b:2027-01-09:store012
            b:2027-01-01:12 TO b:2027-01-31:12        | b:2027-01-09:12                             | b:2027-01-09:7
            b:0123:2027-01-01 TO b:0123:2027-01-07    | b:0123:2027-01-03                           | b:123:2027-01-03
            b:4.5:2027-01-01 TO b:4.5:2027-01-07      | b:4.5:2027-01-03                            | b:4.05:2027-01-03
            b:07:A TO b:07:C                          | b:07:B                                      | b:7:B
            v.f1.2026-12-28 TO v.f1.2027-01-03        | v.f1.2026-12-31 v.f1.2027-01-03             | v.f1.2027-01-04 v.f2.2027-01-01
            age:25:tier1 TO age:34:tier1              | age:25:tier1 age:30:tier1                   | age:30:tier2 age:30
            age:18-24 TO age:35-44                    | age:18-24 age:25-34 age:35-44               | age:13-17 age:45-54
            pay:0k-25k TO pay:50k-75k                 | pay:0k-25k pay:25k-50k pay:50k-75k          | pay:75k-100k
            d:2027-01-01 TO d:2027-01-08              | d:2027-01-08.17                             | d:2027-01-09.17
            d:2026.12.10 TO d:2027.01.08              | d:2026.12.31 d:2027.01.08                   | d:2027 d:2027.01
            q:2026-Q2 TO q:2027-Q2                    | q:2026-Q4 q:2027-Q1                         | q:2026-Q1 q:2027-Q3
            age:18:1 TO age:24:1                      | age:20:1                                    | age:20:2
            '$25k-$50k' TO '$75k-$100k'               | $25k-$50k $50k-$75k $75k-$100k              | $0k-$25k
            't:2027-01-01T00:00+01:00' TO 't:2027-01-03T00:00+01:00' | t:2027-01-02T12:00+01:00     | t:2027-01-03T12:00+01:00
            h:09:30 TO h:17:30                        | h:09:45 h:12:00                             | h:09:15 h:17:45
            store:12:10 TO store:12:50                | store:12:10.5                               | store:12:50.5 store:012:20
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
            q:Q1-2026 TO q:Q4-2026                            | year first
            q:Q2-2026 TO q:Q2-2027                            | year first
            q:Q1-2026 TO q:Q4-2027                            | year first
            store17-2025 TO store17-2027                      | year first
            m:Jan-2026 TO m:Jan-2027                          | year first
            'd:Jan 1, 2026' TO 'd:Jan 1, 2027'                | year first
            'd:1 January 2027' TO 'd:7 January 2027'          | year first
            d:01-Jan-26 TO d:01-Jan-27                        | year first
            e:01_01_2027 TO e:01_07_2027                      | year first
            b:2027-01-01:store1 TO b:2027-01-31:store5        | more than one number
            h:2027-01-01-00 TO h:2027-01-08-00                | can be fixed, or a further part
            year:2027:month:1:day:9 TO year:2027:month:3:day:9 | can be fixed, or a further part
            'dt=2027-01-01/hour=00' TO 'dt=2027-01-08/hour=00' | can be fixed, or a further part
            h:2027-01-01_1200 TO h:2027-01-08_1200            | can be fixed, or a further part
            h:2027-01-01T00h00 TO h:2027-01-08T00h00          | can be fixed, or a further part
            h:2027-01-01:00 TO h:2027-01-08:00                | can be fixed, or a further part
            store:1:12 TO store:20:12                         | time of day
            S01E01 TO S03E01                                  | can be fixed, or a further part
            's:1,000,000' TO 's:2,000,000'                    | fraction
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
        "store17:2025, store17:2027",
        "run:1/8/2027:1, run:1/8/2027:9",
        "app:5.1.0, app:5.9.2000",
        "d:2027/01/08, d:2027/01/20"
    })
    void acceptsBoundsThatOnlyResembleADateWithItsYearLast(String first, String last) {
        assertThat(selectTags(parseRange(first, last), List.of(first, last))).containsExactly(first, last);
    }

    /** The analyst means the periods between two periods, of the one series that both bounds name. */
    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {
                "uuuu-MM-dd, DAYS, true",
                "uuuu/MM/dd, DAYS, true",
                "uuuu.MM.dd, DAYS, true",
                "uuuu_M_d, DAYS, true",
                "uuuuMMdd, DAYS, true",
                "uuuu-MM-dd'T'HH, HOURS, true",
                "uuuu-MM-dd HH:mm, HOURS, true",
                "uuuu-MM, MONTHS, true",
                "YYYY-'W'ww, WEEKS, true",
                "uuuu, YEARS, false",
                "'W'ww-YYYY, WEEKS, false",
                "MM_dd_uuuu, DAYS, false",
                "dd_MM_uuuu, DAYS, false",
                "dd.MM.uuuu, DAYS, false",
                "d/M/uu, DAYS, false",
                "dd-MMM-uu, DAYS, false",
                "MMM d uuuu, DAYS, false",
                "MM-uuuu, MONTHS, false",
                "'year='uuuu'/month='MM'/day='dd, DAYS, false"
            })
    void selectsThePeriodsOfOneSeriesOrRefuses(String pattern, ChronoUnit unit, boolean mustBeAccepted) {
        DateTimeFormatter format = DateTimeFormatter.ofPattern(pattern, Locale.UK);
        List<String> prefixes = List.of("d:", "b:0123:", "b:123:", "b:4.5:", "b:4.05:", "visits.f1.x", "s7:x_");
        List<String> suffixes = List.of("", ":store7", ":store07", ":store12", ":south");
        Random random = new Random(pattern.hashCode());
        LocalDateTime start = LocalDateTime.of(2027, 1, 1, 0, 0).minus(35, unit);
        for (int round = 0; round < 30; round++) {
            String prefix = prefixes.get(random.nextInt(prefixes.size()));
            String suffix = suffixes.get(1 + random.nextInt(suffixes.size() - 1));
            List<String> periods = IntStream.range(0, 70)
                    .mapToObj(index -> format.format(start.plus(index, unit)))
                    .toList();
            int firstIndex = random.nextInt(periods.size() - 1);
            int lastIndex = random.nextInt(firstIndex + (mustBeAccepted ? 0 : 1), periods.size());
            TagBounds bounds;
            try {
                bounds = ((Expression.TagRange) parseRange(
                                        prefix + periods.get(firstIndex) + suffix,
                                        prefix + periods.get(lastIndex) + suffix)
                                .getChildren()
                                .getFirst())
                        .bounds();
            } catch (ExpressionException e) {
                assertThat(mustBeAccepted).as(e.getMessage()).isFalse();
                continue;
            }
            assertThat(prefixes.stream()
                            .flatMap(otherPrefix -> periods.stream().map(otherPrefix::concat))
                            .flatMap(head -> suffixes.stream().map(head::concat))
                            .filter(name -> isSelected(bounds, name)))
                    .containsExactlyElementsOf(periods.subList(firstIndex, lastIndex + 1).stream()
                            .map(period -> prefix + period + suffix)
                            .toList());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            d:2027-02-01 TO d:2027-02-31           | d:2027-02-01       | 28
            d:2027-02-30 TO d:2027-03-02           | d:2027-03-01       | 2
            h:2027-02-01T00 TO h:2027-02-28T23     | h:2027-02-01       | 28
            b:2026-12-31:s12 TO b:2027-01-02:s12   | b:2026-12-31:s12   | 3
            a:2020-01-01:2027-01-05 TO a:2020-01-01:2027-01-05 | a:2020-01-01:2027-01-05 | 1
            """)
    void findsTheDaysOfTheVaryingDate(String range, String firstDayTag, int dayCount) {
        String[] bounds = range.split(" TO ", -1);
        DateRange days = TagBounds.of(bounds[0], bounds[1]).findDays();

        assertThat(days.getDayTag(0)).isEqualTo(firstDayTag);
        assertThat(days.dayCount()).isEqualTo(dayCount);
    }

    @Test
    void logOfFormat4KeepsItsMeaning() {
        List<String> tags = List.of("q:Q1-2026", "q:Q2-2025", "b:123:5", "w:2.5kg", "w:5.5kg", "v:5.1", "s:1,500", "x");
        String text =
                "ANY(q:Q1-2026 TO q:Q4-2026, b:0123:1 TO b:0123:7, w:1kg TO w:5kg, v:5.1.0 TO v:5.2.0, s:1000 TO s:2000)";

        assertThat(selectTags(ExpressionParser.parseFormat4(text), tags))
                .containsExactly("q:Q1-2026", "q:Q2-2025", "b:123:5", "w:2.5kg", "v:5.1", "s:1,500");
    }

    private static Expression parseRange(String first, String last) {
        return ExpressionParser.parse("ANY(" + TagNames.quote(first) + " TO " + TagNames.quote(last) + ")");
    }

    private static boolean isSelected(TagBounds bounds, String name) {
        byte[] bytes = name.getBytes(UTF_8);
        return TagNames.compareNaturally(bytes, bounds.getLowest()) >= 0
                && TagNames.compareNaturally(bytes, bounds.getHighest()) <= 0
                && bounds.hasForm(bytes);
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
