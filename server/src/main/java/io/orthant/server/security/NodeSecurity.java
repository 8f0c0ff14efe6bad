package io.orthant.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A node's credentials. TLS and authentication are on or off together, so that a token never travels in plain text. */
public final class NodeSecurity {
    private record Credentials(
            SslContext http, SslContext nodeServer, SslContext nodeClient, Instant expiry, String adminTokenHash) {}

    private static final String NODE_PROTOCOL = "TLSv1.3";

    private final @Nullable Credentials credentials;
    private final boolean allowsInsecure;

    private NodeSecurity(@Nullable Credentials credentials, boolean allowsInsecure) {
        this.credentials = credentials;
        this.allowsInsecure = allowsInsecure;
    }

    /** @throws IllegalArgumentException if a file is missing or malformed */
    public static NodeSecurity load(SecurityOptions options) throws IOException {
        Path directory = options.securityDirectory();
        return new NodeSecurity(directory == null ? null : loadCredentials(directory), options.allowsInsecure());
    }

    private static Credentials loadCredentials(Path directory) throws IOException {
        File certificate = requireFile(directory, SecurityDirectory.NODE_CERTIFICATE);
        File key = requireFile(directory, SecurityDirectory.NODE_KEY);
        File authority = requireFile(directory, SecurityDirectory.CA_CERTIFICATE);
        Path hashFile =
                requireFile(directory, SecurityDirectory.ADMIN_TOKEN_HASH).toPath();
        return new Credentials(
                SslContextBuilder.forServer(certificate, key).build(),
                SslContextBuilder.forServer(certificate, key)
                        .trustManager(authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(NODE_PROTOCOL)
                        .build(),
                // The authority signs only for this cluster's nodes, which all have equal rights: no host name check.
                SslContextBuilder.forClient()
                        .keyManager(certificate, key)
                        .trustManager(authority)
                        .endpointIdentificationAlgorithm(null)
                        .protocols(NODE_PROTOCOL)
                        .build(),
                readExpiry(certificate),
                readTokenHash(hashFile));
    }

    static String readTokenHash(Path file) throws IOException {
        String hash = new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .replace("\uFEFF", "")
                .strip()
                .toLowerCase(Locale.ROOT);
        if (!hash.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException(
                    file
                            + " must hold a SHA-256 hash of 64 hexadecimal digits in UTF-8; copy it again from the output of `orthant certificates`");
        }
        return hash;
    }

    private static Instant readExpiry(File file) throws IOException {
        try (InputStream input = Files.newInputStream(file.toPath())) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            certificate.checkValidity();
            return certificate.getNotAfter().toInstant();
        } catch (CertificateNotYetValidException e) {
            // Not a usage error, after which a service manager would not restart the node.
            throw new IOException(file + " is not valid yet (" + e.getMessage() + "); check this machine's clock", e);
        } catch (CertificateException e) {
            throw new IllegalArgumentException(
                    file + " is not valid now (" + e.getMessage() + "); renew it with `orthant certificates`", e);
        }
    }

    private static File requireFile(Path directory, String name) {
        Path file = directory.resolve(name);
        if (!Files.isReadable(file)) {
            throw new IllegalArgumentException("cannot read " + file
                    + "; --security-dir must be one host's directory from `orthant certificates`");
        }
        return file.toFile();
    }

    /** @throws IllegalArgumentException if listening on {@code address} would expose a node without authentication */
    public void checkBindAddress(InetAddress address) {
        if (credentials == null && !allowsInsecure && !address.isLoopbackAddress()) {
            throw new IllegalArgumentException("refusing to listen on " + address.getHostAddress()
                    + " without authentication: run `orthant certificates` and pass --security-dir");
        }
    }

    public boolean isEnabled() {
        return credentials != null;
    }

    public @Nullable Instant getCertificateExpiry() {
        return credentials == null ? null : credentials.expiry();
    }

    public String getHttpScheme() {
        return isEnabled() ? "https" : "http";
    }

    public @Nullable SslContext getHttpContext() {
        return credentials == null ? null : credentials.http();
    }

    /** Returns the context for connections from other nodes, which must present a certificate. */
    public @Nullable SslContext getNodeServerContext() {
        return credentials == null ? null : credentials.nodeServer();
    }

    public @Nullable SslContext getNodeClientContext() {
        return credentials == null ? null : credentials.nodeClient();
    }

    public @Nullable String getAdminTokenHash() {
        return credentials == null ? null : credentials.adminTokenHash();
    }
}
