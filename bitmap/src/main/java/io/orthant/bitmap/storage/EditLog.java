package io.orthant.bitmap.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a range since its last finished checkpoint. Each has the number of the checkpoint that will save it. A running
 * checkpoint saves the <em>frozen</em> ones; if it is aborted, they stay frozen for the next one. Immutable, so forks share it.
 */
final class EditLog {
    static final EditLog EMPTY = new EditLog(List.of(), null, 0, 0, 0, true);

    /** A list of batches, from the newest to the oldest. */
    private static final class Node {
        final EditBatch batch;
        final @Nullable Node previous;

        /** Identifies the list, whose nodes only its forks share. */
        final EditBatch firstBatch;

        final long byteCount;

        Node(EditBatch batch, @Nullable Node previous) {
            this.batch = batch;
            this.previous = previous;
            firstBatch = previous == null ? batch : previous.firstBatch;
            byteCount = batch.getByteCount() + (previous == null ? 0 : previous.byteCount);
        }
    }

    private final List<Node> frozenLists;
    private final @Nullable Node recentList;
    private final int savedNumber;
    private final int frozenNumber;
    private final long frozenBytes;
    private final boolean isComplete;

    private EditLog(
            List<Node> frozenLists,
            @Nullable Node recentList,
            int savedNumber,
            int frozenNumber,
            long frozenBytes,
            boolean isComplete) {
        this.frozenLists = frozenLists;
        this.recentList = recentList;
        this.savedNumber = savedNumber;
        this.frozenNumber = frozenNumber;
        this.frozenBytes = frozenBytes;
        this.isComplete = isComplete;
    }

    EditLog withBatch(EditBatch batch) {
        return new EditLog(
                frozenLists, new Node(batch, recentList), savedNumber, frozenNumber, frozenBytes, isComplete);
    }

    /** Returns the log after a checkpoint has begun. */
    EditLog freeze() {
        return new EditLog(listLists(), null, savedNumber, frozenNumber + 1, getByteCount(), isComplete);
    }

    /** Returns the log after the running checkpoint has finished. */
    EditLog discardFrozen() {
        return new EditLog(List.of(), recentList, frozenNumber, frozenNumber, 0, isComplete);
    }

    /** Returns a log that holds no batch, and is no longer {@linkplain #isComplete complete}. */
    EditLog discardBatches() {
        return new EditLog(List.of(), null, savedNumber, frozenNumber, 0, false);
    }

    boolean isComplete() {
        return isComplete;
    }

    /** Returns the number of the checkpoint that will save the next change. */
    int getCheckpointNumber() {
        return frozenNumber + 1;
    }

    boolean isSaved(int checkpointNumber) {
        return checkpointNumber <= savedNumber;
    }

    /** Like {@link #isSaved} for the low 16 bits of a number. It returns false for a few that were saved long ago. */
    boolean isCertainlySaved(int truncatedNumber) {
        return (char) (truncatedNumber - savedNumber - 1) > frozenNumber - savedNumber;
    }

    long getByteCount() {
        return frozenBytes + (recentList == null ? 0 : recentList.byteCount);
    }

    /** Returns the bytes that are new to {@code footprint}. */
    long addBatchesTo(HeapFootprint footprint) {
        return listLists().stream()
                .mapToLong(list -> footprint.addPart(list.firstBatch, list.byteCount))
                .sum();
    }

    /** Returns the batches from the oldest to the newest. */
    List<EditBatch> listBatches() {
        List<EditBatch> batches = new ArrayList<>();
        for (Node list : listLists().reversed()) {
            for (Node node = list; node != null; node = node.previous) {
                batches.add(node.batch);
            }
        }
        return batches.reversed();
    }

    private List<Node> listLists() {
        List<Node> lists = new ArrayList<>(frozenLists);
        if (recentList != null) {
            lists.add(recentList);
        }
        return lists;
    }
}
