package io.orthant.server.security;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Json;
import io.orthant.server.codec.Checksums;
import io.orthant.server.placement.ClusterAdmin;
import io.orthant.server.placement.ClusterView;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The API tokens. Their hashes live in the cluster's metadata, of which each node keeps a copy, so authentication needs no
 * other node. A token has 256 random bits, so one round of SHA-256 is enough. Any thread may call this class.
 */
public final class TokenRegistry {
    private record StoredToken(String sha256, Principal principal) {}

    private record Index(Map<String, String> metadata, Map<String, Principal> principalsByHash) {}

    /** Every node receives all metadata, so it must stay small. */
    private static final int MAX_TOKEN_COUNT = 1000;

    private static final int TOKEN_BYTES = 32;
    private static final String TOKEN_KEY_PREFIX = "token/";
    private static final String REVOKED_BOOTSTRAP_KEY_PREFIX = "revoked-bootstrap-token/";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");
    private static final Logger LOGGER = LoggerFactory.getLogger(TokenRegistry.class);

    private final @Nullable String bootstrapHash;
    private final ClusterView view;
    private final ClusterAdmin admin;
    private volatile @Nullable Index cachedIndex;

    public TokenRegistry(NodeSecurity security, ClusterView view, ClusterAdmin admin) {
        this.bootstrapHash = security.getAdminTokenHash();
        this.view = view;
        this.admin = admin;
    }

    /** Returns the holder of {@code token}, or null if it is absent, unknown or revoked. */
    public @Nullable Principal findPrincipal(@Nullable String token) {
        if (bootstrapHash == null) {
            return Principal.ANONYMOUS;
        }
        // The lookup's timing depends on the hash only, which tells nothing about a valid token.
        return token == null ? null : getPrincipalsByHash().get(hashToken(token));
    }

    public List<Principal> listPrincipals() {
        return getPrincipalsByHash().values().stream()
                .sorted(Comparator.comparing(Principal::name))
                .toList();
    }

    /** Returns a new token, which is not stored and cannot be shown again. */
    public CompletableFuture<String> createToken(String name, Collection<Role> roles, Duration timeout) {
        requireBootstrapHash();
        if (!NAME.matcher(name).matches()) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "name: " + TagNames.describe(name) + " does not match " + NAME);
        }
        if (name.equals(Principal.BOOTSTRAP.name()) || view.getMetadata().containsKey(TOKEN_KEY_PREFIX + name)) {
            throw new OrthantException(ErrorCode.CONFLICT, "name: a token named \"" + name + "\" exists already");
        }
        if (getPrincipalsByHash().size() >= MAX_TOKEN_COUNT) {
            throw new OrthantException(ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_TOKEN_COUNT + " tokens");
        }
        String token = generateToken();
        String createdAt = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
        Principal principal = new Principal(name, List.copyOf(new TreeSet<>(roles)), createdAt);
        String value = Json.MAPPER
                .valueToTree(new StoredToken(hashToken(token), principal))
                .toString();
        return admin.putMetadata(TOKEN_KEY_PREFIX + name, value, timeout).thenApply(_ -> token);
    }

    /** Revokes a token at once on this node, and within seconds on each node that reaches the controller. */
    public CompletableFuture<Void> revokeToken(String name, Duration timeout) {
        String hash = requireBootstrapHash();
        if (name.equals(Principal.BOOTSTRAP.name())) {
            return admin.putMetadata(REVOKED_BOOTSTRAP_KEY_PREFIX + hash, "true", timeout);
        }
        if (!view.getMetadata().containsKey(TOKEN_KEY_PREFIX + name)) {
            throw new OrthantException(ErrorCode.NOT_FOUND, "name: no token is named " + TagNames.describe(name));
        }
        return admin.putMetadata(TOKEN_KEY_PREFIX + name, null, timeout);
    }

    private String requireBootstrapHash() {
        if (bootstrapHash == null) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "this node runs without authentication, so a token would restrict nobody; use --security-dir");
        }
        return bootstrapHash;
    }

    @SuppressWarnings("ReferenceEquality") // The view replaces its immutable map on every change.
    private Map<String, Principal> getPrincipalsByHash() {
        Map<String, String> metadata = view.getMetadata();
        Index index = cachedIndex;
        if (index == null || index.metadata() != metadata) {
            index = new Index(metadata, indexPrincipals(metadata));
            cachedIndex = index;
        }
        return index.principalsByHash();
    }

    private Map<String, Principal> indexPrincipals(Map<String, String> metadata) {
        Map<String, Principal> principals = new HashMap<>();
        if (bootstrapHash != null && !metadata.containsKey(REVOKED_BOOTSTRAP_KEY_PREFIX + bootstrapHash)) {
            principals.put(bootstrapHash, Principal.BOOTSTRAP);
        }
        metadata.forEach((key, value) -> {
            if (key.startsWith(TOKEN_KEY_PREFIX)) {
                try {
                    StoredToken stored = Json.MAPPER.readValue(value, StoredToken.class);
                    principals.put(stored.sha256(), stored.principal());
                } catch (JsonProcessingException e) {
                    LOGGER.warn("Ignoring {}, which this version cannot read", key);
                }
            }
        });
        return principals;
    }

    /** The prefix lets secret scanners recognize a leaked token. */
    static String generateToken() {
        byte[] bytes = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return "orthant_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    static String hashToken(String token) {
        return HexFormat.of().formatHex(Checksums.createSha256().digest(token.getBytes(StandardCharsets.UTF_8)));
    }
}
