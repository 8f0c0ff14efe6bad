package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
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
}
