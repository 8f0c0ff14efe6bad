package io.orthant.client;

import io.orthant.client.api.Update;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Batches a stream of updates. Updates of one user apply in the order of the calls, and each takes effect at most once.
 * A call blocks while the cluster is behind. Updates are durable when {@link #flush} returns.
 *
 * <p>If a batch still fails after the client's write timeout, every later call throws that failure. Create a new
 * producer and repeat the updates since the last flush. Thread-safe.
 */
public final class Producer implements AutoCloseable {
    /** At 20 ms per request, four lanes carry 10 million pairs/s. */
    static final int DEFAULT_LANE_COUNT = 4;

    /** Under 20 MB with the longest tag names, far below the limits of a request. */
    static final int DEFAULT_MAX_BATCH_PAIRS = 50_000;

    private static final int MAX_TEXT_BYTES = 256;
    private static final Pattern NO_BREAK_SPACE = Pattern.compile("[\\u00A0\\u2007\\u202F]");
    private static final Pattern DIGITS = Pattern.compile("[0-9]{1,19}");
    private static final Pattern INVALID_TEXT_PART = Pattern.compile("[\\p{Cc}\\p{Cs}]|^\\p{Z}|\\p{Z}$");

    private final Function<List<Update>, CompletableFuture<?>> sender;
    private final int maxBatchPairs;
    private final Lane[] lanes;
    private volatile @Nullable OrthantException failure;
    private volatile boolean isClosed;

    Producer(Function<List<Update>, CompletableFuture<?>> sender, int laneCount, int maxBatchPairs) {
        if (laneCount < 1 || maxBatchPairs < 1) {
            throw new IllegalArgumentException(
                    "laneCount and maxBatchPairs must be positive, but are " + laneCount + " and " + maxBatchPairs);
        }
        this.sender = sender;
        this.maxBatchPairs = maxBatchPairs;
        lanes = new Lane[laneCount];
        Arrays.setAll(lanes, index -> new Lane());
    }

    public void add(String tag, long userId) {
        send(Update.Op.ADD, tag, userId);
    }

    public void add(String tag, String userId) {
        send(Update.Op.ADD, tag, userId);
    }

    public void remove(String tag, String userId) {
        send(Update.Op.REMOVE, tag, userId);
    }

    public void remove(String tag, long userId) {
        send(Update.Op.REMOVE, tag, userId);
    }

    public void send(Update update) {
        if (update.op().deletesUsers()) {
            throw new IllegalArgumentException("a producer groups updates by tag, so it takes no " + update.op()
                    + "; flush it, then call deleteUsers or suppressUsers");
        }
        for (long userId : update.userIds()) {
            send(update.op(), update.tag(), userId);
        }
        update.stringIds().forEach(userId -> send(update.op(), update.tag(), userId));
    }

    /** Waits until every earlier update is durable. */
    public void flush() {
        Dispatcher.await(flushAsync());
    }

    /** Returns a future that completes when every earlier update is durable. */
    public CompletableFuture<Void> flushAsync() {
        return CompletableFuture.allOf(
                Arrays.stream(lanes).map(Lane::getCompletion).toArray(CompletableFuture<?>[]::new));
    }

    /** Flushes, and refuses further updates. */
    @Override
    public void close() {
        isClosed = true;
        flush();
    }

    private void send(Update.Op op, String tag, long userId) {
        if (userId < 0) {
            throw new IllegalArgumentException("userId must not be negative, but is " + userId);
        }
        selectLane(userId).append(op, tag, userId, null);
    }

    private void send(Update.Op op, String tag, String userId) {
        checkText("userId", userId);
        // "42" and 42 are one user, whose updates must share a lane.
        long laneKey =
                DIGITS.matcher(userId).matches() ? Long.parseUnsignedLong(userId) : (long) userId.hashCode() << 16;
        selectLane(laneKey).append(op, tag, 0, userId);
    }

    /** A lane owns whole chunks, so a batch has long runs of IDs for each range that it touches. */
    private Lane selectLane(long userId) {
        return lanes[(int) ((userId >>> 16) % lanes.length)];
    }

    /** Must agree with the server, or a batch would reorder the updates of two spellings of one tag. */
    private static String normalizeTag(String tag) {
        String normalized = NO_BREAK_SPACE
                .matcher(Normalizer.normalize(tag, Normalizer.Form.NFC))
                .replaceAll(" ");
        checkText("tag", normalized);
        return normalized;
    }

    /** Refuses here what would make the server refuse the whole batch. */
    private static void checkText(String name, String text) {
        int byteCount = text.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount == 0 || byteCount > MAX_TEXT_BYTES) {
            throw new IllegalArgumentException(
                    name + " must have 1 to " + MAX_TEXT_BYTES + " UTF-8 bytes, but has " + byteCount);
        }
        if (INVALID_TEXT_PART.matcher(text).find()) {
            throw new IllegalArgumentException(
                    name + " '" + text + "' has a control character, an unpaired surrogate, or a space at an end");
        }
    }

    /** One request in flight, and the batch that fills meanwhile. An idle lane sends at once, so there is no timer. */
    private final class Lane {
        private Batch filling = new Batch();
        private CompletableFuture<Void> lastSent = CompletableFuture.completedFuture(null);
        private boolean isSending;

        void append(Update.Op op, String tag, long userId, @Nullable String stringId) {
            synchronized (this) {
                awaitSpace();
                OrthantException earlier = failure;
                if (earlier != null) {
                    throw new OrthantException(
                            earlier.getCode(), earlier.getDetail(), earlier.getFailedRanges(), earlier);
                }
                if (isClosed) {
                    throw new IllegalStateException("the producer is closed");
                }
                filling.append(op, tag, userId, stringId);
                if (isSending) {
                    return;
                }
                isSending = true;
            }
            sendNextBatch();
        }

        synchronized CompletableFuture<Void> getCompletion() {
            return filling.pairCount > 0 ? filling.completion : lastSent;
        }

        private void awaitSpace() {
            try {
                while (filling.pairCount >= maxBatchPairs && failure == null) {
                    wait();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new OrthantException(ErrorCode.INTERNAL, "interrupted while waiting for buffer space", e);
            }
        }

        private void sendNextBatch() {
            Batch batch;
            synchronized (this) {
                isSending = filling.pairCount > 0;
                if (!isSending) {
                    return;
                }
                batch = filling;
                filling = new Batch();
                lastSent = batch.completion;
                notifyAll();
            }
            OrthantException earlier = failure;
            CompletableFuture<?> sent = earlier != null
                    ? CompletableFuture.failedFuture(earlier)
                    : CompletableFuture.completedFuture(batch.toUpdates()).thenCompose(sender::apply);
            // Asynchronous, so that encoding the next batch does not delay the responses of other requests.
            sent.whenCompleteAsync((response, cause) -> {
                if (cause == null) {
                    batch.completion.complete(null);
                } else {
                    failure = OrthantException.from(cause);
                    batch.completion.completeExceptionally(cause);
                }
                sendNextBatch();
            });
        }
    }

    /** Groups pairs by tag. Updates of different tags commute, so only the order within a tag is kept. */
    private static final class Batch {
        final CompletableFuture<Void> completion = new CompletableFuture<>();
        final Map<String, TagPairs> pairsByTag = new HashMap<>();
        int pairCount;

        void append(Update.Op op, String tag, long userId, @Nullable String stringId) {
            TagPairs pairs = pairsByTag.get(tag);
            if (pairs == null) {
                pairs = pairsByTag.computeIfAbsent(normalizeTag(tag), name -> new TagPairs());
            }
            pairs.append(op == Update.Op.ADD ? userId : ~userId, stringId);
            pairCount++;
        }

        List<Update> toUpdates() {
            List<Update> updates = new ArrayList<>(pairsByTag.size());
            pairsByTag.forEach((tag, pairs) -> pairs.addUpdatesTo(tag, updates));
            return updates;
        }
    }

    /** The IDs of one tag in call order; a removal is stored as the complement of its ID. */
    private static final class TagPairs {
        private long[] values = new long[2];
        private int size;

        /** Empty until the first string ID. From then on it holds every ID as text, and only the signs of {@code values} count. */
        private final List<String> texts = new ArrayList<>();

        void append(long value, @Nullable String stringId) {
            if (size == values.length) {
                values = Arrays.copyOf(values, 2 * size);
            }
            values[size++] = value;
            if (stringId != null || !texts.isEmpty()) {
                for (int index = texts.size(); index < size; index++) {
                    texts.add(
                            stringId != null && index == size - 1
                                    ? stringId
                                    : Long.toString(Math.max(values[index], ~values[index])));
                }
            }
        }

        void addUpdatesTo(String tag, List<Update> updates) {
            int end;
            for (int start = 0; start < size; start = end) {
                boolean isRemove = values[start] < 0;
                for (end = start; end < size && values[end] < 0 == isRemove; end++) {
                    values[end] = isRemove ? ~values[end] : values[end];
                }
                Update.Op op = isRemove ? Update.Op.REMOVE : Update.Op.ADD;
                updates.add(
                        texts.isEmpty()
                                ? new Update(op, tag, Arrays.copyOfRange(values, start, end))
                                : new Update(op, tag, texts.subList(start, end)));
            }
        }
    }
}
