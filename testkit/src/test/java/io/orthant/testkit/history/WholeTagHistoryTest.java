package io.orthant.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WholeTagHistoryTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, true",
        "0, 1, false",
        "16, 0, true",
        "30, 0, false",
        "30, 1, true",
        "30, 2, true",
        "30, 9, false",
        "60, 2, false",
        "60, 3, true",
        "60, 4, true"
    })
    void aReadMustMatchAWriteThatCanBeTheLast(long sentNanos, int readValue, boolean isAllowed) {
        WholeTagHistory history = new WholeTagHistory();
        history.addWrite(new Event.Call("", 10, 20), 1, true);
        history.addWrite(new Event.Call("", 15, 25), 2, true);
        history.addWrite(new Event.Call("", 15, 25), 3, false);
        history.addWrite(new Event.Call("", 40, 50), 4, true);
        history.addRead(new Event.Call("", sentNanos, sentNanos + 1), "", value -> value == readValue);
        assertThat(history.findViolations()).hasSize(isAllowed ? 0 : 1);
    }
}
