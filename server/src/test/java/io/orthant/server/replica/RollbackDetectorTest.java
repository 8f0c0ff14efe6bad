package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.LogRecords.NodeImage;
import io.orthant.server.replica.RollbackDetector.Evidence;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackDetectorTest {
    private static final int CRASH_LOOP_BOOT_COUNT = 3000;

    private final SimulatedMachine machine = new Simulation(1, LogRecords.CODEC).addMachine("n1");

    /** Per boot, the last position that it could report. */
    private final List<Long> ownPositions = new ArrayList<>();

    /** Per boot, a position of another disk that ran just before it. */
    private final List<Long> foreignPositions = new ArrayList<>();

    private long wallClockMillis = 1_000_000;
    private long sequence;
    private RollbackDetector detector = new RollbackDetector(null, sequence, wallClockMillis, machine);

    private void restartNode(int bootCount) {
        detector.publishPosition();
        for (int i = 0; i < bootCount; i++) {
            NodeImage image =
                    new NodeImage("n1", new TreeMap<>(), List.of(), detector.getOffset(), detector.getGaps(), Map.of());
            foreignPositions.add((wallClockMillis + 1000) * 1000);
            wallClockMillis += 2000;
            detector = new RollbackDetector(image, sequence, wallClockMillis, machine);
            sequence += 3;
            detector.setDurableSequence(sequence);
            ownPositions.add(detector.getReportablePosition());
        }
    }

    private boolean isSupersededBy(long seenPosition) {
        DiskReport witnessReport = new DiskReport(1, List.of(), Map.of("n1", seenPosition));
        return detector.createDiskReport(List.of()).isSupersededBy("n1", witnessReport);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 17, 1024, 1025, CRASH_LOOP_BOOT_COUNT})
    void detectsAnotherDiskAfterAnyNumberOfBoots(int bootCount) {
        restartNode(bootCount);

        assertThat(foreignPositions).allMatch(this::isSupersededBy);
        assertThat(detector.detectRollback(foreignPositions.getFirst())).isEqualTo(Evidence.IN_GAP);
    }

    @Test
    void acceptsEveryOwnPositionAfterManyBoots() {
        restartNode(1024);

        assertThat(ownPositions).noneMatch(this::isSupersededBy);
        assertThat(ownPositions).allMatch(position -> detector.detectRollback(position) == null);
    }

    @Test
    void boundsGapCountAndAcceptsOwnPositionsAtBothEndsOfCrashLoop() {
        restartNode(CRASH_LOOP_BOOT_COUNT);

        assertThat(detector.getGaps()).hasSize(1024);
        assertThat(ownPositions.subList(0, 500)).noneMatch(this::isSupersededBy);
        assertThat(ownPositions.subList(CRASH_LOOP_BOOT_COUNT - 500, CRASH_LOOP_BOOT_COUNT))
                .noneMatch(this::isSupersededBy);
    }
}
