package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.MemoryLimitException;
import io.orthant.bitmap.memory.MemoryUnavailableException;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.Stores;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What one evaluation reserves, and that it returns all of it. */
class QueryMemoryTest implements MemoryAccount {
    private static final long MIB = 1 << 20;

    @AutoClose
    private final NativeHeap heap = new NativeHeap(0);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private long limitBytes = Long.MAX_VALUE;
    private long maxHeapBytes = Long.MAX_VALUE;
    private long reservedBytes;
    private long peakBytes;
    private long peakNativeBytes;

    @Test
    void boundsTheLargestExpressionsOfPatterns() {
        addTagsOfOneUser(3_000);

        assertThat(countAll(List.of(repeat(500, " AND ", "ANY(t*, t%d)")))).containsExactly(3_000);
        assertThat(countAll(List.of("AT_LEAST(2, " + repeat(1_000, ", ", "t*") + ")")))
                .containsExactly(3_000);
        assertThat(countAll(List.of(repeat(500, " AND ", "(t0 OR t%d)")))).containsExactly(1);
        assertThat(peakBytes).isBetween(1L, MIB);
    }

    @Test
    void aSumTakesAFewBytesPerDistinctTag() {
        addTagsOfOneUser(10_000);

        assertThat(countAll(List.of("SUM(" + repeat(300, ", ", "t*") + ") == 300")))
                .containsExactly(10_000);
        // The user N is in the first N + 1 of the tag ranges.
        assertThat(countAll(List.of("SUM(" + repeat(300, ", ", "t%d TO t9999") + ", t7, t7) >= 10")))
                .containsExactly(10_000 - 9 + 1);
        assertThat(peakBytes).isLessThan(2 * MIB);
    }

    @Test
    void plansThatAreOpenTogetherStopAtTheHeapLimit() {
        addTagsOfOneUser(10_000);
        maxHeapBytes = 4 * MIB;
        List<Plan> plans = IntStream.range(0, 64)
                .mapToObj(index -> Plan.compile(ExpressionParser.parse("SUM(t*) > " + index)))
                .toList();

        assertThatThrownBy(() -> Evaluator.startOverlaps(plans, store.getVersion(), IdInterval.ALL)
                        .chargeTo(this)
                        .finish())
                .isInstanceOf(MemoryLimitException.class);
        assertThat(reservedBytes).isZero();
    }

    @Override
    public long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    @Test
    void boundsARepeatedPatternInASharedPass() {
        addTagsOfOneUser(3_000);
        String expression = repeat(50, " OR ", "(ANY(t*) AND t%d)");

        assertThat(countAll(Collections.nCopies(8, expression))).containsOnly(50);
        assertThat(peakBytes).isBetween(1L, MIB);
    }

    @Test
    void boundsTheMergedListsOfASharedPass() {
        addFullChunks(64);
        for (int index = 0; index < 40; index++) {
            int offset = index;
            Stores.apply(
                    store,
                    Kind.ADD,
                    "t" + index,
                    LongStream.range(0, 3_800)
                            .map(user -> user * 1_100 + offset)
                            .toArray());
        }

        // Equal unions would share their list.
        List<String> expressions = IntStream.range(0, 256)
                .mapToObj(index -> repeat(40, " OR ", "t%d") + " OR absent" + index)
                .toList();

        assertThat(countAll(expressions)).containsOnly(40 * 3_800);
        assertThat(peakBytes).isBetween(8 * MIB, 48 * MIB);
    }

    @Test
    void thresholdAboveTheOperandCountTakesFewRegisters() {
        addTagsOfOneUser(10);

        assertThat(countAll(List.of("AT_LEAST(2147483647, t1, ".repeat(63) + "t1" + ")".repeat(63))))
                .containsExactly(0);
        assertThat(peakBytes).isLessThan(4 * MIB);
    }

    @Test
    void operandsShareOneReservedCopyOfAColdTag() throws IOException {
        long usedBytes = addColdTags();

        assertThat(countAll(Collections.nCopies(30, "t0 OR t1"))).containsOnly(64L * IdSet.CHUNK_SIZE / 4);
        assertThat(peakNativeBytes - usedBytes).isBetween(MIB / 2, MIB + 4_096);
        assertThat(peakBytes).isGreaterThan(peakNativeBytes - usedBytes);
    }

    @Test
    void refusalAtAnyPointReleasesEverything() throws IOException {
        long usedBytes = addColdTags();
        int refusedCount = 0;
        for (limitBytes = 0; ; limitBytes += MIB / 4) {
            try {
                assertThat(countAll(List.of("t0 AND t1", "AT_LEAST(2, t*, all)")))
                        .containsExactly(0, 64L * IdSet.CHUNK_SIZE / 4);
                break;
            } catch (MemoryUnavailableException e) {
                refusedCount++;
            }
            assertThat(reservedBytes).isZero();
            assertThat(heap.getUsedBytes()).isEqualTo(usedBytes);
        }
        assertThat(refusedCount).isGreaterThan(10);
    }

    @Override
    public void reserveBytes(long byteCount) {
        peakNativeBytes = Math.max(peakNativeBytes, heap.getUsedBytes());
        if (reservedBytes + byteCount > limitBytes) {
            throw new MemoryUnavailableException(byteCount);
        }
        reservedBytes += byteCount;
        peakBytes = Math.max(peakBytes, reservedBytes);
    }

    @Override
    public void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }

    private long[] countAll(List<String> expressions) {
        List<Plan> plans = expressions.stream()
                .map(ExpressionParser::parse)
                .map(Plan::compile)
                .toList();
        long[] counts = Evaluator.startCounts(plans, store.getVersion(), IdInterval.ALL)
                .chargeTo(this)
                .finish();
        assertThat(reservedBytes).isZero();
        return counts;
    }

    /** Adds two disjoint bitsets of 512 KiB, evicts them, and returns the native bytes in use. */
    private long addColdTags() throws IOException {
        addFullChunks(64);
        for (int index = 0; index < 2; index++) {
            int offset = index;
            Stores.apply(
                    store,
                    Kind.ADD,
                    "t" + index,
                    LongStream.range(0, 8L * IdSet.CHUNK_SIZE)
                            .map(user -> 8 * user + offset)
                            .toArray());
        }
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        assertThat(store.evictTags(Long.MAX_VALUE)).isGreaterThan(MIB);
        return heap.getUsedBytes();
    }

    private void addFullChunks(int chunkCount) {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.range(0, chunkCount).forEach(ids::addFullChunk);
        store.apply(
                new UpdateBatch.Builder().append(Kind.ADD, "all", ids.build()).build());
    }

    private void addTagsOfOneUser(int tagCount) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        IntStream.range(0, tagCount).forEach(index -> batch.append(Kind.ADD, "t" + index, IdSet.of(index)));
        store.apply(batch.build());
    }

    private static String repeat(int count, String separator, String format) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }
}
