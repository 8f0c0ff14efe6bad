package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.replica.range.RestoreStep;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreStepsTest {
    private static final RestoreStep CLAIM = new RestoreStep.Claim();
    private static final RestoreStep CLOSE = new RestoreStep.Close(-7);
    private static final RestoreStep LOAD = new RestoreStep.Load(new byte[0]);
    private static final RestoreStep COMMIT = new RestoreStep.Open(5);
    private static final RestoreFence CLOSED =
            RestoreFence.INITIAL.applyStep(5, CLAIM).applyStep(5, CLOSE);

    @Test
    void higherClaimRefusesEveryStep() {
        RestoreFence claimed = CLOSED.applyStep(6, CLAIM);
        assertThat(List.of(CLAIM, CLOSE, LOAD, COMMIT)).noneMatch(step -> claimed.admitsStep(5, step));
        assertThat(CLOSED.discardsData(claimed)).isFalse();
        assertThat(claimed.discardsData(claimed.applyStep(6, CLOSE))).isTrue();
    }

    @Test
    void delayedCloseNeitherDiscardsDataNorClosesAnOpenedRange() {
        assertThat(CLOSED.discardsData(CLOSED.applyStep(5, CLOSE))).isFalse();
        assertThat(CLOSED.applyStep(5, COMMIT).applyStep(5, CLAIM).admitsStep(5, CLOSE))
                .isFalse();
    }

    @Test
    void rangesReadBeforeAndAfterARestoreAreIncomplete() {
        long before = RestoreVersions.readVersion(RestoreFence.INITIAL);
        long after = RestoreVersions.readVersion(CLOSED.applyStep(5, COMMIT));
        assertThat(RestoreVersions.merge(before, after)).isEqualTo(RestoreVersions.INCOMPLETE);
        assertThat(RestoreVersions.merge(after, after)).isEqualTo(5);
    }
}
