package io.orthant.server.replica.erasures;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.SuppressionList;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.streams.IncrementRecords;
import io.orthant.server.replica.streams.PositionMap;
import io.orthant.server.replica.streams.StreamTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The erasures of a range that the backup location does not have yet. Immutable, and part of the replicated state.
 *
 * <p>A range records nothing until a backup or a restore gives it the ID of its <em>data set</em>, which names the data through all
 * clusters that are restored from it. From then on, each erasure is <em>pending</em> from the log entry that applies it until the leader
 * has written it to the backup location and confirms that. While the pending ones are {@linkplain #isFull full}, further erasures wait.
 * If the location fails meanwhile, the leader discards them, and a {@link Erasure.Kind#GAP} takes their place.
 */
public final class ErasureLog {
    public static final long NO_DATA_SET = 0;

    /** That of the restore steps which repeat lost erasures while the log {@link #isRecovering}. No restore has it. */
    public static final long RECOVERY_EPOCH = -1;

    public static final ErasureLog EMPTY =
            new ErasureLog(NO_DATA_SET, 0, List.of(), Map.of(), 0, ReplayFilter.EMPTY, Mode.WITHOUT_SOURCES);

    /** About 100,000 string IDs. Every checkpoint logs the pending erasures whole. */
    private static final long FULL_BYTES = 2 << 20;

    /** A stream that nobody reads again would keep the digests of erased users for good. */
    private static final long FENCE_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(30);

    private static final RecordCodec CODEC = new RecordCodec(List.of(Stored.class, StoredWithSources.class));

    /** The change that an {@code Operation.ChangeErasures} makes with its value. */
    public enum Step {
        /** Changes nothing. As for each step, the count of the first range's reply is its data set's ID. */
        READ_DATA_SET,
        /** Starts to record erasures for the data set with that ID. */
        SET_DATA_SET,
        /** The backup location has the erasures up to that sequence. */
        CONFIRM,
        /** The erasures up to that sequence become a gap. */
        DISCARD,
        /** From now on an erasure has its users' own offsets, and its {@link ErasureSource}. It needs the second feature version, and also ends {@link ErasureLog#isRecovering}. */
        RECORD_SOURCES
    }

    /** The encoding in images and backups. */
    record Stored(long dataSetId, long lastSequence, List<Erasure> pending, List<ReplayFence> fences) {}

    /** The encoding in images after {@link Step#RECORD_SOURCES}. */
    record StoredWithSources(Stored log, boolean isRecovering) {}

    private enum Mode {
        WITHOUT_SOURCES,
        WITH_SOURCES,
        RECOVERING
    }

    private final long dataSetId;
    private final long lastSequence;
    private final List<Erasure> pending;

    /** The offsets at the last pending erasure. */
    private final Map<String, Long> lastOffsets;

    private final long pendingBytes;
    private final ReplayFilter filter;
    private final Mode mode;

    private ErasureLog(
            long dataSetId,
            long lastSequence,
            List<Erasure> pending,
            Map<String, Long> lastOffsets,
            long pendingBytes,
            ReplayFilter filter,
            Mode mode) {
        this.dataSetId = dataSetId;
        this.lastSequence = lastSequence;
        this.pending = pending;
        this.lastOffsets = lastOffsets;
        this.pendingBytes = pendingBytes;
        this.filter = filter;
        this.mode = mode;
    }

    public static ErasureLog decode(byte[] bytes) {
        Record decoded = CODEC.decode(ByteBuffer.wrap(bytes));
        Stored stored = decoded instanceof StoredWithSources(Stored log, boolean _) ? log : (Stored) decoded;
        Mode mode = decoded instanceof StoredWithSources(Stored _, boolean isRecovering)
                ? isRecovering ? Mode.RECOVERING : Mode.WITH_SOURCES
                : Mode.WITHOUT_SOURCES;
        ReplayFilter filter = ReplayFilter.EMPTY.withFences(stored.fences, IdInterval.ALL);
        return new ErasureLog(stored.dataSetId, stored.lastSequence, List.of(), Map.of(), 0, filter, mode)
                .withPending(stored.pending);
    }

    /** Reads the result of {@link #toText}. */
    public static ErasureLog parseText(String text) {
        return text.isEmpty() ? EMPTY : decode(Base64.getDecoder().decode(text));
    }

    public byte[] encode() {
        Stored stored = new Stored(dataSetId, lastSequence, pending, filter.listFences());
        return CODEC.encode(recordsSources() ? new StoredWithSources(stored, isRecovering()) : stored);
    }

    /** Returns the empty text for a range that has never recorded an erasure. */
    public String toText() {
        return dataSetId == NO_DATA_SET && lastSequence == 0 && filter.isEmpty() && !recordsSources()
                ? ""
                : Base64.getEncoder().encodeToString(encode());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this || (other instanceof ErasureLog log && Arrays.equals(encode(), log.encode()));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encode());
    }

    @Override
    public String toString() {
        return "ErasureLog[dataSetId=" + dataSetId + ", lastSequence=" + lastSequence + ", pendingCount="
                + pending.size() + ", hashCode=" + hashCode() + "]";
    }

    public long getDataSetId() {
        return dataSetId;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    public boolean recordsSources() {
        return mode != Mode.WITHOUT_SOURCES;
    }

    /** Returns whether the range refuses updates until it has received the erasures that a recovery may have lost. */
    public boolean isRecovering() {
        return mode == Mode.RECOVERING;
    }

    /** Returns the log of a range that a recovery has continued from a replica that may lack entries. */
    public ErasureLog withLostEntries() {
        return recordsSources() && dataSetId != NO_DATA_SET
                ? new ErasureLog(dataSetId, lastSequence, pending, lastOffsets, pendingBytes, filter, Mode.RECOVERING)
                : this;
    }

    /** The first one has the offsets of all streams. */
    public List<Erasure> listPending() {
        return pending;
    }

    public long getPendingBytes() {
        return pendingBytes;
    }

    /** Returns about the size of {@link #toText}. */
    public long estimateTextBytes() {
        return (pendingBytes
                        + filter.listFences().stream()
                                .mapToLong(ReplayFence::estimateBytes)
                                .sum())
                * 4
                / 3;
    }

    public boolean isFull() {
        return pendingBytes >= FULL_BYTES;
    }

    public ReplayFilter getFilter() {
        return filter;
    }

    public ErasureLog withRestoredState(List<ReplayFence> fences, @Nullable Long restoredId, IdInterval interval) {
        return withFilter(filter.withFences(fences, interval))
                .withDataSetId(restoredId == null ? dataSetId : restoredId);
    }

    /** Returns the log after a restore that was given up. */
    public ErasureLog withoutRestoredState() {
        return withFilter(ReplayFilter.EMPTY).withDataSetId(NO_DATA_SET);
    }

    public ErasureLog withoutPassedFences(StreamTable streams, IdInterval interval) {
        return filter.isEmpty() ? this : withFilter(filter.withoutPassedFences(streams, interval));
    }

    /** @param restoredMillis the time since the restore */
    public ErasureLog expireFences(long restoredMillis) {
        return filter.isEmpty() || restoredMillis < FENCE_LIFETIME_MILLIS ? this : withFilter(ReplayFilter.EMPTY);
    }

    private ErasureLog withFilter(ReplayFilter newFilter) {
        return new ErasureLog(dataSetId, lastSequence, pending, lastOffsets, pendingBytes, newFilter, mode);
    }

    private ErasureLog withDataSetId(long newId) {
        return new ErasureLog(newId, lastSequence, pending, lastOffsets, pendingBytes, filter, mode);
    }

    /** Returns the part of one half of a split. */
    public ErasureLog clipTo(IdInterval interval) {
        return withFilter(ReplayFilter.EMPTY.withFences(filter.listFences(), interval))
                .withPending(pending.stream()
                        .map(erasure -> erasure.clipTo(interval))
                        .toList());
    }

    /** Returns what a backup holds: the last sequence and the fences. */
    public ErasureLog withoutPending() {
        return new ErasureLog(dataSetId, lastSequence, List.of(), Map.of(), 0, filter, Mode.WITHOUT_SOURCES);
    }

    public ErasureLog applyStep(Step step, long value) {
        return switch (step) {
            case READ_DATA_SET -> this;
            case SET_DATA_SET -> withDataSetId(value);
            case RECORD_SOURCES ->
                new ErasureLog(dataSetId, lastSequence, pending, lastOffsets, pendingBytes, filter, Mode.WITH_SOURCES);
            case CONFIRM -> withPending(listPendingAfter(value));
            case DISCARD -> {
                List<Erasure> remaining = listPendingAfter(value);
                if (remaining.size() < pending.size()) {
                    remaining.addFirst(new Erasure(value, Erasure.Kind.GAP, new byte[0], Map.of()));
                }
                yield withPending(remaining);
            }
        };
    }

    /**
     * Records the erasures of a batch that is about to be applied to {@code store}, whose streams have not advanced yet.
     *
     * @param advance null unless the batch comes from a stream
     */
    public ErasureLog withBatch(
            UpdateBatch batch, RangeStore store, StreamTable streams, @Nullable StreamChange advance) {
        if (dataSetId == NO_DATA_SET || !hasErasure(batch)) {
            return this;
        }
        Map<String, Long> offsets = new TreeMap<>();
        // The streams whose position differs between the range's users, and the IDs at which one changes.
        Map<String, PositionMap> unevenPositions = new TreeMap<>();
        NavigableSet<Long> bounds = new TreeSet<>(List.of(0L));
        for (StreamSegment segment : streams.listSegments("", IdInterval.ALL)) {
            if (IncrementRecords.isRecord(segment.stream())) {
                continue;
            }
            offsets.merge(segment.stream(), segment.position().offset(), Math::max);
            if (recordsSources()
                    && !IdInterval.ofHalfOpen(segment.fromId(), segment.toId())
                            .contains(store.getVersion().getInterval())) {
                unevenPositions.computeIfAbsent(segment.stream(), streams::getPositions);
            }
        }
        unevenPositions.values().forEach(positions -> positions.steps().forEach(step -> bounds.add(step.fromId())));
        if (recordsSources() && advance != null) {
            offsets.putAll(ErasureSource.encodeAdvance(advance));
        }
        // A stream that was deleted since counts as unread, and the source of an earlier erasure as absent.
        lastOffsets.keySet().forEach(stream -> offsets.putIfAbsent(stream, 0L));
        Map<String, Long> changedOffsets = new TreeMap<>(offsets);
        changedOffsets.entrySet().removeAll(lastOffsets.entrySet());
        List<Erasure> combined = new ArrayList<>(pending);
        long sequence = lastSequence;
        long byteCount = pendingBytes;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (!isErasure(update.getKind())) {
                continue;
            }
            for (Map.Entry<Long, IdSet> part : UserDigests.splitSet(IdSets.collect(update.getIds()), bounds)
                    .entrySet()) {
                for (Map.Entry<String, PositionMap> stream : unevenPositions.entrySet()) {
                    Long offset = stream.getValue().getPosition(part.getKey()).offset();
                    if (!offset.equals(offsets.put(stream.getKey(), offset))) {
                        changedOffsets.put(stream.getKey(), offset);
                    }
                }
                combined.add(createErasure(++sequence, update.getKind(), part.getValue(), store, changedOffsets));
                byteCount += combined.getLast().estimateBytes();
                changedOffsets = new TreeMap<>();
            }
        }
        return new ErasureLog(dataSetId, sequence, combined, offsets, byteCount, filter, mode);
    }

    public static boolean hasErasure(UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (isErasure(update.getKind())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isErasure(UpdateBatch.Kind kind) {
        return kind.deletesUsers() || kind == UpdateBatch.Kind.UNSUPPRESS_USERS;
    }

    private static Erasure createErasure(
            long sequence, UpdateBatch.Kind kind, IdSet userIds, RangeStore store, Map<String, Long> offsets) {
        return switch (kind) {
            case SUPPRESS_USERS -> new Erasure(sequence, Erasure.Kind.SUPPRESS, userIds.toBytes(), offsets);
            case UNSUPPRESS_USERS -> {
                IdSet digests = IdSets.mapSlices(
                        userIds.openCursor(),
                        ids -> UserDigests.computeDigests(SuppressionList.selectUsers(store.getVersion(), ids)));
                yield new Erasure(sequence, Erasure.Kind.UNSUPPRESS, digests.toBytes(), offsets);
            }
            default ->
                new Erasure(
                        sequence,
                        Erasure.Kind.DELETE,
                        IdSets.mapSlices(userIds.openCursor(), UserDigests::computeDigests)
                                .toBytes(),
                        offsets);
        };
    }

    /** The first result takes over the offsets of the erasures before it. */
    private List<Erasure> listPendingAfter(long sequence) {
        Map<String, Long> offsets = new TreeMap<>();
        List<Erasure> remaining = new ArrayList<>();
        for (Erasure erasure : pending) {
            if (!remaining.isEmpty()) {
                remaining.add(erasure);
                continue;
            }
            offsets.putAll(erasure.changedOffsets());
            if (erasure.sequence() > sequence) {
                remaining.add(new Erasure(erasure.sequence(), erasure.kind(), erasure.ids(), offsets));
            }
        }
        return remaining;
    }

    private ErasureLog withPending(List<Erasure> erasures) {
        Map<String, Long> offsets = new TreeMap<>();
        erasures.forEach(erasure -> offsets.putAll(erasure.changedOffsets()));
        long byteCount = erasures.stream().mapToLong(Erasure::estimateBytes).sum();
        return new ErasureLog(dataSetId, lastSequence, erasures, offsets, byteCount, filter, mode);
    }
}
