package io.orthant.server.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.TagImage;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagRecord;
import io.orthant.server.replica.tags.TagStep;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deleted data that no segment file holds must leave the log within an hour too. */
class ErasureTest extends ReplicaHostFixture {
    private static final String SECRET = "personal-data-of-one-user";

    /** The log files are then large enough to end by age, not by size. */
    @Override
    long getHeapBytes() {
        return 64 << 20;
    }

    @BeforeEach
    void reduceToOneNode() {
        changeMembers(0, "n1");
        List.of("n2", "n3", "n4").forEach(this::stopNode);
    }

    @Test
    void deletedUnknownIdLeavesTheLogDespiteRestarts() {
        IdSet ids = IdSet.ofStrings(List.of(StringId.parse(SECRET, IdHash.SHA_256)));
        applyOperation(new Operation.Update(new UpdateBatch.Builder()
                .append(Kind.DELETE_USERS, UpdateBatch.NO_TAG, ids)
                .build()
                .getBytes()));
        assertThat(listFilesContainingSecret()).isNotEmpty();

        for (int minute = 0; minute < 60; minute += 10) {
            restartNode("n1");
            simulation.runFor(Duration.ofMinutes(10));
        }

        assertThat(listFilesContainingSecret()).as("files after an hour").isEmpty();
    }

    @Test
    void droppedTagLeavesTheSegmentFilesAfterTheCorrectionOfAClock() {
        long dayMillis = Duration.ofDays(1).toMillis();
        machines.get("n1").shiftWallClock(dayMillis);
        UpdateBatch.Builder batch = new UpdateBatch.Builder().append(Kind.ADD, SECRET, IdSet.of(1));
        IntStream.range(0, 5000).forEach(index -> batch.append(Kind.ADD, "other:" + index, IdSet.of(index)));
        applyOperation(new Operation.Update(batch.build().getBytes()));
        simulation.runFor(Duration.ofMinutes(40));
        assertThat(listFilesContainingSecret()).anyMatch(name -> name.startsWith("segment-"));
        machines.get("n1").shiftWallClock(-dayMillis);

        dropTags(1, TagSet.ofPrefix("personal-"));
        for (int minute = 0; minute < 60; minute++) {
            addUser(0, minute);
            simulation.runFor(Duration.ofMinutes(1));
        }

        assertThat(listFilesContainingSecret()).as("files after an hour").isEmpty();
    }

    /** The first drop is pending when the second arrives, which therefore waits longest. */
    @ParameterizedTest
    @ValueSource(ints = {15, 60})
    void nameOfADroppedTagLeavesTheLog(int restartPeriodMinutes) {
        dropTags(1, TagSet.ofPrefix(SECRET + "-1"));
        simulation.runFor(Duration.ofSeconds(70));
        dropTags(3, TagSet.ofName(SECRET));

        for (int minute = 0; minute < 60; minute += restartPeriodMinutes) {
            restartNode("n1");
            simulation.runFor(Duration.ofMinutes(restartPeriodMinutes));
        }

        assertThat(listFilesContainingSecret()).as("files after an hour").isEmpty();
    }

    @Test
    void recordOfADropStaysForTenMinutesAfterItsCompletion() {
        applyOperation(new Operation.ChangeTags(new TagStep.Stage(1, new TagOperation.Drop(TagSet.ofName(SECRET)))));
        applyOperation(new Operation.ChangeTags(new TagStep.Resolve(1, true, 0)));
        simulation.runFor(Duration.ofMinutes(15));
        applyOperation(new Operation.ChangeTags(new TagStep.Resolve(2, false, 1)));
        LocalReplica replica = hosts.get("n1").findReplica(0);

        simulation.runFor(Duration.ofMinutes(10));
        TagImage before = new TagImage(replica.getView().tagVersions(), TagOperationRegistry.EMPTY);
        simulation.runFor(Duration.ofMinutes(3));
        TagImage after = new TagImage(replica.getView().tagVersions(), TagOperationRegistry.EMPTY);

        assertThat(before.versions().getOperationId(SECRET)).isOne();
        assertThat(after.versions().isEmpty()).isTrue();
        assertThat(after.versions().forgottenId()).isOne();
        assertThat(after.computeDigest()).isEqualTo(before.computeDigest());
    }

    @Test
    @ExpectedToFail(reason = "records expire in the order of their operations", message = "files after an hour.*wal-")
    void nameOfADroppedTagLeavesTheLogWhileAnEarlierReplaceIsOpen() {
        applyOperation(new Operation.ChangeTags(new TagStep.Stage(1, new TagOperation.Replace(TagSet.ofName("open")))));
        applyOperation(new Operation.ChangeTags(new TagStep.Stage(2, new TagOperation.Drop(TagSet.ofName(SECRET)))));
        applyOperation(new Operation.ChangeTags(new TagStep.Resolve(2, true, 0)));
        applyOperation(new Operation.ChangeTags(new TagStep.Resolve(3, false, 0)));

        simulation.runFor(Duration.ofHours(1));

        assertThat(listFilesContainingSecret()).as("files after an hour").isEmpty();
    }

    @Test
    void nameOfADroppedTagLeavesTheLogOfARangeWithoutALeader() {
        startNode("n2");
        changeMembers(0, "n1", "n2");
        dropTags(1, TagSet.ofName(SECRET));
        stopNode("n2");

        simulation.runFor(Duration.ofHours(1));

        assertThat(listFilesContainingSecret()).as("files after an hour").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 60})
    void replicaThatExpiredARecordWithoutALeaderRejoinsWithTheSameDigest(int restartPeriodMinutes) {
        startNode("n2");
        changeMembers(0, "n1", "n2");
        dropTags(1, TagSet.ofName(SECRET));
        applyOperation(new Operation.ChangeTags(new TagStep.Stage(3, new TagOperation.Drop(TagSet.ofName("open")))));
        applyOperation(new Operation.ChangeTags(new TagStep.Resolve(3, true, 1)));
        simulation.runFor(Duration.ofSeconds(1));
        stopNode("n2");

        for (int minute = 0; minute < 60; minute += restartPeriodMinutes) {
            restartNode("n1");
            simulation.runFor(Duration.ofMinutes(restartPeriodMinutes));
        }
        assertThat(listFilesContainingSecret()).as("files after an hour").isEmpty();
        startNode("n2");
        assertThat(addUser(0, 1)).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(1));

        TagImage expired = createTagImage("n1");
        TagImage retained = createTagImage("n2");
        assertThat(expired.versions().forgottenId()).isOne();
        assertThat(expired.versions().records())
                .contains(new TagRecord("open", null, 3))
                .extracting(TagRecord::fromName)
                .doesNotContain(SECRET);
        assertThat(retained.versions().records())
                .extracting(TagRecord::fromName)
                .containsExactlyInAnyOrder("open", SECRET);
        assertThat(expired.computeDigest()).isEqualTo(retained.computeDigest());
    }

    /** A replace can end after a later drop, so a rolled-back disk can have the drop and lack the replace. */
    @Test
    void expiryWithoutALeaderKeepsTheEvidenceOfEarlierOperations() {
        startNode("n2");
        changeMembers(0, "n1", "n2");
        dropTags(1, TagSet.ofPrefix(SECRET + "-1"));
        dropTags(3, TagSet.ofName(SECRET));
        stopNode("n2");

        simulation.runFor(Duration.ofMinutes(3));
        restartNode("n1");
        simulation.waitUntil(() -> hosts.get("n1").findReplica(0) != null, TIMEOUT);

        assertThat(createTagImage("n1").versions().forgottenId()).isEqualTo(3);
        assertThat(createTagImage("n1").versions().records())
                .extracting(TagRecord::operationId)
                .containsExactly(1L, 3L);
    }

    private TagImage createTagImage(String nodeId) {
        LocalReplica replica = hosts.get(nodeId).findReplica(0);
        return new TagImage(replica.getView().tagVersions(), TagOperationRegistry.EMPTY);
    }

    private void dropTags(long operationId, TagSet targets) {
        applyOperation(new Operation.ChangeTags(new TagStep.Stage(operationId, new TagOperation.Drop(targets))));
        applyOperation(new Operation.ChangeTags(new TagStep.Resolve(operationId, true, operationId - 1)));
        applyOperation(new Operation.ChangeTags(new TagStep.Resolve(operationId + 1, false, operationId)));
    }

    private void applyOperation(Operation operation) {
        assertThat(propose(0, new Write(IdInterval.ALL, "producer", ++sequence, operation)))
                .isEqualTo(Outcome.DONE);
    }

    /** An image holds tag names in Base64, at any of three alignments. */
    private List<String> listFilesContainingSecret() {
        List<String> encodings = IntStream.range(0, 3)
                .mapToObj(offset -> SECRET.substring(offset, offset + 21).getBytes(ISO_8859_1))
                .map(Base64.getEncoder()::encodeToString)
                .toList();
        return listFiles("n1", "").stream()
                .filter(name -> {
                    String content = new String(getDisk("n1").getContent(name), ISO_8859_1);
                    return content.contains(SECRET) || encodings.stream().anyMatch(content::contains);
                })
                .toList();
    }
}
