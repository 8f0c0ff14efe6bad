package io.orthant.cli.command.support;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFilesTest {
    @TempDir
    Path directory;

    @Test
    void dropsAByteOrderMark() throws IOException {
        Path file = Files.writeString(directory.resolve("consumer.properties"), "\uFEFFsecurity.protocol=SSL");
        assertThat(TextFiles.readText(file)).isEqualTo("security.protocol=SSL");
    }

    @Test
    void namesAFileInAnotherEncoding() throws IOException {
        Path file = Files.writeString(directory.resolve("token"), "secret", UTF_16);
        assertThatThrownBy(() -> TextFiles.readText(file)).hasMessageContaining(file + " is not valid UTF-8");
    }
}
