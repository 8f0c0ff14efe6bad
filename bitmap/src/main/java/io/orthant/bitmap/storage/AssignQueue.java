package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.NO_TAG;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Assignments of single rows that an {@link ApplyRun} has not yet turned into removes and an add. Each starts with a cache miss in its {@link
 * AssignIndex}, and those of a queue overlap. The run flushes the queue at the end of a batch, and before anything else uses an index or edits a tag under its prefix.
 */
final class AssignQueue {
    private static final int CAPACITY = 64;

    private record Assignment(AssignIndex clearedIndex, List<AssignIndex> coveringIndexes, int tagId, int row) {}

    private final AssignIndexes indexes;
    private final Supplier<PendingEdits> bufferProvider;
    private final List<Assignment> assignments = new ArrayList<>(0);

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int sink;

    /** @param bufferProvider returns a buffer with free capacity, and is asked again for each assignment */
    AssignQueue(AssignIndexes indexes, Supplier<PendingEdits> bufferProvider) {
        this.indexes = indexes;
        this.bufferProvider = bufferProvider;
    }

    /** Queues the removal of {@code row} from the other tags of {@code clearedIndex}, and its add unless {@code tagId} is {@code NO_TAG}. */
    void appendAssignment(AssignIndex clearedIndex, List<AssignIndex> coveringIndexes, int tagId, int row) {
        assignments.add(new Assignment(clearedIndex, coveringIndexes, tagId, row));
        if (assignments.size() == CAPACITY) {
            flushAssignments();
        }
    }

    void flushAssignments() {
        int sum = 0;
        for (int index = 0; index < assignments.size(); index++) {
            sum += assignments.get(index).clearedIndex.readList(assignments.get(index).row);
        }
        sink = sum;
        for (int index = 0; index < assignments.size(); index++) {
            appendEdits(assignments.get(index), bufferProvider.get());
        }
        assignments.clear();
    }

    private void appendEdits(Assignment assignment, PendingEdits edits) {
        AssignIndex cleared = assignment.clearedIndex;
        int row = assignment.row;
        int keptId = assignment.tagId;
        for (int tagId = cleared.findOtherTag(row, keptId);
                tagId != NO_TAG;
                tagId = cleared.findOtherTag(row, keptId)) {
            edits.appendImpliedRemoval(tagId, row);
            indexes.recordRemoval(cleared, row, tagId);
        }
        if (keptId != NO_TAG) {
            edits.appendEdit(keptId, row, SortedEdits.ADD);
            for (int index = 0; index < assignment.coveringIndexes.size(); index++) {
                assignment.coveringIndexes.get(index).recordEdit(row, keptId, true);
            }
        }
    }
}
