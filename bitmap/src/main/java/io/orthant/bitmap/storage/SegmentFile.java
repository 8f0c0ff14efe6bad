package io.orthant.bitmap.storage;

import java.lang.foreign.MemorySegment;

public final class SegmentFile {
    public static SegmentFile open(String name, MemorySegment content) throws CorruptSegmentException {
        throw new UnsupportedOperationException();
    }

    public void verify() throws CorruptSegmentException {
        throw new UnsupportedOperationException();
    }

    public String getName() {
        throw new UnsupportedOperationException();
    }

    public MemorySegment getContent() {
        throw new UnsupportedOperationException();
    }
}
