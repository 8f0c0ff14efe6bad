package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.CHUNK;
import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
    private static PlacementCluster foundWithRanges(long seed, int nodeCount, int zoneCount, int rangeCount) {
        PlacementCluster cluster = PlacementCluster.found(seed, nodeCount, zoneCount);
        long[] userIds =
                LongStream.range(0, rangeCount).map(index -> index * CHUNK).toArray();
        assertThat(cluster.await(cluster.addUsers("a", userIds))).hasSize(rangeCount);
        cluster.splitIntoRanges(rangeCount);
        return cluster;
    }

    private static Map<String, Long> countByNode(Stream<String> nodeIds) {
        return nodeIds.collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
    }

    private static Map<String, Long> countReplicas(List<RangeInfo> ranges) {
        return countByNode(ranges.stream().flatMap(range -> range.getVoterNodeIds().stream()));
    }

    private static void assertOneLeaderPerGroup(List<RangeInfo> ranges, int groupCount) {
        Map<Set<String>, Set<String>> leadersByVoters = ranges.stream()
                .collect(Collectors.groupingBy(
                        range -> Set.copyOf(range.getVoterNodeIds()),
                        Collectors.mapping(range -> String.valueOf(range.leaderNodeId()), Collectors.toSet())));
        assertThat(leadersByVoters.values()).hasSize(groupCount).allMatch(leaders -> leaders.size() == 1);
    }

    @Test
    void addedNodesGetReplicasAndLeadersAndThenNothingMoves() {
        PlacementCluster cluster = foundWithRanges(1, 3, 3, 24);

        cluster.addNodes(3);
        cluster.runFor(40);

        List<RangeInfo> ranges = cluster.listRanges();
        assertOneLeaderPerGroup(ranges, 2);
        assertThat(countReplicas(ranges).values())
                .hasSize(6)
                .allSatisfy(count -> assertThat(count).isBetween(10L, 15L));
        assertThat(ranges)
                .allSatisfy(range -> assertThat(range.getVoterNodeIds().stream().map(cluster::getZone))
                        .doesNotHaveDuplicates());
        cluster.runFor(30);
        assertThat(cluster.listRanges()).isEqualTo(ranges);
        assertThat(cluster.countUsers()).isEqualTo(24);
    }

    @Test
    void scatteredReplicasRegroupOnline() {
        PlacementCluster cluster = foundWithRanges(11, 9, 3, 18);
        SplittableRandom random = new SplittableRandom(11);
        for (RangeInfo range : cluster.listRanges()) {
            for (String source : range.getVoterNodeIds()) {
                String target = "n" + (Integer.parseInt(source.substring(1)) + 3 * random.nextInt(3)) % 9;
                if (!target.equals(source)) {
                    cluster.await(cluster.getAdmin().move(range.descriptor().getRangeId(), source, target, TIMEOUT));
                }
            }
        }
        assertThat(cluster.listRanges().stream()
                        .map(range -> Set.copyOf(range.getVoterNodeIds()))
                        .distinct())
                .hasSizeGreaterThan(9);

        // The next controller does not know that the ranges are pinned.
        cluster.killNode("n0");
        cluster.restartNode("n0");
        cluster.runFor(60);

        assertOneLeaderPerGroup(cluster.listRanges(), 3);
        assertThat(countReplicas(cluster.listRanges()).values())
                .hasSize(9)
                .allSatisfy(count -> assertThat(count).isBetween(5L, 7L));
        assertThat(cluster.countUsers()).isEqualTo(18);
    }

    @Test
    void adminMoveShowsInTheNextListingAndIsNotUndone() {
        PlacementCluster cluster = foundWithRanges(2, 5, 0, 6);
        RangeInfo range = cluster.listRanges().get(2);
        String source = Objects.requireNonNull(range.leaderNodeId());
        String target = cluster.getRunningNodeIds().stream()
                .filter(id -> !range.getVoterNodeIds().contains(id))
                .findFirst()
                .orElseThrow();

        cluster.await(cluster.getAdmin("n1").move(2, source, target, TIMEOUT));
        List<String> voters = cluster.listRanges().get(2).getVoterNodeIds();
        cluster.await(cluster.getAdmin("n2").move(2, source, target, TIMEOUT));
        cluster.runFor(60);

        assertThat(voters).hasSize(3).contains(target).doesNotContain(source);
        assertThat(cluster.listRanges().get(2).getVoterNodeIds()).isEqualTo(voters);
        assertThat(cluster.getNode(source).replicas().findReplica(2)).isNull();
    }

    @Test
    void listingsAfterADrainOmitTheDrainedNode() {
        for (int seed = 0; seed < 60; seed++) {
            PlacementCluster cluster = foundWithRanges(seed, 3, 0, 4);
            cluster.simulation
                    .getNetwork()
                    .setMaxLatencyNanos(Duration.ofMillis(30).toNanos());
            cluster.addNodes(2);
            cluster.simulation.runFor(Duration.ofMillis(10_000 + 50 * seed));
            cluster.await(cluster.getAdmin("n0").drainNode("n1", TIMEOUT));

            List<CompletableFuture<List<RangeInfo>>> listings = cluster.getRunningNodeIds().stream()
                    .map(nodeId -> cluster.getAdmin(nodeId).listRanges())
                    .toList();
            for (CompletableFuture<List<RangeInfo>> listing : listings) {
                assertThat(cluster.await(listing))
                        .as("seed %d", seed)
                        .noneMatch(range -> range.getVoterNodeIds().contains("n1"));
            }
        }
    }

    @Test
    void invalidCommandsAreRefused() {
        PlacementCluster cluster = PlacementCluster.found(3, 3, 0);
        ClusterAdmin admin = cluster.getAdmin();

        assertThatThrownBy(() -> cluster.await(admin.split(5, TIMEOUT))).hasMessageContaining("multiple of 65536");
        assertThatThrownBy(() -> cluster.await(admin.move(9, "n0", "n1", TIMEOUT)))
                .hasMessageContaining("range_id 9");
        assertThatThrownBy(() -> cluster.await(admin.move(0, "n0", "n1", TIMEOUT)))
                .hasMessageContaining("already has a replica");
        assertThatThrownBy(() -> cluster.await(admin.move(0, "n0", "x", TIMEOUT)))
                .hasMessageContaining("to_node x");
        assertThatThrownBy(() -> cluster.await(admin.drainNode("n1", TIMEOUT)))
                .hasMessageContaining("add a node first");
        cluster.await(admin.split(0, TIMEOUT));
        assertThat(cluster.listRanges()).hasSize(1);
    }

    @Test
    void controllerRemovesItselfOverALossyNetwork() {
        for (int seed = 0; seed < 5; seed++) {
            PlacementCluster cluster = foundWithRanges(seed, 5, 0, 8);
            cluster.simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.02, 0.05, 0.05, 300_000_000));

            cluster.await(cluster.getAdmin().removeNode("n0", TIMEOUT));
            cluster.killNode("n0");

            assertThat(cluster.await(cluster.getAdmin().listNodes()))
                    .extracting(NodeInfo::nodeId)
                    .containsExactly("n1", "n2", "n3", "n4");
            assertThat(cluster.listRanges())
                    .noneMatch(range -> range.getVoterNodeIds().contains("n0"));
            assertThat(cluster.countUsers()).isEqualTo(8);
        }
    }

    @Test
    void drainedNodeStaysEmptyUntilResumedAndARemovedNameCanBeReused() {
        PlacementCluster cluster = foundWithRanges(4, 4, 0, 8);
        cluster.await(cluster.getAdmin().drainNode("n1", TIMEOUT));
        cluster.runFor(20);
        assertThat(cluster.getNode("n1").replicas().getReplicas()).isEmpty();
        assertThat(cluster.getView("n2").findNode("n1"))
                .extracting(NodeInfo::state)
                .isEqualTo(NodeState.DRAINED);

        cluster.await(cluster.getAdmin().resumeNode("n1", TIMEOUT));
        cluster.waitUntil(() -> cluster.getNode("n1").replicas().getReplicas().size() >= 4);

        cluster.await(cluster.getAdmin().removeNode("n1", TIMEOUT));
        cluster.runFor(10);
        assertThat(cluster.getView("n2").findNode("n1")).isNull();
        cluster.killNode("n1");
        cluster.getNode("n1").machine().getDisk().deleteAllFiles();
        cluster.restartNode("n1");
        cluster.waitUntil(() -> cluster.getView("n2").findNode("n1") != null);
    }

    @Test
    void deadControllerIsReplacedButOnlyAfterTheRestartAllowance() {
        PlacementCluster cluster = foundWithRanges(5, 5, 0, 10);
        cluster.runFor(20);
        assertThat(cluster.await(cluster.getAdmin().checkSafeToStop("n1")).isSafe())
                .isTrue();

        cluster.killNode("n0");
        cluster.runFor(20);
        assertThat(cluster.listRanges())
                .anyMatch(range -> range.getVoterNodeIds().contains("n0"));
        assertThat(cluster.getView("n4").findNode("n0"))
                .extracting(NodeInfo::state)
                .isEqualTo(NodeState.DOWN);
        String otherVoter = cluster.getSystemVoters().get(1);
        assertThat(cluster.await(cluster.getAdmin().checkSafeToStop(otherVoter)).blockingRangeIds())
                .contains(-1L);

        cluster.runFor(20);
        assertThat(cluster.isFullyReplicated()).isTrue();
        assertThat(cluster.getSystemVoters()).hasSize(3).doesNotContain("n0");
        assertThat(cluster.countUsers()).isEqualTo(10);

        cluster.restartNode("n0");
        cluster.waitUntil(() -> countReplicas(cluster.listRanges()).getOrDefault("n0", 0L) >= 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void hotTailSplitsWithinSecondsAndThenNoFurther(int seed) {
        PlacementCluster cluster = PlacementCluster.found(seed, 5, 0);
        SplittableRandom random = new SplittableRandom(6);
        IntConsumer writeFor = seconds -> {
            for (int i = 0; i < 20 * seconds; i++) {
                cluster.await(cluster.addUsers(
                        "a", random.longs(2000, 60 * CHUNK, 68 * CHUNK).toArray()));
                cluster.simulation.runFor(Duration.ofMillis(45));
            }
        };

        writeFor.accept(5);
        assertThat(cluster.listRanges()).hasSizeGreaterThan(1);
        writeFor.accept(25);

        List<RangeInfo> ranges = cluster.listRanges();
        assertThat(ranges).hasSizeBetween(4, 8);
        // The ranges are equally large, and docs/operations.md lets a node have 1.25 times the mean.
        double meanCount = 3.0 * ranges.size() / 5;
        assertThat(countReplicas(ranges).values())
                .hasSize(5)
                .allMatch(count -> count >= Math.floor(meanCount) && count <= 1.25 * meanCount);
        List<Set<String>> groups = ranges.stream()
                .map(range -> Set.copyOf(range.getVoterNodeIds()))
                .distinct()
                .toList();
        assertThat(ranges.stream().map(RangeInfo::leaderNodeId).distinct())
                .hasSizeGreaterThanOrEqualTo(3)
                .hasSameSizeAs(groups);
    }

    @Test
    void sequentialWritesAreCutAheadAndHashedIdsStayInFewRanges() {
        PlacementCluster sequential = PlacementCluster.found(8, 5, 0);
        for (long firstId = 0; firstId < 20 * CHUNK; firstId += 4096) {
            sequential.await(sequential.addUsers(
                    "a", LongStream.range(firstId, firstId + 4096).toArray()));
            sequential.simulation.runFor(Duration.ofMillis(95));
        }
        assertThat(sequential.listRanges()).hasSize(3);

        PlacementCluster hashed = PlacementCluster.found(9, 3, 0);
        SplittableRandom random = new SplittableRandom(9);
        for (int i = 0; i < 100; i++) {
            hashed.await(
                    hashed.addUsers("a", random.longs(2000, 0, Long.MAX_VALUE).toArray()));
            hashed.simulation.runFor(Duration.ofMillis(95));
        }
        hashed.runFor(20);
        assertThat(hashed.listRanges()).hasSizeBetween(2, 8);
    }

    @Test
    void parallelImportsFindTheirRangesCutAndPlaced() {
        PlacementCluster cluster = PlacementCluster.found(7, 12, 3);
        List<CompletableFuture<Void>> preparations = new ArrayList<>();
        for (int i = 0; i < 48; i++) {
            IdInterval interval = new IdInterval(i * CHUNK * 16, (i + 1) * CHUNK * 16 - 1);
            preparations.add(cluster.getAdmin("n" + i % 12).prepareImport(interval, 90_000_000, 1));
        }
        long startNanos = cluster.simulation.getNanoTime();

        preparations.forEach(cluster::await);

        assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(15));
        List<RangeInfo> ranges = cluster.listRanges();
        assertThat(ranges).hasSize(49);
        assertThat(countReplicas(ranges.subList(0, 48)).values()).hasSize(12).containsOnly(12L);

        assertThat(ranges)
                .allSatisfy(range -> assertThat(range.getVoterNodeIds().stream().map(cluster::getZone))
                        .doesNotHaveDuplicates());
        cluster.runFor(15);
        assertOneLeaderPerGroup(cluster.listRanges(), 12);
    }

    @ParameterizedTest
    @CsvSource({"60000, 17", "1000000, 5"})
    void anImportOfManyTagsGetsLargerRanges(int tagCount, int expectedRangeCount) {
        PlacementCluster cluster = PlacementCluster.found(7, 3, 0);

        cluster.await(
                cluster.getAdmin().prepareImport(new IdInterval(0, 16 * CHUNK * 16 - 1), 16 * 90_000_000L, tagCount));

        assertThat(cluster.listRanges()).hasSize(expectedRangeCount);
    }

    @Test
    void aLaterImportOfFewTagsGetsTheRangesOfTheStoredTags() {
        PlacementCluster cluster = PlacementCluster.found(7, 3, 0);
        for (String nodeId : cluster.getRunningNodeIds()) {
            TagDictionary.Pin pin = cluster.getNode(nodeId)
                    .process()
                    .getEnvironment()
                    .nativeHeap()
                    .getTagDictionary()
                    .pinIds();
            IntStream.range(0, 300_000).forEach(index -> pin.provideId(("t" + index).getBytes(UTF_8)));
        }
        cluster.runFor(3);

        cluster.await(cluster.getAdmin().prepareImport(new IdInterval(0, 16 * CHUNK * 16 - 1), 16 * 90_000_000L, 1));

        assertThat(cluster.listRanges()).hasSize(9);
    }

    @Test
    void restartOfAllNodesMovesNoRange() {
        for (int seed = 0; seed < 4; seed++) {
            PlacementCluster cluster = PlacementCluster.found(seed, 12, 3);
            cluster.await(
                    cluster.getAdmin().prepareImport(new IdInterval(0, 48 * CHUNK * 16 - 1), 48 * 90_000_000L, 1));
            cluster.runFor(15);
            List<List<String>> expected = cluster.listRanges().stream()
                    .map(RangeInfo::getVoterNodeIds)
                    .toList();

            for (int index = 0; index < 12; index++) {
                cluster.killNode("n" + index);
            }
            for (int index = 0; index < 12; index++) {
                cluster.restartNode("n" + index);
                cluster.runFor(1);
            }
            cluster.runFor(60);

            assertThat(cluster.listRanges()).map(RangeInfo::getVoterNodeIds).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 5", "3, 40", "6, 5", "6, 40"})
    void anImportDoesNotWaitForALostZone(int nodeCount, int downSeconds) {
        PlacementCluster cluster = PlacementCluster.found(7, nodeCount, 3);
        cluster.getRunningNodeIds().stream()
                .filter(nodeId -> cluster.getZone(nodeId).equals(cluster.getZone("n2")))
                .forEach(cluster::killNode);
        cluster.runFor(downSeconds);
        long startNanos = cluster.simulation.getNanoTime();

        cluster.await(cluster.getAdmin().prepareImport(new IdInterval(0, CHUNK * 16 - 1), 90_000_000, 1));

        assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(8));
    }

    @Test
    void logReplayAfterARestartOfAllNodesSplitsNothing() {
        PlacementCluster cluster = PlacementCluster.found(10, 3, 0);
        SplittableRandom random = new SplittableRandom(10);
        // 5,000 pairs/s, half of the rate at which a range splits.
        for (int i = 0; i < 400; i++) {
            cluster.await(cluster.addUsers("a", random.longs(1000, 0, 8 * CHUNK).toArray()));
            cluster.simulation.runFor(Duration.ofMillis(200));
        }
        assertThat(cluster.listRanges()).hasSize(1);

        List<String> nodeIds = cluster.getRunningNodeIds();
        nodeIds.forEach(cluster::killNode);
        nodeIds.forEach(cluster::restartNode);
        List<PlacementCluster.TestNode> nodes =
                nodeIds.stream().map(cluster::getNode).toList();
        cluster.simulation.waitUntil(
                () -> nodes.stream().anyMatch(node -> node.replicas().isStarted()), TIMEOUT);
        // The replay takes seconds, as in a JVM that has not compiled it yet.
        nodes.forEach(node ->
                node.machine().setMaxWorkerDelayNanos(Duration.ofSeconds(3).toNanos()));
        cluster.simulation.runFor(Duration.ofMillis(20));
        nodes.forEach(node -> node.machine().setMaxWorkerDelayNanos(0));
        cluster.runFor(30);

        assertThat(cluster.listRanges()).hasSize(1);
    }

    @Test
    void refusesToMoveTheOnlyReplica() {
        // The controller adds no replica before the third node has joined.
        PlacementCluster cluster = new PlacementCluster(1, 0);
        cluster.addNodes(2);
        var _ = cluster.getAdmin("n0").initialize(3, TIMEOUT);
        cluster.runFor(5);

        assertThatThrownBy(() -> cluster.await(cluster.getAdmin("n0").move(0, "n0", "n1", TIMEOUT)))
                .hasMessageContaining("only one replica");
    }

    @Test
    @ExpectedToFail(reason = "a manual move does not check zones", message = "Expecting code to raise a throwable")
    void manualMoveIntoTheZoneOfAnotherReplicaIsRefused() {
        PlacementCluster cluster = foundWithRanges(1, 6, 3, 1);
        cluster.runFor(30);
        List<String> voterIds = List.copyOf(cluster.listRanges().getFirst().getVoterNodeIds());
        String targetId = "n" + (Integer.parseInt(voterIds.getLast().substring(1)) + 3) % 6;
        assertThat(cluster.getZone(targetId)).isEqualTo(cluster.getZone(voterIds.getLast()));

        assertThatThrownBy(() -> cluster.await(cluster.getAdmin().move(0, voterIds.getFirst(), targetId, TIMEOUT)))
                .hasMessageContaining("zone");
    }
}
