package io.orthant.server.replica.erasures;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The records of a stream among which an erasure was. A batch does not say which offset each update has.
 *
 * <p>An {@link Erasure} stores it among its offsets, under two reserved names. So release 0.4.0 still reads it.
 *
 * @param endOffset exclusive
 */
public record ErasureSource(String stream, long epoch, long startOffset, long endOffset) {
    private static final String KEY_PREFIX = "\u0005";
    private static final String EPOCH_PREFIX = KEY_PREFIX + "epoch/";
    private static final String END_PREFIX = KEY_PREFIX + "end/";

    /** Returns the entries that the offsets of each erasure in the batch of {@code advance} have. */
    static Map<String, Long> encodeAdvance(StreamChange advance) {
        return Map.of(
                EPOCH_PREFIX + advance.stream(), advance.position().epoch(),
                END_PREFIX + advance.stream(), advance.position().offset());
    }

    /**
     * Returns null for an erasure through the API, or one that was recorded without its source.
     *
     * @param offsets all that the erasure has, also the unchanged ones
     */
    public static @Nullable ErasureSource findSource(SortedMap<String, Long> offsets) {
        for (Map.Entry<String, Long> entry : offsets.tailMap(END_PREFIX).entrySet()) {
            if (!entry.getKey().startsWith(END_PREFIX)) {
                break;
            }
            if (entry.getValue() > 0) {
                String stream = entry.getKey().substring(END_PREFIX.length());
                return new ErasureSource(
                        stream,
                        offsets.getOrDefault(EPOCH_PREFIX + stream, 0L),
                        offsets.getOrDefault(stream, 0L),
                        entry.getValue());
            }
        }
        return null;
    }

    /** Returns false for the keys that hold a source. */
    public static boolean isStream(String key) {
        return !key.startsWith(KEY_PREFIX);
    }

    /** Returns whether a user at {@code position} has had all these records applied. */
    public boolean isPassedBy(StreamPosition position) {
        return position.epoch() == epoch && position.offset() >= endOffset;
    }

    public boolean overlaps(ErasureSource other) {
        return stream.equals(other.stream) && startOffset < other.endOffset && other.startOffset < endOffset;
    }
}
