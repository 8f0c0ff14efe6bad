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
        openMemory(dataDirectory).storeValue(7);
        assertThat(openMemory(otherDataDirectory).loadValue()).isZero();
        assertThat(openMemory(dataDirectory).loadValue()).isEqualTo(7);
        assertThat(SharedMemoryFile.listFiles(dataDirectory)).hasSize(1);
        assertThat(Files.getPosixFilePermissions(
                        SharedMemoryFile.listFiles(dataDirectory).getFirst()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void ignoresTheFileOfAnotherUser() throws IOException {
        assumeTrue(Files.getAttribute(dataDirectory, "unix:uid").equals(0), "only root can change a file's owner");
        openMemory(dataDirectory).storeValue(7);
        Files.setAttribute(SharedMemoryFile.listFiles(dataDirectory).getFirst(), "unix:uid", 12_345);

        SharedMemoryFile memory = openMemory(dataDirectory);
        assertThat(memory.loadValue()).isZero();
        memory.storeValue(8);
        assertThat(openMemory(dataDirectory).loadValue()).isEqualTo(8);
    }

    @Test
    void anotherIdentityAtTheSamePathHasItsOwnValue() {
        openMemory(dataDirectory).storeValue(7);
        new SharedMemoryFile(dataDirectory, "n1").storeValue(8);
        openMemory(dataDirectory, 2, "n1").storeValue(9);
        openMemory(dataDirectory, 1, "n11").storeValue(10);
        assertThat(openMemory(dataDirectory).loadValue()).isEqualTo(7);
        assertThat(openMemory(dataDirectory, 2, "n1").loadValue()).isEqualTo(9);
    }

    @Test
    void takesOverTheFileOfThePreviousRelease() throws IOException {
        openMemory(dataDirectory).storeValue(7);
        Path file = SharedMemoryFile.listFiles(dataDirectory).getFirst();
        Files.move(file, Path.of(file.toString().replace("1-n1@", "")));

        assertThat(openMemory(dataDirectory).loadValue()).isEqualTo(7);
        assertThat(openMemory(dataDirectory, 2, "n1").loadValue()).isZero();
    }

    private static SharedMemoryFile openMemory(Path directory) {
        return openMemory(directory, 1, "n1");
    }

    private static SharedMemoryFile openMemory(Path directory, long clusterId, String nodeId) {
        SharedMemoryFile memory = new SharedMemoryFile(directory, nodeId);
        memory.selectCluster(clusterId);
        return memory;
    }
}
