package io.orthant.cli.kafka;

import io.orthant.cli.kafka.PartitionCursor.Claim;
import io.orthant.cli.kafka.PartitionCursor.ReadSpan;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Update;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of one partition in order, with one request in flight.
 *
 * <p>A request's sequence is its last offset, and a range applies a request with a new sequence whole. So all consumers must send
 * the same requests: each one is claimed in the partition's cursor before it is sent, and the next consumer repeats exactly the claimed
 * records. The bounds are also committed to Kafka, where releases without cursors keep theirs. See journal/kafka-cursor.md.
 */
final class PartitionWriter {
    /** Reached only when catching up. */
    private static final int MAX_REQUEST_PAIRS = 20_000;

    /** When catching up, later requests are prepared while one is in flight, so that their commit adds no delay. */
    private static final int MAX_PREPARED_REQUEST_COUNT = 3;

    /** After a reset, this many records go alone: one before a request that the cursor lacks then gets a conflict. */
    private static final int PROBE_REQUEST_COUNT = 8;

    /** Ranges recognize a duplicate for 30 days; the difference allows for the clocks of two consumers. */
    private static final Duration MAX_CLAIM_AGE = Duration.ofDays(29);

    /** A new Kafka leader can briefly report an earlier end of the log. */
    private static final Duration MISSING_RECORD_TIMEOUT = Duration.ofSeconds(5);

    private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /**
     * A record that waits for its request.
     *
     * @param nextPosition what to commit after it; the leader epoch lets the next consumer detect a truncated log
     * @param update null for skipped offsets, and for a record that went to the dead-letter file
     * @param checksum 0 for skipped offsets
     * @param largeRecord the record itself if it needs its own request, which a node may refuse for its size
     */
    private record Entry(
            long offset,
            OffsetAndMetadata nextPosition,
            @Nullable Update update,
            long checksum,
            @Nullable RecordFingerprint fingerprint,
            @Nullable ConsumerRecord<byte[], byte[]> largeRecord) {
        int getWeight() {
            return update == null ? 1 : Math.max(1, update.getUserCount());
        }
    }

    private record Request(
            List<Update> updates,
            int weight,
            long lastOffset,
            OffsetAndMetadata nextPosition,
            long checksum,
            @Nullable RecordFingerprint lastRecord,
            @Nullable ConsumerRecord<byte[], byte[]> largeRecord) {}

    private final String partitionName;
    private final KafkaIngest.Settings settings;
    private final KafkaIngest.UpdateSender sender;
    private final CursorHandle handle;
    private final BiConsumer<ConsumerRecord<byte[], byte[]>, String> invalidRecordHandler;
    private final long firstOffset;
    private final long startOffset;
    private final long inheritedCommitOffset;
    private final @Nullable Claim inheritedClaim;
    private final Deque<Entry> backlog = new ArrayDeque<>();
    private long backlogWeight;

    /** Prepared and unacknowledged; only the first can be in flight. */
    private final Deque<Request> requests = new ArrayDeque<>();

    private @Nullable RetriedCall<Long> response;
    private List<Long> committedLastOffsets = List.of();
    private OffsetAndMetadata acknowledgedPosition;
    private @Nullable RecordFingerprint lastAcknowledgedRecord;

    /** The bounds of the unacknowledged requests of this and earlier consumers. */
    private final NavigableSet<Long> requestLastOffsets;

    /** The last offset that an earlier consumer may have sent, or -1. */
    private final long inheritedLastOffset;

    private @Nullable RecordFingerprint lastReadRecord;
    private final @Nullable ReadSpan inheritedSpan;
    private final long spanStartOffset;
    private long maxReadTimestamp;
    private int orderedPartitionCount;
    private long readOffset;
    private long preparedLastOffset;
    private int partitionCount;
    private int remainingProbeCount;
    private @Nullable Long logEndReachedNanos;
    private boolean hasUnexplainedConflict;
    private @Nullable RuntimeException refusal;

    /** @param invalidRecordHandler sets a record aside, or throws {@link IllegalArgumentException} */
    PartitionWriter(
            String partitionName,
            KafkaIngest.Settings settings,
            KafkaIngest.UpdateSender sender,
            CursorHandle handle,
            StartResolver.Start start,
            BiConsumer<ConsumerRecord<byte[], byte[]>, String> invalidRecordHandler) {
        this.partitionName = partitionName;
        this.settings = settings;
        this.sender = sender;
        this.handle = handle;
        this.invalidRecordHandler = invalidRecordHandler;
        firstOffset = start.cursor().firstOffset();
        startOffset = start.cursor().offset();
        inheritedCommitOffset = start.committedOffset();
        inheritedClaim = start.cursor().claim();
        partitionCount = start.cursor().partitionCount();
        acknowledgedPosition = start.cursor().toPosition();
        lastAcknowledgedRecord = start.cursor().lastRecord();
        lastReadRecord = lastAcknowledgedRecord;
        inheritedSpan = start.cursor().readSpan();
        spanStartOffset = start.cursor().resolveReadSpan().startOffset();
        maxReadTimestamp = start.cursor().resolveReadSpan().maxTimestamp();
        orderedPartitionCount = start.cursor().orderedPartitionCount();
        readOffset = acknowledgedPosition.offset();
        preparedLastOffset = readOffset - 1;
        requestLastOffsets = new TreeSet<>(start.requestLastOffsets());
        inheritedLastOffset = requestLastOffsets.isEmpty() ? -1 : requestLastOffsets.last();
        remainingProbeCount = start.isSetByOperator() ? PROBE_REQUEST_COUNT : 0;
    }

    void addRecord(ConsumerRecord<byte[], byte[]> record, @Nullable Update update) {
        // Unlike the claim's checksum, this also holds after compaction.
        if (inheritedClaim != null
                && inheritedSpan != null
                && record.offset() <= inheritedClaim.lastOffset()
                && record.timestamp() > inheritedSpan.maxTimestamp()) {
            throw createTruncationError(inheritedClaim.lastOffset());
        }
        maxReadTimestamp = Math.max(maxReadTimestamp, record.timestamp());
        RecordFingerprint fingerprint = RecordFingerprint.of(record);
        lastReadRecord = fingerprint;
        addEntry(new Entry(
                record.offset(),
                new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""),
                update,
                (record.offset() + 1) << Integer.SIZE | fingerprint.valueChecksum(),
                fingerprint,
                update != null && update.getUserCount() > MAX_REQUEST_PAIRS ? record : null));
    }

    /**
     * Passes transaction markers and aborted records, whose expiry would otherwise look like a loss of updates. The position after
     * an empty fetch has no leader epoch, so it must not replace the known one.
     */
    void skipTo(OffsetAndMetadata position) {
        if (position.offset() > readOffset) {
            addEntry(new Entry(position.offset() - 1, position, null, 0, null, null));
        }
    }

    /** Returns about the number of pairs that wait behind the first request, or 0 while the next request lacks records. */
    long getBacklogWeight() {
        if (requests.isEmpty() && isAwaitingReplay()) {
            return 0;
        }
        return backlogWeight
                + requests.stream().skip(1).mapToInt(Request::weight).sum();
    }

    /** Returns whether nothing is left to do without further records. */
    boolean isIdle() {
        return refusal != null || (requests.isEmpty() && handle.isCurrent());
    }

    /** Returns whether the next request is one of an earlier consumer, and its records have not all been read. */
    boolean isAwaitingReplay() {
        Long bound = requestLastOffsets.higher(preparedLastOffset);
        return bound != null && bound >= readOffset;
    }

    /** Returns whether an earlier consumer may have sent the record at {@code offset}. */
    boolean isInherited(long offset) {
        return offset <= inheritedLastOffset;
    }

    /** Throws if the log has ended for some seconds before a record that an earlier consumer has read. */
    void checkLogEnd(boolean isAtLogEnd) {
        if (!isAtLogEnd) {
            logEndReachedNanos = null;
        } else if (logEndReachedNanos == null) {
            logEndReachedNanos = System.nanoTime();
        } else if (System.nanoTime() - logEndReachedNanos > MISSING_RECORD_TIMEOUT.toNanos()) {
            throw createTruncationError(inheritedLastOffset);
        }
    }

    /** Returns whether another consumer has changed the cursor, so that a new writer must start from it. */
    boolean isSuperseded() {
        return handle.isSuperseded();
    }

    /** Returns the error of a request whose records the cluster does not accept. This writer then sends nothing more. */
    @Nullable
    RuntimeException getRefusal() {
        return refusal;
    }

    OffsetAndMetadata getAcknowledgedPosition() {
        return acknowledgedPosition;
    }

    /** Returns the first offset that the cluster has acknowledged neither to this consumer nor to an earlier one. */
    long getFirstUnappliedOffset() {
        return Math.max(acknowledgedPosition.offset(), inheritedCommitOffset);
    }

    /** Returns the cursor that would follow the acknowledgement of all records that were read. */
    PartitionCursor createReadCursor() {
        return new PartitionCursor(
                firstOffset,
                readOffset,
                null,
                partitionCount,
                null,
                lastReadRecord,
                new ReadSpan(spanStartOffset, maxReadTimestamp),
                orderedPartitionCount,
                null);
    }

    int getOrderedPartitionCount() {
        return orderedPartitionCount;
    }

    void setOrderedPartitionCount(int count) {
        orderedPartitionCount = count;
    }

    String getTagPrefix() {
        return handle.getTagPrefix();
    }

    RecoveryState getRecoveryState() {
        return handle.getRecoveryState();
    }

    /** Returns 0 while the stored cursor lacks a skip, such as a reset, that only the commit records. */
    long getCursorSequence() {
        PartitionCursor cursor = handle.getCursor();
        return cursor != null && cursor.offset() >= startOffset ? handle.getStoredSequence() : 0;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    void setPartitionCount(int count) {
        partitionCount = count;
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
        if (refusal != null) {
            return 0;
        }
        long pairCount = pollResponse();
        while (canPrepareRequest()) {
            prepareRequest();
        }
        if (refusal != null || response != null || !handle.pollCurrent()) {
            return pairCount;
        }
        Request next = requests.peekFirst();
        if (next == null) {
            if (requestLastOffsets.isEmpty() && !createCursor(null).equals(handle.getCursor())) {
                handle.startWrite(createCursor(null));
            }
        } else if (hasUnexplainedConflict) {
            throw new KafkaException("the cluster has applied offsets of " + partitionName + " beyond "
                    + next.lastOffset() + " for group " + settings.groupId()
                    + ", but has no cursor for them, so the group's"
                    + " offsets were moved back or Kafka's log was truncated; reset the offset to the first record that is"
                    + " not applied, under a new --group if the log was truncated or the cluster has returned to an"
                    + " older state");
        } else if (committedLastOffsets.contains(next.lastOffset())) {
            startRequest(next);
        }
        return pairCount;
    }

    private void addEntry(Entry entry) {
        backlog.add(entry);
        backlogWeight += entry.getWeight();
        readOffset = entry.offset() + 1;
    }

    private PartitionCursor createCursor(@Nullable Claim claim) {
        return new PartitionCursor(
                firstOffset,
                acknowledgedPosition.offset(),
                acknowledgedPosition.leaderEpoch().orElse(null),
                partitionCount,
                claim,
                lastAcknowledgedRecord,
                new ReadSpan(spanStartOffset, maxReadTimestamp),
                orderedPartitionCount,
                getRecoveryState());
    }

    private void startRequest(Request request) {
        PartitionCursor cursor = handle.getCursor();
        Claim claim = cursor == null || cursor.offset() != acknowledgedPosition.offset() ? null : cursor.claim();
        String description = partitionName + ": retrying through offset " + request.lastOffset();
        if (request.updates().isEmpty()) {
            response = new RetriedCall<>(description, () -> CompletableFuture.completedFuture(0L));
        } else if (claim != null && claim.lastOffset() == request.lastOffset()) {
            response = new RetriedCall<>(description, () -> sendRequest(request, claim));
        } else {
            handle.startWrite(
                    createCursor(new Claim(request.lastOffset(), request.checksum(), System.currentTimeMillis())));
        }
    }

    /** Returns whether the ranges may no longer recognize the request of {@code claim} as a duplicate. */
    static boolean isClaimExpired(Claim claim) {
        return System.currentTimeMillis() - claim.wallClockMillis() > MAX_CLAIM_AGE.toMillis();
    }

    /** Encodes on another thread, because it costs about as much as the decoding that limits the consumer's. */
    private CompletableFuture<Long> sendRequest(Request request, Claim claim) {
        if (isClaimExpired(claim) && !settings.allowsExpiredStart()) {
            throw new KafkaException("group " + settings.groupId() + " was interrupted at " + describeOffsets(request)
                    + " over " + MAX_CLAIM_AGE.toDays()
                    + " days ago, and the cluster may have forgotten which of them it"
                    + " applied; pass --allow-expired-start once to apply them all, and then repeat the deletions and other"
                    + " writes of their users since then");
        }
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                        _ -> sender.sendUpdates(request.updates(), handle.getProducerId(), request.lastOffset()));
    }

    private long pollResponse() {
        try {
            Long pairCount = response == null ? null : response.pollResult();
            if (pairCount == null) {
                return 0;
            }
            acknowledgeRequest();
            return pairCount;
        } catch (OrthantException e) {
            response = null;
            handleFailure(requests.getFirst(), e);
            return 0;
        }
    }

    private void acknowledgeRequest() {
        Request request = requests.removeFirst();
        acknowledgedPosition = request.nextPosition();
        if (request.lastRecord() != null) {
            lastAcknowledgedRecord = request.lastRecord();
        }
        requestLastOffsets.headSet(request.lastOffset(), true).clear();
        response = null;
    }

    private void handleFailure(Request request, OrthantException failure) {
        OrthantException located = new OrthantException(
                failure.getCode(),
                describeOffsets(request) + ": " + failure.getDetail(),
                failure.getFailedRanges(),
                failure.getCause());
        ConsumerRecord<byte[], byte[]> largeRecord = request.largeRecord();
        if (failure.getCode() == ErrorCode.CONFLICT) {
            if (request.lastOffset() < inheritedLastOffset) {
                // A consumer without cursors has sent a later request, which it did only after this one's
                // acknowledgement.
                acknowledgeRequest();
            } else {
                // That is an error, unless the cursor shows that another consumer has taken over.
                hasUnexplainedConflict = true;
                handle.startRead();
            }
        } else if (failure.getCode() == ErrorCode.FORBIDDEN) {
            // No token of this prefix can have applied any of it, so a token of another prefix may continue.
            requests.clear();
            requestLastOffsets.clear();
            refusal = located;
        } else if (failure.getCode() == ErrorCode.LIMIT_EXCEEDED
                && failure.getFailedRanges().isEmpty()
                && largeRecord != null) {
            try {
                invalidRecordHandler.accept(largeRecord, failure.getDetail());
                acknowledgeRequest();
            } catch (IllegalArgumentException e) {
                refusal = e;
            }
        } else {
            throw located;
        }
    }

    private boolean canPrepareRequest() {
        return refusal == null
                && !isAwaitingReplay()
                && (requests.isEmpty()
                        ? !backlog.isEmpty()
                        : backlogWeight >= MAX_REQUEST_PAIRS && requests.size() < MAX_PREPARED_REQUEST_COUNT);
    }

    private void prepareRequest() {
        Long bound = requestLastOffsets.higher(preparedLastOffset);
        int maxWeight = remainingProbeCount > 0 ? 1 : MAX_REQUEST_PAIRS;
        List<Update> updates = new ArrayList<>();
        int weight = 0;
        long checksum = 0;
        Entry last = null;
        RecordFingerprint lastRecord = null;
        while (!backlog.isEmpty()
                && (bound != null
                        ? backlog.getFirst().offset() <= bound
                        : weight == 0 || weight + backlog.getFirst().getWeight() <= maxWeight)) {
            last = backlog.removeFirst();
            weight += last.getWeight();
            if (last.checksum() != 0) {
                checksum = (checksum + last.checksum()) * CHECKSUM_MULTIPLIER;
                lastRecord = last.fingerprint();
            }
            if (last.update() != null) {
                updates.add(last.update());
            }
        }
        preparedLastOffset =
                bound != null ? bound : Objects.requireNonNull(last).offset();
        if (inheritedClaim != null
                && inheritedClaim.lastOffset() == preparedLastOffset
                && inheritedClaim.checksum() != checksum
                && !settings.allowsCompaction()) {
            throw createTruncationError(preparedLastOffset);
        }
        OffsetAndMetadata previousPosition =
                requests.isEmpty() ? acknowledgedPosition : requests.getLast().nextPosition();
        requests.add(new Request(
                updates,
                weight,
                preparedLastOffset,
                last == null ? previousPosition : last.nextPosition(),
                checksum,
                lastRecord,
                last == null || updates.size() > 1 ? null : last.largeRecord()));
        requestLastOffsets.add(preparedLastOffset);
        backlogWeight -= weight;
        remainingProbeCount = Math.max(0, remainingProbeCount - 1);
    }

    private String describeOffsets(Request request) {
        return "offsets " + acknowledgedPosition.offset() + " to " + request.lastOffset() + " of " + partitionName;
    }

    private KafkaException createTruncationError(long lastOffset) {
        return new KafkaException("offsets " + acknowledgedPosition.offset() + " to " + lastOffset + " of "
                + partitionName + " no longer hold the records that group " + settings.groupId() + " has read there, so"
                + " Kafka's log was truncated; to apply the present records, use a new --group whose offset in this"
                + " partition is " + acknowledgedPosition.offset() + ", and whose others are those of this group");
    }
}
