package io.orthant.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EndpointTest {
    @ParameterizedTest
    @CsvSource({"1, 40", "39, 40", "100, 100"})
    void livenessCheckIsOverdueNoEarlierThanItsMinimumDelay(long timeoutMillis, long expectedMillis) {
        Endpoint endpoint = new Endpoint(URI.create("http://127.0.0.1:7700"));
        long timeoutNanos = MILLISECONDS.toNanos(timeoutMillis);
        long expectedNanos = MILLISECONDS.toNanos(expectedMillis);
        assertThat(endpoint.tryStartCheck(0)).isTrue();

        assertThat(endpoint.suspectIfCheckOverdue(expectedNanos - 1, timeoutNanos))
                .isFalse();
        assertThat(endpoint.suspectIfCheckOverdue(expectedNanos, timeoutNanos)).isTrue();
        assertThat(endpoint.isSuspected()).isTrue();
    }
}
