package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.kafka.StreamSender;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only {@code orthant ingest seek} moves a group; Kafka's commits do not. */
class KafkaSeekTest extends KafkaTestBase {

    @Test
    void resetsOfTheCommitMoveNothing() throws Exception {
        String topic = "reset_commit";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        ingestToEnd(topic);
        client.update(List.of(Update.remove(topic, 0)));
        broker.produceAdds(topic, 2, 4);

        for (long offset : new long[] {4, 4, 0}) {
            setCommit(topic, new OffsetAndMetadata(offset));
            ingestToEnd(topic);
        }

        assertThat(listUsers(topic)).containsExactly(1, 2, 3);
        assertThat(broker.sumCommittedOffsets(topic)).isEqualTo(4);
    }

    @Test
    void commandMovesAGroupForwardAndBackAndDeletesIt() throws Exception {
        String topic = "sought";
        broker.createTopic(topic, 1);
        for (int userId = 0; userId < 4; userId++) {
            broker.produceValue(
                    topic,
                    0,
                    "{\"op\":\"add\",\"tag\":\"sought\",\"user_id\":" + userId + "}",
                    Duration.ofHours(4 - userId));
        }
        broker.flushRecords();
        setCommit(topic, new OffsetAndMetadata(3));
        assertThatThrownBy(() -> ingestToEnd(topic)).hasMessageContaining("--to-group-offsets");

        assertThat(seekGroup(topic, new Target.GroupOffset())).containsValue(3L);
        ingestToEnd(topic);
        assertThat(listUsers(topic)).containsExactly(3);

        String time = Instant.now().minus(Duration.ofMinutes(210)).toString();
        assertThat(broker.startSeek(topic, cluster, "--topic", topic, "--to-datetime", time)
                        .waitFor())
                .as(broker.readLog())
                .isZero();
        assertThat(broker.readLog()).contains("sought-0 continues at offset 1.");
        ingestToEnd(topic);
        assertThat(listUsers(topic)).containsExactly(1, 2, 3);

        changeStream(StreamChange.ofSeek("kafka/sought/other-group/topic/0", new StreamPosition(1, 0, "")));
        assertThat(broker.startSeek(topic, cluster, "--delete").waitFor())
                .as(broker.readLog())
                .isZero();
        assertThat(readSegments("kafka/sought/"))
                .map(StreamSegment::stream)
                .containsExactly("kafka/sought/other-group/topic/0");
        assertThatThrownBy(() -> ingestToEnd(topic)).hasMessageContaining("orthant ingest seek");
    }

    @Test
    void seekOfOnePartitionLeavesTheOthers() throws Exception {
        String topic = "one_partition";
        broker.createTopic(topic, 2);
        broker.produceUpdate(topic, 1, "add", topic, 1);
        broker.produceAdds(topic, 0, 1);
        ingestToEnd(topic);
        client.dropTag(topic);

        seekGroup(topic, new Target.Offset(0), 1);
        ingestToEnd(topic);

        assertThat(listUsers(topic)).containsExactly(1);
    }

    @Test
    void seekRefusesARunningGroupAndAPositionOutsideTheLog() throws Exception {
        String topic = "refused_seek";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        try (RunningIngest _ = new Ingest(topic).startThread(false)) {
            broker.awaitCommittedOffsets(topic, 2);
            assertThatThrownBy(() -> seekGroup(topic, new Target.Earliest())).hasMessageContaining("running consumers");
        }
        broker.deleteRecordsBefore(topic, 1);

        assertThatThrownBy(() -> seekGroup(topic, new Target.Offset(3))).hasMessageContaining("ends at 2");
        assertThatThrownBy(() -> seekGroup(topic, new Target.Earliest(), 1)).hasMessageContaining("partitions 0 to 0");
        assertThatThrownBy(() -> seekGroup(topic, new Target.Time(Instant.EPOCH)))
                .hasMessageContaining("has deleted the records");
        assertThat(readPosition(topic).offset()).isEqualTo(2);
    }

    /** The sender hides the second range's last seek, as its rollback or an interruption would. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "2, true"})
    void rangeWithoutTheLastSeekStopsTheConsumerUnlessThatWasTheFirst(int seekCount, boolean hasEarlierEpoch)
            throws Exception {
        String topic = "partial_seek_" + seekCount + hasEarlierEpoch;
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, SPLIT_ID, SPLIT_ID + 2);
        for (int index = 0; index < seekCount; index++) {
            seekGroup(topic, new Target.Offset(1));
        }
        List<StreamSegment> segments =
                new ArrayList<>(List.of(new StreamSegment(getStream(topic), 0, (long) SPLIT_ID, readPosition(topic))));
        if (hasEarlierEpoch) {
            segments.add(new StreamSegment(
                    getStream(topic),
                    SPLIT_ID,
                    null,
                    new StreamPosition(1, 1, readPosition(topic).metadata())));
        }
        restorePosition(topic, StreamPosition.ABSENT);
        StreamSender sender = (changes, updates) -> changes.getFirst().op() == StreamChange.Op.READ
                ? CompletableFuture.completedFuture(new StreamsResponse(segments, null))
                : client.changeStreamsAsync(changes, updates);

        if (seekCount == 1) {
            ingestToEnd(topic, sender);
            assertThat(listUsers(topic)).containsExactly(SPLIT_ID + 1);
        } else {
            assertThatThrownBy(() -> ingestToEnd(topic, sender))
                    .hasMessageContaining("only some ranges have the last seek");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            put    | true  | 'op':'put','tag':'TAG:a','value':100,'user_id':41
            remove | true  | 'op':'remove','tag':'TAG:a','user_id':'41'
            delete | true  | 'op':'delete','user_id':41,'ts':1
            assign | true  | 'op':'assign','prefix':'TAG:','tag':'TAG:b','user_id':41
            add    | false | 'op':'add','tag':'TAG:a','user_id':41
            other  | false | 'op':'put','tag':'TAG:a','value':100,'user_id':42
            """)
    void seekBackIsRefusedIfItWouldUndoAnIncrement(String name, boolean isRefused, String fields) throws Exception {
        String topic = "undone_" + name;
        produceRecords(
                topic,
                "{" + fields.replace("TAG", topic) + "}",
                "{'op':'increment','tag':'" + topic + ":a','user_id':41,'value':5}");
        new Ingest(topic).withIgnoredFields("ts").runToEnd();

        if (isRefused) {
            assertThatThrownBy(() -> seekGroup(topic, new Target.Earliest()))
                    .hasMessageContainingAll(
                            "would undo the applied increment", "seek to offset 1", "--repeat-increments");
            assertThat(readPosition(topic).offset()).isEqualTo(2);
        }
        long offset = isRefused ? 1 : 0;
        assertThat(seekGroup(topic, new Target.Offset(offset))).containsValue(offset);
    }

    /** Deleting the position has the effect of a token with another prefix. */
    @Test
    void seekToTheCommitNeedsAFinalOneIfIncrementsFollow() throws Exception {
        String topic = "final_commit";
        String increment = "{'op':'increment','tag':'final_commit','user_id':43,'value':1}";
        produceRecords(topic, increment);
        ingestToEnd(topic);
        appendRecords(topic, increment);
        restorePosition(topic, StreamPosition.ABSENT);

        assertThatThrownBy(() -> seekGroup(topic, new Target.Earliest()))
                .hasMessageContaining("offset 0 of final_commit-0 is an increment");
        assertThat(seekGroup(topic, new Target.GroupOffset())).containsValue(1L);

        assertThatThrownBy(() -> ingestToEnd(
                        topic,
                        interceptUpdates((changes, updates) ->
                                client.changeStreamsAsync(changes, updates).thenCompose(_ -> createCrash()))))
                .hasMessageContaining("crash");
        assertThatThrownBy(() -> seekGroup(topic, new Target.Earliest()))
                .hasMessageContaining("only some ranges have passed it");
        restorePosition(topic, StreamPosition.ABSENT);
        assertThatThrownBy(() -> seekGroup(topic, new Target.GroupOffset()))
                .hasMessageContainingAll(
                        "offset 1 of final_commit-0 is an increment", "--stop-at-end", "--repeat-increments");
    }

    @Test
    void commitWithinAReplayIsNotFinal() throws Exception {
        String topic = "stopped_replay";
        produceRecords(
                topic,
                "{'op':'add','tag':'stopped_replay:a','user_id':44}",
                "{'op':'increment','tag':'stopped_replay','user_id':44,'value':1}");
        ingestToEnd(topic);
        seekGroup(topic, new Target.Earliest());
        assertThatThrownBy(() -> ingestToEnd(topic)).hasMessageContaining("may be applied already");
        restorePosition(topic, StreamPosition.ABSENT);

        assertThatThrownBy(() -> seekGroup(topic, new Target.GroupOffset()))
                .hasMessageContaining("offset 1 of stopped_replay-0 is an increment");
    }

    @Test
    void seekToAFutureTimeIsRefused() throws Exception {
        String topic = "future_time";
        broker.createTopic(topic, 1);

        assertThatThrownBy(() -> seekGroup(topic, new Target.Time(Instant.now().plus(Duration.ofDays(1)))))
                .hasMessageContaining("is in the future");
    }

    @Test
    void consumerWithOtherStreamsThanTheSeekDoesNotStartAtZero() throws Exception {
        String topic = "seek_of_other_token";
        broker.createTopic(topic, 1);
        broker.produceAdds(topic, 0, 2);
        seekGroup(topic, new Target.Offset(1));
        restorePosition(topic, StreamPosition.ABSENT);

        assertThatThrownBy(() -> ingestToEnd(topic)).hasMessageContaining("has no position");
    }

    @Test
    void offsetThatWasCopiedFromAnotherKafkaClusterIsRefused() throws Exception {
        broker.createTopic("mirrored", 1);
        broker.produceAdds("mirrored", 0, 2);
        setCommit("mirrored", new OffsetAndMetadata(1, "orthant-cluster=first topic=source kafka-cluster=source"));

        assertThatThrownBy(() -> ingestToEnd("mirrored")).hasMessageContaining("belongs to another cluster");
    }
}
