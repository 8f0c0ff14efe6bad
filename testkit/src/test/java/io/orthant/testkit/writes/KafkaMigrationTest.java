package io.orthant.testkit.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.ClusterResponse;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.Update;
import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.kafka.StreamSender;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Groups of earlier releases continue without a gap or a repetition. The cursor and the commits are what the consumers of those releases
 * wrote for four records, when they failed during their second request.
 */
class KafkaMigrationTest extends KafkaTestBase {
    private static final long FIRST_TIMESTAMP = 1_790_000_000_000L;
    private static final long CURSOR_SEQUENCE = 3;

    private static final String CURSOR = """
            {"first_offset":0,"offset":2,"leader_epoch":0,"partition_count":1,\
            "claim":{"last_offset":3,"checksum":-3804087071943767421,"wall_clock_millis":NOW},\
            "last_record":{"offset":1,"timestamp":1790000000001,"value_checksum":1998912873},\
            "read_span":{"start_offset":0,"max_timestamp":1790000000003},"ordered_partition_count":0,\
            "recovery":{"epoch":0,"loss_generation":0}}""";

    private static final String COMMIT_OF_0_1_0 = "orthant-cluster=CLUSTER";
    private static final String COMMIT_OF_0_2_0 = "orthant-cluster=CLUSTER topic=TOPIC requests=3";
    private static final String COMMIT_OF_0_3_0 = "orthant-cluster=CLUSTER topic=TOPIC tag-prefix= group=GROUP cursor=3"
            + " acknowledged=2 recovery-epoch=0 loss-generation=0 requests=3";

    /** The checksums of the cursor cover this name. */
    private static final String TAG = "golden";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimedRequestAppliesOnlyWhereItIsMissing(boolean wasApplied) throws Exception {
        String topic = createGroup("claimed_" + wasApplied, CURSOR, COMMIT_OF_0_3_0);
        if (wasApplied) {
            applyRequestAndRemoveUsers(topic, 3);
        }

        ingestToEnd(topic);

        assertThat(listUsers(TAG)).isEqualTo(wasApplied ? new long[] {4} : new long[] {2, 3, 4});
        assertThat(readPosition(topic).offset()).as("the cursor is deleted").isEqualTo(5);
    }

    @Test
    void cursorSufficesAfterTheCommitHasExpired() throws Exception {
        ingestToEnd(createGroup("cursor_only", CURSOR, null));

        assertThat(listUsers(TAG)).containsExactly(2, 3, 4);
    }

    @Test
    void claimThatTheCommitHasPassedNeedsNoRecords() throws Exception {
        String topic = createGroup("passed_claim", CURSOR, COMMIT_OF_0_3_0.replace("acknowledged=2", "acknowledged=4"));
        broker.deleteRecordsBefore(topic, 4);

        ingestToEnd(topic);

        assertThat(listUsers(TAG)).containsExactly(4);
    }

    @Test
    void resetToTheOwnCommitIsNotTakenForASkip() throws Exception {
        String topic = createGroup("reset_past_claim", CURSOR, null);
        for (long offset : new long[] {4, 0}) {
            setCommit(topic, new OffsetAndMetadata(offset));
            ingestToEnd(topic);
        }

        assertThat(listUsers(TAG)).containsExactly(2, 3, 4);
    }

    @Test
    void continuesTheUnfinishedRequestsOfRelease020() throws Exception {
        String topic = createGroup("release_0_2_0", null, COMMIT_OF_0_2_0.replace("=3", "=2,3"));
        applyRequestAndRemoveUsers(topic, 3);

        ingestToEnd(topic);

        assertThat(listUsers(TAG)).containsExactly(4);
    }

    @Test
    void continuesAtTheCommitOfRelease010() throws Exception {
        ingestToEnd(createGroup("release_0_1_0", null, COMMIT_OF_0_1_0));

        assertThat(listUsers(TAG)).containsExactly(2, 3, 4);
    }

    @ParameterizedTest
    @EnumSource(names = {"SEEK", "DELETE"})
    void interruptedMigrationIsRepeatedWithoutAnEffect(StreamChange.Op failingOp) throws Exception {
        String topic = createGroup("interrupted_" + failingOp, CURSOR, COMMIT_OF_0_3_0);
        StreamSender sender = (changes, updates) ->
                changes.getFirst().op() == failingOp ? createCrash() : client.changeStreamsAsync(changes, updates);
        assertThatThrownBy(() -> ingestToEnd(topic, sender)).hasMessageContaining("crash");
        client.update(List.of(Update.remove(TAG, 2)));

        ingestToEnd(topic);

        assertThat(listUsers(TAG)).containsExactly(3, 4);
        assertThat(readPosition(topic).offset()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    replaced  | "checksum":-38     | "checksum":1          | log was truncated
                    shortened | "last_offset":3    | "last_offset":9       | updates may be missing
                    restored  | checksum":1998     | checksum":1           | no longer holds
                    aged      | NOW                | 1                     | over 29 days ago
                    moved     | CLUSTER            | other                 | another Orthant cluster
                    scoped    | tag-prefix=        | tag-prefix=team+a%3A  | tag prefix "team a:"
                    reverted  | cursor=3           | cursor=4              | earlier state
                    migrated  | orthant-cluster    | later-field           | before the group's migration
                    """)
    void groupThatCannotContinueStopsUntilASeek(String name, String original, String replacement, String message)
            throws Exception {
        String topic = createGroup(
                "old_" + name, CURSOR.replace(original, replacement), COMMIT_OF_0_3_0.replace(original, replacement));

        assertThatThrownBy(() -> ingestToEnd(topic)).hasMessageContaining(message);
        assertThat(listUsers(TAG)).isEmpty();

        seekGroup(topic, new Target.GroupOffset());
        ingestToEnd(topic);
        assertThat(listUsers(TAG)).containsExactly(2, 3, 4);
    }

    @Test
    void commitBeforeAppliedRecordsOrAResetBeyondTheCursorIsRefused() throws Exception {
        String rewound = createGroup("rewound", null, COMMIT_OF_0_2_0);
        applyRequestAndRemoveUsers(rewound, 4);
        String forwarded = createGroup("forwarded", CURSOR, null);
        setCommit(forwarded, new OffsetAndMetadata(5));

        assertThatThrownBy(() -> ingestToEnd(rewound)).hasMessageContaining("has applied offsets beyond 3");
        assertThatThrownBy(() -> ingestToEnd(forwarded)).hasMessageContaining("reset from 4 to 5");
        assertThat(listUsers(TAG)).isEmpty();
    }

    /** Creates a topic of five records, and empties the tag, so that a record that applies again shows. */
    private static String createGroup(String topic, String cursor, String commitMetadata) throws Exception {
        broker.createTopic(new NewTopic(topic, 1, (short) 1).configs(Map.of("retention.ms", "-1")));
        for (int userId = 0; userId < 5; userId++) {
            String value = "{\"op\":\"add\",\"tag\":\"" + TAG + "\",\"user_id\":" + userId + "}";
            broker.produceRecord(new ProducerRecord<>(topic, 0, FIRST_TIMESTAMP + userId, null, value.getBytes(UTF_8)));
        }
        broker.flushRecords();
        client.update(List.of(Update.add(TAG, 0), Update.remove(TAG, 0, 1, 2, 3, 4)));
        if (cursor != null) {
            // A node presents a cursor in this form; see StreamPositionsTest.
            String value = cursor.replace("NOW", Long.toString(System.currentTimeMillis()));
            changeStream(StreamChange.ofSeek(getProducerId(topic), new StreamPosition(CURSOR_SEQUENCE, 0, value)));
        }
        if (commitMetadata != null) {
            String metadata = commitMetadata
                    .replace(
                            "CLUSTER",
                            client.get("/v1/cluster", ClusterResponse.class).clusterId())
                    .replace("GROUP", topic)
                    .replace("TOPIC", getTopicId(topic));
            setCommit(topic, new OffsetAndMetadata(2, metadata));
        }
        return topic;
    }

    private static void applyRequestAndRemoveUsers(String topic, long lastOffset) throws Exception {
        client.updateAsync(List.of(Update.add(TAG, 2, 3)), getProducerId(topic), lastOffset)
                .join();
        client.update(List.of(Update.remove(TAG, 2, 3)));
    }

    private static String getProducerId(String topic) throws Exception {
        return getStream(topic) + "/long-lived";
    }
}
