package io.orthant.server.http.exchange;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.security.Principal;
import io.orthant.server.security.Role;
import io.orthant.server.security.TokenRegistry;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Decides from a request's headers whether it may proceed. */
public final class AccessControl {
    private static final String BEARER_PREFIX = "Bearer ";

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
        Principal principal = tokens.findPrincipal(token);
        if (principal == null) {
            throw new OrthantException(
                    ErrorCode.UNAUTHENTICATED,
                    token == null
                            ? "the request needs the header \"Authorization: Bearer TOKEN\""
                            : "the token is unknown or revoked");
        }
        request.setPrincipal(principal);
        if (!principal.hasRole(role)) {
            throw new OrthantException(
                    ErrorCode.FORBIDDEN,
                    endpoint.getName() + " needs the role \"" + role.getWireName() + "\", which the token \""
                            + principal.name() + "\" does not have");
        }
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
