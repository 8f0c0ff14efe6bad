package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.List;

public final class RangeStore {
    public static RangeStore open(IdInterval interval, List<SegmentFile> files) {
        throw new UnsupportedOperationException();
    }

    public void apply(UpdateBatch batch) {
        throw new UnsupportedOperationException();
    }

    public long saveTag(String tag, Selector selector) {
        throw new UnsupportedOperationException();
    }

    public RangeVersion getVersion() {
        throw new UnsupportedOperationException();
    }

    public RangeStore splitOff(long atId) {
        throw new UnsupportedOperationException();
    }

    public List<SegmentFile> getFiles() {
        throw new UnsupportedOperationException();
    }

    public long getDeltaBytes() {
        throw new UnsupportedOperationException();
    }

    public long getStoredBytes() {
        throw new UnsupportedOperationException();
    }
    /** Returns a chunk bound with known users on both sides, or -1 if there is none. */
    public long findSplitId(double fraction) {
        throw new UnsupportedOperationException();
    }

    public boolean needsCompaction() {
        throw new UnsupportedOperationException();
    }

    public Checkpoint beginCheckpoint(boolean forceCompaction) {
        throw new UnsupportedOperationException();
    }

    public void finishCheckpoint(Checkpoint checkpoint, SegmentFile file) {
        throw new UnsupportedOperationException();
    }

    public void abortCheckpoint(Checkpoint checkpoint) {
        throw new UnsupportedOperationException();
    }
}
