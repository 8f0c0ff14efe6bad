package io.orthant.server.backup;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.io.IOException;

/** Joins updates into batches of the size of one write of a restore. */
final class BatchBuffer {
    /** A batch ends with the first update that reaches it. */
    static final int TARGET_BATCH_BYTES = 2 << 20;

    /** Full chunks encode to a few bytes but take time to apply; this many pairs equal 8 MiB of bitsets. */
    private static final long TARGET_BATCH_PAIRS = 1 << 26;

    private final UpdateBatch.Builder updates = new UpdateBatch.Builder();
    private final RangeFile.BatchHandler output;

    BatchBuffer(RangeFile.BatchHandler output) {
        this.output = output;
    }

    void appendUpdate(Kind kind, String tag, IdSet ids) throws IOException {
        updates.append(kind, tag, ids);
        flushFullBatch();
    }

    void appendValues(String tag, IdValues pairs) throws IOException {
        updates.appendValues(Kind.PUT, tag, pairs);
        flushFullBatch();
    }

    void flushBatch() throws IOException {
        if (!updates.isEmpty()) {
            output.handleBatch(updates.build());
        }
    }

    private void flushFullBatch() throws IOException {
        if (updates.getByteCount() >= TARGET_BATCH_BYTES || updates.getPairCount() >= TARGET_BATCH_PAIRS) {
            flushBatch();
        }
    }
}
