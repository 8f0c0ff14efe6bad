package io.orthant.server.replica.streams;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The positions of all streams in one range. Immutable, and part of the replicated state.
 *
 * <p>For each user ID, the range has applied exactly the records of a stream below that ID's offset. The offset changes only in the
 * log entry that holds the records' updates, and splits, snapshots and backups copy it with the data. So whatever earlier state a
 * range returns to, its offsets say which records it lacks. The IDs of a range have one position, except after a restore of several
 * ranges into one, or with a {@code ReplayFilter}, until the stream has passed the highest of them.
 *
 * <p>A stream is absent (epoch 0) until a seek creates it. Each later seek raises the epoch, which fences the writes of earlier ones.
 */
public final class StreamTable {
    public static final StreamTable EMPTY = new StreamTable(List.of(), 0);

    /** Each change copies the list of streams, which then takes 200 KB. */
    public static final int MAX_STREAM_COUNT = 50_000;

    private static final String METADATA_KEY = "streams";

    /** Release 0.3.0 stored a producer's cursor under this prefix in the first range, as its sequence, a space and its value. */
    private static final String CURSOR_KEY_PREFIX = "cursor/";

    private static final IdInterval CURSOR_INTERVAL = new IdInterval(0, (1 << IdInterval.CHUNK_BITS) - 1);

    /** The objects of a step and its position, and their numbers in the last image. */
    private static final int STEP_OVERHEAD_BYTES = 100;

    private static final RecordCodec CODEC = new RecordCodec(List.of(Segments.class));
    private static final Comparator<Entry> NAME_ORDER = Comparator.comparing(Entry::stream);

    /** The encoding in images, backups and replies. */
    record Segments(List<StreamSegment> segments) {}

    private record Entry(String stream, PositionMap positions) {
        long estimateBytes() {
            long byteCount = estimateTextBytes(stream);
            for (PositionMap.Step step : positions.steps()) {
                byteCount +=
                        STEP_OVERHEAD_BYTES + estimateTextBytes(step.position().metadata());
            }
            return byteCount;
        }

        /** The last image holds each text too. One character outside ASCII may double the size of a string. */
        private static long estimateTextBytes(String text) {
            int encodedBytes = text.getBytes(StandardCharsets.UTF_8).length;
            return encodedBytes + (encodedBytes == text.length() ? 1L : 2L) * text.length();
        }
    }

    /**
     * The present positions of consecutive streams.
     *
     * @param nextStream the first stream that is omitted, or null
     */
    public record Page(
            List<StreamSegment> segments, @Nullable String nextStream) {
        public static Page decode(List<String> texts) {
            return new Page(decodeText(texts.getFirst()), texts.size() > 1 ? texts.getLast() : null);
        }

        public List<String> encode() {
            return nextStream == null ? List.of(encodeText(segments)) : List.of(encodeText(segments), nextStream);
        }
    }

    /** Sorted by {@link #NAME_ORDER}. None is wholly absent. */
    private final List<Entry> entries;

    private final long byteCount;

    private StreamTable(List<Entry> entries, long byteCount) {
        this.entries = entries;
        this.byteCount = byteCount;
    }

    public static byte[] encodeSegments(List<StreamSegment> segments) {
        return CODEC.encode(new Segments(segments));
    }

    public static List<StreamSegment> decodeSegments(byte[] bytes) {
        return ((Segments) CODEC.decode(ByteBuffer.wrap(bytes))).segments();
    }

    private static String encodeText(List<StreamSegment> segments) {
        return Base64.getEncoder().encodeToString(encodeSegments(segments));
    }

    private static List<StreamSegment> decodeText(String text) {
        return decodeSegments(Base64.getDecoder().decode(text));
    }

    /** Reads the table from the metadata of an image. */
    public static StreamTable readFrom(Map<String, String> metadata) {
        String text = metadata.get(METADATA_KEY);
        List<StreamSegment> segments = new ArrayList<>(text == null ? List.of() : decodeText(text));
        metadata.forEach((key, value) -> {
            if (isCursorKey(key)) {
                segments.add(convertCursor(key, value));
            }
        });
        return EMPTY.withSegments(segments);
    }

    /** Returns {@code metadata} without the entries that {@link #readFrom} reads. */
    public static Map<String, String> removeFrom(Map<String, String> metadata) {
        Map<String, String> copy = new TreeMap<>(metadata);
        copy.keySet().removeIf(key -> key.equals(METADATA_KEY) || isCursorKey(key));
        return Collections.unmodifiableMap(copy);
    }

    /** Returns the size of the table in the metadata of an image. */
    public static long getEncodedBytes(Map<String, String> metadata) {
        return metadata.getOrDefault(METADATA_KEY, "").length();
    }

    /** Returns {@code metadata} with the positions inside {@code interval}. */
    public Map<String, String> writeTo(Map<String, String> metadata, IdInterval interval) {
        if (entries.isEmpty()) {
            return metadata;
        }
        Map<String, String> copy = new TreeMap<>(metadata);
        copy.put(METADATA_KEY, encodeText(listSegments("", interval)));
        return Collections.unmodifiableMap(copy);
    }

    public static boolean isCursorKey(String key) {
        return key.startsWith(CURSOR_KEY_PREFIX);
    }

    /** Applies a log entry of release 0.3.0 that sets or deletes a cursor. */
    public StreamTable withCursor(String key, @Nullable String value) {
        return withSegments(List.of(convertCursor(key, value)));
    }

    /** A cursor becomes a stream with its producer's ID as the name, its sequence as the epoch and its value as the metadata. */
    private static StreamSegment convertCursor(String key, @Nullable String value) {
        String[] parts = value == null ? new String[] {"0", ""} : value.split(" ", 2);
        return new StreamSegment(
                key.substring(CURSOR_KEY_PREFIX.length()),
                CURSOR_INTERVAL.firstId(),
                CURSOR_INTERVAL.getToId(),
                new StreamPosition(Long.parseLong(parts[0]), 0, parts[1]));
    }

    public int getStreamCount() {
        return entries.size();
    }

    /** Returns an estimate of the heap, which is also above the size in the log. */
    public long getByteCount() {
        return byteCount;
    }

    public long computeDigest() {
        return Arrays.hashCode(encodeSegments(listSegments("", IdInterval.ALL)));
    }

    public long countNewStreams(List<StreamChange> changes) {
        return changes.stream()
                .filter(change -> change.op() == StreamChange.Op.SEEK && findIndex(entries, change.stream()) < 0)
                .count();
    }

    /** Returns by how much {@code changes} raise {@link #getByteCount} if all of them apply. What others free is not subtracted. */
    public long estimateGrowthBytes(List<StreamChange> changes, IdInterval interval) {
        long growthBytes = 0;
        for (StreamChange change : changes) {
            int index = findIndex(entries, change.stream());
            if (change.op() == StreamChange.Op.SEEK || (change.op() == StreamChange.Op.ADVANCE && index >= 0)) {
                long nextBytes =
                        new Entry(change.stream(), PositionMap.of(interval, change.position())).estimateBytes();
                growthBytes += Math.max(
                        0, nextBytes - (index < 0 ? 0 : entries.get(index).estimateBytes()));
            }
        }
        return growthBytes;
    }

    /** Returns whether the IDs of {@code interval} have the epoch and the offsets that {@code advance} expects. */
    public boolean hasExpectedOffsets(StreamChange advance, IdInterval interval) {
        PositionMap expected = PositionMap.ofExpected(advance);
        return getPositions(advance.stream()).listSegments("", interval).stream()
                .allMatch(segment -> expected.matchesSegment(
                        segment, (left, right) -> left.epoch() == right.epoch() && left.offset() == right.offset()));
    }

    /** Applies {@code changes}, which name different streams, to a range with the bounds {@code interval}. */
    public StreamTable withChanges(List<StreamChange> changes, IdInterval interval) {
        List<Entry> changed = new ArrayList<>();
        for (StreamChange change : changes) {
            BinaryOperator<StreamPosition> rule = switch (change.op()) {
                case READ -> null;
                case SEEK -> PositionMap::applySeek;
                case ADVANCE ->
                    hasExpectedOffsets(change, interval)
                            ? (stored, next) -> next.offset() >= stored.offset() ? next : stored
                            : null;
                case DELETE -> (stored, next) -> next.epoch() == stored.epoch() ? StreamPosition.ABSENT : stored;
            };
            if (rule != null) {
                PositionMap next = PositionMap.of(interval, internMetadata(change.position()));
                changed.add(new Entry(
                        change.stream().intern(), getPositions(change.stream()).combineWith(next, rule)));
            }
        }
        return withEntries(changed);
    }

    /** Each range decodes its own copy of texts that are mostly equal in all ranges of a node. */
    private static StreamPosition internMetadata(StreamPosition position) {
        return new StreamPosition(
                position.epoch(), position.offset(), position.metadata().intern());
    }

    /** Replaces the positions in {@code segments}, which are ascending and disjoint within a stream. */
    public StreamTable withSegments(List<StreamSegment> segments) {
        Map<String, PositionMap> changed = new TreeMap<>();
        for (StreamSegment segment : segments) {
            PositionMap stored = changed.computeIfAbsent(segment.stream(), this::getPositions);
            IdInterval interval = IdInterval.ofHalfOpen(segment.fromId(), segment.toId());
            PositionMap mask = PositionMap.of(interval, new StreamPosition(1, 0, ""));
            changed.put(
                    segment.stream(),
                    stored.combineWith(
                            mask,
                            (position, marker) -> marker.epoch() == 0 ? position : internMetadata(segment.position())));
        }
        return withEntries(changed.entrySet().stream()
                .map(entry -> new Entry(entry.getKey().intern(), entry.getValue()))
                .toList());
    }

    /** Returns the positions inside {@code interval}. */
    public StreamTable clipTo(IdInterval interval) {
        return EMPTY.withSegments(listSegments("", interval));
    }

    /** Returns the present positions inside {@code interval} of the streams that start with {@code prefix}. */
    public List<StreamSegment> listSegments(String prefix, IdInterval interval) {
        return readPage(List.of(prefix), "", Long.MAX_VALUE, interval, true).segments();
    }

    /**
     * Returns each stream from {@code fromStream} on that starts with one of {@code prefixes} once, however they overlap. The page
     * ends with the stream at which it reaches {@code maxBytes}. It omits the {@link IncrementRecords}.
     */
    public Page readPage(List<String> prefixes, String fromStream, long maxBytes, IdInterval interval) {
        return readPage(prefixes, fromStream, maxBytes, interval, false);
    }

    private Page readPage(
            List<String> prefixes, String fromStream, long maxBytes, IdInterval interval, boolean includesIncrements) {
        List<StreamSegment> segments = new ArrayList<>();
        long pageBytes = 0;
        int index = findLowerBound(fromStream);
        for (String prefix : prefixes.stream().sorted().toList()) {
            for (index = Math.max(index, findLowerBound(prefix));
                    index < entries.size() && entries.get(index).stream().startsWith(prefix);
                    index++) {
                Entry entry = entries.get(index);
                if (pageBytes >= maxBytes) {
                    return new Page(segments, entry.stream());
                }
                for (StreamSegment segment : entry.positions().listSegments(entry.stream(), interval)) {
                    if (segment.position().epoch() > 0
                            && (includesIncrements || !IncrementRecords.isRecord(entry.stream()))) {
                        segments.add(segment);
                        pageBytes += SegmentJoiner.estimateBytes(segment);
                    }
                }
            }
        }
        return new Page(segments, null);
    }

    /**
     * Returns the reply to {@code changes}. It has the absent positions of each advance too, and metadata only for a read. Reads enter
     * the log only below feature version 2.
     */
    public List<StreamSegment> listResults(List<StreamChange> changes, IdInterval interval) {
        List<StreamSegment> segments = new ArrayList<>();
        List<String> prefixes = new ArrayList<>();
        for (StreamChange change : changes) {
            if (change.op() == StreamChange.Op.READ) {
                prefixes.add(change.stream());
            } else if (change.op() == StreamChange.Op.ADVANCE) {
                segments.addAll(
                        getPositions(change.stream()).withoutMetadata().listSegments(change.stream(), interval));
            }
        }
        if (!prefixes.isEmpty()) {
            segments.addAll(readPage(prefixes, "", Long.MAX_VALUE, interval).segments());
        }
        return segments;
    }

    private int findLowerBound(String stream) {
        int index = findIndex(entries, stream);
        return index < 0 ? ~index : index;
    }

    public PositionMap getPositions(String stream) {
        int index = findIndex(entries, stream);
        return index < 0 ? PositionMap.ABSENT : entries.get(index).positions();
    }

    private static int findIndex(List<Entry> entries, String stream) {
        return Collections.binarySearch(entries, new Entry(stream, PositionMap.ABSENT), NAME_ORDER);
    }

    private StreamTable withEntries(List<Entry> changed) {
        if (changed.isEmpty()) {
            return this;
        }
        List<Entry> copy = new ArrayList<>(entries);
        long newByteCount = byteCount;
        for (Entry entry : changed) {
            int index = findIndex(copy, entry.stream());
            boolean isPresent = !entry.positions().equals(PositionMap.ABSENT);
            newByteCount += (isPresent ? entry.estimateBytes() : 0)
                    - (index < 0 ? 0 : copy.get(index).estimateBytes());
            if (index < 0 && isPresent) {
                copy.add(~index, entry);
            } else if (isPresent) {
                copy.set(index, entry);
            } else if (index >= 0) {
                copy.remove(index);
            }
        }
        return new StreamTable(copy, newByteCount);
    }
}
