package io.orthant.server.backup;

/**
 * The response to a backup, a verification or a restore.
 *
 * @param createdAt ISO 8601, in UTC
 * @param userCount the known users
 * @param erasedUserCount the backup's users that a restore has omitted, and that the other counts lack; 0 unless it is a restore
 */
public record BackupSummary(
        String name,
        String createdAt,
        int fileCount,
        long byteCount,
        long userCount,
        long pairCount,
        long erasedUserCount) {}
