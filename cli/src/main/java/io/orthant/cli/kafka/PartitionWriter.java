package io.orthant.cli.kafka;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the records of one partition in order, with one request in flight.
 *
 * <p>A request's sequence is the offset of its last record, and a request starts where acknowledged ones end. So a range
 * that has seen sequence {@code s} holds all its updates through offset {@code s}, whichever consumer sent them and however
 * it batched them. A conflict therefore means that the request's updates are already applied.
 *
 * <p>A request that held both applied and new records would apply whole, and undo other clients' writes such as a deletion. So
 * each request's last offset is committed before it is sent, and the next consumer ends a request there too.
 */
final class PartitionWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionWriter.class);

    /** Reached only when catching up; at about 30 ms per request, one partition then exceeds 500,000 updates/s. */
    private static final int MAX_REQUEST_PAIRS = 20_000;

    /** When catching up, later requests are prepared while one is in flight, so that their commit adds no delay. */
    private static final int MAX_PREPARED_REQUEST_COUNT = 3;

    /** The client has already retried for its whole timeout; this only prevents a spin. */
    private static final long RETRY_PAUSE_MILLIS = 500;

    /**
     * A record that waits for its request.
     *
     * @param nextPosition what to commit after it; the leader epoch lets the next consumer detect a truncated log
     * @param update null for skipped offsets, and for a record that went to the dead-letter file
     */
    private record Entry(
            long offset,
            OffsetAndMetadata nextPosition,
            @Nullable Update update) {
        int getWeight() {
            return update == null ? 1 : Math.max(1, update.getUserCount());
        }
    }

    private record Request(List<Update> updates, int weight, long lastOffset, OffsetAndMetadata nextPosition) {}

    private final String partitionName;
    private final String producerId;
    private final KafkaIngest.UpdateSender sender;
    private final Deque<Entry> backlog = new ArrayDeque<>();
    private long backlogWeight;

    /** Prepared and unacknowledged; only the first can be in flight. */
    private final Deque<Request> requests = new ArrayDeque<>();

    private @Nullable CompletableFuture<Long> response;
    private List<Long> committedLastOffsets = List.of();
    private OffsetAndMetadata acknowledgedPosition;

    /** The bounds of the unacknowledged requests of this and earlier consumers. */
    private final NavigableSet<Long> requestLastOffsets;

    private boolean hasReportedReplay;

    PartitionWriter(
            String partitionName,
            String producerId,
            KafkaIngest.UpdateSender sender,
            OffsetAndMetadata startPosition,
            List<Long> requestLastOffsets) {
        acknowledgedPosition = startPosition;
        this.requestLastOffsets = new TreeSet<>(requestLastOffsets);
        this.partitionName = partitionName;
        this.producerId = producerId;
        this.sender = sender;
    }

    void addRecord(OffsetAndMetadata nextPosition, @Nullable Update update) {
        Entry entry = new Entry(nextPosition.offset() - 1, nextPosition, update);
        backlog.add(entry);
        backlogWeight += entry.getWeight();
    }

    /** Passes transaction markers and aborted records, whose expiry would otherwise look like a loss of updates. */
    void skipTo(OffsetAndMetadata position) {
        Entry last = backlog.pollLast();
        if (last == null) {
            addRecord(position, null);
        } else {
            backlog.add(new Entry(last.offset(), position, last.update()));
        }
    }

    /** Returns about the number of pairs that wait behind the first request. */
    long getBacklogWeight() {
        return backlogWeight
                + requests.stream().skip(1).mapToInt(Request::weight).sum();
    }

    boolean isIdle() {
        return requests.isEmpty() && backlog.isEmpty();
    }

    OffsetAndMetadata getAcknowledgedPosition() {
        return acknowledgedPosition;
    }

    List<Long> listRequestLastOffsets() {
        return List.copyOf(requestLastOffsets);
    }

    boolean hasUncommittedRequest() {
        return requests.stream().anyMatch(request -> !committedLastOffsets.contains(request.lastOffset()));
    }

    /** Allows the requests that end at these offsets to be sent. */
    void setCommittedLastOffsets(List<Long> offsets) {
        committedLastOffsets = offsets;
    }

    /**
     * Handles a finished request and starts the next, without blocking. Returns the number of newly acknowledged pairs.
     *
     * @throws OrthantException if a retry cannot help
     */
    long advance() {
        long pairCount = 0;
        if (response != null && response.isDone()) {
            if (!response.isCompletedExceptionally()) {
                pairCount = response.join();
            } else if (!isReplay(OrthantException.from(response.exceptionNow()))) {
                response = CompletableFuture.runAsync(
                                () -> {}, CompletableFuture.delayedExecutor(RETRY_PAUSE_MILLIS, TimeUnit.MILLISECONDS))
                        .thenCompose(_ -> sendRequest());
                return 0;
            }
            acknowledgedPosition = requests.removeFirst().nextPosition();
            requestLastOffsets.headSet(acknowledgedPosition.offset()).clear();
            response = null;
        }
        while (requests.isEmpty()
                ? !backlog.isEmpty()
                : backlogWeight >= MAX_REQUEST_PAIRS && requests.size() < MAX_PREPARED_REQUEST_COUNT) {
            prepareRequest();
        }
        Request next = requests.peekFirst();
        if (response == null && next != null && committedLastOffsets.contains(next.lastOffset())) {
            response = next.updates().isEmpty() ? CompletableFuture.completedFuture(0L) : sendRequest();
        }
        return pairCount;
    }

    /** Encodes on another thread, because it costs about as much as the decoding that limits the consumer's. */
    private CompletableFuture<Long> sendRequest() {
        Request request = requests.getFirst();
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(_ -> sender.sendUpdates(request.updates(), producerId, request.lastOffset()));
    }

    private void prepareRequest() {
        List<Update> updates = new ArrayList<>();
        int weight = 0;
        long maxOffset = Objects.requireNonNullElse(
                requestLastOffsets.ceiling(backlog.getFirst().offset()), Long.MAX_VALUE);
        Entry entry;
        do {
            entry = backlog.removeFirst();
            weight += entry.getWeight();
            if (entry.update() != null) {
                updates.add(entry.update());
            }
        } while (!backlog.isEmpty()
                && backlog.getFirst().offset() <= maxOffset
                && weight + backlog.getFirst().getWeight() <= MAX_REQUEST_PAIRS);
        backlogWeight -= weight;
        requests.add(new Request(updates, weight, entry.offset(), entry.nextPosition()));
        requestLastOffsets.add(entry.offset());
    }

    /** Returns true for a conflict and false for an error that is worth a retry, and throws any other. */
    private boolean isReplay(OrthantException failure) {
        if (failure.getCode() == ErrorCode.CONFLICT) {
            if (!hasReportedReplay) {
                LOGGER.warn(
                        "{}: this group has already applied records beyond offset {}, so they are not applied again."
                                + " That is normal after a crash or rebalance; to apply them again, use a new --group",
                        partitionName,
                        requests.getFirst().lastOffset());
            }
            hasReportedReplay = true;
            return true;
        }
        if (!failure.getCode().isRetryable()) {
            throw failure;
        }
        LOGGER.warn(
                "{}: retrying through offset {} after {}",
                partitionName,
                requests.getFirst().lastOffset(),
                failure.getMessage());
        return false;
    }
}
