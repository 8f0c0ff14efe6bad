package io.orthant.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Computes how much native memory a node may use for tags. The budget follows the memory that is still available in the
 * machine and in the container, so nodes that share either need no configuration.
 *
 * @param root the root of the file system that has {@code proc} and {@code sys}
 * @param totalBytes the memory of the container, or else of the machine
 */
public record ResidentBudget(Path root, long totalBytes, long maxHeapBytes) {
    private static final String PROPERTY = "orthant.residentBytes";
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** This fraction stays free for the page cache, and for what all nodes allocate between two samples. */
    private static final int RESERVE_DIVISOR = 10;

    /** Compiled code, thread stacks and network buffers. */
    private static final long JVM_OVERHEAD_BYTES = 256 << 20;

    /** With less, every count would read files. */
    private static final long MIN_BYTES = 64 << 20;

    /** Sets the budget of the node's native heap now and periodically, unless a system property fixes it. */
    public static void startUpdates(Environment environment) {
        environment.metrics().gauge("orthant.resident.bytes", environment.nativeHeap(), NativeHeap::getReservedBytes);
        environment.metrics().gauge("orthant.resident.used.bytes", environment.nativeHeap(), NativeHeap::getUsedBytes);
        environment
                .metrics()
                .gauge("orthant.resident.budget.bytes", environment.nativeHeap(), NativeHeap::getBudgetBytes);
        String configuredBytes = System.getProperty(PROPERTY);
        if (configuredBytes != null) {
            environment.nativeHeap().setBudgetBytes(Long.parseUnsignedLong(configuredBytes));
        } else {
            long totalBytes = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            new ResidentBudget(Path.of("/"), totalBytes, environment.heapBytes()).updateBudget(environment);
        }
    }

    long computeBudget(long usedBytes, long committedHeapBytes) {
        long reserveBytes = totalBytes / RESERVE_DIVISOR;
        long exclusiveBytes = totalBytes - maxHeapBytes - JVM_OVERHEAD_BYTES;
        long sharedBytes = usedBytes + readAvailableBytes() - (maxHeapBytes - committedHeapBytes);
        return Math.max(MIN_BYTES, Math.min(exclusiveBytes, sharedBytes) - reserveBytes);
    }

    private void updateBudget(Environment environment) {
        NativeHeap heap = environment.nativeHeap();
        heap.setBudgetBytes(
                computeBudget(heap.getUsedBytes(), Runtime.getRuntime().totalMemory()));
        if (heap.getReservedBytes() > heap.getBudgetBytes()) {
            heap.releaseFreePages();
        }
        Runnable next = () -> environment.workers().execute(Workers.Priority.WRITE, () -> updateBudget(environment));
        environment.loop().execute(() -> environment.loop().schedule(PERIOD_NANOS, next));
    }

    /** The JVM's figure for free memory is of no use here, since it counts the page cache as used. */
    private long readAvailableBytes() {
        long machineKib = sumFields("proc/meminfo", Set.of("MemAvailable:"));
        long containerUsedBytes = sumFields("sys/fs/cgroup/memory.stat", Set.of("anon", "shmem"))
                + sumFields("sys/fs/cgroup/memory/memory.stat", Set.of("total_rss", "total_shmem"));
        return Math.min(machineKib == 0 ? totalBytes : machineKib << 10, totalBytes - containerUsedBytes);
    }

    /** Sums the values of {@code names} in a file with a name and a number per line. Returns 0 without that file. */
    private long sumFields(String fileName, Set<String> names) {
        try {
            return Files.readAllLines(root.resolve(fileName)).stream()
                    .map(line -> line.split(" +", 3))
                    .filter(fields -> names.contains(fields[0]))
                    .mapToLong(fields -> Long.parseLong(fields[1]))
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }
}
