package io.orthant.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
            new ResidentBudget(Path.of("/"), readTotalBytes(), environment.heapBytes()).updateBudget(environment);
        }
    }

    /** Returns the memory of the container, or else of the machine. */
    public static long readTotalBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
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
        heap.refillSpareRegions();
        if (heap.getReservedBytes() > heap.getBudgetBytes()) {
            heap.releaseFreePages();
        }
        Runnable next = () -> environment.workers().execute(Workers.Priority.WRITE, () -> updateBudget(environment));
        environment.loop().execute(() -> environment.loop().schedule(PERIOD_NANOS, next));
    }

    /** The JVM's figure for free memory is of no use here, since it counts the page cache as used. */
    private long readAvailableBytes() {
        long machineKib = sumFields(root.resolve("proc/meminfo"), Set.of("MemAvailable:"));
        long containerUsedBytes = Math.max(
                readCgroupUsage("", "memory.max", Set.of("anon", "shmem")),
                readCgroupUsage("memory", "memory.limit_in_bytes", Set.of("total_rss", "total_shmem")));
        return Math.min(machineKib == 0 ? totalBytes : machineKib << 10, totalBytes - containerUsedBytes);
    }

    /**
     * Returns the usage of the outermost cgroup of this process whose limit is {@code totalBytes}, or else of the mount's
     * root. That root is the container, but for a systemd service with {@code MemoryMax} it is the whole machine.
     *
     * @param controller empty for cgroup v2
     */
    private long readCgroupUsage(String controller, String limitFileName, Set<String> usageFields) {
        Path mount = root.resolve("sys/fs/cgroup").resolve(controller);
        Path ownCgroup = readLines(root.resolve("proc/self/cgroup")).stream()
                .map(line -> line.split(":", 3))
                .filter(fields -> fields[1].equals(controller))
                .map(fields -> mount.resolve("." + fields[2]).normalize())
                .findFirst()
                .orElse(mount);
        Path limitedCgroup = mount;
        for (Path cgroup = ownCgroup; cgroup != null && cgroup.startsWith(mount); cgroup = cgroup.getParent()) {
            if (readLines(cgroup.resolve(limitFileName)).contains(Long.toString(totalBytes))) {
                limitedCgroup = cgroup;
            }
        }
        return sumFields(limitedCgroup.resolve("memory.stat"), usageFields);
    }

    /** Sums the values of {@code names} in a file with a name and a number per line. */
    private static long sumFields(Path file, Set<String> names) {
        return readLines(file).stream()
                .map(line -> line.split(" +", 3))
                .filter(fields -> names.contains(fields[0]))
                .mapToLong(fields -> Long.parseLong(fields[1]))
                .sum();
    }

    /** Returns no lines if {@code file} is missing. */
    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException e) {
            return List.of();
        }
    }
}
