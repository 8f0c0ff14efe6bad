package io.orthant.server.coordinator.read;

import io.orthant.client.api.*;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.OverlapResponse;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.TagsResponse;
import io.orthant.client.api.UsersResponse;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.replica.LocalReplicas;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of all queries. Any thread may call it. Futures fail with an {@code OrthantException}; cancelling one
 * cancels its query. They complete on the event loop or a worker, so dependent actions must not block.
 *
 * <p>Methods parse expressions on the calling thread and throw {@code ExpressionException} for a malformed one. Tag names
 * and prefixes outside expressions must be normalized.
 */
public final class QueryCoordinator {
    public QueryCoordinator(Environment environment, Transport transport, LocalReplicas replicas, ClusterView view) {}

    /** Registers the message handlers. Only the event loop may call it. */
    public void start() {}

    public CompletableFuture<CountResponse> count(String expression, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<CountsResponse> countAll(List<String> expressions, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<OverlapResponse> computeOverlap(List<String> expressions, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<BreakdownResponse> computeBreakdown(
            String expression, TagSelection selection, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<UsersResponse> listUsers(String expression, int limit, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<TagsResponse> listTags(
            String prefix, @Nullable String fromTag, int limit, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<ExportStream> openExport(String expression, ExportFormat format, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<ExportPlan> planExport(String expression, ReadOptions options) {
        throw new UnsupportedOperationException();
    }

    /** Fails with {@code unknown_tag} as a count would, without evaluating; otherwise returns the unverified tags. */
    public CompletableFuture<List<String>> verifyTags(String expression, ReadOptions options) {
        throw new UnsupportedOperationException();
    }
}
