package io.orthant.server.security;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.Checksums;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.security.TokenTable.StoredToken;
import io.orthant.server.transport.Transport;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The API tokens. Their hashes live in the cluster's metadata, of which each node keeps a copy, so authentication needs no
 * other node. A token has 256 random bits, so one round of SHA-256 is enough. Any thread may call this class, except
 * {@link #start}.
 */
public final class TokenRegistry {
    /** Every node receives all metadata, so it must stay small. */
    private static final int MAX_TOKEN_COUNT = 1000;

    /** By then a node that is cut off no longer takes its metadata for current, so it does not call the token invalid. */
    private static final Duration CREATION_STORE_TIMEOUT = Duration.ofSeconds(3);

    /** Leaves a second for the commit before {@link #CREATION_STORE_TIMEOUT}. */
    private static final Duration MIN_CREATION_TIMEOUT_WITH_SILENT_NODE = Duration.ofSeconds(4);

    private static final Duration REVOCATION_STORE_TIMEOUT = Duration.ofSeconds(3);
    private static final int TOKEN_BYTES = 32;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");

    private final @Nullable String bootstrapHash;
    private final EventLoop loop;
    private final ClusterView view;
    private final ClusterAdmin admin;
    private final RevocationGossip gossip;
    private final MetadataFreshness freshness;
    private final IdentityProvider provider;
    private volatile @Nullable TokenTable cachedTable;
    private volatile List<String> earlierBootstrapHashes = List.of();

    /** @param bootstrapHash the hash of the first admin token; null turns authentication off */
    public TokenRegistry(
            @Nullable String bootstrapHash, EventLoop loop, Transport transport, ClusterView view, ClusterAdmin admin) {
        this.bootstrapHash = bootstrapHash;
        this.loop = loop;
        this.view = view;
        this.admin = admin;
        gossip = new RevocationGossip(transport, bootstrapHash);
        freshness = new MetadataFreshness(loop, admin);
        provider = new IdentityProvider(this, loop, admin);
        if (bootstrapHash != null) {
            // A peer sends its greeting only once, and may connect before start().
            loop.execute(gossip::start);
        }
    }

    /** Only the event loop may call it, in the task that loads the stored metadata. Blocks on {@code disk}. */
    public void start(Disk disk) {
        if (bootstrapHash != null) {
            earlierBootstrapHashes = BootstrapHistory.recordHash(disk, bootstrapHash);
            Runnable publishRevocations = () -> gossip.addRevocations(getTable().getRevocations());
            publishRevocations.run();
            view.addMetadataListener(publishRevocations);
            provider.startRefreshes();
            view.addMetadataListener(provider::startRefreshes);
            freshness.start();
        }
    }

    /**
     * Completes once this node has asked the others for the token changes that it missed while it was down or paused.
     * Fails with {@code range_unavailable} while it has no metadata at all.
     */
    public CompletableFuture<Void> awaitFreshness() {
        return bootstrapHash == null ? CompletableFuture.completedFuture(null) : freshness.awaitFreshness();
    }

    public GroupRegistry getGroups() {
        return new GroupRegistry(this);
    }

    public IdentityProvider getProvider() {
        return provider;
    }

    /** Returns the holder of {@code token}, or null if it is absent, unknown, expired or revoked. */
    public @Nullable Principal findPrincipal(@Nullable String token) {
        if (bootstrapHash == null) {
            return Principal.ANONYMOUS;
        }
        if (token == null) {
            return null;
        }
        // The lookup's timing depends on the hash only, which tells nothing about a valid token.
        String hash = hashToken(token);
        TokenTable table = getTable();
        return gossip.isRevoked(hash) || table.isExpired(hash, loop)
                ? null
                : table.getPrincipalsByHash().get(hash);
    }

    /** Returns false for a valid token, and for an unknown one that may be newer than this node's metadata. */
    public boolean isKnownInvalid(String token) {
        // The metadata is read last, since the reply that makes it current may also bring the token.
        return gossip.isRevoked(hashToken(token))
                || isExpired(token)
                || (admin.isMetadataCurrent() && findPrincipal(token) == null);
    }

    public boolean isExpired(String token) {
        return getTable().isExpired(hashToken(token), loop);
    }

    public List<Principal> listPrincipals() {
        return bootstrapHash == null
                ? List.of()
                : getTable().getPrincipalsByHash().values().stream()
                        .sorted(Comparator.comparing(Principal::name))
                        .toList();
    }

    /** Stores the hash of {@code token}, which comes from {@link #generateToken()}. */
    public CompletableFuture<Void> addToken(
            String name, String token, Collection<Role> roles, TagScope scope, CommandOptions options) {
        return addToken(name, token, new TokenRights(roles, scope, List.of(), null), options);
    }

    public CompletableFuture<Void> addToken(String name, String token, TokenRights rights, CommandOptions options) {
        String key = TokenTable.getKey(name, requireBootstrapHash());
        checkName(name);
        if (name.equals(Principal.BOOTSTRAP.name())) {
            throw createNameConflict(name);
        }
        Principal principal = rights.toPrincipal(name, Instant.ofEpochMilli(loop.getWallClockMillis()));
        String hash = hashToken(token);
        long startNanos = loop.getNanoTime();
        AtomicReference<@Nullable String> firstReadHash = new AtomicReference<>();
        Supplier<@Nullable String> newValue = () -> encodeCreation(key, hash, principal, firstReadHash);
        return checkCreationTimeout(options, startNanos)
                .thenCompose(remainingOptions -> admin.updateMetadata(key, newValue, remainingOptions))
                .thenCompose(_ -> {
                    TokenTable table = getTable();
                    StoredToken stored = table.findToken(key);
                    if (stored == null || !stored.sha256().equals(hash)) {
                        throw createNameConflict(name);
                    }
                    table.listExpiredKeys().forEach(expiredKey -> deleteIfExpired(expiredKey, options.timeout()));
                    return storeCreation(name, getRemainingTimeout(options.timeout(), startNanos));
                });
    }

    /** Fails before the name is taken if the timeout is too short for a silent node. Returns the options of the next step. */
    private CompletableFuture<CommandOptions> checkCreationTimeout(CommandOptions options, long startNanos) {
        if (options.timeout().compareTo(MIN_CREATION_TIMEOUT_WITH_SILENT_NODE) >= 0) {
            return CompletableFuture.completedFuture(options);
        }
        return admin.storeMetadataOnAllNodes(options.timeout()).thenApply(pendingIds -> {
            if (!pendingIds.isEmpty()) {
                throw new OrthantException(
                        ErrorCode.TIMEOUT,
                        "nodes " + pendingIds + " did not answer, so this attempt created no token; while a node is"
                                + " unreachable, timeout_ms must be at least "
                                + MIN_CREATION_TIMEOUT_WITH_SILENT_NODE.toMillis());
            }
            return new CommandOptions(
                    getRemainingTimeout(options.timeout(), startNanos), options.fencingToken(), options.isAbandoned());
        });
    }

    /** Succeeds only once no node can call the token invalid. */
    private CompletableFuture<Void> storeCreation(String name, Duration remainingTimeout) {
        boolean isShortened = remainingTimeout.compareTo(CREATION_STORE_TIMEOUT) < 0;
        return admin.storeMetadataOnAllNodes(isShortened ? remainingTimeout : CREATION_STORE_TIMEOUT)
                .thenAccept(pendingIds -> {
                    if (isShortened && !pendingIds.isEmpty()) {
                        throw new OrthantException(
                                ErrorCode.TIMEOUT,
                                "nodes " + pendingIds + " did not store the token within timeout_ms, so it is not"
                                        + " shown; revoke \"" + name + "\", and create it again with a longer timeout");
                    }
                });
    }

    private Duration getRemainingTimeout(Duration timeout, long startNanos) {
        return Duration.ofNanos(Math.max(0, timeout.toNanos() - (loop.getNanoTime() - startNanos)));
    }

    public CompletableFuture<Void> addToken(
            String name, String token, Collection<Role> roles, @Nullable String tagPrefix, Duration timeout) {
        return addToken(
                name, token, roles, new TagScope(tagPrefix, tagPrefix == null), CommandOptions.ofTimeout(timeout));
    }

    /** Revokes a token, and returns the IDs of the nodes that have not stored the revocation yet. */
    public CompletableFuture<List<String>> revokeToken(String name, CommandOptions options) {
        String key = TokenTable.getKey(name, requireBootstrapHash());
        long startNanos = loop.getNanoTime();
        AtomicReference<String> revokedHash = new AtomicReference<>("");
        return CompletableFuture.allOf(
                        name.equals(Principal.BOOTSTRAP.name())
                                ? revokeEarlierBootstrapTokens(options)
                                : CompletableFuture.allOf(),
                        admin.updateMetadata(key, () -> encodeRevocation(key, revokedHash::set), options))
                .thenCompose(_ -> {
                    if (revokedHash.get().isEmpty()) {
                        throw new OrthantException(
                                ErrorCode.NOT_FOUND, "name: no token is named " + TagNames.describe(name));
                    }
                    if (getTable().getPrincipalsByHash().containsKey(revokedHash.get())) {
                        throw new OrthantException(
                                ErrorCode.INTERNAL,
                                "the token is still valid: the nodes hold a later version of the metadata than the"
                                        + " system range, which has lost entries unnoticed");
                    }
                    return storeOnAllNodes(REVOCATION_STORE_TIMEOUT, startNanos, options.timeout());
                })
                .thenApply(pendingIds -> name.equals(Principal.BOOTSTRAP.name())
                        ? addNodesWithValidBootstrapToken(pendingIds)
                        : pendingIds);
    }

    /** During a replacement, the nodes that have not restarted still accept one of them. */
    private CompletableFuture<Void> revokeEarlierBootstrapTokens(CommandOptions options) {
        return CompletableFuture.allOf(earlierBootstrapHashes.stream()
                .map(hash -> {
                    String key = TokenTable.getKey(Principal.BOOTSTRAP.name(), hash);
                    return admin.updateMetadata(key, () -> encodeBootstrapRevocation(key, hash), options);
                })
                .toArray(CompletableFuture<?>[]::new));
    }

    private String encodeBootstrapRevocation(String key, String hash) {
        return view.getMetadata()
                .getOrDefault(
                        key,
                        new StoredToken(hash, Principal.BOOTSTRAP, getTable().getNextRevocationSequence(), null)
                                .encodeValue());
    }

    /** During a replacement, other nodes may have a bootstrap token that this node has never had. */
    private List<String> addNodesWithValidBootstrapToken(List<String> pendingIds) {
        return Stream.concat(
                        pendingIds.stream(),
                        view.getNodes().stream()
                                .map(NodeInfo::nodeId)
                                .filter(nodeId -> gossip.hasValidBootstrapToken(
                                        nodeId, getTable().getRevocations())))
                .distinct()
                .sorted()
                .toList();
    }

    public CompletableFuture<List<String>> revokeToken(String name, Duration timeout) {
        return revokeToken(name, CommandOptions.ofTimeout(timeout));
    }

    /**
     * A change of the controller repeats this call, also if the previous result was applied and has been revoked since.
     *
     * @param firstReadHash the first call sets it to the hash at {@code key}, or to the empty string
     */
    private @Nullable String encodeCreation(
            String key, String hash, Principal principal, AtomicReference<@Nullable String> firstReadHash) {
        StoredToken current = getTable().findToken(key);
        boolean isFirstCall = firstReadHash.compareAndSet(null, current == null ? "" : current.sha256());
        boolean hasChanged =
                !isFirstCall && current != null && !current.sha256().equals(firstReadHash.get());
        if (hasChanged) {
            // The caller tells its own token from another one.
            return view.getMetadata().get(key);
        }
        if (current != null && current.revocationSequence() == null) {
            throw createNameConflict(principal.name());
        }
        for (String group : Objects.requireNonNullElse(principal.groups(), List.<String>of())) {
            if (!getTable().getGroups().hasGroup(group)) {
                throw new OrthantException(
                        ErrorCode.NOT_FOUND, "groups: no group is named " + TagNames.describe(group));
            }
        }
        if (getTable().getPrincipalsByHash().size() >= MAX_TOKEN_COUNT) {
            throw new OrthantException(ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_TOKEN_COUNT + " tokens");
        }
        return new StoredToken(hash, principal, null, getTable().listRecentRevocations(key)).encodeValue();
    }

    private @Nullable String encodeRevocation(String key, Consumer<String> hashListener) {
        StoredToken current = getTable().findToken(key);
        hashListener.accept(current == null ? "" : current.sha256());
        // An unchanged value still fences a delayed creation.
        return current == null || current.revocationSequence() != null
                ? view.getMetadata().get(key)
                : new StoredToken(
                                current.sha256(),
                                current.principal(),
                                getTable().getNextRevocationSequence(),
                                current.earlierRevocations())
                        .encodeValue();
    }

    /** If this fails, the next creation repeats it. */
    private void deleteIfExpired(String key, Duration timeout) {
        admin.updateMetadata(
                key,
                () -> getTable().listExpiredKeys().contains(key)
                        ? null
                        : view.getMetadata().get(key),
                timeout);
    }

    /** Sets the metadata entry {@code key}, which may take rights away, and returns the IDs of the nodes that have not stored it yet. */
    CompletableFuture<List<String>> changeAccess(
            String key, Supplier<@Nullable String> newValue, CommandOptions options) {
        requireBootstrapHash();
        long startNanos = loop.getNanoTime();
        return admin.updateMetadata(key, newValue, options)
                .thenCompose(_ -> storeOnAllNodes(REVOCATION_STORE_TIMEOUT, startNanos, options.timeout()));
    }

    /** Sets the entry of {@link GroupNamespaces} unless a node may run release 0.4.0. Returns the options of the next step. */
    CompletableFuture<CommandOptions> storeNamespaces(Supplier<GroupNamespaces> namespaces, CommandOptions options) {
        requireBootstrapHash();
        long startNanos = loop.getNanoTime();
        // Without the caller's fencing token, since concurrent changes of different groups must not supersede each
        // other.
        return admin.updateMetadata(
                        GroupNamespaces.METADATA_KEY,
                        () -> view.getFeatureVersion() < Release.SECOND_FEATURE_VERSION
                                ? view.getMetadata().get(GroupNamespaces.METADATA_KEY)
                                : namespaces.get().encodeValue(),
                        new CommandOptions(options.timeout(), null, options.isAbandoned()))
                .thenApply(_ -> new CommandOptions(
                        getRemainingTimeout(options.timeout(), startNanos),
                        options.fencingToken(),
                        options.isAbandoned()));
    }

    boolean isEnabled() {
        return bootstrapHash != null;
    }

    static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "name: " + TagNames.describe(name) + " does not match " + NAME);
        }
    }

    private CompletableFuture<List<String>> storeOnAllNodes(
            Duration storeTimeout, long startNanos, Duration requestTimeout) {
        // The response must reach a client that gives up at requestTimeout.
        Duration remaining = getRemainingTimeout(requestTimeout, startNanos);
        return admin.storeMetadataOnAllNodes(
                Duration.ofNanos(Math.clamp(remaining.toNanos() / 4 * 3, 0, storeTimeout.toNanos())));
    }

    private static OrthantException createNameConflict(String name) {
        return new OrthantException(ErrorCode.CONFLICT, "name: a token named \"" + name + "\" exists already");
    }

    String requireBootstrapHash() {
        if (bootstrapHash == null) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "this node runs without authentication, so a token would restrict nobody; use --security-dir");
        }
        return bootstrapHash;
    }

    TokenTable getTable() {
        Map<String, String> metadata = view.getMetadata();
        TokenTable table = cachedTable;
        if (table == null || !table.isBuiltFrom(metadata)) {
            table = new TokenTable(metadata, requireBootstrapHash());
            cachedTable = table;
        }
        return table;
    }

    /** The prefix lets secret scanners recognize a leaked token. */
    public static String generateToken() {
        byte[] bytes = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return "orthant_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    public static String hashToken(String token) {
        return HexFormat.of().formatHex(Checksums.createSha256().digest(token.getBytes(StandardCharsets.UTF_8)));
    }
}
