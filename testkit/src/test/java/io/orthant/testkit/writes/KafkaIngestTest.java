package io.orthant.testkit.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.kafka.KafkaIngest;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.CursorResponse;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.StickyAssignor;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class KafkaIngestTest {
    private static final long LOSS_GENERATION = 1L << 45;
    private static final KafkaIngest.UpdateSender CRASHING_SENDER =
            (_, _, _) -> CompletableFuture.failedFuture(new IllegalStateException("crash"));

    @AutoClose
    private static KafkaBroker broker;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static OrthantClient client;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        broker = new KafkaBroker(directory);
        cluster = LocalCluster.start(
                directory.resolve("cluster"), LocalClusterOptions.ofFreePorts(1).withHeap("256m"));
        client = cluster.createClientBuilder().build();
        client.getAdmin().split(65_536);
    }

    @Test
    void readsStringIdsInAClusterOfStrings(@TempDir Path directory) throws Exception {
        broker.createTopic("strings", 1);
        for (String ids : List.of("[\"ann\", \"007\"]", "\" padded\"", "-42")) {
            broker.produceValue("strings", 0, "{\"op\":\"add\",\"tag\":\"a\",\"user_ids\":" + ids + "}");
        }
        broker.flushRecords();
        Path deadLetters = directory.resolve("dead-letters.jsonl");
        try (LocalCluster target = LocalCluster.start(
                        directory.resolve("cluster"),
                        LocalClusterOptions.ofFreePorts(1).withHeap("256m").withIdType(IdType.STRING));
                OrthantClient reader = target.createClientBuilder().build()) {
            Process ingest = broker.startIngest(
                    "strings", target, "--stop-at-end", "--dead-letter-file", deadLetters.toString());
            assertThat(ingest.waitFor()).as(broker.readLog()).isZero();
            assertThat(reader.listStringUsers("a", 10, QueryOptions.DEFAULT).userIds())
                    .containsExactlyInAnyOrder("ann", "007", "-42");
        }
        assertThat(Files.readAllLines(deadLetters)).singleElement().asString().contains("\"offset\":1");
    }

    /** One fetch holds all records, whose 2 million decoded IDs would take about 100 MB. */
    @Test
    void appliesABacklogWhoseDecodedIdsExceedTheHeap(@TempDir Path directory) throws Exception {
        int recordCount = 100;
        broker.createTopic(new NewTopic("backlog", 1, (short) 1).configs(Map.of("compression.type", "gzip")));
        for (int index = 0; index < recordCount; index++) {
            broker.produceValue(
                    "backlog", 0, "{\"op\":\"add\",\"tag\":\"a\",\"user_ids\":[" + "0,".repeat(19_999) + index + "]}");
        }
        broker.flushRecords();
        try (LocalCluster target = LocalCluster.start(
                        directory,
                        LocalClusterOptions.ofFreePorts(1).withHeap("256m").withIdType(IdType.STRING));
                OrthantClient reader = target.createClientBuilder().build()) {
            Process ingest = broker.startIngestWithHeap("64m", "backlog", target, "--stop-at-end");

            assertThat(ingest.waitFor()).as(broker.readLog()).isZero();
            assertThat(reader.count("a")).isEqualTo(recordCount);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Kafka's client limits a poll by its number of records, not by their decompressed size",
            withExceptions = AssertionError.class)
    void appliesABacklogWhoseDecompressedRecordsExceedTheHeap() throws Exception {
        broker.createTopic(new NewTopic("padded", 1, (short) 1).configs(Map.of("compression.type", "gzip")));
        String value = "{\"op\":\"add\",\"tag\":\"padded\",\"user_id\":1}" + " ".repeat(900_000);
        for (int index = 0; index < 80; index++) {
            broker.produceValue("padded", 0, value);
        }
        broker.flushRecords();

        assertThat(broker.startIngestWithHeap("64m", "padded", cluster, "--stop-at-end")
                        .waitFor())
                .isZero();
    }

    @Test
    @ExpectedToFail(
            value = "Kafka's client reads a TLS alert as the size of a response, and allocates 352 MB",
            withExceptions = AssertionError.class)
    void doesNotExhaustTheHeapOnATlsListener() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int logOffset = broker.readLog().length();
            Process ingest = broker.startIngestAtAddress("127.0.0.1:" + listener.getLocalPort(), "64m", "tls", cluster);
            listener.setSoTimeout(60_000);
            try (Socket connection = listener.accept()) {
                connection.getOutputStream().write(HexFormat.of().parseHex("15030300020250"));
                for (int second = 0;
                        second < 45 && !broker.readLog().substring(logOffset).contains("OutOfMemoryError");
                        second++) {
                    ingest.waitFor(1, TimeUnit.SECONDS);
                }
            } finally {
                ingest.destroyForcibly().waitFor();
            }

            assertThat(broker.readLog().substring(logOffset)).doesNotContain("OutOfMemoryError");
        }
    }

    @Test
    void deletesAndSuppressesUsersInTheOrderOfTheRecords(@TempDir Path directory) throws Exception {
        broker.createTopic("erasures", 1);
        for (String value : List.of(
                "{'op':'add','tag':'before','user_ids':[61001,61002,61003,161004],'suppress':'ignored'}",
                "{'op':'delete','user_id':61001}",
                "{'op':'delete','tag':null,'user_ids':[161004,61005],'suppress':true}",
                "{'op':'delete','tag':'before','user_id':61002}",
                "{'op':'delete','user_id':61003,'suppress':'true'}",
                "{'op':'delete'}",
                "{'op':'add','tag':'after','user_ids':[61001,161004,61005]}")) {
            broker.produceValue("erasures", 0, value.replace('\'', '"'));
        }
        broker.flushRecords();
        Path deadLetters = directory.resolve("dead-letters.jsonl");

        ingestToEnd("erasures", deadLetters, client::updateAsync);

        assertThat(listUsers("before")).containsExactly(61_002, 61_003);
        assertThat(listUsers("after")).containsExactly(61_001);
        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).contains("takes no tag"),
                        line -> assertThat(line).contains("suppress must be one Boolean"),
                        line -> assertThat(line).contains("user_ids is missing"));
    }

    @Test
    void lateWriteOfAnEarlierConsumerUndoesNothing() throws Exception {
        broker.createTopic("late", 1);
        broker.produceUpdate("late", 0, "add", "late", 1);
        broker.produceUpdate("late", 0, "add", "late", 70_000);
        broker.flushRecords();
        List<Supplier<CompletableFuture<Long>>> delayedRequests = new ArrayList<>();
        assertThatThrownBy(() -> ingestToEnd("late", null, (updates, producerId, sequence) -> {
                    delayedRequests.add(() -> client.updateAsync(updates, producerId, sequence));
                    return CompletableFuture.failedFuture(new OrthantException(ErrorCode.INTERNAL, "crash"));
                }))
                .hasMessageContaining("crash");
        assertThat(broker.sumCommittedOffsets("late")).isZero();
        broker.produceUpdate("late", 0, "remove", "late", 1);
        broker.flushRecords();

        ingestToEnd("late", null, client::updateAsync);

        assertThatThrownBy(delayedRequests.getFirst().get()::join).hasMessageContaining("conflict");
        assertThat(listUsers("late")).containsExactly(70_000);
        assertThat(broker.sumCommittedOffsets("late")).isEqualTo(3);
    }

    @Test
    void replayInOtherBatchesNeverGoesBackAndFillsWhatIsMissing() throws Exception {
        broker.createTopic("replay", 1);
        broker.produceUpdate("replay", 0, "add", "replay", 1);
        broker.produceUpdate("replay", 0, "add", "replay", 70_000);
        broker.produceUpdate("replay", 0, "remove", "replay", 1);
        broker.flushRecords();
        // The first consumer reaches only the first range, with all three records, and crashes.
        assertThatThrownBy(() -> ingestToEnd(
                        "replay",
                        null,
                        (_, producerId, _) -> client.updateAsync(
                                        List.of(Update.add("replay", 1), Update.remove("replay", 1)), producerId, 2)
                                .thenCompose(_ -> CompletableFuture.failedFuture(new IllegalStateException("crash")))))
                .hasMessageContaining("crash");
        List<Long> seenUserIds = new ArrayList<>();

        ingestToEnd("replay", null, (updates, producerId, sequence) -> {
            CompletableFuture<Long> response = null;
            for (int index = 0; index < updates.size(); index++) {
                response = client.updateAsync(
                        updates.subList(index, index + 1), producerId, sequence - updates.size() + 1 + index);
                response.exceptionally(_ -> 0L).join();
                Arrays.stream(listUsers("replay")).forEach(seenUserIds::add);
            }
            return response;
        });

        assertThat(seenUserIds).doesNotContain(1L);
        assertThat(listUsers("replay")).containsExactly(70_000);
    }

    @Test
    void invalidRecordStopsTheConsumerOrGoesToTheDeadLetterFile(@TempDir Path directory) throws Exception {
        broker.createTopic("bad", 1);
        broker.produceUpdate("bad", 0, "add", "bad", 1);
        broker.produceUpdate("bad", 0, "add", "bad", -2);
        broker.produceValue("bad", 0, "{\"op\":\"add\",\"tag\":\"bad\",\"user_id\":\"3\",\"source\":{\"tag\":1}}");
        broker.produceValue("bad", 0, "not JSON");
        broker.flushRecords();
        Path deadLetters = directory.resolve("dead-letters.jsonl");

        assertThatThrownBy(() -> ingestToEnd("bad", null, client::updateAsync))
                .hasMessageContaining("partition 0, at offset 1: user ID \"-2\"");
        assertThat(listUsers("bad")).containsExactly(1);
        assertThat(broker.sumCommittedOffsets("bad")).isEqualTo(1);

        ingestToEnd("bad", deadLetters, client::updateAsync);
        assertThat(listUsers("bad")).containsExactly(1, 3);
        assertThat(broker.sumCommittedOffsets("bad")).isEqualTo(4);
        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"offset\":1"),
                        line -> assertThat(line).contains("\"offset\":3", "\"value_base64\":\"bm90IEpTT04=\""));
    }

    @Test
    void recordsThatKafkaDeletedBeforeTheyWereAppliedAreReported() throws Exception {
        broker.createTopic("expired", 1);
        broker.produceUpdate("expired", 0, "add", "expired", 1);
        broker.flushRecords();
        ingestToEnd("expired", null, client::updateAsync);
        broker.produceUpdate("expired", 0, "add", "expired", 2);
        broker.flushRecords();
        broker.deleteRecordsBefore("expired", 2);

        assertThatThrownBy(() -> ingestToEnd("expired", null, client::updateAsync))
                .hasMessageContaining("updates may be missing");
    }

    @Test
    void expiryOfBothOffsetsAndRecordsIsReported() throws Exception {
        broker.createTopic("idle", 1);
        broker.produceAdds("idle", 0, 1);
        ingestToEnd("idle", null, client::updateAsync);
        broker.produceAdds("idle", 1, 102);
        broker.deleteRecordsBefore("idle", 101);
        broker.admin.deleteConsumerGroups(List.of("idle")).all().get();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> ingestToEnd("idle", null, client::updateAsync))
                    .hasMessageContaining("records before offset 101 are deleted");
        }

        assertThat(broker.startIngest("idle", cluster, "--stop-at-end", "--allow-expired-start")
                        .waitFor())
                .isZero();
        assertThat(listUsers("idle")).containsExactly(0, 101);
    }

    @Test
    void expiryOfOffsetsAloneReplaysNoOldRecord() throws Exception {
        broker.createTopic(new NewTopic("retained", 1, (short) 1).configs(Map.of("retention.ms", "-1")));
        broker.produceValue(
                "retained", 0, "{\"op\":\"add\",\"tag\":\"retained\",\"user_id\":800001}", Duration.ofDays(8));
        broker.flushRecords();
        assertThatThrownBy(() -> ingestToEnd("retained", null, client::updateAsync))
                .hasMessageContaining("--allow-expired-start");
        assertThat(broker.startIngest("retained", cluster, "--stop-at-end", "--allow-expired-start")
                        .waitFor())
                .isZero();
        assertThat(listUsers("retained")).containsExactly(800_001);
        client.deleteUsers(800_001);
        client.update(List.of(Update.add("retained", 1)));
        broker.admin.deleteConsumerGroups(List.of("retained")).all().get();
        broker.produceAdds("retained", 2, 3);

        ingestToEnd("retained", null, client::updateAsync);

        assertThat(listUsers("retained")).containsExactly(1, 2);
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

        assertThatThrownBy(() -> ingestToEnd("compacted", null, client::updateAsync))
                .hasMessageContaining("use a topic with cleanup.policy=delete");
    }

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "lz4"})
    void readsCompressedRecords(String codec) throws Exception {
        broker.createTopic(new NewTopic(codec, 1, (short) 1).configs(Map.of("compression.type", codec)));
        broker.produceAdds(codec, 0, 100);

        ingestToEnd(codec, null, client::updateAsync);

        assertThat(client.count(codec)).isEqualTo(100);
    }

    @Test
    void stopAtEndExitsWithoutAnAssignedPartition(@TempDir Path directory) throws Exception {
        broker.createTopic("surplus", 1);
        broker.produceAdds("surplus", 0, 1);
        // This assignor leaves the partition with its first owner.
        Path configuration = Files.writeString(
                directory.resolve("consumer.properties"),
                "heartbeat.interval.ms=200\npartition.assignment.strategy=" + StickyAssignor.class.getName());
        Process owner = broker.startIngest("surplus", cluster, "--consumer-config", configuration.toString());
        broker.awaitCommittedOffsets("surplus", 1);

        Process surplus =
                broker.startIngest("surplus", cluster, "--stop-at-end", "--consumer-config", configuration.toString());

        assertThat(surplus.waitFor(Duration.ofSeconds(30))).isTrue();
        assertThat(surplus.exitValue()).isZero();
        assertThat(broker.readLog()).contains("Other members of group surplus own all partitions");
        owner.destroyForcibly();
    }

    @Test
    void replayAfterACrashDoesNotRestoreADeletedUser() throws Exception {
        broker.createTopic("erased", 1);
        broker.produceAdds("erased", 900_001, 900_002);
        assertThatThrownBy(() -> ingestToEnd(
                        "erased",
                        null,
                        (updates, producerId, sequence) -> client.updateAsync(updates, producerId, sequence)
                                .thenCompose(_ -> CompletableFuture.failedFuture(new IllegalStateException("crash")))))
                .hasMessageContaining("crash");
        client.deleteUsers(900_001);
        broker.produceAdds("erased", 900_002, 900_003);

        ingestToEnd("erased", null, client::updateAsync);

        assertThat(listUsers("erased")).containsExactly(900_002);
    }

    @Test
    void expiryOfAppliedTransactionsIsNotReportedAsALoss() throws Exception {
        TopicPartition partition = new TopicPartition("transactions", 0);
        broker.createTopic("transactions", 1);
        broker.produceTransaction("transactions", "{\"op\":\"add\",\"tag\":\"transactions\",\"user_id\":1}");
        Waits.waitUntil(
                "the commit marker is written", Duration.ofMinutes(1), () -> broker.getStableOffset(partition) == 2);
        ingestToEnd("transactions", null, client::updateAsync);
        broker.deleteRecordsBefore("transactions", 2);
        broker.produceUpdate("transactions", 0, "add", "transactions", 2);
        broker.flushRecords();

        ingestToEnd("transactions", null, client::updateAsync);

        assertThat(listUsers("transactions")).containsExactly(1, 2);
    }

    @Test
    void commitsTheLeaderEpochByWhichTheNextConsumerDetectsATruncatedLog() throws Exception {
        broker.createTopic("epoch", 1);
        broker.produceUpdate("epoch", 0, "add", "epoch", 1);
        broker.flushRecords();
        ingestToEnd("epoch", null, client::updateAsync);
        assertThat(broker.listCommits("epoch"))
                .map(OffsetAndMetadata::leaderEpoch)
                .containsExactly(Optional.of(0));

        broker.produceUpdate("epoch", 0, "add", "epoch", 2);
        broker.produceValue("epoch", 0, "not JSON");
        broker.flushRecords();
        assertThatThrownBy(() -> ingestToEnd("epoch", null, client::updateAsync))
                .hasMessageContaining("at offset 2");
        assertThat(broker.sumCommittedOffsets("epoch")).isEqualTo(2);
        assertThat(broker.listCommits("epoch"))
                .map(OffsetAndMetadata::leaderEpoch)
                .containsExactly(Optional.of(0));
    }

    @Test
    void offsetsOfAnotherClusterAreRefusedUntilTheyAreReset() throws Exception {
        broker.createTopic("moved", 1);
        broker.produceUpdate("moved", 0, "add", "moved", 1);
        broker.flushRecords();
        ingestToEnd("moved", null, client::updateAsync);
        broker.produceUpdate("moved", 0, "add", "moved", 2);
        broker.flushRecords();

        assertThatThrownBy(() -> ingestToEnd("moved", null, client::updateAsync, () -> "restored"))
                .hasMessageContaining("another Orthant cluster");
        assertThat(listUsers("moved")).containsExactly(1);

        broker.admin
                .alterConsumerGroupOffsets("moved", Map.of(new TopicPartition("moved", 0), new OffsetAndMetadata(0)))
                .all()
                .get();
        ingestToEnd("moved", null, client::updateAsync, () -> "restored");
        assertThat(listUsers("moved")).containsExactly(1, 2);

        AtomicLong fetchCount = new AtomicLong();
        assertThatThrownBy(() -> ingestToEnd("moved", null, (_, _, _) -> new CompletableFuture<>(), () -> {
                    if (fetchCount.getAndIncrement() > 0) {
                        return "replaced while running";
                    }
                    broker.produceUpdate("moved", 0, "add", "moved", 3);
                    broker.flushRecords();
                    return "restored";
                }))
                .hasMessageContaining("another Orthant cluster");
    }

    @Test
    void keepsOrderWhileConsumersAreKilledAndPaused(@TempDir Path directory) throws Exception {
        int partitionCount = 4;
        broker.createTopic("faults", partitionCount);
        Path configuration = Files.writeString(
                directory.resolve("consumer.properties"), "session.timeout.ms=1500\nheartbeat.interval.ms=200");
        Set<Long> expected = new TreeSet<>();
        SplittableRandom random = new SplittableRandom(1);
        AtomicLong recordCount = new AtomicLong();
        Callable<Void> produceUntilProgress = () -> {
            long targetOffsetSum = recordCount.get() + 200;
            while (broker.sumCommittedOffsets("faults") < targetOffsetSum) {
                for (int index = 0; index < 200; index++, recordCount.incrementAndGet()) {
                    long userId = random.nextLong(500) * 257;
                    boolean isAdd = expected.add(userId) || !expected.remove(userId);
                    broker.produceUpdate(
                            "faults", (int) (userId % partitionCount), isAdd ? "add" : "remove", "faults", userId);
                }
                Thread.sleep(10);
            }
            return null;
        };

        Process killed = broker.startIngest("faults", cluster, "--consumer-config", configuration.toString());
        Process paused = broker.startIngest("faults", cluster, "--consumer-config", configuration.toString());
        produceUntilProgress.call();
        killed.destroyForcibly();
        produceUntilProgress.call();
        sendSignal("STOP", paused);
        Process survivor = broker.startIngest("faults", cluster, "--consumer-config", configuration.toString());
        produceUntilProgress.call();
        sendSignal("CONT", paused);
        produceUntilProgress.call();
        broker.awaitCommittedOffsets("faults", recordCount.get());

        assertThat(paused.isAlive() && survivor.isAlive()).as(broker.readLog()).isTrue();
        assertThat(listUsers("faults")).containsExactly(expected.toArray(Long[]::new));
    }

    @Test
    void replayInSmallerPollsRepeatsTheSameRequest() throws Exception {
        broker.createTopic("zombie", 1);
        broker.produceUpdate("zombie", 0, "add", "zombie", 910_001);
        broker.produceAdds("zombie", 1, 4);
        List<Supplier<CompletableFuture<Long>>> delayedRequests = new ArrayList<>();
        assertThatThrownBy(() -> ingestToEnd("zombie", null, (updates, producerId, sequence) -> {
                    delayedRequests.add(() -> client.updateAsync(updates, producerId, sequence));
                    return CompletableFuture.failedFuture(new IllegalStateException("crash"));
                }))
                .hasMessageContaining("crash");
        Properties properties = new Properties();
        properties.put("max.poll.records", "1");
        ingestToEnd(createSettings("zombie", properties), client::updateAsync, client::proposeCursorAsync);
        client.deleteUsers(910_001);

        delayedRequests.getFirst().get().exceptionally(_ -> 0L).join();

        assertThat(listUsers("zombie")).containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "deleted", "rolled-back"})
    void lossOfTheCommitAppliesNoRecordAgain(String topic) throws Exception {
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 1, 2);
        ingestToEnd(topic, null, client::updateAsync);
        OffsetAndMetadata earlierCommit = broker.listCommits(topic).iterator().next();
        broker.produceAdds(topic, 2, 3);
        ingestToEnd(topic, null, client::updateAsync);
        client.update(List.of(Update.remove(topic, 1, 2)));
        broker.produceAdds(topic, 3, 4);
        switch (topic) {
            case "reset" -> setCommit(topic, new OffsetAndMetadata(0));
            case "deleted" ->
                broker.admin.deleteConsumerGroups(List.of(topic)).all().get();
            default -> setCommit(topic, earlierCommit);
        }

        ingestToEnd(topic, null, client::updateAsync);

        assertThat(listUsers(topic)).containsExactly(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void clusterWithAnOlderCursorStopsTheConsumer(int copiedRecordCount) throws Exception {
        String topic = "older-cursor-" + copiedRecordCount;
        broker.createTopic(topic, 1);
        if (copiedRecordCount > 0) {
            broker.produceAdds(topic, 0, copiedRecordCount);
            ingestToEnd(topic, null, client::updateAsync);
        }
        CursorResponse copy =
                client.proposeCursorAsync(getProducerId(topic), 0, "").join();
        broker.produceAdds(topic, copiedRecordCount, 4);
        ingestToEnd(topic, null, client::updateAsync);
        restoreCursor(getProducerId(topic), copy);
        broker.produceAdds(topic, 4, 5);

        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync))
                    .hasMessageContainingAll("older state", "new --group");
        }
        assertThat(listUsers(topic)).containsExactly(0, 1, 2, 3);

        // A copy of a commit keeps its metadata, which describes the cursor of the former group.
        String groupId = topic + "-successor";
        OffsetAndMetadata commit = broker.listCommits(topic).iterator().next();
        broker.admin
                .alterConsumerGroupOffsets(groupId, Map.of(new TopicPartition(topic, 0), commit))
                .all()
                .get();
        ingestToEnd(
                new KafkaIngest.Settings(
                        broker.address, List.of(topic), groupId, new Properties(), null, true, false, false, false),
                client::updateAsync,
                client::proposeCursorAsync);
        assertThat(listUsers(topic)).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void cursorThatRevertsDuringARequestStopsTheConsumer() throws Exception {
        broker.createTopic("reverted", 1);
        broker.produceAdds("reverted", 0, 2);

        assertThatThrownBy(() -> ingestToEnd("reverted", null, (updates, producerId, sequence) -> {
                    restoreCursor(producerId, new CursorResponse(0, "", null, 0, 0));
                    return client.updateAsync(updates, producerId, sequence);
                }))
                .hasMessageContaining("older state");
        assertThatThrownBy(() -> ingestToEnd("reverted", null, client::updateAsync))
                .hasMessageContaining("older state");
    }

    @Test
    void claimIsRepeatedAlthoughTheCommitHasPassedIt() throws Exception {
        // The cluster has the claim but not the request, as a copy that was made between the two.
        commitPastClaim("claimed", (_, _, _) -> CompletableFuture.completedFuture(2L));

        ingestToEnd("claimed", null, client::updateAsync);

        assertThat(listUsers("claimed")).containsExactly(0, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void deletionOfCommittedRecordsOfAClaimDoesNotStopTheConsumer(int deletedRecordCount) throws Exception {
        String topic = "purged_claim_" + deletedRecordCount;
        commitPastClaim(topic, client::updateAsync);
        broker.produceAdds(topic, 2, 3);
        broker.deleteRecordsBefore(topic, deletedRecordCount);

        ingestToEnd(topic, null, client::updateAsync);

        assertThat(listUsers(topic)).containsExactly(0, 1, 2);
    }

    @Test
    void deletionBeyondTheCommitOfAClaimStopsTheConsumer() throws Exception {
        String topic = "purged_beyond_claim";
        commitPastClaim(topic, client::updateAsync);
        broker.produceAdds(topic, 2, 4);
        broker.deleteRecordsBefore(topic, 3);

        assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync))
                .hasMessageContaining("updates may be missing");
    }

    @Test
    void olderCursorStopsTheConsumerAlthoughTheRecordsAreDeleted() throws Exception {
        String topic = "purged_rollback";
        CursorResponse copy = ingestAndLoseRecords(topic, 2);
        restoreCursor(getProducerId(topic), copy);
        broker.deleteRecordsBefore(topic, 4);

        assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync)).hasMessageContaining("older state");
    }

    @Test
    void rollbackToAClaimIsDetectedAlthoughItsRecordsAreDeleted() throws Exception {
        String topic = "purged_lost_claim";
        commitPastClaim(topic, (_, _, _) -> CompletableFuture.completedFuture(2L));
        broker.produceAdds(topic, 2, 3);
        broker.deleteRecordsBefore(topic, 2);

        checkStopsAfterRecovery(topic);
    }

    @Test
    void expiredClaimIsNotRepeatedIfTheCommitHasPassedIt() throws Exception {
        String topic = "expired_claim";
        commitPastClaim(topic, client::updateAsync);
        CursorResponse cursor =
                client.proposeCursorAsync(getProducerId(topic), 0, "").join();
        String expiredValue = cursor.value().replaceFirst("(\"wall_clock_millis\":)\\d+", "$11");
        assertThat(expiredValue).contains("\"wall_clock_millis\":1}");
        restoreCursor(getProducerId(topic), new CursorResponse(cursor.sequence(), expiredValue, null, 0, 0));
        broker.produceAdds(topic, 2, 3);

        ingestToEnd(topic, null, client::updateAsync);

        assertThat(listUsers(topic)).containsExactly(0, 1, 2);
    }

    /** The cluster lacks the claimed request, so the users show that it is still repeated. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void growthAfterTheCommitOfAClaimStopsTheConsumerOnlyWithLag(boolean hasLag) throws Exception {
        String topic = "grown_claim_" + hasLag;
        commitPastClaim(topic, (_, _, _) -> CompletableFuture.completedFuture(2L));
        if (hasLag) {
            broker.produceAdds(topic, 2, 3);
        }
        broker.growTopic(topic, 2);

        if (hasLag) {
            assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync))
                    .hasMessageContaining("offsets 2 to 2 of " + topic + "-0 are not applied");
        } else {
            ingestToEnd(topic, null, client::updateAsync);
            assertThat(listUsers(topic)).containsExactly(0, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void crashDuringTheRepetitionOfAClaimCausesNoStopAfterAGrowthOrADeletion(boolean isGrown) throws Exception {
        String topic = "interrupted_repetition_" + isGrown;
        commitPastClaim(topic, client::updateAsync);
        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> ingestToEnd(topic, null, CRASHING_SENDER)).hasMessageContaining("crash");
        }
        assertThat(broker.sumCommittedOffsets(topic)).isZero();
        if (isGrown) {
            broker.growTopic(topic, 2);
        } else {
            broker.deleteRecordsBefore(topic, 2);
        }

        ingestToEnd(topic, null, client::updateAsync);

        assertThat(listUsers(topic)).containsExactly(0, 1);
        assertThat(broker.sumCommittedOffsets(topic)).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(withExceptions = IOException.class)
    void resetToTheOwnCommitIsNotTakenForASkip() throws Exception {
        String topic = "reset_past_claim";
        commitPastClaim(topic, client::updateAsync);
        setCommit(topic, new OffsetAndMetadata(2));
        ingestToEnd(topic, null, client::updateAsync);
        setCommit(topic, new OffsetAndMetadata(0));

        ingestToEnd(topic, null, client::updateAsync);

        assertThat(listUsers(topic)).containsExactly(0, 1);
    }

    /** Creates {@code topic} with a commit at offset 2, and a cursor at offset 0 that claims both records. */
    private static void commitPastClaim(String topic, KafkaIngest.UpdateSender sender) throws Exception {
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        AtomicBoolean isSent = new AtomicBoolean();
        assertThatThrownBy(() -> ingestToEnd(
                        createSettings(topic, new Properties()),
                        (updates, producerId, sequence) -> {
                            isSent.set(true);
                            return sender.sendUpdates(updates, producerId, sequence);
                        },
                        createCrashingStore(isSent::get)))
                .hasMessageContaining("crash");
        assertThat(broker.sumCommittedOffsets(topic)).isEqualTo(2);
    }

    @Test
    void forwardResetSurvivesACrashBeforeItsCursorIsStored() throws Exception {
        broker.createTopic("forwarded", 1);
        broker.produceAdds("forwarded", 0, 1);
        ingestToEnd("forwarded", null, client::updateAsync);
        broker.produceAdds("forwarded", 1, 4);
        setCommit("forwarded", new OffsetAndMetadata(3));
        assertThatThrownBy(() -> ingestToEnd(
                        createSettings("forwarded", new Properties()),
                        client::updateAsync,
                        createCrashingStore(() -> true)))
                .hasMessageContaining("crash");
        assertThat(broker.listCommits("forwarded").iterator().next().metadata()).isNotEmpty();

        ingestToEnd("forwarded", null, client::updateAsync);

        assertThat(listUsers("forwarded")).containsExactly(0, 3);
    }

    @Test
    void rollbackIsDetectedAfterAReset() throws Exception {
        checkRollbackIsDetected("rollback_reset", "");
    }

    @Test
    void rollbackIsDetectedAfterALegacyCommit() throws Exception {
        checkRollbackIsDetected("rollback_legacy", "orthant-cluster=first");
    }

    @Test
    void rollbackIsDetectedAfterACommitOfAnotherTagPrefix() throws Exception {
        checkRollbackIsDetected(
                "rollback_prefix", "orthant-cluster=first tag-prefix=other group=rollback_prefix cursor=9");
    }

    private static void checkRollbackIsDetected(String topic, String metadata) throws Exception {
        CursorResponse copy = ingestAndLoseRecords(topic, 2);
        restoreCursor(getProducerId(topic), copy);
        setCommit(topic, new OffsetAndMetadata(4, metadata));

        checkStopsAfterRecovery(topic);
    }

    @Test
    void rollbackIsDetectedByATagPrefixWithoutACursor() throws Exception {
        String topic = "rollback_new_prefix";
        ingestAndLoseRecords(topic, 2);
        KafkaIngest.CursorStore prefixedStore =
                (producerId, sequence, value) -> client.proposeCursorAsync("prefixed/" + producerId, sequence, value)
                        .thenApply(cursor -> new CursorResponse(cursor.sequence(), cursor.value(), "team a:", 1, 0));

        assertThatThrownBy(
                        () -> ingestToEnd(createSettings(topic, new Properties()), client::updateAsync, prefixedStore))
                .hasMessageContainingAll("older state", "new --group");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void rollbackIsDetectedAfterAResetIfTheCopyHasNoCursor() throws Exception {
        String topic = "rollback_no_cursor";
        ingestAndLoseRecords(topic, 2);
        restoreCursor(getProducerId(topic), new CursorResponse(0, "", null, 0, 0));
        setCommit(topic, new OffsetAndMetadata(4));

        checkStopsAfterRecovery(topic);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void rollbackInPlaceIsDetectedAfterAReset() throws Exception {
        String topic = "rollback_in_place";
        CursorResponse copy = ingestAndLoseRecords(topic, 2);
        restoreCursor(getProducerId(topic), copy);
        setCommit(topic, new OffsetAndMetadata(4));

        checkStopsOrHasUsers(topic, 4);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void rollbackToAClaimIsDetectedByARunningConsumer() throws Exception {
        String topic = "rollback_running";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        client.update(List.of(Update.add(topic, 9)));
        AtomicLong epoch = new AtomicLong();
        // The cluster acknowledges the first request, and then returns to a copy that has only its claim.
        KafkaIngest.UpdateSender sender = (updates, producerId, sequence) -> epoch.getAndSet(1) == 0
                ? CompletableFuture.completedFuture(2L)
                : client.updateAsync(updates, producerId, sequence);

        try {
            ingestToEnd(createSettings(topic, new Properties()), sender, createRecoveredStore(epoch::get));
        } catch (IOException _) {
            return;
        }
        assertThat(listUsers(topic)).containsExactly(0, 1, 9);
    }

    @Test
    void recoveryWithoutALossStopsNeitherTheGroupNorALaterReset() throws Exception {
        String topic = "lossless_recovery";
        KafkaIngest.Settings settings = createSettings(topic, new Properties());
        // The cluster has the claim but not the request, as a copy that was made between the two.
        commitPastClaim(topic, (_, _, _) -> CompletableFuture.completedFuture(2L));
        ingestToEnd(settings, client::updateAsync, createRecoveredStore(() -> 1));
        // An idle run also stores the epoch.
        ingestToEnd(settings, client::updateAsync, createRecoveredStore(() -> 2));
        broker.produceAdds(topic, 2, 4);
        setCommit(topic, new OffsetAndMetadata(3));
        AtomicLong epoch = new AtomicLong(2);

        ingestToEnd(
                settings,
                (updates, producerId, sequence) -> {
                    epoch.set(3);
                    return client.updateAsync(updates, producerId, sequence);
                },
                createRecoveredStore(epoch::get));

        assertThat(listUsers(topic)).containsExactly(0, 1, 3);
    }

    /** Runs twice, because a stopped consumer must not store the new epoch. */
    private static void checkStopsAfterRecovery(String topic) {
        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> ingestToEnd(
                            createSettings(topic, new Properties()),
                            client::updateAsync,
                            createRecoveredStore(() -> 1)))
                    .hasMessageContainingAll("older state", "new --group");
        }
    }

    /** Reports {@code recoveryEpoch}, as a cluster does that has started from copied disks; see CursorRecoveryScenarioTest. */
    private static KafkaIngest.CursorStore createRecoveredStore(LongSupplier recoveryEpoch) {
        return (producerId, sequence, value) -> client.proposeCursorAsync(producerId, sequence, value)
                .thenApply(cursor ->
                        new CursorResponse(cursor.sequence(), cursor.value(), null, recoveryEpoch.getAsLong(), 0));
    }

    @Test
    void rollbackIsDetectedAlthoughTheCursorIsCurrent() throws Exception {
        String topic = "current_cursor";
        ingestAndLoseRecords(topic, 2);

        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> ingestToEnd(
                            createSettings(topic, new Properties()),
                            client::updateAsync,
                            createLossStore(() -> LOSS_GENERATION)))
                    .hasMessageContainingAll("--accept-data-loss", "new --group");
        }
    }

    @Test
    void runningGroupStopsAtASecondAcceptedLossButNotAtMovesOrStaleRoutes() throws Exception {
        String topic = "second_loss";
        broker.createTopic(topic, 1);
        KafkaIngest.Settings settings = createSettings(topic, new Properties());
        AtomicLong generation = new AtomicLong();
        int userId = 0;
        for (long reportedGeneration : new long[] {LOSS_GENERATION, 0, LOSS_GENERATION + 100}) {
            generation.set(reportedGeneration);
            broker.produceAdds(topic, userId, ++userId);
            ingestToEnd(settings, client::updateAsync, createLossStore(generation::get));
        }
        assertThat(listUsers(topic)).containsExactly(0, 1, 2);
        broker.produceAdds(topic, 3, 4);
        KafkaIngest.UpdateSender losingSender = (_, _, _) -> {
            generation.addAndGet(1 << 20);
            return CompletableFuture.completedFuture(1L);
        };

        for (KafkaIngest.UpdateSender sender : List.of(losingSender, client::updateAsync)) {
            assertThatThrownBy(() -> ingestToEnd(settings, sender, createLossStore(generation::get)))
                    .hasMessageContaining("--accept-data-loss");
        }
    }

    /** Reports {@code lossGeneration}, as a cluster does after an accepted loss outside its first range; see CursorRecoveryScenarioTest. */
    private static KafkaIngest.CursorStore createLossStore(LongSupplier lossGeneration) {
        return (producerId, sequence, value) -> client.proposeCursorAsync(producerId, sequence, value)
                .thenApply(cursor ->
                        new CursorResponse(cursor.sequence(), cursor.value(), null, 0, lossGeneration.getAsLong()));
    }

    @Test
    void resetAfterARollbackStopsAtARequestThatWasInFlight() throws Exception {
        String topic = "late_request";
        CursorResponse copy = ingestAndLoseRecords(topic, 2);
        resetAfterLateRequest(topic, copy, 4);

        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync))
                    .hasMessageContainingAll("has no cursor for them", "older state");
        }
    }

    @Test
    void resetAfterARollbackSkipsNothingInARangeThatNoProbeReaches() throws Exception {
        String topic = "unprobed_range";
        CursorResponse copy = ingestAndLoseRecords(topic, 10);
        broker.produceUpdate(topic, 0, "add", topic, 65_536);
        broker.flushRecords();
        resetAfterLateRequest(topic, copy, 65_537);

        checkStopsAfterRecovery(topic);
    }

    /** Applies two records and then {@code lostRecordCount} without an effect, as after a rollback. Returns the cursor between them. */
    private static CursorResponse ingestAndLoseRecords(String topic, int lostRecordCount) throws Exception {
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        ingestToEnd(topic, null, client::updateAsync);
        CursorResponse copy =
                client.proposeCursorAsync(getProducerId(topic), 0, "").join();
        broker.produceAdds(topic, 2, 2 + lostRecordCount);
        ingestToEnd(topic, null, (updates, _, _) -> CompletableFuture.completedFuture((long) updates.size()));
        return copy;
    }

    /** Only the request that adds {@code userId} reaches the cluster after its rollback. Then the group is reset to the cursor. */
    private static void resetAfterLateRequest(String topic, CursorResponse copy, int userId) throws Exception {
        ingestToEnd(topic, null, (updates, _, _) -> CompletableFuture.completedFuture((long) updates.size()));
        broker.produceAdds(topic, userId, userId + 1);
        ingestToEnd(topic, null, client::updateAsync);
        restoreCursor(getProducerId(topic), copy);
        setCommit(topic, new OffsetAndMetadata(2));
    }

    private static void checkStopsOrHasUsers(String topic, int expectedUserCount) {
        try {
            ingestToEnd(topic, null, client::updateAsync);
        } catch (IOException _) {
            return;
        }
        assertThat(listUsers(topic)).hasSize(expectedUserCount);
    }

    /** Fails each write of a cursor while {@code isCrashed} is true. */
    private static KafkaIngest.CursorStore createCrashingStore(BooleanSupplier isCrashed) {
        return (producerId, sequence, value) -> sequence > 0 && isCrashed.getAsBoolean()
                ? CompletableFuture.failedFuture(new IllegalStateException("crash"))
                : client.proposeCursorAsync(producerId, sequence, value);
    }

    /** Gives the cursor the sequence and the value of {@code copy}, as a start from older disks does. */
    private static void restoreCursor(String producerId, CursorResponse copy) {
        long sequence = client.proposeCursorAsync(producerId, 0, "").join().sequence();
        client.proposeCursorAsync(producerId, sequence + 1, "").join();
        for (long next = 1; next <= copy.sequence(); next++) {
            client.proposeCursorAsync(producerId, next, copy.value()).join();
        }
    }

    @Test
    void resetToSkippedRecordsIsRefused() throws Exception {
        broker.createTopic("skipped", 1);
        broker.produceAdds("skipped", 0, 3);
        setCommit("skipped", new OffsetAndMetadata(2));
        ingestToEnd("skipped", null, client::updateAsync);
        setCommit("skipped", new OffsetAndMetadata(0));

        assertThatThrownBy(() -> ingestToEnd("skipped", null, client::updateAsync))
                .hasMessageContaining("has skipped records before offset 2");
    }

    @Test
    void continuesAnUnfinishedRequestOfAReleaseWithoutCursors() throws Exception {
        broker.createTopic("upgraded", 1);
        broker.produceAdds("upgraded", 0, 5);
        client.updateAsync(List.of(Update.add("upgraded", 0, 1, 2, 3)), getProducerId("upgraded"), 3)
                .join();
        client.update(List.of(Update.remove("upgraded", 1, 3)));
        String metadata = "orthant-cluster=first topic=" + getTopicId("upgraded") + " requests=1,3";
        setCommit("upgraded", new OffsetAndMetadata(1, metadata));

        ingestToEnd("upgraded", null, client::updateAsync);

        assertThat(listUsers("upgraded")).containsExactly(0, 2, 4);
    }

    @Test
    void resetBeforeRecordsOfAReleaseWithoutCursorsIsRefused() throws Exception {
        broker.createTopic("rewound", 1);
        broker.produceAdds("rewound", 0, 3);
        client.updateAsync(List.of(Update.add("rewound", 0, 1)), getProducerId("rewound"), 1)
                .join();
        client.update(List.of(Update.remove("rewound", 0)));
        setCommit("rewound", new OffsetAndMetadata(0));

        assertThatThrownBy(() -> ingestToEnd("rewound", null, client::updateAsync))
                .hasMessageContaining("offsets were moved back");
        assertThat(listUsers("rewound")).containsExactly(1);
    }

    @Test
    void idlePartitionKeepsItsLeaderEpoch() throws Exception {
        broker.createTopic("epochs", 2);
        broker.produceUpdate("epochs", 0, "add", "epochs", 1);
        for (int run = 0; run < 2; run++) {
            broker.produceUpdate("epochs", 1, "add", "epochs", 2);
            broker.flushRecords();
            ingestToEnd("epochs", null, client::updateAsync);
        }
        assertThat(broker.listCommits("epochs"))
                .map(OffsetAndMetadata::leaderEpoch)
                .containsExactly(Optional.of(0), Optional.of(0));
    }

    /** One broker cannot truncate its log, so the cursor is changed to describe records that the log lacks. */
    @ParameterizedTest
    @CsvSource({
        "replaced, '\"checksum\":-?\\d+', '\"checksum\":1', log was truncated",
        "shortened, '\"last_offset\":1', '\"last_offset\":9', log was truncated",
        "beyond, '\"offset\":0.*', '\"offset\":9,\"partition_count\":1}', updates may be missing",
        "aged, '\"wall_clock_millis\":\\d+', '\"wall_clock_millis\":1', over 29 days ago"
    })
    void requestThatCannotBeRepeatedStopsTheConsumer(String topic, String pattern, String replacement, String message)
            throws Exception {
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        assertThatThrownBy(() -> ingestToEnd(topic, null, CRASHING_SENDER)).hasMessageContaining("crash");
        CursorResponse cursor =
                client.proposeCursorAsync(getProducerId(topic), 0, "").join();
        client.proposeCursorAsync(
                        getProducerId(topic),
                        cursor.sequence() + 1,
                        cursor.value().replaceFirst(pattern, replacement))
                .join();

        assertThatThrownBy(() -> ingestToEnd(topic, null, CRASHING_SENDER)).hasMessageContaining(message);
    }

    @Test
    void consumerFollowsACursorThatAnotherHasMoved() throws Exception {
        broker.createTopic("overtaken", 1);
        broker.produceAdds("overtaken", 0, 3);
        String otherCursor = "{\"first_offset\":0,\"offset\":2,\"partition_count\":1}";
        AtomicBoolean isOvertaken = new AtomicBoolean();

        ingestToEnd(
                createSettings("overtaken", new Properties()), client::updateAsync, (producerId, sequence, value) -> {
                    if (value.contains("claim") && !isOvertaken.getAndSet(true)) {
                        client.proposeCursorAsync(producerId, sequence, otherCursor)
                                .join();
                    }
                    return client.proposeCursorAsync(producerId, sequence, value);
                });

        assertThat(listUsers("overtaken")).containsExactly(2);
    }

    @Test
    void anotherTagPrefixContinuesOnlyIfNoRequestCanHaveApplied() throws Exception {
        broker.createTopic("scoped", 1);
        broker.produceAdds("scoped", 0, 2);
        KafkaIngest.Settings settings = createSettings("scoped", new Properties());
        KafkaIngest.CursorStore prefixedStore =
                (producerId, sequence, value) -> client.proposeCursorAsync("prefixed/" + producerId, sequence, value)
                        .thenApply(cursor -> new CursorResponse(cursor.sequence(), cursor.value(), "team a:", 0, 0));
        assertThatThrownBy(() -> ingestToEnd(settings, CRASHING_SENDER, prefixedStore))
                .hasMessageContaining("crash");
        assertThatThrownBy(() -> ingestToEnd("scoped", null, client::updateAsync))
                .hasMessageContaining("tag prefix \"team a:\"");

        assertThatThrownBy(() -> ingestToEnd(
                        settings,
                        (_, _, _) -> CompletableFuture.failedFuture(new OrthantException(ErrorCode.FORBIDDEN, "scope")),
                        prefixedStore))
                .hasMessageContaining("offsets 0 to 1 of scoped-0");
        ingestToEnd("scoped", null, client::updateAsync);

        assertThat(listUsers("scoped")).containsExactly(0, 1);
    }

    @Test
    void partitionsThatAreAddedDuringLagStopTheConsumer() throws Exception {
        broker.createTopic("grown", 1);
        broker.produceAdds("grown", 0, 1);
        ingestToEnd("grown", null, client::updateAsync);
        broker.growTopic("grown", 2);
        ingestToEnd("grown", null, client::updateAsync);
        broker.produceAdds("grown", 1, 2);
        broker.growTopic("grown", 3);
        broker.produceUpdate("grown", 2, "remove", "grown", 1);
        broker.flushRecords();

        assertThatThrownBy(() -> ingestToEnd("grown", null, client::updateAsync))
                .hasMessageContaining("has grown from 2 to 3 partitions");
        assertThat(listUsers("grown")).containsExactly(0);
        ingestToEnd(
                new KafkaIngest.Settings(
                        broker.address, List.of("grown"), "grown", new Properties(), null, true, false, false, true),
                client::updateAsync,
                client::proposeCursorAsync);
        broker.produceAdds("grown", 5, 6);
        ingestToEnd("grown", null, client::updateAsync);
        assertThat(listUsers("grown")).contains(0, 5);
    }

    /** The assignor stands for Kafka's metadata refresh, which assigns added partitions up to 5 minutes late. */
    @Test
    void runningGroupKeepsTheOrderAcrossTwoGrowthsBeforeOneAssignment() throws Exception {
        String topic = "grown_twice";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 1);
        Properties properties = new Properties();
        properties.put("partition.assignment.strategy", SecondGrowthAssignor.class.getName());
        properties.put("metadata.max.age.ms", "200");
        KafkaIngest ingest = new KafkaIngest(
                new KafkaIngest.Settings(
                        broker.address, List.of(topic), topic, properties, null, false, false, false, false),
                IdType.INTEGER,
                (updates, producerId, sequence) -> new CompletableFuture<Long>()
                        .completeOnTimeout(0L, producerId.contains("/1/") ? 500 : 0, TimeUnit.MILLISECONDS)
                        .thenCompose(_ -> client.updateAsync(updates, producerId, sequence)),
                client::proposeCursorAsync,
                () -> CompletableFuture.completedFuture("first"));
        FutureTask<Long> run = new FutureTask<>(ingest::ingestRecords);
        Thread.ofPlatform().start(run);
        broker.awaitCommittedOffsets(topic, 1);

        broker.growTopic(topic, 2);
        broker.produceUpdate(topic, 1, "add", topic, 7);
        broker.flushRecords();
        broker.growTopic(topic, 3);
        broker.produceUpdate(topic, 2, "remove", topic, 7);
        broker.flushRecords();
        broker.awaitCommittedOffsets(topic, 3);
        ingest.stopAndAwait();

        assertThat(run.get()).isEqualTo(3);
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

        ingestToEnd("regrown", null, KafkaIngestTest::sendWithDelayInFirstPartition);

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

        ingestToEnd("rehashed", null, (updates, producerId, sequence) -> {
            if (producerId.contains("/0/")) {
                return removal.completeOnTimeout(0L, 10, TimeUnit.SECONDS)
                        .thenCompose(_ -> client.updateAsync(updates, producerId, sequence));
            }
            CompletableFuture<Long> response = client.updateAsync(updates, producerId, sequence);
            // Without a barrier, the first request of partition 1 has both of its records.
            if (producerId.contains("/1/")) {
                response.thenAccept(removal::complete);
            }
            return response;
        });

        assertThat(listUsers("rehashed")).containsExactly(1, 3);
    }

    /** A restored Kafka has the same topic ID and leader epoch, so a second topic that inherits the cursor stands for it. */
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
            setCommit(originalTopic, new OffsetAndMetadata(3));
        }
        ingestToEnd(originalTopic, null, client::updateAsync);
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, recordCount);
        String cursor = client.proposeCursorAsync(getProducerId(originalTopic), 0, "")
                .join()
                .value();
        client.proposeCursorAsync(getProducerId(topic), 1, cursor).join();
        setCommit(topic, new OffsetAndMetadata(commitOffset, "orthant-cluster=first topic=" + getTopicId(topic)));

        assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync))
                .hasMessageContainingAll("offset 2 of " + topic + "-0 no longer holds", "use a new --group");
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
        ingestToEnd(originalTopic, null, client::updateAsync);
        ingestToEnd(originalTopic, null, client::updateAsync);
        broker.produceAdds(topic, 0, 3);
        copyCursor(originalTopic, topic);

        assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync))
                .hasMessageContainingAll(topic + "-0 holds a record that was not there", "use a new --group");
    }

    /** A transaction marker stands for the record at offset 1 that compaction has deleted. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterRecordsOfACompactedTopicStopTheConsumer(boolean isRequestUnfinished) throws Exception {
        String topic = "recompacted-" + isRequestUnfinished;
        String originalTopic = topic + "-original";
        String value = "{\"op\":\"add\",\"tag\":\"recompacted\",\"user_id\":1}";
        broker.createTopic(originalTopic, 1);
        broker.produceValue(originalTopic, 0, value, Duration.ofMinutes(1));
        broker.produceValue(originalTopic, 0, value, Duration.ofMinutes(1));
        broker.flushRecords();
        if (isRequestUnfinished) {
            assertThatThrownBy(() -> ingestToEnd(originalTopic, null, CRASHING_SENDER))
                    .hasMessageContaining("crash");
        } else {
            ingestToEnd(originalTopic, null, client::updateAsync);
        }
        broker.createTopic(topic, 1);
        broker.produceTransaction(topic, value);
        Waits.waitUntil(
                "the commit marker is written",
                Duration.ofMinutes(1),
                () -> broker.getStableOffset(new TopicPartition(topic, 0)) == 2);
        copyCursor(originalTopic, topic);
        KafkaIngest.Settings settings = new KafkaIngest.Settings(
                broker.address, List.of(topic), topic, new Properties(), null, true, false, true, false);

        assertThatThrownBy(() -> ingestToEnd(settings, client::updateAsync, client::proposeCursorAsync))
                .hasMessageContainingAll("log was truncated", "use a new --group");
    }

    @Test
    void partitionWithoutALeaderStopsNoOther() throws Exception {
        Process secondBroker = broker.startSecondBroker();
        try {
            broker.createTopic(new NewTopic("leaderless", Map.of(0, List.of(1), 1, List.of(2))));
            broker.produceUpdate("leaderless", 1, "add", "leaderless", 0);
            broker.produceAdds("leaderless", 1, 2);
            ingestToEnd("leaderless", null, client::updateAsync);
        } finally {
            secondBroker.destroy();
            secondBroker.waitFor();
        }
        broker.produceAdds("leaderless", 2, 3);
        KafkaIngest ingest = new KafkaIngest(
                createSettings("leaderless", new Properties()),
                IdType.INTEGER,
                client::updateAsync,
                client::proposeCursorAsync,
                () -> CompletableFuture.completedFuture("first"));
        FutureTask<Long> run = new FutureTask<>(ingest::ingestRecords);
        Thread.ofPlatform().start(run);

        Waits.waitUntil("partition 0 is applied", Duration.ofSeconds(50), () -> client.count("leaderless") == 3);

        assertThat(run).as("--stop-at-end waits for partition 1").isNotDone();
        ingest.stopAndAwait();
        assertThat(run.get()).isEqualTo(1);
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

        try (RunningIngest _ = new RunningIngest(new KafkaIngest.Settings(
                broker.address, List.of(topic), topic, new Properties(), null, false, true, false, false))) {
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

        ingestToEnd(
                new KafkaIngest.Settings(
                        broker.address, List.of(topic), topic, new Properties(), null, true, true, false, false),
                KafkaIngestTest::sendWithDelayInFirstPartition,
                client::proposeCursorAsync);

        assertThat(listUsers(topic)).containsExactly(2);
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
        KafkaIngest.Settings settings = new KafkaIngest.Settings(
                broker.address, List.of(topic), topic, new Properties(), null, true, false, true, false);

        assertThatThrownBy(() -> ingestToEnd(settings, client::updateAsync, client::proposeCursorAsync))
                .hasMessageContaining("the first record is over a day old");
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
        ingestToEnd(originalTopic, null, client::updateAsync);
        broker.createTopic(new NewTopic(topic, 1, (short) 1).configs(Map.of("segment.ms", "1")));
        broker.produceValue(topic, 0, value, Duration.ofMinutes(1));
        broker.flushRecords();
        broker.produceTransaction(topic, value);
        Waits.waitUntil(
                "the commit marker is written",
                Duration.ofMinutes(1),
                () -> broker.getStableOffset(new TopicPartition(topic, 0)) == 3);
        broker.deleteRecordsBefore(topic, 1);
        copyCursor(originalTopic, topic);
        KafkaIngest.Settings settings = new KafkaIngest.Settings(
                broker.address, List.of(topic), topic, new Properties(), null, true, false, true, false);

        assertThatThrownBy(() -> ingestToEnd(settings, client::updateAsync, client::proposeCursorAsync))
                .hasMessageContaining("offset 1 of " + topic + "-0 holds a record that was not there");
    }

    /** The records are older than the group's start, as they are with event times or a slow clock. */
    @Test
    void restoredLogWithOldTimestampsAtDeletedOffsetsStopsTheConsumer() throws Exception {
        String topic = createLogWithRecordsAtDeletedOffsets("undeleted_restored");

        assertThatThrownBy(() -> ingestToEnd(topic, null, client::updateAsync))
                .hasMessageContaining("offset 2 of " + topic + "-0 holds a record that was not there");
    }

    /** The group has never read these records, so it cannot tell them from those of a restored log. */
    @Test
    @ExpectedToFail(withExceptions = FalseRestoreException.class)
    void consumerRunsOnAfterAnUndoneDeletion() throws Exception {
        String topic = createLogWithRecordsAtDeletedOffsets("undeleted_crashed");

        try {
            ingestToEnd(topic, null, client::updateAsync);
        } catch (IOException e) {
            assertThat(e).hasMessageContaining("offset 2 of " + topic + "-0 holds a record that was not there");
            throw new FalseRestoreException(e);
        }

        assertThat(listUsers(topic)).containsExactly(3);
    }

    /** The consumer has reported a restore of a Kafka log that was not restored. */
    private static final class FalseRestoreException extends Exception {
        private static final long serialVersionUID = 1;

        FalseRestoreException(IOException cause) {
            super(cause);
        }
    }

    /** The result stands for the log after a crash that undid the deletion, or after a restore and new writes. */
    private String createLogWithRecordsAtDeletedOffsets(String topic) throws Exception {
        String originalTopic = topic + "-original";
        broker.createTopic(originalTopic, 1);
        broker.createTopic(topic, 1);
        broker.produceAdds(originalTopic, 0, 3);
        broker.produceAdds(topic, 0, 4);
        broker.deleteRecordsBefore(originalTopic, 3);
        setCommit(originalTopic, new OffsetAndMetadata(3));
        ingestToEnd(originalTopic, null, client::updateAsync);
        copyCursor(originalTopic, topic);
        return topic;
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
            try (RunningIngest _ = new RunningIngest(new KafkaIngest.Settings(
                    secondAddress, List.of(topic), topic, new Properties(), null, false, false, false, false))) {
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
                // A member polls the other's commits only after it has loaded its own partition.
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
                        () -> first.run.isDone() || second.run.isDone() || countOwners(topic) == 2);
                assertThat(first.run).isNotDone();
                assertThat(second.run).isNotDone();
                transaction.commitTransaction();
                broker.awaitCommittedOffsets(topic, 3);
                assertThat(client.count(topic)).isEqualTo(2);
            } catch (Exception e) {
                throw new AssertionError(e);
            }
        });
    }

    @Test
    void growthWithAnUnreachableLeaderStopsNoOtherTopic() throws Exception {
        String topic = "unreachable";
        Properties properties = new Properties();
        // The partitions keep their writers in the rebalance that follows the growth.
        properties.put("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
        properties.put("metadata.max.age.ms", "200");
        broker.createTopic("reachable", 1);
        Process secondBroker = broker.startSecondBroker();
        try {
            broker.createTopic(new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(2))));
            broker.produceUpdate(topic, 1, "add", topic, 0);
            broker.flushRecords();
            try (RunningIngest _ = new RunningIngest(new KafkaIngest.Settings(
                    broker.address,
                    List.of(topic, "reachable"),
                    topic,
                    properties,
                    null,
                    false,
                    false,
                    false,
                    false))) {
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

    /** A consumer on its own thread. Closing stops it, and throws its failure. */
    private static final class RunningIngest implements AutoCloseable {
        private final KafkaIngest ingest;
        private final FutureTask<Long> run;

        RunningIngest(KafkaIngest.Settings settings) throws IOException {
            ingest = new KafkaIngest(
                    settings,
                    IdType.INTEGER,
                    client::updateAsync,
                    client::proposeCursorAsync,
                    () -> CompletableFuture.completedFuture("first"));
            run = new FutureTask<>(ingest::ingestRecords);
            Thread.ofPlatform().start(run);
        }

        @Override
        public void close() {
            ingest.stopAndAwait();
            assertThat(run).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    private static RunningIngest startStaticMember(String topic, String instanceId) throws IOException {
        Properties properties = new Properties();
        properties.putAll(Map.of("group.protocol", "consumer", "group.instance.id", instanceId));
        return new RunningIngest(new KafkaIngest.Settings(
                broker.address, List.of(topic), topic, properties, null, false, false, false, false));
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
                    .contains("its log was truncated", "use a new --group")
                    .doesNotContain("except for {}");
            assertThat(listUsers("restored")).containsExactly(0, 1);
        }
    }

    @Test
    void offsetThatWasCopiedFromAnotherKafkaClusterIsRefused() throws Exception {
        broker.createTopic("mirrored", 1);
        broker.produceAdds("mirrored", 0, 2);
        setCommit("mirrored", new OffsetAndMetadata(1, "orthant-cluster=first topic=source kafka-cluster=source"));

        assertThatThrownBy(() -> ingestToEnd("mirrored", null, client::updateAsync))
                .hasMessageContaining("copied from Kafka cluster source");
    }

    @Test
    void recordThatIsTooLargeForANodeIsInvalid(@TempDir Path directory) throws Exception {
        broker.createTopic("large", 1);
        String userIds = LongStream.range(0, 20_001).boxed().toList().toString();
        broker.produceValue("large", 0, "{\"op\":\"add\",\"tag\":\"large\",\"user_ids\":" + userIds + "}");
        broker.produceAdds("large", 1, 2);
        KafkaIngest.UpdateSender sender = (updates, producerId, sequence) -> sequence == 0
                ? CompletableFuture.failedFuture(new OrthantException(ErrorCode.LIMIT_EXCEEDED, "too large"))
                : client.updateAsync(updates, producerId, sequence);
        Path deadLetters = Files.writeString(directory.resolve("dead-letters.jsonl"), "{\"topic\":\"torn");

        assertThatThrownBy(() -> ingestToEnd("large", null, sender)).hasMessageContaining("at offset 0: too large");
        ingestToEnd("large", deadLetters, sender);

        assertThat(listUsers("large")).containsExactly(1);
        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("{\"topic\":\"torn"),
                        line -> assertThat(line).startsWith("{\"topic\":\"large\",\"partition\":0,\"offset\":0"));
    }

    @Test
    void consumerStopsBeforeItWritesToAnotherCluster() throws Exception {
        broker.createTopic("switched", 1);
        broker.produceAdds("switched", 0, 1);

        assertThatThrownBy(() -> ingestToEnd(
                        "switched",
                        null,
                        (_, _, _) ->
                                CompletableFuture.failedFuture(new OrthantException(ErrorCode.WRONG_CLUSTER, "moved"))))
                .hasMessageContaining("another Orthant cluster");
    }

    @Test
    void oneOfConcurrentCursorProposalsIsStored() {
        List<CompletableFuture<CursorResponse>> responses = LongStream.range(0, 8)
                .mapToObj(index -> client.proposeCursorAsync("contended", 1, "value " + index))
                .toList();
        responses.forEach(CompletableFuture::join);
        CursorResponse stored = client.proposeCursorAsync("contended", 0, "").join();

        assertThat(stored.sequence()).isEqualTo(1);
        assertThat(responses).map(CompletableFuture::join).containsOnly(stored);
        assertThat(client.proposeCursorAsync("contended", 3, "early").join()).isEqualTo(stored);
        assertThat(client.proposeCursorAsync("contended", 2, "").join())
                .isEqualTo(new CursorResponse(0, "", null, 0, 0));
    }

    /** Leaves partition 1 without an owner, as the first round of an incremental rebalance does. */
    public static final class WithholdingAssignor implements ConsumerPartitionAssignor {
        @Override
        public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
            String memberId = group.groupSubscription().keySet().iterator().next();
            return new GroupAssignment(Map.of(memberId, new Assignment(List.of(new TopicPartition("unowned", 0)))));
        }

        @Override
        public String name() {
            return "withholding";
        }
    }

    @Test
    void stopAtEndWaitsUntilEveryPartitionHasAnOwner() throws Exception {
        broker.createTopic("unowned", 2);
        broker.produceAdds("unowned", 0, 1);
        Properties properties = new Properties();
        properties.put("partition.assignment.strategy", WithholdingAssignor.class.getName());
        KafkaIngest ingest = new KafkaIngest(
                createSettings("unowned", properties),
                IdType.INTEGER,
                client::updateAsync,
                client::proposeCursorAsync,
                () -> CompletableFuture.completedFuture("first"));
        FutureTask<Long> run = new FutureTask<>(ingest::ingestRecords);
        Thread.ofPlatform().start(run);
        broker.awaitCommittedOffsets("unowned", 1);

        assertThatThrownBy(() -> run.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        ingest.stopAndAwait();
        assertThat(run.get()).isEqualTo(1);
    }

    private static CompletableFuture<Long> sendWithDelayInFirstPartition(
            List<Update> updates, String producerId, long sequence) {
        return new CompletableFuture<Long>()
                .completeOnTimeout(0L, producerId.contains("/0/") ? 500 : 0, TimeUnit.MILLISECONDS)
                .thenCompose(_ -> client.updateAsync(updates, producerId, sequence));
    }

    private static void setCommit(String topic, OffsetAndMetadata commit) throws Exception {
        broker.admin
                .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), commit))
                .all()
                .get();
    }

    private static void copyCursor(String sourceTopic, String targetTopic) throws Exception {
        CursorResponse cursor =
                client.proposeCursorAsync(getProducerId(sourceTopic), 0, "").join();
        client.proposeCursorAsync(getProducerId(targetTopic), 1, cursor.value()).join();
    }

    private static String getTopicId(String topic) throws Exception {
        return broker.admin
                .describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .topicId()
                .toString();
    }

    private static String getProducerId(String topic) throws Exception {
        return "kafka/" + topic + "/" + getTopicId(topic) + "/0/long-lived";
    }

    private static KafkaIngest.Settings createSettings(String topic, Properties properties) {
        return new KafkaIngest.Settings(
                broker.address, List.of(topic), topic, properties, null, true, false, false, false);
    }

    private static void ingestToEnd(
            KafkaIngest.Settings settings, KafkaIngest.UpdateSender sender, KafkaIngest.CursorStore cursors)
            throws IOException {
        new KafkaIngest(settings, IdType.INTEGER, sender, cursors, () -> CompletableFuture.completedFuture("first"))
                .ingestRecords();
    }

    private static void sendSignal(String signal, Process process) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void ingestToEnd(String topic, Path deadLetterFile, KafkaIngest.UpdateSender sender)
            throws IOException {
        ingestToEnd(topic, deadLetterFile, sender, () -> "first");
    }

    private static void ingestToEnd(
            String topic, Path deadLetterFile, KafkaIngest.UpdateSender sender, Supplier<String> clusterId)
            throws IOException {
        KafkaIngest.Settings settings = new KafkaIngest.Settings(
                broker.address, List.of(topic), topic, new Properties(), deadLetterFile, true, false, false, false);
        new KafkaIngest(
                        settings,
                        IdType.INTEGER,
                        sender,
                        client::proposeCursorAsync,
                        () -> CompletableFuture.completedFuture(clusterId.get()))
                .ingestRecords();
    }

    private static long[] listUsers(String tag) {
        return client.listUsers(tag, 1000, QueryOptions.DEFAULT).userIds();
    }
}
