package io.orthant.server.security;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.client.api.Json;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.security.SecurityMessages.Revocation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens in one version of the cluster's metadata. Immutable. The keys and values are a stored format. */
final class TokenTable {
    /**
     * A revoked token keeps its entry, so that a repeated revocation finds it and a delayed creation cannot restore it.
     *
     * @param revocationSequence null while the token is valid
     * @param earlierRevocations those of earlier tokens of this name, newest first; null in disk format 1
     */
    record StoredToken(
            String sha256,
            Principal principal,
            @Nullable Long revocationSequence,
            @Nullable List<Revocation> earlierRevocations) {
        /** Returns the revocations of this name, newest first. */
        List<Revocation> listRevocations() {
            List<Revocation> revocations = new ArrayList<>(earlierRevocations == null ? List.of() : earlierRevocations);
            if (revocationSequence != null) {
                revocations.addFirst(new Revocation(revocationSequence, Revocation.getHashPrefix(sha256)));
            }
            return revocations;
        }

        String encodeValue() {
            return Json.MAPPER.valueToTree(this).toString();
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(TokenTable.class);
    private static final String TOKEN_KEY_PREFIX = "token/";

    /** Precedes the hash, so that a replacement of the bootstrap token is not revoked along with it. */
    private static final String REVOKED_BOOTSTRAP_KEY_PREFIX = "revoked-bootstrap-token/";

    /** The value of a revoked bootstrap token in disk format 1. */
    private static final String REVOKED_BOOTSTRAP_VALUE_V1 = "true";

    /** With the valid tokens, this stays below the limit of 2,048 metadata entries. */
    private static final int MAX_REVOKED_TOKEN_COUNT = 500;

    /** Keeps an entry below the size limit of a metadata value. */
    private static final int MAX_EARLIER_REVOCATION_COUNT = 32;

    private final Map<String, String> metadata;
    private final GroupTable groups;
    private final Map<String, Instant> expiriesByHash = new HashMap<>();
    private final Map<String, StoredToken> tokensByKey = new HashMap<>();
    private final Map<String, Principal> principalsByHash = new HashMap<>();
    private final NavigableMap<Revocation, String> keysByRevocation = new TreeMap<>(Revocation.NEWEST_FIRST);
    private final NavigableSet<Revocation> revocations = new TreeSet<>(Revocation.NEWEST_FIRST);

    TokenTable(Map<String, String> metadata, String bootstrapHash) {
        this.metadata = metadata;
        groups = new GroupTable(metadata);
        tokensByKey.put(
                getKey(Principal.BOOTSTRAP.name(), bootstrapHash),
                new StoredToken(bootstrapHash, Principal.BOOTSTRAP, null, null));
        metadata.forEach(this::readEntry);
        tokensByKey.forEach((key, token) -> {
            revocations.addAll(token.listRevocations());
            if (token.revocationSequence() == null) {
                principalsByHash.put(token.sha256(), groups.applyGroups(token.principal(), true));
                if (token.principal().expiresAt() != null) {
                    expiriesByHash.put(
                            token.sha256(), Instant.parse(token.principal().expiresAt()));
                }
            } else {
                keysByRevocation.put(token.listRevocations().getFirst(), key);
            }
        });
    }

    static String getKey(String name, String bootstrapHash) {
        return name.equals(Principal.BOOTSTRAP.name())
                ? REVOKED_BOOTSTRAP_KEY_PREFIX + bootstrapHash
                : TOKEN_KEY_PREFIX + name;
    }

    @SuppressWarnings("ReferenceEquality") // The view replaces its immutable map on every change.
    boolean isBuiltFrom(Map<String, String> otherMetadata) {
        return metadata == otherMetadata;
    }

    @Nullable
    StoredToken findToken(String key) {
        return tokensByKey.get(key);
    }

    GroupTable getGroups() {
        return groups;
    }

    Map<String, String> getMetadata() {
        return metadata;
    }

    boolean isExpired(String hash, EventLoop clock) {
        Instant expiry = expiriesByHash.get(hash);
        return expiry != null && clock.getWallClockMillis() >= expiry.toEpochMilli();
    }

    /** Returns the holders of the tokens that are not revoked, with the rights of their groups. */
    Map<String, Principal> getPrincipalsByHash() {
        return principalsByHash;
    }

    /** Returns the revocations that a new token at {@code key} must keep, so that they are still gossiped after a restart. */
    List<Revocation> listRecentRevocations(String key) {
        StoredToken token = tokensByKey.get(key);
        long minSequence = getNextRevocationSequence() - RevocationGossip.MAX_REVOCATION_COUNT;
        return token == null
                ? List.of()
                : token.listRevocations().stream()
                        .filter(revocation -> revocation.sequence() >= minSequence)
                        .limit(MAX_EARLIER_REVOCATION_COUNT)
                        .toList();
    }

    Set<Revocation> getRevocations() {
        return revocations;
    }

    long getNextRevocationSequence() {
        return revocations.isEmpty() ? 1 : revocations.first().sequence() + 1;
    }

    /** Returns the keys of the oldest revoked tokens beyond the limit. A bootstrap token's would become valid again. */
    List<String> listExpiredKeys() {
        return keysByRevocation.values().stream()
                .skip(MAX_REVOKED_TOKEN_COUNT)
                .filter(key -> key.startsWith(TOKEN_KEY_PREFIX))
                .toList();
    }

    private void readEntry(String key, String value) {
        boolean isBootstrap = key.startsWith(REVOKED_BOOTSTRAP_KEY_PREFIX);
        if (isBootstrap && value.equals(REVOKED_BOOTSTRAP_VALUE_V1)) {
            String hash = key.substring(REVOKED_BOOTSTRAP_KEY_PREFIX.length());
            tokensByKey.put(key, new StoredToken(hash, Principal.BOOTSTRAP, 0L, null));
        } else if (isBootstrap || key.startsWith(TOKEN_KEY_PREFIX)) {
            try {
                tokensByKey.put(key, Json.MAPPER.readValue(value, StoredToken.class));
            } catch (JsonProcessingException e) {
                tokensByKey.remove(key);
                LOGGER.warn("Refusing the token of {}, which this version cannot read", key);
            }
        }
    }
}
