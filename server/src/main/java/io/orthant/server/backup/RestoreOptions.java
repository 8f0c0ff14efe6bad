package io.orthant.server.backup;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;

/**
 * What a restore does about the erasures since its backup.
 *
 * @param skipsErasures restores the backup as it was written
 * @param allowsMissingErasures applies those that the backup location has, even if it lacks others
 * @param startsNewDataSet keeps the erasures of the restored cluster from applying to the backups of the original one
 * @param takesOver supersedes the other clusters of the data set, even if they still run
 */
public record RestoreOptions(
        boolean skipsErasures, boolean allowsMissingErasures, boolean startsNewDataSet, boolean takesOver) {
    public RestoreOptions {
        if (startsNewDataSet && takesOver) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, "new_data_set and take_over exclude each other");
        }
    }
}
