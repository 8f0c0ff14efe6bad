package io.orthant.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.IdType;
import io.orthant.server.ingest.batch.IdScheme;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class MovedKeyDetectorTest {
    private final NavigableSet<Long> barriers = new TreeSet<>();
    private final MovedKeyDetector detector =
            new MovedKeyDetector(barriers, new UpdateRecords(IdScheme.of(IdType.STRING), Set.of()), 3);

    @Test
    void oneBarrierSeparatesAllKeysThatAGrowthHasMoved() {
        addRecord(0, 1, "a");
        addRecord(1, 2, "b");
        addRecord(0, 3, "a");
        addRecord(1, 10, "a");
        addRecord(0, 11, "b");

        assertThat(barriers).containsExactly(10L);
    }

    @Test
    void barrierReplacesTheKeysThatExceedTheMemoryLimit() {
        for (int index = 0; index < MovedKeyDetector.MAX_KEY_COUNT; index++) {
            addRecord(0, 1, "key " + index);
        }
        addRecord(1, 10, "key 0");

        assertThat(barriers).containsExactly(2L);
    }

    @Test
    void unorderedRecordsWithoutKeysAddFewBarriersAndHideNoMovedKey() {
        addRecord(0, 0, "b");
        for (int timestamp = 1; timestamp < 100; timestamp++) {
            addRecord(timestamp % 2, timestamp, null);
        }
        addRecord(0, 100, "a");
        addRecord(1, 101, "a");

        assertThat(barriers).containsExactly(2L, 3L, 4L, 101L);
    }

    private void addRecord(int partition, long timestamp, String key) {
        detector.addRecord(new ConsumerRecord<>(
                "topic",
                partition,
                0,
                timestamp,
                TimestampType.CREATE_TIME,
                0,
                0,
                key == null ? null : key.getBytes(UTF_8),
                "{\"op\":\"add\",\"tag\":\"t\",\"user_id\":\"ann\"}".getBytes(UTF_8),
                new RecordHeaders(),
                Optional.empty()));
    }
}
