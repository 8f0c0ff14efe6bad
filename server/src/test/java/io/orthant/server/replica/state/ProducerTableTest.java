package io.orthant.server.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeImage.Producer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    @Test
    void remembersALongLivedProducerForThirtyDaysAcrossACheckpoint() {
        ProducerTable original = new ProducerTable(List.of(), 0);
        original.recordSequence("consumer/long-lived", 7, 2);
        original.recordSequence("client", 7, 2);
        assertThat(original.recordSequence("third", 7, 2)).isFalse();
        ProducerTable table = new ProducerTable(original.getProducers(), original.getClockMillis());

        table.advanceClock(Duration.ofDays(30).toMillis());
        assertThat(table.hasProducer("client")).isFalse();
        assertThat(table.compareSequence("consumer/long-lived", 7)).isZero();

        table.advanceClock(Duration.ofHours(2).toMillis());
        assertThat(table.getProducers()).isEmpty();
        assertThat(table.getByteCount()).isZero();
    }

    @Test
    void matchesAMapAndListsItsProducersInTheOrderOfTheirLastWrite() {
        SplittableRandom random = new SplittableRandom(1);
        ProducerTable table = new ProducerTable(List.of(), 0);
        Map<String, Producer> expected = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            table.advanceClock(random.nextInt(3) * Duration.ofMinutes(1).toMillis());
            long clockMillis = table.getClockMillis();
            expected.values()
                    .removeIf(producer -> producer.clockMillis()
                            < clockMillis - Duration.ofHours(25).toMillis());
            String producerId = "producer-" + random.nextInt(2_000);
            boolean isAdmitted = expected.containsKey(producerId) || expected.size() < 1_000;

            assertThat(table.recordSequence(producerId, step, 1_000)).isEqualTo(isAdmitted);

            if (isAdmitted) {
                expected.put(producerId, new Producer(producerId, step, clockMillis));
            }
            if (step % 500 == 0) {
                List<Producer> producers = table.getProducers();
                assertThat(producers).isSortedAccordingTo(Comparator.comparingLong(Producer::clockMillis));
                assertThat(Set.copyOf(producers)).isEqualTo(Set.copyOf(expected.values()));
                table = new ProducerTable(random.nextBoolean() ? producers : List.copyOf(producers), clockMillis);
            }
        }
    }

    @Test
    @ExpectedToFail(reason = "a producer expires after 25 hours", message = "comparison of the retry")
    void recognizesARetryAfterTwoDays() {
        ProducerTable table = new ProducerTable(List.of(), 0);
        table.recordSequence("client", 7, 2);

        table.advanceClock(Duration.ofDays(2).toMillis());

        assertThat(table.compareSequence("client", 7))
                .as("comparison of the retry")
                .isZero();
    }
}
