package io.orthant.server.http.endpoint;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Asks the ranges about one slice of a list of users after another, since a question and its answer are each copied several times. */
final class UnknownUserSearch {
    static final int SLICE_BYTES = 4 << 20;

    private final IdSet.Cursor remainingIds;
    private final Duration timeout;
    private final BiFunction<UpdateBatch, Duration, CompletableFuture<List<UpdateBatch>>> finder;
    private final long startNanos = System.nanoTime();
    private final List<UpdateBatch> unknownUsers = new ArrayList<>();

    private UnknownUserSearch(
            IdSet userIds,
            Duration timeout,
            BiFunction<UpdateBatch, Duration, CompletableFuture<List<UpdateBatch>>> finder) {
        remainingIds = userIds.openCursor();
        this.timeout = timeout;
        this.finder = finder;
    }

    /** @param finder returns the unknown users among the additions of a batch, within a timeout */
    static CompletableFuture<List<String>> findUsers(
            IdSet userIds,
            Duration timeout,
            BiFunction<UpdateBatch, Duration, CompletableFuture<List<UpdateBatch>>> finder) {
        return new UnknownUserSearch(userIds, timeout, finder).searchSlices(timeout);
    }

    private CompletableFuture<List<String>> searchSlices(Duration remainingTime) {
        UpdateBatch slice = new UpdateBatch.Builder()
                .append(
                        UpdateBatch.Kind.ADD_KNOWN_USERS,
                        UpdateBatch.NO_TAG,
                        IdSets.collectSlice(remainingIds, SLICE_BYTES))
                .build();
        CompletableFuture<?> search = finder.apply(slice, remainingTime).thenAccept(unknownUsers::addAll);
        // Asynchronous, because copying the next slice must stay off the node's event loop.
        return remainingIds.copy().next()
                ? search.thenComposeAsync(_ -> searchSlices(getRemainingTime()))
                : search.thenApply(_ -> new PairList<>(unknownUsers, (_, _, userId) -> userId));
    }

    private Duration getRemainingTime() {
        Duration remainingTime = timeout.minusNanos(System.nanoTime() - startNanos);
        if (!remainingTime.isPositive()) {
            throw new OrthantException(
                    ErrorCode.TIMEOUT,
                    "the search for unknown users did not finish within timeout_ms=" + timeout.toMillis());
        }
        return remainingTime;
    }
}
