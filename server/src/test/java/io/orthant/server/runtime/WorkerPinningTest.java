package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class WorkerPinningTest {
    private final BitSet allowedCpus = CpuAffinity.getCpus();
    private final int cpuCount = allowedCpus.cardinality();

    private long nowNanos;

    @AfterEach
    void restoreAffinity() {
        CpuAffinity.setCpus(allowedCpus);
    }

    @Test
    void pinsAWorkerOnlyDuringTheTask() {
        assertThat(getCpusDuringTask(createPinning(cpuCount, 0, 1)).cardinality())
                .isOne();
        assertThat(CpuAffinity.getCpus()).isEqualTo(allowedCpus);
    }

    @Test
    void unpinsAWorkerWhoseTaskThrows() {
        WorkerPinning pinning = createPinning(cpuCount, 0, 1);

        assertThatIllegalStateException()
                .isThrownBy(() -> pinning.runPinned(() -> {
                    throw new IllegalStateException();
                }));

        assertThat(CpuAffinity.getCpus()).isEqualTo(allowedCpus);
    }

    @Test
    void pinsAWholeBurstButOnlyAFifthOfALastingBacklog() {
        WorkerPinning pinning = createPinning(cpuCount, 0, 1);

        assertThat(countPinnedTasks(pinning, 30)).isEqualTo(30);
        assertThat(countPinnedTasks(pinning, 1_000)).isBetween(190, 210);
        nowNanos += TimeUnit.SECONDS.toNanos(60);
        assertThat(countPinnedTasks(pinning, 30)).isEqualTo(30);
        assertThat(countPinnedTasks(pinning, 100)).isLessThan(25);
    }

    @Test
    void pinsNoWorkerOnFourCpusOrFewer() {
        BitSet fewCpus = new BitSet();
        allowedCpus.stream().limit(4).forEach(fewCpus::set);
        CpuAffinity.setCpus(fewCpus);

        assertThat(getCpusDuringTask(new WorkerPinning(4, 0, 1, () -> nowNanos)))
                .isEqualTo(fewCpus);
    }

    @Test
    void spreadsTheWorkersOfSeveralNodesOverAllCpus() {
        int workerCount = Math.ceilDiv(cpuCount, 3);
        BitSet usedCpus = new BitSet();
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            WorkerPinning pinning = createPinning(workerCount, nodeIndex, 3);
            for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
                BitSet cpus = pinNewThread(pinning);
                assertThat(cpus.cardinality()).isOne();
                usedCpus.or(cpus);
            }
        }

        assertThat(usedCpus).isEqualTo(allowedCpus);
    }

    @Test
    void pinsNoWorkerIfTheNodeUsesOnlySomeCpus() {
        assertThat(pinNewThread(createPinning(cpuCount - 1, 0, 1))).isEqualTo(allowedCpus);
    }

    private WorkerPinning createPinning(int workerCount, int nodeIndex, int nodeCount) {
        assumeThat(cpuCount).isGreaterThan(4);
        return new WorkerPinning(workerCount, nodeIndex, nodeCount, () -> nowNanos);
    }

    /** Runs tasks of 10 ms without a pause. */
    private int countPinnedTasks(WorkerPinning pinning, int taskCount) {
        int[] pinnedCount = {0};
        for (int index = 0; index < taskCount; index++) {
            pinning.runPinned(() -> {
                pinnedCount[0] += CpuAffinity.getCpus().cardinality() == 1 ? 1 : 0;
                nowNanos += TimeUnit.MILLISECONDS.toNanos(10);
            });
        }
        return pinnedCount[0];
    }

    private static BitSet pinNewThread(WorkerPinning pinning) {
        return CompletableFuture.supplyAsync(() -> getCpusDuringTask(pinning), Thread.ofPlatform()::start)
                .join();
    }

    private static BitSet getCpusDuringTask(WorkerPinning pinning) {
        BitSet cpus = new BitSet();
        pinning.runPinned(() -> cpus.or(CpuAffinity.getCpus()));
        return cpus;
    }
}
