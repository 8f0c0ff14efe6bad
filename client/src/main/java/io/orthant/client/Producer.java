package io.orthant.client;

import io.orthant.client.api.Overflow;
import io.orthant.client.api.Update;
import io.orthant.client.api.UpdateResponse;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Batches a stream of updates. Updates of one user apply in the order of the calls, and each takes effect at most once.
 * A call blocks while the cluster is behind. Updates are durable when {@link #flush} returns.
 *
 * <p>If a batch still fails after the client's write timeout, or a waiting caller is interrupted, the producer stops. Once its
 * requests have ended, every call throws that failure. Create a new producer and repeat the updates since the last flush,
 * except for increments, which may have been applied.
 * Thread-safe.
 */
public final class Producer implements AutoCloseable {
    /** At 20 ms per request, four lanes carry 10 million pairs/s. */
    static final int DEFAULT_LANE_COUNT = 4;

    /** Under 45 MB with the longest names and IDs, which is below the limits of a request. */
    static final int DEFAULT_MAX_BATCH_PAIRS = 50_000;

    private static final int MAX_TEXT_BYTES = 256;
    private static final int MAX_VALUE_SCALE = 6;
    private static final BigDecimal VALUE_LIMIT = BigDecimal.TEN.pow(12);
    private static final int MAX_OVERFLOW_COUNT = 10_000;
    private static final Pattern NO_BREAK_SPACE = Pattern.compile("[\\u00A0\\u2007\\u202F]");
    private static final Pattern DIGITS = Pattern.compile("[0-9]{1,19}");
    private static final Pattern INVALID_TEXT_PART = Pattern.compile("[\\p{Cc}\\p{Cs}]|^\\p{Z}|\\p{Z}$");

    interface Sender {
        /** The result completes when the request has ended. The completion of {@code cancellation} ends it early. */
        CompletableFuture<?> sendBatch(int laneIndex, List<Update> updates, CompletableFuture<?> cancellation);

        /** Called after the last batch has ended. */
        default void releaseProducerIds(boolean hasFailed) {}
    }

    private final Sender sender;
    private final int maxBatchPairs;
    private final Lane[] lanes;
    private final AtomicReference<@Nullable OrthantException> failure = new AtomicReference<>();

    /** Fails with {@code failure} once no request is in flight. An earlier report would let one overtake the replacement. */
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    private final AtomicLong unknownCount = new AtomicLong();
    private final List<Overflow> overflows = new ArrayList<>();
    private volatile boolean isClosed;

    Producer(Sender sender, int laneCount, int maxBatchPairs) {
        if (laneCount < 1 || maxBatchPairs < 1) {
            throw new IllegalArgumentException(
                    "laneCount and maxBatchPairs must be positive, but are " + laneCount + " and " + maxBatchPairs);
        }
        this.sender = sender;
        this.maxBatchPairs = maxBatchPairs;
        lanes = new Lane[laneCount];
        Arrays.setAll(lanes, Lane::new);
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
        // A refusal must leave no user queued, since a corrected repetition would double its increment.
        for (long userId : update.userIds()) {
            checkUserId(userId);
        }
        update.stringIds().forEach(userId -> checkText("userId", userId));
        if (update.op().hasValues() || update.op() == Update.Op.ASSIGN) {
            sendInOrder(update);
            return;
        }
        for (long userId : update.userIds()) {
            send(update.op(), update.tag(), userId);
        }
        update.stringIds().forEach(userId -> send(update.op(), update.tag(), userId));
    }

    public void put(String tag, long userId, BigDecimal value) {
        send(Update.put(tag, new long[] {userId}, List.of(value)));
    }

    public void put(String tag, String userId, BigDecimal value) {
        send(Update.put(tag, List.of(userId), List.of(value)));
    }

    public void increment(String tag, long userId, BigDecimal value) {
        send(Update.increment(tag, new long[] {userId}, List.of(value)));
    }

    public void increment(String tag, String userId, BigDecimal value) {
        send(Update.increment(tag, List.of(userId), List.of(value)));
    }

    /** See {@link Update#assign}. */
    public void assign(String prefix, @Nullable String tag, long userId) {
        send(Update.assign(prefix, tag, userId));
    }

    public void assign(String prefix, @Nullable String tag, String userId) {
        send(Update.assign(prefix, tag, List.of(userId)));
    }

    /**
     * Waits until every earlier update is durable.
     *
     * @throws OverflowException with the first 10,000 increments that have overflowed since the last flush; the producer stays usable
     */
    public void flush() {
        awaitCompletion();
        reportOverflows();
    }

    private void awaitCompletion() {
        try {
            getCompletion().get();
        } catch (ExecutionException e) {
            throw awaitTermination();
        } catch (InterruptedException e) {
            throw abortProducer(e);
        }
    }

    /** Like {@link #flush}. */
    public CompletableFuture<Void> flushAsync() {
        return getCompletion().thenRun(this::reportOverflows);
    }

    private void reportOverflows() {
        synchronized (overflows) {
            if (!overflows.isEmpty()) {
                OverflowException exception = new OverflowException(overflows);
                overflows.clear();
                throw exception;
            }
        }
    }

    private void recordResponse(UpdateResponse response) {
        if (response.matches() != null) {
            unknownCount.addAndGet(response.matches().unknownCount());
        }
        if (response.overflows() != null) {
            synchronized (overflows) {
                response.overflows().stream()
                        .limit(MAX_OVERFLOW_COUNT - overflows.size())
                        .forEach(overflows::add);
            }
        }
    }

    private CompletableFuture<Void> getCompletion() {
        if (failure.get() != null) {
            return termination.copy();
        }
        return CompletableFuture.allOf(
                Arrays.stream(lanes).map(Lane::getCompletion).toArray(CompletableFuture<?>[]::new));
    }

    /** Returns how many of the durable pairs were skipped because the token adds only known users. */
    public long getUnknownCount() {
        return unknownCount.get();
    }

    /** Flushes, and refuses further updates. */
    @Override
    public void close() {
        isClosed = true;
        awaitCompletion();
        sender.releaseProducerIds(false);
        reportOverflows();
    }

    /** Starts no further request. Those in flight continue, since a node applies a request whose connection was closed. */
    private void stopProducer(OrthantException cause) {
        OrthantException reported = cause.toPartialWriteFailure(
                "the producer has stopped, and any update since the last flush may be missing");
        if (failure.compareAndSet(null, reported)) {
            CompletableFuture.allOf(Arrays.stream(lanes).map(Lane::stopLane).toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> {
                        sender.releaseProducerIds(true);
                        termination.completeExceptionally(reported);
                        Arrays.stream(lanes).forEach(lane -> lane.failBatches(reported));
                    });
        }
    }

    private OrthantException abortProducer(InterruptedException cause) {
        Thread.currentThread().interrupt();
        stopProducer(new OrthantException(ErrorCode.INTERNAL, "interrupted while waiting for the cluster", cause));
        Arrays.stream(lanes).forEach(lane -> lane.cancellation.complete(null));
        return awaitTermination();
    }

    /** Returns the failure with the caller's stack trace. */
    private OrthantException awaitTermination() {
        OrthantException cause = termination
                .handle((ignored, thrown) -> OrthantException.from(thrown))
                .join();
        return new OrthantException(cause.getCode(), cause.getDetail(), cause.getFailedRanges(), cause);
    }

    private void send(Update.Op op, String tag, long userId) {
        selectLane(userId).append(batch -> batch.append(op, tag, userId, null));
    }

    private void send(Update.Op op, String tag, String userId) {
        selectLane(userId).append(batch -> batch.append(op, tag, 0, userId));
    }

    private void sendInOrder(Update update) {
        boolean isAssignment = update.op() == Update.Op.ASSIGN;
        String tag = isAssignment && update.tag().isEmpty() ? "" : normalizeTag(update.tag());
        String prefix = isAssignment ? normalizeText(update.prefix()) : "";
        if (isAssignment) {
            // A prefix may end with a space.
            checkText("prefix", prefix.stripTrailing());
            if (!tag.isEmpty() && !tag.startsWith(prefix)) {
                throw new IllegalArgumentException("tag '" + tag + "' does not start with prefix '" + prefix + "'");
            }
        }
        update.values().forEach(Producer::checkValue);
        for (int index = 0; index < update.getUserCount(); index++) {
            String userId = update.formatUserId(index);
            BigDecimal value = isAssignment ? null : update.values().get(index);
            Lane lane = index < update.userIds().length ? selectLane(update.userIds()[index]) : selectLane(userId);
            lane.append(batch -> batch.appendInOrder(update.op(), tag, prefix, userId, value));
        }
    }

    private static void checkValue(BigDecimal value) {
        if (value.abs().compareTo(VALUE_LIMIT) >= 0
                || value.stripTrailingZeros().scale() > MAX_VALUE_SCALE) {
            throw new IllegalArgumentException("value must have at most " + MAX_VALUE_SCALE
                    + " decimal places and an absolute value below 10^12, but is " + value);
        }
    }

    private Lane selectLane(String userId) {
        checkText("userId", userId);
        // "42" and 42 are one user, whose updates must share a lane.
        long laneKey =
                DIGITS.matcher(userId).matches() ? Long.parseUnsignedLong(userId) : (long) userId.hashCode() << 16;
        return getLane(laneKey);
    }

    private Lane selectLane(long userId) {
        checkUserId(userId);
        return getLane(userId);
    }

    private static void checkUserId(long userId) {
        if (userId < 0) {
            throw new IllegalArgumentException("userId must not be negative, but is " + userId);
        }
    }

    /** A lane owns whole chunks, so a batch has long runs of IDs for each range that it touches. */
    private Lane getLane(long laneKey) {
        return lanes[(int) ((laneKey >>> 16) % lanes.length)];
    }

    /** Must agree with the server, or a batch would reorder the updates of two spellings of one tag. */
    private static String normalizeTag(String tag) {
        String normalized = normalizeText(tag);
        checkText("tag", normalized);
        return normalized;
    }

    private static String normalizeText(String text) {
        return NO_BREAK_SPACE
                .matcher(Normalizer.normalize(text, Normalizer.Form.NFC))
                .replaceAll(" ");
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
        private final int index;
        private Batch filling = new Batch();
        private CompletableFuture<Void> lastSent = CompletableFuture.completedFuture(null);

        /** Completes normally when the latest request has ended, with any outcome. */
        private CompletableFuture<Void> requestEnd = CompletableFuture.completedFuture(null);

        private volatile CompletableFuture<Void> cancellation = new CompletableFuture<>();
        private boolean isSending;

        Lane(int index) {
            this.index = index;
        }

        void append(Consumer<Batch> pairWriter) {
            boolean hasFailed;
            try {
                synchronized (this) {
                    while (filling.pairCount >= maxBatchPairs && failure.get() == null) {
                        wait();
                    }
                    hasFailed = failure.get() != null;
                    if (!hasFailed) {
                        if (isClosed) {
                            throw new IllegalStateException("the producer is closed");
                        }
                        pairWriter.accept(filling);
                        if (isSending) {
                            return;
                        }
                        isSending = true;
                    }
                }
                if (hasFailed) {
                    termination.get();
                }
            } catch (ExecutionException e) {
                throw awaitTermination();
            } catch (InterruptedException e) {
                throw abortProducer(e);
            }
            sendNextBatch();
        }

        synchronized CompletableFuture<Void> getCompletion() {
            return filling.pairCount > 0 ? filling.completion : lastSent;
        }

        /** Wakes the blocked callers, and returns the end of the lane's last request. */
        synchronized CompletableFuture<Void> stopLane() {
            notifyAll();
            return requestEnd;
        }

        void failBatches(OrthantException cause) {
            List<CompletableFuture<Void>> completions;
            synchronized (this) {
                completions = List.of(lastSent, filling.completion);
            }
            completions.forEach(completion -> completion.completeExceptionally(cause));
        }

        private void sendNextBatch() {
            Batch batch;
            CompletableFuture<Void> end = new CompletableFuture<>();
            CompletableFuture<Void> requestCancellation = new CompletableFuture<>();
            synchronized (this) {
                isSending = filling.pairCount > 0 && failure.get() == null;
                if (!isSending) {
                    return;
                }
                batch = filling;
                filling = new Batch();
                lastSent = batch.completion;
                requestEnd = end;
                cancellation = requestCancellation;
                notifyAll();
            }
            CompletableFuture.completedFuture(batch)
                    .thenCompose(sent -> sender.sendBatch(index, sent.toUpdates(), requestCancellation))
                    // Asynchronous, so that encoding the next batch does not delay the responses of other requests.
                    .whenCompleteAsync(
                            (response, cause) -> {
                                if (cause != null) {
                                    stopProducer(OrthantException.from(cause));
                                } else if (response instanceof UpdateResponse result) {
                                    recordResponse(result);
                                }
                                end.complete(null);
                                sendNextBatch();
                                if (cause == null) {
                                    batch.completion.complete(null);
                                }
                            },
                            Futures.EXECUTOR);
        }
    }

    /** Groups adds and removes by tag, since those of different tags commute. Any other pair ends the groups, and stays in order. */
    private static final class Batch {
        final CompletableFuture<Void> completion = new CompletableFuture<>();
        Map<String, TagPairs> pairsByTag = new HashMap<>();
        final List<Update> earlierUpdates = new ArrayList<>();
        final Set<String> runUserIds = new LinkedHashSet<>();
        final List<BigDecimal> runValues = new ArrayList<>();

        /** What the latest pairs in order share. They precede {@link #pairsByTag}. */
        @Nullable
        RunKey runKey;

        int pairCount;

        private record RunKey(Update.Op op, String tag, String prefix) {}

        void appendInOrder(Update.Op op, String tag, String prefix, String userId, @Nullable BigDecimal value) {
            RunKey key = new RunKey(op, tag, prefix);
            // A node would add up the increments of a repeated user, and refuse the batch if that overflows.
            if (!key.equals(runKey) || !pairsByTag.isEmpty() || runUserIds.contains(userId)) {
                toUpdates();
                runKey = key;
            }
            runUserIds.add(userId);
            if (value != null) {
                runValues.add(value);
            }
            pairCount++;
        }

        void append(Update.Op op, String tag, long userId, @Nullable String stringId) {
            TagPairs pairs = pairsByTag.get(tag);
            if (pairs == null) {
                pairs = pairsByTag.computeIfAbsent(normalizeTag(tag), name -> new TagPairs());
            }
            pairs.append(op == Update.Op.ADD ? userId : ~userId, stringId);
            pairCount++;
        }

        List<Update> toUpdates() {
            if (runKey != null) {
                earlierUpdates.add(new Update(
                        runKey.op(),
                        runKey.tag(),
                        new long[0],
                        List.copyOf(runUserIds),
                        List.copyOf(runValues),
                        runKey.prefix()));
                runKey = null;
                runUserIds.clear();
                runValues.clear();
            }
            pairsByTag.forEach((tag, pairs) -> pairs.addUpdatesTo(tag, earlierUpdates));
            pairsByTag = pairsByTag.isEmpty() ? pairsByTag : new HashMap<>();
            return earlierUpdates;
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
