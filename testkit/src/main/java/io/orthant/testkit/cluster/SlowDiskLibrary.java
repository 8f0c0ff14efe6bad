package io.orthant.testkit.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Delays the fsync calls of a process, or lowers the free space that it sees, through a preloaded C library. It needs Linux and {@code cc}. */
final class SlowDiskLibrary {
    private final Path directory;
    private final Path library;

    /** Compiles the library into {@code directory}. */
    SlowDiskLibrary(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        library = this.directory.resolve("libslowdisk.so");
        Path source = directory.resolve("slow_disk.c");
        try (InputStream input = Objects.requireNonNull(SlowDiskLibrary.class.getResourceAsStream("slow_disk.c"))) {
            Files.write(source, input.readAllBytes());
        }
        Commands.runCommand("cc", "-shared", "-fPIC", "-O2", "-o", library.toString(), source.toString(), "-ldl");
    }

    Map<String, String> getEnvironment() {
        return Map.of("LD_PRELOAD", library.toString(), "ORTHANT_DISK_FAULT_DIRECTORY", directory.toString());
    }

    void setDelay(long processId, Duration delay) throws IOException {
        Files.writeString(directory.resolve(processId + ".delay"), Long.toString(delay.toMillis()));
    }

    void setFreeSpace(long processId, int mebibytes) throws IOException {
        Files.writeString(directory.resolve(processId + ".free"), Integer.toString(mebibytes));
    }
}
