package io.orthant.testkit.simulator;

import io.orthant.server.simulated.SimulatedDisk;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Restarts one node on an empty, corrupt, unreadable or old disk (I6). The caller keeps the limits of the guarantee: no other node
 * has lost state.
 */
final class StateLossInjector {
    enum Loss {
        EMPTY_DISK,
        FILE_COPY,
        DAMAGED_SEGMENT,
        MISSING_SEGMENT,
        DAMAGED_LOG,
        /** A zeroed sector, a truncated file or a missing one. */
        ERASED_LOG,
        /** Reads fail in some of the log's files and the small state files. */
        READ_ERRORS,
        /** Only the machine's memory and other nodes can reveal it. */
        BLOCK_SNAPSHOT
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
        switch (loss) {
            case EMPTY_DISK -> disk.deleteAllFiles();
            case FILE_COPY -> disk.restoreImage(oldImage, false);
            case BLOCK_SNAPSHOT -> disk.restoreImage(oldImage, true);
            case DAMAGED_SEGMENT -> drawFile("segment-", false, random).ifPresent(disk::flipBit);
            case MISSING_SEGMENT -> drawFile("segment-", false, random).ifPresent(disk::deleteFile);
            case READ_ERRORS ->
                disk.listFiles().stream()
                        .filter(name -> !name.startsWith("segment-") && random.nextBoolean())
                        .forEach(disk::makeUnreadable);
            case DAMAGED_LOG, ERASED_LOG -> damageLog(loss, random);
        }
        node.start();
    }

    /** Half of the damage hits the end of the log, where no later batch reveals it. */
    private void damageLog(Loss loss, RandomGenerator random) {
        SimulatedDisk disk = node.getMachine().getDisk();
        boolean isAtEnd = random.nextBoolean();
        drawFile("wal-", isAtEnd, random).ifPresent(name -> {
            int offset = isAtEnd ? disk.getFileSize(name) - 1 : random.nextInt(disk.getFileSize(name));
            if (loss == Loss.DAMAGED_LOG) {
                disk.damageSector(name, offset);
            } else if (random.nextInt(4) == 0) {
                disk.deleteFile(name);
            } else {
                disk.eraseSector(name, offset);
            }
            if (random.nextInt(4) == 0) {
                drawFile("log-end", true, random).ifPresent(disk::flipBit);
            }
        });
    }

    private Optional<String> drawFile(String prefix, boolean isLast, RandomGenerator random) {
        SimulatedDisk disk = node.getMachine().getDisk();
        List<String> names = disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix) && disk.getFileSize(name) > 0)
                .toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(isLast ? names.getLast() : names.get(random.nextInt(names.size())));
    }
}
