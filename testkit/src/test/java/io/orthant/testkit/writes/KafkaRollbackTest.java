package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.kafka.StreamSender;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.backup.BackupSummary;
import io.orthant.testkit.cluster.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A consumer replays what a range lacks after a rollback or a restore, and only that. */
class KafkaRollbackTest extends KafkaTestBase {

    @ParameterizedTest
    @CsvSource({"rollback_commit, false", "rollback_reset, true"})
    void rollbackIsReplayedWhateverTheCommitSays(String topic, boolean isReset) throws Exception {
        rollBack(topic, ingestAndCopyPosition(topic));
        if (isReset) {
            setCommit(topic, new OffsetAndMetadata(4));
        }
        client.update(List.of(Update.remove(topic, 0)));

        assertThat(ingestToEnd(topic)).isEqualTo(2);

        assertThat(listUsers(topic)).containsExactly(1, 2, SPLIT_ID);
    }

    @Test
    void rollbackOfOneRangeIsReplayedIntoThatRangeOnly() throws Exception {
        String topic = "rollback_one_range";
        StreamPosition copy = ingestAndCopyPosition(topic);
        StreamPosition current = readPosition(topic);
        rollBack(topic, copy);
        advanceFirstRange(topic, current);

        assertThat(ingestToEnd(topic)).isEqualTo(1);

        assertThat(listUsers(topic)).containsExactly(0, 1, SPLIT_ID);
    }

    @Test
    void runningConsumerReplaysARequestThatARollbackHasUndone() throws Exception {
        String topic = "rollback_running";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        AtomicBoolean isLost = new AtomicBoolean();
        // The first range acknowledges the first request, and then returns to its state before it.
        StreamSender sender = interceptUpdates((changes, updates) -> isLost.getAndSet(true)
                ? client.changeStreamsAsync(changes, updates)
                : CompletableFuture.completedFuture(new StreamsResponse(
                        List.of(new StreamSegment(
                                changes.getFirst().stream(),
                                0,
                                (long) SPLIT_ID,
                                changes.getFirst().position())),
                        null)));

        ingestToEnd(topic, sender);

        assertThat(listUsers(topic)).containsExactly(0, 1);
    }

    @ParameterizedTest
    @CsvSource({"no_stream_commit, false", "no_stream_reset, true"})
    void rollbackToBeforeTheGroupStopsItUntilASeek(String topic, boolean isReset) throws Exception {
        ingestAndCopyPosition(topic);
        rollBack(topic, StreamPosition.ABSENT);
        if (isReset) {
            setCommit(topic, new OffsetAndMetadata(4));
        }

        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> ingestToEnd(topic))
                    .hasMessageContainingAll("earlier state", "orthant ingest seek --group " + topic);
        }
        seekGroup(topic, new Target.Earliest());
        ingestToEnd(topic);

        assertThat(listUsers(topic)).containsExactly(0, 1, 2, SPLIT_ID);
    }

    @Test
    void rollbackToDeletedRecordsStopsTheConsumerUntilTheyAreSkipped() throws Exception {
        String topic = "purged_rollback";
        StreamPosition copy = ingestAndCopyPosition(topic);
        broker.produceAdds(topic, 2, 3);
        ingestToEnd(topic);
        StreamPosition current = readPosition(topic);
        rollBack(topic, copy);
        advanceFirstRange(topic, current);
        broker.deleteRecordsBefore(topic, 3);

        assertThatThrownBy(() -> ingestToEnd(topic))
                .hasMessageContainingAll("updates may be missing", "--skip-deleted");
        new Ingest(topic).createSeeker().skipDeletedRecords(List.of());
        ingestToEnd(topic);

        assertThat(listUsers(topic)).containsExactly(0, 1, SPLIT_ID);
    }

    /** With its anchor in the copy, the node cannot tell the rollback from a restart. */
    @Test
    void runningConsumerReplaysAfterAnUndetectedRollbackOfTheDisk(@TempDir Path directory) throws Exception {
        String topic = "rollback_disk";
        Path disk = directory.resolve("disk");
        Path copy = directory.resolve("copy");
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        List<String> arguments = List.of(
                "--anchor-dir", Files.createDirectories(disk.resolve("anchor")).toString());
        try (LocalCluster target = startCluster(disk, options -> options.withServerArguments(_ -> arguments));
                OrthantClient reader = target.createClientBuilder().build();
                RunningIngest _ = new Ingest(topic).withClient(reader).startThread(false)) {
            broker.awaitCommittedOffsets(topic, 2);
            reader.deleteUsers(0);
            target.stopNode("n1");
            assertThat(new ProcessBuilder("cp", "-a", disk.toString(), copy.toString())
                            .start()
                            .waitFor())
                    .isZero();
            target.startNode("n1");
            broker.produceAdds(topic, 2, 4);
            broker.awaitCommittedOffsets(topic, 4);
            target.stopNode("n1");
            Files.move(disk, directory.resolve("lost"));
            Files.move(copy, disk);
            target.startNode("n1");

            broker.produceAdds(topic, 4, 5);
            broker.awaitCommittedOffsets(topic, 5);

            assertThat(reader.listUsers(topic, 10, QueryOptions.DEFAULT).userIds())
                    .containsExactly(1, 2, 3, 4);
        }
    }

    @Test
    void idleConsumerFollowsARecoveryAndReplaysWhatItHasLost(@TempDir Path directory) throws Exception {
        String topic = "recovered";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        try (LocalCluster target = LocalCluster.start(
                        directory, LocalClusterOptions.ofFreePorts(3).withHeap("256m"));
                OrthantClient writer = target.createClientBuilder().build();
                RunningIngest _ = new Ingest(topic).withClient(writer).startThread(false)) {
            broker.awaitCommittedOffsets(topic, 2);
            writer.deleteUsers(0);
            Waits.waitUntil(
                    "all replicas are in sync",
                    Duration.ofSeconds(30),
                    () -> writer.getRanges().getFirst().inSyncReplicas().size() == 3);
            broker.produceAdds(topic, 2, 3);
            broker.awaitCommittedOffsets(topic, 3);
            target.killNode("n3");
            broker.produceAdds(topic, 3, 5);
            broker.awaitCommittedOffsets(topic, 5);
            target.killNode("n1");
            target.killNode("n2");
            target.startNode("n3");
            Waits.waitUntil(
                    "n3 accepts requests",
                    Duration.ofSeconds(60),
                    () -> writer.getMetricsAsync(target.getNode("n3").httpUrl())
                            .handle((_, failure) -> failure == null)
                            .join());

            assertThat(broker.startCommand(
                                    "recover",
                                    "--exclude",
                                    "n1,n2",
                                    "--confirm",
                                    "--url",
                                    target.getNode("n3").httpUrl())
                            .waitFor())
                    .as(broker.readLog())
                    .isZero();

            Waits.waitUntil("the lost records are replayed", Duration.ofSeconds(60), () -> writer.count(topic) == 4);
            assertThat(writer.listUsers(topic, 10, QueryOptions.DEFAULT).userIds())
                    .containsExactly(1, 2, 3, 4);
        }
    }

    @Test
    void replayAcrossAGrowthKeepsTheOrder() throws Exception {
        String topic = "rollback_growth";
        broker.createTopic(topic, 1);
        ingestToEnd(topic);
        broker.growTopic(topic, 2);
        ingestToEnd(topic);
        String addedStream = getStream(topic).replaceFirst("0$", "1");
        StreamPosition copy = readPosition(topic);
        copy = new StreamPosition(
                1, 0, copy.metadata().replace("\"ordered_partition_count\":2", "\"ordered_partition_count\":0"));
        broker.produceValue(
                topic, 0, "{\"op\":\"add\",\"tag\":\"rollback_growth\",\"user_ids\":[1,2]}", Duration.ofMinutes(1));
        broker.produceUpdate(topic, 1, "remove", topic, 1);
        broker.flushRecords();

        try (RunningIngest _ = new Ingest(topic)
                .withSender(KafkaGrowthTest::sendWithDelayInFirstPartition)
                .startThread(false)) {
            broker.awaitCommittedOffsets(topic, 2);
            client.dropTag(topic);
            // One request returns both streams of the ranges to a state from before the barrier.
            client.changeStreamsAsync(
                            List.of(
                                    StreamChange.ofSeek(getStream(topic), new StreamPosition(2, 0, copy.metadata())),
                                    StreamChange.ofSeek(addedStream, new StreamPosition(2, 0, copy.metadata()))),
                            List.of())
                    .join();
            broker.produceUpdate(topic, 1, "add", topic, 3);
            broker.flushRecords();
            broker.awaitCommittedOffsets(topic, 3);
        }

        assertThat(listUsers(topic)).containsExactly(2, 3);
    }

    @Test
    void restoreIntoOtherBoundsContinuesAtTheOffsetOfEachRange(@TempDir Path directory) throws Exception {
        String topic = "restored_backup";
        UnaryOperator<LocalClusterOptions> options = defaults -> defaults.withServerArguments(
                _ -> List.of("--backup-dir", directory.resolve("backups").toString()));
        broker.createTopic(topic, 1);
        broker.produceValue(topic, 0, "{\"op\":\"add\",\"tag\":\"restored_backup\",\"user_ids\":[1,2,70000]}");
        broker.flushRecords();
        try (LocalCluster source = startCluster(directory.resolve("source"), options);
                OrthantClient writer = source.createClientBuilder().build()) {
            writer.getAdmin().split(SPLIT_ID);
            // The backup has the record in the first range only.
            StreamSender partialSender = (changes, updates) -> updates.isEmpty()
                    ? writer.changeStreamsAsync(changes, updates)
                    : writer.changeStreamsAsync(changes, List.of(Update.add(topic, 1, 2)))
                            .thenCompose(_ -> createCrash());
            assertThatThrownBy(new Ingest(topic).withClient(writer).withSender(partialSender)::runToEnd)
                    .hasMessageContaining("crash");
            writer.deleteUsers(1);
            writer.post("/v1/admin/backup", Map.of("name", "first"), BackupSummary.class);
            broker.produceAdds(topic, 3, 4);
            new Ingest(topic).withClient(writer).runToEnd();
        }

        try (LocalCluster target = startCluster(directory.resolve("target"), options);
                OrthantClient reader = target.createClientBuilder().build()) {
            assertThatThrownBy(new Ingest(topic).withClient(reader)::runToEnd)
                    .hasMessageContaining("belongs to another cluster");
            reader.post("/v1/admin/restore", Map.of("name", "first"), BackupSummary.class);

            assertThat(new Ingest(topic).withClient(reader).runToEnd()).isEqualTo(2);

            assertThat(reader.listUsers(topic, 10, QueryOptions.DEFAULT).userIds())
                    .containsExactly(2, 3, 70_000);
        }
    }

    @Test
    @ExpectedToFail(reason = "records and API writes have no common order", message = "users after the replay")
    void replayDoesNotUndoALaterApiWrite() throws Exception {
        String topic = "rollback_api_write";
        rollBack(topic, ingestAndCopyPosition(topic));
        client.update(List.of(Update.remove(topic, 2)));

        ingestToEnd(topic);

        assertThat(listUsers(topic)).as("users after the replay").containsExactly(0, 1, SPLIT_ID);
    }

    @Test
    @ExpectedToFail(reason = "a deletion does not fence the earlier records", message = "users after the seek")
    void seekBackwardsDoesNotBringADeletedUserBack() throws Exception {
        String topic = "seek_deleted_user";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 900, 902);
        ingestToEnd(topic);
        client.deleteUsers(901);

        seekGroup(topic, new Target.Earliest());
        ingestToEnd(topic);

        assertThat(listUsers(topic)).as("users after the seek").containsExactly(900);
    }

    /** Applies two records, and then one for each range. Returns the position between them. */
    private static StreamPosition ingestAndCopyPosition(String topic) throws Exception {
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        ingestToEnd(topic);
        StreamPosition copy = readPosition(topic);
        broker.produceAdds(topic, 2, 3);
        broker.produceAdds(topic, SPLIT_ID, SPLIT_ID + 1);
        ingestToEnd(topic);
        return copy;
    }

    /** Moves the first range from offset 2 to {@code position}, without user 2, as if a client had removed that since. */
    private static void advanceFirstRange(String topic, StreamPosition position) throws Exception {
        changeStream(
                new StreamChange(
                        StreamChange.Op.ADVANCE,
                        getStream(topic),
                        position,
                        List.of(new StreamChange.ExpectedOffset(0, 2))),
                Update.remove(topic, 2));
    }

    /** Undoes the last two records of {@link #ingestAndCopyPosition}. */
    private static void rollBack(String topic, StreamPosition copy) throws Exception {
        restorePosition(topic, copy);
        client.update(List.of(Update.remove(topic, 2, SPLIT_ID)));
    }
}
