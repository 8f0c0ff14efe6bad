package io.orthant.server.coordinator.read.breakdown;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.memory.MemoryUnavailableException;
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
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.service.TagCountService;
import io.orthant.server.coordinator.read.service.TagTotalsBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts users per tag, for a breakdown or a tag listing. A round of the read protocol pins one fresh version per range;
 * then the evaluators sum their tag counts along a tree. They do so in pages, so that neither a message nor a node
 * holds all names at once.
 *
 * @param base the expression that a breakdown compares its audience with, on the same pinned versions
 */
public record TagReport(
        CheckedJob check, Request.TagQuery query, @Nullable String base, TagSelection selection, ReadScope scope) {
    private static final int MAX_BREAKDOWN_TAG_COUNT = 1_000_000;

    private static final int MAX_LISTING_LIMIT = 100_000;

    /** The Java heap of a row, apart from the characters of its name. */
    private static final long ROW_BYTES = 112;

    private record Page(Request.TagQuery query, Response.TagTotals totals) {}

    /**
     * A breakdown of the first {@code tagCount} tags.
     *
     * @param nextTag null after the last page
     */
    private record Ranking(
            long audienceCount,
            long baseCount,
            List<TagCount> rows,
            int tagCount,
            @Nullable String nextTag) {
        static final Ranking EMPTY = new Ranking(0, 0, List.of(), 0, null);
    }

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
                base,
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

    /** Fails with a {@link MemoryUnavailableException} if the rows of the result take more heap than {@code maxResultBytes}. */
    public CompletableFuture<BreakdownResponse> readBreakdown(ReadContext context, long maxResultBytes) {
        return PinnedTotals.readPinned(
                check,
                context,
                pinned -> readFirstExactPage(pinned)
                        .thenCompose(first -> rankPages(pinned, first, Ranking.EMPTY, maxResultBytes))
                        .thenApply(ranking -> new BreakdownResponse(
                                scope.discloseCount(ranking.audienceCount),
                                ranking.rows,
                                pinned.answer().findUnverifiedTags(),
                                pinned.answer().findUnknownTags(),
                                pinned.answer().findMissingDays(),
                                null,
                                base == null ? null : scope.discloseCount(ranking.baseCount),
                                scope.findMinAudienceSize())));
    }

    public CompletableFuture<TagsResponse> readListing(ReadContext context) {
        return PinnedTotals.readPinned(check, context, pinned -> listPages(pinned, query.fromTag(), new ArrayList<>()));
    }

    private CompletableFuture<Page> readFirstExactPage(PinnedTotals pinned) {
        Request.TagQuery first = query.tags() == null ? query.withPage(null, pinned.getPageSize() + 1) : query;
        return readPage(pinned, first).thenCompose(page -> {
            // The second pass also selects the tags that the base is counted in.
            if (first.pruningDivisor() == 0 || (base == null && !TopTagPruning.needsSecondPass(first, page.totals))) {
                return CompletableFuture.completedFuture(page);
            }
            return CompletableFuture.supplyAsync(
                            () -> TopTagPruning.createSecondPass(first, page.totals),
                            pinned.context().getBulkExecutor())
                    .thenComposeAsync(second -> readPage(pinned, second), getLoop(pinned));
        });
    }

    /** Adds {@code page} and all later ones to {@code earlier}. */
    private CompletableFuture<Ranking> rankPages(PinnedTotals pinned, Page page, Ranking earlier, long maxResultBytes) {
        CompletableFuture<Page> basePage = base == null
                ? CompletableFuture.completedFuture(page)
                : readPage(pinned, page.query.withExpression(base));
        return basePage.thenApplyAsync(
                        received -> rankPage(page, received, pinned.getPageSize(), earlier, maxResultBytes),
                        pinned.context().getBulkExecutor())
                .thenComposeAsync(
                        ranking -> ranking.nextTag == null
                                ? CompletableFuture.completedFuture(ranking)
                                : readPage(pinned, page.query.withPage(ranking.nextTag, page.query.limit()))
                                        .thenCompose(next -> rankPages(pinned, next, ranking, maxResultBytes)),
                        getLoop(pinned));
    }

    private Ranking rankPage(Page page, Page basePage, int pageSize, Ranking earlier, long maxResultBytes) {
        List<TagCount> tags = decodeCounts(page);
        boolean hasNextPage = page.query.tags() == null && tags.size() > pageSize;
        int tagCount = earlier.tagCount + (hasNextPage ? pageSize : tags.size());
        if (tagCount > MAX_BREAKDOWN_TAG_COUNT) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a breakdown covers at most " + MAX_BREAKDOWN_TAG_COUNT + " tags; use a longer prefix");
        }
        List<TagCount> rows = TagRanking.rankTags(
                selection,
                earlier.rows,
                new TagRanking.Counts(page.totals.audienceCount(), hasNextPage ? tags.subList(0, pageSize) : tags),
                base == null ? null : new TagRanking.Counts(basePage.totals.audienceCount(), decodeCounts(basePage)),
                scope);
        long resultBytes =
                rows.stream().mapToLong(row -> ROW_BYTES + row.tag().length()).sum();
        if (resultBytes > maxResultBytes) {
            throw new MemoryUnavailableException(resultBytes);
        }
        return new Ranking(
                page.totals.audienceCount(),
                basePage.totals.audienceCount(),
                rows,
                tagCount,
                hasNextPage ? tags.get(pageSize).tag() : null);
    }

    /** Appends to {@code rows} until they have the tag that follows the listing, or the last one. */
    private CompletableFuture<TagsResponse> listPages(
            PinnedTotals pinned, @Nullable String fromTag, List<TagCount> rows) {
        int limit = Math.min(query.limit() - rows.size(), pinned.getPageSize() + 1);
        return readPage(pinned, query.withPage(fromTag, limit))
                .thenApplyAsync(this::decodeCounts, pinned.context().getBulkExecutor())
                .thenComposeAsync(
                        tags -> {
                            rows.addAll(tags);
                            String nextTag = tags.size() < limit
                                    ? null
                                    : rows.removeLast().tag();
                            return nextTag == null || rows.size() == query.limit() - 1
                                    ? CompletableFuture.completedFuture(
                                            new TagsResponse(rows, nextTag, scope.findMinAudienceSize()))
                                    : listPages(pinned, nextTag, rows);
                        },
                        getLoop(pinned));
    }

    private List<TagCount> decodeCounts(Page page) {
        List<String> names = TagTotalsBuilder.decodeNames(page.totals);
        // An empty interval has no range that could report the listed tags.
        return query.tags() != null && names.isEmpty()
                ? query.tags().stream()
                        .map(tag -> new TagCount(tag, scope.discloseCount(0), null, null))
                        .toList()
                : IntStream.range(0, names.size())
                        .mapToObj(index -> new TagCount(
                                names.get(index),
                                scope.discloseCount(page.totals.counts()[index]),
                                null,
                                null))
                        .toList();
    }

    private static CompletableFuture<Page> readPage(PinnedTotals pinned, Request.TagQuery pageQuery) {
        return pinned.sumCounts(pageQuery).thenApply(totals -> new Page(pageQuery, totals));
    }

    private static Executor getLoop(PinnedTotals pinned) {
        return pinned.context().services().environment().loop();
    }
}
