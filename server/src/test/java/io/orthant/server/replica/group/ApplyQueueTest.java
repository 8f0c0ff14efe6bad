package io.orthant.server.replica.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.runtime.WorkerPools;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplyQueueTest {
    private record TestJob(long getByteCount, Runnable edit, Runnable completion) implements ApplyQueue.Job {
        @Override
        public Runnable runOnWorker() {
            edit.run();
            return completion;
        }
    }

    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();

    @AutoClose
    private final WorkerPools workers =
            new WorkerPools(8, new MemoryPools(512 << 20), new SimpleMeterRegistry(), fatalError::complete);

    private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
    private final List<Integer> completedJobs = new ArrayList<>();
    private final ApplyQueue queue = new ApplyQueue(workers, loopTasks::add);

    @Test
    void smallJobsShareOneWorkerAndOneTaskOfTheLoop() throws InterruptedException {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        for (int index = 0; index < 100; index++) {
            addJob(index, 100, () -> threads.add(Thread.currentThread()));
        }

        queue.startWorkers();
        loopTasks.take().run();

        assertThat(completedJobs).hasSize(100).isSorted();
        assertThat(threads).hasSize(1).doesNotContain(Thread.currentThread());
    }

    @Test
    void largeJobsRunInParallel() throws InterruptedException {
        Phaser allRunning = new Phaser(4);
        for (int index = 0; index < 4; index++) {
            addJob(index, 64 << 10, allRunning::arriveAndAwaitAdvance);
        }

        queue.startWorkers();
        while (completedJobs.size() < 4) {
            loopTasks.take().run();
        }

        assertThat(completedJobs).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void aSmallJobDoesNotWaitForARunningLargeOne() throws InterruptedException {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        addJob(0, 64 << 10, () -> {
            start.complete(true);
            end.join();
        });
        queue.startWorkers();
        start.join();

        addJob(1, 100, () -> {});
        queue.startWorkers();
        loopTasks.take().run();
        end.complete(true);

        assertThat(completedJobs).containsExactly(1);
    }

    @Test
    void aFailedEditStopsTheNodeAndCompletesNoJobOfItsWorker() {
        addJob(0, 100, () -> {});
        addJob(1, 100, () -> {
            throw new IllegalStateException("injected");
        });
        addJob(2, 100, () -> {});

        queue.startWorkers();

        assertThat(fatalError.join()).hasMessage("injected");
        assertThat(loopTasks).isEmpty();
    }

    private void addJob(int index, long byteCount, Runnable edit) {
        queue.addJob(new TestJob(byteCount, edit, () -> completedJobs.add(index)));
    }
}
