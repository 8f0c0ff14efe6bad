package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.node.WireFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The quick subset of the seeds; {@code testkit/simulate} runs any number. */
class SimulatorTest {
    private static final int SEED_COUNT = 200;

    @Test
    void seedsPass() {
        RunStatistics statistics = new RunStatistics();
        LongStream.rangeClosed(1, SEED_COUNT).parallel().forEach(seed -> {
            try {
                new SeedRun(seed, statistics).run();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(
                        "seed " + seed + " failed; repeat it with testkit/simulate --trace " + seed, e);
            }
        });
        assertThat(statistics.getCount("checked queries")).isGreaterThan(20L * SEED_COUNT);
        assertThat(statistics.getCount("acknowledged writes")).isGreaterThan(20L * SEED_COUNT);
        assertThat(statistics.getCount("restore successes")).isGreaterThan(SEED_COUNT / 20);
        assertThat(statistics.getCount("checked shared tag queries")).isGreaterThan(10L * SEED_COUNT);
        assertThat(statistics.getCount("acknowledged shared tag operations")).isGreaterThan(5L * SEED_COUNT);
        assertThat(statistics.getCount("completed moves")).isGreaterThan(SEED_COUNT);
        for (String name : List.of(
                "loss CLONE", "loss ROLLBACK", "loss REPLACEMENT", "recoveries: lossless", "recoveries: lossy")) {
            assertThat(statistics.getCount(name)).as(name).isGreaterThan(SEED_COUNT / 10);
        }
        for (ScriptedRound round : ScriptedRound.values()) {
            assertThat(statistics.getCount("round: " + round)).as(round.name()).isPositive();
        }
        assertThat(statistics.getCount("forks: awaited entries"))
                .isGreaterThan(statistics.getCount("forks: missed entries"));
    }

    @Test
    void aSeedDeterminesEveryMessage() {
        for (long seed = 1; seed <= 10; seed++) {
            assertThat(computeTrafficChecksum(seed)).as("seed %d", seed).isEqualTo(computeTrafficChecksum(seed));
        }
    }

    private static long computeTrafficChecksum(long seed) {
        CRC32C checksum = new CRC32C();
        SeedRun run = new SeedRun(seed, new RunStatistics());
        run.getSimulation()
                .getNetwork()
                .setObserver((_, _, _, message, _) -> checksum.update(WireFormat.CODEC.encode(message)));
        run.run();
        return checksum.getValue();
    }
}
