package io.orthant.server.replica.store;

import io.orthant.server.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/** Fails a large write before it takes the disk space of the log. The size of a compacted file is not known in advance. */
final class ReserveGuard implements WritableByteChannel {
    private static final long CHECK_PERIOD_BYTES = 1 << 20;

    private final WritableByteChannel output;
    private final Disk disk;
    private final long reserveBytes;
    private long uncheckedBytes;

    ReserveGuard(WritableByteChannel output, Disk disk, long reserveBytes) {
        this.output = output;
        this.disk = disk;
        this.reserveBytes = reserveBytes;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        uncheckedBytes += source.remaining();
        if (reserveBytes > 0 && uncheckedBytes >= CHECK_PERIOD_BYTES) {
            uncheckedBytes = 0;
            if (disk.getFreeBytes() - source.remaining() < reserveBytes) {
                throw new IOException(
                        "the file would leave less than the " + reserveBytes + " bytes that the log needs");
            }
        }
        return output.write(source);
    }

    @Override
    public boolean isOpen() {
        return output.isOpen();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
