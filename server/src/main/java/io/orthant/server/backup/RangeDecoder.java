package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowSection;
import io.orthant.server.backup.RangeEncoder.BlockType;
import io.orthant.server.runtime.SlicedThread;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Turns the blocks of a {@link RangeEncoder} into batches of user IDs. An invalid block is an {@link IllegalArgumentException}. */
final class RangeDecoder implements RangeEncoder.BlockHandler {
    private final IdInterval interval;
    private final RangeFile.@Nullable BatchHandler output;
    private final @Nullable BatchBuffer updates;
    private @Nullable RowSection section;
    private ContentCounts counts = ContentCounts.ZERO;

    /** @param output null only checks and counts the blocks, which is much faster for listed IDs */
    RangeDecoder(IdInterval interval, RangeFile.@Nullable BatchHandler output) {
        this.interval = interval;
        this.output = output;
        updates = output == null ? null : new BatchBuffer(output);
    }

    @Override
    public void handleBlock(BlockType type, byte[] bytes) throws IOException {
        if (type == BlockType.SECTION) {
            section = updates == null ? null : new RowSection(bytes, interval);
            return;
        }
        UpdateBatch batch = UpdateBatch.wrap(bytes);
        batch.checkStructure(type == BlockType.IDS ? interval : IdInterval.ALL);
        counts = counts.addCounts(ContentCounts.ofBatch(batch));
        if (output != null && type == BlockType.IDS) {
            output.handleBatch(batch);
        } else if (updates != null) {
            translateBatch(batch, updates);
        }
    }

    /** Passes on the last batch, and returns the counts of all. */
    ContentCounts finishBatches() throws IOException {
        if (updates != null) {
            updates.flushBatch();
        }
        return counts;
    }

    private void translateBatch(UpdateBatch rows, BatchBuffer target) throws IOException {
        if (section == null) {
            throw new IllegalArgumentException("a block of rows precedes its section");
        }
        for (UpdateBatch.Cursor update = rows.openCursor(); update.next(); ) {
            UpdateBatch.Kind kind = update.getKind();
            String tag = update.getTag();
            section.translateUpdate(update, (userIds, values) -> {
                if (kind.hasValues()) {
                    target.appendValues(tag, new IdValues(userIds, values));
                } else {
                    target.appendUpdate(kind, tag, userIds);
                }
                SlicedThread.yieldIfDue();
            });
        }
    }
}
