package io.orthant.server.http.exchange;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AuditLimiterTest {
    @Test
    void eachPrincipalHasItsBurstAndThenItsRate() {
        AuditLimiter limiter = new AuditLimiter(100, 10);

        assertThat(limiter.tryAcquire("ana", 90, 0)).isTrue();
        assertThat(limiter.tryAcquire("ana", 20, 0)).isFalse();
        assertThat(limiter.tryAcquire("bo", 500, 0)).isTrue();
        assertThat(limiter.tryAcquire("bo", 1, 0)).isFalse();
        assertThat(limiter.tryAcquire("ana", 20, SECONDS.toNanos(1))).isTrue();
        assertThat(limiter.tryAcquire("bo", 500, SECONDS.toNanos(9))).isFalse();
        assertThat(limiter.tryAcquire("bo", 500, SECONDS.toNanos(10))).isTrue();
    }
}
