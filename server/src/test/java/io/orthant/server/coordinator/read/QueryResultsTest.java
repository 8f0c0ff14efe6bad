package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.api.*;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.TagsResponse;
import io.orthant.client.api.UserResponse;
import io.orthant.client.api.UsersResponse;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.ExportPlan;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.report.Reports;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.*;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every kind of query with sorted sets, and checks its errors. */
class QueryResultsTest {
    private static final long RANGE_SIZE = 1 << 22;
    private static final int RANGE_COUNT = 4;

    private final ReadCluster cluster = new ReadCluster(1, 12, FanOut.DEFAULT).createRanges(RANGE_COUNT, RANGE_SIZE);
    private final Simulation simulation = cluster.simulation;
    private final QueryCoordinator queries = cluster.nodes.getLast().queries();
    private final Map<String, TreeSet<Long>> model = new TreeMap<>(TagNames.ORDER);

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05})
    void resultsEqualTheModel(double lossRate) throws IOException {
        SplittableRandom random = new SplittableRandom(2);
        for (String tag : List.of("a", "b", "age:1", "age:2", "age:\uFFFD", "age:\uD83D\uDE00", "x".repeat(256))) {
            addUsers(
                    tag,
                    random.longs(random.nextInt(1, 600), 0, 1_000)
                            .map(value -> value * 17_000)
                            .toArray());
        }
        addUsers("a", 1L << 40, Long.MAX_VALUE);
        addUsers("only last", Long.MAX_VALUE - 1);
        simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(lossRate, lossRate, lossRate, 20_000_000));
        for (IdInterval interval : List.of(
                IdInterval.ALL,
                new IdInterval(17_000, 2 * RANGE_SIZE + 5),
                new IdInterval(1L << 40, 1L << 40),
                new IdInterval(5, 4))) {
            ReadOptions options = new ReadOptions(interval, false, 30_000);
            long[] a = select("a", interval, _ -> true);
            long[] b = select("b", interval, _ -> true);
            long both = select("a", interval, model.get("b")::contains).length;
            long[] audience = select("a", interval, id -> !model.get("b").contains(id));
            String expression = "a AND NOT b AND NOT 'only last'";

            assertThat(simulation.awaitResult(queries.count(expression, options)))
                    .isEqualTo(new CountResponse(audience.length, null, null));
            assertThat(simulation
                            .awaitResult(queries.countAll(List.of("a", "a AND b"), options))
                            .counts())
                    .containsExactly(a.length, both);
            assertThat(simulation
                            .awaitResult(queries.computeOverlap(List.of("a", "b"), options))
                            .counts())
                    .isDeepEqualTo(new long[][] {{a.length, both}, {both, b.length}});
            assertThat(readPages(expression, options)).containsExactly(audience);
            assertThat(cluster.readExport(
                            openExport(queries, expression, ExportFormat.TEXT, options), ExportFormat.TEXT, () -> {}))
                    .containsExactly(audience);
            assertThat(cluster.readExport(
                            openExport(queries, expression, ExportFormat.ROARING64, options),
                            ExportFormat.ROARING64,
                            () -> {}))
                    .containsExactly(audience);
            assertThat(simulation.awaitResult(queries.planExport(expression, options)).parts().stream()
                            .mapToLong(ExportPlan.Part::count)
                            .sum())
                    .isEqualTo(audience.length);

            List<TagCount> expected = model.keySet().stream()
                    .map(tag -> new TagCount(tag, select(tag, interval, model.get("a")::contains).length))
                    .filter(tagCount -> tagCount.count() > 0)
                    .sorted(Comparator.comparingLong(TagCount::count).reversed())
                    .toList();
            BreakdownResponse breakdown =
                    simulation.awaitResult(queries.computeBreakdown("a", TagSelection.ALL, options));
            assertThat(breakdown.count()).isEqualTo(a.length);
            assertThat(breakdown.tags())
                    .filteredOn(tagCount -> tagCount.count() > 0)
                    .isEqualTo(expected);
            assertThat(simulation
                            .awaitResult(queries.computeBreakdown(
                                    "a",
                                    TagSelection.ofTags(List.of("b", "a", "b")).withTop(1),
                                    options))
                            .tags())
                    .containsExactly(new TagCount("a", a.length));
        }
        List<TagCount> listed = new ArrayList<>();
        String fromTag = null;
        do {
            TagsResponse page = simulation.awaitResult(queries.listTags("", fromTag, 3, EVERYWHERE));
            listed.addAll(page.tags());
            fromTag = page.nextTag();
        } while (fromTag != null);
        assertThat(listed)
                .isEqualTo(model.keySet().stream()
                        .map(tag -> new TagCount(tag, model.get(tag).size()))
                        .toList());
    }

    @Test
    void refusesAnUpdateAboveAThirdOfTheHeap() {
        ReadCluster small = new ReadCluster(1, 3, FanOut.DEFAULT, false, 0, 1 << 20);
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(
                        UpdateBatch.Kind.ADD,
                        "a",
                        IdSet.of(new SplittableRandom(1)
                                .longs(100_000, 0, Long.MAX_VALUE)
                                .toArray()))
                .build();
        CompletableFuture<Long> update =
                small.nodes.getFirst().writes().update(batch, WriteOptions.withTimeout(Duration.ofSeconds(30)));
        assertThat(small.awaitError(update, ErrorCode.LIMIT_EXCEEDED).getDetail())
                .contains("send fewer pairs");
        small.awaitError(small.nodes.getLast().queries().count("a", EVERYWHERE), ErrorCode.UNKNOWN_TAG);
    }

    @Test
    void refusesASaveWhoseAudienceWouldExhaustTheHeap() {
        ReadCluster small = new ReadCluster(1, 3, FanOut.DEFAULT, false, 0, 64 << 20);
        long[] everyOtherId = new long[IdSet.WORD_COUNT];
        Arrays.fill(everyOtherId, 0x5555_5555_5555_5555L);
        // Each part takes 1 MiB as a bitset, and a save may hold two copies in 16 MiB.
        for (int part = 0; part < 9; part++) {
            IdSet.Builder ids = new IdSet.Builder();
            for (int chunk = 0; chunk < 128; chunk++) {
                ids.addChunk(part * 128L + chunk, everyOtherId);
            }
            UpdateBatch batch = new UpdateBatch.Builder()
                    .append(UpdateBatch.Kind.ADD, "part-" + part, ids.build())
                    .build();
            small.simulation.awaitResult(
                    small.nodes.getFirst().writes().update(batch, WriteOptions.withTimeout(Duration.ofSeconds(30))));
        }
        QueryCoordinator coordinator = small.nodes.getLast().queries();
        small.simulation.awaitResult(coordinator.checkSave("part-0", EVERYWHERE));
        assertThat(small.awaitError(coordinator.checkSave("ALL", EVERYWHERE), ErrorCode.LIMIT_EXCEEDED)
                        .getDetail())
                .contains("split");
    }

    @Test
    void trialOfASaveIgnoresALongerTimeout() {
        addUsers("a", 1);
        cluster.nodes.forEach(node ->
                node.machine().setMaxWorkerDelayNanos(Duration.ofHours(1).toNanos()));
        long startNanos = simulation.getNanoTime();
        cluster.awaitError(queries.checkSave("a", new ReadOptions(IdInterval.ALL, false, 100_000)), ErrorCode.TIMEOUT);
        assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos)).isLessThan(Duration.ofSeconds(11));
    }

    @Test
    void unknownTagNamesNearMatches() {
        addUsers("churned", 3 * RANGE_SIZE);
        ReadOptions firstRange = new ReadOptions(new IdInterval(0, 9), false, 5_000);
        assertThat(cluster.awaitError(queries.count("chruned", firstRange), ErrorCode.UNKNOWN_TAG)
                        .getDetail())
                .contains("chruned", "churned");
        cluster.awaitError(queries.count("ANY(x*)", EVERYWHERE), ErrorCode.UNKNOWN_TAG);
        cluster.awaitError(queries.checkSave("churned OR x", EVERYWHERE), ErrorCode.UNKNOWN_TAG);
        cluster.awaitError(
                queries.computeBreakdown("ALL", TagSelection.ofTags(List.of("x")), EVERYWHERE), ErrorCode.UNKNOWN_TAG);
        assertThat(simulation.awaitResult(queries.count("churned OR ANY(ch*) OR ANY(\"\"*)", firstRange)))
                .isEqualTo(new CountResponse(0, null, null));
        assertThat(simulation.awaitResult(queries.count("NOT x", new ReadOptions(IdInterval.ALL, true, 5_000))))
                .isEqualTo(new CountResponse(1, null, List.of("x")));
        assertThat(simulation.awaitResult(
                        queries.count("churned OR ANY(x*)", new ReadOptions(firstRange.interval(), true, 5_000))))
                .isEqualTo(new CountResponse(0, null, List.of("x*")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostMajorityFailsOnlyItsRange(boolean isKilled) {
        addUsers("a", 1, RANGE_SIZE);
        addUsers("b", RANGE_SIZE);
        addUsers("c", 2 * RANGE_SIZE);
        List<String> faultyNodes = cluster.listRanges().get(1).getVoterNodeIds().subList(0, 2);
        for (String nodeId : faultyNodes) {
            if (isKilled) {
                cluster.getNode(nodeId).machine().killProcess();
            } else {
                cluster.getNode(nodeId).process().pause();
            }
        }
        assertThat(cluster.awaitError(queries.count("a", EVERYWHERE), ErrorCode.RANGE_UNAVAILABLE)
                        .getFailedRanges())
                .containsExactly(new FailedRange(RANGE_SIZE, 2 * RANGE_SIZE, null));
        ReadOptions firstRange = new ReadOptions(new IdInterval(0, RANGE_SIZE - 1), false, 100);
        assertThat(simulation.awaitResult(queries.count("a OR b OR c", firstRange)))
                .isEqualTo(new CountResponse(1, List.of("b"), null));
        assertThat(simulation.awaitResult(
                        queries.count("a OR b OR c", new ReadOptions(firstRange.interval(), true, 100))))
                .isEqualTo(new CountResponse(1, List.of("b"), null));

        if (isKilled) {
            cluster.restartNode(faultyNodes.getFirst());
            simulation.runFor(Duration.ofSeconds(5));
        } else {
            cluster.getNode(faultyNodes.getFirst()).process().resume();
        }
        assertThat(simulation.awaitResult(queries.count("a", EVERYWHERE)).count())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(ExportFormat.class)
    void exportSurvivesSplitAndFailoverOfLaterRange(ExportFormat format) throws IOException {
        long[] audience = LongStream.range(0, RANGE_COUNT * RANGE_SIZE / 128)
                .map(value -> value * 128)
                .toArray();
        cluster.addUsers("a", audience);
        QueryCoordinator entry = cluster.nodes.getFirst().queries();
        long[] exported = cluster.readExport(openExport(entry, "a", format, EVERYWHERE), format, () -> {
            simulation.awaitResult(
                    cluster.nodes.getFirst().admin().split(3 * RANGE_SIZE + RANGE_SIZE / 2, ReadCluster.ADMIN_TIMEOUT));
            cluster.getNode(cluster.listRanges().get(3).leaderNodeId())
                    .machine()
                    .killProcess();
        });
        assertThat(exported).isEqualTo(audience);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportWithALengthFailsIfAFailoverChangesIt(boolean grows) {
        long[] audience = LongStream.range(0, RANGE_COUNT * RANGE_SIZE / 128)
                .map(value -> value * 128)
                .toArray();
        cluster.addUsers("a", audience);
        ReadCluster.TestNode entry = cluster.nodes.getFirst();
        ExportStream stream =
                simulation.awaitResult(entry.queries().openExport("a", ExportFormat.TEXT, true, EVERYWHERE));

        assertThatThrownBy(() -> cluster.readExport(stream, ExportFormat.TEXT, () -> {
                    assertThat(stream.findByteCount())
                            .isEqualTo(LongStream.of(audience)
                                    .map(userId -> (userId + "\n").length())
                                    .sum());
                    UpdateBatch change = new UpdateBatch.Builder()
                            .append(
                                    grows ? UpdateBatch.Kind.ADD : UpdateBatch.Kind.REMOVE,
                                    "a",
                                    IdSet.of(3 * RANGE_SIZE, 3 * RANGE_SIZE + 1))
                            .build();
                    simulation.awaitResult(
                            entry.writes().update(change, WriteOptions.withTimeout(ReadCluster.ADMIN_TIMEOUT)));
                    cluster.getNode(cluster.listRanges().get(3).leaderNodeId())
                            .machine()
                            .killProcess();
                }))
                .hasMessageContaining("range_unavailable");
    }

    @Test
    void exportFailsIfAHalfSentVersionIsLost() {
        cluster.addUsers(
                "a",
                LongStream.range(0, RANGE_SIZE / 8)
                        .map(value -> RANGE_SIZE + value * 8)
                        .toArray());
        ExportStream stream = openExport(queries, "a", ExportFormat.TEXT, EVERYWHERE);
        assertThatThrownBy(() -> cluster.readExport(stream, ExportFormat.TEXT, () -> {
                    cluster.addUsers("a", RANGE_SIZE + 1, 2 * RANGE_SIZE - 1);
                    cluster.getNode(cluster.listRanges().get(1).leaderNodeId())
                            .machine()
                            .killProcess();
                }))
                .hasMessageContaining("range_unavailable");
    }

    /** Any entry makes another version, also that of an election or of another tag. */
    @ParameterizedTest
    @CsvSource({"TEXT, false", "TEXT, true", "ROARING64, true"})
    void exportGoesOnInANewerVersionThatHasTheSentIds(ExportFormat format, boolean needsLength) throws IOException {
        long[] audience = LongStream.range(0, 400_000)
                .map(value -> RANGE_COUNT * RANGE_SIZE + value * 100)
                .toArray();
        cluster.addUsers("a", audience);
        ReadCluster.TestNode leader =
                cluster.getNode(cluster.listRanges().getLast().leaderNodeId());
        QueryCoordinator entry =
                cluster.getNodeExcept(List.of(leader.getNodeId())).queries();
        ExportStream stream = simulation.awaitResult(entry.openExport("a", format, needsLength, EVERYWHERE));

        long[] exported = cluster.readExport(stream, format, () -> {
            cluster.addUsers("other", audience[0]);
            leader.process().pause();
        });

        assertThat(exported).isEqualTo(audience);
    }

    @Test
    void exportFailsIfANewerVersionOfTheSameSizeLacksASentId() {
        cluster.addUsers(
                "a",
                LongStream.range(0, RANGE_SIZE / 8)
                        .map(value -> RANGE_SIZE + value * 8)
                        .toArray());
        ExportStream stream = openExport(queries, "a", ExportFormat.TEXT, EVERYWHERE);
        UpdateBatch change = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.REMOVE, "a", IdSet.of(RANGE_SIZE))
                .append(UpdateBatch.Kind.ADD, "a", IdSet.of(RANGE_SIZE + 1))
                .build();
        assertThatThrownBy(() -> cluster.readExport(stream, ExportFormat.TEXT, () -> {
                    simulation.awaitResult(cluster.nodes
                            .getFirst()
                            .writes()
                            .update(change, WriteOptions.withTimeout(ReadCluster.ADMIN_TIMEOUT)));
                    cluster.getNode(cluster.listRanges().get(1).leaderNodeId())
                            .machine()
                            .killProcess();
                }))
                .hasMessageContaining("range_unavailable");
    }

    @Test
    void exportKeepsItsVersionAfterALostBlock() throws IOException {
        long[] audience = LongStream.range(0, RANGE_SIZE / 8)
                .map(value -> RANGE_SIZE + value * 8)
                .toArray();
        cluster.addUsers("a", audience);
        AtomicInteger lostCount = new AtomicInteger();
        ExportStream stream = openExport(queries, "a", ExportFormat.TEXT, EVERYWHERE);

        long[] exported = cluster.readExport(stream, ExportFormat.TEXT, () -> {
            cluster.addUsers("a", RANGE_SIZE + 1, 2 * RANGE_SIZE - 1);
            // A node refuses the blocks that were queued on a connection when it was reset.
            simulation
                    .getNetwork()
                    .setRewriter((_, _, message) -> message instanceof Message.Reply reply
                                    && reply.response() instanceof Response.IdBlock
                                    && lostCount.getAndIncrement() < 2
                            ? new Message.Reply(reply.callId(), new Response.Refusal(), reply.times())
                            : message);
        });

        assertThat(lostCount).hasValueGreaterThan(2);
        assertThat(exported).isEqualTo(audience);
    }

    /** 20,000 chunks fit one block, but not the summary that the encoder retains. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20_000, 60_000})
    void roaringExportOfOneRangeEqualsTheModel(int chunkCount) throws IOException {
        long[] userIds = LongStream.range(0, chunkCount)
                .map(index -> RANGE_COUNT * RANGE_SIZE + (index << 18))
                .toArray();
        addUsers("a", userIds);
        assertThat(cluster.readExport(
                        openExport(queries, "a", ExportFormat.ROARING64, EVERYWHERE), ExportFormat.ROARING64, () -> {}))
                .isEqualTo(userIds);
    }

    /** A node sums its ranges by chunks of names. Every tag is in two ranges, and the pages end inside and at the end of a chunk. */
    @Test
    void listsThousandsOfTagsThatDifferByRange() {
        ReadCluster small = new ReadCluster(1, 3, FanOut.DEFAULT).createRanges(RANGE_COUNT, RANGE_SIZE);
        List<TagCount> expected = new ArrayList<>();
        for (int index = 0; index < 4_096; index++) {
            long rangeIndex = index / 1_400;
            small.addUsers("t" + (10_000 + index), rangeIndex * RANGE_SIZE + index, 3 * RANGE_SIZE + index % 7);
            expected.add(new TagCount("t" + (10_000 + index), 2));
        }

        for (int limit : new int[] {1_500, 2_047, 2_048, 10_000}) {
            List<TagCount> listed = new ArrayList<>();
            String fromTag = null;
            do {
                TagsResponse page = small.simulation.awaitResult(
                        small.nodes.getLast().queries().listTags("t", fromTag, limit, EVERYWHERE));
                listed.addAll(page.tags());
                fromTag = page.nextTag();
            } while (fromTag != null);

            assertThat(listed).isEqualTo(expected);
        }
    }

    /** Tags differ by range, so a tag that one range omits may be the largest in total. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void largestTagsEqualTheModel(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int usersPerRange = 2_000;
        for (int tagIndex = 0; tagIndex < 60; tagIndex++) {
            int maxSize = tagIndex == 0 ? 4 * usersPerRange : usersPerRange / (seed == 1 ? 40 : 1 + tagIndex / seed);
            addUsers(
                    "t" + tagIndex,
                    LongStream.range(0, RANGE_COUNT)
                            .flatMap(range -> random.longs(
                                    random.nextInt(1, maxSize), range * RANGE_SIZE, range * RANGE_SIZE + usersPerRange))
                            .toArray());
        }
        addUsers(
                "all",
                LongStream.range(0, (long) RANGE_COUNT * usersPerRange)
                        .map(index -> index / usersPerRange * RANGE_SIZE + index % usersPerRange)
                        .toArray());
        // The first is below the threshold of the top 2 in each range, and still larger than the second.
        addUsers(
                "u:even",
                LongStream.range(0, RANGE_COUNT * 200)
                        .map(index -> index / 200 * RANGE_SIZE + index % 200)
                        .toArray());
        addUsers("u:local", LongStream.range(0, 700).toArray());
        addUsers("u:other", LongStream.range(RANGE_SIZE, RANGE_SIZE + 700).toArray());

        // These audiences are too small for any threshold, and have no user in most tags.
        addUsers("few", 3, RANGE_SIZE + 5, RANGE_SIZE + 6);
        addUsers("outsider", RANGE_SIZE - 1);

        for (String audience : List.of("all", "t0", "t5", "few", "outsider")) {
            for (String prefix : List.of("t", "t1", "u:", "v")) {
                for (int top : new int[] {1, 2, 5, 20, 100}) {
                    List<TagCount> expected = model.keySet().stream()
                            .filter(tag -> tag.startsWith(prefix))
                            .map(tag -> new TagCount(
                                    tag, select(tag, IdInterval.ALL, model.get(audience)::contains).length))
                            .sorted(Comparator.comparingLong(TagCount::count).reversed())
                            .limit(top)
                            .toList();
                    TagSelection selection = TagSelection.ofPrefix(prefix).withTop(top);
                    assertThat(simulation.awaitResult(
                                    queries.computeBreakdown("'" + audience + "'", selection, EVERYWHERE)))
                            .as("%s of %s", selection, audience)
                            .isEqualTo(new BreakdownResponse(model.get(audience).size(), expected, null, null));
                }
            }
        }
        assertThat(simulation
                        .awaitResult(queries.computeBreakdown(
                                "few AND outsider", TagSelection.ofPrefix("t").withTop(2), EVERYWHERE))
                        .tags())
                .containsExactly(new TagCount("t0", 0), new TagCount("t1", 0));
    }

    @Test
    void breakdownRestartsWhenANodeOfItsTreePauses() {
        addUsers("a", 1, RANGE_SIZE, 2 * RANGE_SIZE);
        ReadCluster.TestNode faultyNode =
                cluster.getNode(cluster.listRanges().get(1).leaderNodeId());
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.CountTags) {
                faultyNode.process().pause();
            }
        });
        assertThat(simulation
                        .awaitResult(queries.computeBreakdown("a", TagSelection.ALL, EVERYWHERE))
                        .tags())
                .containsExactly(new TagCount("a", 3));
    }

    @Test
    void burstSharesFramesAndIsNotRefused() {
        addUsers("a", 1, RANGE_SIZE);
        AtomicInteger callCount = new AtomicInteger();
        simulation
                .getNetwork()
                .setObserver((_, _, _, message, _) -> callCount.addAndGet(message instanceof Message.Call ? 1 : 0));
        List<CompletableFuture<CountResponse>> counts = IntStream.range(0, 300)
                .mapToObj(_ -> queries.count("a", EVERYWHERE))
                .toList();
        assertThat(counts)
                .allSatisfy(count ->
                        assertThat(simulation.awaitResult(count).count()).isEqualTo(2));
        assertThat(callCount.get())
                .as("a majority of each range, per batch of 128")
                .isLessThanOrEqualTo(3 * 2 * RANGE_COUNT);
    }

    @Test
    void clientWithTooManyCountsStillExportsAndBlocksNoOtherClient() {
        addUsers("a", 1);
        List<? extends CompletableFuture<?>> counts = IntStream.range(0, 3_000)
                .mapToObj(_ -> queries.count("a", EVERYWHERE))
                .toList();
        CompletableFuture<?> otherCount = queries.count("a", EVERYWHERE.withClientId(1));
        simulation
                .awaitResult(queries.openExport("a", ExportFormat.TEXT, EVERYWHERE))
                .close();
        simulation.awaitResult(otherCount);
        cluster.awaitError(counts.getLast(), ErrorCode.OVERLOADED);
    }

    @Test
    void exportsAreLimitedUntilTheyAreClosed() {
        addUsers("a", 1);
        List<CompletableFuture<ExportStream>> exports = IntStream.range(0, 500)
                .mapToObj(_ -> queries.openExport("a", ExportFormat.TEXT, EVERYWHERE))
                .toList();
        cluster.awaitError(exports.getLast(), ErrorCode.OVERLOADED);
        exports.subList(0, 300).forEach(export -> simulation.awaitResult(export).close());
        assertThat(openExport(queries, "a", ExportFormat.TEXT, EVERYWHERE).getUnverifiedTags())
                .isEmpty();
    }

    @Test
    void responsesListTheMissingDaysOfDateRanges() {
        addUsers("d:2027-02-27", 1);
        addUsers("d:2027-03-01T17:30", 3 * RANGE_SIZE);
        addUsers("e:2027-02-28:x", 2);
        addUsers("e:2027-03-01:xy", 3);
        String window = "ANY(d:2027-02-26 TO d:2027-03-02)";
        List<String> expected = List.of("d:2027-02-26", "d:2027-02-28", "d:2027-03-02");
        ReadOptions allowing = new ReadOptions(IdInterval.ALL, true, 5_000);

        assertThat(simulation.awaitResult(queries.count(window, EVERYWHERE)))
                .isEqualTo(new CountResponse(2, null, null, expected, null));
        assertThat(simulation.awaitResult(queries.count("x OR " + window, allowing)))
                .isEqualTo(new CountResponse(2, null, List.of("x"), expected, null));
        assertThat(simulation
                        .awaitResult(queries.countAll(
                                List.of(
                                        "ANY(e:2027-02-28:x TO e:2027-03-01:x)",
                                        "ANY(d:2027-02-27 TO d:2027-02-28)",
                                        "ANY(d:2027-02-28 TO d:2027-03-01)"),
                                EVERYWHERE))
                        .missingDays())
                .containsExactly("e:2027-03-01:x", "d:2027-02-28");
        assertThat(simulation
                        .awaitResult(queries.computeBreakdown(window, new TagSelection("e:", null, null), EVERYWHERE))
                        .missingDays())
                .isEqualTo(expected);
        assertThat(simulation
                        .awaitResult(queries.planExport(window, EVERYWHERE))
                        .missingDays())
                .isEqualTo(expected);
        assertThat(simulation.awaitResult(
                        queries.count("ANY(d:2027-02-27 TO d:2027-02-27, d:2000-01-01 TO d:2027-03-31)", EVERYWHERE)))
                .as("a complete range, and one with an open end")
                .isEqualTo(new CountResponse(2, null, null));
        assertThat(simulation.awaitResult(queries.count("ANY(d:2027-02-27 TO d:2027-02-31)", EVERYWHERE)))
                .isEqualTo(new CountResponse(1, null, null, List.of("d:2027-02-28"), null));
        assertThat(simulation.awaitResult(queries.count("ANY(d:2027-03-01T00:00 TO d:2027-03-02T23:59)", EVERYWHERE)))
                .isEqualTo(new CountResponse(1, null, null, List.of("d:2027-03-02"), null));
        cluster.awaitError(queries.count("x OR " + window, EVERYWHERE), ErrorCode.UNKNOWN_TAG);
    }

    @Test
    void lookupListsOnlyTheDaysThatEveryRangeLacks() {
        addUsers("d:2027-01-01", 1);
        addUsers("d:2027-01-02", 3 * RANGE_SIZE);
        Reports reports = new Reports(queries, cluster.nodes.getLast().view());

        UserResponse user = simulation.awaitResult(reports.lookUpUser(
                IdSet.of(1), "", "ANY(d:2027-01-01 TO d:2027-01-03) AND d:2027-01-01 < 1e70", EVERYWHERE));

        assertThat(user.matches()).isTrue();
        assertThat(user.missingDays()).containsExactly("d:2027-01-03");
    }

    @Test
    void queryDuringAnUpgradeSendsOnlyWhatRelease040CanCheck() {
        addUsers("v.f1.2026-12-31T10", 1);
        String hours = "ANY(v.f1.2026-12-30T00 TO v.f1.2026-12-31T23)";
        String newYear = "ANY(v.f1.2026-12-31 TO v.f1.2027-01-01)";

        cluster.maxFeatureVersion = 1;
        assertThat(simulation.awaitResult(queries.count(hours, EVERYWHERE)))
                .isEqualTo(new CountResponse(1, null, null));
        cluster.awaitError(queries.count(newYear, EVERYWHERE), ErrorCode.INVALID_EXPRESSION);

        cluster.maxFeatureVersion = 2;
        assertThat(simulation.awaitResult(queries.count(hours, EVERYWHERE)))
                .isEqualTo(new CountResponse(1, null, null, List.of("v.f1.2026-12-30"), null));
        assertThat(simulation.awaitResult(queries.count(newYear, EVERYWHERE)))
                .isEqualTo(new CountResponse(1, null, null, List.of("v.f1.2027-01-01"), null));
    }

    @Test
    @ExpectedToFail(reason = "a range of over 1,100 days is not checked", message = "actual not to be null")
    void windowOfFourYearsListsItsMissingDays() {
        addUsers("d:2027-01-01", 1);

        assertThat(simulation
                        .awaitResult(queries.count("ANY(d:2023-01-01 TO d:2027-01-01)", EVERYWHERE))
                        .missingDays())
                .contains("d:2026-12-31");
    }

    @ParameterizedTest
    @CsvSource({
        "ios:15 TO ios:17, ios:16, ios:17.1",
        "q:Q2-26 TO q:Q2-27, q:Q2-26, q:Q4-26",
        "spend:1000 TO spend:2000, spend:1000, spend:1.500"
    })
    @ExpectedToFail(reason = "the names have a second reading", message = "expected: 2L.*but was: 1L")
    void tagRangeSelectsWhatItsAuthorMeant(String range, String selectedTag, String omittedTag) {
        addUsers(selectedTag, 1);
        addUsers(omittedTag, 2);

        assertThat(simulation
                        .awaitResult(queries.count("ANY(" + range + ")", EVERYWHERE))
                        .count())
                .isEqualTo(2);
    }

    private void addUsers(String tag, long... userIds) {
        cluster.addUsers(tag, userIds);
        Arrays.stream(userIds).forEach(model.computeIfAbsent(tag, _ -> new TreeSet<>())::add);
    }

    private long[] select(String tag, IdInterval interval, Predicate<Long> filter) {
        return model.get(tag).stream()
                .filter(interval::contains)
                .filter(filter)
                .mapToLong(Long::longValue)
                .toArray();
    }

    private long[] readPages(String expression, ReadOptions options) {
        LongStream.Builder ids = LongStream.builder();
        for (Long fromId = options.interval().firstId(); fromId != null; ) {
            ReadOptions rest = new ReadOptions(
                    new IdInterval(fromId, options.interval().lastId()), false, options.timeoutMillis());
            List<Integer> announcedSizes = new ArrayList<>();
            UsersResponse page = simulation.awaitResult(queries.listUsers(expression, 37, rest, announcedSizes::add));
            assertThat(announcedSizes).containsExactly(page.userIds().length);
            assertThat(page.userIds().length).isBetween(page.nextId() == null ? 0 : 37, 37);
            Arrays.stream(page.userIds()).forEach(ids);
            fromId = page.nextId();
        }
        return ids.build().toArray();
    }

    private ExportStream openExport(
            QueryCoordinator entry, String expression, ExportFormat format, ReadOptions options) {
        return simulation.awaitResult(entry.openExport(expression, format, options));
    }
}
