package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.simulated.ReplicaData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemoryPressureTest extends ReplicaHostFixture {
    @Test
    void bulkEntryWaitsUntilThePreviousOneIsSavedWhileMemoryIsExhausted() {
        addUsers(0, 1);
        NativeHeap heap = processes.get("n1").getEnvironment().nativeHeap();
        heap.setBudgetBytes(0);
        long block = heap.allocate(256 << 20);
        Replica leader = hosts.get("n1").findReplica(0);
        assertThat(leader.isLeader()).isTrue();

        int writeCount = 10;
        for (long chunk = 0; chunk < writeCount; chunk++) {
            long previousIndex = leader.getAppliedIndex();
            long[] userIds = LongStream.range(chunk * IdSet.CHUNK_SIZE, (chunk + 1) * IdSet.CHUNK_SIZE)
                    .toArray();
            assertThat(propose(0, createWrite(IdInterval.ALL, ++sequence, UpdateBatch.Kind.ADD, userIds)))
                    .isEqualTo(Outcome.DONE);
            assertThat(leader.getPersistence().getImageIndex()).isGreaterThanOrEqualTo(previousIndex);
        }

        awaitCount(0, (long) writeCount * IdSet.CHUNK_SIZE, "n1", "n2", "n3");
        heap.release(block);
    }

    @Test
    void returnsTheFreeSpaceBetweenTags() {
        addUsers(0, 1);
        int tagCount = 2_000;
        long[] everyOtherId = new long[IdSet.WORD_COUNT];
        Arrays.fill(everyOtherId, 0x5555_5555_5555_5555L);
        IdSet ids = new IdSet.Builder().addChunk(0, everyOtherId).build();
        NativeHeap heap = processes.get("n1").getEnvironment().nativeHeap();
        Replica firstReplica = hosts.get("n1").findReplica(0);
        List<Long> gaps = new ArrayList<>();
        for (int tag = 0; tag < tagCount; tag++) {
            UpdateBatch batch = new UpdateBatch.Builder()
                    .append(UpdateBatch.Kind.ADD, "t" + tag, ids)
                    .build();
            for (ReplicaHost host : hosts.values()) {
                host.getReplicas().stream()
                        .filter(replica -> replica.getRangeId() == 0)
                        .forEach(replica -> replica.getApplier()
                                .runExclusively(state -> state.getStore().apply(batch)));
            }
            gaps.add(heap.allocate(64 << 10));
        }
        long digest = ReplicaData.getData(firstReplica).computeDigest();
        gaps.forEach(heap::release);
        assertThat(heap.getReservedBytes() - heap.getUsedBytes()).isGreaterThan(100 << 20);
        simulation.waitUntil(() -> heap.getReservedBytes() - heap.getUsedBytes() <= 32 << 20, Duration.ofMinutes(3));
        assertThat(ReplicaData.getData(firstReplica).computeDigest()).isEqualTo(digest);
    }
}
