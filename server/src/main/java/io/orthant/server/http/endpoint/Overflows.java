package io.orthant.server.http.endpoint;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.Overflow;
import io.orthant.server.ingest.batch.IdScheme;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Converts the increments that ranges did not apply for a response. */
final class Overflows {
    private Overflows() {}

    /** Returns null if {@code batches} have no pair. */
    static @Nullable List<Overflow> listOverflows(List<UpdateBatch> batches, Supplier<IdScheme> scheme) {
        List<Overflow> overflows = new ArrayList<>();
        for (UpdateBatch batch : batches) {
            for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                String tag = update.getTag();
                int rank = 0;
                for (String userId : scheme.get().formatIds(IdSets.collect(update.getIds()))) {
                    overflows.add(new Overflow(tag, userId, Decimals.format(update.getValue(rank++))));
                }
            }
        }
        overflows.sort(Comparator.comparing(Overflow::tag).thenComparing(Overflow::userId));
        return overflows.isEmpty() ? null : overflows;
    }
}
