package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuerySchedulerTest {
    private static final int WORKER_COUNT = 2;

    private final ArrayDeque<Runnable> workerQueue = new ArrayDeque<>();
    private final List<String> sliceNames = new ArrayList<>();
    private long nanoTime;
    private int startedCount;
    private int maxStartedCount;
    private final QueryScheduler scheduler =
            new QueryScheduler(workerQueue::add, WORKER_COUNT, () -> nanoTime, 256 << 20);

    @Test
    void cheapQueryPassesExpensiveOnes() {
        for (int index = 0; index < 5; index++) {
            submitQuery("expensive", 16, 1_000, 1);
        }
        runSlices(100);
        submitQuery("cheap", 3, 1, 1);
        runSlices(4 * WORKER_COUNT);
        assertThat(Collections.frequency(sliceNames, "cheap")).isEqualTo(3);
    }

    @Test
    void sharesTimeEquallyWhateverTheTaskCountAndSliceLength() {
        submitQuery("long", 50, 1_000, 4);
        submitQuery("short", 2, 1_000, 1);
        runSlices(500);
        assertThat(Collections.frequency(sliceNames, "long")).isBetween(95, 105);
    }

    @Test
    void boundsStartedTasksAndFinishesAll() {
        for (int index = 0; index < 100; index++) {
            submitQuery("query", 4, 10, 1);
        }
        runSlices(100 * 4 * 10);
        assertThat(workerQueue).isEmpty();
        assertThat(startedCount).isZero();
        assertThat(maxStartedCount).isEqualTo(2 * WORKER_COUNT + 8);
    }

    private void submitQuery(String name, int taskCount, int sliceCount, long sliceNanos) {
        QueryScheduler.Account account = scheduler.createAccount();
        for (int index = 0; index < taskCount; index++) {
            int[] finishedCount = {0};
            account.submitTask(() -> {
                startedCount += finishedCount[0] == 0 ? 1 : 0;
                maxStartedCount = Math.max(maxStartedCount, startedCount);
                sliceNames.add(name);
                nanoTime += sliceNanos;
                boolean hasEnded = ++finishedCount[0] == sliceCount;
                startedCount -= hasEnded ? 1 : 0;
                return hasEnded;
            });
        }
    }

    private void runSlices(int sliceCount) {
        for (int index = 0; index < sliceCount; index++) {
            assertThat(workerQueue).hasSizeBetween(1, WORKER_COUNT);
            workerQueue.remove().run();
        }
    }
}
