package io.orthant.bitmap.segment;

import java.io.IOException;

/** A complete file that is open for reading. It stays readable after its deletion. Any thread may call it. */
public interface InputFile extends AutoCloseable {
    long getByteCount() throws IOException;

    /** Fills the first {@code length} bytes of {@code target} from {@code offset} on, or throws. */
    void readBytes(long offset, byte[] target, int length) throws IOException;

    @Override
    void close();
}
