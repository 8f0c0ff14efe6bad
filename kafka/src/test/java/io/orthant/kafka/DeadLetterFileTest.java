package io.orthant.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadLetterFileTest {
    @Test
    void entriesFollowThePathAfterARotationAndADeletion(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("dead-letters.jsonl");
        try (DeadLetterFile file = new DeadLetterFile(path)) {
            Files.move(path, directory.resolve("rotated.jsonl"));
            Files.createFile(path);
            file.appendEntry(new DeadLetterFile.Entry("topic", 0, 1, "first", null));
            assertThat(Files.readAllLines(path)).singleElement().asString().contains("first");

            Files.delete(path);
            file.appendEntry(new DeadLetterFile.Entry("topic", 0, 2, "second", null));
            assertThat(Files.readAllLines(path)).singleElement().asString().contains("second");
        }
    }
}
