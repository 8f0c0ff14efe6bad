package io.orthant.server.coordinator.tags;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.client.OrthantException;
import io.orthant.client.api.CountResponse;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.ReadOptions;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.WriteOptions;
import io.orthant.server.replica.LocalReplicas;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The entry point of the operations on whole tags, each of which takes effect in all ranges or in none. Any thread may call
 * it, except {@link #start()}. Futures complete once every range has switched, and fail with {@link OrthantException}. Tag
 * names must be normalized.
 */
public final class TagCoordinator {
    private final Environment environment;
    private final QueryCoordinator queries;
    private final WriteCoordinator writes;
    private final TagRecovery recovery;

    public TagCoordinator(
            Environment environment, LocalReplicas replicas, QueryCoordinator queries, WriteCoordinator writes) {
        this.environment = environment;
        this.queries = queries;
        this.writes = writes;
        recovery = new TagRecovery(environment.loop(), replicas, new TagFinisher(writes));
    }

    /** Only the event loop may call it. */
    public void start() {
        recovery.start();
    }

    /**
     * Replaces the members of {@code tag} with the result of {@code expression} and returns their number. Throws {@code
     * ExpressionException} for a malformed expression.
     */
    public CompletableFuture<CountResponse> saveTag(
            String tag, String expression, boolean allowsUnknownTags, WriteOptions options) {
        TagTransaction transaction = createTransaction(TagOperation.Save.parse(tag, expression), options);
        List<String> unknownTags = new ArrayList<>();
        // The trial runs under the locks, so no drop of a source can come between it and the staging.
        return transaction
                .stageOperation(
                        remaining -> queries.checkSave(expression, createReadOptions(allowsUnknownTags, remaining))
                                .thenAccept(unknownTags::addAll))
                .thenCompose(stagedCount -> transaction
                        .commitOperation()
                        .thenCompose(isOwnCommit -> isOwnCommit
                                ? CompletableFuture.completedFuture(stagedCount)
                                : countSavedTag(tag, transaction.getRemainingTimeout())))
                .thenApply(count -> new CountResponse(count, null, unknownTags.isEmpty() ? null : unknownTags));
    }

    public CompletableFuture<Void> dropTags(TagSet targets, WriteOptions options) {
        TagTransaction transaction = createTransaction(new TagOperation.Drop(targets), options);
        return transaction
                .stageOperation()
                .thenCompose(_ -> transaction.commitOperation())
                .thenAccept(_ -> {});
    }

    /** Starts a replace. The caller must commit or abort it, because {@code targets} stay locked until then. */
    public CompletableFuture<TagReplacement> beginReplacement(TagSet targets, WriteOptions options) {
        TagTransaction transaction = createTransaction(new TagOperation.Replace(targets), options);
        return transaction.stageOperation().thenApply(_ -> new TagReplacement(transaction, targets));
    }

    /** Counts for a repeated request, whose first attempt has committed. */
    private CompletableFuture<Long> countSavedTag(String tag, WriteOptions options) {
        return queries.count(TagNames.quote(tag), createReadOptions(true, options))
                .thenApply(CountResponse::count)
                .exceptionallyCompose(TagFailure.COMMITTED::translateFailure);
    }

    private TagTransaction createTransaction(TagOperation operation, WriteOptions options) {
        return new TagTransaction(environment, writes, operation, options);
    }

    private static ReadOptions createReadOptions(boolean allowsUnknownTags, WriteOptions options) {
        return new ReadOptions(
                IdInterval.ALL, allowsUnknownTags, options.timeout().toMillis());
    }
}
