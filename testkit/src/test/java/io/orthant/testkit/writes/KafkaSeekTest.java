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

    @Test
    void offsetThatWasCopiedFromAnotherKafkaClusterIsRefused() throws Exception {
        broker.createTopic("mirrored", 1);
        broker.produceAdds("mirrored", 0, 2);
        setCommit("mirrored", new OffsetAndMetadata(1, "orthant-cluster=first topic=source kafka-cluster=source"));

        assertThatThrownBy(() -> ingestToEnd("mirrored")).hasMessageContaining("belongs to another cluster");
    }
}
