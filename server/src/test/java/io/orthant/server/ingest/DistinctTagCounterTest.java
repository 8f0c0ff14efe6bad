package io.orthant.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctTagCounterTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 60_000, 1_000_000})
    void countsEachNameOnce(int tagCount) {
        DistinctTagCounter counter = new DistinctTagCounter();
        for (int index = 0; index < 2 * tagCount; index++) {
            byte[] bytes = (index % 7 + "segment:" + index % tagCount).getBytes(UTF_8);
            counter.addName(bytes, 1, bytes.length - 1);
        }

        assertThat(counter.estimateCount()).isCloseTo(tagCount, withinPercentage(3));
    }
}
