package io.orthant.bitmap.storage;

import java.io.IOException;

/** The bytes of a segment file do not match its checksum or its format. */
public final class CorruptSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    private final String fileName;

    public CorruptSegmentException(String fileName, String problem) {
        super("segment file " + fileName + " is corrupt: " + problem);
        this.fileName = fileName;
    }

    public String getFileName() {
        return fileName;
    }
}
