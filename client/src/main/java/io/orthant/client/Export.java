package io.orthant.client;

import io.orthant.client.api.ExportEndMarker;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ExportPlan;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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
 * <p>If one of its tags is saved, replaced or dropped meanwhile, a method starts again. One that has already passed on IDs
 * throws {@code tag_incomplete} instead.
 */
public final class Export {
    /** Parts travel as bitmaps of about 128 KiB, so eight in flight keep the consuming thread busy. */
    private static final int MAX_WINDOW_PARTS = 8;

    /** A range of string IDs takes tens of megabytes as text. */
    private static final int MAX_TEXT_WINDOW_PARTS = 2;

    /** A part that takes this long has waited for a node that yields to counts; more requests would only queue there. */
    private static final long SLOW_PART_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The timeout limits a node's wait for the range. The transfer and retries after 429 get this multiple of it. */
    private static final int TRANSFER_TIMEOUT_FACTOR = 12;

    private static final int MAX_ATTEMPT_COUNT = 5;

    private final Dispatcher dispatcher;
    private final String expression;
    private final Duration timeout;
    private final Supplier<ExportPlan> planner;
    private volatile ExportPlan plan;

    Export(Dispatcher dispatcher, String expression, Duration timeout, Supplier<ExportPlan> planner) {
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
        openParts(ExportFormat.TEXT)
                .forEachRemaining(part -> new String(part, 0, getTextLength(part), StandardCharsets.UTF_8)
                        .lines()
                        .forEach(action));
    }

    /** Passes the audience to {@code action} as one bitmap per range, in ascending order, in bounded memory. */
    public void forEachBitmap(Consumer<Roaring64NavigableMap> action) {
        openParts(ExportFormat.ROARING64).forEachRemaining(part -> action.accept(decodeBitmap(part)));
    }

    /** Returns the whole audience, which takes at most about one bit per known user if IDs are dense. */
    public Roaring64NavigableMap toBitmap() {
        return repeatIfOutdated(() -> {
            Roaring64NavigableMap audience = new Roaring64NavigableMap();
            new PartIterator(ExportFormat.ROARING64).forEachRemaining(part -> audience.or(decodeBitmap(part)));
            return audience;
        });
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
        long idCount = plan.idType() == IdType.STRING ? copyTextParts(output) : writeBitmapsAsText(output);
        output.flush();
        return idCount;
    }

    private long copyTextParts(OutputStream output) throws IOException {
        long idCount = 0;
        for (Iterator<byte[]> parts = openParts(ExportFormat.TEXT); parts.hasNext(); ) {
            byte[] part = parts.next();
            int length = getTextLength(part);
            output.write(part, 0, length);
            idCount += IntStream.range(0, length)
                    .filter(index -> part[index] == '\n')
                    .count();
        }
        return idCount;
    }

    private long writeBitmapsAsText(OutputStream output) throws IOException {
        IdLineWriter writer = new IdLineWriter(output);
        long idCount = 0;
        for (Iterator<byte[]> parts = openParts(ExportFormat.ROARING64); parts.hasNext(); ) {
            for (LongIterator ids = decodeBitmap(parts.next()).getLongIterator(); ids.hasNext(); idCount++) {
                writer.write(ids.next());
            }
        }
        writer.flush();
        return idCount;
    }

    private Iterator<byte[]> openParts(ExportFormat format) {
        return repeatIfOutdated(() -> new PartIterator(format));
    }

    /** Returns the length of a text part without its end marker. */
    private static int getTextLength(byte[] body) {
        ByteBuffer marker = ExportEndMarker.createBuffer();
        int length = body.length - marker.remaining();
        if (length < 0 || !ByteBuffer.wrap(body).position(length).equals(marker)) {
            throw new OrthantException(
                    ErrorCode.TRANSPORT, "the response is incomplete: the text lacks its end marker");
        }
        return length;
    }

    private static Roaring64NavigableMap decodeBitmap(byte[] body) {
        Roaring64NavigableMap part = new Roaring64NavigableMap();
        try {
            part.deserializePortable(new DataInputStream(new ByteArrayInputStream(body)));
        } catch (EOFException e) {
            throw new OrthantException(
                    ErrorCode.TRANSPORT,
                    "the response is incomplete: the bitmap ends after " + body.length + " bytes",
                    e);
        } catch (IOException e) {
            throw new OrthantException(ErrorCode.INTERNAL, "the response is not a portable Roaring bitmap", e);
        }
        return part;
    }

    private <T> T repeatIfOutdated(Supplier<T> reader) {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return reader.get();
            } catch (OrthantException e) {
                if (e.getCode() != ErrorCode.TAG_INCOMPLETE || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                plan = planner.get();
            }
        }
    }

    private static byte[] awaitPart(CompletableFuture<byte[]> body) {
        try {
            return Dispatcher.await(body);
        } catch (OrthantException e) {
            // This part will never match its plan, but a new export can succeed.
            throw e.getCode() == ErrorCode.CONFLICT
                    ? new OrthantException(ErrorCode.TAG_INCOMPLETE, e.getDetail(), e)
                    : e;
        }
    }

    private CompletableFuture<byte[]> fetchPart(ExportPlan.Part part, ExportFormat format, @Nullable String version) {
        // Planning has validated the tags against the whole cluster.
        QueryOptions query = new QueryOptions(part.fromId(), part.toId(), true, timeout);
        // A truncated bitmap fails to deserialize, so it needs no end marker.
        byte[] body = Bodies.encodeExport(expression, format, format == ExportFormat.TEXT, version, query, timeout);
        Request request = new Request(
                "/v1/export", Request.JSON, body, timeout.multipliedBy(TRANSFER_TIMEOUT_FACTOR), RequestKind.SCAN);
        return dispatcher.send(request, dispatcher.getEndpoints().find(part.urls()));
    }

    private final class PartIterator implements Iterator<byte[]> {
        private final ExportFormat format;
        private final ExportPlan fetchedPlan = plan;
        private final Iterator<ExportPlan.Part> remaining = fetchedPlan.parts().iterator();
        private final Deque<CompletableFuture<byte[]>> window = new ArrayDeque<>();

        /** Starts small, so that hundreds of exports do not open thousands of connections at once. */
        private final AtomicInteger windowSize = new AtomicInteger(1);

        /** Waits for the first part, so that an outdated plan fails before any ID is passed on. */
        PartIterator(ExportFormat format) {
            if (format == ExportFormat.ROARING64 && fetchedPlan.idType() == IdType.STRING) {
                throw new OrthantException(
                        ErrorCode.INVALID_REQUEST, "the cluster has string IDs, which can be exported only as text");
            }
            this.format = format;
            fillWindow();
            if (!window.isEmpty()) {
                awaitPart(window.element());
            }
        }

        @Override
        public boolean hasNext() {
            return remaining.hasNext() || !window.isEmpty();
        }

        @Override
        public byte[] next() {
            fillWindow();
            return awaitPart(window.remove());
        }

        private void fillWindow() {
            while (window.size() < windowSize.get() && remaining.hasNext()) {
                long startNanos = System.nanoTime();
                window.add(fetchPart(remaining.next(), format, fetchedPlan.version())
                        .whenComplete((body, failure) -> resizeWindow(System.nanoTime() - startNanos)));
            }
        }

        private void resizeWindow(long partNanos) {
            int maxSize = format == ExportFormat.TEXT ? MAX_TEXT_WINDOW_PARTS : MAX_WINDOW_PARTS;
            windowSize.updateAndGet(
                    size -> partNanos < SLOW_PART_NANOS ? Math.min(maxSize, size + 1) : Math.max(1, size / 2));
        }
    }
}
