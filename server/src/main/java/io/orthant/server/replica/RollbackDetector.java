package io.orthant.server.replica;

import io.orthant.server.replica.LogRecords.PositionGap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The remote evidence of a rolled-back disk (I6). Peers remember the highest durable log position that this node has
 * told them. Each boot continues at a position far ahead, so a remembered position that falls into the skipped gap, or
 * lies ahead of the log, belongs to a history that this disk has lost.
 */
final class RollbackDetector {
    /** A peer that was unreachable for more boots than this cannot supply evidence. */
    private static final int MAX_GAP_COUNT = 16;

    private final List<PositionGap> gaps;
    private final Map<String, Long> peerPositions;
    private Map<String, Long> changedPeerPositions = new TreeMap<>();
    private long offset;
    private long durableSequence;

    /** Microseconds grow faster than batches are written; a wrong clock only weakens late evidence. */
    RollbackDetector(LogRecords.@Nullable NodeImage image, long sequence, long wallClockMillis) {
        gaps = new ArrayList<>(image == null ? List.of() : image.positionGaps());
        peerPositions = new TreeMap<>(image == null ? Map.of() : image.peerPositions());
        durableSequence = sequence;
        long recoveredPosition = (image == null ? 0 : image.positionOffset()) + sequence;
        long bootPosition = Math.max(recoveredPosition + 1, TimeUnit.MILLISECONDS.toMicros(wallClockMillis));
        offset = bootPosition - sequence;
        if (image != null) {
            gaps.add(new PositionGap(recoveredPosition, bootPosition + 1));
        }
        if (gaps.size() > MAX_GAP_COUNT) {
            gaps.removeFirst();
        }
    }

    long getOffset() {
        return offset;
    }

    List<PositionGap> getGaps() {
        return List.copyOf(gaps);
    }

    Map<String, Long> getPeerPositions() {
        return new TreeMap<>(peerPositions);
    }

    long getPosition() {
        return offset + durableSequence;
    }

    void setDurableSequence(long sequence) {
        durableSequence = sequence;
    }

    long getPeerPosition(String nodeId) {
        return peerPositions.getOrDefault(nodeId, 0L);
    }

    void recordPeerPosition(String nodeId, long position) {
        if (position > getPeerPosition(nodeId)) {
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

    /** Returns whether {@code seenPosition} proves a rollback that has not been reported yet. */
    boolean detectRollback(long seenPosition) {
        if (seenPosition > getPosition()) {
            offset = seenPosition - durableSequence;
            return true;
        }
        return gaps.removeIf(gap -> gap.afterPosition() < seenPosition && seenPosition < gap.beforePosition());
    }
}
