package io.orthant.server.backup;

import io.orthant.client.OrthantException;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The backups in a location at one time.
 *
 * @param backups oldest first
 * @param hasUnreadableManifest whether one of {@code incomplete} may be a complete backup, such as one of a later release
 */
record BackupInventory(List<Item> backups, List<BackupList.Incomplete> incomplete, boolean hasUnreadableManifest) {
    record Item(BackupSummary summary, Manifest.Origin origin) {}

    /** Reads every manifest. */
    static BackupInventory readInventory(Storage storage) throws IOException {
        List<Item> backups = new ArrayList<>();
        List<BackupList.Incomplete> incomplete = new ArrayList<>();
        boolean hasUnreadableManifest = false;
        FileCallExecutor calls = new FileCallExecutor(storage.toString(), FileCallExecutor.DEFAULT_TIMEOUT);
        for (Storage.Entry entry : calls.executeCall(() -> storage.listDirectory(""))) {
            if (!entry.isDirectory() || !BackupDirectory.isValidName(entry.name())) {
                continue;
            }
            BackupDirectory directory = new BackupDirectory(storage, entry.name());
            try {
                Manifest manifest = directory.readManifest();
                backups.add(new Item(manifest.createSummary(entry.name()), manifest.origin()));
            } catch (OrthantException _) {
                // Some object stores list an empty directory for a while after its last object is deleted.
                if (!directory.listNames().isEmpty()) {
                    incomplete.add(new BackupList.Incomplete(entry.name(), "it is running, or was interrupted"));
                }
            } catch (DirectoryTimeoutException e) {
                throw e;
            } catch (IOException e) {
                incomplete.add(new BackupList.Incomplete(entry.name(), String.valueOf(e.getMessage())));
                hasUnreadableManifest = true;
            }
        }
        backups.sort(Comparator.comparingLong(item -> item.origin.startedAtMillis()));
        incomplete.sort(Comparator.comparing(BackupList.Incomplete::name));
        return new BackupInventory(backups, incomplete, hasUnreadableManifest);
    }

    List<Item> selectBackups(long dataSetId) {
        return backups.stream()
                .filter(item -> item.origin.dataSetId() == dataSetId)
                .toList();
    }
}
