package io.orthant.server.ingest;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.ImportBatch;
import java.util.HashMap;
import java.util.Map;

/**
 * Takes the batches of a replace from the last to the first, and passes on the additions that no later row removes. Ranges
 * stage only additions, and those commute.
 */
final class RemovalResolver implements ImportBatch.Sink {
    /** Half of the heap of one import: over a million random integer IDs, or 100 million consecutive ones. */
    private static final long MAX_REMOVAL_BYTES = 16 << 20;

    /** The heap of a map entry and its objects, besides the tag's characters and the IDs. */
    private static final int TAG_OVERHEAD_BYTES = 128;

    private final ImportBatch.Sink sink;
    private final Map<String, IdSet> removedIdsByTag = new HashMap<>();
    private long removalBytes;
    private boolean hasMembers;

    RemovalResolver(ImportBatch.Sink sink) {
        this.sink = sink;
    }

    static boolean hasRemovals(ImportBatch batch) {
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); batch.hasRemoves() && update.next(); ) {
            if (update.getKind() == Kind.REMOVE) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether any addition remained. */
    boolean hasMembers() {
        return hasMembers;
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        // A batch's removals follow its additions.
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            if (update.getKind() == Kind.REMOVE) {
                recordRemoval(update.getTag(), IdSets.collect(update.getIds()));
            }
        }
        UpdateBatch.Builder additions = new UpdateBatch.Builder();
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            if (update.getKind() == Kind.ADD) {
                IdSet members = IdSets.subtract(
                        IdSets.collect(update.getIds()), removedIdsByTag.getOrDefault(update.getTag(), IdSet.EMPTY));
                if (!members.isEmpty()) {
                    additions.append(Kind.ADD, update.getTag(), members);
                    hasMembers = true;
                }
            }
        }
        sink.acceptBatch(new ImportBatch(additions.build(), batch.submittedCount(), true, false, batch.endPosition()));
    }

    private void recordRemoval(String tag, IdSet userIds) {
        IdSet previous = removedIdsByTag.get(tag);
        IdSet united = previous == null ? userIds : IdSets.unite(previous, userIds);
        removedIdsByTag.put(tag, united);
        removalBytes += united.getByteCount()
                + (previous == null ? TAG_OVERHEAD_BYTES + tag.length() : -previous.getByteCount());
        if (removalBytes > MAX_REMOVAL_BYTES) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the op=remove rows of a replace take more than " + MAX_REMOVAL_BYTES + " bytes"
                            + ImportStage.REMOVAL_REMEDY);
        }
    }
}
