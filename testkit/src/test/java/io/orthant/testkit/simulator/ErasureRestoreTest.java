package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.IdType;
import io.orthant.server.ExpectedToFail;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Derasure.seeds=N} runs more seeds. */
class ErasureRestoreTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("erasure.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoreAndReplayEqualTheOriginalCluster(long seed) {
        new ErasureRun(seed, seed % 2 == 0 ? IdType.STRING : IdType.INTEGER).runAndCheck();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replaysDoNotChangeWhatLaterRestoresYield(long seed) {
        new ErasureRun(seed, seed % 2 == 0 ? IdType.STRING : IdType.INTEGER).runAndCheckRepeatedRestores();
    }

    /** Each deletion fills the pending erasures of its range, so the next one waits for the location or for the gap. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void massDeletionLeavesAGapOnlyIfTheLocationIsDown(boolean isLocationDown) {
        ErasureRun run = new ErasureRun(1, IdType.INTEGER);
        ErasureRun.Backup earlier = run.createBackup();
        run.setLocationDown(isLocationDown);

        deleteManyUsers(run);
        ErasureRun.Backup later = run.createBackup();
        run.awaitShipping();

        assertThat(run.hasGap(earlier)).isEqualTo(isLocationDown);
        assertThat(run.hasGap(later)).isFalse();
    }

    @Test
    @ExpectedToFail(reason = "a range keeps 2 MiB of unwritten erasures", message = "gap after the outage")
    void massDeletionOutlastsAnOutageOfTheLocation() {
        ErasureRun run = new ErasureRun(1, IdType.INTEGER);
        ErasureRun.Backup backup = run.createBackup();
        run.setLocationDown(true);

        deleteManyUsers(run);
        run.awaitShipping();

        assertThat(run.hasGap(backup)).as("gap after the outage").isFalse();
    }

    @Test
    void restoreOmitsAUserWhomARecreatedStreamHasDeleted() {
        assertThat(new ErasureRun(1, IdType.INTEGER).restoreAfterRecreatedStream())
                .isEmpty();
    }

    private static void deleteManyUsers(ErasureRun run) {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 3; index++) {
            IdSet userIds =
                    IdSet.of(random.longs(250_000, 1L << 40, Long.MAX_VALUE).toArray());
            run.awaitResult(run.sendErasure(UpdateBatch.Kind.DELETE_USERS, userIds));
        }
    }
}
