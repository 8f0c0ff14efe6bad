package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.WriteOptions;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The nodes have heaps of 16 MiB. */
class LargeRequestScenarioTest {
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(Duration.ofSeconds(20));

    private final Scenario scenario = new Scenario();

    @Test
    void refusesAnUpdateAboveAnEighthOfTheHeap() {
        IdSet userIds = IdSet.of(
                new SplittableRandom(1).longs(400_000, 0, Long.MAX_VALUE).toArray());
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.REMOVE, "large", userIds)
                .build();
        assertThat(batch.getBytes().length).isBetween(2 << 20, 5 << 20);

        CompletableFuture<Void> update =
                scenario.getEndpoint().findCore().getWrites().update(batch, OPTIONS);

        String outcome = scenario.simulation.awaitResult(update.handle((_, error) -> String.valueOf(error)));
        assertThat(outcome).contains("the limit for this heap is 2097152");
    }
}
