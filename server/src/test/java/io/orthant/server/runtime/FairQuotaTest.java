package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQuotaTest {
    private final FairQuota quota = new FairQuota(64);

    @Test
    void eachClientLeavesRoomForTheNext() {
        assertThat(takeAll(1)).isEqualTo(56);
        assertThat(takeAll(2)).isEqualTo(7);
        assertThat(takeAll(3)).isEqualTo(1);
        assertThat(takeAll(4)).isZero();
    }

    @Test
    void releasedUnitsGoToTheClientThatHoldsLess() {
        takeAll(1);
        takeAll(2);
        quota.addAmount(1, -4);
        assertThat(quota.hasRoom(1, 1)).isFalse();
        assertThat(quota.hasRoom(2, 1)).isTrue();
    }

    private long takeAll(long clientId) {
        while (quota.hasRoom(clientId, 1)) {
            quota.addAmount(clientId, 1);
        }
        return quota.getAmount(clientId);
    }
}
