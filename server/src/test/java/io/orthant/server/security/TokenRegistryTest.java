package io.orthant.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.ClusterAdmin;
import io.orthant.server.placement.ClusterView;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenRegistryTest {
    private Map<String, String> metadata = Map.of();

    @TempDir
    Path directory;

    @Test
    void revokedBootstrapTokenStaysRevokedAndCanBeReplaced() throws IOException {
        TokenRegistry registry = createRegistry();
        String revokedToken = readAdminToken();
        assertThat(registry.findPrincipal(revokedToken)).isEqualTo(Principal.BOOTSTRAP);
        registry.revokeToken("bootstrap", Duration.ZERO).join();
        assertThat(registry.findPrincipal(revokedToken)).isNull();
        assertThat(createRegistry().findPrincipal(revokedToken)).isNull();

        Files.delete(directory.resolve(SecurityDirectory.ADMIN_TOKEN));
        TokenRegistry replaced = createRegistry();
        assertThat(replaced.findPrincipal(readAdminToken())).isEqualTo(Principal.BOOTSTRAP);
        assertThat(replaced.findPrincipal(revokedToken)).isNull();
    }

    @Test
    void storedHashIsNotTheTokenAndDoesNotAuthenticate() throws IOException {
        TokenRegistry registry = createRegistry();
        String token =
                registry.createToken("ana", List.of(Role.EXPORT), Duration.ZERO).join();
        assertThat(registry.findPrincipal(token).roles()).containsExactly(Role.EXPORT);
        assertThat(metadata.toString()).contains(TokenRegistry.hashToken(token)).doesNotContain(token);
        assertThat(registry.findPrincipal(TokenRegistry.hashToken(token))).isNull();
    }

    private String readAdminToken() throws IOException {
        return Files.readString(directory.resolve(SecurityDirectory.ADMIN_TOKEN))
                .strip();
    }

    private TokenRegistry createRegistry() throws IOException {
        SecurityDirectory.create(directory, List.of("localhost"));
        NodeSecurity security = NodeSecurity.load(new SecurityOptions(directory.resolve("localhost"), false));
        ClusterView view = createFake(ClusterView.class, (_, _, _) -> metadata);
        ClusterAdmin admin = createFake(ClusterAdmin.class, (_, _, arguments) -> {
            metadata = new HashMap<>(metadata);
            metadata.put((String) arguments[0], (String) arguments[1]);
            return CompletableFuture.completedFuture(null);
        });
        return new TokenRegistry(security, view, admin);
    }

    /** The registry calls one method of each interface: {@code getMetadata} and {@code putMetadata}. */
    private static <T> T createFake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
