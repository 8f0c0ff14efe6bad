package io.orthant.server.backup;

import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.codec.OptionalField;
import io.orthant.server.coordinator.read.export.PinnedRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the coordinator of a backup or restore and the nodes that do the work. */
public final class BackupMessages {
    public static final List<Class<? extends Record>> TYPES = List.of(TaskRequest.class, TaskStatus.class);

    private BackupMessages() {}

    /** Starts a task, or asks for its status. A node abandons a task that is no longer asked for. */
    public record TaskRequest(long taskId, String backupName, Task task) {}

    /** The work of one node on one file. */
    public sealed interface Task {}

    /** Writes the version that a fresh read has pinned on the receiving node. */
    public record WriteTask(PinnedRange pin) implements Task {}

    public record VerifyTask(FileEntry file) implements Task {}

    /**
     * Its status has the file with the counts that were loaded.
     *
     * @param epoch that of the restore, which has closed all ranges
     * @param origin null ignores the erasures since the backup
     * @param erasureFileCount the files since the backup that the coordinator has verified; null from release 0.4.0
     */
    public record RestoreTask(
            FileEntry file,
            long epoch,
            Manifest.@Nullable Origin origin,
            @OptionalField(1) @Nullable Integer erasureFileCount)
            implements Task {}

    /** Checks that the receiving node sees a file of a new backup. */
    public record LocateTask(FileEntry file) implements Task {}

    /** The state of a task. */
    public enum State {
        RUNNING,
        DONE,
        /** Another attempt may succeed. */
        INTERRUPTED,
        FAILED
    }

    /** @param file the file that a task in state {@code DONE} has processed */
    public record TaskStatus(
            long taskId, State state, @Nullable FileEntry file, String error) {}
}
