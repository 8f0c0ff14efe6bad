package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each operation drops 4,000 names of 256 bytes, and so encodes to 1 MB. */
class LargeTagStepTest extends AdmissionFixture {
    private static final int RANGE_COUNT = 8;

    @Test
    void chargesADropOnceForEachRangeThatLogsIt() {
        splitRanges();
        Operation stage = new Operation.ChangeTags(new TagStep.Stage(1, createDrop("old")));

        List<CompletableFuture<Outcome>> results = LongStream.range(0, RANGE_COUNT)
                .mapToObj(rangeId -> startOperation("n1", rangeId, stage))
                .toList();

        assertThat(results.stream().map(this::awaitOutcome))
                .containsOnly(Outcome.DONE, Outcome.BUSY)
                .filteredOn(Outcome.DONE::equals)
                .hasSize(3);
    }

    @Test
    void rangesShareTheDroppedNamesAfterARestart() {
        splitRanges();
        for (long rangeId = 0; rangeId < 2; rangeId++) {
            for (TagStep step : List.of(new TagStep.Stage(1, createDrop("old")), new TagStep.Resolve(1, true, 0))) {
                assertThat(awaitOutcome(startOperation("n1", rangeId, new Operation.ChangeTags(step))))
                        .isEqualTo(Outcome.DONE);
            }
        }
        simulation.runFor(Duration.ofSeconds(2));

        restartNode("n2");
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getFirstDroppedName(0)).isSameAs(getFirstDroppedName(1));
    }

    @Test
    void largeOperationWaitsWhileTheOpenOnesAreLarge() {
        addUsers(0, 1);
        TagStep.Begin first = new TagStep.Begin(1, createDrop("first"), null);
        TagStep.Begin second = new TagStep.Begin(2, createDrop("second"), null);
        assertThat(proposeStep(first)).isEqualTo(Outcome.DONE);

        assertThat(proposeStep(second)).isEqualTo(Outcome.BUSY);
        assertThat(proposeStep(first)).isEqualTo(Outcome.DONE);
        assertThat(proposeStep(new TagStep.Begin(3, new TagOperation.Drop(TagSet.ofName("small")), null)))
                .isEqualTo(Outcome.DONE);

        assertThat(proposeStep(new TagStep.Decide(1, false))).isEqualTo(Outcome.DONE);
        assertThat(proposeStep(new TagStep.Finish(1))).isEqualTo(Outcome.DONE);
        assertThat(proposeStep(second)).isEqualTo(Outcome.DONE);
    }

    private Outcome proposeStep(TagStep step) {
        simulation.runFor(Duration.ofSeconds(1));
        return proposeOnce(new Operation.ChangeTags(step));
    }

    private String getFirstDroppedName(long rangeId) {
        return hosts.get("n2")
                .findReplica(rangeId)
                .getView()
                .tagVersions()
                .records()
                .getFirst()
                .fromName();
    }

    private void splitRanges() {
        for (int chunkIndex = RANGE_COUNT - 1; chunkIndex > 0; chunkIndex--) {
            split(chunkIndex);
        }
        simulation.runFor(Duration.ofSeconds(1));
    }

    private static TagOperation createDrop(String prefix) {
        List<String> names = IntStream.range(0, 4000)
                .mapToObj(index -> "%-256s".formatted(prefix + index).replace(' ', 'x'))
                .toList();
        return new TagOperation.Drop(new TagSet(names, List.of()));
    }
}
