package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The next assignments of a batch by prefix, so that one pass over the tags of a prefix serves many. Updates are numbered in batch order. */
final class AssignLookahead {
    private static final int MAX_UPDATE_COUNT = 1 << 15;
    private static final int MAX_USER_COUNT = 1 << 17;

    record Assignment(int updateNumber, IdSet userIds) {}

    private final Map<TagKey, List<Assignment>> assignmentsByPrefix = new HashMap<>();
    private final int endNumber;

    /** Starts at the current update of {@code current}, which has {@code firstNumber}. */
    AssignLookahead(UpdateBatch batch, UpdateBatch.Cursor current, int firstNumber) {
        UpdateBatch.Cursor update = current.reopen();
        int number = firstNumber;
        long userCount = 0;
        for (; number - firstNumber < MAX_UPDATE_COUNT && userCount < MAX_USER_COUNT && update.next(); number++) {
            if (update.getKind().hasPrefix()) {
                IdSet userIds = IdSets.collect(update.getIds());
                userCount += userIds.getCardinality();
                assignmentsByPrefix
                        .computeIfAbsent(
                                TagKey.of(batch.getBytes(), update.getTagOffset(), update.getPrefixLength()),
                                _ -> new ArrayList<>())
                        .add(new Assignment(number, userIds));
            }
        }
        endNumber = number;
    }

    boolean coversUpdate(int updateNumber) {
        return updateNumber < endNumber;
    }

    /** Returns the assignments with {@code prefix} from the update {@code fromNumber} on, which must not decrease between calls. */
    List<Assignment> listAssignments(TagKey prefix, int fromNumber) {
        List<Assignment> assignments = assignmentsByPrefix.getOrDefault(prefix, List.of());
        int index = 0;
        while (index < assignments.size() && assignments.get(index).updateNumber < fromNumber) {
            index++;
        }
        if (index > 0) {
            assignments.subList(0, index).clear();
        }
        return assignments;
    }
}
