package io.orthant.server.replica;

import io.orthant.server.replica.LogRecords.PositionGap;
import io.orthant.server.runtime.MachineMemory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of a rolled-back disk (I6). The machine's memory holds this node's durable log position, and peers remember the
 * highest one that it has told them. Each boot continues at a position far ahead, so a remembered position that falls into the skipped gap, or
 * lies ahead of the log, belongs to a history that this disk has lost.
 *
 * <p>A disk that started empty is <em>provisional</em> until the node may have promised something from it. It shows no position, so
 * that it does not mark the node's previous disk as old (journal/bug-empty-start-beside-running-node.md).
 */
final class RollbackDetector {
    /** Bounds the size of a node image and of a {@link DiskReport}. Further gaps are merged, so no evidence is lost. */
    private static final int MAX_GAP_COUNT = 1024;

    /** More batches than any lost history has, so that the evidence of further peers falls into one gap. */
    private static final long SKIPPED_POSITION_COUNT = 1L << 32;

    /** Stored instead of the offset of a provisional disk. Every boot raises a real offset, so none is 0. */
    private static final long PROVISIONAL_OFFSET = 0;

    /** Below every gap and every real position. A peer would answer each frame with position 0. */
    private static final long PROVISIONAL_POSITION = 1;

    enum Evidence {
        /** The lost history ended before some boot of this node. */
        IN_GAP,
        AHEAD_OF_LOG
    }

    /** What the machine's memory proves about the log that this boot found. */
    enum MemoryProof {
        /** The machine has rebooted, or the log was last written elsewhere. */
        NONE,
        CURRENT,
        ROLLED_BACK
    }

    private final MachineMemory machineMemory;
    private final MemoryProof memoryProof;
    private final List<PositionGap> gaps;
    private final Map<String, Long> peerPositions;

    /** By node ID, one position of the latest history that is known of that peer. It does not advance with each frame. */
    private final Map<String, Long> peerHistoryPositions;

    private final Map<String, Long> peerBootIds = new HashMap<>();
    private Map<String, Long> changedPeerPositions = new TreeMap<>();
    private boolean isProvisional;
    private long offset;

    /** The position at this boot or at the last jump. Later ones belong to no other history of this node. */
    private long historyStartPosition;

    private long durableSequence;
    private int volatileEvidenceCount;

    /** Microseconds grow faster than batches are written; a wrong clock only weakens late evidence. */
    RollbackDetector(
            LogRecords.@Nullable NodeImage image, long sequence, long wallClockMillis, MachineMemory machineMemory) {
        this.machineMemory = machineMemory;
        gaps = new ArrayList<>(image == null ? List.of() : image.positionGaps());
        peerPositions = new TreeMap<>(image == null ? Map.of() : image.peerPositions());
        peerHistoryPositions = new HashMap<>(peerPositions);
        durableSequence = sequence;
        long recoveredPosition = (image == null ? 0 : image.positionOffset()) + sequence;
        long storedPosition = machineMemory.loadValue();
        isProvisional = image == null || image.positionOffset() == PROVISIONAL_OFFSET;
        if (image == null || isProvisional || storedPosition <= Math.max(0, image.positionOffset())) {
            memoryProof = MemoryProof.NONE;
        } else {
            memoryProof = storedPosition > recoveredPosition ? MemoryProof.ROLLED_BACK : MemoryProof.CURRENT;
        }
        long bootPosition = Math.max(
                Math.max(recoveredPosition, storedPosition) + 1, TimeUnit.MILLISECONDS.toMicros(wallClockMillis));
        offset = bootPosition - sequence;
        historyStartPosition = bootPosition;
        if (!isProvisional) {
            addGap(recoveredPosition, bootPosition + 1);
        }
    }

    MemoryProof getMemoryProof() {
        return memoryProof;
    }

    long getOffset() {
        return isProvisional ? PROVISIONAL_OFFSET : offset;
    }

    /** Makes this disk the node's latest one. Returns whether it was provisional; the caller then logs the new offset. */
    boolean publishPosition() {
        if (!isProvisional) {
            return false;
        }
        isProvisional = false;
        machineMemory.storeValue(getPosition());
        return true;
    }

    List<PositionGap> getGaps() {
        return List.copyOf(gaps);
    }

    Map<String, Long> getPeerPositions() {
        return new TreeMap<>(peerPositions);
    }

    boolean hasGaps() {
        return !gaps.isEmpty();
    }

    /** Ignores all future evidence of rollbacks before this boot. */
    void clearGaps() {
        gaps.clear();
    }

    /** Returns 0 until the response to evidence is durable, since a new position makes the peer forget its evidence. */
    long getReportablePosition() {
        if (volatileEvidenceCount > 0) {
            return 0;
        }
        return isProvisional ? PROVISIONAL_POSITION : getPosition();
    }

    void markEvidenceDurable() {
        volatileEvidenceCount--;
    }

    /** Must precede anything that relies on the batch {@code sequence}. */
    void setDurableSequence(long sequence) {
        durableSequence = sequence;
        if (!isProvisional) {
            machineMemory.storeValue(getPosition());
        }
    }

    long getPeerPosition(String nodeId) {
        return peerPositions.getOrDefault(nodeId, 0L);
    }

    /** Returns whether a peer that has stored {@code position} of this node thereby reveals its other disks as old. */
    boolean isInCurrentHistory(long position) {
        return position > historyStartPosition;
    }

    DiskReport createDiskReport(Collection<String> peerNodeIds) {
        Map<String, Long> positions = new TreeMap<>();
        for (String nodeId : peerNodeIds) {
            Long position = peerHistoryPositions.get(nodeId);
            if (position != null) {
                positions.put(nodeId, position);
            }
        }
        return new DiskReport(getPosition(), getGaps(), positions);
    }

    void recordPeerPosition(String nodeId, long bootId, long position) {
        long advance = position - getPeerPosition(nodeId);
        if (advance > 0) {
            if (!Objects.equals(peerBootIds.put(nodeId, bootId), bootId) || advance >= SKIPPED_POSITION_COUNT) {
                peerHistoryPositions.put(nodeId, position);
            }
            peerPositions.put(nodeId, position);
            changedPeerPositions.put(nodeId, position);
        }
    }

    boolean hasChangedPeerPositions() {
        return !changedPeerPositions.isEmpty();
    }

    Map<String, Long> takeChangedPeerPositions() {
        Map<String, Long> changed = changedPeerPositions;
        changedPeerPositions = new TreeMap<>();
        return changed;
    }

    /** Returns null unless {@code seenPosition} proves a new rollback; the caller then calls {@link #markEvidenceDurable}. */
    @Nullable
    Evidence detectRollback(long seenPosition) {
        boolean isAhead = seenPosition > getPosition();
        if (isAhead) {
            addGap(getPosition(), seenPosition + SKIPPED_POSITION_COUNT);
            offset = seenPosition + SKIPPED_POSITION_COUNT - durableSequence;
            historyStartPosition = getPosition();
        } else if (!gaps.removeIf(gap -> gap.contains(seenPosition))) {
            return null;
        }
        volatileEvidenceCount++;
        return isAhead ? Evidence.AHEAD_OF_LOG : Evidence.IN_GAP;
    }

    private long getPosition() {
        return offset + durableSequence;
    }

    private void addGap(long afterPosition, long beforePosition) {
        gaps.add(new PositionGap(afterPosition, beforePosition));
        if (gaps.size() > MAX_GAP_COUNT) {
            mergeMiddleGaps();
        }
    }

    /**
     * The merged gap also covers this disk's own positions between the two, and a peer that echoes one causes a needless recovery. Peers
     * last heard from a node in a crash loop either before the loop or recently, so the oldest and the newest gaps stay exact.
     */
    private void mergeMiddleGaps() {
        int index = gaps.size() / 2;
        PositionGap later = gaps.remove(index + 1);
        PositionGap earlier = gaps.get(index);
        gaps.set(
                index,
                new PositionGap(
                        Math.min(earlier.afterPosition(), later.afterPosition()),
                        Math.max(earlier.beforePosition(), later.beforePosition())));
    }
}
