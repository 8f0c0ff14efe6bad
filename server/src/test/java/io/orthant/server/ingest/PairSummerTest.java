package io.orthant.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.node.WireFormat;
import io.orthant.server.runtime.Disk;
import io.orthant.server.simulated.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairSummerTest {
    /** With one tag and one chunk, the first partitions spread nothing. */
    @ParameterizedTest
    @CsvSource({"1, 65536", "1, 131072", "7, 1000000"})
    void givesEachPairOnceWithItsSumInBoundedBatches(int tagCount, int userCount) throws IOException {
        Disk disk = createDisk();
        AtomicLong fileNumber = new AtomicLong();
        SplittableRandom random = new SplittableRandom(1);
        Map<String, Long> expected = new HashMap<>();
        Map<String, Long> actual = new HashMap<>();

        try (PairSummer summer = new PairSummer(
                () -> new BatchSpool(disk, fileNumber.incrementAndGet(), 64 << 10), ForkJoinPool.commonPool())) {
            for (int batch = 0; batch < 40; batch++) {
                String tag = "day:" + batch % tagCount;
                long[] userIds = random.longs(10_000, 0, userCount).toArray();
                long[] values = random.longs(userIds.length, -5, 100).toArray();
                for (int index = 0; index < userIds.length; index++) {
                    expected.merge(tag + " " + userIds[index], values[index], Long::sum);
                }
                UpdateBatch.Builder updates = new UpdateBatch.Builder();
                updates.appendValues(Kind.INCREMENT, tag, IdValues.ofIntegers(userIds, values, true));
                summer.acceptBatch(new ImportBatch(updates.build(), userIds.length, true, false, ""));
            }
            summer.drainSums(Kind.PUT, batch -> {
                assertThat(batch.submittedCount()).isBetween(1L, (long) PairSummer.MAX_PAIR_COUNT);
                for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
                    for (ValueUpdates.Pair pair : ValueUpdates.listPairs(update)) {
                        assertThat(actual.put(update.getTag() + " " + pair.userId(), pair.millionths()))
                                .isNull();
                    }
                }
            });
        }

        assertThat(actual.equals(expected)).isTrue();
    }

    @Test
    void canonicalBatchesDoNotDependOnHowTheInputRepeatsItsPairs() throws IOException {
        List<Integer> hashes = hashCanonicalBatches(1);

        assertThat(hashes).hasSizeGreaterThan(1).isEqualTo(hashCanonicalBatches(3));
    }

    /** Gives each user the sum 6, in {@code summandCount} batches. */
    private static List<Integer> hashCanonicalBatches(int summandCount) throws IOException {
        Disk disk = createDisk();
        AtomicLong fileNumber = new AtomicLong();
        Supplier<BatchSpool> spools = () -> new BatchSpool(disk, fileNumber.incrementAndGet(), 64 << 10);
        long[] userIds = LongStream.range(0, 150_000).map(index -> index * 101).toArray();
        long[] values = LongStream.of(userIds).map(_ -> 6 / summandCount).toArray();
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        UpdateBatch updates = builder.appendValues(Kind.INCREMENT, "day", IdValues.ofIntegers(userIds, values, true))
                .build();
        List<Integer> hashes = new ArrayList<>();
        try (PairSummer summer = new PairSummer(spools, ForkJoinPool.commonPool());
                BatchSpool sums = spools.get()) {
            for (int index = 0; index < summandCount; index++) {
                summer.acceptBatch(new ImportBatch(updates, userIds.length, true, false, ""));
            }
            summer.drainSums(Kind.INCREMENT, sums);
            summer.drainCanonicalSums(
                    sums, batch -> hashes.add(Arrays.hashCode(batch.updates().getBytes())));
        }
        return hashes;
    }

    private static Disk createDisk() {
        return new Simulation(1, WireFormat.CODEC)
                .addMachine("n1")
                .startProcess()
                .getEnvironment()
                .disk();
    }
}
