package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.kafka.StreamSender;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which records are valid, and what becomes of the others. */
class KafkaRecordTest extends KafkaTestBase {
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

        new Ingest("erasures").withDeadLetters(deadLetters).runToEnd();

        assertThat(listUsers("before")).containsExactly(61_002, 61_003);
        assertThat(listUsers("after")).containsExactly(61_001);
        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).contains("takes no tag"),
                        line -> assertThat(line).contains("suppress must be one Boolean"),
                        line -> assertThat(line).contains("user_ids is missing"));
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

        assertThatThrownBy(() -> ingestToEnd("bad")).hasMessageContaining("partition 0, at offset 1: user ID \"-2\"");
        assertThat(listUsers("bad")).containsExactly(1);
        assertThat(broker.sumCommittedOffsets("bad")).isEqualTo(1);

        new Ingest("bad").withDeadLetters(deadLetters).runToEnd();
        assertThat(listUsers("bad")).containsExactly(1, 3);
        assertThat(broker.sumCommittedOffsets("bad")).isEqualTo(4);
        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"offset\":1"),
                        line -> assertThat(line).contains("\"offset\":3", "\"value_base64\":\"bm90IEpTT04=\""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "lz4"})
    void readsCompressedRecords(String codec) throws Exception {
        broker.createTopic(new NewTopic(codec, 1, (short) 1).configs(Map.of("compression.type", codec)));
        broker.produceAdds(codec, 0, 100);

        ingestToEnd(codec);

        assertThat(client.count(codec)).isEqualTo(100);
    }

    @Test
    void recordThatIsTooLargeForANodeIsInvalid(@TempDir Path directory) throws Exception {
        broker.createTopic("large", 1);
        String userIds = LongStream.range(0, 20_001).boxed().toList().toString();
        broker.produceValue("large", 0, "{\"op\":\"add\",\"tag\":\"large\",\"user_ids\":" + userIds + "}");
        broker.produceAdds("large", 1, 2);
        StreamSender sender = interceptUpdates(
                (changes, updates) -> changes.getFirst().position().offset() == 1
                        ? CompletableFuture.failedFuture(new OrthantException(ErrorCode.LIMIT_EXCEEDED, "too large"))
                        : client.changeStreamsAsync(changes, updates));
        Path deadLetters = Files.writeString(directory.resolve("dead-letters.jsonl"), "{\"topic\":\"torn");

        assertThatThrownBy(() -> ingestToEnd("large", sender)).hasMessageContaining("at offset 0: too large");
        new Ingest("large").withDeadLetters(deadLetters).withSender(sender).runToEnd();

        assertThat(listUsers("large")).containsExactly(1);
        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("{\"topic\":\"torn"),
                        line -> assertThat(line).startsWith("{\"topic\":\"large\",\"partition\":0,\"offset\":0"));
    }

    @Test
    void deletionWithAnUnknownFieldErasesNobodyUnlessTheFieldIsIgnored() throws Exception {
        String topic = "unknown_field";
        client.update(List.of(Update.add(topic, 62_001, 62_002)));
        broker.createTopic(topic, 1);
        broker.produceValue(topic, 0, "{\"op\":\"delete\",\"user_id\":62001,\"ts\":1}");
        broker.produceValue(topic, 0, "{\"op\":\"delete\",\"user_id\":62002,\"ts\":2,\"tags\":[\"golf\"]}");
        broker.flushRecords();

        assertThatThrownBy(() -> ingestToEnd(topic)).hasMessageContainingAll("at offset 0", "\"ts\"", "--ignore-field");
        assertThat(listUsers(topic)).containsExactly(62_001, 62_002);

        assertThatThrownBy(new Ingest(topic).withIgnoredFields("ts")::runToEnd)
                .hasMessageContainingAll("at offset 1", "\"tags\"");
        assertThat(listUsers(topic)).containsExactly(62_002);
    }

    @Test
    void tokenForATagPrefixAddsOnlyKnownUsersAndHasItsOwnOffsets(@TempDir Path directory) throws Exception {
        String topic = "scoped";
        broker.createTopic(topic, 1);
        for (String userIds : List.of("[1]", "[2,9]", "[3]")) {
            broker.produceValue(topic, 0, "{\"op\":\"add\",\"tag\":\"team:a\",\"user_ids\":" + userIds + "}");
        }
        broker.produceUpdate(topic, 0, "remove", "team:a", 9);
        broker.flushRecords();
        Path deadLetters = directory.resolve("dead-letters.jsonl");
        try (LocalCluster target = startCluster(directory.resolve("cluster"), LocalClusterOptions::withSecurity);
                OrthantClient admin = target.createClientBuilder().build();
                OrthantClient scoped = target.createClientBuilder()
                        .token(admin.getAdmin().createToken("team", List.of("write"), "team:"))
                        .build()) {
            admin.update(List.of(Update.add("registered", 1, 2, 3)));

            assertThatThrownBy(new Ingest(topic).withClient(scoped)::runToEnd)
                    .hasMessageContainingAll("at offset 1", "user \"9\" is unknown");
            assertThat(admin.listUsers("team:a", 10, QueryOptions.DEFAULT).userIds())
                    .containsExactly(1);

            new Ingest(topic).withClient(scoped).withDeadLetters(deadLetters).runToEnd();
            assertThat(admin.listUsers("team:a", 10, QueryOptions.DEFAULT).userIds())
                    .containsExactly(1, 3);
            assertThat(Files.readAllLines(deadLetters))
                    .singleElement()
                    .asString()
                    .contains("\"offset\":1");

            broker.produceUpdate(topic, 0, "add", "other", 1);
            broker.flushRecords();
            assertThatThrownBy(new Ingest(topic).withClient(scoped)::runToEnd)
                    .hasMessageContainingAll("forbidden", "offsets 4 to 4 of scoped-0");
            assertThatThrownBy(new Ingest(topic).withClient(admin)::runToEnd)
                    .hasMessageContaining("the token's tag prefix");
            new Ingest(topic).withClient(admin).createSeeker().seekGroup(List.of(), new Target.GroupOffset(), false);
            assertThat(new Ingest(topic).withClient(admin).runToEnd()).isOne();
        }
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
}
