package io.orthant.server.http.endpoint;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.Endpoint.Execution;
import io.orthant.server.http.exchange.Response;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.security.Role;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Probes and metrics. The probes need no token, since load balancers have none. */
public final class MonitoringEndpoints {
    private final ClusterView view;
    private final PrometheusMeterRegistry metrics;

    public MonitoringEndpoints(ClusterView view, PrometheusMeterRegistry metrics) {
        this.view = view;
        this.metrics = metrics;
    }

    public List<Endpoint> listEndpoints() {
        return List.of(
                Endpoint.ofResource("/healthz", null, Execution.INLINE, _ -> CompletableFuture.completedFuture(null)),
                Endpoint.ofResource("/readyz", null, Execution.INLINE, _ -> checkReadiness()),
                Endpoint.ofResource("/readyz/voters", null, Execution.INLINE, _ -> checkVoters()),
                Endpoint.ofResource("/metrics", Role.COUNT, Execution.BLOCKING, _ -> scrapeMetrics()));
    }

    private CompletableFuture<?> checkReadiness() {
        if (!view.isReady()) {
            throw new OrthantException(
                    ErrorCode.RANGE_UNAVAILABLE,
                    "this node is still starting, or has not joined a cluster yet",
                    List.of(new FailedRange(0, null, null)));
        }
        return CompletableFuture.completedFuture(null);
    }

    /** The check of a rollout, which must not restart the next node while a range may need this one's vote. */
    private CompletableFuture<?> checkVoters() {
        return checkReadiness().thenCompose(_ -> view.listRangesWithoutVote()).thenAccept(rangeIds -> {
            if (!rangeIds.isEmpty()) {
                throw new OrthantException(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "the vote of this node does not count yet in " + rangeIds.size()
                                + " of its ranges; restart no other node. If this lasts, see docs/runbook.md",
                        List.of(new FailedRange(0, null, null)));
            }
        });
    }

    private CompletableFuture<?> scrapeMetrics() {
        return CompletableFuture.completedFuture(Response.Buffered.ofContent(
                "text/plain; version=0.0.4; charset=utf-8",
                metrics.scrape().getBytes(StandardCharsets.UTF_8),
                Map.of()));
    }
}
