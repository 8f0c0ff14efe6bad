package io.orthant.server.replica.range;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.Objects;

/**
 * The count with which a range has answered a producer's last write, for the duplicates of that write. A split copies it to both
 * halves and cuts a later duplicate in two, so only the part with the write's first chunk may report it again.
 *
 * @param lastId the part whose first chunk starts at or below this ID reports {@code count}. It is the coarsest bound between the
 *     write's first two chunks, because the first chunk itself would keep most bits of an erased ID
 */
public record StoredCount(long count, long lastId) {
    /** The heap of this record, which is above the size of its encoding. */
    static final int BYTES = 32;

    /** The first IDs of the lowest two chunks of a batch, or {@link Long#MAX_VALUE} in place of a missing one. */
    private record LowestChunks(long firstId, long secondId) {
        static LowestChunks findChunks(Write write) {
            long firstId = Long.MAX_VALUE;
            long secondId = Long.MAX_VALUE;
            UpdateBatch batch =
                    UpdateBatch.wrap(Objects.requireNonNull(write.operation().findBatch()));
            for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                for (IdSet.Cursor chunk = update.getIds(); chunk.next(); ) {
                    if (chunk.getBaseId() != firstId) {
                        secondId = Math.min(secondId, Math.max(firstId, chunk.getBaseId()));
                        firstId = Math.min(firstId, chunk.getBaseId());
                    }
                }
            }
            return new LowestChunks(firstId, secondId);
        }
    }

    /** {@code write} must have a batch. */
    static StoredCount of(Write write, long count) {
        LowestChunks chunks = LowestChunks.findChunks(write);
        return new StoredCount(
                count,
                chunks.secondId == Long.MAX_VALUE
                        ? Long.MAX_VALUE - 1
                        : (chunks.secondId & -Long.highestOneBit(chunks.firstId ^ chunks.secondId)) - 1);
    }

    /** Returns the share of the count that belongs to {@code duplicate}, which is the write or a part of it. */
    long getCount(Write duplicate) {
        return duplicate.operation().findBatch() != null && LowestChunks.findChunks(duplicate).firstId <= lastId
                ? count
                : 0;
    }
}
