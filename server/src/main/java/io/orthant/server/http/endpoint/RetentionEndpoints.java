package io.orthant.server.http.endpoint;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.client.api.RetentionResponse;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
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

    public static List<Endpoint> listEndpoints(RetentionRules rules, ClusterAdmin admin, QueryCoordinator queries) {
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
                        (parameters, options) -> {
                            String prefix = parameters.require(Fields.PREFIX);
                            Long maxIdleSeconds = parameters.find(Fields.MAX_IDLE_SECONDS);
                            return LiteralNames.checkNames(
                                            queries,
                                            maxIdleSeconds == null ? TagSet.EMPTY : TagSet.ofPrefix(prefix),
                                            new ReadOptions(
                                                    IdInterval.ALL, false, QueryEndpoints.DEFAULT_TIMEOUT.toMillis()),
                                            "; no rule was set")
                                    .thenCompose(_ -> rules.setRule(prefix, maxIdleSeconds, options));
                        },
                        Fields.PREFIX,
                        Fields.MAX_IDLE_SECONDS));
    }
}
