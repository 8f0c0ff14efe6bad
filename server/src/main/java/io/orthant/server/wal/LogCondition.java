package io.orthant.server.wal;

/** What a node's own files reveal about fsynced batches that its log lacks. */
public enum LogCondition {
    /** At most a torn last batch was dropped, which was never acknowledged. */
    INTACT,
    /** The newest file is not the one that was written, so the directory may be an old copy. */
    COPIED,
    /** The dropped last batch is invalid although all its sectors were written: damage, or a tear within a sector. */
    INVALID_END,
    /** The log ends before a batch that was fsynced, or that was written in full and has a flipped bit. */
    LOST_END
}
