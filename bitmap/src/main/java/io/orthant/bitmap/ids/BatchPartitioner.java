package io.orthant.bitmap.ids;

import io.orthant.bitmap.ids.UpdateBatch.Cursor;

/** Assigns the chunks of a batch's updates to intervals of IDs, by the rules of {@link UpdateBatch#partition}. */
final class BatchPartitioner {
    interface PartSink {
        /** Takes the blocks of {@code update} from {@code idsOffset} to {@code idsEnd} for the part at {@code index}. {@code firstRank} IDs precede them. */
        void acceptUpdate(int index, Cursor update, int idsOffset, int idsEnd, long firstRank, long idCount);
    }

    private final long[] firstIds;
    private final PartSink sink;
    private int lastIndex;

    BatchPartitioner(long[] firstIds, PartSink sink) {
        this.firstIds = firstIds;
        this.sink = sink;
    }

    void distributeUpdates(Cursor updates) {
        while (updates.next()) {
            distributeUpdate(updates);
        }
    }

    private void distributeUpdate(Cursor update) {
        if (update.repeatsUser()) {
            sink.acceptUpdate(lastIndex, update, update.getIdsOffset(), update.getIdsEnd(), 0, 1);
            return;
        }
        IdSet.Cursor ids = update.getIds();
        boolean hasChunk = ids.next();
        if (!hasChunk) {
            int partCount = update.getKind().affectsEveryRange()
                    ? firstIds.length
                    : update.getKind().addsMembers() ? 1 : 0;
            for (int index = 0; index < partCount; index++) {
                sink.acceptUpdate(index, update, 0, 0, 0, 0);
            }
        }
        long firstRank = 0;
        while (hasChunk) {
            int index = findPartIndex(ids.getBaseId());
            long lastId = index + 1 < firstIds.length ? firstIds[index + 1] - 1 : Long.MAX_VALUE;
            int offset = ids.getBlockOffset();
            int end;
            long pairCount = 0;
            do {
                end = ids.getPosition();
                pairCount += ids.getCardinality();
                hasChunk = ids.next();
            } while (hasChunk && ids.getBaseId() <= lastId);
            sink.acceptUpdate(index, update, offset, end, firstRank, pairCount);
            firstRank += pairCount;
            lastIndex = index;
        }
    }

    /** A binary search whose only branch is the loop; scattered IDs would mispredict any other. */
    private int findPartIndex(long userId) {
        int base = 0;
        for (int length = firstIds.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            base += half & (int) ~((userId - firstIds[base + half]) >> 63);
        }
        return base;
    }
}
