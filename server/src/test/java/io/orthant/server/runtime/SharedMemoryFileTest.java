package io.orthant.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SharedMemoryFileTest {
    @TempDir
    Path dataDirectory;

    @TempDir
    Path otherDataDirectory;

    @AfterEach
    void deleteFiles() throws IOException {
        SharedMemoryFile.deleteFile(dataDirectory);
        SharedMemoryFile.deleteFile(otherDataDirectory);
        assertThat(SharedMemoryFile.listFiles(dataDirectory)).isEmpty();
    }

    @Test
    void keepsOnePrivateValuePerDataDirectory() throws IOException {
        SharedMemoryFile.open(dataDirectory).storeValue(7);
        assertThat(SharedMemoryFile.open(otherDataDirectory).loadValue()).isZero();
        assertThat(SharedMemoryFile.open(dataDirectory).loadValue()).isEqualTo(7);
        assertThat(SharedMemoryFile.listFiles(dataDirectory)).hasSize(1);
        assertThat(Files.getPosixFilePermissions(
                        SharedMemoryFile.listFiles(dataDirectory).getFirst()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void ignoresTheFileOfAnotherUser() throws IOException {
        assumeTrue(Files.getAttribute(dataDirectory, "unix:uid").equals(0), "only root can change a file's owner");
        SharedMemoryFile.open(dataDirectory).storeValue(7);
        Files.setAttribute(SharedMemoryFile.listFiles(dataDirectory).getFirst(), "unix:uid", 12_345);

        SharedMemoryFile memory = SharedMemoryFile.open(dataDirectory);
        assertThat(memory.loadValue()).isZero();
        memory.storeValue(8);
        assertThat(SharedMemoryFile.open(dataDirectory).loadValue()).isEqualTo(8);
    }
}
