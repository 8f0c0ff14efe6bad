package io.orthant.server.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSecurityTest {
    /** A usage error has the exit status after which systemd starts the node no more, although the clock will be set. */
    @Test
    void certificateThatIsNotValidYetIsNoUsageError(@TempDir Path directory) throws IOException {
        SecurityDirectory.create(directory, List.of("localhost"));
        Path nodeDirectory = directory.resolve("localhost");
        Path file = nodeDirectory.resolve(SecurityDirectory.NODE_CERTIFICATE);
        byte[] encoded = Base64.getMimeDecoder().decode(Files.readString(file).split("-----", -1)[2]);
        // Moves both DER times, of the form YYMMDDhhmmssZ, to 2049.
        String edited = new String(encoded, StandardCharsets.ISO_8859_1).replaceAll("[0-9]{2}([0-9]{10}Z)", "49$1");
        Files.writeString(
                file,
                "-----BEGIN CERTIFICATE-----\n"
                        + Base64.getMimeEncoder().encodeToString(edited.getBytes(StandardCharsets.ISO_8859_1))
                        + "\n-----END CERTIFICATE-----\n");

        assertThatThrownBy(() -> NodeSecurity.load(new SecurityOptions(nodeDirectory, false)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("clock");
    }
}
