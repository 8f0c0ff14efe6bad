package io.orthant.bitmap.memory;

/** The limit of the buffers that threads keep for reuse. A node has about four threads per core, whatever its heap. */
public final class ThreadCaches {
    /** The Java heap of one such buffer. With three per thread, all together take under a tenth of the heap. */
    public static final long MAX_BYTES =
            Runtime.getRuntime().maxMemory() / (128L * Runtime.getRuntime().availableProcessors());

    private ThreadCaches() {}
}
