package io.orthant.bitmap.memory;

/** A read needs more than {@link MemoryAccount#getMaxHeapBytes}, so waiting cannot help it. */
public final class MemoryLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MemoryLimitException(long maxHeapBytes) {
        super("the query needs more than " + (maxHeapBytes >> 20) + " MiB of a node's heap for one range;"
                + " use fewer or narrower expressions, or a larger heap");
    }
}
