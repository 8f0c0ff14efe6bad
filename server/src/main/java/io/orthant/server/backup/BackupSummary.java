package io.orthant.server.backup;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * The response to a backup, a verification or a restore.
 *
 * @param createdAt ISO 8601, in UTC
 * @param userCount the known users
 * @param erasedUserCount the backup's users that a restore has omitted, and that the other counts lack; 0 unless it is a restore
 * @param dataSetId in hexadecimal; null in a response of release 0.4.0
 * @param clusterId that of the writer, in hexadecimal; null also for a backup of release 0.3.0 or earlier
 * @param erasuresUntil ISO 8601: the time of the last erasure since the backup that the location has, or else the start of the backup.
 *     Later ones may be missing. Null unless a restore or a verification has read them
 */
public record BackupSummary(
        String name,
        String createdAt,
        int fileCount,
        long byteCount,
        long userCount,
        long pairCount,
        long erasedUserCount,
        @Nullable String dataSetId,
        @Nullable String clusterId,
        @Nullable String erasuresUntil) {
    BackupSummary withErasuresUntil(long millis) {
        return new BackupSummary(
                name,
                createdAt,
                fileCount,
                byteCount,
                userCount,
                pairCount,
                erasedUserCount,
                dataSetId,
                clusterId,
                Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString());
    }
}
