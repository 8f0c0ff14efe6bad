package io.orthant.bitmap.memory;

import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Temporary native memory of undefined content, aligned to a page. It is freed by {@link #release}, or else once it is
 * unreachable. Released segments wait in one bounded pool for all threads, which spares most reads the page faults.
 */
public final class NativeSegment {
    /** Sizes are multiples of this. */
    public static final int UNIT_BYTES = 512 << 10;

    private static final long MAX_POOLED_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);
    private static final Cleaner CLEANER = Cleaner.create();

    /** The most recently released first. Its lock also guards {@link #pooledBytes}. */
    private static final ArrayDeque<NativeSegment> POOL = new ArrayDeque<>();

    private static long pooledBytes;

    private final long address;
    private final long byteCount;
    private final Cleaner.Cleanable deallocator;

    private NativeSegment(long address, long byteCount) {
        this.address = address;
        this.byteCount = byteCount;
        MemoryPoison.fillMemory(address, byteCount);
        deallocator = CLEANER.register(this, () -> Regions.free(address, byteCount));
    }

    /** Returns the size of the segment that {@link #acquire} returns for {@code minBytes}. */
    public static long roundBytes(long minBytes) {
        return Math.max(1, Math.ceilDiv(minBytes, UNIT_BYTES)) * UNIT_BYTES;
    }

    public static NativeSegment acquire(long minBytes) {
        long byteCount = roundBytes(minBytes);
        synchronized (POOL) {
            for (Iterator<NativeSegment> segments = POOL.iterator(); segments.hasNext(); ) {
                NativeSegment segment = segments.next();
                if (segment.byteCount == byteCount) {
                    segments.remove();
                    pooledBytes -= byteCount;
                    return segment;
                }
            }
        }
        return new NativeSegment(Regions.allocate(byteCount), byteCount);
    }

    public long getAddress() {
        return address;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** The caller must not use the segment afterwards. */
    public void release() {
        MemoryPoison.fillMemory(address, byteCount);
        if (byteCount > MAX_POOLED_BYTES / 2) {
            deallocator.clean();
            return;
        }
        synchronized (POOL) {
            POOL.push(this);
            pooledBytes += byteCount;
            while (pooledBytes > MAX_POOLED_BYTES) {
                NativeSegment oldest = POOL.removeLast();
                pooledBytes -= oldest.byteCount;
                oldest.deallocator.clean();
            }
        }
    }
}
