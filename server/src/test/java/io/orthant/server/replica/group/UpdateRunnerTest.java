package io.orthant.server.replica.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.runtime.WorkerPools;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpdateRunnerTest {
    @AutoClose
    private final WorkerPools workers = new WorkerPools(8, new SimpleMeterRegistry(), _ -> {});

    private final UpdateRunner runner = new UpdateRunner(workers);
    private final Set<Thread> editingThreads = ConcurrentHashMap.newKeySet();

    @Test
    void fewUpdatesStayOnTheCallingThread() {
        for (int index = 0; index < 100; index++) {
            runner.addJob(100, () -> editingThreads.add(Thread.currentThread()), () -> {});
        }
        runner.runJobs();
        assertThat(editingThreads).containsExactly(Thread.currentThread());
    }

    @Test
    void manyUpdatesRunInParallelAndCompleteOnTheCallingThreadAfterAllEdits() {
        Phaser barrier = new Phaser(4);
        List<Thread> completingThreads = new ArrayList<>();
        Runnable edit = () -> {
            barrier.arriveAndAwaitAdvance();
            editingThreads.add(Thread.currentThread());
        };
        for (int index = 0; index < 4; index++) {
            runner.addJob(MemoryBudget.SMALL_ENTRY_BYTES, edit, () -> {
                assertThat(editingThreads).hasSize(4);
                completingThreads.add(Thread.currentThread());
            });
        }
        runner.runJobs();
        assertThat(completingThreads).hasSize(4).containsOnly(Thread.currentThread());
    }

    @Test
    void failureOnAWorkerReachesTheCallerAndCompletesNoJob() {
        Phaser barrier = new Phaser(2);
        Thread caller = Thread.currentThread();
        List<Boolean> completions = new ArrayList<>();
        Runnable edit = () -> {
            barrier.arriveAndAwaitAdvance();
            if (!Thread.currentThread().equals(caller)) {
                throw new IllegalStateException("injected");
            }
        };
        runner.addJob(MemoryBudget.SMALL_ENTRY_BYTES, edit, () -> completions.add(true));
        runner.addJob(MemoryBudget.SMALL_ENTRY_BYTES, edit, () -> completions.add(true));
        assertThatThrownBy(runner::runJobs).hasRootCauseMessage("injected");
        assertThat(completions).isEmpty();
    }
}
