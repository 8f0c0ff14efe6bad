package io.orthant.server.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.SignOnSettings;
import java.text.ParseException;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the provider's tokens with one set of keys, settings and groups, and remembers the results, so a token costs one
 * signature check per node. It makes no request. Any thread may call it.
 */
final class ProviderTokenVerifier {
    /** A token with a valid signature, issuer and audience. It is valid from {@code startMillis} to below {@code expiryMillis}. */
    record VerifiedToken(Principal principal, long startMillis, long expiryMillis) {}

    /** The token names a key that is not in the set. */
    static final class UnknownKeyException extends Exception {
        private static final long serialVersionUID = 1;

        final String keyId;

        UnknownKeyException(String keyId) {
            super(keyId, null, false, false);
            this.keyId = keyId;
        }
    }

    /** No name of an API token has a colon. */
    private static final String NAME_PREFIX = "oidc:";

    /** At most a few MB (I8). A full cache is cleared, which costs each active token another check. */
    private static final int MAX_CACHED_TOKEN_COUNT = 10_000;

    private static final Set<JWSAlgorithm> ALGORITHMS = Stream.concat(
                    JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
            .collect(Collectors.toSet());

    /** The claims that name the client which obtained a token: in OpenID Connect, RFC 9068, Okta, and version 1 of Entra ID. */
    private static final List<String> CLIENT_CLAIMS = List.of("azp", "client_id", "cid", "appid");

    private final SignOnSettings settings;
    private final GroupTable groups;
    private final JWKSet keys;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    private final Map<String, VerifiedToken> tokensByHash = new ConcurrentHashMap<>();

    ProviderTokenVerifier(SignOnSettings settings, String keySet, GroupTable groups) {
        this.settings = settings;
        this.groups = groups;
        try {
            keys = JWKSet.parse(keySet);
        } catch (ParseException e) {
            throw new IllegalArgumentException("keySet is not a JWK set", e);
        }
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), new JOSEObjectType("application/at+jwt"), null));
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(keys)));
        processor.setJWTClaimsSetVerifier(
                new DefaultJWTClaimsVerifier<>(
                        Stream.of(settings.clientId(), settings.audience())
                                .filter(Objects::nonNull)
                                .collect(Collectors.toSet()),
                        null,
                        new HashSet<>(List.of("sub", "exp")),
                        null) {
                    // Turns the checks of time off, since each request makes them on the cached result.
                    @Override
                    protected @Nullable Date currentTime() {
                        return null;
                    }
                });
    }

    /** Throws {@code unauthenticated} for an invalid token. */
    VerifiedToken verifyToken(String token) throws UnknownKeyException {
        String hash = TokenRegistry.hashToken(token);
        VerifiedToken verified = tokensByHash.get(hash);
        if (verified == null) {
            verified = checkSignature(token);
            if (tokensByHash.size() >= MAX_CACHED_TOKEN_COUNT) {
                tokensByHash.clear();
            }
            tokensByHash.put(hash, verified);
        }
        return verified;
    }

    static OrthantException createError(String reason) {
        return new OrthantException(ErrorCode.UNAUTHENTICATED, "the identity provider's token is refused: " + reason);
    }

    private VerifiedToken checkSignature(String token) throws UnknownKeyException {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            if (!settings.issuer().equals(jwt.getJWTClaimsSet().getIssuer())) {
                throw createError("its issuer is not " + settings.issuer());
            }
            String keyId = jwt.getHeader().getKeyID();
            if (keyId != null && keys.getKeyByKeyId(keyId) == null) {
                throw new UnknownKeyException(keyId);
            }
            JWTClaimsSet claims = processor.process(jwt, null);
            if (settings.audience() == null || !claims.getAudience().contains(settings.audience())) {
                requireOwnIdToken(jwt.getHeader().getType(), claims);
            }
            return new VerifiedToken(
                    createPrincipal(claims),
                    claims.getNotBeforeTime() == null
                            ? 0
                            : claims.getNotBeforeTime().toInstant().toEpochMilli(),
                    claims.getExpirationTime().toInstant().toEpochMilli());
        } catch (ParseException | BadJOSEException | JOSEException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    /**
     * A provider also names the client in the audience of tokens that it issues to other applications, which could then act as their
     * users (OpenID Connect Core 1.0, section 3.1.3.7; RFC 9068, section 5).
     */
    private void requireOwnIdToken(@Nullable JOSEObjectType type, JWTClaimsSet claims) {
        if (type != null && !type.equals(JOSEObjectType.JWT)) {
            throw createError("it is an access token, and its audience is not that of the option --audience");
        }
        List<Object> clientIds = CLIENT_CLAIMS.stream()
                .map(claims::getClaim)
                .filter(Objects::nonNull)
                .toList();
        if (!(clientIds.isEmpty() ? claims.getAudience() : clientIds).stream().allMatch(settings.clientId()::equals)) {
            throw createError("it was not issued to the client " + settings.clientId() + " alone");
        }
    }

    private Principal createPrincipal(JWTClaimsSet claims) {
        Object name = Objects.requireNonNullElse(claims.getClaim(settings.nameClaim()), claims.getSubject());
        Object claim = claims.getClaim(settings.groupsClaim());
        Stream<?> values = claim instanceof List<?> list ? list.stream() : Stream.ofNullable(claim);
        return groups.applyGroups(
                new Principal(
                        NAME_PREFIX + name.toString().replaceAll("\\p{Cc}", "\uFFFD"),
                        List.of(),
                        null,
                        null,
                        false,
                        groups.listGroupNames(values.map(String::valueOf).collect(Collectors.toSet())),
                        claims.getExpirationTime().toInstant().toString(),
                        null,
                        List.of()),
                false);
    }
}
