package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Overflow;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.Update;
import io.orthant.kafka.GroupSeeker.Target;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records with values and assignments. */
class KafkaValuesTest extends KafkaTestBase {
    @Test
    void incrementsApplyOnceThroughACrashAndASeek() throws Exception {
        String topic = "increments";
        produceRecords(
                topic,
                "{'op':'increment','tag':'increments','user_ids':[7,70007,7],'values':[19.99,'5',0.01]}",
                "{'op':'assign','prefix':'increments:','tag':'increments:a','user_id':7}",
                "{'op':'assign','prefix':'increments:','tag':'increments:b','user_id':7}");

        // The first range applies its part, and the second gets none.
        assertThatThrownBy(() -> ingestToEnd(
                        topic,
                        interceptUpdates((changes, updates) -> client.changeStreamsAsync(
                                        changes,
                                        updates.stream()
                                                .map(update ->
                                                        update.selectUsers(index -> update.userIds()[index] < SPLIT_ID))
                                                .toList())
                                .thenCompose(_ -> createCrash()))))
                .hasMessageContaining("crash");
        ingestToEnd(topic);
        assertThat(client.count("increments == 20 AND increments:b AND NOT increments:a OR increments == 5"))
                .isEqualTo(2);

        for (int seekCount = 0; seekCount < 2; seekCount++) {
            seekGroup(topic, new Target.Earliest());
            assertThatThrownBy(() -> ingestToEnd(topic)).hasMessageContaining("moved the group back from offset 3");
        }
        new Ingest(topic).createSeeker().seekGroup(List.of(), new Target.Earliest(), true);
        ingestToEnd(topic);
        assertThat(client.count("increments == 40 OR increments == 10")).isEqualTo(2);
    }

    @Test
    void profileRowsChangeOnlyTheirFields(@TempDir Path directory) throws Exception {
        String topic = "profiles";
        produceRecords(
                topic,
                "{'uid':21,'land':'DE','hobby':['golf','ski'],'years':30,'other':{'a':1}}",
                "{'uid':70021,'land':'DE','hobby':'golf','years':'41.5'}",
                "{'uid':21,'land':'FR','hobby':['judo','ski']}",
                "{'uid':70021,'land':null,'years':null}",
                "{'uid':21,'land':'US','years':'old'}",
                "{'uid':21,'land':'US','op':'d'}");
        Path deadLetters = directory.resolve("dead-letters.jsonl");

        new Ingest(topic)
                .withColumns(TableColumns.parse("uid", "land,hobby")
                        .withRules(RowRules.ofProfiles(List.of("years"), true, null)))
                .withDeadLetters(deadLetters)
                .runToEnd();

        assertThat(client.count("land:FR AND years == 30 AND hobby:judo AND hobby:ski AND SUM(land:*, hobby:*) == 3"))
                .isEqualTo(1);
        assertThat(client.count("hobby:golf AND NOT years AND NOT ANY(land:*)")).isEqualTo(1);
        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).contains("is not a number"),
                        line -> assertThat(line).contains("a removal is marked"));
    }

    @Test
    void eventsApplyOnceAfterALostResponse() throws Exception {
        String topic = "events";
        produceRecords(
                topic,
                "{'user_id':22,'ts':'2027-01-09T23:00:00-02:00','amount':0.1}",
                "{'user_id':22,'ts':1799539200000,'amount':0.2}",
                "{'user_id':22,'ts':'2027-01-10','amount':null}");
        TableColumns columns = TableColumns.DEFAULT.withRules(RowRules.ofEvents("paid:{ts:date}", "amount", false));

        assertThatThrownBy(() -> new Ingest(topic)
                        .withColumns(columns)
                        .withSender(interceptUpdates((changes, updates) ->
                                client.changeStreamsAsync(changes, updates).thenCompose(_ -> createCrash())))
                        .runToEnd())
                .hasMessageContaining("crash");
        new Ingest(topic).withColumns(columns).runToEnd();

        assertThat(client.count("paid:2027-01-10 == 0.3")).isEqualTo(1);
    }

    @Test
    void overflowIsReportedAlsoIfItsFirstResponseIsLost(@TempDir Path directory) throws Exception {
        String topic = "overflows";
        produceRecords(
                topic,
                "{'op':'put','tag':'overflows','user_id':8,'value':9e11}",
                "{'op':'increment','tag':'overflows','user_ids':[8,9],'values':[2e11,2e11]}",
                "{'op':'increment','tag':'overflows','user_id':8,'value':1}");
        Path deadLetters = directory.resolve("dead-letters.jsonl");
        AtomicBoolean losesResponse = new AtomicBoolean(true);

        new Ingest(topic)
                .withDeadLetters(deadLetters)
                .withSender(interceptUpdates((changes, updates) -> client.changeStreamsAsync(changes, updates)
                        .thenCompose(response -> response.overflows() != null && losesResponse.getAndSet(false)
                                ? CompletableFuture.failedFuture(new OrthantException(ErrorCode.TIMEOUT, "lost"))
                                : CompletableFuture.completedFuture(response))))
                .runToEnd();

        assertThat(Files.readAllLines(deadLetters))
                .singleElement()
                .asString()
                .contains("\"offset\":1", "user 8", "by 200000000000 was not applied");
        assertThat(client.count("overflows == 900000000001 OR overflows == 2e11"))
                .isEqualTo(2);

        broker.produceValue(topic, 0, "{\"op\":\"increment\",\"tag\":\"overflows\",\"user_id\":9,\"value\":9e11}");
        broker.flushRecords();
        assertThatThrownBy(() -> ingestToEnd(topic))
                .hasMessageContaining("overflow in topic overflows, partition 0, at offset 3");
        assertThat(ingestToEnd(topic)).isZero();
    }

    @Test
    void overflowIsReportedOnceAfterACrashBeforeItsResponse(@TempDir Path directory) throws Exception {
        String topic = "crashed-overflows";
        produceRecords(topic, "{'op':'put','tag':'crashed','user_id':8,'value':9e11}");
        ingestToEnd(topic);
        broker.produceValue(topic, 0, "{\"op\":\"increment\",\"tag\":\"crashed\",\"user_id\":8,\"value\":9e11}");
        broker.flushRecords();
        Path deadLetters = directory.resolve("dead-letters.jsonl");

        assertThatThrownBy(() -> ingestToEnd(
                        topic,
                        interceptUpdates((changes, updates) ->
                                client.changeStreamsAsync(changes, updates).thenCompose(_ -> createCrash()))))
                .hasMessageContaining("crash");
        new Ingest(topic).withDeadLetters(deadLetters).runToEnd();
        new Ingest(topic).withDeadLetters(deadLetters).runToEnd();

        assertThat(Files.readAllLines(deadLetters))
                .singleElement()
                .asString()
                .contains("\"offset\":1", "from this offset to 1 was not applied");
    }

    @Test
    void overflowWithoutItsPairIsReportedByOffsets() throws Exception {
        String topic = "withheld_overflow";
        produceRecords(topic, "{'op':'increment','tag':'withheld_overflow','user_id':12,'value':1}");

        assertThatThrownBy(() -> ingestToEnd(
                        topic,
                        interceptUpdates((changes, updates) -> client.changeStreamsAsync(changes, updates)
                                .thenApply(response -> new StreamsResponse(
                                        response.segments(), List.of(new Overflow(topic, "", "0")))))))
                .hasMessageContainingAll("at offset 0", "at least one increment in tag");
    }

    @Test
    void overflowOfALateRequestOfThePreviousOwnerIsReported(@TempDir Path directory) throws Exception {
        String topic = "late_overflow";
        client.update(List.of(Update.put(topic, new long[] {11}, List.of(new BigDecimal("9e11")))));
        produceRecords(topic, "{'op':'increment','tag':'late_overflow','user_id':11,'value':9e11}");
        AtomicReference<Runnable> lateRequest = new AtomicReference<>();
        assertThatThrownBy(() -> ingestToEnd(topic, interceptUpdates((changes, updates) -> {
                    lateRequest.set(
                            () -> client.changeStreamsAsync(changes, updates).join());
                    return createCrash();
                })))
                .hasMessageContaining("crash");
        appendRecords(topic, "{'op':'increment','tag':'late_overflow','user_id':11,'value':8e11}");
        Path deadLetters = directory.resolve("dead-letters.jsonl");

        new Ingest(topic)
                .withDeadLetters(deadLetters)
                .withSender(interceptUpdates((changes, updates) -> {
                    lateRequest.getAndSet(() -> {}).run();
                    return client.changeStreamsAsync(changes, updates);
                }))
                .runToEnd();

        assertThat(Files.readAllLines(deadLetters))
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"offset\":0"),
                        line -> assertThat(line).contains("\"offset\":1"));
    }
}
