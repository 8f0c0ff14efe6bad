package io.orthant.cli.command.support;

import io.orthant.client.AdminClient;
import io.orthant.client.ClientBuilder;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches the cluster. The token is never an argument, since other users can read those. */
public final class ConnectionOptions {
    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            defaultValue = "${env:ORTHANT_URL:-http://127.0.0.1:7700}",
            description = "Nodes of the cluster. Default: ORTHANT_URL, or http://127.0.0.1:7700.")
    private List<String> urls = List.of();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:ORTHANT_TOKEN_FILE}",
            description = "File with the API token. Default: ORTHANT_TOKEN_FILE, or the token in ORTHANT_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            defaultValue = "${env:ORTHANT_CA_FILE}",
            description = "PEM file of the cluster's certificate authority. Default: ORTHANT_CA_FILE.")
    private @Nullable Path caFile;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Such as 500ms or 2m. Default: 5s for queries, 30s for writes, 10m for admin operations.")
    private @Nullable Duration timeout;

    @Option(names = "--no-discovery", description = "Use only the given URLs, as is needed behind a proxy.")
    private boolean isDiscoveryDisabled;

    public OrthantClient connect() {
        return createBuilder().build();
    }

    /** Uses other nodes only when the first URL is late or fails. */
    public OrthantClient connectToFirstNode() {
        return createBuilder().urls(urls.subList(0, 1)).build();
    }

    public ClientBuilder createBuilder() {
        ClientBuilder builder =
                OrthantClient.builder().urls(urls).token(readToken()).discovery(!isDiscoveryDisabled);
        if (caFile != null) {
            builder.trustedCertificates(caFile);
        }
        return timeout == null ? builder : builder.queryTimeout(timeout).writeTimeout(timeout);
    }

    /** Connects, runs one admin operation and disconnects. */
    public void runAdminOperation(Consumer<AdminClient> operation) {
        runAdminOperation(false, operation);
    }

    /** With {@code isSingleNode}, every attempt goes to the first URL. */
    public void runAdminOperation(boolean isSingleNode, Consumer<AdminClient> operation) {
        try (OrthantClient client = createBuilder()
                .urls(isSingleNode ? urls.subList(0, 1) : urls)
                .discovery(!isSingleNode && !isDiscoveryDisabled)
                .build()) {
            operation.accept(
                    client.getAdmin().withTimeout(Objects.requireNonNullElse(timeout, Duration.ofMinutes(10))));
        }
    }

    private @Nullable String readToken() {
        try {
            String token = tokenFile == null ? System.getenv("ORTHANT_TOKEN") : TextFiles.readText(tokenFile);
            return token == null || token.isBlank() ? null : token.strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
