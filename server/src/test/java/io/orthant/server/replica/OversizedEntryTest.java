package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.range.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OversizedEntryTest extends AdmissionFixture {
    private static final int RANGE_COUNT = 3;

    @Test
    void nodeAppliesOneOversizedEntryAtATime() {
        for (int index = RANGE_COUNT - 1; index > 0; index--) {
            split(index);
        }
        simulation.runFor(Duration.ofSeconds(2));

        List<CompletableFuture<Outcome>> outcomes = LongStream.range(0, RANGE_COUNT)
                .mapToObj(rangeId -> startOperation("n1", rangeId, createLargeUpdate(rangeId, 400_000)))
                .toList();
        simulation.waitUntil(
                () -> {
                    hosts.values()
                            .forEach(host ->
                                    assertThat(countApplyingReplicas(host)).isLessThan(2));
                    return outcomes.stream().allMatch(CompletableFuture::isDone);
                },
                TIMEOUT);

        assertThat(outcomes).allMatch(outcome -> outcome.join() == Outcome.DONE);
        for (long rangeId = 0; rangeId < RANGE_COUNT; rangeId++) {
            awaitCount(rangeId, 1, "n1", "n2", "n3");
        }
    }

    private static long countApplyingReplicas(ReplicaHost host) {
        return host.getReplicas().stream()
                .filter(replica -> replica.getApplier().findIdleStore() == null)
                .count();
    }
}
