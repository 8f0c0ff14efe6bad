package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.testkit.cluster.Waits;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.junit.jupiter.api.Test;

/** A broker that fails delays only its own partitions. */
class KafkaBrokerFaultTest extends KafkaTestBase {
    @Test
    void partitionWithoutALeaderStopsNoOther() throws Exception {
        Process secondBroker = broker.startSecondBroker();
        try {
            broker.createTopic(new NewTopic("leaderless", Map.of(0, List.of(1), 1, List.of(2))));
            broker.produceUpdate("leaderless", 1, "add", "leaderless", 0);
            broker.produceAdds("leaderless", 1, 2);
            ingestToEnd("leaderless");
        } finally {
            secondBroker.destroy();
            secondBroker.waitFor();
        }
        broker.produceAdds("leaderless", 2, 3);
        RunningIngest running = new Ingest("leaderless").startThread(true);

        Waits.waitUntil("partition 0 is applied", Duration.ofSeconds(50), () -> client.count("leaderless") == 3);

        assertThat(running.run()).as("--stop-at-end waits for partition 1").isNotDone();
        assertThat(running.stopConsumer()).isEqualTo(1);
    }

    @Test
    void frozenBrokerStopsNoPartitionOfAnother() throws Exception {
        String topic = "frozen";
        Process secondBroker = broker.startSecondBroker();
        try {
            broker.createTopic(new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(2))));
            broker.produceUpdate(topic, 1, "add", topic, 0);
            broker.produceAdds(topic, 1, 2);
            // The process has learned of broker 1 when its only bootstrap server fails.
            String secondAddress = broker.admin.describeCluster().nodes().get().stream()
                    .filter(node -> node.id() == 2)
                    .map(node -> node.host() + ":" + node.port())
                    .findAny()
                    .orElseThrow();
            try (RunningIngest _ = new Ingest(topic).withAddress(secondAddress).startThread(false)) {
                broker.awaitCommittedOffsets(topic, 2);
                sendSignal("STOP", secondBroker);
                // Each record needs a description of the topic, which either broker may be asked for.
                applyRecordsSingly(topic, 2, 12);
                // After a disconnect, a new consumer compares the log. That of the start is closed after 1 s.
                Thread.sleep(1000);
                secondBroker.destroyForcibly().waitFor();
                applyRecordsSingly(topic, 12, 15);
            }
        } finally {
            secondBroker.destroyForcibly().waitFor();
            broker.admin.unregisterBroker(2).all().get();
        }
    }

    private static void applyRecordsSingly(String topic, int firstUserId, int endUserId) {
        for (int userId = firstUserId; userId < endUserId; userId++) {
            int userCount = userId + 1;
            broker.produceAdds(topic, userId, userCount);
            Waits.waitUntil(
                    "user " + userId + " is added before the request timeout of 30 s",
                    Duration.ofSeconds(20),
                    () -> client.count(topic) == userCount);
        }
    }

    @Test
    void growthWithAnUnreachableLeaderStopsNoOtherTopic() throws Exception {
        String topic = "unreachable";
        // The partitions keep their writers in the rebalance that follows the growth.
        Ingest ingest = new Ingest(topic, "reachable")
                .withProperty("partition.assignment.strategy", CooperativeStickyAssignor.class.getName())
                .withProperty("metadata.max.age.ms", "200");
        broker.createTopic("reachable", 1);
        Process secondBroker = broker.startSecondBroker();
        try {
            broker.createTopic(new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(2))));
            broker.produceUpdate(topic, 1, "add", topic, 0);
            broker.flushRecords();
            try (RunningIngest _ = ingest.startThread(false)) {
                broker.awaitCommittedOffsets(topic, 1);
                // After SIGKILL, the controller lists the broker as the leader until its session expires.
                secondBroker.destroyForcibly().waitFor();
                broker.admin
                        .createPartitions(Map.of(topic, NewPartitions.increaseTo(3, List.of(List.of(1)))))
                        .all()
                        .get();
                Duration timeout = Duration.ofSeconds(40);
                Waits.waitUntil("the added partition has a commit", timeout, () -> countCommits(topic) == 4);

                broker.produceAdds("reachable", 0, 1);

                broker.awaitCommittedOffsets(topic, 2);
                assertThat(client.count("reachable")).isEqualTo(1);
            }
        } finally {
            secondBroker.destroyForcibly().waitFor();
            broker.admin.unregisterBroker(2).all().get();
        }
    }

    private static int countCommits(String groupId) {
        return broker.admin
                .listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .size();
    }

    @Test
    void doesNotExhaustTheHeapOnATlsListener() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int logOffset = broker.readLog().length();
            Process ingest = broker.startIngestAtAddress("127.0.0.1:" + listener.getLocalPort(), "64m", "tls", cluster);
            listener.setSoTimeout(60_000);
            try (Socket connection = listener.accept()) {
                connection.getOutputStream().write(HexFormat.of().parseHex("15030300020250"));
                for (int second = 0;
                        second < 45
                                && ingest.isAlive()
                                && !broker.readLog().substring(logOffset).contains("OutOfMemoryError");
                        second++) {
                    ingest.waitFor(1, TimeUnit.SECONDS);
                }
            } finally {
                ingest.destroyForcibly().waitFor();
            }

            assertThat(broker.readLog().substring(logOffset))
                    .doesNotContain("OutOfMemoryError")
                    .contains("set security.protocol");
        }
    }
}
