package io.orthant.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses besides the network; the simulator substitutes all of it.
 *
 * @param random only for the event loop
 * @param memory divides the Java heap
 * @param nativeHeap holds the tags and ID dictionaries of all replicas
 * @param fatalErrorHandler stops the node at once, as a crash would
 */
public record Environment(
        String nodeId,
        EventLoop loop,
        Workers workers,
        Disk disk,
        AnchorStore anchors,
        RandomGenerator random,
        MeterRegistry metrics,
        MemoryPools memory,
        NativeHeap nativeHeap,
        Consumer<Throwable> fatalErrorHandler) {

    public long heapBytes() {
        return memory.getHeapBytes();
    }

    public MemoryPool getPool(MemoryUse use) {
        return memory.getPool(use);
    }
}
