package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.server.replica.protocol.ReplicaMessages.LimitReport;
import io.orthant.server.replica.protocol.ReplicaMessages.StateDigestReport;
import io.orthant.server.replica.range.DiskLevel;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The names have 250 bytes, so the followers' limit of 12.3 MiB is about 40,000 tags. The leader's is twice that. */
class TagLimitTest extends AdmissionFixture {
    @Override
    long getHeapBytes(String nodeId) {
        return nodeId.equals("n1") ? 148 << 20 : 74 << 20;
    }

    @Test
    void refusesNewTagsAtTheLimitOfAFollowerUntilSomeAreDropped() {
        int tagCount = 0;
        for (int step : new int[] {8_000, 1_000, 100, 1}) {
            while (tagCount < 50_000 && addTags("full:", tagCount, step) == Outcome.DONE) {
                tagCount += step;
            }
        }
        assertThat(tagCount).isBetween(39_000, 41_000);
        assertThat(addTags("other:", 0, 1)).hasToString("TAG_LIMIT");
        assertThat(stageOperation(1, TagOperation.Save.parse(toName("other:", 1), "ALL")))
                .hasToString("TAG_LIMIT");

        // A split copies no name, and neither it nor the limit stops a write that creates no tag.
        split(1);
        assertThat(addTags("full:", 0, 1_000)).isEqualTo(Outcome.DONE);
        assertThat(proposeOnce(createUpdate(Kind.REMOVE, "other:", 0, 10))).isEqualTo(Outcome.DONE);
        UpdateBatch deletion = new UpdateBatch.Builder()
                .append(Kind.DELETE_USERS, UpdateBatch.NO_TAG, IdSet.of(1))
                .build();
        assertThat(proposeOnce(new Operation.Update(deletion.getBytes()))).isEqualTo(Outcome.DONE);

        for (long rangeId = 0; rangeId < 2; rangeId++) {
            Operation stage =
                    new Operation.ChangeTags(new TagStep.Stage(2, new TagOperation.Drop(TagSet.ofPrefix("full:1"))));
            Operation resolve = new Operation.ChangeTags(new TagStep.Resolve(2, true, 0));
            assertThat(awaitOutcome(startOperation("n1", rangeId, stage))).isEqualTo(Outcome.DONE);
            assertThat(awaitOutcome(startOperation("n1", rangeId, resolve))).isEqualTo(Outcome.DONE);
        }
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(addTags("other:", 0, 10_000)).isEqualTo(Outcome.DONE);
    }

    @Test
    void chargesRemovalsFromAbsentTargetsOfAnOpenReplace() {
        assertThat(addTags("city:old", 0, 5_000)).isEqualTo(Outcome.DONE);
        assertThat(stageOperation(1, new TagOperation.Replace(TagSet.ofPrefix("city:"))))
                .isEqualTo(Outcome.DONE);

        int maskCount = 0;
        for (int step : new int[] {8_000, 1_000, 100}) {
            while (maskCount < 45_000 && removeUser("city:absent", maskCount, step) == Outcome.DONE) {
                maskCount += step;
            }
        }

        assertThat(maskCount).isBetween(33_000, 35_000);
        assertThat(removeUser("city:absent", maskCount, 1_000)).isEqualTo(Outcome.TAG_LIMIT);
        assertThat(removeUser("city:absent", 0, 1_000)).isEqualTo(Outcome.DONE);
        assertThat(removeUser("city:old", 0, 1_000)).isEqualTo(Outcome.DONE);
        assertThat(removeUser("other:", 0, 1_000)).isEqualTo(Outcome.DONE);

        assertThat(proposeOnce(new Operation.ChangeTags(new TagStep.Resolve(1, true, 0))))
                .isEqualTo(Outcome.DONE);
        assertThat(removeUser("city:absent", maskCount, 1_000)).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(addTags("after:", 0, 10_000)).isEqualTo(Outcome.DONE);
    }

    @Test
    void chargesRemovalsFromExistingTargetsOfAnOpenReplaceAgainstTheRecoveryLimit() {
        assertThat(addTags("zone:", 0, 1_000)).isEqualTo(Outcome.DONE);
        assertThat(stageOperation(1, new TagOperation.Replace(TagSet.ofPrefix("zone:"))))
                .isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(1));

        // Space for about 230 masks, and for no new tag.
        LimitReport report = new LimitReport(DiskLevel.AMPLE, 0, 0, 75_000, 1, null, false);
        processes.get("n3").getTransport().send("n1", Transport.Lane.INTERACTIVE, report);

        assertThat(removeUser("zone:", 0, 1_000)).isEqualTo(Outcome.TAG_LIMIT);
        assertThat(removeUser("zone:", 0, 200)).isEqualTo(Outcome.DONE);
    }

    @Test
    void prefixReplaceKeepsAFollowerWithinItsLimit() {
        for (int firstIndex = 0; firstIndex < 24_000; firstIndex += 8_000) {
            assertThat(addTags("city:", firstIndex, 8_000)).isEqualTo(Outcome.DONE);
        }

        // A refusal of any step is correct too.
        stageOperation(1, new TagOperation.Replace(TagSet.ofPrefix("city:")));
        for (int firstIndex = 0; firstIndex < 24_000; firstIndex += 8_000) {
            simulation.runFor(Duration.ofMillis(300));
            byte[] batch = createUpdate(Kind.ADD, "city:", firstIndex, 8_000).findBatch();
            proposeOnce(new Operation.ChangeTags(new TagStep.StageMembers(1, batch)));
        }
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(processes
                        .get("n3")
                        .getEnvironment()
                        .nativeHeap()
                        .getTagDictionary()
                        .getReferencedBytes())
                .as("bytes of tag names on n3")
                .isLessThanOrEqualTo((74 << 20) / 6);
    }

    @Test
    void refusesOneRequestThatAloneExceedsTheLimit() {
        addUsers(0, 1);

        assertThat(addTags("huge:", 0, 90_000)).hasToString("TAG_LIMIT");

        assertThat(ReplicaData.getData(hosts.get("n1").findReplica(0)).hasTagWithPrefix("huge:"))
                .isFalse();
    }

    /** Background work that held the ranges' versions would make each update copy what it edits. */
    @Test
    void noRecurringWorkMakesUpdatesCopyNearTheLimit() {
        assertThat(addTags("t:", 0, 16_000)).isEqualTo(Outcome.DONE);
        assertThat(addTags("t:", 16_000, 16_000)).isEqualTo(Outcome.DONE);
        split(1);
        simulation.runFor(Duration.ofSeconds(30));

        // Each fork of a version has its own row dictionary.
        Set<RowDictionary> rowDictionaries = new HashSet<>();
        Set<Record> digestReports = new HashSet<>();
        simulation.getNetwork().setRewriter((senderNodeId, _, message) -> {
            if (senderNodeId.equals("n3") && message instanceof StateDigestReport report && report.rangeId() == 0) {
                digestReports.add(report);
            }
            return message;
        });
        long earlierCheckpointCount = countCheckpoints("n3");

        for (int step = 1; step <= 3_000; step++) {
            startOperation("n1", 0, createUpdate(Kind.ADD, "new:", step, 1));
            simulation.runFor(Duration.ofMillis(step % 200 == 0 ? 100 : 1));
            if (step == 1 || step % 200 == 0) {
                rowDictionaries.add(
                        ReplicaData.getData(hosts.get("n3").findReplica(0)).getDictionary());
            }
        }
        simulation.runFor(Duration.ofMillis(500));

        assertThat(ReplicaData.getData(hosts.get("n3").findReplica(0)).listKeys("new:"))
                .hasSize(3_000);
        // Only a checkpoint, or the comparison of digests that starts once a minute, may cause a fork.
        long checkpointCount = countCheckpoints("n3") - earlierCheckpointCount;
        assertThat(checkpointCount).isLessThanOrEqualTo(1);
        assertThat(digestReports).hasSizeLessThanOrEqualTo(1);
        assertThat(rowDictionaries.size() - 1L).isLessThanOrEqualTo(checkpointCount + digestReports.size());
    }

    private long countCheckpoints(String nodeId) {
        return processes.get(nodeId).getEnvironment().metrics().find("orthant.checkpoint").timers().stream()
                .mapToLong(Timer::count)
                .sum();
    }

    @Test
    void restoreLoadsTagsUpToAQuarterOfTheHeap() {
        assertThat(proposeOnce(new Operation.Restore(1, new RestoreStep.Claim())))
                .isEqualTo(Outcome.DONE);
        assertThat(proposeOnce(new Operation.Restore(1, new RestoreStep.Close(7))))
                .isEqualTo(Outcome.DONE);

        int tagCount = 0;
        while (tagCount < 150_000 && loadTags(tagCount, 9_000) == Outcome.DONE) {
            tagCount += 9_000;
        }

        assertThat(tagCount).isEqualTo(54_000);
    }

    @Test
    void concurrentLeadersKeepAFollowerWithinItsLimit() {
        splitLeaders();
        // Above half of its limit, n3 reports its free space to both leaders.
        assertThat(addTags("base:", 0, 16_000)).isEqualTo(Outcome.DONE);
        assertThat(addTags("base:", 16_000, 8_000)).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(5));

        CompletableFuture<Outcome> left = startOperation("n1", 0, createUpdate(Kind.ADD, "left:", 0, 12_000));
        CompletableFuture<Outcome> right =
                startOperation("n2", 1, createUpdate(Kind.ADD, "right:", 0, 12_000, CHUNK_SIZE));
        awaitOutcome(left);
        awaitOutcome(right);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(hosts.get("n3").getReplicas().stream()
                        .flatMap(replica -> ReplicaData.getData(replica).listTags("", null, Integer.MAX_VALUE).stream())
                        .count())
                .as("tags on n3")
                .isLessThan(41_000);
    }

    @Test
    void oneOfTwoConcurrentWritesThatEachFitSucceeds() {
        splitLeaders();
        assertThat(addTags("base:", 0, 16_000)).isEqualTo(Outcome.DONE);
        assertThat(addTags("base:", 16_000, 8_000)).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(retryOnBothLeaders("left:", "right:", 12_000)).containsExactly(Outcome.DONE, Outcome.TAG_LIMIT);
    }

    @Test
    void concurrentLeadersKeepAnEmptyNodeWithinItsLimit() {
        splitLeaders();
        simulation.runFor(Duration.ofSeconds(1));

        // n2 exceeds its share of its own heap, and n1 must then wait although its own share suffices.
        CompletableFuture<Outcome> right =
                startOperation("n2", 1, createUpdate(Kind.ADD, "right:", 0, 30_000, CHUNK_SIZE));
        assertThat(awaitOutcome(right)).isEqualTo(Outcome.BUSY);
        simulation.runFor(Duration.ofMillis(150));

        assertThat(retryOnBothLeaders("left:", "right:", 30_000))
                .containsExactlyInAnyOrder(Outcome.DONE, Outcome.TAG_LIMIT);
    }

    @Test
    void leadersThatShareOnlyFollowersKeepThemWithinTheirLimit() {
        splitLeaders();
        changeMembers(1, "n2", "n3", "n4");
        changeMembers(0, "n1", "n3", "n4");
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(retryOnBothLeaders("left:", "right:", 30_000))
                .containsExactlyInAnyOrder(Outcome.DONE, Outcome.TAG_LIMIT);
    }

    private void splitLeaders() {
        split(1);
        addUsers(1, 1);
        simulation.runFor(Duration.ofSeconds(1));
        hosts.get("n1").findReplica(1).transferLeadership("n2");
        simulation.waitUntil(() -> hosts.get("n2").findReplica(1).isLeader(), TIMEOUT);
    }

    /** Sends a write to n1 and one to n2 at the same moment, and repeats each for up to 3 s while it is refused as busy. */
    private List<Outcome> retryOnBothLeaders(String leftPrefix, String rightPrefix, int tagCount) {
        Operation leftUpdate = createUpdate(Kind.ADD, leftPrefix, 0, tagCount);
        Operation rightUpdate = createUpdate(Kind.ADD, rightPrefix, 0, tagCount, CHUNK_SIZE);
        CompletableFuture<Outcome> left = CompletableFuture.completedFuture(Outcome.BUSY);
        CompletableFuture<Outcome> right = left;
        for (int attempt = 0; attempt < 20; attempt++) {
            left = left.join() == Outcome.BUSY ? startOperation("n1", 0, leftUpdate) : left;
            right = right.join() == Outcome.BUSY ? startOperation("n2", 1, rightUpdate) : right;
            awaitOutcome(left);
            awaitOutcome(right);
            simulation.runFor(Duration.ofMillis(150));
        }
        return List.of(left.join(), right.join());
    }

    private Outcome loadTags(int firstIndex, int tagCount) {
        simulation.runFor(Duration.ofSeconds(2));
        byte[] batch = createUpdate(Kind.ADD, "restored:", firstIndex, tagCount).findBatch();
        return proposeOnce(new Operation.Restore(1, new RestoreStep.Load(batch)));
    }

    private Outcome stageOperation(long operationId, TagOperation operation) {
        return proposeOnce(new Operation.ChangeTags(new TagStep.Stage(operationId, operation)));
    }

    private Outcome removeUser(String prefix, int firstIndex, int tagCount) {
        simulation.runFor(Duration.ofMillis(300));
        return proposeOnce(createUpdate(Kind.REMOVE, prefix, firstIndex, tagCount));
    }

    private Outcome addTags(String prefix, int firstIndex, int tagCount) {
        simulation.runFor(Duration.ofMillis(300));
        return proposeOnce(createUpdate(Kind.ADD, prefix, firstIndex, tagCount));
    }

    private static Operation createUpdate(Kind kind, String prefix, int firstIndex, int tagCount) {
        return createUpdate(kind, prefix, firstIndex, tagCount, 1);
    }

    private static Operation createUpdate(Kind kind, String prefix, int firstIndex, int tagCount, long userId) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = firstIndex; index < firstIndex + tagCount; index++) {
            batch.append(kind, toName(prefix, index), IdSet.of(userId));
        }
        return new Operation.Update(batch.build().getBytes());
    }

    private static String toName(String prefix, int index) {
        String name = prefix + index;
        return name + "x".repeat(250 - name.length());
    }
}
