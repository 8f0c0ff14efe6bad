package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.TagsResponse;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tags have long names and take three pages. Each has up to six of the 16 users of two ranges, so many tie. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PagedBreakdownTest {
    private static final long HEAP_BYTES = 68 << 20;
    private static final int PAGE_SIZE = 4_204;
    private static final int TAG_COUNT = 10_000;
    private static final long RANGE_SIZE = 1 << 20;
    private static final ReadOptions OPTIONS = new ReadOptions(IdInterval.ALL, false, 30_000);

    /** The audience has the even IDs. */
    private record Row(String tag, long count, long baseCount) {}

    private final List<Row> rows = new ArrayList<>();
    private ReadCluster cluster;
    private QueryCoordinator queries;
    private long maxReplyBytes;

    @BeforeAll
    void loadTags() {
        cluster = new ReadCluster(1, 7, FanOut.DEFAULT, false, 0, HEAP_BYTES).createRanges(2, RANGE_SIZE);
        queries = cluster.nodes.getLast().queries();
        long[] userIds = LongStream.range(0, 16)
                .map(index -> index / 8 * RANGE_SIZE + index)
                .toArray();
        cluster.addUsers(
                "even", LongStream.of(userIds).filter(id -> id % 2 == 0).toArray());
        SplittableRandom random = new SplittableRandom(1);
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int index = 0; index < TAG_COUNT; index++) {
            String tag = "url:%05d".formatted(index) + "x".repeat(240);
            IdSet members = IdSet.of(random.ints(random.nextInt(1, 7), 0, userIds.length)
                    .mapToLong(user -> userIds[user])
                    .toArray());
            batch.append(UpdateBatch.Kind.ADD, tag, members);
            rows.add(new Row(
                    tag,
                    LongStream.of(members.toArray()).filter(id -> id % 2 == 0).count(),
                    members.getCardinality()));
            if (index % 1_000 == 999) {
                cluster.simulation.awaitResult(cluster.nodes
                        .getFirst()
                        .writes()
                        .update(batch.build(), WriteOptions.withTimeout(Duration.ofSeconds(30))));
                batch = new UpdateBatch.Builder();
            }
        }
        cluster.simulation.getNetwork().setInterceptor((_, _, message) -> {
            if (message instanceof Message.Reply reply && reply.response() instanceof Response.TagTotals totals) {
                maxReplyBytes = Math.max(maxReplyBytes, totals.names().length + 8L * totals.counts().length);
            }
            return 0;
        });
    }

    @AfterEach
    void checkSizeOfReplies() {
        assertThat(maxReplyBytes).isBetween(1L, HEAP_BYTES / 64);
    }

    @ParameterizedTest
    @CsvSource({"10, , COUNT", "10, ALL, COUNT", "5000, , COUNT", ", , COUNT", "10, ALL, INDEX", ", ALL, INDEX"})
    void aBreakdownEqualsTheModel(Integer top, String base, TagSelection.Sort sort) {
        Comparator<Row> byCount = Comparator.comparingLong(row -> -row.count);
        Comparator<Row> byIndex = Comparator.comparingDouble(row -> -((double) row.count / row.baseCount));
        List<Row> expected = rows.stream()
                .sorted(sort == TagSelection.Sort.COUNT ? byCount : byIndex.thenComparing(byCount))
                .limit(top == null ? TAG_COUNT : top)
                .map(row -> base == null ? new Row(row.tag, row.count, -1) : row)
                .toList();

        List<TagCount> tags = cluster.simulation
                .awaitResult(
                        queries.computeBreakdown("even", new TagSelection("url:", null, top, base, sort, 0), OPTIONS))
                .tags();

        assertThat(tags.stream()
                        .map(tag -> new Row(tag.tag(), tag.count(), base == null ? -1 : tag.baseCount()))
                        .toList())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, PAGE_SIZE - 1, PAGE_SIZE, PAGE_SIZE + 1, 2 * PAGE_SIZE, TAG_COUNT - 1, TAG_COUNT, 100_000})
    void aListingEqualsTheModel(int limit) {
        TagsResponse listing = cluster.simulation.awaitResult(queries.listTags("url:", null, limit, OPTIONS));

        assertThat(listing.tags())
                .isEqualTo(rows.stream()
                        .limit(limit)
                        .map(row -> new TagCount(row.tag, row.baseCount))
                        .toList());
        assertThat(listing.nextTag()).isEqualTo(limit < TAG_COUNT ? rows.get(limit).tag : null);
    }

    @Test
    void theLargestTagsOfAnEmptyAudienceAreTheFirstOnes() {
        assertThat(cluster.simulation
                        .awaitResult(queries.computeBreakdown(
                                "even AND NOT even", new TagSelection("url:", null, 2), OPTIONS))
                        .tags())
                .containsExactly(new TagCount(rows.get(0).tag, 0), new TagCount(rows.get(1).tag, 0));
    }
}
