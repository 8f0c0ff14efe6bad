package io.orthant.server.ingest.batch;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups the updates of rows into one batch. A row of a profile table sets all of its user's values and assignments, so of those only
 * each user's last row is kept. Other values are added up.
 */
public final class RowCollector implements RowSink {
    /** An {@code UNASSIGN} precedes the additions of a list. The order is total, since a repeated import must give equal batches. */
    private static final Comparator<Target> ORDER = Comparator.comparing(
                    (Target target) -> target.kind() != Kind.UNASSIGN)
            .thenComparing(Target::kind)
            .thenComparing(Target::tag);

    /** A sparse position, and a length or a value. */
    private static final int BYTES_PER_PAIR = 12;

    /** The rows of one target, and their values. */
    private static final class Pairs {
        int[] rows = new int[2];
        long[] values = new long[rows.length];
        int count;
    }

    private final Set<Kind> overwrittenKinds;
    private final Map<Target, Pairs> pairsByTarget = new HashMap<>();
    private final List<StringId> stringIds = new ArrayList<>();
    private long[] integerIds = new long[64];
    private int rowCount;
    private int pairCount;
    private int rowIdBytes;
    private long encodedBytes;

    /** @param overwrittenKinds those whose updates a later row of the same user replaces */
    public RowCollector(Set<Kind> overwrittenKinds) {
        this.overwrittenKinds = overwrittenKinds;
    }

    /** @param stringId null if the user is {@code integerId} */
    public void beginRow(long integerId, @Nullable StringId stringId) {
        rowIdBytes = stringId == null ? 0 : stringId.getUtf8().length;
        if (stringId != null) {
            stringIds.add(stringId);
        } else {
            if (rowCount == integerIds.length) {
                integerIds = Arrays.copyOf(integerIds, rowCount * 2);
            }
            integerIds[rowCount] = integerId;
        }
        rowCount++;
    }

    @Override
    public void acceptUpdate(Target target, long value) {
        Pairs pairs = pairsByTarget.computeIfAbsent(target, _ -> new Pairs());
        if (pairs.count == pairs.rows.length) {
            pairs.rows = Arrays.copyOf(pairs.rows, pairs.count * 2);
            pairs.values = Arrays.copyOf(pairs.values, pairs.count * 2);
        }
        pairs.rows[pairs.count] = rowCount - 1;
        pairs.values[pairs.count++] = value;
        pairCount++;
        encodedBytes += BYTES_PER_PAIR + rowIdBytes;
    }

    public int getPairCount() {
        return pairCount;
    }

    /** Returns about the size of the batch without its tag names. Each pair repeats its string ID. */
    public long estimateBytes() {
        return encodedBytes;
    }

    public int getTargetCount() {
        return pairsByTarget.size();
    }

    /**
     * Returns the batch of all rows, without its end position.
     *
     * @throws IllegalArgumentException if a sum is out of range
     */
    public ImportBatch buildBatch() {
        boolean isOrdered = pairsByTarget.keySet().stream().anyMatch(this::isOverwritten);
        BitSet supersededRows = isOrdered ? findSupersededRows() : new BitSet();
        UpdateBatch.Builder updates = new UpdateBatch.Builder();
        pairsByTarget.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(ORDER))
                .forEach(entry -> {
                    Pairs pairs = entry.getValue();
                    boolean keepsAllRows = !isOverwritten(entry.getKey());
                    int[] indexes = IntStream.range(0, pairs.count)
                            .filter(index -> keepsAllRows || !supersededRows.get(pairs.rows[index]))
                            .toArray();
                    if (indexes.length > 0) {
                        try {
                            appendUpdate(updates, entry.getKey(), pairs, indexes);
                        } catch (IllegalArgumentException e) {
                            throw new IllegalArgumentException(
                                    e.getMessage() + ", in the tag "
                                            + TagNames.describe(entry.getKey().tag()),
                                    e);
                        }
                    }
                });
        boolean hasAdds =
                pairsByTarget.keySet().stream().anyMatch(target -> target.kind().addsMembers());
        return new ImportBatch(updates.build(), pairCount, hasAdds, isOrdered, "");
    }

    private boolean isOverwritten(Target target) {
        return overwrittenKinds.contains(target.kind());
    }

    private BitSet findSupersededRows() {
        BitSet supersededRows = new BitSet();
        Map<Object, Integer> lastRows = HashMap.newHashMap(rowCount);
        for (int row = 0; row < rowCount; row++) {
            Integer previousRow =
                    lastRows.put(stringIds.isEmpty() ? (Object) integerIds[row] : stringIds.get(row), row);
            if (previousRow != null) {
                supersededRows.set(previousRow);
            }
        }
        return supersededRows;
    }

    private void appendUpdate(UpdateBatch.Builder updates, Target target, Pairs pairs, int[] indexes) {
        Kind kind = target.kind();
        IntStream rows = Arrays.stream(indexes).map(index -> pairs.rows[index]);
        if (kind.hasValues()) {
            long[] values = Arrays.stream(indexes)
                    .mapToLong(index -> pairs.values[index])
                    .toArray();
            boolean addsRepeats = !isOverwritten(target);
            updates.appendValues(
                    kind,
                    target.tag(),
                    stringIds.isEmpty()
                            ? IdValues.ofIntegers(listIntegerIds(rows), values, addsRepeats)
                            : IdValues.ofStrings(listStringIds(rows), values, addsRepeats));
            return;
        }
        IdSet userIds = stringIds.isEmpty() ? IdSet.of(listIntegerIds(rows)) : IdSet.ofStrings(listStringIds(rows));
        if (kind == Kind.ASSIGN) {
            updates.appendAssignment(target.prefix(), target.tag(), userIds);
        } else {
            updates.append(kind, target.tag(), userIds);
        }
    }

    private long[] listIntegerIds(IntStream rows) {
        return rows.mapToLong(row -> integerIds[row]).toArray();
    }

    private List<StringId> listStringIds(IntStream rows) {
        return rows.mapToObj(stringIds::get).toList();
    }
}
