package io.orthant.server.coordinator.definitions;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.protocol.Computation.ReadCatalog;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps this node's copy of the catalog, and proves it fresh. A change is acknowledged only once every range has it. So a catalog
 * is fresh if no range of a query's interval has a later one, and the proof needs no other range (I7). A range has only committed
 * versions, so the copy may come from any replica, however stale. Any thread may call it.
 */
final class CatalogReader {
    /** @param isInAllRanges false if a range has an earlier version */
    record Survey(Catalog newest, boolean isInAllRanges) {}

    private final Environment environment;
    private final LocalReplicas replicas;
    private final QueryCoordinator queries;
    private final AtomicReference<Catalog> copy = new AtomicReference<>(Catalog.EMPTY);

    CatalogReader(Environment environment, LocalReplicas replicas, QueryCoordinator queries) {
        this.environment = environment;
        this.replicas = replicas;
        this.queries = queries;
    }

    /** Returns the newest catalog that this node has read, which may be stale. */
    Catalog getCopy() {
        return copy.get();
    }

    /** Returns {@code known} if it is fresh, and otherwise a catalog that is. The usual case shares the frames of counts. */
    CompletableFuture<Catalog> readCatalog(Catalog known, ReadOptions options) {
        long startNanos = environment.loop().getNanoTime();
        IdInterval interval = options.interval().isEmpty() ? IdInterval.ALL : options.interval();
        return runJob(new ReadCatalog(known.getVersion(), false), interval, Query.Mode.SHARED, options)
                .thenCompose(result -> result.values()[ReadCatalog.IS_NEWER_INDEX] == 0
                        ? CompletableFuture.completedFuture(known)
                        : surveyRanges(interval, subtractElapsed(options, startNanos))
                                .thenApply(Survey::newest));
    }

    /** Reads the version of each range of {@code interval}, and a catalog that is at least as new as all of them. */
    CompletableFuture<Survey> surveyRanges(IdInterval interval, ReadOptions options) {
        long startNanos = environment.loop().getNanoTime();
        return runJob(new ReadCatalog(0, false), interval, Query.Mode.ITEMIZED, options)
                .thenComposeAsync(
                        result -> {
                            List<Tile> tiles = result.tiles().stream()
                                    .sorted(Comparator.comparingLong(CatalogReader::getVersion))
                                    .toList();
                            long oldestVersion = getVersion(tiles.getFirst());
                            return fetchCatalog(tiles.getLast(), subtractElapsed(options, startNanos))
                                    .thenApply(newest -> new Survey(newest, oldestVersion == newest.getVersion()));
                        },
                        environment.loop());
    }

    /** Returns the options for a further step of a request that began at {@code startNanos}. */
    ReadOptions subtractElapsed(ReadOptions options, long startNanos) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(environment.loop().getNanoTime() - startNanos);
        return options.withTimeoutMillis(Math.max(1, options.timeoutMillis() - elapsedMillis));
    }

    /** Returns an executor for work on a catalog or an expression, which must stay off the event loop. */
    Executor getExecutor(ReadOptions options) {
        return environment.workers().getScheduler().createAccount(Workers.Priority.INTERACTIVE, options.clientId());
    }

    /** Returns the catalog of {@code tile} or a later one, from this node if it has one. Only the event loop may call it. */
    private CompletableFuture<Catalog> fetchCatalog(Tile tile, ReadOptions options) {
        replicas.getReplicas().forEach(replica -> adoptCatalog(replica.getView().catalog()));
        Catalog known = copy.get();
        if (known.getVersion() >= getVersion(tile)) {
            return CompletableFuture.completedFuture(known);
        }
        return runJob(new ReadCatalog(known.getVersion(), true), tile.getInterval(), Query.Mode.ITEMIZED, options)
                .thenApplyAsync(
                        result -> {
                            // The range may have split meanwhile.
                            result.tiles().stream()
                                    .flatMap(part -> part.evaluation().tagNames().stream())
                                    .forEach(encoding -> adoptCatalog(Catalog.decode(encoding)));
                            return copy.get();
                        },
                        getExecutor(options));
    }

    private void adoptCatalog(Catalog catalog) {
        copy.updateAndGet(known -> catalog.getVersion() > known.getVersion() ? catalog : known);
    }

    private CompletableFuture<JobResult> runJob(
            ReadCatalog computation, IdInterval interval, Query.Mode mode, ReadOptions options) {
        // The trace belongs to the query, which runs at the same time.
        return queries.readRangeState(
                computation,
                mode,
                new ReadOptions(interval, true, options.timeoutMillis(), options.ignoresRestoreFence())
                        .withClientId(options.clientId()));
    }

    private static long getVersion(Tile tile) {
        return tile.evaluation().values()[ReadCatalog.VERSION_INDEX];
    }
}
