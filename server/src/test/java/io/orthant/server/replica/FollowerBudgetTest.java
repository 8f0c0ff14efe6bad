package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.MemoryPools;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowerBudgetTest extends AdmissionFixture {
    private static final long LOW_DISK_BYTES = LARGER_HEAP_BYTES - (1 << 20);
    private static final int STALLED_RANGE_COUNT = 24;

    @Test
    void leaderRefusesBulkWritesWhileAFollowerIsLowOnDiskSpace() {
        addUsers(0, 1);
        getDisk("n2").setFreeBytes(LOW_DISK_BYTES);
        getDisk("n3").setFreeBytes(LOW_DISK_BYTES);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(proposeOnce(createLargeUpdate(0, 200_000))).isEqualTo(Outcome.LOW_DISK);
        assertThat(addUser(0, 1)).isEqualTo(Outcome.DONE);

        getDisk("n2").clearFaults();
        stopNode("n3");
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(proposeOnce(createLargeUpdate(0, 200_000))).isEqualTo(Outcome.DONE);
    }

    @Test
    void followerWithLowDiskSpaceTakesTheBulkEntryThatItsLeaderAdmittedBefore() {
        addUsers(0, 1);
        dropEnvelopes((receiverNodeId, _) -> receiverNodeId.equals("n3"));
        assertThat(proposeOnce(createLargeUpdate(0, 200_000))).isEqualTo(Outcome.DONE);
        getDisk("n3").setFreeBytes(LOW_DISK_BYTES);
        simulation.runFor(Duration.ofSeconds(2));

        stopNode("n2");
        dropEnvelopes((_, _) -> false);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(proposeOnce(createLargeUpdate(0, 0))).isEqualTo(Outcome.DONE);
    }

    @Test
    void twoLeadersCommitEachOthersLargeEntries() {
        splitLeadersAndStopThirdNode();

        CompletableFuture<Outcome> left = startOperation("n1", 0, createLargeUpdate(0, 3 << 20));
        CompletableFuture<Outcome> right = startOperation("n2", 1, createLargeUpdate(1, 3 << 20));

        assertThat(awaitOutcome(left)).isEqualTo(Outcome.DONE);
        assertThat(awaitOutcome(right)).isEqualTo(Outcome.DONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 200_000})
    void rangesThatCannotCommitLeaveMemoryForAHealthyRange(int updateBytes) {
        splitAndStallAllButFirstRange();

        for (long rangeId = 1; rangeId <= STALLED_RANGE_COUNT; rangeId++) {
            Operation update = createLargeUpdate(rangeId, updateBytes);
            for (int byteCount = 0; byteCount < 400_000; byteCount += updateBytes) {
                startOperation("n1", rangeId, update);
            }
            simulation.runFor(Duration.ofMillis(750));
        }

        assertThat(addUser(0, 1)).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(propose(0, new Write(new IdInterval(0, CHUNK_SIZE - 1), "bulk", 1, createLargeUpdate(0, 200_000))))
                .isEqualTo(Outcome.DONE);

        startNode("n2");
        assertThat(addUser(STALLED_RANGE_COUNT, STALLED_RANGE_COUNT * CHUNK_SIZE))
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void largeEntriesAdmittedAtTheStartOfAStallLeaveMemoryForSmallUpdates() {
        splitAndStallAllButFirstRange();

        startOperation("n1", 1, createLargeUpdate(1, 2_500_000));
        startOperation("n1", 2, createLargeUpdate(2, 2_000_000));
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(addUser(0, 1)).isEqualTo(Outcome.DONE);
    }

    @Test
    void largeEntriesAdmittedAtTheStartOfAStallLeaveMemoryForBulkWrites() {
        splitAndStallAllButFirstRange();

        startOperation("n1", 1, createLargeUpdate(1, 2_500_000));
        startOperation("n1", 2, createLargeUpdate(2, 2_000_000));
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(propose(0, new Write(new IdInterval(0, CHUNK_SIZE - 1), "bulk", 1, createLargeUpdate(0, 200_000))))
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void bulkWritesBesideStalledEntriesEndAtAThirdOfTheHeapAndLeaveMemoryForSmallUpdates() {
        MemoryBudget memory = new MemoryBudget(new MemoryPools(240 << 20), new TagDictionary());
        memory.setUsedBytes(70 << 20);
        memory.setStalledBytes(70 << 20);

        assertThat(memory.tryReserve(11 << 20, true)).isFalse();
        assertThat(memory.tryReserve(10 << 20, true)).isTrue();
        assertThat(memory.tryReserve(100_000, true)).isFalse();
        assertThat(memory.tryReserve(1_000, false)).isTrue();
    }

    /** Range 0 ends up on n1 and n4. The others keep n2, which is down, and n3, which answers only heartbeats. */
    private void splitAndStallAllButFirstRange() {
        for (int index = STALLED_RANGE_COUNT; index > 0; index--) {
            split(index);
        }
        changeMembers(0, "n1", "n4");
        simulation.runFor(Duration.ofSeconds(2));
        killNode("n2");
        getDisk("n3").setSyncLatencyNanos(Duration.ofHours(1).toNanos());
    }

    @Test
    void fullDiskTakesASnapshotThatReplacesLargerFiles() {
        long[] userIds = LongStream.range(0, 20_000).map(index -> 3 * index).toArray();
        assertThat(propose(0, createWrite(IdInterval.ALL, ++sequence, UpdateBatch.Kind.ADD, userIds)))
                .isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofMinutes(30));
        stopNode("n3");
        for (TagStep step : List.of(
                new TagStep.Stage(1, new TagOperation.Drop(TagSet.ofPrefix(""))), new TagStep.Resolve(1, true, 0))) {
            assertThat(propose(0, new Write(IdInterval.ALL, "drop", ++sequence, new Operation.ChangeTags(step))))
                    .isEqualTo(Outcome.DONE);
        }
        for (int index = 0; index < 100; index++) {
            assertThat(proposeOnce(createLargeUpdate(0, 200_000))).isEqualTo(Outcome.DONE);
            simulation.runFor(Duration.ofSeconds(30));
        }
        addUsers(0, 10);

        getDisk("n3").setFreeBytes(LARGER_HEAP_BYTES / 4);
        dropEnvelopes((receiverNodeId, _) -> receiverNodeId.equals("n3"));
        startNode("n3");
        simulation.runFor(Duration.ofSeconds(2));
        dropEnvelopes((_, _) -> false);

        awaitCount(0, 10, "n3");
    }

    @Test
    void snapshotWaitsUntilTheDiskHasSpaceForIt() {
        addUsers(0, 10);
        getDisk("n4").setFreeBytes(LARGER_HEAP_BYTES / 4);
        simulation.runFor(Duration.ofSeconds(2));

        hosts.get("n1").findReplica(0).changeMembers(Set.of("n1", "n2", "n4"), _ -> {});
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(hosts.get("n4").findReplica(0)).isNull();

        getDisk("n4").clearFaults();
        awaitCount(0, 10, "n4");
    }
}
