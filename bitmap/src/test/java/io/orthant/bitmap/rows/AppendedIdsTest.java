package io.orthant.bitmap.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.memory.NativeHeap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AppendedIdsTest {
    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    /** With one probe sequence for all indexes, this would take 10^12 steps. */
    @Test
    @Timeout(60)
    void oneIdCanBeAppendedAMillionTimes() {
        AppendedIds ids = new AppendedIds(heap);
        for (int index = 0; index < 1_000_000 && !Thread.currentThread().isInterrupted(); index++) {
            ids.appendId(7, IdColumn.NO_TEXT);
            assertThat(ids.findLastIndex(7, IdColumn.NO_TEXT)).isEqualTo(index);
        }
    }

    @Test
    void eachForkFindsItsOwnLastIndex() {
        record Fork(AppendedIds ids, Map<Long, Integer> lastIndexes) {}
        SplittableRandom random = new SplittableRandom(1);
        List<Fork> forks = new ArrayList<>(List.of(new Fork(new AppendedIds(heap), new HashMap<>())));
        for (int step = 0; step < 3_000; step++) {
            Fork fork = forks.get(Math.max(0, forks.size() - 1 - random.nextInt(8) / 7));
            if (random.nextInt(20) == 0) {
                forks.add(new Fork(new AppendedIds(fork.ids), new HashMap<>(fork.lastIndexes)));
            } else {
                long id = random.nextInt(10);
                fork.lastIndexes.put(id, fork.ids.getCount());
                fork.ids.appendId(id, IdColumn.NO_TEXT);
            }
        }
        for (Fork fork : forks) {
            for (long id = 0; id < 10; id++) {
                assertThat(fork.ids.findLastIndex(id, IdColumn.NO_TEXT))
                        .isEqualTo(fork.lastIndexes.getOrDefault(id, -1));
            }
        }
    }
}
