package io.orthant.server.node;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.ExportFormat;
import io.orthant.server.coordinator.read.ExportStream;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.ReadOptions;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.placement.Route;
import io.orthant.server.runtime.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs small exports once the node is ready, and discards their bytes. The JIT would otherwise compile the code that they share
 * with counts for counts alone, and the first export would deoptimize it. See journal/bulk-pacing.md.
 */
final class ExportWarmUp {
    /** Above the invocation count at which the JVM starts to profile a method. */
    private static final int EXPORT_COUNT = 300;

    private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long TIMEOUT_MILLIS = 1_000;

    /** Matches users whatever the tags are. */
    private static final String EXPRESSION = "NOT warm_up";

    private final Environment environment;
    private final ClusterView view;
    private final QueryCoordinator queries;
    private int exportCount;

    ExportWarmUp(Environment environment, ClusterView view, QueryCoordinator queries) {
        this.environment = environment;
        this.view = view;
        this.queries = queries;
    }

    void scheduleExport() {
        if (exportCount < EXPORT_COUNT) {
            environment.loop().schedule(GAP_NANOS, view.isReady() ? this::runExport : this::scheduleExport);
        }
    }

    private void runExport() {
        List<Route> routes = view.getRoutes(IdInterval.ALL);
        long firstId = routes.get(environment.random().nextInt(routes.size()))
                .getInterval()
                .firstId();
        ReadOptions options = new ReadOptions(
                new IdInterval(firstId, firstId + (1 << IdInterval.CHUNK_BITS) - 1), true, TIMEOUT_MILLIS);
        ExportFormat format = exportCount++ % 4 == 0 ? ExportFormat.TEXT : ExportFormat.ROARING64;
        CompletableFuture<?> _ = queries.planExport(EXPRESSION, options)
                .thenCompose(_ -> queries.openExport(EXPRESSION, format, options))
                .thenCompose(ExportWarmUp::drainStream)
                .whenComplete((_, _) -> {
                    environment.loop().execute(this::scheduleExport);
                });
    }

    private static CompletableFuture<Void> drainStream(ExportStream stream) {
        return stream.readBlock()
                .thenCompose(block -> block == null ? CompletableFuture.completedFuture(null) : drainStream(stream));
    }
}
