package io.orthant.server.backup;

/**
 * What a restore does about the erasures since its backup.
 *
 * @param skipsErasures restores the backup as it was written
 * @param allowsMissingErasures applies those that the backup location has, even if it lacks others
 * @param startsNewDataSet keeps the erasures of the restored cluster from applying to the backups of the original one
 */
public record RestoreOptions(boolean skipsErasures, boolean allowsMissingErasures, boolean startsNewDataSet) {}
