package io.orthant.kafka;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Overflow;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.client.api.StreamsResponse;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.replica.streams.OverflowMarker;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the records of one partition in order, with one request in flight. Never blocks.
 *
 * <p>A record waits in the backlog until a later description of its topic has shown the same topic ID. It then joins the batch, whose
 * users are looked up if the token may add only known ones. The batch is sent until {@link RangeOffsets} shows that every range has its
 * part, and its end is then the acknowledged position. Ranges without a part learn that position from {@link OffsetPublisher}; once all
 * have it, it is the stored position.
 */
final class PartitionWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionWriter.class);

    /** Reached only when catching up. */
    static final int MAX_REQUEST_PAIRS = 20_000;

    record Services(
            StreamSender sender,
            TopicBinding topics,
            RecordValidator validator,
            IdScheme idScheme,
            UnknownUsers unknownUsers) {}

    /**
     * @param position the one after the record
     * @param updates empty for skipped offsets, and for a record that went to the dead-letter file
     * @param record kept only if the cluster may still show that it is invalid
     * @param topicCheckNumber see {@link TopicBinding#requestCheck}
     */
    private record Entry(
            PartitionPosition position,
            List<Update> updates,
            @Nullable ConsumerRecord<byte[], byte[]> record,
            long topicCheckNumber) {
        int getWeight() {
            // The updates of a row have one user each.
            return Math.max(1, updates.size() == 1 ? updates.getFirst().getUserCount() : updates.size());
        }
    }

    private record Request(StreamChange advance, RetriedCall<StreamsResponse> call) {}

    private final TopicPartition partition;
    private final Services services;
    private final RangeOffsets offsets;
    private final boolean looksUpUsers;
    private final PartitionPosition highestStartPosition;
    private final Deque<Entry> backlog = new ArrayDeque<>();
    private final List<Entry> batch = new ArrayList<>();
    private final OverflowMarkers markers;

    private long backlogWeight;

    /** The pairs in the first request of the batch. */
    private long batchPairCount;

    private @Nullable RetriedCall<Set<String>> userLookup;
    private @Nullable Request request;
    private PartitionPosition readPosition;
    private PartitionPosition acknowledgedPosition;
    private PartitionPosition storedPosition;
    private int partitionCount;
    private int orderedPartitionCount;
    private @Nullable RuntimeException refusal;
    private boolean hasRefusedUser;
    private boolean awaitsCommit;

    PartitionWriter(TopicPartition partition, String stream, StartResolver.Start start, Services services) {
        this.partition = partition;
        this.services = services;
        offsets = new RangeOffsets(stream, start.positions(), services.idScheme());
        looksUpUsers = services.unknownUsers().needsLookups();
        highestStartPosition = start.highest();
        readPosition = start.lowest();
        acknowledgedPosition = readPosition;
        storedPosition = readPosition;
        partitionCount = readPosition.partitionCount();
        orderedPartitionCount = readPosition.orderedPartitionCount();
        awaitsCommit = start.hasFinalCommit();
        markers = new OverflowMarkers(partition, stream, services.sender());
        start.overflows().forEach(this::reportMarker);
    }

    /** @throws IllegalArgumentException if the record is invalid, and cannot be set aside */
    void addRecord(ConsumerRecord<byte[], byte[]> record) {
        List<Update> updates = services.validator().decodeUpdates(record);
        long repeatedEndOffset =
                Math.max(readPosition.resolveRepeatedEndOffset(), highestStartPosition.resolveRepeatedEndOffset());
        if (isIncrement(updates) && record.offset() < repeatedEndOffset) {
            services.validator()
                    .setRecordAside(
                            record,
                            "the increment may be applied already, since a seek has moved the group back from offset "
                                    + repeatedEndOffset + "; seek to that offset, or seek with --repeat-increments");
            updates = List.of();
        }
        boolean keepsRecord = !updates.isEmpty()
                && (updates.getFirst().getUserCount() > MAX_REQUEST_PAIRS || looksUpUsers || isIncrement(updates));
        addEntry(
                readPosition.advanceTo(
                        record.offset() + 1, record.leaderEpoch().orElse(null), RecordFingerprint.of(record)),
                updates,
                keepsRecord ? record : null);
    }

    /** An increment is always the only update of its record. */
    private static boolean isIncrement(List<Update> updates) {
        return updates.size() == 1 && updates.getFirst().op() == Update.Op.INCREMENT;
    }

    /**
     * Passes transaction markers and aborted records, whose expiry would otherwise look like a loss of updates. The position after
     * an empty fetch has no leader epoch, so it must not replace the known one.
     */
    void skipTo(OffsetAndMetadata position) {
        if (position.offset() > readPosition.offset()) {
            addEntry(
                    readPosition.advanceTo(
                            position.offset(), position.leaderEpoch().orElse(null), null),
                    List.of(),
                    null);
        }
    }

    private void addEntry(
            PartitionPosition position, List<Update> updates, @Nullable ConsumerRecord<byte[], byte[]> record) {
        Entry entry = new Entry(position, updates, record, services.topics().requestCheck());
        backlog.add(entry);
        backlogWeight += entry.getWeight();
        readPosition = position;
    }

    /** Returns about the number of pairs that wait behind the batch. */
    long getBacklogWeight() {
        return backlogWeight;
    }

    /** Returns whether nothing is left to send without further records. */
    boolean isIdle() {
        return isStale() || (batch.isEmpty() && markers.isIdle() && (backlog.isEmpty() || refusal != null));
    }

    /** Returns whether a new writer must start from the ranges' offsets. */
    boolean isStale() {
        return hasRolledBack() || hasRefusedUser;
    }

    /** Returns whether a range has returned to an earlier state or another epoch. */
    boolean hasRolledBack() {
        return offsets.isStale();
    }

    /** Returns the error of a record that the cluster does not accept. This writer sends only the records before it. */
    @Nullable
    RuntimeException getRefusal() {
        return refusal;
    }

    long getAcknowledgedOffset() {
        return acknowledgedPosition.offset();
    }

    /** Returns the first offset that neither this consumer nor an earlier one has applied anywhere. */
    long getFirstUnappliedOffset() {
        return Math.max(acknowledgedPosition.offset(), highestStartPosition.offset());
    }

    /** Returns the highest position through which this consumer or an earlier one has read the log. */
    PartitionPosition getHighestReadPosition() {
        return readPosition.offset() < highestStartPosition.offset() ? highestStartPosition : readPosition;
    }

    PartitionPosition getStoredPosition() {
        return storedPosition;
    }

    /** Returns whether no record from the stored offset on is applied, not even before a seek, and no request can apply one. */
    boolean hasFinalOffset() {
        return !isStale()
                && request == null
                && offsets.getMaxOffset() == storedPosition.offset()
                && getRepeatedEndOffset() <= storedPosition.offset();
    }

    private long getRepeatedEndOffset() {
        return Math.max(storedPosition.resolveRepeatedEndOffset(), highestStartPosition.resolveRepeatedEndOffset());
    }

    /** Returns whether Kafka still has a final commit, which the first request would make untrue. */
    boolean awaitsCommit() {
        return awaitsCommit;
    }

    void recordCommit() {
        awaitsCommit = false;
    }

    int getOrderedPartitionCount() {
        return orderedPartitionCount;
    }

    void setOrderedPartitionCount(int count) {
        orderedPartitionCount = count;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    void setPartitionCount(int count) {
        partitionCount = count;
    }

    boolean hasUnstoredPosition() {
        return !storedPosition.equals(acknowledgedPosition.withPartitionCounts(partitionCount, orderedPartitionCount));
    }

    /** Returns the change that gives all ranges the acknowledged position. It may be in flight beside a batch. */
    StreamChange createAdvance() {
        return createAdvance(acknowledgedPosition);
    }

    private StreamChange createAdvance(PartitionPosition position) {
        return offsets.createAdvance(position.withPartitionCounts(partitionCount, orderedPartitionCount)
                .toStreamPosition(offsets.getEpoch()));
    }

    /** See {@link RangeOffsets#recordResponse}. */
    boolean recordResponse(StreamChange advance, List<StreamSegment> segments) {
        long offset = advance.position().offset();
        long sentOffset =
                request == null ? offset : request.advance().position().offset();
        if (segments.stream()
                .anyMatch(segment -> segment.position().offset() != offset
                        && segment.position().offset() != sentOffset
                        && offsets.isAhead(segment))) {
            markers.requestRead();
        }
        boolean isComplete = offsets.recordResponse(advance, segments);
        if (isComplete && offset >= storedPosition.offset() && offset <= offsets.getMinOffset()) {
            storedPosition = PartitionPosition.of(advance.position());
        }
        return isComplete;
    }

    /**
     * Handles a finished request and starts the next. Returns the number of newly acknowledged pairs.
     *
     * @throws OrthantException if a retry cannot help
     */
    long sendRecords() {
        markers.pollDeletions();
        long pairCount = 0;
        try {
            pairCount = pollResponse();
        } catch (OrthantException e) {
            handleFailure(e);
        }
        if (isStale() || request != null || awaitsCommit) {
            return pairCount;
        }
        markers.pollRead().forEach(this::reportMarker);
        if (markers.hasPendingRead()) {
            return pairCount;
        }
        if (batch.isEmpty() && refusal == null) {
            fillBatch();
        }
        if (pollUserLookup() && !batch.isEmpty()) {
            startRequest();
        }
        return pairCount;
    }

    private long pollResponse() {
        Request sent = request;
        StreamsResponse response = sent == null ? null : sent.call().pollResult();
        if (sent == null || response == null) {
            return 0;
        }
        request = null;
        if (response.overflows() != null) {
            reportOverflows(response.overflows());
            confirmReports(sent.advance().position().offset());
        }
        return recordResponse(sent.advance(), response.segments()) ? acknowledgeBatch() : 0;
    }

    /** Attributes each overflow to the last record of the batch that increments its pair by that amount. */
    private void reportOverflows(List<Overflow> overflows) {
        Map<Overflow, Long> remainingCounts = overflows.stream()
                .collect(Collectors.groupingBy(overflow -> overflow, HashMap::new, Collectors.counting()));
        for (Entry entry : batch.reversed()) {
            if (!isIncrement(entry.updates())) {
                continue;
            }
            for (Overflow increment : listIncrements(entry.updates().getFirst())) {
                if (remainingCounts.merge(increment, -1L, Long::sum) >= 0) {
                    runReport(() ->
                            services.validator().reportOverflow(Objects.requireNonNull(entry.record()), increment));
                }
            }
        }
        // A node withholds the pairs from a token that may not read user IDs.
        remainingCounts.entrySet().stream()
                .filter(remaining -> remaining.getValue() > 0)
                .map(remaining -> remaining.getKey().tag())
                .distinct()
                .forEach(tag -> runReport(() -> services.validator()
                        .reportOverflow(
                                partition,
                                tag,
                                acknowledgedPosition.offset(),
                                batch.getLast().position().offset())));
    }

    private void runReport(Runnable report) {
        try {
            report.run();
        } catch (IllegalArgumentException e) {
            refusal = refusal == null ? e : refusal;
        }
    }

    private void reportMarker(OverflowMarker marker) {
        runReport(() -> services.validator().reportOverflow(partition, marker));
        confirmReports(marker.endOffset());
    }

    private void confirmReports(long endOffset) {
        services.validator().syncDeadLetters();
        markers.deleteMarker(endOffset);
    }

    /** Returns the pairs as a node applies them: one per user, with the sum of its values. */
    private static List<Overflow> listIncrements(Update update) {
        Map<String, BigDecimal> sums = new LinkedHashMap<>();
        for (int index = 0; index < update.getUserCount(); index++) {
            sums.merge(update.formatUserId(index), update.values().get(index), BigDecimal::add);
        }
        return sums.entrySet().stream()
                .map(sum -> new Overflow(
                        update.tag(),
                        sum.getKey(),
                        sum.getValue().stripTrailingZeros().toPlainString()))
                .toList();
    }

    private long acknowledgeBatch() {
        acknowledgedPosition = batch.getLast().position();
        batch.clear();
        return batchPairCount;
    }

    private void fillBatch() {
        int weight = 0;
        while (!backlog.isEmpty()
                && services.topics().hasFinishedCheck(backlog.getFirst().topicCheckNumber())
                && (weight == 0 || weight + backlog.getFirst().getWeight() <= MAX_REQUEST_PAIRS)) {
            batch.add(backlog.removeFirst());
            weight += batch.getLast().getWeight();
        }
        backlogWeight -= weight;
        batchPairCount = 0;
        UnknownUsers unknownUsers = services.unknownUsers();
        if (looksUpUsers && !batch.isEmpty()) {
            List<Update> updates = listDueUpdates();
            userLookup = new RetriedCall<>(
                    partition + ": looking up the users again", () -> unknownUsers.lookUpAddedUsers(updates));
        }
    }

    /** Returns whether no lookup is pending. */
    private boolean pollUserLookup() {
        Set<String> unknownIds = userLookup == null ? Set.of() : userLookup.pollResult();
        if (unknownIds == null) {
            return false;
        }
        userLookup = null;
        for (int index = 0; index < batch.size() && !unknownIds.isEmpty(); index++) {
            String cause = batch.get(index).updates().stream()
                    .map(update -> UnknownUsers.findCause(update, unknownIds))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (cause != null) {
                rejectEntry(index, cause);
            }
        }
        return true;
    }

    /** Sets a record of the batch aside, or else ends the batch and this writer before it. */
    private void rejectEntry(int index, String cause) {
        Entry entry = batch.get(index);
        try {
            services.validator().setRecordAside(Objects.requireNonNull(entry.record()), cause);
            batch.set(index, new Entry(entry.position(), List.of(), null, entry.topicCheckNumber()));
        } catch (IllegalArgumentException e) {
            refusal = e;
            batch.subList(index, batch.size()).clear();
        }
    }

    private List<Update> listDueUpdates() {
        List<Update> updates = new ArrayList<>(batch.size());
        for (Entry entry : batch) {
            for (Update update : entry.updates()) {
                Update due = offsets.omitAppliedUsers(entry.position().offset() - 1, update);
                if (due != null) {
                    updates.add(due);
                }
            }
        }
        return updates;
    }

    private void startRequest() {
        services.validator().syncDeadLetters();
        List<Update> updates = listDueUpdates();
        if (batchPairCount == 0) {
            batchPairCount = updates.stream().mapToLong(Update::getUserCount).sum();
        }
        StreamChange advance = createAdvance(batch.getLast().position());
        // Encoding costs about as much as the decoding that limits the consumer's thread, so another thread does it.
        request = new Request(
                advance,
                new RetriedCall<>(
                        "Sending " + describeBatch() + " again",
                        () -> updates.isEmpty()
                                ? CompletableFuture.completedFuture(StreamsResponse.EMPTY)
                                : CompletableFuture.completedFuture(updates)
                                        .thenComposeAsync(
                                                _ -> services.sender().changeStreams(List.of(advance), updates))));
    }

    private void handleFailure(OrthantException failure) {
        request = null;
        OrthantException located = new OrthantException(
                failure.getCode(),
                describeBatch() + ": " + failure.getDetail(),
                failure.getFailedRanges(),
                failure.getCause());
        if (failure.getCode() == ErrorCode.FORBIDDEN
                && !failure.getFailedRanges().isEmpty()) {
            // The other ranges have applied their parts, and keep markers of any overflows for the next writer.
            LOGGER.warn("{}; looking up the users of each record from now on", located.getDetail());
            services.unknownUsers().requireLookups();
            hasRefusedUser = true;
        } else if (failure.getCode() == ErrorCode.FORBIDDEN) {
            batch.clear();
            refusal = located;
        } else if (failure.getCode() == ErrorCode.LIMIT_EXCEEDED
                && failure.getFailedRanges().isEmpty()
                && batch.getFirst().getWeight() > MAX_REQUEST_PAIRS) {
            batchPairCount = 0;
            rejectEntry(0, failure.getDetail());
        } else {
            throw located;
        }
    }

    private String describeBatch() {
        return "offsets " + acknowledgedPosition.offset() + " to "
                + (batch.getLast().position().offset() - 1) + " of " + partition;
    }
}
