package io.orthant.server.http.endpoint;

import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.security.Role;
import io.orthant.server.security.TokenRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Creates, lists and revokes API tokens. */
public final class TokenEndpoints {
    private final TokenRegistry tokens;

    public TokenEndpoints(TokenRegistry tokens) {
        this.tokens = tokens;
    }

    public List<Endpoint> listEndpoints() {
        return List.of(
                Endpoint.ofApi(
                        "/identity",
                        Role.COUNT,
                        Input.QUERY_STRING,
                        List.of(),
                        Execution.INLINE,
                        request -> CompletableFuture.completedFuture(request.getPrincipal())),
                Endpoint.ofApi(
                        "/admin/tokens",
                        Role.ADMIN,
                        Input.QUERY_STRING,
                        List.of(),
                        Execution.AUDITED,
                        _ -> CompletableFuture.completedFuture(Map.of("tokens", tokens.listPrincipals()))),
                ClusterEndpoints.createCommand("tokens", this::createToken, Fields.NAME, Fields.ROLES),
                ClusterEndpoints.createCommand(
                        "tokens/revoke",
                        (parameters, timeout) -> tokens.revokeToken(parameters.require(Fields.NAME), timeout),
                        Fields.NAME));
    }

    private CompletableFuture<?> createToken(Parameters parameters, Duration timeout) {
        List<Role> roles = parameters.require(Fields.ROLES);
        if (roles.isEmpty()) {
            throw Parameters.createError("roles: expected at least one role but found none");
        }
        return tokens.createToken(parameters.require(Fields.NAME), roles, timeout)
                .thenApply(token -> Map.of("token", token));
    }
}
