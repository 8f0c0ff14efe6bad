package io.orthant.server.replica.range;

import io.orthant.server.replica.erasures.ErasureLog;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The small parts of a data range's replicated state. An image stores them as entries of its metadata, without those that have their
 * default value. The keys are stored, so a change needs a migration.
 *
 * @param openingClockMillis the range's clock when a restore last opened it or a recovery lost writes, or 0. No tag has been idle for longer
 * @param reconciledOperationId the ID up to which the ranges may disagree on saves, replaces and drops, because one of them lost entries
 * @param isPreSplit see {@code PreSplitRetainer}
 * @param conversionClockMillis see {@code ConversionClock}; 0 unless release 0.1.0 wrote the range, or {@link #PENDING_CONVERSION}
 * @param birthSeconds see {@code RangeStore.getBirthSeconds}
 * @param overflowRecords see {@code OverflowRecords}
 */
public record RangeAttributes(
        RestoreFence fence,
        long openingClockMillis,
        long reconciledOperationId,
        boolean isPreSplit,
        long conversionClockMillis,
        TagRecordExpiry recordExpiry,
        int birthSeconds,
        String overflowRecords,
        ErasureLog erasures) {
    /** The conversion clock while entries of release 0.1.0 may follow. */
    public static final long PENDING_CONVERSION = -1;

    public static final RangeAttributes INITIAL = ofFence(RestoreFence.INITIAL);

    /** In the order of the fence's components. */
    private static final List<String> FENCE_KEYS =
            List.of("restore/claimed", "restore/ended", "restore/loading", "restore/restored", "restore/backup");

    private static final String OPENING_CLOCK_KEY = "restore/opening-clock";
    private static final String RECONCILED_ID_KEY = "recovery/operation-id";
    private static final String PRE_SPLIT_KEY = "recovery/pre-split";
    private static final String CONVERSION_KEY = "conversion/clock";
    private static final String PENDING_VALUE = "pending";
    private static final String EXPIRY_ID_KEY = "erasure/operation-id";
    private static final String EXPIRY_START_KEY = "erasure/start-millis";
    private static final String BIRTH_KEY = "storage/birth-seconds";
    private static final String OVERFLOWS_KEY = "overflows";
    private static final String ERASURES_KEY = "erasures";

    /** Returns the attributes of a new range with {@code fence}. */
    public static RangeAttributes ofFence(RestoreFence fence) {
        return new RangeAttributes(fence, 0, 0, false, 0, new TagRecordExpiry(0, 0), 0, "", ErasureLog.EMPTY);
    }

    /** Removes the attributes from the entries of an image. */
    static RangeAttributes takeFrom(Map<String, String> entries) {
        String overflows = entries.remove(OVERFLOWS_KEY);
        return new RangeAttributes(
                RestoreFence.fromValues(FENCE_KEYS.stream()
                        .mapToLong(key -> takeNumber(entries, key))
                        .toArray()),
                takeNumber(entries, OPENING_CLOCK_KEY),
                takeNumber(entries, RECONCILED_ID_KEY),
                takeNumber(entries, PRE_SPLIT_KEY) != 0,
                entries.remove(CONVERSION_KEY, PENDING_VALUE)
                        ? PENDING_CONVERSION
                        : takeNumber(entries, CONVERSION_KEY),
                new TagRecordExpiry(takeNumber(entries, EXPIRY_ID_KEY), takeNumber(entries, EXPIRY_START_KEY)),
                Math.toIntExact(takeNumber(entries, BIRTH_KEY)),
                overflows == null ? "" : overflows,
                ErasureLog.parseText(Objects.requireNonNullElse(entries.remove(ERASURES_KEY), "")));
    }

    public RangeAttributes withPendingConversion() {
        return new RangeAttributes(
                fence,
                openingClockMillis,
                reconciledOperationId,
                isPreSplit,
                PENDING_CONVERSION,
                recordExpiry,
                birthSeconds,
                overflowRecords,
                erasures);
    }

    void writeTo(Map<String, String> entries) {
        long[] fenceValues = fence.toValues();
        for (int index = 0; index < fenceValues.length; index++) {
            putNumber(entries, FENCE_KEYS.get(index), fenceValues[index]);
        }
        putNumber(entries, OPENING_CLOCK_KEY, openingClockMillis);
        putNumber(entries, RECONCILED_ID_KEY, reconciledOperationId);
        putNumber(entries, PRE_SPLIT_KEY, isPreSplit ? 1 : 0);
        if (conversionClockMillis == PENDING_CONVERSION) {
            entries.put(CONVERSION_KEY, PENDING_VALUE);
        } else {
            putNumber(entries, CONVERSION_KEY, conversionClockMillis);
        }
        putNumber(entries, EXPIRY_ID_KEY, recordExpiry.operationId());
        putNumber(entries, EXPIRY_START_KEY, recordExpiry.startMillis());
        putNumber(entries, BIRTH_KEY, birthSeconds);
        if (!overflowRecords.isEmpty()) {
            entries.put(OVERFLOWS_KEY, overflowRecords);
        }
        String erasureText = erasures.toText();
        if (!erasureText.isEmpty()) {
            entries.put(ERASURES_KEY, erasureText);
        }
    }

    private static long takeNumber(Map<String, String> entries, String key) {
        String value = entries.remove(key);
        return value == null ? 0 : Long.parseLong(value);
    }

    private static void putNumber(Map<String, String> entries, String key, long value) {
        if (value != 0) {
            entries.put(key, Long.toString(value));
        }
    }
}
