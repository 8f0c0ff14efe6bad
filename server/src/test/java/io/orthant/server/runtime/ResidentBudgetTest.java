package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A limit of 10 GiB, of which the cgroup uses 4 GiB and the node reserves 1 GiB. */
class ResidentBudgetTest {
    private static final long GIB = 1L << 30;

    @TempDir
    private Path root;

    @Test
    void serviceIsNotChargedForTheRestOfTheMachine() throws IOException {
        writeFile("proc/self/cgroup", "0::/system.slice/orthant.service");
        writeFile("sys/fs/cgroup/memory.stat", "anon " + 50 * GIB);
        writeFile("sys/fs/cgroup/system.slice/memory.max", "max");
        writeFile("sys/fs/cgroup/system.slice/orthant.service/memory.max", Long.toString(10 * GIB));
        writeFile("sys/fs/cgroup/system.slice/orthant.service/memory.stat", "anon " + 4 * GIB);
        assertThat(computeBudget()).isEqualTo(5 * GIB);
    }

    @Test
    void nodesShareTheLimitOfTheirSlice() throws IOException {
        writeFile("proc/self/cgroup", "5:cpu:/other\n4:memory:/nodes.slice/n1.service");
        writeFile("sys/fs/cgroup/memory/nodes.slice/memory.limit_in_bytes", Long.toString(10 * GIB));
        writeFile("sys/fs/cgroup/memory/nodes.slice/memory.stat", "total_rss " + 4 * GIB);
        writeFile("sys/fs/cgroup/memory/nodes.slice/n1.service/memory.stat", "total_rss " + GIB);
        assertThat(computeBudget()).isEqualTo(5 * GIB);
    }

    @Test
    void containerIsLimitedByItsOwnUsageAndByTheMachine() throws IOException {
        writeFile("proc/self/cgroup", "0::/");
        writeFile("sys/fs/cgroup/memory.stat", "anon " + 3 * GIB + "\nfile " + 5 * GIB + "\nshmem " + GIB);
        assertThat(computeBudget()).isEqualTo(5 * GIB);
        writeFile("proc/meminfo", "MemAvailable:    3145728 kB");
        assertThat(computeBudget()).isEqualTo(2 * GIB);
    }

    private long computeBudget() {
        return new ResidentBudget(root, 10 * GIB, GIB).computeBudget(0, GIB);
    }

    private void writeFile(String name, String content) throws IOException {
        Files.createDirectories(root.resolve(name).resolveSibling(""));
        Files.writeString(root.resolve(name), content + "\n");
    }
}
