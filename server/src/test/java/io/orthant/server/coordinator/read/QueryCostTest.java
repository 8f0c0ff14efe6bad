package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.CountResponse;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other clients wait for a query only if it is cheap, however it is written. */
class QueryCostTest {
    private static final int RANGE_COUNT = 2;
    private static final int RANGE_SIZE = 1 << 20;
    private static final int USER_COUNT = RANGE_COUNT * RANGE_SIZE;
    private static final int PATTERN_TAG_COUNT = 60_000;

    private final Set<CostClass> frameClasses = EnumSet.noneOf(CostClass.class);
    private ReadCluster cluster;
    private QueryCoordinator queries;

    @Test
    void aShortTagRangeOrPatternIsAsNarrowAsItsList() {
        startCluster(FanOut.DEFAULT);
        addPatternTags(100);
        for (String expression : List.of("t10 OR t11 OR t12", "ANY(t10 TO t12)", "AT_LEAST(1, t1*)")) {
            assertThat(runQuery(queries.count(expression, EVERYWHERE)).count()).isPositive();
        }
        assertThat(frameClasses).containsExactly(CostClass.NARROW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongPatternLeavesTheRoundOfTheOthers(boolean usesDelegates) {
        startCluster(usesDelegates ? FanOut.FORWARD_TREE : FanOut.DEFAULT);
        addPatternTags(PATTERN_TAG_COUNT);
        CompletableFuture<CountResponse> wide = queries.count("ANY(t*)", EVERYWHERE);

        assertThat(runQuery(queries.count("a", EVERYWHERE)).count()).isEqualTo(USER_COUNT);
        assertThat(wide).isNotDone();
        assertThat(runQuery(wide).count()).isEqualTo(PATTERN_TAG_COUNT);
        assertThat(frameClasses).contains(CostClass.WIDE);
    }

    @Test
    void samplesCountAsWork() {
        startCluster(FanOut.DEFAULT);
        long sampleSize = runQuery(queries.count(createSample(0), EVERYWHERE)).count();
        assertThat(frameClasses).containsExactly(CostClass.NARROW);

        List<String> samples =
                IntStream.range(0, 20).mapToObj(QueryCostTest::createSample).toList();
        assertThat(runQuery(queries.countAll(samples, EVERYWHERE)).counts()).startsWith(sampleSize);
        assertThat(frameClasses).containsExactly(CostClass.NARROW, CostClass.WIDE);

        String union = String.join(
                " OR ",
                IntStream.range(0, 200).mapToObj(QueryCostTest::createSample).toList());
        assertThat(runQuery(queries.count(union, EVERYWHERE)).count()).isEqualTo(USER_COUNT);
        assertThat(frameClasses).containsExactly(CostClass.NARROW, CostClass.WIDE, CostClass.BULK);
    }

    @Test
    void deferredOverlapsAndPagesAreComplete() {
        startCluster(FanOut.DEFAULT);
        addPatternTags(PATTERN_TAG_COUNT);

        assertThat(runQuery(queries.computeOverlap(List.of("a", "ANY(t*)"), EVERYWHERE))
                        .counts()[0])
                .containsExactly(USER_COUNT, PATTERN_TAG_COUNT);
        assertThat(frameClasses).contains(CostClass.WIDE);
        frameClasses.clear();
        assertThat(runQuery(queries.listUsers("ANY(t*)", 3, EVERYWHERE, _ -> {}))
                        .userIds())
                .containsExactly(0, 1, 2);
        assertThat(frameClasses).contains(CostClass.WIDE);
    }

    @Test
    void aLongTextOrManyResultsNeverShareAFrame() {
        startCluster(FanOut.DEFAULT);
        runQuery(queries.count(String.join(" XOR ", Collections.nCopies(2_000, "a")), EVERYWHERE));
        runQuery(queries.countAll(Collections.nCopies(100, "a"), EVERYWHERE));

        assertThat(frameClasses).doesNotContain(CostClass.NARROW).isNotEmpty();
    }

    private void startCluster(FanOut fanOut) {
        cluster = new ReadCluster(1, 3, fanOut).createRanges(RANGE_COUNT, RANGE_SIZE);
        cluster.addUsers("a", LongStream.range(0, USER_COUNT).toArray());
        queries = cluster.nodes.getFirst().queries();
        cluster.nodes.forEach(node -> node.process().getTransport().setMessageFilter(message -> {
            if (message instanceof Message.Call(long _, long _, Request.Frame frame)
                    && !frame.jobs().isEmpty()) {
                frameClasses.add(frame.costClass());
            }
            return true;
        }));
    }

    /** Each has one user. */
    private void addPatternTags(int tagCount) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        IntStream.range(0, tagCount).forEach(index -> batch.append(UpdateBatch.Kind.ADD, "t" + index, IdSet.of(index)));
        runQuery(cluster.nodes
                .getFirst()
                .writes()
                .update(batch.build(), WriteOptions.withTimeout(Duration.ofSeconds(30))));
    }

    private <T> T runQuery(CompletableFuture<T> query) {
        return cluster.simulation.awaitResult(query);
    }

    private static String createSample(int salt) {
        return "SAMPLE(0, 50, \"" + salt + "\")";
    }
}
