package io.orthant.server.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.store.CompactionPolicy;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When segment files are rewritten, and what happens if they cannot be read. */
class SegmentLifecycleTest extends ReplicaHostFixture {
    private static final int PAGE_BYTES = 4096;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsAReplicaWhoseSegmentIsUnreadable(boolean isFoundAtTheStart) {
        addUsers(0, 1000);
        listFiles("n2", "segment-").forEach(getDisk("n2")::makeUnreadable);
        if (isFoundAtTheStart) {
            restartNode("n2");
        }
        simulation.waitUntil(() -> !listFiles("n2", "quarantine-segment-").isEmpty(), TIMEOUT);
        awaitCount(0, 1000, "n2");
        assertThat(getDamageCount("n2")).isOne();
    }

    @Test
    void checkpointsGoOnWithDeltaFilesIfTheDiskLacksSpaceForABaseFile() {
        for (int round = 0; round < 200; round++) {
            addScatteredUsers("base:" + round);
        }
        simulation.runFor(Duration.ofMinutes(40));
        String baseName = listFiles("n1", "segment-").stream()
                .max(Comparator.comparingInt(name -> getDisk("n1").getContent(name).length))
                .orElseThrow();
        int baseBytes = getDisk("n1").getContent(baseName).length;

        for (int round = 0; round < 100; round++) {
            getDisk("n1").setFreeBytes(baseBytes * 3L / 4);
            addScatteredUsers("delta:" + round);
        }

        assertThat(listFiles("n1", "segment-")).contains(baseName);
    }

    private void addScatteredUsers(String tag) {
        long[] userIds =
                new SplittableRandom(tag.hashCode()).longs(8000, 0, 1 << 20).toArray();
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(Kind.ADD, tag, IdSet.of(userIds))
                .build();
        assertThat(propose(
                        0, new Write(IdInterval.ALL, "producer", ++sequence, new Operation.Update(batch.getBytes()))))
                .isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(2));
    }

    @Test
    void aDeferredCompactionWaitsUntilTheDeltaFilesReachHalfOfTheBaseFile() {
        assertThat(CompactionPolicy.countRetainedFiles(new long[] {1000, 300}, 0, false))
                .isZero();
        assertThat(CompactionPolicy.countRetainedFiles(new long[] {1000, 300}, 0, true))
                .isEqualTo(2);
        assertThat(CompactionPolicy.countRetainedFiles(new long[] {1000, 500}, 0, true))
                .isZero();
    }

    @Test
    void pageThatIsZeroedOnlyDuringASaveOfAColdTagReachesNoReplica() {
        long[] userIds = LongStream.range(0, 30_000).map(index -> 2 * index).toArray();
        processes.get("n1").getEnvironment().nativeHeap().setBudgetBytes(0);
        assertThat(propose(0, createWrite(IdInterval.ALL, ++sequence, Kind.ADD, userIds)))
                .isEqualTo(Outcome.DONE);
        LocalReplica leader = hosts.get("n1").findReplica(0);
        simulation.waitUntil(() -> ReplicaData.getData(leader).computeTagBytes("a") < 100, TIMEOUT);
        SimulatedDisk disk = getDisk("n1");
        String name = listFiles("n1", "segment-").getLast();
        byte[] original = disk.getContent(name);
        byte[] damaged = original.clone();
        Arrays.fill(damaged, PAGE_BYTES, 2 * PAGE_BYTES, (byte) 0);

        disk.setContent(name, damaged);
        Write stage = createTagWrite(new TagStep.Stage(1, TagOperation.Save.parse("saved", "a")));
        simulation.awaitResult(startProposal("n1", stage));
        assertThat(getDamageCount("n1")).isOne();
        if (disk.listFiles().contains(name)) {
            disk.setContent(name, original);
        }
        assertThat(propose(0, stage)).isEqualTo(Outcome.DONE);
        assertThat(propose(0, createTagWrite(new TagStep.Resolve(1, true, 0)))).isEqualTo(Outcome.DONE);

        for (String nodeId : List.of("n1", "n2", "n3")) {
            awaitCount(0, userIds.length, nodeId);
            LocalReplica replica = hosts.get(nodeId).findReplica(0);
            simulation.waitUntil(() -> ReplicaData.getData(replica).hasTag("saved"), TIMEOUT);
            Plan difference = Plan.compile(ExpressionParser.parse("a XOR saved"));
            assertThat(Evaluator.getForCurrentThread().count(difference, ReplicaData.getData(replica), IdInterval.ALL))
                    .as(nodeId)
                    .isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"DELETE_USERS,false", "DELETE_USERS,true", "DROP,true"})
    void removesDeletedDataByOneCompactionWithinAnHour(Kind kind, boolean isRestartedRegularly) {
        changeMembers(0, "n1");
        List.of("n2", "n3", "n4").forEach(this::stopNode);
        String secret = "personal-data";
        applyUpdate(Kind.ADD, kind == Kind.DROP ? secret : "a", List.of(kind == Kind.DROP ? "user-0" : secret));
        applyUpdate(
                Kind.ADD,
                "a",
                IntStream.range(0, 4000).mapToObj(index -> "user-" + index).toList());
        simulation.runFor(Duration.ofSeconds(5));
        List<String> oldNames = listFiles("n1", "segment-");
        assertThat(listFilesContaining(secret)).containsAnyElementsOf(oldNames);

        applyUpdate(
                kind, kind == Kind.DROP ? secret : UpdateBatch.NO_TAG, kind == Kind.DROP ? List.of() : List.of(secret));
        for (int minute = 10; minute <= 60; minute += 10) {
            if (isRestartedRegularly) {
                restartNode("n1");
            }
            simulation.runFor(Duration.ofMinutes(10));
            if (minute <= 20) {
                assertThat(listFiles("n1", "segment-")).containsAll(oldNames);
            }
        }
        assertThat(listFilesContaining(secret)).isEmpty();
        assertThat(listFiles("n1", "segment-")).hasSize(getDisk("n1").countOpenInputFiles());
        awaitCount(0, 4000, "n1");
    }

    @Test
    void closesEveryFileThatSplitsAndSnapshotsHaveReplaced() {
        splitAndTruncateLogWithout("n3");
        startNode("n3");
        changeMembers(0, "n2", "n3", "n4");
        awaitCount(0, 3000, "n3", "n4");
        simulation.runFor(Duration.ofSeconds(30));
        for (String nodeId : hosts.keySet()) {
            assertThat(listFiles(nodeId, "segment-"))
                    .as(nodeId)
                    .hasSize(getDisk(nodeId).countOpenInputFiles());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {50_000, 500_000, 5_000_000})
    void boundsTheFilesAndTheRewrittenBytesForAnyCheckpointSize(long deltaBytes) {
        long baseBytes = 70_000_000;
        int checkpointCount = 2000;
        List<Long> sizes = new ArrayList<>(List.of(baseBytes));
        long writtenBytes = 0;
        for (int index = 0; index < checkpointCount; index++) {
            int retainedCount = CompactionPolicy.countRetainedFiles(
                    sizes.stream().mapToLong(size -> size).toArray(), 4 * deltaBytes, false);
            List<Long> replaced = sizes.subList(retainedCount, sizes.size());
            long newBytes = retainedCount == 0 ? baseBytes : replaced.stream().reduce(deltaBytes, Long::sum);
            replaced.clear();
            sizes.add(newBytes);
            writtenBytes += newBytes;
            assertThat(sizes).hasSizeLessThanOrEqualTo(9);
        }
        assertThat(writtenBytes).isLessThan(12L * checkpointCount * deltaBytes);
    }

    private Write createTagWrite(TagStep step) {
        return new Write(IdInterval.ALL, "producer", ++sequence, new Operation.ChangeTags(step));
    }

    private void applyUpdate(Kind kind, String tag, List<String> userIds) {
        IdSet ids = IdSet.ofStrings(
                userIds.stream().map(id -> StringId.parse(id, IdHash.SHA_256)).toList());
        byte[] batch = new UpdateBatch.Builder().append(kind, tag, ids).build().getBytes();
        assertThat(propose(0, new Write(IdInterval.ALL, "producer", ++sequence, new Operation.Update(batch))))
                .isEqualTo(Outcome.DONE);
    }

    private List<String> listFilesContaining(String text) {
        SimulatedDisk disk = getDisk("n1");
        return disk.listFiles().stream()
                .filter(name -> new String(disk.getContent(name), ISO_8859_1).contains(text))
                .toList();
    }
}
