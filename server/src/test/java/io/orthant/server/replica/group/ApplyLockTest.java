package io.orthant.server.replica.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.range.RangeAttributes;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplyLockTest {
    @AutoClose
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private final ApplyLock lock = new ApplyLock(createView(0));
    private final AtomicInteger startCount = new AtomicInteger();

    @Test
    void readersAndRunsTakeTurns() {
        ViewLease running = lock.leaseView(0).join();
        assertThat(lock.tryLockForRun(startCount::incrementAndGet)).isFalse();
        CompletableFuture<ViewLease> waiting = lock.leaseView(7);

        running.close();
        assertThat(startCount).hasValue(1);
        assertThat(waiting).isNotDone();
        applyEntry(1);

        assertThat(waiting.getNow(null).getView().appliedIndex()).isEqualTo(1);
        assertThat(waiting.join().getView().leaderTerm()).isEqualTo(7);
        assertThat(lock.tryLockForRun(startCount::incrementAndGet)).isFalse();
        waiting.join().close();
        assertThat(startCount).hasValue(2);
    }

    @Test
    void aRunThatStopsWaitingLeavesTheLeasedVersionIntactAndNoLaterRunWaitsForIt() {
        applyEntry(1);
        ViewLease slow = lock.leaseView(0).join();
        assertThat(lock.tryLockForRun(startCount::incrementAndGet)).isFalse();

        assertThat(lock.stopWaiting()).isTrue();
        applyEntry(2);

        assertThat(countMembers(slow)).isEqualTo(1);
        assertThat(lock.tryLockForRun(startCount::incrementAndGet)).isTrue();
        slow.close();
        assertThat(lock.stopWaiting()).isFalse();
        assertThat(startCount).hasValue(1);
    }

    @Test
    void aLeaseThatReleasesTheLockStartsTheRunOnce() {
        ViewLease lease = lock.leaseView(0).join();
        assertThat(lock.tryLockForRun(startCount::incrementAndGet)).isFalse();

        lease.releaseLock();
        lease.close();

        assertThat(startCount).hasValue(1);
        applyEntry(1);
        assertThat(lock.tryLockForRun(startCount::incrementAndGet)).isTrue();
    }

    @Test
    void closingRefusesTheWaitingReadersAndStartsTheWaitingRun() {
        lock.leaseView(0).join();
        assertThat(lock.tryLockForRun(startCount::incrementAndGet)).isFalse();
        CompletableFuture<ViewLease> waiting = lock.leaseView(0);

        lock.close();

        assertThat(waiting).isCompletedWithValue(null);
        assertThat(lock.tryLeaseView()).isNull();
        assertThat(startCount).hasValue(1);
    }

    @Test
    void concurrentReadersSeeEachVersionWhole() throws Exception {
        int entryCount = 3_000;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> readers = new ArrayList<>();
            for (int reader = 0; reader < 3; reader++) {
                readers.add(threads.submit(() -> {
                    for (long index = 0; index < entryCount; ) {
                        try (ViewLease lease = lock.leaseView(0).join()) {
                            index = lease.getView().appliedIndex();
                            assertThat(countMembers(lease)).isEqualTo(index);
                        }
                    }
                }));
            }
            Semaphore turn = new Semaphore(0);
            for (int index = 1; index <= entryCount; index++) {
                if (!lock.tryLockForRun(turn::release)) {
                    turn.acquire();
                }
                applyEntry(index);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    private void applyEntry(long index) {
        store.apply(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", IdSet.of(3 * index))
                .build());
        lock.publishView(createView(index));
    }

    private static long countMembers(ViewLease lease) {
        return lease.getView().data().readRows(TagKey.of("a")).countRows();
    }

    private ReadView createView(long index) {
        return new ReadView(
                new RangeDescriptor(IdInterval.ALL, Configuration.ofFounder("n1", Identity.UNKNOWN)),
                index,
                0,
                store.getVersion(),
                Map.of(),
                RangeAttributes.INITIAL,
                TagVersions.EMPTY,
                TagOperationRegistry.EMPTY,
                StreamTable.EMPTY,
                Catalog.EMPTY,
                0);
    }
}
