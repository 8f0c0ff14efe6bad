package io.orthant.server.node;

import io.orthant.client.BundleWriter;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.Update;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The requests of {@link WarmUp}. Most are small and they are many, since the JVM compiles a method after a number of calls. */
final class WarmUpTraffic {
    private static final int UPDATES_PER_REQUEST = 50;
    private static final int MAX_IDS_PER_UPDATE = 300;
    private static final int UPDATE_THREAD_COUNT = 2;
    private static final int UPDATES_PER_ROUND = 20;
    private static final int ROUNDS_PER_BULK_OPERATION = 8;

    private static final Pattern PLACEHOLDER = Pattern.compile("[?#@]");
    private static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 1);
    private static final int DAY_COUNT = 40;

    /** A {@code ?} stands for a tag, a {@code #} for a tag range, and a {@code @} for a range of days. */
    private static final List<String> TEMPLATES = List.of(
            "?",
            "? AND ? AND NOT ?",
            "(? OR ? OR ? OR ?) AND (? OR ? OR ?) AND NOT (? OR ?)",
            "(? OR ? OR ? OR ? OR ?) AND ".repeat(3) + "NOT (? OR ? OR ? OR ? OR ?)",
            "? OR ".repeat(19) + "?",
            "ANY(#) AND (? OR ?) AND NOT ? AND ANY(?, ?, ?)",
            "ANY(#) AND ? AND AT_LEAST(2, @)",
            "(? OR ?) AND ANY(@)",
            "? AND ANY(#) AND ANY(" + "?, ".repeat(40) + "?)");

    /** Every other count is one of this many, so that it is computed from the edits. */
    private static final int REPEATED_COUNT_COUNT = 200;

    private interface Operation {
        void run() throws IOException;
    }

    private final OrthantClient client;
    private final WarmUpSize size;
    private final Executor threads;
    private final BooleanSupplier isCancelled;
    private final LongAdder successCount = new LongAdder();

    WarmUpTraffic(OrthantClient client, WarmUpSize size, Executor threads, BooleanSupplier isCancelled) {
        this.client = client;
        this.size = size;
        this.threads = threads;
        this.isCancelled = isCancelled;
    }

    long getSuccessCount() {
        return successCount.sum();
    }

    /** Founds and loads the cluster, and then sends {@code roundCount} rounds of every kind of request. */
    void sendRequests(int nodeCount, int roundCount) {
        client.getAdmin().initialize(nodeCount);
        client.getAdmin().split(size.userCount() / 2);
        importBundle(1, size.tagCount(), rank -> "t" + rank);
        importBundle(1, DAY_COUNT, rank -> getDayTag(rank - 1));
        List<String> repeated = Stream.generate(this::generateExpression)
                .limit(REPEATED_COUNT_COUNT)
                .toList();
        List<CompletableFuture<?>> senders = new ArrayList<>();
        for (int index = 0; index < size.countThreadCount(); index++) {
            senders.add(startSender(
                    () -> client.count(
                            drawInteger(2) == 0 ? generateExpression() : repeated.get(drawInteger(repeated.size()))),
                    roundCount * size.countsPerRound() / size.countThreadCount()));
        }
        for (int index = 0; index < UPDATE_THREAD_COUNT; index++) {
            senders.add(startSender(this::sendUpdates, roundCount * UPDATES_PER_ROUND / UPDATE_THREAD_COUNT));
        }
        senders.add(startSender(this::readInBulk, Math.ceilDiv(roundCount, ROUNDS_PER_BULK_OPERATION)));
        senders.add(startSender(this::writeInBulk, Math.ceilDiv(roundCount, ROUNDS_PER_BULK_OPERATION)));
        // Splits of loaded ranges follow every first load, and cause checkpoints and compactions.
        client.getAdmin().split(size.userCount() / 4);
        client.getAdmin().split(size.userCount() / 4 * 3L);
        senders.forEach(CompletableFuture::join);
    }

    private CompletableFuture<?> startSender(Operation operation, int repetitionCount) {
        return CompletableFuture.runAsync(() -> repeatOperation(operation, repetitionCount), threads);
    }

    private void repeatOperation(Operation operation, int repetitionCount) {
        for (int doneCount = 0; doneCount < repetitionCount && !isCancelled.getAsBoolean(); ) {
            try {
                operation.run();
                successCount.increment();
                doneCount++;
            } catch (OrthantException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void sendUpdates() {
        client.update(Stream.generate(() -> new Update(
                        drawInteger(5) == 0 ? Update.Op.REMOVE : Update.Op.ADD,
                        drawInteger(4) == 0 ? getDayTag(DAY_COUNT - 1) : drawTag(),
                        ThreadLocalRandom.current()
                                .longs(
                                        drawInteger(8) == 0 ? 1 + drawInteger(MAX_IDS_PER_UPDATE) : 1,
                                        0,
                                        size.userCount() + successCount.sum())
                                .toArray()))
                .limit(drawInteger(4) == 0 ? size.maxUpdatesPerRequest() : UPDATES_PER_REQUEST)
                .toList());
    }

    private void readInBulk() throws IOException {
        for (ExportFormat format : List.of(ExportFormat.ROARING64, ExportFormat.TEXT)) {
            String expression = format == ExportFormat.TEXT ? "t20" : "t1";
            client.export(expression, QueryOptions.DEFAULT).writeTo(OutputStream.nullOutputStream(), format);
            try (InputStream stream = client.openExportStream(expression, format, QueryOptions.DEFAULT)) {
                stream.transferTo(OutputStream.nullOutputStream());
            }
        }
        client.countAll(List.of("ANY(t19*)", "AT_LEAST(2, t1, t2, t30)", "NOT t3"), QueryOptions.DEFAULT);
        client.count("t1 OR ".repeat(2_000) + generateExpression());
        client.count("AT_LEAST(" + (1 << drawInteger(7)) + ", t*)");
        client.getBreakdown(drawTag(), TagSelection.ofPrefix("t19").withTop(5), QueryOptions.DEFAULT);
        client.listUsers(generateExpression(), 100, QueryOptions.DEFAULT);
        client.listTags("t1", null, 10);
    }

    private void writeInBulk() {
        importBundle(size.tagCount() * 9 / 10, size.tagCount(), rank -> "copy" + rank);
        // Counts of days then have a dropped tag in their digests, and a missing day.
        client.dropPrefix(getDayTag(0));
        String table = Stream.generate(() -> drawInteger(size.userCount()) + "," + drawTag())
                .limit(UPDATES_PER_REQUEST)
                .collect(Collectors.joining("\n", "user_id,tag\n", "\n"));
        client.importData(ImportFormat.CSV, null, false, table.getBytes(StandardCharsets.UTF_8));
        client.saveTag("saved", generateExpression());
        client.deleteUsers(drawInteger(size.userCount()));
        client.getMetricsAsync(client.getNodes().getFirst().httpUrl()).join();
    }

    /** The tags range from dense to a few members, and every tenth has a run, so that each encoding occurs. */
    private void importBundle(int firstRank, int lastRank, IntFunction<String> tagNamer) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            BundleWriter writer = new BundleWriter(body);
            for (int rank = firstRank; rank <= lastRank; rank++) {
                RoaringBitmap members = RoaringBitmap.bitmapOf(ThreadLocalRandom.current()
                        .ints(size.userCount() / 8 / rank + 1, 0, size.userCount())
                        .toArray());
                if (rank % 10 == 0) {
                    long firstId = drawInteger(size.userCount());
                    members.add(firstId, firstId + size.userCount() / rank);
                    members.runOptimize();
                }
                writer.write(tagNamer.apply(rank), members);
            }
            writer.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        client.importData(ImportFormat.BUNDLE, null, false, body.toByteArray());
    }

    private String generateExpression() {
        return PLACEHOLDER
                .matcher(TEMPLATES.get(drawInteger(TEMPLATES.size())))
                .replaceAll(match -> switch (match.group()) {
                    case "?" -> drawTag();
                    case "#" -> drawTagRange();
                    default -> {
                        int firstDay = drawInteger(DAY_COUNT - 2);
                        yield getDayTag(firstDay) + " TO " + getDayTag(firstDay + 2 + drawInteger(20));
                    }
                });
    }

    private static String getDayTag(int dayIndex) {
        return "day:" + FIRST_DAY.plusDays(dayIndex);
    }

    private static String drawTagRange() {
        int firstRank = 1 + drawInteger(100);
        return "t" + firstRank + " TO t" + (firstRank + drawInteger(20));
    }

    private String drawTag() {
        return "t" + (int) Math.pow(size.tagCount(), ThreadLocalRandom.current().nextDouble());
    }

    private static int drawInteger(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }
}
