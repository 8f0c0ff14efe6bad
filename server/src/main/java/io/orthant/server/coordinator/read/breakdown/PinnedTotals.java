package io.orthant.server.coordinator.read.breakdown;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.runtime.Environment;
import io.orthant.server.trace.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Sums tag counts over the versions that one round has pinned. Only the event loop may call it. */
record PinnedTotals(ReadContext context, CheckedJob.Answer answer) {
    /** A page with the longest names takes at most this fraction of the heap, on each node of the tree. */
    private static final int PAGE_HEAP_DIVISOR = 64;

    private static final int MAX_BYTES_PER_TAG = 1 + TagNames.MAX_UTF8_BYTES + Long.BYTES;
    private static final int MIN_PAGE_SIZE = 1 << 12;

    /** Such a page fits a message. */
    private static final int MAX_PAGE_SIZE = 1 << 18;

    /** A node of the tree has failed, or has lost its pin. */
    private static final class RefusalException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RefusalException() {
            super(null, null, false, false);
        }
    }

    /** Pins fresh versions with {@code check} while {@code reader} runs, and repeats both if a node fails in between. */
    static <T> CompletableFuture<T> readPinned(
            CheckedJob check, ReadContext context, Function<PinnedTotals, CompletableFuture<T>> reader) {
        return runAttempt(check, context, reader, 0);
    }

    /** Returns the most tags that one {@link #sumCounts} should list. */
    int getPageSize() {
        return Math.clamp(
                context.services().environment().heapBytes() / PAGE_HEAP_DIVISOR / MAX_BYTES_PER_TAG,
                MIN_PAGE_SIZE,
                MAX_PAGE_SIZE);
    }

    /** Completes on the event loop. */
    CompletableFuture<Response.TagTotals> sumCounts(Request.TagQuery query) {
        Environment environment = context.services().environment();
        CompletableFuture<Response> response = new CompletableFuture<>();
        context.options().trace().beginWait(Stage.EVALUATION, null);
        context.services()
                .rpc()
                .sendUnhedgedRequest(
                        environment.nodeId(),
                        new Request.CountTags(
                                answer.read().pinId(),
                                query,
                                groupByNode(
                                        environment.nodeId(),
                                        answer.result().tiles(),
                                        context.services().view()),
                                context.options().clientId()),
                        context.deadlineNanos(),
                        context.isAbandoned(),
                        true,
                        response::complete);
        return response.thenApply(received -> {
            if (received instanceof Response.TagTotals totals) {
                return totals;
            }
            ReadFailure failure = received.findFailure();
            throw failure == null ? new RefusalException() : failure.toException();
        });
    }

    private static <T> CompletableFuture<T> runAttempt(
            CheckedJob check,
            ReadContext context,
            Function<PinnedTotals, CompletableFuture<T>> reader,
            int failureCount) {
        return check.runPinned(context)
                .thenCompose(answer -> reader.apply(new PinnedTotals(context, answer))
                        .whenCompleteAsync(
                                (_, _) -> answer.read().releasePin(context),
                                context.services().environment().loop()))
                .exceptionallyCompose(failure ->
                        failure instanceof CompletionException && failure.getCause() instanceof RefusalException
                                ? context.awaitBackoff(failureCount)
                                        .thenCompose(_ -> runAttempt(check, context, reader, failureCount + 1))
                                : CompletableFuture.failedFuture(failure));
    }

    /** The root comes first. The others are ordered by zone, so that few subtrees need a link between two zones. */
    private static List<Request.Share> groupByNode(String rootNodeId, List<Tile> tiles, ClusterView view) {
        Map<String, List<PinnedVersion>> versionsByNodeId = new LinkedHashMap<>();
        versionsByNodeId.put(rootNodeId, new ArrayList<>());
        for (Tile tile : tiles) {
            versionsByNodeId
                    .computeIfAbsent(tile.nodeId(), _ -> new ArrayList<>())
                    .add(tile.toPinnedVersion());
        }
        return versionsByNodeId.entrySet().stream()
                .map(entry -> new Request.Share(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparing(share -> {
                    NodeInfo node = view.findNode(share.nodeId());
                    return node == null || share.nodeId().equals(rootNodeId) ? "" : node.zone();
                }))
                .toList();
    }
}
