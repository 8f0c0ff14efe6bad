package io.orthant.server.coordinator.streams;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.write.WithOverflows;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.replica.streams.SegmentJoiner;
import io.orthant.server.replica.streams.StreamTable.Page;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the changes of streams through the logs, and reads streams like a query, in pages of bounded size. Any thread may call it. */
public record StreamCoordinator(ClusterView view, WriteCoordinator writes, QueryCoordinator queries) {
    /** The replies of all ranges to one page take this part of the heap, up to {@link #MAX_PAGE_BYTES}. */
    private static final int PAGE_HEAP_DIVISOR = 64;

    private static final long MAX_PAGE_BYTES = 8 << 20;

    /** A read that cannot be continued returns at most the size of this many pages, after joining. */
    private static final int MAX_RESULT_PAGE_COUNT = 4;

    /** Returns {@code batch} in the form that makes a range refuse it for an unknown user. Release 0.4.0 can only skip that user. */
    public UpdateBatch requireKnownUsers(UpdateBatch batch) {
        return hasSecondFeatureVersion() ? batch.withKnownUsersRequired() : batch.restrictToKnownUsers();
    }

    /** Like {@link WriteCoordinator#changeStreams}. The reads among {@code changes} follow the others. */
    public CompletableFuture<WithOverflows<List<StreamSegment>>> changeStreams(
            List<StreamChange> changes, @Nullable UpdateBatch batch, WriteOptions options, long clientId) {
        List<String> prefixes = changes.stream()
                .filter(change -> change.op() == StreamChange.Op.READ)
                .map(StreamChange::stream)
                .toList();
        if (prefixes.isEmpty() || !hasSecondFeatureVersion()) {
            return writes.changeStreams(changes, batch, options);
        }
        List<StreamChange> others = changes.stream()
                .filter(change -> change.op() != StreamChange.Op.READ)
                .toList();
        CompletableFuture<List<StreamSegment>> written = others.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : writes.changeStreams(others, null, options).thenApply(WithOverflows::result);
        return written.thenCompose(advanced -> queries.readLargeResult(
                toReadOptions(options, clientId),
                context -> readAllPages(context, prefixes, "", new SegmentJoiner())
                        .thenApplyAsync(
                                joiner -> new WithOverflows<>(
                                        Stream.concat(advanced.stream(), joiner.listSegments().stream())
                                                .sorted(Comparator.comparing(StreamSegment::stream)
                                                        .thenComparingLong(StreamSegment::fromId))
                                                .toList(),
                                        List.of()),
                                context.getBulkExecutor())));
    }

    /** Returns one page of the streams from {@code fromStream} on that start with one of {@code prefixes}. */
    public CompletableFuture<Page> readPage(
            List<String> prefixes, String fromStream, WriteOptions options, long clientId) {
        if (!hasSecondFeatureVersion()) {
            return writes.changeStreams(
                            prefixes.stream().map(StreamChange::ofRead).toList(), null, options)
                    .thenApply(reply -> new Page(
                            reply.result().stream()
                                    .filter(segment -> segment.stream().compareTo(fromStream) >= 0)
                                    .toList(),
                            null));
        }
        SegmentJoiner joiner = new SegmentJoiner();
        return queries.readLargeResult(
                toReadOptions(options, clientId),
                context -> addPage(context, prefixes, fromStream, joiner)
                        .thenApply(nextStream -> new Page(joiner.listSegments(), nextStream.orElse(null))));
    }

    private CompletableFuture<SegmentJoiner> readAllPages(
            ReadContext context, List<String> prefixes, String fromStream, SegmentJoiner joiner) {
        long limitBytes = MAX_RESULT_PAGE_COUNT * getPageBytes(context);
        return addPage(context, prefixes, fromStream, joiner)
                .thenComposeAsync(
                        nextStream -> {
                            if (nextStream.isEmpty()) {
                                return CompletableFuture.completedFuture(joiner);
                            }
                            if (joiner.getByteCount() > limitBytes) {
                                throw new OrthantException(
                                        ErrorCode.LIMIT_EXCEEDED,
                                        "the positions of these streams exceed " + limitBytes
                                                + " bytes, the limit for this heap; read them in pages with from_stream");
                            }
                            return readAllPages(context, prefixes, nextStream.get(), joiner);
                        },
                        context.services().environment().loop());
    }

    /** Completes on a worker with the first stream of the next page. */
    private CompletableFuture<Optional<String>> addPage(
            ReadContext context, List<String> prefixes, String fromStream, SegmentJoiner joiner) {
        long bytesPerRange = Math.ceilDiv(
                getPageBytes(context),
                Math.max(1, view.getRoutes(IdInterval.ALL).size()));
        Job job = new Job(new Computation.ReadStreams(prefixes, fromStream, bytesPerRange));
        return context.runJob(job, IdInterval.ALL, Query.Mode.ITEMIZED)
                .thenApplyAsync(result -> joinPages(result, joiner), context.getBulkExecutor());
    }

    /** Joins the pages of the ranges, up to the first stream that one of them has omitted, and returns that stream. */
    private static Optional<String> joinPages(JobResult result, SegmentJoiner joiner) {
        List<Page> pages = result.tiles().stream()
                .map(tile -> Page.decode(tile.evaluation().tagNames()))
                .toList();
        Optional<String> nextStream =
                pages.stream().map(Page::nextStream).filter(Objects::nonNull).min(Comparator.naturalOrder());
        pages.stream()
                .flatMap(page -> page.segments().stream())
                .filter(segment -> nextStream.isEmpty() || segment.stream().compareTo(nextStream.get()) < 0)
                .forEachOrdered(joiner::addSegment);
        return nextStream;
    }

    private static long getPageBytes(ReadContext context) {
        return Math.min(context.services().environment().heapBytes() / PAGE_HEAP_DIVISOR, MAX_PAGE_BYTES);
    }

    private static ReadOptions toReadOptions(WriteOptions options, long clientId) {
        return new ReadOptions(IdInterval.ALL, true, options.timeout().toMillis()).withClientId(clientId);
    }

    private boolean hasSecondFeatureVersion() {
        return view.getFeatureVersion() >= Release.SECOND_FEATURE_VERSION;
    }
}
