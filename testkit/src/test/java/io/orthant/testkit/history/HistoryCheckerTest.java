package io.orthant.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.testkit.history.Event.Call;
import io.orthant.testkit.history.Event.InvariantRead;
import io.orthant.testkit.history.Event.LogCount;
import io.orthant.testkit.history.Event.SetRead;
import io.orthant.testkit.history.Event.SetWrite;
import io.orthant.testkit.history.Event.TokenRead;
import io.orthant.testkit.history.Event.TokenWrite;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final long SECOND_CHUNK = 1 << 16;
    /** Overlaps version 1 and the removal of user 1. */
    private static final Call DURING = new Call("url", 25, 26);

    private static final Call AFTER = new Call("url", 35, 36);
    private static final Call BEFORE = new Call("url", 15, 16);

    @Test
    void acceptsEitherOutcomeOfAConcurrentOrUnknownWrite() {
        assertThat(checkRead(new TokenRead(DURING, 0, 0, 2, new long[] {1, SECOND_CHUNK})))
                .isEmpty();
        assertThat(checkRead(new LogCount(DURING, 0, 2, 3))).isEmpty();
        assertThat(checkRead(new SetRead(DURING, "s", 0, 9, new long[] {1, 2}))).isEmpty();
        assertThat(checkRead(new SetRead(DURING, "s", 0, 9, new long[] {}))).isEmpty();
    }

    @Test
    void findsEachKindOfAnomaly() {
        assertViolation(new TokenRead(AFTER, 0, 0, 2, new long[] {1, SECOND_CHUNK}), "stale version");
        assertViolation(new TokenRead(BEFORE, 0, 0, 1, new long[] {1}), "future version");
        assertViolation(new TokenRead(DURING, 0, 0, 2, new long[] {1}), "token missed or repeated");
        assertViolation(new TokenRead(DURING, 0, 0, 1, new long[] {0, 1}), "token missed or repeated");
        assertViolation(new LogCount(AFTER, 0, 2, 3), "stale count");
        assertViolation(new LogCount(AFTER, 0, 2, 5), "future count");
        assertViolation(new InvariantRead(AFTER, "a XOR b", 0, 2), "broken invariant");
        assertViolation(new SetRead(BEFORE, "s", 0, 9, new long[] {}), "lost update");
        assertViolation(new SetRead(AFTER, "s", 0, 9, new long[] {1}), "resurrected user");
        assertViolation(new SetRead(AFTER, "s", 0, 9, new long[] {3}), "unexpected user");
        assertViolation(new SetRead(AFTER, "s", 0, 9, new long[] {2, 2}), "repeated or unordered user");
    }

    private static void assertViolation(Event read, String expectedPrefix) {
        assertThat(checkRead(read)).singleElement().asString().startsWith(expectedPrefix);
    }

    private static List<String> checkRead(Event read) {
        History history = new History();
        history.addEvent(new TokenWrite(0, 0, 0, 10));
        history.addEvent(new TokenWrite(0, 1, 20, 30));
        history.addEvent(new SetWrite("s", 1, true, 0, 10));
        history.addEvent(new SetWrite("s", 1, false, 20, 30));
        history.addEvent(new SetWrite("s", 2, true, 0, Event.NEVER));
        history.addEvent(read);
        return HistoryChecker.findViolations(history);
    }
}
