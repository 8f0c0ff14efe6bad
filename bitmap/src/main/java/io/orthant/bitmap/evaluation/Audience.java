package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeSegment;
import io.orthant.bitmap.storage.RangeVersion;

/** The result of a plan, kept in native memory for a breakdown. One thread at a time may use it while the version is retained. */
public final class Audience implements AutoCloseable {
    final RangeVersion version;
    final MemoryAccount account;

    /** The tiles outside {@code [fromTile, toTile)} are empty, and their memory is undefined. */
    int fromTile;

    int toTile;

    /** One bit for each row of the version's tiles. */
    private final NativeSegment bits;

    private long cardinality;
    private boolean isClosed;

    /** Creates an empty audience. {@code account} pays for it, and for the pages of its breakdowns. */
    public Audience(RangeVersion version, MemoryAccount account) {
        this.version = version;
        this.account = account;
        long byteCount = NativeSegment.roundBytes((long) version.getTileCount() * Bitsets.BYTES);
        account.reserveBytes(byteCount);
        bits = NativeSegment.acquire(byteCount);
    }

    public long getCardinality() {
        return cardinality;
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            account.releaseBytes(bits.getByteCount());
            bits.release();
        }
    }

    long locateTile(int tile) {
        if (isClosed) {
            throw new IllegalStateException("the audience is closed");
        }
        return bits.getAddress() + (long) tile * Bitsets.BYTES;
    }

    /** Only for the evaluation that fills this audience, in ascending order of tiles. */
    void addTile(long[] tileWords, int tile) {
        int count = 0;
        for (long word : tileWords) {
            count += Long.bitCount(word);
        }
        if (count > 0) {
            if (cardinality == 0) {
                fromTile = tile;
            } else {
                Native.fill(locateTile(toTile), (long) (tile - toTile) * Bitsets.BYTES, 0);
            }
            Memory.write(locateTile(tile), tileWords);
            toTile = tile + 1;
            cardinality += count;
        }
    }
}
