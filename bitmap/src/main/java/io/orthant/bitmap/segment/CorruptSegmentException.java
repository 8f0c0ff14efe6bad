package io.orthant.bitmap.segment;

import java.io.IOException;

/** A segment file does not match its checksums, or the disk cannot read it. */
public final class CorruptSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    private final String fileName;

    public CorruptSegmentException(String fileName, String problem) {
        super("segment file " + fileName + " is corrupt: " + problem);
        this.fileName = fileName;
    }

    CorruptSegmentException(String fileName, IOException cause) {
        this(fileName, String.valueOf(cause.getMessage()));
        initCause(cause);
    }

    public String getFileName() {
        return fileName;
    }
}
