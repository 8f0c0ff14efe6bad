package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.Native;
import org.jspecify.annotations.Nullable;

/** A union that copies what its scans compute to one of the {@link RecordedSets}. If the pass probes or skips a span, it stores nothing. */
final class RecordingNode extends Node {
    private final Node union;
    private final StoredSets.Reader storedSets;
    private final StoredSets.Block block;
    private @Nullable StoredSet unpublishedSet;
    private int nextTile;

    /** {@code pass} must cover its range, and {@code union} must have no subterm. */
    RecordingNode(Pass pass, Node union, StoredSets.Reader storedSets, StoredSets.Block block) {
        super(pass);
        this.union = union;
        this.storedSets = storedSets;
        this.block = block;
        cardinality = union.cardinality;
        scanCost = union.scanCost;
        probeCost = union.probeCost;
        workspace.addResource(this::discardUnpublishedSet);
    }

    @Override
    void writeSpan(long target, int fromTile, int toTile, Candidates candidates) {
        union.writeSpan(target, fromTile, toTile, Candidates.ALL_ROWS);
        if (fromTile != nextTile) {
            return;
        }
        nextTile = toTile;
        unpublishedSet = fromTile == 0 ? storedSets.tryCreateRecordedSet(block) : unpublishedSet;
        if (unpublishedSet != null) {
            long byteCount = (long) (toTile - fromTile) * Bitsets.BYTES;
            Native.copy(unpublishedSet.getDigits().getBitset(fromTile), target, byteCount);
            workspace.cost += (toTile - fromTile) * RecordedSets.WRITE_TILE_COST;
            if (toTile == pass.toTile) {
                storedSets.publishRecordedSet(unpublishedSet);
                unpublishedSet = null;
            }
        }
    }

    @Override
    void markRows(long rows, long marks, int rowCount, int fromTile, int toTile) {
        union.markRows(rows, marks, rowCount, fromTile, toTile);
    }

    @Override
    long estimateProbeCost(double rowCount) {
        return union.estimateProbeCost(rowCount);
    }

    @Override
    void prepareOwnScans() {
        union.prepareScans();
    }

    @Override
    void requestOwnSpan(int fromTile, int toTile) {
        union.requestSpan(fromTile, toTile);
    }

    private void discardUnpublishedSet() {
        if (unpublishedSet != null) {
            unpublishedSet.discard();
        }
    }
}
