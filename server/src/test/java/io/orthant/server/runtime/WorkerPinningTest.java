package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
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
    void requireSeveralCpus() {
        assumeThat(cpuCount).isGreaterThan(1);
    }

    @AfterEach
    void restoreAffinity() {
        CpuAffinity.setCpus(allowedCpus);
    }

    @Test
    void pinsAWorkerFromALateTaskUntilTheQueueIsEmpty() {
        WorkerPinning pinning = new WorkerPinning(cpuCount, 0, 1);

        pinning.adjustAffinity(0, true);
        assertThat(CpuAffinity.getCpus()).isEqualTo(allowedCpus);
        pinning.adjustAffinity(WorkerPinning.BACKLOG_NANOS, true);
        assertThat(CpuAffinity.getCpus().cardinality()).isOne();
        pinning.adjustAffinity(0, true);
        assertThat(CpuAffinity.getCpus().cardinality()).isOne();
        pinning.adjustAffinity(0, false);
        assertThat(CpuAffinity.getCpus()).isEqualTo(allowedCpus);
    }

    @Test
    void unpinsAWorkerUnderALastingBacklog() {
        WorkerPinning pinning = new WorkerPinning(cpuCount, 0, 1);
        for (int index = 0; index < WorkerPinning.LATE_SHARE_SAMPLE_COUNT; index++) {
            pinning.adjustAffinity(WorkerPinning.BACKLOG_NANOS, true);
        }

        assertThat(CpuAffinity.getCpus()).isEqualTo(allowedCpus);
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
        return CompletableFuture.supplyAsync(
                        () -> {
                            pinning.adjustAffinity(WorkerPinning.BACKLOG_NANOS, true);
                            return CpuAffinity.getCpus();
                        },
                        Thread.ofPlatform()::start)
                .join();
    }
}
