package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.memory.MemoryUnavailableException;
import io.orthant.server.runtime.TaskMemory.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The limit is 64 MiB. */
class TaskMemoryTest {
    private static final long MIB = 1 << 20;

    private final TaskMemory memory = new TaskMemory(MemoryPool.ofFixedLimit(64 * MIB));
    private final List<Reservation> resumed = new ArrayList<>();

    @Test
    void onlyOneTaskAtATimeExceedsTheLimit() {
        Reservation first = reserve(1, 500 * MIB);
        Reservation second = awaitGrant(2, 500 * MIB);
        Reservation third = awaitGrant(3, 500 * MIB);

        first.releaseAll();

        assertThat(resumed).containsExactly(second);
        second.reserveBytes(500 * MIB);
        second.releaseAll();
        assertThat(resumed).containsExactly(second, third);
    }

    @Test
    void otherClientsOvertakeALargeTaskWithoutStarvingIt() {
        Reservation running = reserve(1, 20 * MIB);
        Reservation large = awaitGrant(1, 500 * MIB);
        awaitGrant(1, MIB);
        reserve(2, 8 * MIB);
        reserve(3, 8 * MIB);
        awaitGrant(4, 8 * MIB);

        running.releaseAll();

        assertThat(resumed).containsExactly(large);
    }

    @Test
    void smallTaskNeverWaits() {
        reserve(1, 500 * MIB);
        awaitGrant(1, 500 * MIB);

        assertThat(reserve(1, TaskMemory.EXEMPT_BYTES).needsGrant()).isFalse();
    }

    private Reservation reserve(long clientId, long byteCount) {
        Reservation reservation = memory.createReservation(clientId);
        reservation.reserveBytes(byteCount);
        return reservation;
    }

    private Reservation awaitGrant(long clientId, long byteCount) {
        Reservation reservation = memory.createReservation(clientId);
        assertThatThrownBy(() -> reservation.reserveBytes(byteCount)).isInstanceOf(MemoryUnavailableException.class);
        reservation.releaseAll();
        reservation.awaitGrant(() -> resumed.add(reservation));
        return reservation;
    }
}
