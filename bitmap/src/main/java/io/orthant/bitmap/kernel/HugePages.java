package io.orthant.bitmap.kernel;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Allocates native memory that is never freed, on transparent huge pages where Linux has them (journal/tag-cache.md). */
public final class HugePages {
    private static final long PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;

    private HugePages() {}

    /** Returns the address of {@code byteCount} bytes with undefined content, aligned to a cache line at least. */
    public static long allocate(long byteCount) {
        if (byteCount % PAGE_BYTES != 0 || !Libc.IS_LINUX) {
            // An automatic arena would count against the direct memory limit, which the network buffers need.
            return Arena.global().allocate(byteCount, Bitsets.ALIGNMENT).address();
        }
        // An arena would zero the memory, and so map small pages, before the advice.
        MemorySegment memory;
        try {
            memory = (MemorySegment) Functions.ALIGNED_ALLOC.invokeExact(PAGE_BYTES, byteCount);
            // A kernel that refuses the advice maps small pages.
            int _ = (int) Functions.MADVISE.invokeExact(memory, byteCount, MADV_HUGEPAGE);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call aligned_alloc or madvise", e);
        }
        if (memory.address() == 0) {
            throw new OutOfMemoryError("aligned_alloc failed for " + byteCount + " bytes");
        }
        return memory.address();
    }

    private static final class Functions {
        static final MethodHandle ALIGNED_ALLOC =
                Libc.linkFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
        static final MethodHandle MADVISE =
                Libc.linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    }
}
