package io.orthant.server.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of the backup location.
 *
 * @param backups the complete ones, oldest first
 * @param incomplete the directories without a readable manifest or without one of its files, such as that of a running backup
 */
public record BackupList(
        List<BackupSummary> backups,
        List<Incomplete> incomplete,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable BackupSchedule schedule) {
    public record Incomplete(String name, String detail) {}
}
