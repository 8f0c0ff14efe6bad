package io.orthant.benchmarks.values;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Aggregation;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.TagKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Ranges of a typical size, which are evaluated in turn. */
final class OrthantValues implements ValueEngine {
    static final int RANGE_USER_COUNT = 1 << 21;

    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final List<RangeStore> stores = new ArrayList<>();
    private final Data data;

    OrthantValues(Data data) {
        this.data = data;
        for (int firstUser = 0; firstUser < data.userCount(); firstUser += RANGE_USER_COUNT) {
            RangeStore store = RangeStore.create(heap, new IdInterval(firstUser, firstUser + RANGE_USER_COUNT - 1L));
            stores.add(store);
            int endUser = Math.min(data.userCount(), firstUser + RANGE_USER_COUNT);
            loadColumn(store, data.audience(), firstUser, endUser);
            for (Column column : data.columns()) {
                loadColumn(store, column, firstUser, endUser);
            }
        }
    }

    static void loadColumn(RangeStore store, Column column, int firstUser, int endUser) {
        long[] values = new long[IdSet.CHUNK_SIZE];
        for (int chunk = firstUser; chunk < endUser; chunk += IdSet.CHUNK_SIZE) {
            IdSet.Builder ids = new IdSet.Builder();
            int count = 0;
            for (int user = chunk; user < Math.min(endUser, chunk + IdSet.CHUNK_SIZE); user++) {
                int units = column.getUnits(user);
                if (units != 0) {
                    ids.add(user);
                    values[count++] = units * Decimals.getUnit(column.scale());
                }
            }
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            if (column.span() == 1 && column.lowest() == 1) {
                batch.append(UpdateBatch.Kind.ADD, column.tag(), ids.build());
            } else {
                batch.appendValues(UpdateBatch.Kind.PUT, column.tag(), new IdValues(ids.build(), values));
            }
            store.apply(batch.build());
        }
    }

    /** Returns the memory of the columns per member. */
    double computeBytesPerValue() {
        long byteCount = 0;
        long valueCount = 0;
        for (RangeStore store : stores) {
            for (Column column : data.columns()) {
                byteCount += store.getVersion().computeTagBytes(column.tag());
                valueCount +=
                        store.getVersion().readRows(TagKey.of(column.tag())).countRows();
            }
        }
        return (double) byteCount / (double) valueCount;
    }

    @Override
    public Map<String, LongSupplier> prepareCounts(long threshold) {
        Column first = data.columns().getFirst();
        String quantity = data.columns().size() == 1
                ? first.tag()
                : "SUM(" + first.tag() + " TO " + data.columns().getLast().tag() + ")";
        Plan plan =
                Plan.compile(ExpressionParser.parse(quantity + " >= " + BigDecimal.valueOf(threshold, first.scale())));
        return Map.of(
                "Orthant",
                () -> stores.stream()
                        .mapToLong(store -> Evaluator.startCounts(List.of(plan), store.getVersion(), IdInterval.ALL)
                                .finish()[0])
                        .sum());
    }

    @Override
    public Map<String, LongSupplier> prepareSums() {
        Column column = data.columns().getFirst();
        Plan plan = Plan.compile(new Expression.Tag(data.audience().tag()));
        return Map.of(
                "Orthant",
                () -> stores.stream()
                        .mapToLong(store -> Aggregation.startTotals(
                                        Quantity.ofTag(column.tag()),
                                        List.of(),
                                        plan,
                                        store.getVersion(),
                                        IdInterval.ALL)
                                .finish()
                                .totals()
                                .sum()
                                .movePointRight(column.scale())
                                .longValueExact())
                        .sum());
    }

    @Override
    public void close() {
        stores.forEach(RangeStore::close);
        heap.close();
    }
}
