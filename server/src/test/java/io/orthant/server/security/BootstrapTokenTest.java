package io.orthant.server.security;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orthant.server.security.TokenTable.StoredToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootstrapTokenTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path directory;

    @Test
    void revokedBootstrapTokenStaysRevokedAndCanBeReplaced() throws IOException {
        String revokedHash = createCertificates();
        Map<String, String> metadata = Map.of(
                TokenTable.getKey(Principal.BOOTSTRAP.name(), revokedHash),
                new StoredToken(revokedHash, Principal.BOOTSTRAP, 1L, null).encodeValue());
        assertThat(new TokenTable(Map.of(), revokedHash).getPrincipalsByHash()).containsOnlyKeys(revokedHash);
        assertThat(new TokenTable(metadata, createCertificates()).getPrincipalsByHash())
                .isEmpty();

        Files.delete(directory.resolve(SecurityDirectory.ADMIN_TOKEN));
        String newHash = createCertificates();

        assertThat(newHash).isNotEqualTo(revokedHash);
        assertThat(new TokenTable(metadata, newHash).getPrincipalsByHash())
                .isEqualTo(Map.of(newHash, Principal.BOOTSTRAP));
    }

    @Test
    void readsAnEditedHashFileAndNamesAnInvalidOne() throws IOException {
        String hash = createCertificates();
        Path file = directory.resolve(HOST).resolve(SecurityDirectory.ADMIN_TOKEN_HASH);
        Files.writeString(file, "\uFEFF" + hash.toUpperCase(Locale.ROOT) + "\r\n");
        assertThat(NodeSecurity.readTokenHash(file)).isEqualTo(hash);

        for (byte[] content : List.of(new byte[0], hash.substring(1).getBytes(UTF_8), hash.getBytes(UTF_16))) {
            Files.write(file, content);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> NodeSecurity.readTokenHash(file))
                    .withMessageContainingAll(file.toString(), "64 hexadecimal digits");
        }
    }

    /** Returns the hash that a node reads, which must be that of the admin's token. */
    private String createCertificates() throws IOException {
        SecurityDirectory.create(directory, List.of(HOST));
        String hash = TokenRegistry.hashToken(Files.readString(directory.resolve(SecurityDirectory.ADMIN_TOKEN))
                .strip());
        assertThat(directory.resolve(HOST).resolve(SecurityDirectory.ADMIN_TOKEN_HASH))
                .content()
                .isEqualToIgnoringNewLines(hash);
        return hash;
    }
}
