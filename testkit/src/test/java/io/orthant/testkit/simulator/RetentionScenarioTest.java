package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.api.TagCount;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.tags.TagRecord;
import io.orthant.server.simulated.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retention rules on two ranges, which n1, n2 and n3 hold. */
class RetentionScenarioTest {
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(Scenario.TIMEOUT);
    private static final ReadOptions READ_OPTIONS = new ReadOptions(IdInterval.ALL, true, 5000);
    private static final List<String> DATA_NODE_IDS = List.of("n1", "n2", "n3");
    private static final long LEFT_ID = 7;
    private static final long RIGHT_ID = 1L << 40;

    private final Scenario scenario = new Scenario();

    @BeforeEach
    void splitRange() {
        scenario.splitRange(Scenario.RIGHT_RANGE_ID);
    }

    @Test
    void onlyAddsSavesAndReplacesInAnyRangeKeepATag() {
        List<String> tags = List.of("t:added", "t:idle", "t:long:a", "t:removed", "t:replaced", "t:saved");
        tags.forEach(tag -> updateTag(Kind.ADD, tag, LEFT_ID, RIGHT_ID));
        updateTag(Kind.ADD, "t", LEFT_ID);
        setRule("t:long:", 1000L);
        setRule("t:", 100L);
        scenario.runForMillis(90_000);
        updateTag(Kind.ADD, "t:added", RIGHT_ID);
        updateTag(Kind.REMOVE, "t:removed", RIGHT_ID);
        awaitResult(getCore().getTagOperations().saveTag("t:saved", "t", false, OPTIONS));
        awaitResult(
                ModelWrite.replaceTag(getCore(), "t:replaced", createBatch(Kind.ADD, "t:replaced", LEFT_ID), OPTIONS));
        scenario.runForMillis(8_000);
        assertThat(listTags("t:")).isEqualTo(tags);

        scenario.runForMillis(60_000);
        assertThat(listTags("t:")).containsExactly("t:added", "t:long:a", "t:replaced", "t:saved");
        assertThat(countUsers("t:added")).isEqualTo(2);
        scenario.runForMillis(90_000);
        assertThat(listTags("t")).containsExactly("t", "t:long:a");
        setRule("t:long:", null);
        scenario.runForMillis(60_000);
        assertThat(listTags("t")).containsExactly("t");
    }

    @Test
    void idleTimesPrecedeTheRuleAndSurviveASplitAMoveAndAPowerCut() {
        updateTag(Kind.ADD, "t:old", LEFT_ID, RIGHT_ID);
        scenario.runForMillis(600_000);
        updateTag(Kind.ADD, "t:new", RIGHT_ID);
        long rightRangeId = RIGHT_ID >>> IdInterval.CHUNK_BITS;
        scenario.splitRange(rightRangeId);
        scenario.placeRange(rightRangeId, List.of("n4", "n5", "n1"));
        scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        recoverCluster();

        setRule("t:", 500L);
        scenario.runForMillis(60_000);
        assertThat(listTags("t:")).containsExactly("t:new");
    }

    @Test
    void clockJumpsDropNothing() {
        updateTag(Kind.ADD, "t:a", LEFT_ID, RIGHT_ID);
        setRule("t:", 200L);
        scenario.getNode("n1").getMachine().shiftWallClock(86_400_000);
        scenario.runForMillis(30_000);
        // To a paused process, its monotonic clock jumps.
        DATA_NODE_IDS.forEach(nodeId -> scenario.getNode(nodeId).pause());
        scenario.runForMillis(250_000);
        recoverCluster();
        scenario.runForMillis(60_000);
        assertThat(listTags("t:")).containsExactly("t:a");
        scenario.runForMillis(180_000);
        assertThat(listTags("t:")).isEmpty();
    }

    @Test
    void addBeforeTheStagingPreventsTheDropAndALaterOneSurvivesIt() {
        TagSet targets = TagSet.ofName("t:a");
        updateTag(Kind.ADD, "t:a", LEFT_ID);
        scenario.runForMillis(30_000);
        updateTag(Kind.ADD, "t:a", RIGHT_ID);
        CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
        assertThat(awaitResult(getCore().getTagOperations().dropIdleTags(targets, 20, () -> confirmation, OPTIONS)))
                .isFalse();
        assertThat(countUsers("t:a")).isEqualTo(2);

        scenario.runForMillis(30_000);
        CompletableFuture<Boolean> isDropped =
                getCore().getTagOperations().dropIdleTags(targets, 20, () -> confirmation, OPTIONS);
        scenario.runForMillis(1000);
        updateTag(Kind.ADD, "t:a", RIGHT_ID + 1);
        confirmation.complete(true);
        assertThat(awaitResult(isDropped)).isTrue();
        assertThat(countUsers("t:a")).isOne();
    }

    @Test
    void nodeThatMissedTheDeletionOfARuleDropsNothing() {
        updateTag(Kind.ADD, "t:a", LEFT_ID, RIGHT_ID);
        setRule("t:", 15L);
        scenario.runForMillis(5_000);
        scenario.simulation
                .getNetwork()
                .setInterceptor(
                        (sender, receiver, _) -> DATA_NODE_IDS.contains(sender) == DATA_NODE_IDS.contains(receiver)
                                ? 0
                                : SimulatedNetwork.Interceptor.DROP);
        setRule("t:", null);
        scenario.runForMillis(60_000);
        recoverCluster();
        scenario.runForMillis(60_000);
        assertThat(listTags("t:")).containsExactly("t:a");
    }

    @Test
    void pagesOfDifferentRangesAreMergedAndALockedTagDelaysNoOther() {
        addNumberedTags(LEFT_ID, IntStream.range(0, 3000));
        scenario.runForMillis(200_000);
        addNumberedTags(RIGHT_ID, IntStream.range(0, 3000).filter(number -> number % 4 == 0));
        TagReplacement replacement =
                awaitResult(getCore().getTagOperations().beginReplacement(TagSet.ofName("t:1"), OPTIONS));
        setRule("t:", 150L);
        scenario.runForMillis(60_000);
        awaitResult(replacement.commit());
        assertThat(listTags("t:"))
                .hasSize(751)
                .allMatch(tag -> tag.equals("t:1") || Integer.parseInt(tag.substring(2)) % 4 == 0);
    }

    @ParameterizedTest
    @CsvSource({"3000, 24", "600, 256"})
    void dropsHaveABoundedSizeHoweverManyNamesAPageHas(int tagCount, int nameLength) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        UpdateBatch.Builder activeBatch = new UpdateBatch.Builder();
        for (int index = 0; index < tagCount; index++) {
            String tag = ("t:%0" + (nameLength - 2) + "d").formatted(index);
            batch.append(Kind.ADD, tag, IdSet.of(index % 2 == 0 ? LEFT_ID : RIGHT_ID));
            if (index % 10 == 0) {
                activeBatch.append(Kind.ADD, tag.substring(0, nameLength - 1), IdSet.of(LEFT_ID));
            }
        }
        awaitResult(getCore().getWrites().update(batch.build(), OPTIONS));
        scenario.runForMillis(90_000);
        // These keep the idle tags from forming intervals.
        awaitResult(getCore().getWrites().update(activeBatch.build(), OPTIONS));
        setRule("t:", 60L);
        scenario.runForMillis(10_000);

        assertThat(listTags("t:")).hasSize(tagCount / 10).allMatch(tag -> tag.length() < nameLength);
        Map<String, Long> operationIds =
                listRecords().stream().collect(Collectors.toMap(TagRecord::fromName, TagRecord::operationId));
        assertThat(operationIds).hasSize(tagCount);
        assertThat(operationIds.keySet().stream()
                        .collect(Collectors.groupingBy(operationIds::get, Collectors.counting()))
                        .values())
                .allSatisfy(nameCount -> assertThat(nameCount).isLessThanOrEqualTo((32 << 10) / nameLength));
    }

    @Test
    void adjacentIdleTagsAreDroppedAsIntervalsThatAvoidActiveTagsAndOtherRules() {
        addNumberedTags(RIGHT_ID, IntStream.range(1000, 2500));
        scenario.runForMillis(90_000);
        updateTag(Kind.ADD, "t:1500", LEFT_ID);
        setRule("t:2000:", 1000L);
        setRule("t:", 60L);
        scenario.runForMillis(10_000);

        assertThat(listTags("t:")).containsExactly("t:1500");
        assertThat(listRecords())
                .extracting(entry -> entry.getTags().toString())
                .containsExactly(
                        "from t:1000 through t:1499", "from t:1501 through t:2000", "from t:2001 through t:2499");
    }

    private List<TagRecord> listRecords() {
        return scenario.getNode("n1")
                .findCore()
                .getReplicas()
                .findReplica(RangeDescriptor.toRangeId(0))
                .getView()
                .tagVersions()
                .records();
    }

    /** {@link Scenario#healAndCheck} would refuse the users of these tests, which its model does not have. */
    private void recoverCluster() {
        scenario.simulation.getNetwork().setInterceptor(null);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.resume();
            node.start();
        }
        scenario.cluster.waitUntilRecovered();
    }

    private void addNumberedTags(long userId, IntStream numbers) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        numbers.forEach(number -> batch.append(Kind.ADD, "t:" + number, IdSet.of(userId)));
        awaitResult(getCore().getWrites().update(batch.build(), OPTIONS));
    }

    private void setRule(String prefix, Long maxIdleSeconds) {
        awaitResult(new RetentionRules(getCore().getView(), getCore().getAdmin())
                .setRule(prefix, maxIdleSeconds, CommandOptions.ofTimeout(Scenario.TIMEOUT)));
    }

    private void updateTag(Kind kind, String tag, long... userIds) {
        awaitResult(getCore().getWrites().update(createBatch(kind, tag, userIds), OPTIONS));
    }

    private static UpdateBatch createBatch(Kind kind, String tag, long... userIds) {
        return new UpdateBatch.Builder().append(kind, tag, IdSet.of(userIds)).build();
    }

    private List<String> listTags(String prefix) {
        return awaitResult(getCore().getQueries().listTags(prefix, null, 4000, READ_OPTIONS)).tags().stream()
                .map(TagCount::tag)
                .toList();
    }

    private long countUsers(String expression) {
        return awaitResult(getCore().getQueries().count(expression, READ_OPTIONS))
                .count();
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        return scenario.simulation.awaitResult(future);
    }

    private NodeCore getCore() {
        return scenario.getEndpoint().findCore();
    }
}
