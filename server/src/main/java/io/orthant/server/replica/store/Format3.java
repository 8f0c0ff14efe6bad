package io.orthant.server.replica.store;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Identity;
import io.orthant.raft.Member.Status;
import io.orthant.server.codec.Predecessor;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.range.LogRecords;
import io.orthant.server.replica.range.LogRecords.ReplicaDeletion;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.LogRecords.ReplicaWrite;
import io.orthant.server.replica.range.LogRecords.SegmentChecksums;
import io.orthant.server.replica.range.RangeImage;
import java.util.List;
import java.util.Map;

/**
 * The stored records of releases 0.1.0 to 0.3.0 that have changed since, under their names of that time. Log formats 1 to 3 only added
 * types, so one decoder reads them all. A start rewrites the whole log in the current format, in one atomic batch.
 */
public final class Format3 {
    /** The store ID of every converted disk, and of every member in its log. Store IDs are compared only within one node. */
    public static final long STORE_ID = 1;

    /** Marks a converted disk or replica that is known to have lost state. The start replaces it by a random ID. */
    static final long LOST_STORE_ID = 0;

    static final int VERSION = 3;

    /** The records that other records contain. */
    private static final List<Class<? extends Predecessor<?>>> PREDECESSORS =
            List.of(Member.class, HardState.class, Producer.class);

    static final RecordCodec LOG_DECODER = createDecoder(List.of(
            NodeImage.class,
            PeerPositions.class,
            ReplicaImage.class,
            ReplicaWrite.class,
            ReplicaDeletion.class,
            SoleWitness.class,
            SegmentChecksums.class,
            ClockOffset.class));

    /** A record whose content has no use any more. */
    sealed interface Obsolete {}

    /** @param positionOffset a batch's position was its sequence plus this; 0 if the disk had started empty and promised nothing */
    record NodeImage(
            String nodeId,
            Map<Long, Integer> tombstones,
            List<SkippedSplit> skippedSplits,
            long positionOffset,
            List<PositionGap> positionGaps,
            Map<String, Long> peerPositions) {
        /** @param anchorPosition the position in shared memory, or 0 */
        LogRecords.NodeImage upgrade(long lastSequence, long anchorPosition) {
            boolean isIntact = positionOffset != 0 && anchorPosition <= positionOffset + lastSequence;
            return new LogRecords.NodeImage(
                    nodeId, new Identity(isIntact ? STORE_ID : LOST_STORE_ID, 0), List.of(), tombstones, Map.of());
        }
    }

    /** No incarnation is named, so each range needs one unanimous election. */
    record Member(int replicaId, String nodeId, boolean isVoter) implements Predecessor<io.orthant.raft.Member> {
        @Override
        public io.orthant.raft.Member upgrade() {
            return isVoter
                    ? new io.orthant.raft.Member(replicaId, nodeId, Status.SETTLED, new Identity(STORE_ID, 0))
                    : new io.orthant.raft.Member(replicaId, nodeId, Status.LEARNER, Identity.UNKNOWN);
        }
    }

    /** @param recoveredIndex {@link Long#MAX_VALUE} until the replica had recovered from {@code stateLoss} */
    record HardState(long term, int votedFor, long commitIndex, StateLoss stateLoss, long recoveredIndex)
            implements Predecessor<io.orthant.raft.HardState> {
        @Override
        public io.orthant.raft.HardState upgrade() {
            boolean isLost = stateLoss == StateLoss.CERTAIN && recoveredIndex == Long.MAX_VALUE;
            return new io.orthant.raft.HardState(
                    term, votedFor, commitIndex, isLost ? LOST_STORE_ID : STORE_ID, stateLoss == StateLoss.DIVERGED);
        }
    }

    record Producer(String producerId, long sequence, long clockMillis) implements Predecessor<RangeImage.Producer> {
        @Override
        public RangeImage.Producer upgrade() {
            return new RangeImage.Producer(producerId, sequence, clockMillis);
        }
    }

    enum StateLoss {
        NONE,
        SUSPECTED,
        CERTAIN,
        DIVERGED,
        UNVERIFIED
    }

    record SkippedSplit(IdInterval interval, int replicaId) {}

    record PositionGap(long afterPosition, long beforePosition) {}

    record PeerPositions(Map<String, Long> positions) implements Obsolete {}

    record SoleWitness(String nodeId, boolean isAwaited) implements Obsolete {}

    record ClockOffset(long millis) implements Obsolete {}

    private Format3() {}

    /** Returns a codec that reads {@code types} as those releases wrote them. */
    public static RecordCodec createDecoder(List<Class<? extends Record>> types) {
        return RecordCodec.createDecoder(types, PREDECESSORS);
    }
}
