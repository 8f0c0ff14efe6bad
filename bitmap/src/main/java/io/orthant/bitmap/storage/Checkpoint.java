package io.orthant.bitmap.storage;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.List;

public final class Checkpoint {
    public void writeTo(WritableByteChannel channel) throws IOException {
        throw new UnsupportedOperationException();
    }

    public List<SegmentFile> getRetainedFiles() {
        throw new UnsupportedOperationException();
    }

    public boolean isCompaction() {
        throw new UnsupportedOperationException();
    }
}
