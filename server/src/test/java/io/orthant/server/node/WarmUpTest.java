package io.orthant.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    private static final int OPERATIONS_PER_ROUND = 222;

    @TempDir
    Path directory;

    @Test
    void everyOperationSucceedsAndLeavesNoFile() throws IOException {
        Path dataFile = Files.writeString(directory.resolve("log-1"), "data");

        assertThat(WarmUp.start(directory, true, Duration.ofMinutes(2), WarmUpSize.SMALL, 1)
                        .getResult()
                        .join())
                .isEqualTo(OPERATIONS_PER_ROUND);

        assertThat(directory.toFile().list()).containsExactly("log-1");
        assertThat(dataFile).hasContent("data");
    }

    @Test
    void everyOperationOfTheLargeWarmUpSucceeds() throws IOException {
        assertThat(WarmUp.start(directory, false, Duration.ofMinutes(2), WarmUpSize.LARGE, 1)
                        .getResult()
                        .join())
                .isEqualTo(622);
    }

    @Test
    void isLargeOnlyWithEnoughHeapAndProcessors() {
        assertThat(WarmUpSize.selectSize(1L << 30, 4)).isEqualTo(WarmUpSize.LARGE);
        assertThat(WarmUpSize.selectSize(64L << 20, 32)).isEqualTo(WarmUpSize.SMALL);
        assertThat(WarmUpSize.selectSize(512L << 20, 32)).isEqualTo(WarmUpSize.SMALL);
        assertThat(WarmUpSize.selectSize(8L << 30, 2)).isEqualTo(WarmUpSize.SMALL);
    }

    @Test
    void endsAtItsTimeout() throws IOException {
        try (WarmUp warmUp = WarmUp.start(directory, false, Duration.ofSeconds(3), WarmUpSize.LARGE, 1_000_000)) {
            assertThat(warmUp.getResult()).succeedsWithin(Duration.ofMinutes(1));
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void endsWhenClosed() throws IOException {
        WarmUp.start(directory, false, Duration.ofDays(1), WarmUpSize.LARGE, 1_000_000)
                .close();

        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void removesTheFilesOfAKilledWarmUp() throws IOException {
        Files.createDirectories(directory.resolve(".warm-up/warm-up-0"));

        WarmUp.start(directory, false, Duration.ZERO).close();

        assertThat(directory).isEmptyDirectory();
    }
}
