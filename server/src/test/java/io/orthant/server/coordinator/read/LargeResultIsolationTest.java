package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.UsersResponse;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first range is on n1 to n3 and healthy. The second is on n4, n5 and n1, and has lost its majority (I7). */
class LargeResultIsolationTest {
    private static final long RANGE_SIZE = 1 << 20;
    private static final int CLIENT_COUNT = 100;
    private static final TagSelection AGES = TagSelection.ofPrefix("age:");
    private static final ReadOptions FIRST_RANGE = new ReadOptions(new IdInterval(0, RANGE_SIZE - 1), false, 5_000);

    private final ReadCluster cluster = new ReadCluster(1, 5, FanOut.DEFAULT).createRanges(2, RANGE_SIZE);
    private final QueryCoordinator queries = cluster.getNode("n2").queries();

    @BeforeEach
    void cutOffTheMajorityOfTheSecondRange() {
        cluster.addUsers("age:20", 1, 2, RANGE_SIZE);
        cluster.addUsers("second", RANGE_SIZE);
        cluster.cutLinks(List.of("n4", "n5"), List.of("n1", "n2", "n3"));
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    @Test
    void queriesOfAnUnavailableRangeDoNotDelayThoseOfAnother() {
        List<CompletableFuture<BreakdownResponse>> failing = startBreakdowns("ALL", EVERYWHERE);

        CompletableFuture<BreakdownResponse> breakdown = queries.computeBreakdown("ALL", AGES, FIRST_RANGE);
        CompletableFuture<UsersResponse> page = queries.listUsers("ALL", 10_000, FIRST_RANGE, _ -> {});
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(breakdown)
                .isCompletedWithValueMatching(
                        response -> response.tags().getFirst().count() == 2);
        assertThat(page).isCompletedWithValueMatching(response -> response.userIds().length == 2);
        failing.forEach(query -> cluster.awaitError(query, ErrorCode.RANGE_UNAVAILABLE));
    }

    @Test
    void tagChecksInAnUnavailableRangeDoNotFailOtherQueries() {
        assertThat(startBreakdowns("second", FIRST_RANGE)).hasSize(CLIENT_COUNT);

        BreakdownResponse response = cluster.simulation.awaitResult(
                queries.computeBreakdown("ALL", AGES, new ReadOptions(FIRST_RANGE.interval(), false, 2_000)));

        assertThat(response.tags().getFirst().count()).isEqualTo(2);
    }

    @Test
    void queriesThatWaitWhenARangeFailsDoNotFailThoseOfAnother() {
        cluster.simulation.getNetwork().healLinks();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        List<CompletableFuture<BreakdownResponse>> waiting = IntStream.rangeClosed(1, 3 * CLIENT_COUNT)
                .mapToObj(clientId -> queries.computeBreakdown(
                        "ALL", AGES, new ReadOptions(IdInterval.ALL, false, 60_000).withClientId(clientId)))
                .toList();
        cluster.simulation.waitUntil(() -> waiting.stream().anyMatch(CompletableFuture::isDone), Duration.ofSeconds(1));
        cluster.cutLinks(List.of("n4", "n5"), List.of("n1", "n2", "n3"));

        BreakdownResponse response = cluster.simulation.awaitResult(queries.computeBreakdown("ALL", AGES, FIRST_RANGE));

        assertThat(response.tags().getFirst().count()).isEqualTo(2);
        cluster.awaitError(waiting.getLast(), ErrorCode.RANGE_UNAVAILABLE);
    }

    private List<CompletableFuture<BreakdownResponse>> startBreakdowns(String expression, ReadOptions options) {
        List<CompletableFuture<BreakdownResponse>> breakdowns = IntStream.rangeClosed(1, CLIENT_COUNT)
                .mapToObj(clientId -> queries.computeBreakdown(expression, AGES, options.withClientId(clientId)))
                .toList();
        cluster.simulation.runFor(Duration.ofMillis(100));
        return breakdowns;
    }
}
