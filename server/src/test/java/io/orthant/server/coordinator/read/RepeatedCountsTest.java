package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.ADMIN_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.server.coordinator.read.ReadCluster.TestNode;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.ReplicaData;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares repeated counts with a model of each user's tags. */
class RepeatedCountsTest {
    private static final int RANGE_COUNT = 2;
    private static final long RANGE_SIZE = 1 << 19;
    private static final int USERS_PER_CHUNK = 12;
    private static final WriteOptions WRITE = WriteOptions.withTimeout(Duration.ofSeconds(30));
    private static final ReadOptions READ = new ReadOptions(IdInterval.ALL, true, 30_000);

    private record Audience(String expression, Predicate<Set<String>> condition) {}

    private static final List<Audience> AUDIENCES = List.of(
            new Audience("a", tags -> tags.contains("a")),
            new Audience("NOT a", tags -> !tags.contains("a")),
            new Audience("a XOR b", tags -> tags.contains("a") != tags.contains("b")),
            new Audience("ANY(day:*)", tags -> countDays(tags, 0, 99) > 0),
            new Audience("ANY(day:2 TO day:7) AND NOT b", tags -> countDays(tags, 2, 7) > 0 && !tags.contains("b")),
            new Audience("AT_LEAST(2, day:*, a)", tags -> countDays(tags, 0, 99) + (tags.contains("a") ? 1 : 0) >= 2));

    private final Map<Long, Set<String>> tagsByUser = new TreeMap<>();
    private ReadCluster cluster;
    private Simulation simulation;
    private Random random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void repeatsAreExactThroughEveryKindOfChange(long seed) {
        startCluster(seed);
        for (int step = 0; step < 100; step++) {
            switch (random.nextInt(20)) {
                case 0 -> dropTag(drawTag());
                case 1 -> replaceTag(drawTag());
                case 2 -> saveComplement(drawTag());
                case 3, 4 -> deleteUsers(drawUsers(3));
                case 5 -> splitRange();
                case 6 -> restartNode();
                case 7 -> simulation.runFor(Duration.ofSeconds(random.nextInt(40)));
                case 8, 9, 10, 11 -> updateTag(Kind.REMOVE, drawTag(), drawUsers(40));
                default -> updateTag(Kind.ADD, drawTag(), drawUsers(20));
            }
            assertCounts(drawNode());
        }
        assertThat(cluster.sumCounter("orthant.read.maintained.counts"))
                .isGreaterThan(cluster.sumCounter("orthant.read.pass.counts") / 3);
    }

    @Test
    void aNewTagInsideAPatternNeedsNoScan() {
        startCluster(1);
        assertCounts(drawNode());
        updateTag(Kind.ADD, "day:5", drawUsers(2));

        assertThat(countScans(drawNode())).isZero();
    }

    @Test
    void theReplicaThatTakesOverNeedsNoScan() {
        startCluster(1);
        for (int repeat = 0; repeat < 2; repeat++) {
            assertCounts(drawNode());
            simulation.runFor(Duration.ofSeconds(1));
        }
        String leaderNodeId = cluster.listRanges().getFirst().leaderNodeId();
        TestNode survivor = cluster.getNodeExcept(List.of(leaderNodeId));
        updateTag(Kind.ADD, "b", drawUsers(2));
        cluster.getNode(leaderNodeId).process().pause();

        assertThat(countScans(survivor)).isZero();
    }

    @Test
    void aFrequentCountIsSharedRarely() {
        startCluster(1);
        for (int index = 0; index < 400; index++) {
            countUsers(drawNode(), "a");
            simulation.runFor(Duration.ofMillis(10));
        }

        double receivedCount = cluster.sumCounter("orthant.read.received.counts");
        assertThat(receivedCount).isPositive().isLessThan(cluster.sumCounter("orthant.read.pass.counts") / 2);
    }

    @Test
    void aCountOfAPartOfARangeIsNeitherStoredNorReused() {
        startCluster(1);
        IdInterval part = new IdInterval(0, 65_535);
        long expected = tagsByUser.entrySet().stream()
                .filter(user -> part.contains(user.getKey()) && user.getValue().contains("a"))
                .count();
        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(simulation
                            .awaitResult(drawNode().queries().count("a", new ReadOptions(part, true, 5_000)))
                            .count())
                    .isEqualTo(expected);
            assertCounts(drawNode());
        }
    }

    /** The edits of a dropped tag are under an ID that the pattern no longer selects. */
    @Test
    void aDropIsSeenAfterTheDictionaryHasForgottenItsTags() {
        startCluster(1);
        UpdateBatch.Builder days = new UpdateBatch.Builder();
        long[] userIds = drawUsers(20);
        IntStream.range(0, 5_000).forEach(index -> days.append(Kind.ADD, "old:" + index, IdSet.of(userIds)));
        simulation.awaitResult(drawNode().writes().update(days.build(), WRITE));
        assertThat(countUsers(drawNode(), "ANY(old:*)")).isEqualTo(userIds.length);
        TagDictionary dictionary = cluster.getNode(
                        cluster.listRanges().getFirst().leaderNodeId())
                .process()
                .getEnvironment()
                .nativeHeap()
                .getTagDictionary();
        int epoch = dictionary.getEpoch();

        simulation.awaitResult(drawNode().tags().dropTags(TagSet.ofPrefix("old:"), WRITE));
        simulation.waitUntil(() -> dictionary.getEpoch() != epoch, Duration.ofSeconds(25));

        assertThat(countUsers(drawNode(), "ANY(old:*)")).isZero();
    }

    @Test
    void aRenumberingKeepsCountsExact() {
        startCluster(1);
        // Users that are far apart get listed rows, which their deletion leaves unused.
        long[] userIds =
                LongStream.range(0, 20_000).map(index -> (index + 1) << 24).toArray();
        updateTag(Kind.ADD, "a", userIds);
        assertCounts(drawNode());
        long rowEpoch = readLastRowEpoch();

        deleteUsers(LongStream.of(userIds).limit(19_000).toArray());
        for (int second = 0; readLastRowEpoch() == rowEpoch; second += 10) {
            assertThat(second).as("seconds without a renumbering").isLessThan(900);
            assertCounts(drawNode());
            simulation.runFor(Duration.ofSeconds(10));
        }
        updateTag(Kind.ADD, "b", LongStream.of(userIds).skip(19_990).toArray());

        assertCounts(drawNode());
    }

    private long readLastRowEpoch() {
        TestNode leader = cluster.getNode(cluster.listRanges().getLast().leaderNodeId());
        return ReplicaData.getData(leader.replicas().findReplicaContaining(Long.MAX_VALUE))
                .getEditPosition()
                .rowEpoch();
    }

    private void startCluster(long seed) {
        cluster = new ReadCluster(seed, 3, FanOut.DEFAULT).createRanges(RANGE_COUNT, RANGE_SIZE);
        simulation = cluster.simulation;
        random = new Random(seed);
        for (String tag : List.of("a", "b", "day:1", "day:3")) {
            updateTag(Kind.ADD, tag, drawUsers(80));
        }
    }

    private void assertCounts(TestNode entry) {
        for (Audience audience : AUDIENCES) {
            assertThat(countUsers(entry, audience.expression))
                    .as(audience.expression)
                    .isEqualTo(tagsByUser.values().stream()
                            .filter(audience.condition)
                            .count());
        }
    }

    private double countScans(TestNode entry) {
        double before =
                cluster.sumCounter("orthant.read.pass.counts") - cluster.sumCounter("orthant.read.maintained.counts");
        assertCounts(entry);
        return cluster.sumCounter("orthant.read.pass.counts")
                - cluster.sumCounter("orthant.read.maintained.counts")
                - before;
    }

    private long countUsers(TestNode entry, String expression) {
        return simulation.awaitResult(entry.queries().count(expression, READ)).count();
    }

    private void updateTag(Kind kind, String tag, long[] userIds) {
        simulation.awaitResult(drawNode().writes().update(createBatch(kind, tag, userIds), WRITE));
        for (long userId : userIds) {
            if (kind == Kind.ADD) {
                tagsByUser.computeIfAbsent(userId, _ -> new HashSet<>()).add(tag);
            } else if (tagsByUser.containsKey(userId)) {
                tagsByUser.get(userId).remove(tag);
            }
        }
    }

    private void deleteUsers(long[] userIds) {
        simulation.awaitResult(drawNode().writes().update(createBatch(Kind.DELETE_USERS, "", userIds), WRITE));
        LongStream.of(userIds).forEach(tagsByUser::remove);
    }

    private void dropTag(String tag) {
        simulation.awaitResult(drawNode().tags().dropTags(TagSet.ofName(tag), WRITE));
        tagsByUser.values().forEach(tags -> tags.remove(tag));
    }

    private void replaceTag(String tag) {
        long[] userIds = drawUsers(60);
        TagReplacement replacement =
                simulation.awaitResult(drawNode().tags().beginReplacement(TagSet.ofName(tag), WRITE));
        simulation.awaitResult(replacement.addMembers(createBatch(Kind.ADD, tag, userIds)));
        assertCounts(drawNode());
        simulation.awaitResult(replacement.commit());
        tagsByUser.values().forEach(tags -> tags.remove(tag));
        LongStream.of(userIds)
                .forEach(userId ->
                        tagsByUser.computeIfAbsent(userId, _ -> new HashSet<>()).add(tag));
    }

    private void saveComplement(String tag) {
        simulation.awaitResult(drawNode().tags().saveTag(tag, "NOT " + tag, true, WRITE));
        for (Set<String> tags : tagsByUser.values()) {
            if (!tags.remove(tag)) {
                tags.add(tag);
            }
        }
    }

    private void splitRange() {
        long atId = random.nextLong(RANGE_COUNT * RANGE_SIZE) & -65_536L;
        if (cluster.listRanges().stream()
                .noneMatch(range -> range.descriptor().interval().firstId() == atId)) {
            simulation.awaitResult(drawNode().admin().split(atId, ADMIN_TIMEOUT));
        }
    }

    private void restartNode() {
        TestNode node = drawNode();
        node.machine().killProcess();
        assertCounts(cluster.getNodeExcept(List.of(node.getNodeId())));
        cluster.restartNode(node.getNodeId());
        simulation.runFor(Duration.ofSeconds(5));
    }

    private static UpdateBatch createBatch(Kind kind, String tag, long[] userIds) {
        return new UpdateBatch.Builder().append(kind, tag, IdSet.of(userIds)).build();
    }

    private static long countDays(Set<String> tags, int firstDay, int lastDay) {
        return tags.stream()
                .filter(tag -> tag.startsWith("day:"))
                .mapToInt(tag -> Integer.parseInt(tag.substring("day:".length())))
                .filter(day -> day >= firstDay && day <= lastDay)
                .count();
    }

    private String drawTag() {
        return random.nextBoolean() ? "day:" + random.nextInt(10) : random.nextBoolean() ? "a" : "b";
    }

    private long[] drawUsers(int maxCount) {
        return LongStream.generate(
                        () -> (random.nextLong(RANGE_COUNT * RANGE_SIZE) & -65_536L) + random.nextInt(USERS_PER_CHUNK))
                .limit(maxCount)
                .distinct()
                .sorted()
                .toArray();
    }

    private TestNode drawNode() {
        return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    }
}
