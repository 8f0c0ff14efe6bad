package io.orthant.client;

import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ExportPlan;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * An audience that is fetched range by range, in parallel and straight from the replicas. Each range contributes one
 * version, and a range whose replica fails is fetched from another. Each method fetches the audience again.
 *
 * <p>If one of its tags is saved, replaced or dropped meanwhile, a method starts again. One that passes on IDs holds
 * back the first 256 MiB of parts for that, and throws {@code tag_incomplete} once it has passed them on. From the third attempt on,
 * this export reads one stream through one node, which is slower but pins all ranges at once, so that no further save ends it.
 */
public final class Export {
    /** Parts travel as bitmaps of about 128 KiB, so eight in flight keep the consuming thread busy. */
    private static final int MAX_WINDOW_PARTS = 8;

    /** A range of string IDs takes tens of megabytes as text. */
    private static final int MAX_TEXT_WINDOW_PARTS = 2;

    /** A part that takes this long has waited for a node that yields to counts; more requests would only queue there. */
    private static final long SLOW_PART_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The timeout limits a node's wait for the range. Retries after 429 and pauses of the transfer get this multiple of it. */
    private static final int TRANSFER_TIMEOUT_FACTOR = 12;

    private static final int MAX_OUTDATED_PLAN_COUNT = 2;
    private static final int TEXT_BLOCK_BYTES = 1 << 20;

    /** An isolated ID takes ten times its serialized size on the heap, so a large part is decoded in pieces. */
    private static final int BUCKETS_PER_BITMAP = 64;

    /** At 37 bytes per UUID, a larger text stream exceeds what an export holds back, and is passed on as it arrives. */
    private static final long MAX_HELD_TEXT_ID_COUNT = PartSpool.MAX_BYTES / 37;

    private final Dispatcher dispatcher;
    private final String expression;
    private final Duration timeout;
    private final Supplier<ExportPlan> planner;
    private final Function<ExportFormat, byte[]> streamBodyEncoder;
    private final Supplier<InputStream> textStreamOpener;
    private final AtomicInteger outdatedPlanCount = new AtomicInteger();
    private volatile ExportPlan plan;

    /** A plan lists only the ranges that had users at its time, so it serves one read. */
    private final AtomicBoolean isPlanUsed = new AtomicBoolean();

    Export(
            Dispatcher dispatcher,
            String expression,
            Duration timeout,
            Supplier<ExportPlan> planner,
            Function<ExportFormat, byte[]> streamBodyEncoder,
            Supplier<InputStream> textStreamOpener) {
        this.streamBodyEncoder = streamBodyEncoder;
        this.textStreamOpener = textStreamOpener;
        this.dispatcher = dispatcher;
        this.expression = expression;
        this.timeout = timeout;
        this.planner = planner;
        plan = planner.get();
    }

    /** Returns the size of the audience when the export was planned. Later updates can change the exported number. */
    public long getPlannedCount() {
        return plan.count();
    }

    /** Returns the current plan, with its missing days and its date for <code>{today}</code>. */
    public ExportPlan getPlan() {
        return plan;
    }

    /** Returns the tags that were read as empty because the options allow unknown tags. */
    public List<String> getUnknownTags() {
        return Objects.requireNonNullElse(plan.unknownTags(), List.of());
    }

    /** Returns the tags that were read as empty because only unreachable ranges might know them. */
    public List<String> getUnverifiedTags() {
        return Objects.requireNonNullElse(plan.unverifiedTags(), List.of());
    }

    /** Passes the IDs to {@code action} in ascending order, in bounded memory. */
    public void forEach(LongConsumer action) {
        forEachBitmap(part -> part.forEach(action::accept));
    }

    /** As {@link #forEach}, for string IDs, by ascending position. Integer IDs are passed as decimal text. */
    public void forEachString(Consumer<String> action) {
        forEachText(
                text -> StandardCharsets.UTF_8.decode(text).toString().lines().forEach(action));
    }

    /** Passes the audience to {@code action} as one bitmap per range, or several for a large range, in ascending order, in bounded memory. */
    public void forEachBitmap(Consumer<Roaring64NavigableMap> action) {
        readBitmaps(action, null);
    }

    /** Returns the whole audience, which takes at most about one bit per known user if IDs are dense. */
    public Roaring64NavigableMap toBitmap() {
        Roaring64NavigableMap audience = new Roaring64NavigableMap();
        readBitmaps(audience::or, audience::clear);
        return audience;
    }

    /**
     * Writes the audience and returns the number of IDs. Text is streamed. The Roaring format starts with its
     * directory, so that bitmap is collected first. After an exception, discard what was written.
     */
    public long writeTo(OutputStream output, ExportFormat format) throws IOException {
        if (format == ExportFormat.ROARING64) {
            Roaring64NavigableMap audience = toBitmap();
            DataOutputStream data = new DataOutputStream(new BufferedOutputStream(output));
            audience.serializePortable(data);
            data.flush();
            return audience.getLongCardinality();
        }
        try {
            long idCount = plan.idType() == IdType.STRING ? copyTextParts(output) : writeBitmapsAsText(output);
            output.flush();
            return idCount;
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private long copyTextParts(OutputStream output) {
        AtomicLong idCount = new AtomicLong();
        forEachText(toConsumer(text -> {
            byte[] bytes = text.array();
            int offset = text.arrayOffset();
            output.write(bytes, offset, text.limit());
            idCount.addAndGet(IntStream.range(offset, offset + text.limit())
                    .filter(index -> bytes[index] == '\n')
                    .count());
        }));
        return idCount.get();
    }

    private long writeBitmapsAsText(OutputStream output) throws IOException {
        IdLineWriter writer = new IdLineWriter(output);
        AtomicLong idCount = new AtomicLong();
        forEachBitmap(toConsumer(part -> {
            for (LongIterator ids = part.getLongIterator(); ids.hasNext(); ) {
                writer.write(ids.next());
            }
            idCount.addAndGet(part.getLongCardinality());
        }));
        writer.flush();
        return idCount.get();
    }

    private interface PartWriter<T> {
        void writePart(T part) throws IOException;
    }

    private static <T> Consumer<T> toConsumer(PartWriter<T> writer) {
        return part -> {
            try {
                writer.writePart(part);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    private void forEachText(Consumer<ByteBuffer> action) {
        Consumer<SpooledBody> partReader = body -> readText(() -> new EndMarkerInputStream(body.openStream()), action);
        if (tryFetchParts(ExportFormat.TEXT, partReader, null)) {
            return;
        }
        if (plan.count() <= MAX_HELD_TEXT_ID_COUNT) {
            fetchStream(ExportFormat.TEXT, partReader);
        } else {
            readText(textStreamOpener::get, action);
        }
    }

    private void readBitmaps(Consumer<Roaring64NavigableMap> action, @Nullable Runnable outputReset) {
        if (plan.idType() == IdType.STRING) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "the cluster has string IDs, which can be exported only as text");
        }
        if (!tryFetchParts(ExportFormat.ROARING64, body -> readBitmapPart(body, action), outputReset)) {
            fetchStream(ExportFormat.ROARING64, body -> readBitmapPart(body, action));
        }
    }

    /**
     * Returns false, without any output left, if too many plans were outdated.
     *
     * @param outputReset undoes the calls of {@code action}; null if that is impossible
     */
    private boolean tryFetchParts(ExportFormat format, Consumer<SpooledBody> action, @Nullable Runnable outputReset) {
        while (true) {
            if (isPlanUsed.getAndSet(true)) {
                plan = planner.get();
            }
            if (outdatedPlanCount.get() >= MAX_OUTDATED_PLAN_COUNT) {
                return false;
            }
            boolean hasOutput = false;
            try (PartIterator parts = new PartIterator(format);
                    PartSpool spool = new PartSpool()) {
                while (parts.hasNext()) {
                    try (SpooledBody part = parts.next()) {
                        if (!hasOutput) {
                            if (outputReset == null && parts.hasNext() && spool.tryAddPart(part)) {
                                continue;
                            }
                            hasOutput = true;
                            spool.drainParts(action);
                        }
                        action.accept(part);
                    }
                }
                outdatedPlanCount.set(0);
                return true;
            } catch (OrthantException e) {
                if (e.getCode() != ErrorCode.TAG_INCOMPLETE) {
                    throw e;
                }
                outdatedPlanCount.incrementAndGet();
                if (outputReset != null) {
                    outputReset.run();
                } else if (hasOutput) {
                    throw e;
                }
            }
        }
    }

    /** Fetches the whole audience like one part, so that another node repeats it if its node fails. */
    private void fetchStream(ExportFormat format, Consumer<SpooledBody> action) {
        try (SpooledBody body = Dispatcher.await(downloadBody(streamBodyEncoder.apply(format), List.of()))) {
            action.accept(body);
        }
    }

    private interface StreamOpener {
        InputStream openStream() throws IOException;
    }

    /** Passes on blocks of whole lines. */
    private static void readText(StreamOpener opener, Consumer<ByteBuffer> action) {
        try (InputStream text = opener.openStream()) {
            for (byte[] start = text.readNBytes(TEXT_BLOCK_BYTES);
                    start.length > 0;
                    start = text.readNBytes(TEXT_BLOCK_BYTES)) {
                ByteArrayOutputStream block = new ByteArrayOutputStream();
                block.write(start);
                int last = start[start.length - 1];
                while (last != '\n' && (last = text.read()) != -1) {
                    block.write(last);
                }
                action.accept(ByteBuffer.wrap(block.toByteArray()));
            }
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.TRANSPORT, String.valueOf(e.getMessage()), e);
        }
    }

    /** The portable format is a count and that many buckets, so a smaller count makes a bitmap of the next buckets. */
    private static void readBitmapPart(SpooledBody body, Consumer<Roaring64NavigableMap> action) {
        try (DataInputStream input = new DataInputStream(body.openStream())) {
            long remainingCount = Long.reverseBytes(input.readLong());
            do {
                long bucketCount = body.getByteCount() <= SpooledBody.MAX_MEMORY_BYTES
                        ? remainingCount
                        : Math.min(remainingCount, BUCKETS_PER_BITMAP);
                byte[] header = ByteBuffer.allocate(Long.BYTES)
                        .putLong(Long.reverseBytes(bucketCount))
                        .array();
                Roaring64NavigableMap bitmap = new Roaring64NavigableMap();
                bitmap.deserializePortable(
                        new DataInputStream(new SequenceInputStream(new ByteArrayInputStream(header), input)));
                action.accept(bitmap);
                remainingCount -= bucketCount;
            } while (remainingCount > 0);
        } catch (EOFException e) {
            throw new OrthantException(
                    ErrorCode.TRANSPORT,
                    "the response is incomplete: the bitmap ends after " + body.getByteCount() + " bytes",
                    e);
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.INTERNAL, "the response is not a portable Roaring bitmap", e);
        }
    }

    private static SpooledBody awaitPart(CompletableFuture<SpooledBody> body) {
        try {
            return Dispatcher.await(body);
        } catch (OrthantException e) {
            // This part will never match its plan, but a new export can succeed.
            throw e.getCode() == ErrorCode.CONFLICT
                    ? new OrthantException(ErrorCode.TAG_INCOMPLETE, e.getDetail(), e)
                    : e;
        }
    }

    private CompletableFuture<SpooledBody> fetchPart(
            ExportPlan.Part part, ExportFormat format, @Nullable String version) {
        // Planning has validated the tags against the whole cluster.
        QueryOptions query = new QueryOptions(part.fromId(), part.toId(), true, timeout);
        // A truncated bitmap fails to deserialize, so it needs no end marker.
        byte[] body = Bodies.encodeExport(expression, format, format == ExportFormat.TEXT, version, query, timeout);
        return downloadBody(body, dispatcher.getEndpoints().find(part.urls()));
    }

    private CompletableFuture<SpooledBody> downloadBody(byte[] body, List<Endpoint> preferred) {
        Request request = new Request(
                "/v1/export",
                Request.JSON,
                body,
                timeout.multipliedBy(TRANSFER_TIMEOUT_FACTOR),
                RequestKind.EXPORT_PART);
        return dispatcher.download(request, preferred);
    }

    private final class PartIterator implements Iterator<SpooledBody>, AutoCloseable {
        private final ExportFormat format;
        private final ExportPlan fetchedPlan = plan;
        private final Iterator<ExportPlan.Part> remaining = fetchedPlan.parts().iterator();
        private final Deque<CompletableFuture<SpooledBody>> window = new ArrayDeque<>();

        /** Starts small, so that hundreds of exports do not open thousands of connections at once. */
        private final AtomicInteger windowSize = new AtomicInteger(1);

        PartIterator(ExportFormat format) {
            this.format = format;
        }

        @Override
        public void close() {
            for (CompletableFuture<SpooledBody> part : window) {
                part.cancel(false);
                part.thenAccept(SpooledBody::close);
            }
        }

        @Override
        public boolean hasNext() {
            return remaining.hasNext() || !window.isEmpty();
        }

        @Override
        public SpooledBody next() {
            fillWindow();
            return awaitPart(window.remove());
        }

        private void fillWindow() {
            while (window.size() < windowSize.get() && remaining.hasNext()) {
                long startNanos = System.nanoTime();
                window.add(Futures.mapResult(fetchPart(remaining.next(), format, fetchedPlan.version()), body -> {
                    resizeWindow(System.nanoTime() - startNanos);
                    return body;
                }));
            }
        }

        private void resizeWindow(long partNanos) {
            int maxSize = format == ExportFormat.TEXT ? MAX_TEXT_WINDOW_PARTS : MAX_WINDOW_PARTS;
            windowSize.updateAndGet(
                    size -> partNanos < SLOW_PART_NANOS ? Math.min(maxSize, size + 1) : Math.max(1, size / 2));
        }
    }
}
