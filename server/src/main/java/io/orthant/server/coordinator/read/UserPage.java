package io.orthant.server.coordinator.read;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.api.UsersResponse;
import io.orthant.server.coordinator.read.quorum.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Collects one page of an audience. Counting first lets it skip every range without users. */
final class UserPage {
    private final ReadContext context;
    private final PinnedAudience.Cursor cursor;
    private final List<IdSet> blocks = new ArrayList<>();

    /** One more ID than the page holds, to tell where the next page starts. */
    private int missingCount;

    private UserPage(ReadContext context, PinnedAudience audience, int limit) {
        this.context = context;
        cursor = audience.openCursor(false);
        missingCount = limit + 1;
    }

    static CompletableFuture<UsersResponse> readPage(
            ReadContext context, CheckedJob count, int limit, IntConsumer sizeListener) {
        return count.run(context, count.isCheap() ? Query.Mode.ITEMIZED : Query.Mode.BULK, true)
                .thenCompose(answer -> {
                    PinnedAudience audience =
                            new PinnedAudience(count.job().arguments().getFirst(), answer.read(), context, false);
                    return CompletableFuture.completedFuture(
                                    (int) Math.min(limit, answer.result().values()[0]))
                            .thenAccept(sizeListener::accept)
                            .thenCompose(_ -> new UserPage(context, audience, limit).readBlocks())
                            .whenComplete((_, _) -> audience.close(context))
                            .thenApplyAsync(blocks -> createResponse(blocks, limit, answer), context.getBulkExecutor());
                });
    }

    private CompletableFuture<List<IdSet>> readBlocks() {
        return cursor.readBlock(missingCount, context).thenCompose(block -> {
            if (block != null) {
                IdSet ids = IdSet.fromBytes(block.ids());
                blocks.add(ids);
                missingCount -= (int) ids.getCardinality();
            }
            return block == null || missingCount == 0 ? CompletableFuture.completedFuture(blocks) : readBlocks();
        });
    }

    private static UsersResponse createResponse(List<IdSet> blocks, int limit, CheckedJob.Answer answer) {
        long[] ids = blocks.stream()
                .flatMapToLong(block -> Arrays.stream(block.toArray()))
                .toArray();
        return ids.length > limit
                ? new UsersResponse(Arrays.copyOf(ids, limit), ids[limit], answer.findUnverifiedTags())
                : new UsersResponse(ids, null, answer.findUnverifiedTags());
    }
}
