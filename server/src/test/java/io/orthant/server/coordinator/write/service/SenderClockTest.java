package io.orthant.server.coordinator.write.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SenderClockTest {
    private static final long SECOND = 1_000_000_000;
    private static final long OFFSET = -12_345 * SECOND;

    private final SenderClock clock = new SenderClock();

    @Test
    void driftOfADayExpiresNothing() {
        for (long second = 0; second < 86_400; second++) {
            assertThat(clock.detectExpiry(second * SECOND, SECOND, OFFSET + second * (SECOND + SECOND / 1000)))
                    .isFalse();
        }
    }

    @Test
    void suspendedSenderLosesItsFramesForHalfASecond() {
        assertThat(clock.detectExpiry(0, SECOND, OFFSET)).isFalse();

        for (long tenth = 1; tenth < 20; tenth++) {
            long sentNanos = tenth * SECOND / 10;
            assertThat(clock.detectExpiry(sentNanos, SECOND, OFFSET + 3600 * SECOND + sentNanos))
                    .isEqualTo(tenth <= 6);
        }
    }
}
