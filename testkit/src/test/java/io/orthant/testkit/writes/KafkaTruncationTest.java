package io.orthant.testkit.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.server.ExpectedToFail;
import io.orthant.testkit.cluster.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer stops if the log before its offsets is no longer the one that the group has read. */
class KafkaTruncationTest extends KafkaTestBase {
    @Test
    void storesTheLeaderEpochByWhichTheNextConsumerDetectsATruncatedLog() throws Exception {
        broker.createTopic("epoch", 1);
        broker.produceUpdate("epoch", 0, "add", "epoch", 1);
        broker.flushRecords();
        ingestToEnd("epoch");
        assertThat(readPosition("epoch").metadata()).contains("\"leader_epoch\":0");

        broker.produceUpdate("epoch", 0, "add", "epoch", 2);
        broker.produceValue("epoch", 0, "not JSON");
        broker.flushRecords();
        assertThatThrownBy(() -> ingestToEnd("epoch")).hasMessageContaining("at offset 2");
        assertThat(broker.sumCommittedOffsets("epoch")).isEqualTo(2);
        assertThat(readPosition("epoch").metadata()).contains("\"leader_epoch\":0");
    }

    @Test
    void idlePartitionKeepsItsLeaderEpoch() throws Exception {
        broker.createTopic("epochs", 2);
        broker.produceUpdate("epochs", 0, "add", "epochs", 1);
        for (int run = 0; run < 2; run++) {
            broker.produceUpdate("epochs", 1, "add", "epochs", 2);
            broker.flushRecords();
            ingestToEnd("epochs");
        }
        assertThat(broker.listCommits("epochs"))
                .map(OffsetAndMetadata::leaderEpoch)
                .containsExactly(Optional.of(0), Optional.of(0));
    }

    /** A restored Kafka has the same topic ID and leader epoch, so a second topic that inherits the position stands for it. */
    @ParameterizedTest
    @CsvSource({
        "refilled, 5, 1, false",
        "unfilled, 1, 1, false",
        "recommitted, 5, 3, false",
        "refilled-after-reset, 5, 1, true"
    })
    void recordsThatReplacedAppliedOnesStopTheConsumer(
            String topic, int recordCount, long commitOffset, boolean startsAtReset) throws Exception {
        String originalTopic = topic + "-original";
        broker.createTopic(originalTopic, 1);
        broker.produceAdds(originalTopic, 0, 3);
        if (startsAtReset) {
            seekGroup(originalTopic, new Target.Offset(3));
        }
        ingestToEnd(originalTopic);
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, recordCount);
        copyPosition(originalTopic, topic);
        setCommit(topic, new OffsetAndMetadata(commitOffset, "topic=" + getTopicId(topic)));

        assertThatThrownBy(() -> ingestToEnd(topic))
                .hasMessageContainingAll("offset 2 of " + topic + "-0 no longer holds", "orthant ingest seek");
        assertThat(broker.sumCommittedOffsets(topic)).isEqualTo(commitOffset);
    }

    /** The second topic stands for a restored log, which has the same first records and others in place of the aborted ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void recordsThatReplacedAbortedOnesStopTheConsumer(int sharedRecordCount) throws Exception {
        String topic = "unaborted-" + sharedRecordCount;
        String originalTopic = topic + "-original";
        long timestamp = System.currentTimeMillis();
        byte[] value = "{\"op\":\"add\",\"tag\":\"unaborted\",\"user_id\":1}".getBytes(UTF_8);
        for (String name : List.of(originalTopic, topic)) {
            broker.createTopic(name, 1);
            for (int index = 0; index < sharedRecordCount; index++) {
                broker.produceRecord(new ProducerRecord<>(name, 0, timestamp, null, value));
            }
        }
        broker.flushRecords();
        broker.produceTransaction(originalTopic, "aborted", KafkaProducer::abortTransaction);
        Waits.waitUntil(
                "the abort marker is written",
                Duration.ofMinutes(1),
                () -> broker.getStableOffset(new TopicPartition(originalTopic, 0)) == sharedRecordCount + 2);
        // The second run compares the unchanged log.
        ingestToEnd(originalTopic);
        ingestToEnd(originalTopic);
        broker.produceAdds(topic, 0, 3);
        copyPosition(originalTopic, topic);

        assertThatThrownBy(() -> ingestToEnd(topic))
                .hasMessageContainingAll(topic + "-0 holds a record that was not there", "orthant ingest seek");
    }

    /** A transaction marker stands for the record at offset 1 that compaction has deleted. */
    @Test
    void laterRecordsOfACompactedTopicStopTheConsumer() throws Exception {
        String topic = "recompacted";
        String originalTopic = topic + "-original";
        String value = "{\"op\":\"add\",\"tag\":\"recompacted\",\"user_id\":1}";
        broker.createTopic(originalTopic, 1);
        broker.produceValue(originalTopic, 0, value, Duration.ofMinutes(1));
        broker.produceValue(originalTopic, 0, value, Duration.ofMinutes(1));
        broker.flushRecords();
        ingestToEnd(originalTopic);
        broker.createTopic(topic, 1);
        broker.produceTransaction(topic, value);
        Waits.waitUntil(
                "the commit marker is written",
                Duration.ofMinutes(1),
                () -> broker.getStableOffset(new TopicPartition(topic, 0)) == 2);
        copyPosition(originalTopic, topic);

        assertThatThrownBy(new Ingest(topic).allowCompaction()::runToEnd)
                .hasMessageContainingAll("log was truncated", "orthant ingest seek");
    }

    /** The second topic stands for a restored log, and its transaction marker for the record that compaction has deleted. */
    @Test
    void segmentWithoutRecordsDoesNotHideARestore() throws Exception {
        String topic = "hidden-restore";
        String originalTopic = topic + "-original";
        String value = "{\"op\":\"add\",\"tag\":\"hidden-restore\",\"user_id\":1}";
        broker.createTopic(originalTopic, 1);
        for (int index = 0; index < 3; index++) {
            broker.produceValue(originalTopic, 0, value, Duration.ofMinutes(2));
        }
        broker.flushRecords();
        ingestToEnd(originalTopic);
        broker.createTopic(new NewTopic(topic, 1, (short) 1).configs(Map.of("segment.ms", "1")));
        broker.produceValue(topic, 0, value, Duration.ofMinutes(1));
        broker.flushRecords();
        broker.produceTransaction(topic, value);
        Waits.waitUntil(
                "the commit marker is written",
                Duration.ofMinutes(1),
                () -> broker.getStableOffset(new TopicPartition(topic, 0)) == 3);
        broker.deleteRecordsBefore(topic, 1);
        copyPosition(originalTopic, topic);

        assertThatThrownBy(new Ingest(topic).allowCompaction()::runToEnd)
                .hasMessageContaining("offset 1 of " + topic + "-0 holds a record that was not there");
    }

    /** The records are older than the group's start, as they are with event times or a slow clock. */
    @Test
    void restoredLogWithOldTimestampsAtDeletedOffsetsStopsTheConsumer() throws Exception {
        String topic = createLogWithRecordsAtDeletedOffsets("undeleted_restored");

        assertThatThrownBy(() -> ingestToEnd(topic))
                .hasMessageContaining("offset 2 of " + topic + "-0 holds a record that was not there");
    }

    /** The group has never read these records, so it cannot tell them from those of a restored log. */
    @Test
    @ExpectedToFail(
            reason = "the consumer reports a restore of the log",
            message = "offset 2 of undeleted_crashed\\S*-0 holds a record that was not there")
    void consumerRunsOnAfterAnUndoneDeletion() throws Exception {
        String topic = createLogWithRecordsAtDeletedOffsets("undeleted_crashed");

        ingestToEnd(topic);

        assertThat(listUsers(topic)).containsExactly(3);
    }

    /** The result stands for the log after a crash that undid the deletion, or after a restore and new writes. */
    private String createLogWithRecordsAtDeletedOffsets(String topic) throws Exception {
        String originalTopic = topic + "-original";
        broker.createTopic(originalTopic, 1);
        broker.createTopic(topic, 1);
        broker.produceAdds(originalTopic, 0, 3);
        broker.produceAdds(topic, 0, 4);
        broker.deleteRecordsBefore(originalTopic, 3);
        seekGroup(originalTopic, new Target.Offset(3));
        ingestToEnd(originalTopic);
        copyPosition(originalTopic, topic);
        return topic;
    }

    @Test
    void consumerThatRunsDuringARestoreOfKafkaStops(@TempDir Path directory) throws Exception {
        try (KafkaBroker restored = new KafkaBroker(directory)) {
            restored.createTopic("restored", 1);
            restored.produceAdds("restored", 0, 1);
            Process consumer = restored.startIngest("restored", cluster);
            restored.awaitCommittedOffsets("restored", 1);
            Path copy = directory.resolve("copy");
            restored.restartBroker(data -> new ProcessBuilder("cp", "-a", data.toString(), copy.toString())
                    .start()
                    .waitFor());
            restored.produceAdds("restored", 1, 2);
            restored.awaitCommittedOffsets("restored", 2);
            sendSignal("STOP", consumer);
            restored.restartBroker(data -> {
                Files.move(data, directory.resolve("lost"));
                Files.move(copy, data);
            });
            restored.produceAdds("restored", 2, 5);
            sendSignal("CONT", consumer);

            assertThat(consumer.waitFor(Duration.ofSeconds(45))).isTrue();
            assertThat(consumer.exitValue()).isNotZero();
            assertThat(restored.readLog())
                    .contains("its log was truncated", "orthant ingest seek")
                    .doesNotContain("except for {}");
            assertThat(listUsers("restored")).containsExactly(0, 1);
        }
    }

    private static void copyPosition(String sourceTopic, String targetTopic) throws Exception {
        restorePosition(targetTopic, readPosition(sourceTopic));
    }
}
