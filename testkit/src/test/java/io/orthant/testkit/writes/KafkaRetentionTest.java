package io.orthant.testkit.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.ExpectedToFail;
import io.orthant.testkit.cluster.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Records that Kafka has deleted, by retention, compaction or the deletion of their topic. */
class KafkaRetentionTest extends KafkaTestBase {
    @Test
    void recordsThatKafkaDeletedBeforeTheyWereAppliedAreReported() throws Exception {
        broker.createTopic("expired", 1);
        broker.produceUpdate("expired", 0, "add", "expired", 1);
        broker.flushRecords();
        ingestToEnd("expired");
        broker.produceUpdate("expired", 0, "add", "expired", 2);
        broker.flushRecords();
        broker.deleteRecordsBefore("expired", 2);

        assertThatThrownBy(() -> ingestToEnd("expired")).hasMessageContaining("updates may be missing");
    }

    @Test
    void expiryOfBothOffsetsAndRecordsIsReported() throws Exception {
        broker.createTopic("idle", 1);
        broker.produceAdds("idle", 0, 1);
        ingestToEnd("idle");
        broker.produceAdds("idle", 1, 102);
        broker.deleteRecordsBefore("idle", 101);
        broker.admin.deleteConsumerGroups(List.of("idle")).all().get();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> ingestToEnd("idle")).hasMessageContaining("updates may be missing");
        }

        assertThat(new Ingest("idle").createSeeker().skipDeletedRecords(List.of()))
                .containsValue(101L);
        ingestToEnd("idle");
        assertThat(listUsers("idle")).containsExactly(0, 101);
    }

    @Test
    void recreatedTopicStopsTheConsumerAndIsReadWholeAfterARestart() throws Exception {
        broker.createTopic("recreated", 1);
        broker.produceAdds("recreated", 0, 100);
        Process consumer = broker.startIngest("recreated", cluster);
        broker.awaitCommittedOffsets("recreated", 100);
        OffsetAndMetadata oldCommit = broker.listCommits("recreated").iterator().next();
        sendSignal("STOP", consumer);
        broker.admin.deleteTopics(List.of("recreated")).all().get();
        broker.createTopic("recreated", 1);
        broker.produceAdds("recreated", 100, 400);
        sendSignal("CONT", consumer);

        assertThat(consumer.waitFor(Duration.ofSeconds(30))).isTrue();
        assertThat(consumer.exitValue()).isNotZero();
        assertThat(broker.readLog()).contains("topic recreated was deleted and created again");
        // Depending on timing, the consumer has committed its old position to the new topic.
        broker.admin
                .alterConsumerGroupOffsets("recreated", Map.of(new TopicPartition("recreated", 0), oldCommit))
                .all()
                .get();
        assertThat(broker.startIngest("recreated", cluster, "--stop-at-end").waitFor())
                .isZero();
        assertThat(client.count("recreated")).isEqualTo(400);
    }

    @Test
    void compactedTopicIsRefused() throws Exception {
        NewTopic topic = new NewTopic("compacted", 1, (short) 1).configs(Map.of("cleanup.policy", "compact,delete"));
        broker.createTopic(topic);

        assertThatThrownBy(() -> ingestToEnd("compacted"))
                .hasMessageContaining("use a topic with cleanup.policy=delete");
    }

    @Test
    void compactionIsReportedAlsoAfterThePolicyIsSetBack() throws Exception {
        String topic = "was_compacted";
        broker.createTopic(topic, 2);
        broker.produceAdds(topic, 0, 1);
        RunningIngest running = new Ingest(topic).startThread(false);
        broker.awaitCommittedOffsets(topic, 1);
        setCleanupPolicy(topic, "compact");
        assertThatThrownBy(running.run()::get).hasMessageContaining("has cleanup.policy=compact");
        setCleanupPolicy(topic, "delete");

        assertThatThrownBy(() -> ingestToEnd(topic))
                .hasMessageContainingAll("was compacted", "--allow-compaction once");

        new Ingest(topic).allowCompaction().runToEnd();
        broker.produceAdds(topic, 1, 2);
        assertThat(ingestToEnd(topic)).isOne();
    }

    @Test
    @ExpectedToFail(
            reason = "gaps from a compaction look like transaction markers",
            message = "Expecting code to raise a throwable")
    void compactionIsReportedIfNoProcessHasSeenItsPolicy() throws Exception {
        String topic = "unseen_compaction";
        broker.createTopic(new NewTopic(topic, 1, (short) 1)
                .configs(Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "1")));
        long firstTimestamp = System.currentTimeMillis() - 1000;
        try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.address), new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int index = 0; index < 3; index++) {
                byte[] value = ("{\"op\":\"add\",\"tag\":\"unseen:" + index + "\",\"user_id\":1}").getBytes(UTF_8);
                producer.send(new ProducerRecord<>(topic, 0, firstTimestamp + 100L * index, new byte[1], value))
                        .get();
            }
        }
        Waits.waitUntil(
                "the first record is compacted",
                Duration.ofMinutes(1),
                () -> broker.searchOffset(new TopicPartition(topic, 0), 0) != 0);
        setCleanupPolicy(topic, "delete");

        assertThatThrownBy(() -> ingestToEnd(topic));
    }

    private static void setCleanupPolicy(String topic, String policy) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        ConfigEntry entry = new ConfigEntry("cleanup.policy", policy);
        broker.admin
                .incrementalAlterConfigs(Map.of(resource, List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
                .all()
                .get();
        Waits.waitUntil(
                "the broker has the policy",
                Duration.ofMinutes(1),
                () -> policy.equals(broker.admin
                        .describeConfigs(List.of(resource))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join()
                        .get(resource)
                        .get(entry.name())
                        .value()));
    }

    @Test
    void expiryOfAppliedTransactionsIsNotReportedAsALoss() throws Exception {
        TopicPartition partition = new TopicPartition("transactions", 0);
        broker.createTopic("transactions", 1);
        broker.produceTransaction("transactions", "{\"op\":\"add\",\"tag\":\"transactions\",\"user_id\":1}");
        Waits.waitUntil(
                "the commit marker is written", Duration.ofMinutes(1), () -> broker.getStableOffset(partition) == 2);
        ingestToEnd("transactions");
        broker.deleteRecordsBefore("transactions", 2);
        broker.produceUpdate("transactions", 0, "add", "transactions", 2);
        broker.flushRecords();

        ingestToEnd("transactions");

        assertThat(listUsers("transactions")).containsExactly(1, 2);
    }

    /** Compaction keeps the last batch of a producer without its records, and the small index prevents the merging of segments. */
    @Test
    void segmentWithoutRecordsDoesNotHideAnOldFirstRecord() throws Exception {
        String topic = "hidden-age";
        broker.createTopic(new NewTopic(topic, 1, (short) 1)
                .configs(Map.of(
                        "cleanup.policy", "compact",
                        "min.cleanable.dirty.ratio", "0",
                        "segment.ms", "1",
                        "segment.index.bytes", "16")));
        byte[] value = "{\"op\":\"add\",\"tag\":\"hidden-age\",\"user_id\":1}".getBytes(UTF_8);
        for (int dayCount = 5; dayCount > 2; dayCount--) {
            long timestamp =
                    System.currentTimeMillis() - Duration.ofDays(dayCount).toMillis();
            try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(
                    Map.of("bootstrap.servers", broker.address),
                    new ByteArraySerializer(),
                    new ByteArraySerializer())) {
                producer.send(new ProducerRecord<>(topic, 0, timestamp, new byte[1], value))
                        .get();
            }
        }
        Waits.waitUntil(
                "the broker's search finds no record",
                Duration.ofMinutes(1),
                () -> broker.searchOffset(new TopicPartition(topic, 0), 0) < 0);

        assertThatThrownBy(new Ingest(topic).allowCompaction()::runToEnd)
                .hasMessageContaining("the first record is over a day old");
    }
}
