package io.orthant.server.http.endpoint;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orthant.client.api.CreatedToken;
import io.orthant.client.api.Json;
import io.orthant.client.api.RevocationResponse;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.parameter.AccessFields;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.security.Principal;
import io.orthant.server.security.Role;
import io.orthant.server.security.TokenRegistry;
import io.orthant.server.security.TokenRights;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Creates, lists and revokes API tokens, and lists the other endpoints of access control. */
public final class TokenEndpoints {
    private final TokenRegistry tokens;
    private final ClusterAdmin admin;

    public TokenEndpoints(TokenRegistry tokens, ClusterAdmin admin) {
        this.tokens = tokens;
        this.admin = admin;
    }

    public List<Endpoint> listEndpoints() {
        return Stream.of(
                        listTokenEndpoints(),
                        new GroupEndpoints(tokens.getGroups(), admin).listEndpoints(),
                        new SignOnEndpoints(tokens.getProvider(), admin).listEndpoints())
                .flatMap(List::stream)
                .toList();
    }

    private List<Endpoint> listTokenEndpoints() {
        return List.of(
                Endpoint.ofApi(
                        "/identity",
                        Role.COUNT,
                        Input.QUERY_STRING,
                        List.of(),
                        Execution.INLINE,
                        request -> CompletableFuture.completedFuture(
                                describeIdentity(Objects.requireNonNull(request.getPrincipal())))),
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
                        Fields.ALLOW_NEW_USERS,
                        AccessFields.GROUPS,
                        AccessFields.EXPIRES_IN_SECONDS),
                ClusterEndpoints.createFencedCommand(admin, "tokens/revoke", this::revokeToken, Fields.NAME));
    }

    private static ObjectNode describeIdentity(Principal principal) {
        return Json.MAPPER
                .<ObjectNode>valueToTree(principal)
                .put("namespace", principal.toWriteScope().getNamespace());
    }

    private CompletableFuture<?> createToken(Parameters parameters, CommandOptions options) {
        List<Role> roles = parameters.getOrDefault(Fields.ROLES, List.of());
        List<String> groups = parameters.getOrDefault(AccessFields.GROUPS, List.of());
        if (roles.isEmpty() && groups.isEmpty()) {
            throw Parameters.createError("roles: expected at least one role, or groups, but found none");
        }
        if (!roles.isEmpty() && !groups.isEmpty()) {
            throw Parameters.createError("give either \"roles\" or \"groups\", not both; a group has its own roles");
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
        Long lifetimeSeconds = parameters.find(AccessFields.EXPIRES_IN_SECONDS);
        TokenRights rights = new TokenRights(
                roles,
                new TagScope(tagPrefix, allowsNewUsers),
                groups,
                lifetimeSeconds == null ? null : Duration.ofSeconds(lifetimeSeconds));
        String token = TokenRegistry.generateToken();
        return tokens.addToken(parameters.require(Fields.NAME), token, rights, options)
                .thenApply(_ -> new CreatedToken(token));
    }

    private CompletableFuture<?> revokeToken(Parameters parameters, CommandOptions options) {
        return tokens.revokeToken(parameters.require(Fields.NAME), options).thenApply(RevocationResponse::new);
    }
}
