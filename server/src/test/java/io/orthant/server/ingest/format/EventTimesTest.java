package io.orthant.server.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.LocalDate;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimesTest {
    private static final ZoneId TOKYO = ZoneId.of("Asia/Tokyo");

    /** Those with a zone are on January 9 as written. 1799535000 is 2027-01-09T22:50:00Z. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-10",
                "2027/1/10 0:05",
                "2027.01.10 11:59:59 PM",
                "20270110",
                "20270110235959",
                "20270109T233000Z",
                "2027-01-09t23:30:00z",
                "2027-01-09 23:30:00.5+01",
                "2027-01-09 23:30:00 UTC",
                "2027-01-09 4:30:00 pm GMT+1",
                "2027-01-09 16:30:00.000 Europe/Berlin",
                "2027-01-09T16:30+01:00[Europe/Berlin]",
                "2027-01-09 16:30:00 +0100 CET",
                "Sat, 09 Jan 2027 23:30:00 GMT",
                "09/Jan/2027:23:30:00 +0000",
                "Sat Jan 09 2027 16:30:00 GMT+0100 (Central European Standard Time)",
                "January 10, 2027 12:30 AM",
                "1799535000",
                "1799535000.25",
                "1799535000000",
                "1799535000000000",
                "1799535000000000000",
                "1.799535E9",
                "1.79954E+12",
                "2027-01-10T01:30 (UTC or local)"
            })
    void readsEachTimeWhoseReadingsHaveOneDate(String text) {
        assertThat(EventTimes.parseDate(text, TOKYO)).isEqualTo(LocalDate.of(2027, 1, 10));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027010923                      | a date with its hour
            2701092330                      | a date with its hour
            1.8E+12                         | dropped digits
            1.79951E+12                     | dropped digits
            2027-01-09T23:30 (UTC or local) | could be on 2027-01-09 or on 2027-01-10
            2027-01-09 23:30:00 CST         | may stand for several
            2027-01-09 23:30:00 Europe/Nope | is not a time
            2027-01-09 13:30 PM             | is not a time
            2027-02-30                      | is not a time
            01/02/2027                      | is not a time
            09012027                        | is not a time
            202701092330                    | is not a time
            9 Foo 2027                      | is not a time
            46396                           | is not a time
            1E+5                            | is not a time
            """)
    void refusesAnyOtherTime(String text, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> EventTimes.parseDate(text, TOKYO))
                .withMessageContaining(cause);
    }
}
