package io.orthant.server.backup;

import org.jspecify.annotations.Nullable;

/**
 * The response to a backup, a verification or a restore.
 *
 * @param createdAt ISO 8601, in UTC
 * @param userCount the known users
 * @param erasedUserCount the backup's users that a restore has omitted, and that the other counts lack; 0 unless it is a restore
 * @param dataSetId in hexadecimal; null in a response of release 0.4.0
 * @param clusterId that of the writer, in hexadecimal; null also for a backup of release 0.3.0 or earlier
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
        @Nullable String clusterId) {}
