package io.orthant.server.security;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a node protects itself.
 *
 * @param securityDirectory one host's directory from {@link SecurityDirectory#create}; null disables TLS and tokens
 * @param allowsInsecure lets a node without {@code securityDirectory} listen beyond loopback. It saves the certificates on
 *     a private test network, and is off by default because anyone who reaches the node can then read and delete all
 *     data. See journal/security.md.
 */
public record SecurityOptions(@Nullable Path securityDirectory, boolean allowsInsecure) {
    public static final SecurityOptions LOOPBACK_ONLY = new SecurityOptions(null, false);
}
