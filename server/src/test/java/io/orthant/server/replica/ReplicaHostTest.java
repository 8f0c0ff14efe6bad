package io.orthant.server.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.raft.RaftMessage;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.simulated.SimulatedDisk;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaHostTest extends ReplicaHostFixture {
    @Test
    void keepsAcknowledgedWritesThroughAPowerLossOfAllNodes() {
        addUsers(0, 200);
        split(1);
        addUsers(1, 50);
        List.copyOf(hosts.keySet()).forEach(this::stopNode);
        machines.keySet().forEach(this::startNode);
        awaitCount(0, 200, "n1", "n2", "n3");
        awaitCount(1, 50, "n1", "n2", "n3");
    }

    @Test
    void restartedFollowerDeclinesReadsAtOnceUntilItHasCaughtUp() {
        addUsers(0, 200);
        stopNode("n3");
        startNode("n3");
        ReplicaHost host = hosts.get("n3");
        List<Boolean> hasView = new ArrayList<>();
        Runnable read = () -> host.findReplica(0).awaitView(0, view -> hasView.add(view != null));
        host.addChangeListener(_ -> {
            if (host.isStarted() && hasView.isEmpty()) {
                read.run();
            }
        });

        simulation.waitUntil(host::hasCaughtUp, TIMEOUT);
        read.run();

        assertThat(hasView).containsExactly(false, true);
    }

    @Test
    void catchUpTimesOutWithoutAMajority() {
        List.copyOf(hosts.keySet()).forEach(this::stopNode);
        startNode("n1");
        simulation.runFor(Duration.ofSeconds(8));
        assertThat(hosts.get("n1").hasCaughtUp()).isFalse();
        simulation.runFor(Duration.ofSeconds(8));
        assertThat(hosts.get("n1").hasCaughtUp()).isTrue();
    }

    @Test
    void bothHalvesOfASplitRememberTheProducer() {
        Write add = createWrite(IdInterval.ALL, 5, UpdateBatch.Kind.ADD, CHUNK_SIZE);
        assertThat(propose(0, add)).isEqualTo(Outcome.DONE);
        split(1);
        assertThat(propose(0, add)).isEqualTo(Outcome.WRONG_RANGE);

        IdInterval right = new IdInterval(CHUNK_SIZE, Long.MAX_VALUE);
        assertThat(propose(1, createWrite(right, 5, UpdateBatch.Kind.REMOVE, CHUNK_SIZE)))
                .isEqualTo(Outcome.DONE);
        assertThat(propose(1, createWrite(right, 4, UpdateBatch.Kind.REMOVE, CHUNK_SIZE)))
                .isEqualTo(Outcome.STALE_SEQUENCE);
        awaitCount(1, 1, "n1", "n2", "n3");
    }

    @Test
    void movesTheLeadersReplicaAndDeletesItsFiles() {
        addUsers(0, 100);
        changeMembers(0, "n2", "n3", "n4");
        awaitCount(0, 100, "n2", "n3", "n4");
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(hosts.get("n1").findReplica(0)).isNull();
        assertThat(machines.get("n1").getDisk().listFiles()).noneMatch(name -> name.startsWith("segment-0-"));
    }

    @Test
    void replicaThatMissedASplitAndTheLogCompletesAMajority() {
        killNode("n3");
        splitAndTruncateLog();
        stopNode("n2");
        simulation.runFor(Duration.ofSeconds(3));
        startNode("n3");
        assertThat(addUser(1, CHUNK_SIZE + 10)).isEqualTo(Outcome.DONE);
        awaitCount(0, 3000, "n1", "n3");
        awaitCount(1, 11, "n1", "n3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeWithOnlyTheRightHalfCompletesTheMajorityOfItsParent(boolean losesRightHalf) {
        killNode("n3");
        splitAndTruncateLog();
        // n2 stores the second split but not its commit index, and n3 gets ranges 0 and 2 but not range 1.
        Replica parent = hosts.get("n2").findReplica(1);
        long splitIndex = parent.getRaft().getLog().getLastIndex() + 1;
        dropEnvelopes((receiverNodeId, envelope) -> envelope.rangeId() == 1
                && (receiverNodeId.equals("n3")
                        || envelope.message() instanceof RaftMessage.VoteRequest
                        || (envelope.message() instanceof RaftMessage.Append append
                                && append.commitIndex() >= splitIndex)));
        simulation.runFor(Duration.ofSeconds(1));
        hosts.get("n1").findReplica(1).proposeSplit(2 * CHUNK_SIZE, _ -> {});
        simulation.runFor(Duration.ofSeconds(1));
        startNode("n3");
        addUsers(2, 5);
        killNode("n1");
        ReplicaHost host = hosts.get("n3");
        assertThat(host.findReplica(1).isPreSplit()).isTrue();
        assertThat(parent.getRaft().getCommitIndex()).isEqualTo(splitIndex - 1);
        if (losesRightHalf) {
            host.discardReplica(host.findReplica(2), "injected by the test");
        }

        simulation.getNetwork().setRewriter(null);
        simulation.waitUntil(() -> !host.findReplica(1).isPreSplit(), TIMEOUT);
        Replica installed = host.findReplica(1);
        assertThat(installed.getDescriptor().interval().lastId()).isEqualTo(Long.MAX_VALUE);
        // With n2, an attestation before the split would prove a count without the users of range 2.
        simulation.waitUntil(() -> installed.attest() != null, TIMEOUT);
        assertThat(installed.attest().commitIndex()).isGreaterThanOrEqualTo(splitIndex);
        assertThat(addUser(1, CHUNK_SIZE + 10)).isEqualTo(Outcome.DONE);

        startNode("n1");
        awaitCount(1, 11, "n1", "n2", "n3");
        awaitCount(2, 5, "n1", "n2", "n3");
    }

    @Test
    void logStaysBoundedBesideAnIdleRange() {
        split(1);
        addUsers(0, 4000);
        assertThat(machines.get("n1").getDisk().listFiles())
                .filteredOn(name -> name.startsWith("wal-"))
                .hasSizeLessThanOrEqualTo(6)
                .doesNotContain("wal-000000000001");
    }

    @Test
    void rebuildsAnEmptyDisk() {
        addUsers(0, 100);
        stopNode("n1");
        machines.get("n1").getDisk().deleteAllFiles();
        startNode("n1");
        awaitCount(0, 100, "n1", "n2", "n3");
    }

    @Test
    void peersRevealAnOldDisk() {
        SimulatedDisk.Image oldDisk = machines.get("n2").getDisk().copyImage();
        addUsers(0, 20);
        stopNode("n2");
        killNode("n3");
        machines.get("n2").getDisk().restoreImage(oldDisk);
        startNode("n2");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(hosts.get("n2").findReplica(0).attest()).isNull();
        assertThat(hasNewStore("n2")).isTrue();

        startNode("n3");
        awaitCount(0, 20, "n1", "n2", "n3");
    }

    @Test
    void otherFollowerRevealsAnOldDiskWhileTheLeaderIsDown() {
        SimulatedDisk.Image oldDisk = machines.get("n2").getDisk().copyImage();
        addUsers(0, 20);
        simulation.runFor(Duration.ofSeconds(3));
        // Only n1 and n2 get the last write.
        simulation.getNetwork().cutLink("n1", "n3");
        assertThat(addUser(0, 20)).isEqualTo(Outcome.DONE);
        killNode("n1");
        restoreNode("n2", oldDisk);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(hosts.get("n3").findReplica(0).getLeaderNodeId()).isNull();
        assertThat(hasNewStore("n2")).isTrue();
        simulation.getNetwork().healLinks();
        startNode("n1");
        awaitCount(0, 21, "n1", "n2", "n3");
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0x5A, true", "0, false", "0x5A, false"})
    void damagedLastBatchLosesNoWriteWhileTheLeaderIsDown(byte fillByte, boolean keepsMarker) {
        simulation.runFor(Duration.ofSeconds(3));
        // Only n1 and n2 get the write, and n3 does not learn the position of n2.
        simulation.getNetwork().isolateNode("n3");
        assertThat(addUser(0, 1)).isEqualTo(Outcome.DONE);
        killNode("n1");
        machines.get("n2").cutPower();
        editNewestLogFile("n2", content -> overwriteEnd(content, fillByte));
        if (!keepsMarker) {
            machines.get("n2").getDisk().deleteFile("log-end");
        }
        simulation.getNetwork().healLinks();
        startNode("n2");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(hosts.get("n2").findReplica(0).attest()).isNull();
        assertThat(hosts.get("n3").findReplica(0).getLeaderNodeId()).isNull();
        assertThat(hasNewStore("n2")).isTrue();

        startNode("n1");
        awaitCount(0, 1, "n1", "n2", "n3");
    }

    @Test
    void rebuildsANodeWhoseLogIsTruncatedToWhenItHadTheOnlyReplica() {
        changeMembers(0, "n1");
        addUsers(0, 1000);
        SimulatedDisk disk = machines.get("n1").getDisk();
        SimulatedDisk.Image oldDisk = disk.copyImage();
        changeMembers(0, "n1", "n2", "n3");
        byte[] marker = disk.getContent("log-end");
        stopNode("n1");
        disk.restoreImage(oldDisk);
        disk.setContent("log-end", marker);
        disk.listFiles().stream().filter(name -> name.startsWith("segment-")).forEach(disk::deleteFile);
        startNode("n1");
        awaitCount(0, 1000, "n1", "n2", "n3");
        assertThat(disk.listFiles()).anyMatch(name -> name.startsWith("quarantine-wal-"));
    }

    @Test
    void secondQuarantineKeepsTheFilesOfTheFirst() {
        SimulatedDisk disk = machines.get("n4").getDisk();
        for (int quarantineCount = 1; quarantineCount <= 2; quarantineCount++) {
            machines.get("n4").killProcess();
            editNewestLogFile("n4", content -> new byte[content.length]);
            startNode("n4");
            simulation.waitUntil(hosts.get("n4")::isStarted, TIMEOUT);
            assertThat(disk.listFiles())
                    .filteredOn(name -> name.startsWith("quarantine-wal-"))
                    .hasSize(quarantineCount);
        }
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 0x5A})
    void onlyReplicaWithADamagedLastBatchRefusesToServe(byte fillByte) {
        changeMembers(0, "n1");
        addUsers(0, 10);
        machines.get("n1").cutPower();
        editNewestLogFile("n1", content -> overwriteEnd(content, fillByte));
        startNode("n1");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(hosts.get("n1").findReplica(0).attest()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateEvidenceSparesACurrentReplica(boolean restartsAgain) {
        simulation.runFor(Duration.ofSeconds(3));
        SimulatedDisk.Image oldDisk = machines.get("n2").getDisk().copyImage();
        // Only n4, which shares no range with n2, hears of the history that is then lost.
        for (String nodeId : List.of("n1", "n3")) {
            simulation.getNetwork().cutLink("n2", nodeId);
        }
        restartNode("n2");
        simulation.runFor(Duration.ofSeconds(3));
        exchangePositions("n2", "n4");
        restoreNode("n2", oldDisk);
        simulation.getNetwork().healLinks();
        addUsers(0, 10);
        awaitCount(0, 10, "n1", "n2", "n3");
        simulation.runFor(Duration.ofSeconds(1));

        stopNode("n3");
        if (restartsAgain) {
            killNode("n2");
            startNode("n2");
            simulation.runFor(Duration.ofSeconds(3));
        }
        exchangePositions("n2", "n4");
        assertThat(hosts.get("n2").findReplica(0).getStatus().isRecovering()).isFalse();
        assertThat(addUser(0, 10)).isEqualTo(Outcome.DONE);
    }

    @Test
    void logsWhyARangeWithTwoErasedReplicasStaysUnavailable() {
        addUsers(0, 10);
        List.of("n2", "n3").forEach(this::stopNode);
        for (String nodeId : List.of("n2", "n3")) {
            machines.get(nodeId).getDisk().deleteAllFiles();
            startNode(nodeId);
        }
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            simulation.runFor(Duration.ofSeconds(30));
        } finally {
            System.setErr(standardError);
        }
        assertThat(log.toString(UTF_8).lines())
                .filteredOn(line -> line.contains("nodes [n2, n3] have empty, damaged or old disks"))
                .as("one line from each node")
                .hasSize(3)
                .allMatch(line -> line.contains("orthant recover"));
    }

    @Test
    void rebuildsAReplicaWithADamagedFile() {
        addUsers(0, 1000);
        stopNode("n2");
        SimulatedDisk disk = machines.get("n2").getDisk();
        disk.listFiles().stream().filter(name -> name.startsWith("segment-")).forEach(disk::flipBit);
        startNode("n2");
        awaitCount(0, 1000, "n2");
        assertThat(disk.listFiles()).anyMatch(name -> name.startsWith("quarantine-segment-"));
    }

    @Test
    void comparisonRepairsAReplicaWhoseContentDiffers() {
        addUsers(0, 10);
        UpdateBatch divergence = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", IdSet.of(999))
                .build();
        hosts.get("n3")
                .findReplica(0)
                .getApplier()
                .runExclusively(state -> state.getStore().apply(divergence));
        awaitCount(0, 11, "n3");
        awaitCount(0, 10, "n1", "n2", "n3");
    }

    @Test
    void refusesNewProducersAtTheMemoryLimitUntilOldOnesExpire() {
        changeMembers(0, "n1");
        List.of("n2", "n3", "n4").forEach(this::stopNode);
        Operation operation =
                createWrite(IdInterval.ALL, 1, UpdateBatch.Kind.ADD, 1).operation();
        String longId = "p".repeat(9 << 20);
        assertThat(propose(0, new Write(IdInterval.ALL, longId, 1, operation))).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(5));

        Write newWrite = new Write(IdInterval.ALL, "new", 1, operation);
        assertThat(simulation.awaitResult(startProposal("n1", newWrite))).isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(propose(0, new Write(IdInterval.ALL, Write.NODE_PRODUCER_PREFIX + "new", 1, operation)))
                .isEqualTo(Outcome.DONE);
        assertThat(propose(0, new Write(IdInterval.ALL, longId, 2, operation))).isEqualTo(Outcome.DONE);

        simulation.runFor(Duration.ofHours(26));
        assertThat(propose(0, newWrite)).isEqualTo(Outcome.DONE);
    }

    @Test
    void rangeHasOneUnappliedSaveAtATime() {
        addUsers(0, 10);
        Operation save = new Operation.ChangeTags(new TagStep.Stage(1, TagOperation.Save.parse("b", "a")));
        CompletableFuture<Outcome> first = startProposal("n1", new Write(IdInterval.ALL, "first", 1, save));
        Write second = new Write(IdInterval.ALL, "second", 1, save);
        assertThat(startProposal("n1", second)).isCompletedWithValue(Outcome.BUSY);
        assertThat(simulation.awaitResult(first)).isEqualTo(Outcome.DONE);
        assertThat(propose(0, second)).isEqualTo(Outcome.DONE);
    }

    @Test
    void sparseIdsWaitForACheckpointInsteadOfGrowingTheDelta() {
        addUsers(0, 1);
        // All entries are admitted: they take a fifth of the heap. Their delta would take three times the heap.
        int writeCount = 160;
        int idsPerWrite = 100;
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
            long[] userIds = LongStream.range(0, idsPerWrite)
                    .map(index -> (sequence * idsPerWrite + index) * CHUNK_SIZE)
                    .toArray();
            outcomes.add(startProposal("n1", createWrite(IdInterval.ALL, ++sequence, UpdateBatch.Kind.ADD, userIds)));
        }
        simulation.waitUntil(
                () -> {
                    assertThat(hosts.get("n1")
                                    .findReplica(0)
                                    .getApplier()
                                    .getSummary()
                                    .unsavedBytes())
                            .isLessThan(HEAP_BYTES / 2);
                    return outcomes.getLast().isDone();
                },
                TIMEOUT);
        assertThat(outcomes).allMatch(outcome -> outcome.join() == Outcome.DONE);
        awaitCount(0, 1 + writeCount * idsPerWrite, "n1", "n2", "n3");
    }

    @Test
    void heapOverheadOfSparseIdsDoesNotCountAsStoredBytes() {
        long[] userIds =
                LongStream.range(0, 200).map(index -> index * CHUNK_SIZE).toArray();
        assertThat(propose(0, createWrite(IdInterval.ALL, 1, UpdateBatch.Kind.ADD, userIds)))
                .isEqualTo(Outcome.DONE);
        Replica replica = hosts.get("n1").findReplica(0);
        assertThat(replica.getStatus().storedBytes()).isBetween(1L, (long) Long.BYTES * userIds.length);
    }

    @Test
    void unsavedEntriesOfALargeHeapFitOneLogBatch() {
        MemoryBudget memory = new MemoryBudget(new MemoryPools(64L << 30), new TagDictionary());
        memory.setUsedBytes((1 << 30) + 1);
        assertThat(memory.tryReserve(1)).isFalse();
    }

    @Test
    @ExpectedToFail(reason = "only an operator deletes quarantined files", message = "quarantine-wal-")
    void quarantinedUserIdsLeaveTheDiskAfterTheRebuild() {
        addUsers(0, 10);
        killNode("n3");
        editNewestLogFile("n3", content -> new byte[content.length]);
        startNode("n3");
        awaitCount(0, 10, "n1", "n2", "n3");

        simulation.runFor(Duration.ofHours(1));

        assertThat(machines.get("n3").getDisk().listFiles()).noneMatch(name -> name.startsWith("quarantine-"));
    }
}
