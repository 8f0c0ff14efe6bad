package io.orthant.server.replica.group;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.raft.Entry;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which committed entries form the next run of an {@link Applier}, and decodes them. */
final class EntryRuns {
    /** Bounds the wait of counts for one run of updates, together with {@link #MAX_UPDATE_RUN_PAIR_COUNT}. */
    private static final int MAX_UPDATE_RUN_BYTES = 2 << 20;

    private static final int MAX_UPDATE_RUN_PAIR_COUNT = 1 << 16;

    /** A version is published at least this often during a load. */
    private static final int MAX_BULK_RUN_BYTES = 4 << 20;

    private EntryRuns() {}

    /** Returns the first unapplied entries, of which all or none are ordinary updates. */
    static List<Entry> selectRun(RaftLog log, long appliedIndex, long commitIndex) {
        boolean isUpdateRun = RangeState.isUpdateEntry(log.getEntry(appliedIndex + 1));
        long maxBytes = isUpdateRun ? MAX_UPDATE_RUN_BYTES : MAX_BULK_RUN_BYTES;
        long lastIndex = appliedIndex + 1;
        while (lastIndex < commitIndex
                && RangeState.isUpdateEntry(log.getEntry(lastIndex + 1)) == isUpdateRun
                && log.getBytesBetween(appliedIndex, lastIndex + 1) <= maxBytes) {
            lastIndex++;
        }
        return log.getEntries(appliedIndex + 1, lastIndex, maxBytes);
    }

    /** Returns the commands of the first entries, until they have {@link #MAX_UPDATE_RUN_PAIR_COUNT} pairs. */
    static List<@Nullable Command> decodeUpdateRun(List<Entry> entries) {
        List<@Nullable Command> commands = new ArrayList<>();
        long pairCount = 0;
        while (commands.size() < entries.size() && pairCount < MAX_UPDATE_RUN_PAIR_COUNT) {
            commands.add(RangeState.decodeCommand(entries.get(commands.size())));
            pairCount += countPairs(commands.getLast());
        }
        return commands;
    }

    static List<@Nullable Command> decodeCommands(List<Entry> entries) {
        List<@Nullable Command> commands = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            commands.add(RangeState.decodeCommand(entry));
        }
        return commands;
    }

    /** Returns whether one of {@code entries} puts or increments values of one of {@code tags}. */
    static boolean changesValues(List<Entry> entries, Collection<String> tags) {
        for (Command command : decodeCommands(entries)) {
            for (UpdateBatch batch : command == null ? List.<UpdateBatch>of() : command.listBatches()) {
                for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                    if (update.getKind().hasValues() && tags.contains(update.getTag())) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Returns {@link UpdateBatch#NO_TAG} unless {@code command} stages a save. */
    static String getSavedTag(@Nullable Command command) {
        if (command instanceof Command.ApplyWrite write
                && write.write().operation() instanceof Operation.ChangeTags(TagStep.Stage stage)
                && stage.operation() instanceof TagOperation.Save save) {
            return save.tag();
        }
        return UpdateBatch.NO_TAG;
    }

    static long countPairs(@Nullable Command command) {
        return command == null
                ? 0
                : command.listBatches().stream()
                        .mapToLong(UpdateBatch::getPairCount)
                        .sum();
    }
}
