package io.orthant.server.coordinator.read.breakdown;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.TagsResponse;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.coordinator.read.service.TagCountService;
import io.orthant.server.coordinator.read.service.TagTotalsBuilder;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.runtime.Environment;
import io.orthant.server.trace.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts users per tag, for a breakdown or a tag listing. A round of the read protocol pins one fresh version per range;
 * then the evaluators sum their tag counts along a tree. If a node fails in between, both steps are repeated.
 *
 * @param baseQuery counts the base of a breakdown, on the same pinned versions as {@code query}
 */
public record TagReport(
        CheckedJob check,
        Request.TagQuery query,
        Request.@Nullable TagQuery baseQuery,
        TagSelection selection,
        ReadScope scope) {
    /** Bounds the largest message, at about 30 bytes per tag. */
    private static final int MAX_BREAKDOWN_TAG_COUNT = 1_000_000;

    private static final int MAX_LISTING_LIMIT = 100_000;

    private record Totals(
            Response.TagTotals totals, Response.@Nullable TagTotals baseTotals, CheckedJob.Answer answer) {}

    public static TagReport ofBreakdown(String expression, TagSelection selection, ReadOptions options) {
        Integer top = selection.top();
        if (top != null) {
            ReadOptions.checkBounds("top", top, 1, Integer.MAX_VALUE);
        }
        List<String> tags = selection.tags() == null
                ? null
                : selection.tags().stream().distinct().sorted(TagNames.ORDER).toList();
        boolean sortsByIndex = selection.sort() == TagSelection.Sort.INDEX;
        String base = selection.base() == null && sortsByIndex ? "ALL" : selection.base();
        // Listed tags are checked like operands, so that a typo does not read as a count of zero.
        List<String> checked = Stream.concat(
                        base == null ? Stream.of(expression) : Stream.of(expression, base),
                        tags == null ? Stream.empty() : tags.stream().map(TagNames::quote))
                .toList();
        if (tags != null && !options.scope().readsAllTags()) {
            tags.forEach(tag -> options.scope().checkExpression(TagNames.quote(tag)));
        }
        int limit = tags == null ? MAX_BREAKDOWN_TAG_COUNT + 1 : tags.size();
        String prefix = Objects.requireNonNullElse(selection.prefix(), "");
        List<String> prefixes = options.scope().narrowPrefix(prefix);
        // Pruning would select among withheld counts by their size.
        boolean needsAllCounts = tags != null || sortsByIndex || options.scope().minAudienceSize() > 0;

        return new TagReport(
                CheckedJob.parse(new Computation.CheckTags(checked, tags == null ? prefix : null)),
                new Request.TagQuery(
                        expression,
                        prefixes,
                        null,
                        limit,
                        tags,
                        top == null || needsAllCounts ? 0 : TopTagPruning.chooseDivisor(top)),
                base == null ? null : new Request.TagQuery(base, prefixes, null, limit, tags, 0),
                selection,
                options.scope());
    }

    public static TagReport ofListing(String prefix, @Nullable String fromTag, int limit, ReadOptions options) {
        ReadOptions.checkBounds("limit", limit, 1, MAX_LISTING_LIMIT);
        return new TagReport(
                CheckedJob.parse(new Computation.CheckTags(List.of(), prefix)),
                new Request.TagQuery("ALL", options.scope().narrowPrefix(prefix), fromTag, limit + 1, null, 0),
                null,
                TagSelection.ALL,
                options.scope());
    }

    public boolean isWide() {
        return query.limit() > TagCountService.MAX_NARROW_TAG_COUNT;
    }

    public CompletableFuture<BreakdownResponse> readBreakdown(ReadContext context, @Nullable Integer top) {
        return readTotals(context, 0).thenApplyAsync(this::createBreakdown, context.getBulkExecutor());
    }

    private BreakdownResponse createBreakdown(Totals result) {
        TagRanking.Counts audience = decodeCounts(result.totals());
        TagRanking.Counts base = result.baseTotals() == null ? null : decodeCounts(result.baseTotals());
        return new BreakdownResponse(
                scope.discloseCount(audience.total()),
                TagRanking.rankTags(selection, audience, base, scope),
                result.answer().findUnverifiedTags(),
                result.answer().findUnknownTags(),
                result.answer().findMissingDays(),
                null,
                base == null ? null : scope.discloseCount(base.total()),
                scope.findMinAudienceSize());
    }

    private TagRanking.Counts decodeCounts(Response.TagTotals totals) {
        if (totals.counts().length > MAX_BREAKDOWN_TAG_COUNT) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a breakdown covers at most " + MAX_BREAKDOWN_TAG_COUNT + " tags; use a longer prefix");
        }
        List<String> names = TagTotalsBuilder.decodeNames(totals);
        // An empty interval has no range that could report the listed tags.
        return new TagRanking.Counts(
                totals.audienceCount(),
                query.tags() != null && names.isEmpty()
                        ? query.tags().stream()
                                .map(tag -> new TagCount(tag, scope.discloseCount(0), null, null))
                                .toList()
                        : IntStream.range(0, names.size())
                                .mapToObj(index -> new TagCount(
                                        names.get(index), scope.discloseCount(totals.counts()[index]), null, null))
                                .toList());
    }

    public CompletableFuture<TagsResponse> readListing(ReadContext context) {
        return readTotals(context, 0)
                .thenApplyAsync(
                        result -> {
                            List<TagCount> tags = decodeCounts(result.totals()).tags();
                            return tags.size() < query.limit()
                                    ? new TagsResponse(tags, null, scope.findMinAudienceSize())
                                    : new TagsResponse(
                                            tags.subList(0, tags.size() - 1),
                                            tags.getLast().tag(),
                                            scope.findMinAudienceSize());
                        },
                        context.getBulkExecutor());
    }

    private CompletableFuture<Totals> readTotals(ReadContext context, int failureCount) {
        return check.runPinned(context).thenCompose(answer -> {
            long pinId = answer.read().pinId();
            List<Tile> tiles = answer.result().tiles();
            return sumAllCounts(context, pinId, tiles, answer).thenCompose(totals -> {
                context.releasePin(pinId, tiles);
                return totals != null
                        ? CompletableFuture.completedFuture(totals)
                        : context.awaitBackoff(failureCount).thenCompose(_ -> readTotals(context, failureCount + 1));
            });
        });
    }

    /** Completes with null after a refusal. */
    private CompletableFuture<@Nullable Totals> sumAllCounts(
            ReadContext context, long pinId, List<Tile> tiles, CheckedJob.Answer answer) {
        return sumCounts(context, pinId, tiles, query).thenCompose(received -> {
            if (!(received instanceof Response.TagTotals totals)) {
                return CompletableFuture.<@Nullable Totals>completedFuture(null);
            }
            return baseQuery == null
                    ? CompletableFuture.<@Nullable Totals>completedFuture(new Totals(totals, null, answer))
                    : sumCounts(context, pinId, tiles, baseQuery)
                            .<@Nullable Totals>thenApply(base -> base instanceof Response.TagTotals baseTotals
                                    ? new Totals(totals, baseTotals, answer)
                                    : null);
        });
    }

    /** Completes on the event loop, with exact totals or a refusal. */
    private static CompletableFuture<Response> sumCounts(
            ReadContext context, long pinId, List<Tile> tiles, Request.TagQuery pass) {
        Environment environment = context.services().environment();
        CompletableFuture<Response> response = new CompletableFuture<>();
        context.options().trace().beginWait(Stage.EVALUATION, null);
        context.services()
                .rpc()
                .sendUnhedgedRequest(
                        environment.nodeId(),
                        new Request.CountTags(
                                pinId,
                                pass,
                                groupByNode(
                                        environment.nodeId(),
                                        tiles,
                                        context.services().view()),
                                context.options().clientId()),
                        context.deadlineNanos(),
                        context.isAbandoned(),
                        true,
                        response::complete);
        return response.thenCompose(received -> {
            if (!(received instanceof Response.TagTotals totals) || !TopTagPruning.needsSecondPass(pass, totals)) {
                return CompletableFuture.completedFuture(received);
            }
            return CompletableFuture.supplyAsync(
                            () -> TopTagPruning.createSecondPass(pass, totals), context.getBulkExecutor())
                    .thenComposeAsync(secondPass -> sumCounts(context, pinId, tiles, secondPass), environment.loop());
        });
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
