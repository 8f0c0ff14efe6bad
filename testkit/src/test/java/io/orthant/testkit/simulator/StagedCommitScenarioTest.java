package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteFrame;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saves, replaces and drops on two ranges, concurrent and interrupted. n5 and n6 coordinate, and hold no data. */
class StagedCommitScenarioTest {
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(Duration.ofSeconds(5));
    private static final long DELAY_NANOS = Duration.ofMillis(100).toNanos();
    private static final long RIGHT_ID = RIGHT_HALF.firstId();

    // Each mixture of the two has a size of its own.
    private static final long[] SMALL_IDS = {1, RIGHT_ID + 1};
    private static final long[] LARGE_IDS = {1, 2, 3, RIGHT_ID + 1, RIGHT_ID + 2, 2 * RIGHT_ID};

    private final Scenario scenario = new Scenario();

    @BeforeEach
    void createTags() {
        scenario.splitRange(RIGHT_RANGE_ID);
        // With different leaders, no frame carries the writes of both ranges.
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n2", "n1", "n3"));
        updateTag(Kind.ADD, "small", SMALL_IDS);
        updateTag(Kind.ADD, "large", LARGE_IDS);
        updateTag(Kind.ADD, "target", SMALL_IDS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"save", "replace"})
    void concurrentOperationsLeaveOneOfTheirResults(String kind) {
        delayOppositeRanges();
        awaitResult(CompletableFuture.allOf(startOperation(kind, "n5", "small"), startOperation(kind, "n6", "large")));
        assertThat(countUsers("target")).isIn(2L, 6L);
    }

    @Test
    void idleDropThatARangeHasAbortedFailsInsteadOfReportingAnActiveTag() {
        NodeCore core = scenario.getEndpoint().findCore();
        WriteOptions options = new WriteOptions("retention", 1, Scenario.TIMEOUT);
        TagSet targets = TagSet.ofName("idle");
        var _ = core.getTagOperations().dropIdleTags(targets, 0, CompletableFuture::new, options);
        scenario.runForMillis(100);
        scenario.simulation.awaitResult(core.getWrites()
                .applyTagStep(new TagStep.Resolve(1, false, 0), WriteOptions.withTimeout(Scenario.TIMEOUT)));

        // This attempt shares the operation of the first one.
        CompletableFuture<Boolean> repetition = core.getTagOperations()
                .dropIdleTags(targets, 0, () -> CompletableFuture.completedFuture(true), options);
        scenario.runForMillis(1000);

        assertThat(repetition).isCompletedExceptionally();
    }

    @Test
    void saveBesideADropOfItsTargetHasASerialOutcome() {
        delayOppositeRanges();
        awaitResult(CompletableFuture.allOf(startSave("n5", "large", OPTIONS), startDrop("n6", "target")));
        assertThat(countUsers("target")).isIn(0L, 6L);
    }

    @Test
    void saveBesideADropOfItsSourceHasASerialOutcome() {
        delayOppositeRanges();
        CompletableFuture<Long> save = startSave("n5", "large", OPTIONS);
        scenario.runForMillis(50);
        awaitResult(CompletableFuture.allOf(save, startDrop("n6", "large")));
        assertThat(countUsers("target")).isEqualTo(save.join()).isEqualTo(6);
        assertThatThrownBy(() -> awaitResult(startSave("n5", "large", OPTIONS))).hasMessageContaining("unknown_tag");
    }

    @ParameterizedTest
    @ValueSource(strings = {"save", "replace", "drop"})
    void operationThatReachesOneRangeChangesNothing(String kind) {
        interceptWrites(Interceptor.DROP, (sender, write) -> sender.equals("n6") && isInRightHalf(write));
        assertThatThrownBy(() -> awaitResult(startOperation(kind, "n6", "large")))
                .hasMessageContaining("timeout");
        healFaults();
        assertThat(countUsers("target")).isEqualTo(2);
        assertThat(awaitResult(startSave("n5", "large", OPTIONS))).isEqualTo(6);
    }

    @Test
    void operationThatFinishesTheHolderOfItsLocksKeepsItsTimeout() {
        dropStepsForRightHalf(TagStep.Resolve.class);
        assertThatThrownBy(() -> awaitResult(startSave("n5", "large", OPTIONS))).hasMessageContaining("is committed");
        scenario.simulation.getNetwork().setInterceptor((_, _, message) -> {
            if (hasStep(message, TagStep.Resolve.class)) {
                return Interceptor.DROP;
            }
            return hasStep(message, TagStep.Expire.class) ? 30 * DELAY_NANOS : 0;
        });

        CompletableFuture<Void> drop = startDrop("n6", "target");
        scenario.simulation.runFor(OPTIONS.timeout().plusMillis(200));

        assertThat(drop).isCompletedExceptionally();
    }

    @Test
    void clusterFinishesACommittedSaveAfterASplitAMoveAndAPowerLoss() {
        dropStepsForRightHalf(TagStep.Resolve.class);
        assertThatThrownBy(() -> awaitResult(startSave("n5", "large", OPTIONS))).hasMessageContaining("is committed");
        scenario.splitRange(2 * RIGHT_RANGE_ID);
        scenario.placeRange(2 * RIGHT_RANGE_ID, List.of("n4", "n5", "n3"));
        scenario.placeRange(0, List.of("n4", "n5", "n3"));
        scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        healFaults();
        waitUntilOperationsFinish();
        assertThat(countUsers("target")).isEqualTo(6);
    }

    @Test
    void replaceOfAKilledCoordinatorLeavesNoTrace() {
        long digest = computeRightHalfDigest();
        long knownCount = countUsers("ALL");
        TagReplacement replacement = beginReplacement(TagSet.ofName("new"));
        awaitResult(replacement.addMembers(createBatch(Kind.ADD, "new", 1L << 40)));
        assertThat(countUsers("ANY(*) OR ALL")).isEqualTo(knownCount);
        scenario.getNode("n5").getMachine().killProcess();
        waitUntilOperationsFinish();
        assertThat(computeRightHalfDigest()).isEqualTo(digest);
    }

    @Test
    void updatesDuringALongReplaceAreOrderedAfterIt() {
        long firstId = 1L << 40;
        long knownCount = countUsers("ALL");
        TagReplacement replacement = beginReplacement(TagSet.ofName("target"));
        awaitResult(replacement.addMembers(createBatch(Kind.ADD, "target", firstId, firstId + 1, firstId + 2)));
        updateTag(Kind.ADD, "target", 3);
        updateTag(Kind.REMOVE, "target", firstId + 1, firstId + 4);
        updateTag(Kind.DELETE_USERS, UpdateBatch.NO_TAG, firstId + 2, firstId + 5);
        awaitResult(startDrop("n6", "small"));
        scenario.runForMillis(10_000);
        assertThat(countUsers("target")).isEqualTo(3);
        awaitResult(replacement.addMembers(createBatch(Kind.ADD, "target", firstId + 3, firstId + 4, firstId + 5)));
        awaitResult(replacement.commit());

        assertThat(countUsers("ALL")).isEqualTo(knownCount + 4);
        updateTag(Kind.ADD, "expected", 3, firstId, firstId + 3);
        assertThat(countUsers("target XOR expected")).isZero();
    }

    @Test
    void replaceOmitsUsersWhoWereSuppressedAtAnyTimeSinceItsStart() {
        long firstId = 1L << 40;
        updateTag(Kind.SUPPRESS_USERS, UpdateBatch.NO_TAG, firstId, firstId + 1);
        TagReplacement replacement = beginReplacement(TagSet.ofName("target"));
        awaitResult(replacement.addMembers(createBatch(Kind.ADD, "target", firstId, firstId + 2)));
        updateTag(Kind.SUPPRESS_USERS, UpdateBatch.NO_TAG, firstId + 2, firstId + 3);
        updateTag(Kind.UNSUPPRESS_USERS, UpdateBatch.NO_TAG, firstId + 1, firstId + 3, firstId + 4);
        awaitResult(replacement.addMembers(createBatch(Kind.ADD, "target", firstId + 1, firstId + 3, firstId + 4)));
        awaitResult(replacement.commit());

        updateTag(Kind.ADD, "expected", firstId + 4);
        assertThat(countUsers("target XOR expected")).isZero();
    }

    @Test
    void hedgedAndRepeatedSaveTakesEffectOnce() {
        WriteOptions request = new WriteOptions("producer", 2, OPTIONS.timeout());
        delayOppositeRanges();
        CompletableFuture<Long> hedge = startSave("n6", "target XOR large", request);
        assertThat(awaitResult(startSave("n5", "target XOR large", request))).isEqualTo(4);
        assertThat(awaitResult(hedge)).isEqualTo(4);
        waitUntilOperationsFinish();
        assertThat(awaitResult(startSave("n4", "target XOR large", request))).isEqualTo(4);
        assertThatThrownBy(
                        () -> awaitResult(startSave("n4", "small", new WriteOptions("producer", 1, OPTIONS.timeout()))))
                .hasMessageContaining("is stale");
        assertThat(countUsers("target")).isEqualTo(4);
    }

    @Test
    void retryOfACommittedSaveNamesItsUnknownTags() {
        WriteOptions request = new WriteOptions("producer", 1, OPTIONS.timeout());
        for (String nodeId : List.of("n5", "n6")) {
            assertThat(awaitResult(getCore(nodeId)
                                    .getTagOperations()
                                    .saveTag("target", "small AND NOT typo", true, request))
                            .unknownTags())
                    .containsExactly("typo");
        }
    }

    @Test
    void retryOfACommittedDropReportsAnUnknownCount() {
        WriteOptions request = new WriteOptions("producer", 1, OPTIONS.timeout());
        TagSet targets = TagSet.ofName("small");
        assertThat(awaitResult(getCore("n5").getTagOperations().dropTags(targets, request)))
                .isOne();
        assertThat(awaitResult(getCore("n6").getTagOperations().dropTags(targets, request)))
                .isEqualTo(-1);
    }

    @Test
    void retryOfAnAbortedSaveTakesEffect() {
        WriteOptions request = new WriteOptions("producer", 1, OPTIONS.timeout());
        dropStepsForRightHalf(TagStep.Stage.class);
        assertThatThrownBy(() -> awaitResult(startSave("n5", "target XOR large", request)))
                .hasMessageContaining("timeout");
        waitUntilOperationsFinish();
        healFaults();
        assertThat(awaitResult(startSave("n6", "target XOR large", request))).isEqualTo(4);
    }

    @Test
    void operationCoversAllTagsOfAPrefix() {
        updateTag(Kind.ADD, "day:1", LARGE_IDS);
        TagReplacement replacement = beginReplacement(TagSet.ofPrefix("day:"));
        awaitResult(replacement.addMembers(createBatch(Kind.ADD, "day:2", SMALL_IDS)));
        assertThatThrownBy(() -> awaitResult(startSave("n6", "ANY(d*)", OPTIONS)))
                .hasMessageContaining("overloaded");
        awaitResult(replacement.commit());
        assertThat(awaitResult(startSave("n6", "day:1", OPTIONS))).isZero();
        assertThat(countUsers("ANY(day:*)")).isEqualTo(2);

        awaitResult(getCore("n6").getTagOperations().dropTags(new TagSet(List.of("small"), List.of("day:")), OPTIONS));
        assertThat(countUsers("ANY(day:*, small)")).isZero();
        assertThat(countUsers("large")).isEqualTo(6);
    }

    private TagReplacement beginReplacement(TagSet targets) {
        return awaitResult(getCore("n5").getTagOperations().beginReplacement(targets, OPTIONS));
    }

    private void dropStepsForRightHalf(Class<? extends TagStep> stepType) {
        interceptWrites(
                Interceptor.DROP,
                (_, write) -> isInRightHalf(write)
                        && write.operation() instanceof Operation.ChangeTags(TagStep step)
                        && stepType.isInstance(step));
    }

    private void waitUntilOperationsFinish() {
        scenario.simulation.waitUntil(
                () -> scenario.cluster
                        .findLeader(0)
                        .findReplica(0)
                        .getView()
                        .tagRegistry()
                        .openOperations()
                        .isEmpty(),
                Duration.ofSeconds(5));
    }

    private long computeRightHalfDigest() {
        return ReplicaData.getData(scenario.cluster.findLeader(RIGHT_RANGE_ID).findReplica(RIGHT_RANGE_ID))
                .computeDigest();
    }

    /** Changes the tag "target"; a save or replace gives it the members of {@code source}. */
    private CompletableFuture<?> startOperation(String kind, String nodeId, String source) {
        return switch (kind) {
            case "save" -> startSave(nodeId, source, OPTIONS);
            case "drop" -> startDrop(nodeId, "target");
            default ->
                ModelWrite.replaceTag(
                        getCore(nodeId),
                        "target",
                        createBatch(Kind.ADD, "target", source.equals("small") ? SMALL_IDS : LARGE_IDS),
                        OPTIONS);
        };
    }

    private CompletableFuture<Long> startSave(String nodeId, String expression, WriteOptions options) {
        return getCore(nodeId)
                .getTagOperations()
                .saveTag("target", expression, false, options)
                .thenApply(response -> response.count());
    }

    private CompletableFuture<Void> startDrop(String nodeId, String tag) {
        return getCore(nodeId)
                .getTagOperations()
                .dropTags(TagSet.ofName(tag), OPTIONS)
                .thenAccept(_ -> {});
    }

    /** Makes the writes of n5 arrive first in the left half, and those of n6 in the right half. */
    private void delayOppositeRanges() {
        interceptWrites(DELAY_NANOS, (sender, write) -> sender.equals(isInRightHalf(write) ? "n5" : "n6"));
    }

    private void interceptWrites(long delayNanos, BiPredicate<String, Write> filter) {
        scenario.simulation
                .getNetwork()
                .setInterceptor((sender, _, message) -> message instanceof WriteFrame frame
                                && frame.proposals().stream()
                                        .anyMatch(proposal -> filter.test(sender, proposal.write()))
                        ? delayNanos
                        : 0);
    }

    private static boolean hasStep(Record message, Class<? extends TagStep> type) {
        return message instanceof WriteFrame frame
                && frame.proposals().stream()
                        .anyMatch(proposal -> proposal.write().operation() instanceof Operation.ChangeTags(TagStep step)
                                && type.isInstance(step));
    }

    private void healFaults() {
        scenario.simulation.getNetwork().setInterceptor(null);
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.cluster.waitUntilRecovered();
    }

    private static boolean isInRightHalf(Write write) {
        return RIGHT_HALF.contains(write.interval());
    }

    private static UpdateBatch createBatch(Kind kind, String tag, long... userIds) {
        return new UpdateBatch.Builder().append(kind, tag, IdSet.of(userIds)).build();
    }

    private void updateTag(Kind kind, String tag, long... userIds) {
        awaitResult(getCore("n4").getWrites().update(createBatch(kind, tag, userIds), OPTIONS));
    }

    private long countUsers(String expression) {
        return awaitResult(getCore("n4").getQueries().count(expression, new ReadOptions(IdInterval.ALL, true, 5000)))
                .count();
    }

    private NodeCore getCore(String nodeId) {
        return scenario.getNode(nodeId).findCore();
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        return scenario.simulation.awaitResult(future);
    }
}
