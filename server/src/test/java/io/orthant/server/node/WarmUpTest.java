package io.orthant.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    private static final int OPERATION_COUNT = 12;

    @TempDir
    Path directory;

    @Test
    void everyOperationSucceedsAndLeavesNoFile() throws IOException {
        Path dataFile = Files.writeString(directory.resolve("log-1"), "data");

        assertThat(WarmUp.run(directory, true, Duration.ofMinutes(2), 2)).isEqualTo(2 * OPERATION_COUNT);

        assertThat(directory.toFile().list()).containsExactly("log-1");
        assertThat(dataFile).hasContent("data");
    }

    @Test
    void removesTheFilesOfAKilledWarmUp() throws IOException {
        Files.createDirectories(directory.resolve(".warm-up/warm-up-0"));

        WarmUp.run(directory, false, Duration.ZERO);

        assertThat(directory).isEmptyDirectory();
    }
}
