package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.protocol.Computation;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Other clients wait for a query only if it is cheap. */
class QueryCostTest {
    private static final String SAMPLE = "a AND SAMPLE(0, 50, \"x\")";

    @Test
    void samplesAndRepeatedTagsCountAsWork() {
        assertThat(isCheap(List.of(SAMPLE))).isTrue();
        assertThat(isCheap(List.of(String.join(" XOR ", Collections.nCopies(20, "a")))))
                .isTrue();

        assertThat(isCheap(List.of(String.join(" XOR ", Collections.nCopies(3, "(" + SAMPLE + ")")))))
                .isFalse();
        assertThat(isCheap(Collections.nCopies(100, SAMPLE))).isFalse();
        assertThat(isCheap(List.of(String.join(" XOR ", Collections.nCopies(1_000, "a")))))
                .isFalse();
    }

    private static boolean isCheap(List<String> expressions) {
        return CheckedJob.parse(new Computation.Count(expressions)).isCheap();
    }
}
