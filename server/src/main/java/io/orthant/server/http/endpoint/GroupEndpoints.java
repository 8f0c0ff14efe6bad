package io.orthant.server.http.endpoint;

import io.orthant.client.api.Group;
import io.orthant.client.api.GroupsResponse;
import io.orthant.client.api.RevocationResponse;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.parameter.AccessFields;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.security.GroupRegistry;
import io.orthant.server.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lists, sets and deletes groups. */
record GroupEndpoints(GroupRegistry groups, ClusterAdmin admin) {
    List<Endpoint> listEndpoints() {
        return List.of(
                Endpoint.ofApi(
                        "/admin/groups",
                        Role.ADMIN,
                        Endpoint.Input.QUERY_STRING,
                        List.of(),
                        Endpoint.Execution.AUDITED,
                        _ -> CompletableFuture.completedFuture(new GroupsResponse(groups.listGroups()))),
                ClusterEndpoints.createFencedCommand(
                        admin,
                        "groups",
                        (parameters, options) ->
                                groups.putGroup(readGroup(parameters), options).thenApply(RevocationResponse::new),
                        Fields.NAME,
                        Fields.ROLES,
                        AccessFields.READ_PREFIXES,
                        AccessFields.WRITE_PREFIXES,
                        Fields.ALLOW_NEW_USERS,
                        AccessFields.MIN_AUDIENCE_SIZE,
                        AccessFields.SHARE,
                        AccessFields.PROVIDER_GROUPS),
                ClusterEndpoints.createFencedCommand(
                        admin,
                        "groups/delete",
                        (parameters, options) -> groups.deleteGroup(parameters.require(Fields.NAME), options)
                                .thenApply(RevocationResponse::new),
                        Fields.NAME));
    }

    private static Group readGroup(Parameters parameters) {
        return new Group(
                parameters.require(Fields.NAME),
                parameters.require(Fields.ROLES).stream()
                        .sorted()
                        .distinct()
                        .map(Role::getWireName)
                        .toList(),
                parameters.getOrDefault(AccessFields.READ_PREFIXES, List.of()),
                parameters.getOrDefault(AccessFields.WRITE_PREFIXES, List.of()),
                parameters.getOrDefault(Fields.ALLOW_NEW_USERS, false),
                parameters.find(AccessFields.MIN_AUDIENCE_SIZE),
                parameters.find(AccessFields.SHARE),
                parameters.getOrDefault(AccessFields.PROVIDER_GROUPS, List.of()));
    }
}
