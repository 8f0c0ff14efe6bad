package io.orthant.server.coordinator.definitions;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionException;
import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.DefineResponse;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.CatalogUpdate;
import io.orthant.server.replica.definitions.StoredDefinition;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entry point for definitions and relative dates. Any thread but the event loop may call it. Names must be normalized.
 *
 * <p>A change is a staged commit. All changes share one lock, under which the coordinator reads the catalog and checks the change
 * against it, so concurrent changes cannot form a cycle or delete what is in use. The change is acknowledged once every range has
 * switched to the new catalog.
 *
 * <p>A query is expanded with this node's copy of the catalog. If the expansion has used the copy, the query's ranges must confirm
 * it; see {@link CatalogReader}. If one has a later catalog, the query is expanded and run again with that.
 */
public final class DefinitionCoordinator {
    /** An expansion that has succeeded or failed, and whether another catalog could change that result. */
    private record Attempt(CompletableFuture<Expansion> result, boolean dependsOnCatalog) {
        /** Unlike {@code thenCompose}, it returns the action's own future, whose cancellation ends a query. */
        <T> CompletableFuture<T> startAction(Function<Expansion, CompletableFuture<T>> action) {
            return result.thenApply(action)
                    .exceptionally(CompletableFuture::failedFuture)
                    .resultNow();
        }
    }

    /** A longer expansion leaves the caller's thread, which serves other connections too, and takes turns as work of its client. */
    private static final int MAX_INLINE_LENGTH = 8 << 10;

    private final Environment environment;
    private final QueryCoordinator queries;
    private final TagCoordinator tagOperations;
    private final CatalogReader reader;

    public DefinitionCoordinator(
            Environment environment, LocalReplicas replicas, QueryCoordinator queries, TagCoordinator tagOperations) {
        this.environment = environment;
        this.queries = queries;
        this.tagOperations = tagOperations;
        reader = new CatalogReader(environment, replicas, queries);
    }

    /**
     * Runs {@code action} once, on the expansion of {@code texts} with a fresh catalog. It may export or save the audience, so one
     * below the minimum size of the {@link ReadScope} is refused.
     *
     * @param today null for the current date in the cluster's time zone
     * @param options only the ranges of its interval are read
     */
    public <T> CompletableFuture<T> runAfterExpansion(
            List<String> texts,
            @Nullable LocalDate today,
            ReadOptions options,
            Function<Expansion, CompletableFuture<T>> action) {
        return runExpanded(texts, today, options, expansion -> runOnLargeAudience(expansion, action), false);
    }

    /**
     * Like {@link #runAfterExpansion}, for any size of audience. It starts {@code query} before the catalog is confirmed, which saves a round. The query must
     * have no effect and hold nothing, since its future may be cancelled or ignored.
     */
    public <T> CompletableFuture<T> runQuery(
            List<String> texts,
            @Nullable LocalDate today,
            ReadOptions options,
            Function<Expansion, CompletableFuture<T>> query) {
        return runExpanded(texts, today, options, query, true);
    }

    /** Returns a catalog with every change that was acknowledged before this call. */
    public CompletableFuture<Catalog> readCatalog(ReadOptions options) {
        return reader.readCatalog(reader.getCopy(), options);
    }

    /** Like {@link #readCatalog}, but needs only one range of the interval, since an acknowledged change is in all of them (I7). */
    public CompletableFuture<Catalog> readCatalogFromAnyRange(ReadOptions options) {
        long startNanos = environment.loop().getNanoTime();
        return readCatalog(options).exceptionallyCompose(failure -> {
            OrthantException error = OrthantException.from(failure);
            IdInterval other = error.getCode() == ErrorCode.RANGE_UNAVAILABLE
                    ? findOtherInterval(options.interval(), error.getFailedRanges())
                    : null;
            return other == null
                    ? CompletableFuture.failedFuture(failure)
                    : readCatalogFromAnyRange(
                            reader.subtractElapsed(options, startNanos).withInterval(other));
        });
    }

    /** Returns the first part of {@code interval} outside {@code failedRanges}, which are ascending, or null if that is none or all of it. */
    private static @Nullable IdInterval findOtherInterval(IdInterval interval, List<FailedRange> failedRanges) {
        long firstId = interval.firstId();
        for (FailedRange failed : failedRanges) {
            if (failed.fromId() > firstId) {
                return failed.fromId() > interval.lastId() ? null : new IdInterval(firstId, failed.fromId() - 1);
            }
            Long toId = failed.toId();
            if (toId == null || toId > interval.lastId()) {
                return null;
            }
            firstId = Math.max(firstId, toId);
        }
        return firstId == interval.firstId() ? null : new IdInterval(firstId, interval.lastId());
    }

    /** Returns the current date in the time zone of {@code catalog}. */
    public LocalDate getToday(Catalog catalog) {
        return LocalDate.EPOCH
                .atStartOfDay(ZoneOffset.UTC)
                .plus(Duration.ofMillis(environment.loop().getWallClockMillis()))
                .withZoneSameInstant(ZoneId.of(catalog.getTimeZone()))
                .toLocalDate();
    }

    /** Creates or replaces a definition. Its tags are checked as those of a count are. */
    public CompletableFuture<DefineResponse> putDefinition(DefineRequest request, String owner, WriteOptions options) {
        return putDefinition(request, DefinitionCondition.NONE, owner, ReadScope.UNLIMITED, options);
    }

    public CompletableFuture<DefineResponse> putDefinition(
            DefineRequest request, DefinitionCondition condition, String owner, ReadScope scope, WriteOptions options) {
        // It stays empty if an earlier attempt of the request has committed.
        AtomicReference<DefineResponse> response = new AtomicReference<>(new DefineResponse(null, null));
        return changeCatalog(options, (catalog, remaining) -> {
                    StoredDefinition previous = catalog.getDefinitions().get(request.name());
                    if (previous != null && request.ifAbsent()) {
                        throw new OrthantException(
                                ErrorCode.CONFLICT,
                                ExpressionExpander.formatReference(request.name()) + " exists, and if_absent is true");
                    }
                    VisibleDefinitions visible = new VisibleDefinitions(catalog, scope, getToday(catalog));
                    condition.checkDefinition(request.name(), visible);
                    String expansion = visible.createExpander().expandDefinition(request.name(), request.expression());
                    scope.checkExpression(expansion);
                    StoredDefinition definition = new StoredDefinition(
                            request.expression(),
                            Objects.requireNonNullElse(
                                    request.description(), previous == null ? "" : previous.description()),
                            owner,
                            environment.loop().getWallClockMillis());
                    CatalogUpdate update = new CatalogEdit(catalog)
                            .putDefinitions(Map.of(request.name(), definition), catalog.getTimeZone());
                    return queries.checkTags(
                                    List.of(expansion),
                                    new ReadOptions(
                                                    IdInterval.ALL,
                                                    request.allowUnknownTags(),
                                                    remaining.timeoutMillis())
                                            .withScope(scope))
                            .thenApply(answer -> {
                                response.set(new DefineResponse(answer.findUnknownTags(), answer.findMissingDays()));
                                return update;
                            });
                })
                .thenApply(_ -> response.get());
    }

    /** Fails with {@code conflict} if another definition uses it. */
    public CompletableFuture<Void> deleteDefinition(String name, WriteOptions options) {
        return deleteDefinition(name, DefinitionCondition.NONE, ReadScope.UNLIMITED, options);
    }

    public CompletableFuture<Void> deleteDefinition(
            String name, DefinitionCondition condition, ReadScope scope, WriteOptions options) {
        return changeCatalog(options, (catalog, _) -> {
            VisibleDefinitions visible = new VisibleDefinitions(catalog, scope, getToday(catalog));
            condition.checkDefinition(name, visible);
            return CompletableFuture.completedFuture(new CatalogEdit(catalog).deleteDefinition(name, visible));
        });
    }

    public CompletableFuture<Void> setTimeZone(ZoneId timeZone, WriteOptions options) {
        return changeCatalog(
                options,
                (catalog, _) -> CompletableFuture.completedFuture(
                        new CatalogEdit(catalog).putDefinitions(Map.of(), timeZone.getId())));
    }

    /**
     * Returns the encoded update that adds a backup's definitions to the catalog of a cluster that a restore has closed. They use
     * only each other, so they form no cycle with the existing ones.
     */
    public CompletableFuture<String> planRestore(
            Map<String, StoredDefinition> definitions, String timeZone, long timeoutMillis) {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, timeoutMillis, true);
        return reader.surveyRanges(IdInterval.ALL, options)
                .thenApplyAsync(
                        survey -> encodeUpdate(
                                survey, new CatalogEdit(survey.newest()).putDefinitions(definitions, timeZone)),
                        reader.getExecutor(options));
    }

    private <T> CompletableFuture<T> runExpanded(
            List<String> texts,
            @Nullable LocalDate today,
            ReadOptions options,
            Function<Expansion, CompletableFuture<T>> action,
            boolean startsEarly) {
        if (!mayNeedExpansion(texts)) {
            return action.apply(new Expansion(texts, today, options));
        }
        long startNanos = environment.loop().getNanoTime();
        Catalog copy = reader.getCopy();
        if (ExpressionExpander.isExpansionSmall(texts, MAX_INLINE_LENGTH, name -> findExpression(copy, name))) {
            return runOnCopy(texts, today, options, action, startsEarly, copy, startNanos);
        }
        // The workers that parse large bodies, since a parse cannot yield to the counts of others.
        Executor executor =
                environment.workers().getScheduler().createAccount(Workers.Priority.WRITE, options.clientId());
        return CompletableFuture.supplyAsync(
                        () -> {
                            ReadOptions remaining = reader.subtractElapsed(options, startNanos);
                            if (remaining.timeoutMillis() < options.timeoutMillis() / 2) {
                                throw new OrthantException(
                                        ErrorCode.OVERLOADED,
                                        "the expansion of definitions has waited for half of timeout_ms behind other requests");
                            }
                            return runOnCopy(
                                    texts,
                                    today,
                                    remaining,
                                    action,
                                    startsEarly,
                                    copy,
                                    environment.loop().getNanoTime());
                        },
                        executor)
                .thenCompose(Function.identity());
    }

    private static @Nullable String findExpression(Catalog catalog, String name) {
        StoredDefinition definition = catalog.getDefinitions().get(name);
        return definition == null ? null : definition.expression();
    }

    private <T> CompletableFuture<T> runOnCopy(
            List<String> texts,
            @Nullable LocalDate today,
            ReadOptions options,
            Function<Expansion, CompletableFuture<T>> action,
            boolean startsEarly,
            Catalog copy,
            long startNanos) {
        Attempt attempt = expandTexts(texts, today, options, copy);
        if (!attempt.dependsOnCatalog()) {
            return attempt.startAction(action);
        }
        CompletableFuture<Catalog> fresh = reader.readCatalog(copy, options);
        CompletableFuture<T> early = startsEarly ? attempt.startAction(action) : null;
        return fresh.whenComplete((catalog, _) -> {
                    if (early != null && !copy.equals(catalog)) {
                        early.cancel(false);
                    }
                })
                .thenCompose(catalog -> early != null && copy.equals(catalog)
                        ? early
                        : CompletableFuture.supplyAsync(
                                        () -> expandTexts(
                                                        texts,
                                                        today,
                                                        reader.subtractElapsed(options, startNanos),
                                                        catalog)
                                                .startAction(action),
                                        reader.getExecutor(options))
                                .thenCompose(Function.identity()));
    }

    private static boolean mayNeedExpansion(List<String> texts) {
        for (String text : texts) {
            if (ExpressionExpander.mayNeedExpansion(text)) {
                return true;
            }
        }
        return false;
    }

    private Attempt expandTexts(List<String> texts, @Nullable LocalDate today, ReadOptions options, Catalog catalog) {
        LocalDate date = today == null ? getToday(catalog) : today;
        ExpressionExpander expander = new VisibleDefinitions(catalog, options.scope(), date).createExpander();
        CompletableFuture<Expansion> result = new CompletableFuture<>();
        try {
            List<String> expressions =
                    texts.stream().map(expander::expandExpression).toList();
            result.complete(new Expansion(expressions, expander.hasUsedToday() ? date : today, options));
        } catch (ExpressionException | OrthantException e) {
            result.completeExceptionally(e);
        }
        return new Attempt(result, expander.hasUsedDefinitions() || (today == null && expander.hasUsedToday()));
    }

    /** Starts {@code action} unless the audience, over all IDs, is below the caller's minimum size. */
    private <T> CompletableFuture<T> runOnLargeAudience(
            Expansion expansion, Function<Expansion, CompletableFuture<T>> action) {
        ReadOptions options = expansion.options();
        if (options.scope().minAudienceSize() == 0) {
            return action.apply(expansion);
        }
        long startNanos = environment.loop().getNanoTime();
        return queries.count(
                        expansion.getExpression(),
                        options.withInterval(IdInterval.ALL).withVersion(null))
                .thenComposeAsync(
                        response -> {
                            options.scope()
                                    .checkAudienceSize(Objects.requireNonNullElse(response.disclosedCount(), 0L));
                            return action.apply(new Expansion(
                                    expansion.expressions(),
                                    expansion.today(),
                                    reader.subtractElapsed(options, startNanos)));
                        },
                        reader.getExecutor(options));
    }

    /** {@code planner} runs under the lock, with the newest catalog and the remaining timeout. */
    private CompletableFuture<Void> changeCatalog(
            WriteOptions options, BiFunction<Catalog, ReadOptions, CompletableFuture<CatalogUpdate>> planner) {
        return tagOperations.changeDefinitions(options, remaining -> {
            long startNanos = environment.loop().getNanoTime();
            ReadOptions readOptions =
                    new ReadOptions(IdInterval.ALL, true, remaining.timeout().toMillis());
            return reader.surveyRanges(IdInterval.ALL, readOptions)
                    .thenComposeAsync(
                            survey -> planner.apply(survey.newest(), reader.subtractElapsed(readOptions, startNanos))
                                    .thenApplyAsync(
                                            update -> encodeUpdate(survey, update), reader.getExecutor(readOptions)),
                            reader.getExecutor(readOptions));
        });
    }

    /** Between changes, the ranges differ only after a recovery with a loss of data. They then get the whole catalog. */
    private static String encodeUpdate(CatalogReader.Survey survey, CatalogUpdate update) {
        return survey.isInAllRanges()
                ? update.encode()
                : survey.newest().applyUpdate(update).encode();
    }
}
