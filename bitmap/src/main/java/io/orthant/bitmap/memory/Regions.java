package io.orthant.bitmap.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.orthant.bitmap.kernel.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Allocates large extents from the C library, on transparent huge pages where Linux has them. An arena would zero the
 * memory, and so map small pages, before the advice.
 */
final class Regions {
    /** 16 or 64 KiB on some ARM kernels. {@code madvise} rounds a length up to it, so a smaller value would erase live blocks. */
    private static final long PAGE_BYTES = readPageBytes();

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private static final MethodHandle ALIGNED_ALLOC =
            Libc.linkFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = Libc.linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final MethodHandle MADVISE =
            Libc.linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private Regions() {}

    static long roundToPages(long byteCount) {
        return (byteCount + PAGE_BYTES - 1) & -PAGE_BYTES;
    }

    /** {@code byteCount} must be a result of {@link #roundToPages}. */
    static long allocate(long byteCount) {
        MemorySegment region;
        try {
            long alignment = usesHugePages(byteCount) ? HUGE_PAGE_BYTES : PAGE_BYTES;
            region = (MemorySegment) ALIGNED_ALLOC.invokeExact(alignment, byteCount);
            if (region.address() != 0 && usesHugePages(byteCount)) {
                // A kernel that refuses the advice maps small pages.
                int _ = (int) MADVISE.invokeExact(region, byteCount, MADV_HUGEPAGE);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call aligned_alloc or madvise", e);
        }
        if (region.address() == 0) {
            throw new OutOfMemoryError("aligned_alloc failed for " + byteCount + " bytes");
        }
        return region.address();
    }

    static void free(long address, long byteCount) {
        if (byteCount >= HUGE_PAGE_BYTES) {
            // The C library may keep the pages mapped.
            releasePages(address, byteCount);
        }
        try {
            FREE.invokeExact(MemorySegment.ofAddress(address));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call free", e);
        }
    }

    /** Returns the whole pages inside an extent to the system. They stay accessible, but lose their content. */
    static void releasePages(long address, long byteCount) {
        long start = roundToPages(address);
        long end = (address + byteCount) & -PAGE_BYTES;
        try {
            if (Libc.IS_LINUX && start < end) {
                int _ = (int) MADVISE.invokeExact(MemorySegment.ofAddress(start), end - start, MADV_DONTNEED);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise", e);
        }
    }

    private static long readPageBytes() {
        try {
            return (int) Libc.linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT))
                    .invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call getpagesize", e);
        }
    }

    private static boolean usesHugePages(long byteCount) {
        return Libc.IS_LINUX && byteCount >= HUGE_PAGE_BYTES;
    }
}
