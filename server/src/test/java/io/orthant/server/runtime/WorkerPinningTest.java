package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class WorkerPinningTest {
    private final BitSet allowedCpus = CpuAffinity.getCpus();
    private final int cpuCount = allowedCpus.cardinality();

    @BeforeEach
    void requireManyCpus() {
        assumeThat(CpuAffinity.hasManyCpus()).isTrue();
    }

    @AfterEach
    void restoreAffinity() {
        CpuAffinity.setCpus(allowedCpus);
    }

    @Test
    void pinsAWorkerOnlyDuringTheTask() {
        assertThat(getCpusDuringTask(new WorkerPinning(cpuCount, 0, 1)).cardinality())
                .isOne();
        assertThat(CpuAffinity.getCpus()).isEqualTo(allowedCpus);
    }

    @Test
    void stopsPinningAWorkerUnderALastingBacklog() {
        WorkerPinning pinning = new WorkerPinning(cpuCount, 0, 1);

        pinning.runPinned(() -> new CompletableFuture<>()
                .completeOnTimeout("done", 2 * WorkerPinning.MAX_CREDIT_NANOS, TimeUnit.NANOSECONDS)
                .join());

        assertThat(getCpusDuringTask(pinning)).isEqualTo(allowedCpus);
    }

    @Test
    void spreadsTheWorkersOfSeveralNodesOverAllCpus() {
        int workerCount = Math.ceilDiv(cpuCount, 3);
        BitSet usedCpus = new BitSet();
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            WorkerPinning pinning = new WorkerPinning(workerCount, nodeIndex, 3);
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
        assertThat(pinNewThread(new WorkerPinning(cpuCount - 1, 0, 1))).isEqualTo(allowedCpus);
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
