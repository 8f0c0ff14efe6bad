package io.orthant.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    @Test
    void startsANewLineAfterATornOne(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("audit.log"), "{\"time\":\"20");

        new AuditLog(file).appendEvent(new AuditLog.Event("id", "a", "::1", "POST /x", Map.of(), "started"));

        assertThat(Files.readAllLines(file)).hasSize(2).last().asString().startsWith("{\"time\"");
    }

    @Test
    void keepsOneLinePerEventInTheNewestTenFiles(@TempDir Path directory) throws IOException {
        AuditLog log = new AuditLog(directory.resolve("audit.log"), 1);
        for (int index = 0; index < 12; index++) {
            log.appendEvent(new AuditLog.Event("id" + index, "a", "::1", "POST /x", Map.of("tag", "x\ny"), "started"));
        }
        assertThat(directory.toFile().list()).hasSize(10);
        assertThat(Files.readAllLines(directory.resolve("audit.log")))
                .singleElement()
                .asString()
                .contains("\"id11\"");
        assertThat(directory.resolve("audit.log.9")).content().contains("\"id2\"");
        assertThat(Files.getPosixFilePermissions(directory.resolve("audit.log")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
}
