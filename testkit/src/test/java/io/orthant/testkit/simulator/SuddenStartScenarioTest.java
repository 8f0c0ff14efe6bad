package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The smallest cluster with relays, on cold code and a quarter of a core per node. See journal/reproducing-the-collapse.md. */
class SuddenStartScenarioTest {
    private static final int NODE_COUNT = 32;
    private static final int WINDOW_SECONDS = 5;

    /** Of counts, and of updates. After a ramp, this cluster carries both with a p99 of 50 ms. */
    private static final int REQUESTS_PER_SECOND = 100;

    /** The cold nodes can serve about half of the updates, and may refuse the others. */
    private static final double MIN_SUCCESS_SHARE = 0.3;

    @Test
    void suddenStartKeepsGoodputAndRefusesTheExcess() {
        OverloadRun run = new OverloadRun(
                1,
                NODE_COUNT,
                SharedHosts.DEFAULT_NODES_PER_HOST,
                SharedHosts.DEFAULT_CORES_PER_NODE,
                MessageCostMeter.Costs.DEFAULT);
        var _ = run.measureWindow(WINDOW_SECONDS, REQUESTS_PER_SECOND, REQUESTS_PER_SECOND);

        OverloadRun.Window window = run.measureWindow(WINDOW_SECONDS, REQUESTS_PER_SECOND, REQUESTS_PER_SECOND);

        String table = "\n" + OverloadRun.HEADER + "\n" + window.row();
        for (OverloadRun.Outcomes outcomes : List.of(window.counts(), window.updates())) {
            assertThat(outcomes.getSuccessShare()).as(table).isGreaterThanOrEqualTo(MIN_SUCCESS_SHARE);
            assertThat(outcomes.hasOnlyOverloadErrors()).as(table).isTrue();
        }
    }
}
