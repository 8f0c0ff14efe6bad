package io.orthant.server.http.exchange;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.security.Principal;
import io.orthant.server.security.Role;
import io.orthant.server.security.TokenRegistry;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Decides from a request's headers whether it may proceed, and whether it may go on after each wait. */
public final class AccessControl {
    private static final String BEARER_PREFIX = "Bearer ";

    /** The only operation of a node that has no metadata. It changes nothing if a seed belongs to a cluster. */
    private static final String INIT_PATH = "/v1/admin/init";

    private final TokenRegistry tokens;
    private final boolean isAuthenticationEnabled;
    private final InetSocketAddress bindAddress;

    public AccessControl(TokenRegistry tokens, boolean isAuthenticationEnabled, InetSocketAddress bindAddress) {
        this.tokens = tokens;
        this.isAuthenticationEnabled = isAuthenticationEnabled;
        this.bindAddress = bindAddress;
    }

    /** Sets the request's principal, or throws {@code unauthenticated} or {@code forbidden}. */
    void authorizeRequest(Request request, Endpoint endpoint) {
        Role role = endpoint.role();
        if (role == null) {
            return;
        }
        HttpHeaders headers = request.getHead().headers();
        // A browser never attaches a token by itself, so only a node without tokens needs these checks.
        if (!isAuthenticationEnabled) {
            checkHost(headers);
            checkOrigin(headers);
        }
        String token = findBearerToken(headers);
        Principal principal = findPrincipal(token, endpoint, true);
        if (principal == null) {
            // Clients give up after a 401, and the token may have been created while this node was down or cut off.
            if (token != null
                    && !endpoint.path().equals(INIT_PATH)
                    && (awaitFreshness(endpoint).state() != Future.State.SUCCESS || !tokens.isKnownInvalid(token))) {
                throw createUnavailableError(
                        endpoint, "the token is unknown or revoked, or this node has not received it yet");
            }
            throw createUnauthenticatedError(token);
        }
        request.setPrincipal(principal);
        if (principal.roles().isEmpty()) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    TagNames.describe(principal.name())
                            + " is in no group of this cluster; an admin assigns groups with \"orthant group\"");
        }
        if (!principal.hasRole(role)) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    endpoint.getName() + " needs the role \"" + role.getWireName() + "\", which the token \""
                            + principal.name() + "\" does not have");
        }
    }

    /** Completes once this node knows what the reachable nodes know of revocations. That is normally at once. */
    CompletableFuture<Void> awaitFreshness(Endpoint endpoint) {
        if (endpoint.role() == null || endpoint.path().equals(INIT_PATH)) {
            return CompletableFuture.completedFuture(null);
        }
        return tokens.awaitFreshness().exceptionally(failure -> {
            throw createUnavailableError(
                    endpoint, OrthantException.from(failure).getDetail());
        });
    }

    /** Throws {@code unauthenticated} if the token of an authorized request has been revoked since, and {@code forbidden} if its groups have changed. */
    void checkNotRevoked(Request request) {
        if (isAuthenticationEnabled && request.getPrincipal() != null) {
            String token = findBearerToken(request.getHead().headers());
            Principal principal = findPrincipal(token, Objects.requireNonNull(request.getEndpoint()), false);
            if (principal == null) {
                throw createUnauthenticatedError(token);
            }
            if (!principal.equals(request.getPrincipal())) {
                throw new OrthantException(
                        ErrorCode.FORBIDDEN, "the rights of your groups changed during the request; repeat it");
            }
        }
    }

    /**
     * Withholds the result or error of a read whose token was revoked meanwhile; the replies of the replicas may have been
     * this node's first notice. A change has already happened, so its caller gets the true outcome.
     */
    CompletableFuture<?> guardResult(Request request, Endpoint endpoint, CompletableFuture<?> result) {
        if (!isAuthenticationEnabled || (endpoint.role() != Role.COUNT && endpoint.role() != Role.EXPORT)) {
            return result;
        }
        return result.handle((value, _) -> value).thenCompose(value -> {
            // The writer of a stream checks before each block, and must get the stream to close it.
            if (!(value instanceof Response.Streamed)) {
                checkNotRevoked(request);
            }
            return result;
        });
    }

    private @Nullable Principal findPrincipal(@Nullable String token, Endpoint endpoint, boolean isNewRequest) {
        try {
            Principal user = token == null ? null : tokens.getProvider().findPrincipal(token, isNewRequest);
            return user != null ? user : tokens.findPrincipal(token);
        } catch (OrthantException e) {
            throw e.getCode() == ErrorCode.RANGE_UNAVAILABLE ? createUnavailableError(endpoint, e.getDetail()) : e;
        }
    }

    private OrthantException createUnauthenticatedError(@Nullable String token) {
        return new OrthantException(
                ErrorCode.UNAUTHENTICATED,
                token == null
                        ? "the request needs the header \"Authorization: Bearer TOKEN\""
                        : tokens.isExpired(token) ? "the token has expired" : "the token is unknown or revoked");
    }

    private static OrthantException createUnavailableError(Endpoint endpoint, String detail) {
        FailedRange.Outcome outcome =
                endpoint.role() == Role.WRITE || endpoint.role() == Role.ADMIN ? FailedRange.Outcome.REJECTED : null;
        return new OrthantException(ErrorCode.RANGE_UNAVAILABLE, detail, List.of(new FailedRange(0, null, outcome)));
    }

    private static @Nullable String findBearerToken(HttpHeaders headers) {
        String value = headers.get(HttpHeaderNames.AUTHORIZATION);
        return value != null && value.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? value.substring(BEARER_PREFIX.length()).strip()
                : null;
    }

    /** Stops DNS rebinding, in which a page's own DNS name starts to resolve to loopback. */
    private void checkHost(HttpHeaders headers) {
        String authority = headers.get(HttpHeaderNames.HOST);
        if (authority == null || !bindAddress.getAddress().isLoopbackAddress()) {
            return;
        }
        int portIndex = authority.lastIndexOf(':');
        String host = portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
        if (!NetUtil.isValidIpV4Address(host)
                && !NetUtil.isValidIpV6Address(host)
                && !host.equalsIgnoreCase("localhost")
                && !host.equalsIgnoreCase(bindAddress.getHostString())) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    "Host: a node without authentication answers to localhost and IP addresses, not to "
                            + TagNames.describe(host));
        }
    }

    /** Browsers send {@code Origin} with every POST, and {@code Sec-Fetch-Site} with GET requests too. */
    private static void checkOrigin(HttpHeaders headers) {
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        String site = headers.get("sec-fetch-site");
        if ((origin != null && !origin.equalsIgnoreCase("http://" + headers.get(HttpHeaderNames.HOST)))
                || (site != null && !site.equals("same-origin") && !site.equals("none"))) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    "Origin: a node without authentication refuses requests from the pages of other origins");
        }
    }
}
