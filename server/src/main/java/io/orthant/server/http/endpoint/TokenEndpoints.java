package io.orthant.server.http.endpoint;

import io.orthant.client.api.CreatedToken;
import io.orthant.client.api.RevocationResponse;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.security.Role;
import io.orthant.server.security.TokenRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Creates, lists and revokes API tokens. */
public final class TokenEndpoints {
    private final TokenRegistry tokens;
    private final ClusterAdmin admin;

    public TokenEndpoints(TokenRegistry tokens, ClusterAdmin admin) {
        this.tokens = tokens;
        this.admin = admin;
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
                ClusterEndpoints.createFencedCommand(
                        admin,
                        "tokens",
                        this::createToken,
                        Fields.NAME,
                        Fields.ROLES,
                        Fields.TAG_PREFIX,
                        Fields.ALLOW_NEW_USERS),
                ClusterEndpoints.createFencedCommand(admin, "tokens/revoke", this::revokeToken, Fields.NAME));
    }

    private CompletableFuture<?> createToken(Parameters parameters, CommandOptions options) {
        List<Role> roles = parameters.require(Fields.ROLES);
        if (roles.isEmpty()) {
            throw Parameters.createError("roles: expected at least one role but found none");
        }
        String tagPrefix = parameters.find(Fields.TAG_PREFIX);
        if (tagPrefix != null && tagPrefix.isEmpty()) {
            throw Parameters.createError("tag_prefix: an empty prefix would allow every tag");
        }
        if (tagPrefix != null && (!roles.contains(Role.WRITE) || roles.contains(Role.ADMIN))) {
            throw Parameters.createError(
                    "tag_prefix: it limits only the role write, so roles must include write and not admin");
        }
        boolean allowsNewUsers = parameters.getOrDefault(Fields.ALLOW_NEW_USERS, tagPrefix == null);
        if (tagPrefix == null && !allowsNewUsers) {
            throw Parameters.createError("allow_new_users: false needs a tag_prefix");
        }
        String token = TokenRegistry.generateToken();
        return tokens.addToken(
                        parameters.require(Fields.NAME), token, roles, new TagScope(tagPrefix, allowsNewUsers), options)
                .thenApply(_ -> new CreatedToken(token));
    }

    private CompletableFuture<?> revokeToken(Parameters parameters, CommandOptions options) {
        return tokens.revokeToken(parameters.require(Fields.NAME), options).thenApply(RevocationResponse::new);
    }
}
