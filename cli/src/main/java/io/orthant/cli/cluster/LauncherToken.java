package io.orthant.cli.cluster;

import io.orthant.client.ClientBuilder;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/** Chooses the token with which a local cluster is managed. */
final class LauncherToken {
    private LauncherToken() {}

    /**
     * Returns the bootstrap token, unless the cluster has revoked it and the environment has another. That one does not
     * come first, since it often belongs to another cluster or lacks the role admin.
     */
    static String selectToken(Path bootstrapTokenFile, ClientBuilder builder) throws IOException {
        String bootstrapToken = Files.readString(bootstrapTokenFile).strip();
        String tokenFile = System.getenv("ORTHANT_TOKEN_FILE");
        String token = System.getenv("ORTHANT_TOKEN");
        if ((tokenFile == null && token == null) || !isRefused(builder.token(bootstrapToken))) {
            return bootstrapToken;
        }
        return (tokenFile == null ? Objects.requireNonNull(token) : Files.readString(Path.of(tokenFile)))
                .replace("\uFEFF", "")
                .strip();
    }

    private static boolean isRefused(ClientBuilder builder) {
        try (OrthantClient client = builder.discovery(false).build()) {
            client.get("/v1/identity", Map.class);
            return false;
        } catch (OrthantException e) {
            return e.getCode() == ErrorCode.UNAUTHENTICATED;
        }
    }
}
