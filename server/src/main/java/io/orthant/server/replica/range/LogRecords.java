package io.orthant.server.replica.range;

import io.orthant.raft.Identity;
import io.orthant.raft.LogWrite;
import io.orthant.server.codec.RecordCodec;
import java.util.List;
import java.util.Map;

/** The records of the write-ahead log. A change to them needs a new format version, and a decoder such as {@code Format3}. */
public final class LogRecords {
    public static final List<Class<? extends Record>> TYPES = List.of(
            NodeImage.class,
            PeerPositions.class,
            ReplicaImage.class,
            ReplicaWrite.class,
            ReplicaDeletion.class,
            SegmentChecksums.class,
            SharedText.class,
            ImageDefinitions.class);

    public static final RecordCodec CODEC = new RecordCodec(TYPES);

    /**
     * The node's state outside its replicas; supersedes all earlier node records.
     *
     * @param runs the latest ones, oldest first
     * @param tombstones by range ID, the highest replica ID that this node must not hold again
     * @param peerPositions by node ID, what this node has witnessed
     */
    public record NodeImage(
            String nodeId,
            Identity identity,
            List<Run> runs,
            Map<Long, Integer> tombstones,
            Map<String, DiskPosition> peerPositions) {}

    /** The process with the random {@code runId} wrote the batches from {@code firstSequence} up to the next run. */
    public record Run(long runId, long firstSequence) {}

    /** A durable batch of a node's log, with the identity under which it was written. */
    public record DiskPosition(Identity identity, long runId, long sequence) {
        /** Positions of different stores have no order. */
        public boolean precedes(DiskPosition other) {
            return identity.storeId() == other.identity.storeId() && sequence < other.sequence;
        }

        public boolean isOfSameRun(DiskPosition other) {
            return runId == other.runId && identity.equals(other.identity);
        }
    }

    public record PeerPositions(Map<String, DiskPosition> positions) {}

    /** A replica's whole state; supersedes all its earlier records. */
    public record ReplicaImage(int replicaId, RangeImage image, LogWrite write) {}

    /** The checksums of the files of the preceding replica image, by name. Logs before version 3 lack it. */
    public record SegmentChecksums(Map<String, Integer> checksums) {}

    /** An encoded chunk of a catalog, or a staged update. Later records of the same log file refer to it by {@code index}. */
    public record SharedText(int index, String text) {}

    /**
     * The definitions of the preceding replica image, which then has none of its own. Release 0.4.0 cannot read it.
     *
     * @param stagedIndexes by operation ID
     */
    public record ImageDefinitions(
            long version, String timeZone, List<Integer> chunkIndexes, Map<Long, Integer> stagedIndexes) {}

    public record ReplicaWrite(long rangeId, LogWrite write) {}

    public record ReplicaDeletion(long rangeId) {}

    private LogRecords() {}
}
