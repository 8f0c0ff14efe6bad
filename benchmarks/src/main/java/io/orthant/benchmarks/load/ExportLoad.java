package io.orthant.benchmarks.load;

import io.orthant.benchmarks.check.Answer;
import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.workload.Query;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.QueryOptions;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Exports half of all users again and again. The size of each export is checked like a count. */
final class ExportLoad {
    private static final Query HALF_OF_ALL_USERS = Query.ofTag(1);
    /** Exports yield to counts, so hundreds of them wait much longer than a count may. */
    private static final QueryOptions OPTIONS = QueryOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));

    private final OrthantClient client;
    private final ClientGroup group;
    private final SampleRecorder recorder;
    private final Consumer<Answer> answerConsumer;

    ExportLoad(OrthantClient client, ClientGroup group, SampleRecorder recorder, Consumer<Answer> answerConsumer) {
        this.client = client;
        this.group = group;
        this.recorder = recorder;
        this.answerConsumer = answerConsumer;
    }

    CompletableFuture<Void> startExports(LoadSettings settings, long startNanos) {
        long endNanos = startNanos + Schedule.toNanos(settings.durationSeconds());
        return ParallelTasks.startThreads("export", settings.exportCount(), index -> {
            if (!group.ownsItem(index)) {
                return;
            }
            group.sleepUntil(startNanos);
            while (group.getNanos() < endNanos) {
                runExport(index < settings.stalledExportCount(), endNanos);
            }
        });
    }

    private void runExport(boolean stalls, long endNanos) {
        long sentNanos = group.getNanos();
        try {
            long count = stalls ? readStalledStream(endNanos) : readParts();
            answerConsumer.accept(new Answer(HALF_OF_ALL_USERS, sentNanos, group.getNanos(), count));
            recorder.recordReply(RequestKind.EXPORT, sentNanos, group.getNanos(), null);
        } catch (IOException | OrthantException exception) {
            recorder.recordReply(RequestKind.EXPORT, sentNanos, group.getNanos(), exception);
            group.sleepUntil(group.getNanos() + Schedule.toNanos(1));
        }
    }

    /** Decodes every part but keeps none, since one heap would otherwise hold the results of hundreds of clients. */
    private long readParts() {
        LongAdder count = new LongAdder();
        client.export(HALF_OF_ALL_USERS.toExpression(), OPTIONS)
                .forEachBitmap(part -> count.add(part.getLongCardinality()));
        return count.sum();
    }

    /** A stalled reader uses one stream through one node, which is what could make that node's heap grow. */
    private long readStalledStream(long resumeNanos) throws IOException {
        try (InputStream stream =
                client.openExportStream(HALF_OF_ALL_USERS.toExpression(), ExportFormat.ROARING64, OPTIONS)) {
            group.sleepUntil(resumeNanos);
            Roaring64NavigableMap audience = new Roaring64NavigableMap();
            audience.deserializePortable(new DataInputStream(new BufferedInputStream(stream)));
            return audience.getLongCardinality();
        }
    }
}
