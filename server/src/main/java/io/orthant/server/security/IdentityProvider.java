package io.orthant.server.security;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Json;
import io.orthant.client.api.SignOnSettings;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.security.ProviderClient.Discovery;
import io.orthant.server.security.ProviderTokenVerifier.VerifiedToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's OpenID Connect provider. Any thread may call it, except {@link #startRefreshes}.
 *
 * <p>The metadata holds the settings and the provider's public keys, so a node accepts tokens from its start on, also while the provider
 * is down. Each node fetches the keys in the background, every minute and after a token with an unknown key. It uses changed keys at
 * once, and stores them for the others. No request waits for that: such a token gets 503 until a fetch that began after it has
 * succeeded, and then 401 if its key is still unknown. See journal/sign-on.md.
 */
public final class IdentityProvider {
    /** Where the console sends the browser. */
    public record Authorization(String authorizationEndpoint, String clientId, String scope) {}

    /** The value of {@link #KEY}, a stored format. {@code settings} has all defaults. */
    record StoredProvider(SignOnSettings settings, Discovery discovery) {}

    /** {@code discovery} is that of {@code stored}, or what this node has fetched since. */
    private record State(
            TokenTable table, StoredProvider stored, Discovery discovery, ProviderTokenVerifier verifier) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(IdentityProvider.class);
    private static final String KEY = "sign-on";
    private static final Duration REFRESH_PERIOD = Duration.ofMinutes(1);

    /** Anybody can send tokens with unknown keys, so the provider gets at most one fetch per node in this time. */
    private static final Duration MIN_REFRESH_PAUSE = Duration.ofSeconds(1);

    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);

    /** A new token must work although the provider's clock is ahead. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

    private static final int MAX_UNKNOWN_KEY_COUNT = 1000;
    private static final int MAX_REDEMPTION_COUNT = 32;

    private final TokenRegistry tokens;
    private final EventLoop loop;
    private final ClusterAdmin admin;
    private final Semaphore redemptions = new Semaphore(MAX_REDEMPTION_COUNT);

    /** For the hash of each unknown key ID, the number of the first fetch that began after its token. */
    private final Map<String, Long> fetchNumbersByKey = new HashMap<>();

    private volatile @Nullable State state;
    private long startedFetchNumber;
    private long succeededFetchNumber;
    private boolean isFetchRequested;
    private boolean isFetching;
    private boolean isFailing;
    private boolean hasTimer;

    IdentityProvider(TokenRegistry tokens, EventLoop loop, ClusterAdmin admin) {
        this.tokens = tokens;
        this.loop = loop;
        this.admin = admin;
    }

    /** Starts the periodic fetches once the cluster has a provider. Only the event loop may call it. */
    void startRefreshes() {
        if (!hasTimer && tokens.getTable().getMetadata().containsKey(KEY)) {
            hasTimer = true;
            requestFetch();
            loop.repeat(REFRESH_PERIOD.toNanos(), this::requestFetch);
        }
    }

    /**
     * Returns the user of {@code token}, or null if it is no JWT or the cluster has no provider. Throws {@code unauthenticated}, or
     * {@code range_unavailable} while its key may be newer than this node's.
     *
     * @param checksTime false for a request in progress, which may outlast its token
     */
    public @Nullable Principal findPrincipal(String token, boolean checksTime) {
        // A JWT starts with the Base64 of a JSON object, and no API token does.
        State current = token.startsWith("ey") ? findState() : null;
        if (current == null) {
            return null;
        }
        VerifiedToken verified;
        try {
            verified = current.verifier.verifyToken(token);
        } catch (ProviderTokenVerifier.UnknownKeyException e) {
            throw createUnknownKeyError(e.keyId, current);
        }
        long nowMillis = loop.getWallClockMillis();
        if (checksTime && nowMillis >= verified.expiryMillis()) {
            throw ProviderTokenVerifier.createError(
                    "it expired at " + verified.principal().expiresAt());
        }
        if (checksTime && nowMillis + MAX_CLOCK_SKEW.toMillis() < verified.startMillis()) {
            throw ProviderTokenVerifier.createError(
                    "it is not valid before " + Instant.ofEpochMilli(verified.startMillis()));
        }
        return verified.principal();
    }

    public @Nullable SignOnSettings findSettings() {
        State current = findState();
        return current == null ? null : current.stored.settings;
    }

    public @Nullable Authorization findAuthorization() {
        State current = findState();
        return current == null
                ? null
                : new Authorization(
                        current.discovery.authorizationEndpoint(),
                        current.stored.settings.clientId(),
                        Objects.requireNonNull(current.stored.settings.scope()));
    }

    /** Blocks while it fetches the provider's keys. Returns the IDs of the nodes that have not stored the settings yet. */
    public CompletableFuture<List<String>> setProvider(SignOnSettings requested, CommandOptions options) {
        tokens.requireBootstrapHash();
        SignOnSettings settings = new SignOnSettings(
                requested.issuer(),
                requested.clientId(),
                requested.audience(),
                Objects.requireNonNullElse(requested.scope(), "openid email"),
                Objects.requireNonNullElse(requested.groupsClaim(), "groups"),
                Objects.requireNonNullElse(requested.nameClaim(), "email"));
        if (!List.of(Objects.requireNonNull(settings.scope()).split(" ", -1)).contains("openid")) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "scope: it must include openid, and separate its values with spaces");
        }
        try {
            String value =
                    encodeProvider(new StoredProvider(settings, ProviderClient.fetchDiscovery(settings.issuer())));
            return tokens.changeAccess(KEY, () -> value, options);
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, "issuer: " + e.getMessage());
        }
    }

    public CompletableFuture<List<String>> deleteProvider(CommandOptions options) {
        return tokens.changeAccess(KEY, () -> null, options);
    }

    /** Blocks, and returns the ID token for an authorization code with PKCE. */
    public String redeemCode(String code, String codeVerifier, String redirectUri) {
        State current = findState();
        if (current == null) {
            throw new OrthantException(ErrorCode.NOT_FOUND, "the cluster has no identity provider");
        }
        if (!redemptions.tryAcquire()) {
            throw new OrthantException(
                    ErrorCode.OVERLOADED, MAX_REDEMPTION_COUNT + " sign-ins are waiting for the identity provider");
        }
        try {
            return ProviderClient.redeemCode(
                    current.discovery.tokenEndpoint(),
                    Map.of(
                            "grant_type",
                            "authorization_code",
                            "client_id",
                            current.stored.settings.clientId(),
                            "code",
                            code,
                            "code_verifier",
                            codeVerifier,
                            "redirect_uri",
                            redirectUri));
        } catch (IOException e) {
            throw new OrthantException(
                    ErrorCode.RANGE_UNAVAILABLE, "the identity provider is unavailable: " + e.getMessage());
        } finally {
            redemptions.release();
        }
    }

    @SuppressWarnings("ReferenceEquality") // The registry replaces its immutable table on every change.
    private @Nullable State findState() {
        if (!tokens.isEnabled()) {
            return null;
        }
        State current = state;
        return current != null && current.table == tokens.getTable() ? current : rebuildState();
    }

    private synchronized @Nullable State rebuildState() {
        TokenTable table = tokens.getTable();
        StoredProvider stored = decodeProvider(table.getMetadata().get(KEY));
        State previous = state;
        state = stored == null
                ? null
                : createState(
                        table,
                        stored,
                        previous != null && previous.stored.equals(stored) ? previous.discovery : stored.discovery);
        return state;
    }

    private static State createState(TokenTable table, StoredProvider stored, Discovery discovery) {
        return new State(
                table,
                stored,
                discovery,
                new ProviderTokenVerifier(stored.settings, discovery.keys(), table.getGroups()));
    }

    @SuppressWarnings("ReferenceEquality") // A fetch may have replaced the state since the token was verified.
    private synchronized OrthantException createUnknownKeyError(String keyId, State verifiedState) {
        if (fetchNumbersByKey.size() >= MAX_UNKNOWN_KEY_COUNT) {
            fetchNumbersByKey.clear();
        }
        long fetchNumber =
                fetchNumbersByKey.computeIfAbsent(TokenRegistry.hashToken(keyId), _ -> startedFetchNumber + 1);
        requestFetch();
        return succeededFetchNumber >= fetchNumber && verifiedState == state
                ? ProviderTokenVerifier.createError("the provider does not publish its key " + TagNames.describe(keyId))
                : new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "this node has not received the key " + TagNames.describe(keyId)
                                + " from the identity provider yet");
    }

    private synchronized void requestFetch() {
        isFetchRequested = true;
        if (!isFetching) {
            isFetching = true;
            Thread.ofVirtual().name("identity-provider").start(() -> {
                while (tryStartFetch()) {
                    fetchKeys();
                    LockSupport.parkNanos(MIN_REFRESH_PAUSE.toNanos());
                }
            });
        }
    }

    private synchronized boolean tryStartFetch() {
        isFetching = isFetchRequested;
        isFetchRequested = false;
        startedFetchNumber += isFetching ? 1 : 0;
        return isFetching;
    }

    private void fetchKeys() {
        SignOnSettings settings = findSettings();
        if (settings == null) {
            return;
        }
        try {
            StoredProvider fetched = new StoredProvider(settings, ProviderClient.fetchDiscovery(settings.issuer()));
            isFailing = false;
            if (adoptKeys(fetched)) {
                // If this fails, the next fetch repeats it.
                admin.updateMetadata(
                        KEY,
                        () -> settings.equals(findSettings())
                                ? encodeProvider(fetched)
                                : tokens.getTable().getMetadata().get(KEY),
                        STORE_TIMEOUT);
            }
        } catch (IOException | RuntimeException e) {
            if (!isFailing) {
                LOGGER.warn(
                        "Cannot fetch the keys of the identity provider; the known ones stay valid: {}",
                        e.getMessage());
            }
            isFailing = true;
        }
    }

    /** Returns whether the metadata has other keys. */
    private synchronized boolean adoptKeys(StoredProvider fetched) {
        State current = findState();
        if (current == null || !current.stored.settings.equals(fetched.settings)) {
            return false;
        }
        if (!current.discovery.equals(fetched.discovery)) {
            state = createState(current.table, current.stored, fetched.discovery);
        }
        succeededFetchNumber = startedFetchNumber;
        return !current.stored.equals(fetched);
    }

    private static String encodeProvider(StoredProvider provider) {
        return Json.MAPPER.valueToTree(provider).toString();
    }

    private static @Nullable StoredProvider decodeProvider(@Nullable String value) {
        try {
            return value == null ? null : Json.MAPPER.readValue(value, StoredProvider.class);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
