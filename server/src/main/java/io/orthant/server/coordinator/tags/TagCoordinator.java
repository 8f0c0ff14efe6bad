package io.orthant.server.coordinator.tags;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.DropResponse;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.runtime.Environment;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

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
    private final TagReconciler reconciler;

    public TagCoordinator(
            Environment environment, LocalReplicas replicas, QueryCoordinator queries, WriteCoordinator writes) {
        this.environment = environment;
        this.queries = queries;
        this.writes = writes;
        recovery = new TagRecovery(environment.loop(), replicas, new TagFinisher(writes));
        reconciler = new TagReconciler(environment.loop(), replicas, writes);
    }

    /** Only the event loop may call it. */
    public void start() {
        recovery.start();
        reconciler.start();
    }

    /**
     * Replaces the members of {@code tag} with the result of {@code expression} and returns their number. Throws {@code
     * ExpressionException} for a malformed expression.
     */
    public CompletableFuture<CountResponse> saveTag(
            String tag, String expression, boolean allowsUnknownTags, WriteOptions options) {
        return saveTag(tag, expression, allowsUnknownTags, false, ReadScope.UNLIMITED, options);
    }

    /** Like {@link #saveTag}, but fails with {@code conflict} if {@code tag} exists. */
    public CompletableFuture<CountResponse> saveNewTag(
            String tag, String expression, boolean allowsUnknownTags, WriteOptions options) {
        return saveTag(tag, expression, allowsUnknownTags, true, ReadScope.UNLIMITED, options);
    }

    private CompletableFuture<Void> requireAbsentTag(String tag, TagTransaction transaction) {
        AtomicInteger existingCount = new AtomicInteger();
        return collectExistingTags(TagSet.ofName(tag), transaction, existingCount)
                .thenRun(() -> {
                    if (existingCount.get() > 0) {
                        throw new OrthantException(
                                ErrorCode.CONFLICT,
                                "tag " + TagNames.describe(tag) + " exists, and if_absent is true; no tag was changed");
                    }
                });
    }

    /** {@code scope} limits what the response and the errors reveal. */
    public CompletableFuture<CountResponse> saveTag(
            String tag,
            String expression,
            boolean allowsUnknownTags,
            boolean mustBeAbsent,
            ReadScope scope,
            WriteOptions options) {
        boolean hasOneFieldRanges = queries.getFeatureVersion() >= Release.SECOND_FEATURE_VERSION;
        TagTransaction transaction =
                createTransaction(TagOperation.Save.parse(tag, expression, hasOneFieldRanges), options);
        AtomicReference<CheckedJob.Answer> trial = new AtomicReference<>();
        // The trial runs under the locks, so no drop of a source can come between it and the staging.
        return transaction
                .stageOperation(
                        remaining -> queries.checkSave(
                                        expression,
                                        createReadOptions(allowsUnknownTags, remaining)
                                                .withScope(scope))
                                .thenAccept(trial::set),
                        // Updates take no lock. After the staging, the check sees each add that the staged copy lacks.
                        () -> mustBeAbsent ? requireAbsentTag(tag, transaction) : CompletableFuture.allOf())
                .thenCompose(stagedCount -> transaction
                        .commitOperation()
                        .thenCompose(isOwnCommit -> isOwnCommit
                                ? CompletableFuture.completedFuture(stagedCount)
                                : countSavedTag(tag, transaction.getRemainingTimeout())))
                .thenCompose(count -> !transaction.isAdmitted()
                        // An earlier attempt has committed, so this one has run no trial.
                        ? queries.checkTags(
                                        List.of(expression), createReadOptions(true, transaction.getRemainingTimeout()))
                                .thenAccept(trial::set)
                                .exceptionallyCompose(TagFailure.COMMITTED::translateFailure)
                                .thenApply(_ -> count)
                        : CompletableFuture.completedFuture(count))
                .thenApply(count -> {
                    CheckedJob.Answer answer = Objects.requireNonNull(trial.get());
                    return new CountResponse(
                            scope.discloseCount(count),
                            null,
                            allowsUnknownTags ? answer.findUnknownTags() : null,
                            answer.findMissingDays(),
                            null,
                            scope.findMinAudienceSize());
                });
    }

    /** Returns the number of dropped tags, or {@link DropResponse#UNKNOWN_COUNT} if another attempt has committed. */
    public CompletableFuture<Integer> dropTags(TagSet targets, WriteOptions options) {
        TagTransaction transaction = createTransaction(new TagOperation.Drop(targets), options);
        AtomicInteger existingCount = new AtomicInteger();
        return transaction
                .stageOperationBeside(() -> collectExistingTags(targets, transaction, existingCount))
                .thenCompose(_ -> transaction.commitOperation())
                .thenApply(isOwnCommit -> isOwnCommit ? existingCount.get() : DropResponse.UNKNOWN_COUNT);
    }

    /**
     * Drops all of {@code targets} if no range has added to or replaced any of them in the last {@code maxIdleSeconds}, and
     * otherwise none. Each range checks that in the entry that stages the drop, so every add is either seen or survives.
     *
     * @param confirmation runs right before the commit, and prevents it by returning false
     * @return whether this call has committed the drop
     */
    public CompletableFuture<Boolean> dropIdleTags(
            TagSet targets,
            long maxIdleSeconds,
            Supplier<CompletableFuture<Boolean>> confirmation,
            WriteOptions options) {
        TagTransaction transaction = createTransaction(new TagOperation.DropIdle(targets, maxIdleSeconds), options);
        return transaction
                .stageOperation()
                // A negative reply counts no tags: a range has not staged the drop, so the commit fails.
                .thenCompose(
                        activeCount -> activeCount <= 0 ? confirmation.get() : CompletableFuture.completedFuture(false))
                .thenCompose(
                        commits -> commits ? transaction.commitOperation() : CompletableFuture.completedFuture(false))
                .whenComplete((_, _) -> transaction.abortOperation());
    }

    /** Applies the encoded {@code CatalogUpdate} that {@code planner} returns. It runs under the lock of the definitions. */
    public CompletableFuture<Void> changeDefinitions(
            WriteOptions options, Function<WriteOptions, CompletableFuture<String>> planner) {
        TagTransaction transaction = createTransaction(TagOperation.Define.UNPLANNED, options);
        return transaction
                .stagePlannedOperation(remaining -> planner.apply(remaining).thenApply(TagOperation.Define::new))
                .thenCompose(_ -> transaction.commitOperation())
                .thenAccept(_ -> {});
    }

    /** Starts a replace. The caller must commit or abort it, because {@code targets} stay locked until then. */
    public CompletableFuture<TagReplacement> beginReplacement(TagSet targets, WriteOptions options) {
        TagTransaction transaction = createTransaction(new TagOperation.Replace(targets), options);
        return transaction.stageOperation().thenApply(_ -> new TagReplacement(transaction, targets));
    }

    /** Returns those of {@code tags} that no range has. */
    public CompletableFuture<List<String>> findUnknownTags(List<String> tags, WriteOptions options) {
        return tags.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : queries.checkTags(tags.stream().map(TagNames::quote).toList(), createReadOptions(true, options))
                        .thenApply(CheckedJob.Answer::unknownTags);
    }

    /**
     * Adds the number of existing targets to {@code result}, under the locks. A tag may exist in some ranges only, so the replies
     * of the ranges cannot be summed instead. The tags of a prefix may not fit one node's heap, so no name is kept.
     */
    private CompletableFuture<Void> collectExistingTags(
            TagSet targets, TagTransaction transaction, AtomicInteger result) {
        TagSet prefixes = new TagSet(List.of(), targets.prefixes());
        List<String> names = targets.names().stream()
                .filter(name -> !prefixes.contains(name))
                .toList();
        CompletableFuture<Void> reads = findUnknownTags(names, transaction.getRemainingTimeout())
                .thenAccept(unknownTags -> result.addAndGet(names.size() - unknownTags.size()));
        for (String prefix : targets.prefixes()) {
            if (targets.prefixes().stream().noneMatch(other -> !other.equals(prefix) && prefix.startsWith(other))) {
                reads = reads.thenCompose(_ -> collectPages(prefix, prefix, transaction, result));
            }
        }
        return reads;
    }

    /** A listing would count the members of each tag, and load the evicted ones. */
    private CompletableFuture<Void> collectPages(
            String prefix, String fromTag, TagTransaction transaction, AtomicInteger result) {
        return queries.readIdleTimes(
                        prefix,
                        fromTag,
                        createReadOptions(true, transaction.getRemainingTimeout())
                                .timeoutMillis())
                .thenCompose(page -> {
                    result.addAndGet(page.secondsByTag().size());
                    return page.nextTag() == null
                            ? CompletableFuture.allOf()
                            : collectPages(prefix, page.nextTag(), transaction, result);
                });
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
