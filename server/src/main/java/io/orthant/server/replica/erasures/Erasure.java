package io.orthant.server.replica.erasures;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import java.util.Map;

/**
 * One update that has erased users of a range. It is a stored format.
 *
 * @param sequence rises with each erasure of a range, and continues in both halves of a split
 * @param ids an encoded {@link IdSet}
 * @param changedOffsets the offsets of the range's streams before the update, without those that the previous erasure of the same list has
 */
public record Erasure(long sequence, Kind kind, byte[] ids, Map<String, Long> changedOffsets) {
    /** The objects of an erasure, and of each of its offsets. */
    private static final int OVERHEAD_BYTES = 100;

    public enum Kind {
        /** The IDs are {@link UserDigests}. */
        DELETE,
        /** The IDs are plain, since the suppression list needs them. */
        SUPPRESS,
        /** The IDs are {@link UserDigests} of users who were suppressed until then, and so had no data. */
        UNSUPPRESS,
        /** Has no IDs. Erasures up to this sequence were discarded before they reached the backup location. */
        GAP
    }

    public IdSet getIds() {
        return IdSet.fromBytes(ids);
    }

    public Erasure clipTo(IdInterval interval) {
        return new Erasure(
                sequence, kind, UserDigests.clipSet(getIds(), interval).toBytes(), changedOffsets);
    }

    long estimateBytes() {
        return ids.length + (1L + changedOffsets.size()) * OVERHEAD_BYTES;
    }
}
