package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The order of records across added partitions. */
class KafkaGrowthTest extends KafkaTestBase {
    @Test
    void partitionsThatAreAddedDuringLagStopTheConsumer() throws Exception {
        broker.createTopic("grown", 1);
        broker.produceAdds("grown", 0, 1);
        ingestToEnd("grown");
        broker.growTopic("grown", 2);
        ingestToEnd("grown");
        broker.produceAdds("grown", 1, 2);
        broker.growTopic("grown", 3);
        broker.produceUpdate("grown", 2, "remove", "grown", 1);
        broker.flushRecords();

        assertThatThrownBy(() -> ingestToEnd("grown")).hasMessageContaining("has grown from 2 to 3 partitions");
        assertThat(listUsers("grown")).containsExactly(0);
        new Ingest("grown").allowAddedPartitions().runToEnd();
        broker.produceAdds("grown", 5, 6);
        ingestToEnd("grown");
        assertThat(listUsers("grown")).contains(0, 5);
    }

    /** The assignor stands for Kafka's metadata refresh, which assigns added partitions up to 5 minutes late. */
    @Test
    void runningGroupKeepsTheOrderAcrossTwoGrowthsBeforeOneAssignment() throws Exception {
        String topic = "grown_twice";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 1);
        RunningIngest running = new Ingest(topic)
                .withProperty("partition.assignment.strategy", SecondGrowthAssignor.class.getName())
                .withProperty("metadata.max.age.ms", "200")
                .withSender((changes, updates) -> sendWithDelay(1, changes, updates))
                .startThread(false);
        broker.awaitCommittedOffsets(topic, 1);

        broker.growTopic(topic, 2);
        broker.produceUpdate(topic, 1, "add", topic, 7);
        broker.flushRecords();
        broker.growTopic(topic, 3);
        broker.produceUpdate(topic, 2, "remove", topic, 7);
        broker.flushRecords();
        broker.awaitCommittedOffsets(topic, 3);

        assertThat(running.stopConsumer()).isEqualTo(3);
        assertThat(listUsers(topic)).containsExactly(0);
    }

    /** Assigns only partition 0 until the topic has three partitions. */
    public static final class SecondGrowthAssignor implements ConsumerPartitionAssignor {
        @Override
        public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
            List<TopicPartition> partitions = metadata.partitionsForTopic("grown_twice").stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .filter(partition -> partition.partition() == 0
                            || metadata.partitionsForTopic(partition.topic()).size() == 3)
                    .toList();
            String memberId = group.groupSubscription().keySet().iterator().next();
            return new GroupAssignment(Map.of(memberId, new Assignment(partitions)));
        }

        @Override
        public String name() {
            return "second-growth";
        }
    }

    @Test
    void newGroupKeepsTheOrderAcrossAddedPartitions() throws Exception {
        broker.createTopic("regrown", 1);
        broker.produceValue(
                "regrown", 0, "{\"op\":\"add\",\"tag\":\"regrown\",\"user_ids\":[1,920001]}", Duration.ofMinutes(1));
        broker.flushRecords();
        broker.growTopic("regrown", 2);
        broker.produceValue("regrown", 1, "{\"op\":\"delete\",\"user_id\":920001}");
        broker.produceAdds("regrown", 2, 3);

        ingestToEnd("regrown", KafkaGrowthTest::sendWithDelayInFirstPartition);

        assertThat(listUsers("regrown")).containsExactly(1, 2);
    }

    @Test
    void newGroupKeepsTheOrderOfAKeyThatMovedBetweenOldPartitions() throws Exception {
        broker.createTopic("rehashed", 2);
        String template = "{\"op\":\"%s\",\"tag\":\"rehashed\",\"user_id\":%d}";
        broker.produceValue("rehashed", 1, template.formatted("add", 1), Duration.ofMinutes(3));
        broker.produceValue("rehashed", 0, template.formatted("add", 2), Duration.ofMinutes(2));
        broker.flushRecords();
        broker.growTopic("rehashed", 3);
        broker.produceValue("rehashed", 1, template.formatted("remove", 2), Duration.ofMinutes(1));
        broker.produceValue("rehashed", 2, template.formatted("add", 3));
        broker.flushRecords();
        CompletableFuture<Long> removal = new CompletableFuture<>();

        ingestToEnd("rehashed", interceptUpdates((changes, updates) -> {
            if (changes.getFirst().stream().endsWith("/0")) {
                return removal.completeOnTimeout(0L, 10, TimeUnit.SECONDS)
                        .thenCompose(_ -> client.changeStreamsAsync(changes, updates));
            }
            CompletableFuture<StreamsResponse> response = client.changeStreamsAsync(changes, updates);
            // Without a barrier, the first request of partition 1 has both of its records.
            if (changes.getFirst().stream().endsWith("/1")) {
                response.thenRun(() -> removal.complete(0L));
            }
            return response;
        }));

        assertThat(listUsers("rehashed")).containsExactly(1, 3);
    }

    /** Like a compacted segment, one before the log's start offset makes Kafka's search by timestamp find no record. */
    @Test
    void segmentWithoutRecordsDoesNotBlockANewGroup() throws Exception {
        String topic = "empty-segment";
        String value = "{\"op\":\"add\",\"tag\":\"empty-segment\",\"user_id\":1}";
        broker.createTopic(new NewTopic(topic, 2, (short) 1).configs(Map.of("segment.ms", "1")));
        broker.produceValue(topic, 1, value, Duration.ofMinutes(3));
        broker.produceValue(topic, 0, value, Duration.ofMinutes(2));
        broker.flushRecords();
        broker.produceAdds(topic, 2, 3);
        broker.deleteRecordsBefore(topic, 1);

        try (RunningIngest _ = new Ingest(topic).allowExpiredStart().startThread(false)) {
            broker.awaitCommittedOffsets(topic, 3);
            assertThat(client.count(topic)).isEqualTo(2);
        }
    }

    @Test
    void segmentWithoutRecordsDoesNotHideAGrowth() throws Exception {
        String topic = "hidden_growth";
        String template = "{\"op\":\"%s\",\"tag\":\"hidden_growth\",\"user_ids\":%s}";
        broker.createTopic(new NewTopic(topic, 2, (short) 1).configs(Map.of("segment.ms", "1")));
        broker.produceValue(topic, 0, template.formatted("add", "[1,2]"), Duration.ofMinutes(3));
        broker.produceValue(topic, 1, template.formatted("add", "[3]"), Duration.ofMinutes(2));
        broker.flushRecords();
        broker.produceValue(topic, 1, template.formatted("remove", "[1]"), Duration.ofMinutes(1));
        broker.flushRecords();
        broker.deleteRecordsBefore(new TopicPartition(topic, 1), 1);

        new Ingest(topic)
                .allowExpiredStart()
                .withSender(KafkaGrowthTest::sendWithDelayInFirstPartition)
                .runToEnd();

        assertThat(listUsers(topic)).containsExactly(2);
    }

    @Test
    void removedMemberRejoinsWhileItsGroupIsBehindABarrier() throws Exception {
        String topic = "fenced";
        broker.createTopic(topic, 2);
        broker.produceTransaction(topic, "{\"op\":\"add\",\"tag\":\"fenced\",\"user_id\":1}", transaction -> {
            broker.produceUpdate(topic, 1, "add", topic, 2);
            broker.flushRecords();
            try (RunningIngest first = startStaticMember(topic, "first");
                    RunningIngest second = startStaticMember(topic, "second")) {
                Duration timeout = Duration.ofSeconds(40);
                Waits.waitUntil("both members own a partition", timeout, () -> countOwners(topic) == 2);
                // A member polls the other's offsets only after it has loaded its own partition.
                Thread.sleep(1000);
                broker.admin
                        .removeMembersFromConsumerGroup(
                                topic,
                                new RemoveMembersFromConsumerGroupOptions(
                                        List.of(new MemberToRemove("first"), new MemberToRemove("second"))))
                        .all()
                        .get();
                Waits.waitUntil(
                        "both members rejoin or one exits",
                        timeout,
                        () -> first.run().isDone() || second.run().isDone() || countOwners(topic) == 2);
                assertThat(first.run()).isNotDone();
                assertThat(second.run()).isNotDone();
                transaction.commitTransaction();
                broker.awaitCommittedOffsets(topic, 3);
                assertThat(client.count(topic)).isEqualTo(2);
            } catch (Exception e) {
                throw new AssertionError(e);
            }
        });
    }

    private static RunningIngest startStaticMember(String topic, String instanceId) throws IOException {
        return new Ingest(topic)
                .withProperty("group.protocol", "consumer")
                .withProperty("group.instance.id", instanceId)
                .startThread(false);
    }

    /** Returns 0 while the group does not exist. */
    private static long countOwners(String groupId) {
        return broker.admin
                .describeConsumerGroups(List.of(groupId))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .thenApply(groups -> groups.get(groupId).members().stream()
                        .filter(member -> !member.assignment().topicPartitions().isEmpty())
                        .count())
                .exceptionally(_ -> 0L)
                .join();
    }

    static CompletableFuture<StreamsResponse> sendWithDelayInFirstPartition(
            List<StreamChange> changes, List<Update> updates) {
        return sendWithDelay(0, changes, updates);
    }

    private static CompletableFuture<StreamsResponse> sendWithDelay(
            int partitionIndex, List<StreamChange> changes, List<Update> updates) {
        boolean isDelayed = !updates.isEmpty() && changes.getFirst().stream().endsWith("/" + partitionIndex);
        return new CompletableFuture<Long>()
                .completeOnTimeout(0L, isDelayed ? 500 : 0, TimeUnit.MILLISECONDS)
                .thenCompose(_ -> client.changeStreamsAsync(changes, updates));
    }
}
