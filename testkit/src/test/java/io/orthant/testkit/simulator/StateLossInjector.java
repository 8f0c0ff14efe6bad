package io.orthant.testkit.simulator;

import io.orthant.server.simulated.SimulatedDisk;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Restarts one node on an empty, corrupt or old disk (I6). The caller keeps the limits of the guarantee: no other node
 * has lost state, and for a loss that leaves no local evidence the node's peers are reachable when it starts.
 */
final class StateLossInjector {
    enum Loss {
        EMPTY_DISK(true),
        FILE_COPY(true),
        DAMAGED_SEGMENT(true),
        MISSING_SEGMENT(true),
        /** Damage to the last batch looks like a torn tail. */
        DAMAGED_LOG(false),
        BLOCK_SNAPSHOT(false);

        final boolean hasLocalEvidence;

        Loss(boolean hasLocalEvidence) {
            this.hasLocalEvidence = hasLocalEvidence;
        }
    }

    private final SimulatedNode node;
    private final SimulatedDisk.Image oldImage;

    /** Copies the disk of {@code node} now, for a later rollback. */
    StateLossInjector(SimulatedNode node) {
        this.node = node;
        oldImage = node.getMachine().getDisk().copyImage();
    }

    SimulatedNode getNode() {
        return node;
    }

    void restartWithLoss(Loss loss, RandomGenerator random) {
        SimulatedDisk disk = node.getMachine().getDisk();
        node.getMachine().killProcess();
        List<String> names = disk.listFiles().stream()
                .filter(name ->
                        name.startsWith(loss == Loss.DAMAGED_LOG ? "wal-" : "segment-") && disk.getFileSize(name) > 0)
                .toList();
        Optional<String> name =
                names.stream().skip(random.nextInt(Math.max(1, names.size()))).findFirst();
        switch (loss) {
            case EMPTY_DISK -> disk.deleteAllFiles();
            case FILE_COPY -> disk.restoreImage(oldImage, false);
            case BLOCK_SNAPSHOT -> disk.restoreImage(oldImage, true);
            case DAMAGED_SEGMENT, DAMAGED_LOG -> name.ifPresent(disk::flipBit);
            case MISSING_SEGMENT -> name.ifPresent(disk::deleteFile);
        }
        node.start();
    }
}
