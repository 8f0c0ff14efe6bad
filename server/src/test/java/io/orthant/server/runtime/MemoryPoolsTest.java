package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.runtime.MemoryUse.Rank;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryPoolsTest {
    private static final long HEAP_BYTES = 2L << 30;
    private static final long MIB = 1 << 20;

    private final MemoryPools memory = new MemoryPools(HEAP_BYTES);

    @Test
    void requestsStayWithinThreeQuartersOfTheHeapBesideTheLargestState() {
        List<MemoryUse> uses = Arrays.stream(MemoryUse.values())
                .filter(use -> use.rank != Rank.NATIVE)
                .toList();
        List<MemoryUse> requests =
                uses.stream().filter(use -> use.rank == Rank.REQUESTS).toList();
        fillPool(MemoryUse.LOG);
        fillPool(MemoryUse.TAG_NAMES);
        SplittableRandom random = new SplittableRandom(1);
        long maxUsedBytes = 0;
        for (int step = 0; step < 20_000; step++) {
            MemoryPool pool = memory.getPool(requests.get(random.nextInt(requests.size())));
            if (random.nextInt(200) == 0) {
                pool.setUsedBytes(0);
            } else {
                pool.tryReserve(random.nextLong(8 * MIB));
            }
            maxUsedBytes = Math.max(
                    maxUsedBytes,
                    uses.stream()
                            .mapToLong(use -> memory.getPool(use).getUsedBytes() * use.weight)
                            .sum());
        }

        assertThat(maxUsedBytes).isBetween(HEAP_BYTES / 2, HEAP_BYTES * 3 / 4);
    }

    @Test
    void poolKeepsItsGuaranteeWhileOthersBorrowEverything() {
        fillPool(MemoryUse.EXPORTS);
        fillPool(MemoryUse.LARGE_RESULTS);

        assertThat(fillPool(MemoryUse.WRITES)).isEqualTo(HEAP_BYTES / 32);
        assertThat(fillPool(MemoryUse.TAG_NAMES)).isEqualTo(HEAP_BYTES / 6);

        memory.getPool(MemoryUse.EXPORTS).setUsedBytes(0);
        memory.getPool(MemoryUse.LARGE_RESULTS).setUsedBytes(0);
        memory.getPool(MemoryUse.TAG_NAMES).setUsedBytes(0);
        assertThat(fillPool(MemoryUse.WRITES)).isEqualTo(HEAP_BYTES / 8);
    }

    @Test
    void cacheYieldsToRequests() {
        assertThat(fillPool(MemoryUse.REPEATED_PLANS)).isEqualTo(HEAP_BYTES / 16);

        assertThat(fillPool(MemoryUse.EXPORTS)).isEqualTo(HEAP_BYTES / 3);
        fillPool(MemoryUse.IMPORTS);

        assertThat(memory.getPool(MemoryUse.REPEATED_PLANS).getLimitBytes()).isEqualTo(HEAP_BYTES / 64);
    }

    @Test
    void taskRunsAloneInAPoolWithoutMemory() {
        fillPool(MemoryUse.LARGE_RESULTS);
        TaskMemory tasks = new TaskMemory(memory.getPool(MemoryUse.RESULTS));
        assertThat(memory.getPool(MemoryUse.RESULTS).getLimitBytes()).isZero();

        tasks.createReservation(1).reserveBytes(8 * MIB + TaskMemory.EXEMPT_BYTES);

        assertThat(memory.getPool(MemoryUse.RESULTS).getUsedBytes()).isEqualTo(8 * MIB);
    }

    private long fillPool(MemoryUse use) {
        MemoryPool pool = memory.getPool(use);
        assertThat(pool.tryReserve(pool.getFreeBytes())).isTrue();
        assertThat(pool.tryReserve(2)).isFalse();
        return pool.getUsedBytes();
    }
}
