package io.orthant.server.coordinator.read.export;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Collects one page of an audience. Counting first lets it skip every range without users. */
public final class UserPage {
    /** Builds the response for one ID type. */
    public interface ResponseFactory<T> {
        T createResponse(PageIds ids, CheckedJob.Answer answer);
    }

    /** Ends a page early, at about 340,000 UUIDs. The largest page of integers takes less. */
    private static final int MAX_PAGE_BYTES = 16 << 20;

    private final ReadContext context;
    private final PinnedAudience.Cursor cursor;
    private final List<IdSet> blocks = new ArrayList<>();

    /** One more ID than the page holds, to tell where the next page starts. */
    private int missingCount;

    private int byteCount;
    private int limit;

    private UserPage(ReadContext context, PinnedAudience audience, int limit) {
        this.context = context;
        cursor = audience.openCursor(Request.Content.IDS);
        this.limit = limit;
        missingCount = limit + 1;
    }

    public static <T> CompletableFuture<T> readPage(
            ReadContext context, CheckedJob count, int limit, IntConsumer sizeListener, ResponseFactory<T> factory) {
        return count.runPinned(context).thenCompose(answer -> {
            PinnedAudience audience =
                    new PinnedAudience(count.job().getExpressions().getFirst(), answer.read(), context, false);
            return CompletableFuture.completedFuture(
                            (int) Math.min(limit, answer.result().values()[0]))
                    .thenAccept(sizeListener::accept)
                    .thenCompose(_ -> new UserPage(context, audience, limit).readBlocks())
                    .whenComplete((_, _) -> audience.close(context))
                    .thenApplyAsync(
                            page -> factory.createResponse(PageIds.cutPage(page.blocks, page.limit), answer),
                            context.getBulkExecutor());
        });
    }

    private CompletableFuture<UserPage> readBlocks() {
        return cursor.readBlock(missingCount, context).thenCompose(block -> {
            if (block != null) {
                IdSet ids = IdSet.fromBytes(block.ids());
                blocks.add(ids);
                byteCount += ids.getByteCount();
                missingCount -= (int) ids.getCardinality();
            }
            if (byteCount > MAX_PAGE_BYTES && missingCount > 0) {
                limit -= missingCount;
                missingCount = 0;
            }
            return block == null || missingCount <= 0 ? CompletableFuture.completedFuture(this) : readBlocks();
        });
    }
}
