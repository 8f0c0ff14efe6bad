package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.Update;
import io.orthant.kafka.StreamSender;
import io.orthant.testkit.cluster.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record applies once and in order, through crashes, late writes and changes of the commits. */
class KafkaDeliveryTest extends KafkaTestBase {

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateWriteOfAnEarlierConsumerUndoesNothing(boolean arrivesFirst) throws Exception {
        String topic = "late_" + arrivesFirst;
        broker.createTopic(topic, 1);
        broker.produceUpdate(topic, 0, "add", topic, 1);
        broker.produceUpdate(topic, 0, "add", topic, 70_000);
        broker.flushRecords();
        Runnable lateWrite = crashAndDelayRequest(topic);
        assertThat(broker.sumCommittedOffsets(topic)).isZero();
        broker.produceUpdate(topic, 0, "remove", topic, 1);
        broker.flushRecords();

        ingestToEnd(topic, interceptUpdates((changes, updates) -> {
            if (arrivesFirst) {
                lateWrite.run();
            }
            return client.changeStreamsAsync(changes, updates);
        }));
        lateWrite.run();

        assertThat(listUsers(topic)).containsExactly(70_000);
        assertThat(broker.sumCommittedOffsets(topic)).isEqualTo(3);
    }

    @Test
    void replayInOtherBatchesNeverGoesBackAndFillsWhatIsMissing() throws Exception {
        broker.createTopic("replay", 1);
        broker.produceUpdate("replay", 0, "add", "replay", 1);
        broker.produceUpdate("replay", 0, "add", "replay", 70_000);
        broker.produceUpdate("replay", 0, "remove", "replay", 1);
        broker.flushRecords();
        // The first consumer reaches only the first range, with all three records, and crashes.
        StreamSender partialSender = interceptUpdates(
                (changes, updates) -> client.changeStreamsAsync(changes, List.of(updates.get(0), updates.get(2)))
                        .thenCompose(_ -> createCrash()));
        assertThatThrownBy(() -> ingestToEnd("replay", partialSender)).hasMessageContaining("crash");
        List<Update> sentUpdates = new CopyOnWriteArrayList<>();

        new Ingest("replay")
                .withProperty("max.poll.records", "1")
                .withSender((changes, updates) -> {
                    sentUpdates.addAll(updates);
                    return client.changeStreamsAsync(changes, updates);
                })
                .runToEnd();

        // A request is sent again if an advance of all ranges overtakes it.
        assertThat(sentUpdates).map(Update::userIds).containsOnly(new long[] {70_000});
        assertThat(listUsers("replay")).containsExactly(70_000);
    }

    @Test
    void lateWriteWithOtherBoundsDoesNotRestoreADeletedUser() throws Exception {
        broker.createTopic("zombie", 1);
        broker.produceUpdate("zombie", 0, "add", "zombie", 910_001);
        broker.produceAdds("zombie", 1, 4);
        Runnable lateWrite = crashAndDelayRequest("zombie");
        new Ingest("zombie").withProperty("max.poll.records", "1").runToEnd();
        client.deleteUsers(910_001);

        lateWrite.run();

        assertThat(listUsers("zombie")).containsExactly(1, 2, 3);
    }

    /** Returns the action that delivers the first request of a consumer that has crashed. */
    private static Runnable crashAndDelayRequest(String topic) {
        List<Runnable> requests = new CopyOnWriteArrayList<>();
        assertThatThrownBy(() -> ingestToEnd(topic, interceptUpdates((changes, updates) -> {
                    requests.add(
                            () -> client.changeStreamsAsync(changes, updates).join());
                    return createCrash();
                })))
                .hasMessageContaining("crash");
        return requests.getFirst();
    }

    @Test
    void replayAfterACrashDoesNotRestoreADeletedUser() throws Exception {
        broker.createTopic("erased", 1);
        broker.produceAdds("erased", 900_001, 900_002);
        assertThatThrownBy(() -> ingestToEnd(
                        "erased",
                        interceptUpdates((changes, updates) ->
                                client.changeStreamsAsync(changes, updates).thenCompose(_ -> createCrash()))))
                .hasMessageContaining("crash");
        client.deleteUsers(900_001);
        broker.produceAdds("erased", 900_002, 900_003);

        ingestToEnd("erased");

        assertThat(listUsers("erased")).containsExactly(900_002);
    }

    @Test
    void consumerSkipsWhatAnotherHasAppliedMeanwhile() throws Exception {
        String topic = "overtaken";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 3);
        AtomicBoolean isOvertaken = new AtomicBoolean();

        ingestToEnd(topic, interceptUpdates((changes, updates) -> {
            StreamChange own = changes.getFirst();
            if (!isOvertaken.getAndSet(true)) {
                changeStream(new StreamChange(own.op(), own.stream(), new StreamPosition(1, 2, "{}"), own.expected()));
            }
            return client.changeStreamsAsync(changes, updates);
        }));

        assertThat(listUsers(topic)).containsExactly(2);
    }

    @Test
    void consumerStopsBeforeItWritesToAnotherCluster() throws Exception {
        broker.createTopic("switched", 1);
        broker.produceAdds("switched", 0, 1);
        StreamSender sender = interceptUpdates(
                (_, _) -> CompletableFuture.failedFuture(new OrthantException(ErrorCode.WRONG_CLUSTER, "moved")));

        assertThatThrownBy(() -> ingestToEnd("switched", sender)).hasMessageContaining("wrong_cluster");
    }

    /** A range without updates keeps its offset for a while, and a start would read the records from there. */
    @Test
    void commitWaitsForTheOffsetsOfAllRangesButRecordsDoNot() throws Exception {
        String topic = "lagging_range";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        CompletableFuture<Void> availability = new CompletableFuture<>();
        AtomicBoolean isWaiting = new AtomicBoolean();
        StreamSender sender = (changes, updates) -> {
            if (!updates.isEmpty() || changes.getFirst().op() != StreamChange.Op.ADVANCE) {
                return client.changeStreamsAsync(changes, updates);
            }
            isWaiting.set(true);
            return availability.thenCompose(_ -> client.changeStreamsAsync(changes, updates));
        };

        try (RunningIngest _ = new Ingest(topic).withSender(sender).startThread(false)) {
            Waits.waitUntil("the request to all ranges waits", Duration.ofSeconds(30), isWaiting::get);
            broker.produceAdds(topic, 2, 3);
            Waits.waitUntil("a later record is applied", Duration.ofSeconds(30), () -> client.count(topic) == 3);
            assertThat(broker.sumCommittedOffsets(topic)).isZero();

            availability.complete(null);
            broker.awaitCommittedOffsets(topic, 3);
            assertThat(readPosition(topic).offset()).isEqualTo(3);
        }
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
        paused.destroyForcibly();
        survivor.destroyForcibly();
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "deleted", "rolled-back"})
    void lossOfTheCommitAppliesNoRecordAgain(String topic) throws Exception {
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 1, 2);
        ingestToEnd(topic);
        OffsetAndMetadata earlierCommit = broker.listCommits(topic).iterator().next();
        broker.produceAdds(topic, 2, 3);
        ingestToEnd(topic);
        client.update(List.of(Update.remove(topic, 1, 2)));
        broker.produceAdds(topic, 3, 4);
        switch (topic) {
            case "reset" -> setCommit(topic, new OffsetAndMetadata(0));
            case "deleted" ->
                broker.admin.deleteConsumerGroups(List.of(topic)).all().get();
            default -> setCommit(topic, earlierCommit);
        }

        ingestToEnd(topic);

        assertThat(listUsers(topic)).containsExactly(3);
    }

    @Test
    void expiryOfOffsetsAloneReplaysNoOldRecord() throws Exception {
        broker.createTopic(new NewTopic("retained", 1, (short) 1).configs(Map.of("retention.ms", "-1")));
        broker.produceValue(
                "retained", 0, "{\"op\":\"add\",\"tag\":\"retained\",\"user_id\":800001}", Duration.ofDays(8));
        broker.flushRecords();
        assertThatThrownBy(() -> ingestToEnd("retained")).hasMessageContaining("--allow-expired-start");
        assertThat(broker.startIngest("retained", cluster, "--stop-at-end", "--allow-expired-start")
                        .waitFor())
                .isZero();
        assertThat(listUsers("retained")).containsExactly(800_001);
        client.deleteUsers(800_001);
        client.update(List.of(Update.add("retained", 1)));
        broker.admin.deleteConsumerGroups(List.of("retained")).all().get();
        broker.produceAdds("retained", 2, 3);

        ingestToEnd("retained");

        assertThat(listUsers("retained")).containsExactly(1, 2);
    }
}
