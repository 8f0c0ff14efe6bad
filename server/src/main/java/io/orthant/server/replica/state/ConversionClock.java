package io.orthant.server.replica.state;

import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagStep;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a range at its first write after the conversion from release 0.1.0, kept in its metadata. A producer's record from
 * before it may stand for a save or drop that the range has applied, although the first range has no commit of it.
 */
public final class ConversionClock {
    private static final String KEY = "conversion/clock";

    /** The value while entries of release 0.1.0 may follow. */
    private static final String PENDING_VALUE = "pending";

    private ConversionClock() {}

    /** Returns {@code image}, which release 0.1.0 wrote, with a pending clock. The system range has no saves or drops. */
    public static RangeImage markPending(RangeImage image) {
        if (image.descriptor().interval().isEmpty() || image.metadata().containsKey(KEY)) {
            return image;
        }
        return new RangeImage(
                image.index(),
                image.term(),
                image.descriptor(),
                image.clockMillis(),
                image.producers(),
                putValue(image.metadata(), PENDING_VALUE),
                image.files());
    }

    static boolean isPending(Map<String, String> metadata) {
        return PENDING_VALUE.equals(metadata.get(KEY));
    }

    static Map<String, String> writeClock(Map<String, String> metadata, long clockMillis) {
        return putValue(metadata, Long.toString(clockMillis));
    }

    /** Returns the outcome with which the leader refuses {@code write}, or null unless it may repeat a request to release 0.1.0. */
    public static @Nullable Outcome findRefusal(Write write, ReadView view, ProducerTable producers) {
        if (!(write.operation() instanceof Operation.ChangeTags(TagStep.Stage _))
                || !view.metadata().containsKey(KEY)) {
            return null;
        }
        boolean isPending = isPending(view.metadata());
        if (isPending && view.leaderTerm() == 0) {
            return Outcome.BUSY;
        }
        long clockMillis = isPending
                ? view.clockMillis() + 1
                : Long.parseLong(view.metadata().get(KEY));
        return producers.hasSequenceBefore(write.producerId(), write.sequence(), clockMillis)
                ? Outcome.STALE_SEQUENCE
                : null;
    }

    private static Map<String, String> putValue(Map<String, String> metadata, String value) {
        Map<String, String> changed = new TreeMap<>(metadata);
        changed.put(KEY, value);
        return Collections.unmodifiableMap(changed);
    }
}
