package io.orthant.cli.importing;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/** Reads the slices of a Parquet file in order, while the next ones are converted in parallel. */
final class JoinedSlicesInputStream extends InputStream {
    /** As many as a node has parsers for one request. */
    private static final int MAX_OPEN_SLICE_COUNT = 4;

    interface Opener {
        GeneratedInputStream openSlice(RowSlice slice) throws IOException;
    }

    private final Iterator<RowSlice> slices;
    private final Opener opener;
    private final Deque<GeneratedInputStream> openSlices = new ArrayDeque<>();

    JoinedSlicesInputStream(List<RowSlice> slices, Opener opener) {
        this.slices = slices.iterator();
        this.opener = opener;
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        while (true) {
            while (openSlices.size() < MAX_OPEN_SLICE_COUNT && slices.hasNext()) {
                openSlices.add(opener.openSlice(slices.next()));
                openSlices.getLast().startWriting();
            }
            if (openSlices.isEmpty()) {
                return -1;
            }
            int byteCount = openSlices.getFirst().read(buffer, offset, length);
            if (byteCount >= 0) {
                return byteCount;
            }
            openSlices.removeFirst().close();
        }
    }

    @Override
    public void close() throws IOException {
        for (InputStream slice : openSlices) {
            slice.close();
        }
    }
}
