package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drives the limiter with one of nine nodes whose queries a FIFO server completes at one per 3 ms. */
class AdmissionControlTest {
    private static final int CLUSTER_SIZE = 9;
    private static final int SERVICE_MILLIS = 3;

    private final AdmissionControl admission = new AdmissionControl(0);
    private final ArrayDeque<Long> startTimes = new ArrayDeque<>();
    private int serviceMillis = SERVICE_MILLIS;
    private long now;
    private int refusedCount;
    private int completedCount;
    private long maxLatencyNanos;

    @Test
    void admitsRepeatedBursts() {
        for (int burst = 0; burst < 3; burst++) {
            IntStream.range(0, 300).forEach(_ -> submitQuery());
            runLoad(10_000, 9);
        }
        assertThat(refusedCount).isZero();
    }

    @Test
    void keepsGoodputAndLatencyAtThreeTimesSaturationAndRecovers() {
        runLoad(8_000, 1);
        completedCount = 0;
        maxLatencyNanos = 0;
        runLoad(3_000, 1);
        assertThat(completedCount).isEqualTo(3_000 / SERVICE_MILLIS);
        assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(250));

        assertBurstIsAdmittedAfterLightLoad();
    }

    @Test
    void refusesQueriesThatWouldTimeOutAndRecovers() {
        serviceMillis = 150;
        runLoad(20_000, 50);
        completedCount = 0;
        maxLatencyNanos = 0;
        runLoad(6_000, 50);
        assertThat(completedCount).isEqualTo(6_000 / serviceMillis);
        assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(2_500));

        serviceMillis = SERVICE_MILLIS;
        assertBurstIsAdmittedAfterLightLoad();
    }

    @Test
    void admitsQueriesOnOtherRangesDuringAnOutageAfterAnOverload() {
        serviceMillis = 150;
        runLoad(20_000, 50);
        startTimes.forEach(_ -> admission.release());
        startTimes.clear();

        // Nine queries in ten fail after 400 ms, which records no latency.
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 2_000; step++) {
            now += MILLISECONDS.toNanos(20);
            while (!startTimes.isEmpty() && now - startTimes.getFirst() >= MILLISECONDS.toNanos(400)) {
                startTimes.remove();
                admission.release();
            }
            if (random.nextInt(10) > 0) {
                submitQuery();
            } else if (admission.tryAdmit(now, CLUSTER_SIZE)) {
                admission.release();
                admission.recordLatency(MILLISECONDS.toNanos(SERVICE_MILLIS));
            } else {
                assertThat(step)
                        .as("step of a refused query on an available range")
                        .isLessThan(250);
            }
        }
    }

    private void assertBurstIsAdmittedAfterLightLoad() {
        runLoad(2_000, 9);
        refusedCount = 0;
        IntStream.range(0, 300).forEach(_ -> submitQuery());
        assertThat(refusedCount).isZero();
    }

    private void runLoad(int durationMillis, int arrivalGapMillis) {
        for (int millis = 0; millis < durationMillis; millis++) {
            now += MILLISECONDS.toNanos(1);
            if (millis % arrivalGapMillis == 0) {
                submitQuery();
            }
            if (millis % serviceMillis == 0 && !startTimes.isEmpty()) {
                long latencyNanos = now - startTimes.remove();
                admission.release();
                admission.recordLatency(latencyNanos);
                maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
                completedCount++;
            }
        }
    }

    private void submitQuery() {
        if (admission.tryAdmit(now, CLUSTER_SIZE)) {
            startTimes.add(now);
        } else {
            refusedCount++;
        }
    }
}
