package io.orthant.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.history.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the black-box test. {@code testkit/faults test} runs all faults, for as long as it is told to. */
class FaultToleranceTest {
    private static final long SEED = 1;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void historyIsCorrectUnderFaults() throws IOException, InterruptedException {
        List<Fault> faults =
                List.of(Fault.PAUSE, Fault.ONE_WAY_CUT, Fault.KILL_ALL, Fault.OLD_DISK, Fault.LOST_MAJORITY);
        try (TestCluster cluster =
                TestCluster.builder(directory).nodeCount(4).withProxies().start()) {
            FaultTestRun.Result result = FaultTestRun.runTest(
                    new FaultTestRun.Options(SEED, Duration.ZERO, faults, 20, true, 64, null),
                    cluster.getUrls(),
                    cluster);
            result.history().writeFile(directory.resolve("history.jsonl"));

            assertThat(result.violations())
                    .as("violations; the logs are in %s", directory)
                    .isEmpty();
            assertThat(result.history().listEvents(Event.TokenRead.class)).hasSizeGreaterThan(20);
            assertThat(result.history().listEvents(Event.SetWrite.class)).hasSizeGreaterThan(20);
            assertThat(result.history().listEvents(Event.Failure.class)).isNotEmpty();
        }
    }
}
