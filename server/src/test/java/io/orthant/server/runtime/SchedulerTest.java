package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.server.runtime.Workers.Priority;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Runs the scheduler on two simulated cores, on which every slice takes 1 ms. */
class SchedulerTest implements Scheduler.Platform {
    private record Event(long nanos, Runnable task) {}

    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
    private long now;
    private int startedCount;
    private int maxStartedCount;
    private final Scheduler scheduler = new Scheduler(this, 2, new MemoryPools(256 << 20), new SimpleMeterRegistry());

    @Test
    void bulkWorkAndMaintenanceKeepTheirSharesInAnOverload() {
        AtomicInteger counts = submitQueries(Priority.INTERACTIVE, 1, 2, 10_000);
        AtomicInteger writes = submitQueries(Priority.WRITE, 1, 2, 10_000);
        AtomicInteger bulk = submitQueries(Priority.BULK, 1, 2, 10_000);
        AtomicInteger maintenance = submitQueries(Priority.BACKGROUND, 1, 2, 10_000);
        runForMillis(1_000);
        List.of(counts, writes, bulk, maintenance).forEach(sliceCount -> sliceCount.set(0));
        runForMillis(1_000);
        assertThat(counts).hasValue(2_000);
        assertThat(writes).hasValue(2_000);
        assertThat(bulk).as("3% of 2 cores").hasValueBetween(58, 62);
        assertThat(maintenance).as("10% of 2 cores").hasValueBetween(198, 202);
    }

    @Test
    void clientsShareAllIdleCoresEquallyWhateverTheirRequestCount() {
        AtomicInteger manyRequests = submitQueries(Priority.BULK, 1, 100, 10_000);
        runForMillis(100);
        manyRequests.set(0);
        AtomicInteger oneRequest = submitQueries(Priority.BULK, 2, 1, 10_000);
        runForMillis(1_000);
        assertThat(oneRequest).hasValueBetween(950, 1_050);
        assertThat(manyRequests).hasValueBetween(950, 1_050);
    }

    @Test
    void cheapQueryPassesExpensiveOnesOfItsClient() {
        submitQueries(Priority.BULK, 1, 5, 10_000);
        runForMillis(100);
        AtomicInteger cheap = submitQueries(Priority.BULK, 1, 1, 1);
        runForMillis(20);
        assertThat(cheap).hasValue(4);
    }

    @Test
    void bulkWorkLeavesCoresIdleBesideCounts() {
        AtomicInteger bulk = submitQueries(Priority.BULK, 1, 2, 100_000);
        for (int millis = 0; millis < 3_000; millis += 4) {
            bulk.set(millis == 2_000 ? 0 : bulk.get());
            scheduler
                    .getSharedAccount(Priority.INTERACTIVE, 2)
                    .execute(() -> SlicedThread.chargeTime(Scheduler.SLICE_NANOS));
            runForMillis(4);
        }
        assertThat(bulk).as("2 cores / (1 + 3 * 0.125)^2").hasValueBetween(1_030, 1_090);
    }

    @Test
    void bulkWorkSlowsDownOnANodeThatOnlyAttestsCounts() {
        AtomicInteger bulk = submitQueries(Priority.BULK, 1, 2, 100_000);
        for (int millis = 0; millis < 3_000; millis += 4) {
            bulk.set(millis == 2_000 ? 0 : bulk.get());
            scheduler.recordCount();
            runForMillis(4);
        }

        assertThat(bulk).as("10% of 2 cores").hasValueBetween(195, 205);
    }

    @Test
    void shortQueryRepaysNoDebtOfAnotherClient() {
        submitQueries(Priority.INTERACTIVE, 1, 2, 10_000);
        scheduler.createAccount(Priority.BULK, 1).execute(() -> SlicedThread.chargeTime(1_000 * Scheduler.SLICE_NANOS));
        runForMillis(100);
        AtomicInteger sameClient = submitQueries(Priority.BULK, 1, 1, 2);
        AtomicInteger otherClient = submitQueries(Priority.BULK, 2, 1, 2);
        runForMillis(10);
        assertThat(sameClient).hasValue(0);
        assertThat(otherClient).hasValue(8);
    }

    @Test
    void boundsStartedTasksAndFinishesAll() {
        AtomicInteger slices = submitQueries(Priority.BULK, 1, 100, 10);
        runForMillis(3_000);
        assertThat(slices).hasValue(100 * 4 * 10);
        assertThat(events).isEmpty();
        assertThat(maxStartedCount).isLessThan(2 * 2 + 8);
    }

    /** Submits queries of four tasks each, and returns the counter of their finished slices. */
    private AtomicInteger submitQueries(Priority priority, long clientId, int queryCount, int slicesPerTask) {
        AtomicInteger totalCount = new AtomicInteger();
        for (int queryIndex = 0; queryIndex < queryCount; queryIndex++) {
            Account account = scheduler.createAccount(priority, clientId);
            for (int taskIndex = 0; taskIndex < 4; taskIndex++) {
                AtomicInteger sliceCount = new AtomicInteger();
                account.submitTask(() -> {
                    startedCount += sliceCount.get() == 0 ? 1 : 0;
                    maxStartedCount = Math.max(maxStartedCount, startedCount);
                    totalCount.incrementAndGet();
                    SlicedThread.chargeTime(Scheduler.SLICE_NANOS);
                    boolean hasEnded = sliceCount.incrementAndGet() == slicesPerTask;
                    startedCount -= hasEnded ? 1 : 0;
                    return hasEnded;
                });
            }
        }
        return totalCount;
    }

    private void runForMillis(int millis) {
        long endNanos = now + millis * Scheduler.SLICE_NANOS;
        while (!events.isEmpty() && events.element().nanos() <= endNanos) {
            now = events.element().nanos();
            events.remove().task().run();
        }
        now = endNanos;
    }

    @Override
    public void runOnWorker(Priority priority, Runnable task) {
        scheduleTask(Scheduler.SLICE_NANOS, task);
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        events.add(new Event(now + delayNanos, task));
    }

    @Override
    public long getNanoTime() {
        return now;
    }

    @Override
    public long getThreadCpuNanos() {
        return 0;
    }

    @Override
    public boolean canBlock() {
        return false;
    }
}
