package io.orthant.server.http.endpoint;

import io.orthant.client.api.RetentionResponse;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Endpoint.Input;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.security.Role;
import java.util.List;

/** Lists, sets and deletes retention rules. */
public final class RetentionEndpoints {
    private RetentionEndpoints() {}

    public static List<Endpoint> listEndpoints(RetentionRules rules, ClusterAdmin admin) {
        return List.of(
                Endpoint.ofApi(
                        "/admin/retention",
                        Role.ADMIN,
                        Input.QUERY_STRING,
                        List.of(),
                        Execution.INLINE,
                        request -> rules.fetchRules(request.getTimeout(QueryEndpoints.DEFAULT_TIMEOUT))
                                .thenApply(RetentionResponse::new)),
                ClusterEndpoints.createFencedCommand(
                        admin,
                        "retention",
                        (parameters, options) -> rules.setRule(
                                parameters.require(Fields.PREFIX), parameters.find(Fields.MAX_IDLE_SECONDS), options),
                        Fields.PREFIX,
                        Fields.MAX_IDLE_SECONDS));
    }
}
