package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.ReadVersion;
import io.orthant.server.coordinator.read.export.ExportPlan;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.ReadTags;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.Admission;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagVersions;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each of four ranges, "old" and "target" have one user, and "new" has two others. */
class TagVersionsInReadsTest {
    private static final int RANGE_COUNT = 4;
    private static final long RANGE_SIZE = 1 << 20;
    private static final long[] OLD_IDS = listIds(0, 1);
    private static final long[] NEW_IDS = listIds(1, 3);
    private static final WriteOptions WRITE = WriteOptions.withTimeout(Duration.ofSeconds(30));
    private static final Duration READER_TIMEOUT = Duration.ofSeconds(60);
    private static final ReadOptions LAST_RANGE =
            new ReadOptions(new IdInterval(3 * RANGE_SIZE, Long.MAX_VALUE), false, 5_000);

    private ReadCluster cluster;
    private Simulation simulation;
    private ReadCluster.TestNode entry;
    private QueryCoordinator queries;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyReadSeesAHalfSwitchedSaveAsComplete(boolean usesDelegates) throws IOException {
        startCluster(usesDelegates);
        long operationId = stageOperation(TagOperation.Save.parse("target", "new"));
        assertThat(countUsers("target")).isEqualTo(4);
        switchOneRange(operationId);

        assertThat(countUsers("old OR new")).isEqualTo(12);
        assertThat(getRetryCount()).isZero();
        assertThat(countUsers("target")).isEqualTo(8);
        assertThat(getRetryCount()).isEqualTo(1);
        assertThat(countUsers("ANY(tar*)")).isEqualTo(8);
        assertThat(simulation
                        .awaitResult(queries.countAll(List.of("old", "target"), EVERYWHERE))
                        .counts())
                .containsExactly(4, 8);
        assertThat(simulation.awaitResult(queries.computeOverlap(List.of("new", "target"), EVERYWHERE))
                        .counts()[0])
                .containsExactly(8, 8);
        for (TagSelection selection :
                List.of(new TagSelection("t", null, null), new TagSelection(null, List.of("target"), null))) {
            assertThat(simulation
                            .awaitResult(queries.computeBreakdown("new", selection, EVERYWHERE))
                            .tags())
                    .containsExactly(new TagCount("target", 8));
        }
        assertThat(listTags("t")).containsExactly(new TagCount("target", 8));
        assertThat(simulation
                        .awaitResult(queries.listUsers("target", 100, EVERYWHERE, _ -> {}))
                        .userIds())
                .isEqualTo(NEW_IDS);
        for (ExportFormat format : ExportFormat.values()) {
            assertThat(exportTarget(format, EVERYWHERE, () -> {})).isEqualTo(NEW_IDS);
        }
        ExportPlan plan = simulation.awaitResult(queries.planExport("target", EVERYWHERE));
        assertThat(plan.count()).isEqualTo(8);
        assertThat(exportLastPart(plan)).hasSize(2);
        assertThat(simulation.awaitResult(queries.count("target", LAST_RANGE)).count())
                .as("the last range has still not switched")
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyReadSeesAHalfSwitchedDropAsComplete(boolean dropsPrefix) {
        startCluster(false);
        switchOneRange(
                stageOperation(new TagOperation.Drop(dropsPrefix ? TagSet.ofPrefix("ta") : TagSet.ofName("target"))));

        cluster.awaitError(queries.count("target", EVERYWHERE), ErrorCode.UNKNOWN_TAG);
        cluster.awaitError(queries.count("ANY(t*)", EVERYWHERE), ErrorCode.UNKNOWN_TAG);
        ReadOptions switchedRange = new ReadOptions(new IdInterval(RANGE_SIZE, 2 * RANGE_SIZE - 1), false, 5_000);
        cluster.awaitError(queries.count("target", switchedRange), ErrorCode.UNKNOWN_TAG);
        assertThat(simulation
                        .awaitResult(queries.count("target", new ReadOptions(IdInterval.ALL, true, 5_000)))
                        .count())
                .isZero();
        assertThat(listTags("")).extracting(TagCount::tag).containsExactly("new", "old");
        assertThat(simulation.awaitResult(queries.pinRanges(EVERYWHERE)))
                .hasSize(RANGE_COUNT)
                .allSatisfy(pin -> assertThat(cluster.getNode(pin.nodeId())
                                .queries()
                                .takePinnedVersion(pin)
                                .listTags("", null, 10))
                        .containsExactly("new", "old"));
    }

    @Test
    void aHalfSwitchedReplaceAddsItsUsersInAllRanges() {
        startCluster(false);
        stageReplaceWithNewUsers();
        assertThat(countUsers("NOT old")).isEqualTo(8);
        switchOneRange(1);

        assertThat(countUsers("NOT old")).isEqualTo(28);
        assertThat(simulation.awaitResult(queries.count("created", LAST_RANGE)).count())
                .isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"ALL, 32", "NOT old, 28", "SUM(old) < 1, 28"})
    void theBaseOfABreakdownHasTheUsersOfAHalfSwitchedReplaceInAllRanges(String base, long expectedCount) {
        startCluster(false);
        stageReplaceWithNewUsers();
        switchOneRange(1);

        TagSelection selection = new TagSelection("ne", null, null, base, TagSelection.Sort.INDEX, 0);
        assertThat(simulation
                        .awaitResult(queries.computeBreakdown("old", selection, EVERYWHERE))
                        .baseCount())
                .isEqualTo(expectedCount);
    }

    private void stageReplaceWithNewUsers() {
        UpdateBatch members = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "created", IdSet.of(listIds(10, 15)))
                .build();
        simulation.awaitResult(entry.tags()
                .beginReplacement(TagSet.ofName("created"), WRITE)
                .thenCompose(replacement -> replacement.addMembers(members)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSaveThatCompletesBetweenTwoRangesOfACountIsNoticed(boolean isForgotten) {
        startCluster(false);
        CompletableFuture<CountResponse> count = startDelayedCount("target", TagVersionsInReadsTest::readsLastRange);
        saveTag("target", "new");
        advanceWatermark(isForgotten);

        assertThat(count).isNotDone();
        simulation.getNetwork().setInterceptor(null);
        assertThat(simulation.awaitResult(count).count()).isEqualTo(8);
        assertThat(getRetryCount()).isEqualTo(1);
    }

    @Test
    void aTagThatIsCreatedBeforeTheCheckForUnknownTagsDoesNotCountAsEmpty() {
        startCluster(false);
        CompletableFuture<CountResponse> count = startDelayedCount(
                "created",
                frame -> frame.jobs().stream().anyMatch(job -> job.computation() instanceof Computation.CheckTags));
        saveTag("created", "new");

        assertThat(count).isNotDone();
        assertThat(simulation.awaitResult(count).count()).isEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsSucceedDuringBackToBackSaves(boolean usesDelegates) {
        startCluster(usesDelegates);
        CompletableFuture<Void> saves =
                CompletableFuture.allOf(repeatSaves(cluster.nodes.get(0), 100), repeatSaves(cluster.nodes.get(4), 100));
        List<CompletableFuture<CountResponse>> counts = new ArrayList<>();
        while (!saves.isDone()) {
            counts.add(queries.count("target", EVERYWHERE));
            simulation.runFor(Duration.ofMillis(3));
        }
        simulation.awaitResult(saves);

        assertThat(counts)
                .extracting(count -> simulation.awaitResult(count).count())
                .containsOnly(4L, 8L);
        assertThat(getRetryCount()).isPositive();
    }

    /** The ranges keep no version for so long an expression. */
    @Test
    void aCountThatMeetsAnotherSaveInEachAttemptNamesTheTag() {
        startCluster(false);
        CompletableFuture<?> saves = repeatSaves(cluster.nodes.getFirst(), 1_000);
        CompletableFuture<CountResponse> count =
                startDelayedCount("old OR target" + " OR old".repeat(2_000), TagVersionsInReadsTest::readsLastRange);

        assertThat(cluster.awaitError(count, ErrorCode.TAG_INCOMPLETE).getDetail())
                .contains("target")
                .doesNotContain("old");
        assertThat(saves).isNotDone();
    }

    @Test
    void aCountOverASlowLinkSucceedsBesideSaves() {
        startCluster(false);
        var _ = repeatSaves(cluster.nodes.getFirst(), 1_000);
        CompletableFuture<CountResponse> count = startDelayedCount("target", TagVersionsInReadsTest::readsLastRange);
        assertThat(simulation.awaitResult(count).count()).isIn(4L, 8L);
    }

    @Test
    @ExpectedToFail(
            reason = "ranges keep no replaced copy of a tag for a plan",
            message = "conflict: tag .target. was saved, replaced or dropped")
    void anExportByPartsOutlastsASave() throws IOException {
        startCluster(false);
        ExportPlan plan = simulation.awaitResult(queries.planExport("target", EVERYWHERE));
        saveTag("target", "new");
        assertThat(exportLastPart(plan)).containsExactly(3 * RANGE_SIZE);
    }

    /** A running read makes the ranges keep the plan's version, which has the user. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartAfterASaveNeverHasADeletedUser(boolean suppresses) {
        startCluster(false);
        ExportPlan plan = simulation.awaitResult(queries.planExport("target", EVERYWHERE));
        addReader(1, List.of("target"), List.of());
        saveTag("target", "old");
        IdSet userIds = IdSet.of(3 * RANGE_SIZE);
        simulation.awaitResult(
                suppresses
                        ? entry.writes().suppressUsers(userIds, WRITE)
                        : entry.writes().deleteUsers(userIds, WRITE));

        assertThat(getKeptBytes()).isPositive();
        assertThatThrownBy(() -> exportLastPart(plan)).hasMessageContainingAll("conflict", "target");
    }

    @Test
    void aPlanKeepsNoVersion() {
        startCluster(false);
        simulation.awaitResult(queries.planExport("target", EVERYWHERE));

        saveTag("target", "new");

        assertThat(getKeptBytes()).isZero();
    }

    @Test
    void readersOfDifferentTagsShareOneVersionPerSwitch() {
        startCluster(false);
        addReader(1, List.of("target"), List.of());
        saveTag("target", "old");
        double singleReaderBytes = getKeptBytes();
        for (int readerId = 2; readerId <= 50; readerId++) {
            addReader(readerId, List.of("target", "absent" + readerId), List.of());
        }

        saveTag("target", "old");

        assertThat(getKeptBytes()).isBetween(2 * singleReaderBytes, 5 * singleReaderBytes);
        simulation.runFor(READER_TIMEOUT.plusSeconds(2));
        assertThat(getKeptBytes()).as("after the readers' timeout").isZero();
    }

    /** An entry of a TreeMap takes up to 56 bytes, and each version has its own map. */
    @Test
    void aKeptVersionIsChargedTheHeapOfItsRecords() {
        startCluster(false);
        List<String> names =
                IntStream.range(0, 4_000).mapToObj(index -> "t" + index).toList();
        simulation.awaitResult(cluster.nodes.getFirst().tags().dropTags(new TagSet(names, List.of()), WRITE));
        addReader(1, List.of("target"), List.of());

        saveTag("target", "new");

        assertThat(getKeptBytes(cluster.getNode(cluster.listRanges().getLast().leaderNodeId())))
                .isGreaterThan(56.0 * names.size());
    }

    @Test
    void readersAreRefusedWhileTheirNamesFillTheLimit() {
        startCluster(false);
        List<String> names =
                IntStream.range(0, 2_000).mapToObj(index -> "t" + index).toList();
        for (int readerId = 1; readerId <= 20; readerId++) {
            addReader(readerId, names, List.of());
        }
        addReader(21, names, List.of("target"));
        saveTag("target", "new");
        assertThat(getKeptBytes()).isZero();

        simulation.runFor(READER_TIMEOUT.plusSeconds(2));
        addReader(22, names, List.of("target"));
        saveTag("target", "new");
        assertThat(getKeptBytes()).isPositive();
    }

    /** Two tags are saved independently, and "added" gains a user in every range before each count. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsFromKeptVersionsAreFreshAndUnmixed(boolean usesDelegates) {
        startCluster(usesDelegates);
        saveTag("second", "old");
        Random random = new Random(1);
        simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof Message.Call
                        ? Duration.ofMillis(random.nextInt(60)).toNanos()
                        : 0);
        CompletableFuture<Void> saves = CompletableFuture.allOf(
                repeatSaves(cluster.nodes.get(0), "target", 60), repeatSaves(cluster.nodes.get(4), "second", 60));
        Map<Integer, CompletableFuture<CountsResponse>> countsByAddedCount = new TreeMap<>();
        double maxKeptBytes = 0;

        for (int addedCount = RANGE_COUNT; !saves.isDone(); addedCount += RANGE_COUNT) {
            cluster.addUsers("added", listIds(addedCount, addedCount + 1));
            countsByAddedCount.put(addedCount, queries.countAll(List.of("target", "second", "added"), EVERYWHERE));
            simulation.runFor(Duration.ofMillis(10));
            maxKeptBytes = Math.max(maxKeptBytes, getKeptBytes());
        }

        assertThat(maxKeptBytes).isPositive();
        countsByAddedCount.forEach((addedCount, response) -> {
            long[] counts = simulation.awaitResult(response).counts();
            assertThat(List.of(counts[0], counts[1])).isSubsetOf(4L, 8L);
            assertThat(counts[2]).isGreaterThanOrEqualTo(addedCount);
        });
    }

    @Test
    void keptVersionsStayWithinASixteenthOfTheHeap() {
        startCluster(false);
        ReadCluster.TestNode holder =
                cluster.getNode(cluster.listRanges().getLast().leaderNodeId());
        long maxBytes = holder.process().getEnvironment().heapBytes() / 16;
        // Each tag is a bitset of 128 KiB.
        long[] userIds = LongStream.range(0, RANGE_SIZE / 2)
                .map(index -> 3 * RANGE_SIZE + 2 * index)
                .toArray();
        IntStream.range(0, 8).forEach(index -> cluster.addUsers("wide:" + index, userIds));
        addReader(1, List.of("target"), List.of("wide:"));
        List<Double> keptBytes = new ArrayList<>();

        for (int index = 0; index < maxBytes >> 19; index++) {
            saveTag("target", "new");
            keptBytes.add(getKeptBytes(holder));
        }

        assertThat(Collections.max(keptBytes)).isBetween(0.9 * (double) maxBytes, (double) maxBytes);
    }

    @Test
    void aPlanDoesNotExpireWithAnEarlierDrop() throws IOException {
        startCluster(false);
        saveTag("unrelated", "old");
        simulation.awaitResult(cluster.nodes.getFirst().tags().dropTags(TagSet.ofName("unrelated"), WRITE));
        ExportPlan plan = simulation.awaitResult(queries.planExport("target", EVERYWHERE));

        simulation.runFor(Duration.ofMinutes(16));

        assertThat(cluster.getNode(cluster.listRanges().getLast().leaderNodeId())
                        .replicas()
                        .findReplicaContaining(3 * RANGE_SIZE)
                        .getView()
                        .tagVersions()
                        .forgottenId())
                .isEqualTo(2);
        assertThat(exportLastPart(plan)).containsExactly(3 * RANGE_SIZE);
    }

    @ParameterizedTest
    @EnumSource(ExportFormat.class)
    void aStreamOutlastsASave(ExportFormat format) throws IOException {
        startCluster(false);
        long[] audience = enlargeTarget();
        assertThat(exportTarget(format, EVERYWHERE, () -> saveTag("target", "new")))
                .isEqualTo(audience);
    }

    @Test
    void aStreamFailsIfARangeIsPinnedAgainAfterASave() {
        startCluster(false);
        enlargeTarget();
        assertThatThrownBy(() -> exportTarget(ExportFormat.TEXT, EVERYWHERE, () -> {
                    saveTag("target", "new");
                    cluster.getNode(cluster.listRanges().getLast().leaderNodeId())
                            .machine()
                            .killProcess();
                }))
                .hasMessageContainingAll("tag_incomplete", "target");
    }

    @Test
    void aPartMatchesItsPlanUntilOneOfItsTagsChanges() throws IOException {
        startCluster(false);
        saveTag("target", "new");
        ExportPlan plan = simulation.awaitResult(queries.planExport("target", EVERYWHERE));
        advanceWatermark(false);
        assertThat(exportLastPart(plan)).hasSize(2);

        saveTag("target", "old");
        assertThatThrownBy(() -> exportLastPart(plan)).hasMessageContainingAll("conflict", "target");
        advanceWatermark(true);
        assertThatThrownBy(() -> exportLastPart(plan)).hasMessageContaining("conflict");
    }

    @Test
    @ExpectedToFail(reason = "next_id carries no version of the tags", message = "users of the next page")
    void pagesDoNotMixTwoSaves() {
        startCluster(false);
        long nextId = simulation
                .awaitResult(queries.listUsers("target", 2, EVERYWHERE, _ -> {}))
                .nextId();
        saveTag("target", "new");
        ReadOptions rest = EVERYWHERE.withInterval(new IdInterval(nextId, Long.MAX_VALUE));

        assertThat(simulation
                        .awaitResult(queries.listUsers("target", 100, rest, _ -> {}))
                        .userIds())
                .as("users of the next page")
                .containsExactly(2 * RANGE_SIZE, 3 * RANGE_SIZE);
    }

    @Test
    @ExpectedToFail(reason = "ranges keep no version for so long an expression", message = "tag_incomplete")
    void aLongCountOverASlowLinkSucceedsBesideSaves() {
        startCluster(false);
        var _ = repeatSaves(cluster.nodes.getFirst(), 1_000);
        CompletableFuture<CountResponse> count =
                startDelayedCount("target" + " OR target".repeat(1_000), TagVersionsInReadsTest::readsLastRange);
        assertThat(simulation.awaitResult(count).count()).isIn(4L, 8L);
    }

    /** The entry node holds no replica, so all its frames cross the network. */
    private void startCluster(boolean usesDelegates) {
        cluster = new ReadCluster(1, 3 * RANGE_COUNT + 1, usesDelegates ? FanOut.FORWARD_TREE : FanOut.DEFAULT)
                .createRanges(RANGE_COUNT, RANGE_SIZE);
        simulation = cluster.simulation;
        entry = cluster.nodes.getLast();
        queries = entry.queries();
        cluster.addUsers("old", OLD_IDS);
        cluster.addUsers("target", OLD_IDS);
        cluster.addUsers("new", NEW_IDS);
    }

    private static long[] listIds(long fromOffset, long toOffset) {
        return LongStream.range(0, RANGE_COUNT)
                .flatMap(index -> LongStream.range(index * RANGE_SIZE + fromOffset, index * RANGE_SIZE + toOffset))
                .toArray();
    }

    /** Makes the stream send its first bytes before it reads the last range, which is too large to share a request. */
    private long[] enlargeTarget() {
        long[] audience = listIds(0, 600_000);
        cluster.addUsers("target", audience);
        return audience;
    }

    private long stageOperation(TagOperation operation) {
        long operationId = Admission.decode(applyStep(new TagStep.Begin(1, operation, null)))
                .operationId();
        applyStep(new TagStep.Stage(operationId, operation));
        return operationId;
    }

    /** Leaves the state of a coordinator that has died after the commit, which lasts until the cluster notices. */
    private void switchOneRange(long operationId) {
        applyStep(new TagStep.Decide(operationId, true));
        RangeInfo range = cluster.listRanges().get(1);
        ReadCluster.TestNode leader = cluster.getNode(range.leaderNodeId());
        Write write = new Write(
                range.descriptor().interval(),
                "test",
                1,
                new Operation.ChangeTags(new TagStep.Resolve(operationId, true, 0)));
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        leader.process()
                .getEnvironment()
                .loop()
                .execute(() -> leader.replicas()
                        .findReplicaContaining(RANGE_SIZE)
                        .proposeWrite(write, (result, _) -> outcome.complete(result)));
        assertThat(simulation.awaitResult(outcome)).isEqualTo(Outcome.DONE);
    }

    /** Registers a read with all nodes, as a coordinator does after failed attempts. */
    private void addReader(long readerId, List<String> names, List<String> prefixes) {
        Message.KeepVersions message = new Message.KeepVersions(
                readerId, new ReadTags(new TagSet(names, prefixes), false), READER_TIMEOUT.toNanos());
        entry.process()
                .getEnvironment()
                .loop()
                .execute(() -> cluster.nodes.forEach(node ->
                        entry.process().getTransport().send(node.getNodeId(), Transport.Lane.INTERACTIVE, message)));
        simulation.runFor(Duration.ofMillis(20));
    }

    private long applyStep(TagStep step) {
        return simulation.awaitResult(entry.writes().applyTagStep(step, WRITE));
    }

    private void saveTag(String tag, String expression) {
        simulation.awaitResult(cluster.nodes.getFirst().tags().saveTag(tag, expression, false, WRITE));
    }

    private static CompletableFuture<?> repeatSaves(ReadCluster.TestNode node, int saveCount) {
        return repeatSaves(node, "target", saveCount);
    }

    private static CompletableFuture<?> repeatSaves(ReadCluster.TestNode node, String tag, int saveCount) {
        return saveCount == 0
                ? CompletableFuture.allOf()
                : node.tags()
                        .saveTag(tag, saveCount % 2 == 0 ? "new" : "old", false, WRITE)
                        .thenCompose(_ -> repeatSaves(node, tag, saveCount - 1));
    }

    /** Drops unrelated tags until the ranges no longer list the earlier operations, or have even deleted their records. */
    private void advanceWatermark(boolean deletesRecords) {
        for (int index = 0; index < 8; index++) {
            String prefix = "unrelated" + index + ":";
            List<String> names = IntStream.range(0, deletesRecords ? TagVersions.MAX_RECORD_COUNT / 4 : 1)
                    .mapToObj(number -> prefix + number)
                    .toList();
            simulation.awaitResult(cluster.nodes.getFirst().tags().dropTags(new TagSet(names, List.of()), WRITE));
        }
    }

    private CompletableFuture<CountResponse> startDelayedCount(String expression, Predicate<Request.Frame> isDelayed) {
        simulation
                .getNetwork()
                .setInterceptor((senderNodeId, _, message) -> senderNodeId.equals(entry.getNodeId())
                                && message instanceof Message.Call call
                                && call.request() instanceof Request.Frame frame
                                && isDelayed.test(frame)
                        ? Duration.ofSeconds(1).toNanos()
                        : 0);
        CompletableFuture<CountResponse> count = queries.count(expression, EVERYWHERE);
        simulation.runFor(Duration.ofMillis(20));
        return count;
    }

    private static boolean readsLastRange(Request.Frame frame) {
        return frame.targets().stream().anyMatch(target -> target.interval().lastId() == Long.MAX_VALUE);
    }

    private long countUsers(String expression) {
        return simulation.awaitResult(queries.count(expression, EVERYWHERE)).count();
    }

    private List<TagCount> listTags(String prefix) {
        return simulation
                .awaitResult(queries.listTags(prefix, null, 10, EVERYWHERE))
                .tags();
    }

    private long[] exportLastPart(ExportPlan plan) throws IOException {
        return exportTarget(
                ExportFormat.TEXT,
                LAST_RANGE.withVersion(ReadVersion.parseText(plan.version().toText())),
                () -> {});
    }

    private long[] exportTarget(ExportFormat format, ReadOptions options, Runnable afterFirstBlock) throws IOException {
        return cluster.readExport(
                simulation.awaitResult(queries.openExport("target", format, options)), format, afterFirstBlock);
    }

    private double getRetryCount() {
        return entry.process()
                .getEnvironment()
                .metrics()
                .counter("orthant.read.tag.retries")
                .count();
    }

    private double getKeptBytes() {
        return cluster.nodes.stream()
                .mapToDouble(TagVersionsInReadsTest::getKeptBytes)
                .sum();
    }

    private static double getKeptBytes(ReadCluster.TestNode node) {
        return node.process()
                .getEnvironment()
                .metrics()
                .get("orthant.read.replaced.bytes")
                .gauge()
                .value();
    }
}
