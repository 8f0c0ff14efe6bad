package io.orthant.server.backup;

import io.orthant.client.OrthantException;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The backups in a location at one time.
 *
 * @param backups those with a readable manifest, oldest first
 * @param unfinishedNames the directories without a manifest
 * @param unreadable the directories whose manifest cannot be read. Each may be a complete backup, such as one of a later release
 */
record BackupInventory(List<Item> backups, List<String> unfinishedNames, List<BackupList.Incomplete> unreadable) {
    /** @param defect names a file that is missing or has the wrong size */
    record Item(
            BackupSummary summary,
            Manifest.Origin origin,
            @Nullable String defect) {
        boolean isComplete() {
            return defect == null;
        }
    }

    /** Reads every manifest, and compares it with its directory. */
    static BackupInventory readInventory(Storage storage) throws IOException {
        List<Item> backups = new ArrayList<>();
        List<String> unfinishedNames = new ArrayList<>();
        List<BackupList.Incomplete> unreadable = new ArrayList<>();
        FileCallExecutor calls = new FileCallExecutor(storage.toString(), FileCallExecutor.DEFAULT_TIMEOUT);
        for (Storage.Entry entry : calls.executeCall(() -> storage.listDirectory(""))) {
            if (!entry.isDirectory() || !BackupDirectory.isValidName(entry.name())) {
                continue;
            }
            BackupDirectory directory = new BackupDirectory(storage, entry.name());
            try {
                Manifest manifest = directory.readManifest();
                backups.add(new Item(
                        manifest.createSummary(entry.name()), manifest.origin(), directory.findDefect(manifest)));
            } catch (OrthantException _) {
                // Some object stores list an empty directory for a while after its last object is deleted.
                if (!directory.listNames().isEmpty()) {
                    unfinishedNames.add(entry.name());
                }
            } catch (DirectoryTimeoutException e) {
                throw e;
            } catch (IOException e) {
                unreadable.add(new BackupList.Incomplete(entry.name(), String.valueOf(e.getMessage())));
            }
        }
        backups.sort(Comparator.comparingLong(item -> item.origin.startedAtMillis()));
        return new BackupInventory(backups, unfinishedNames, unreadable);
    }

    List<Item> selectBackups(long dataSetId) {
        return backups.stream()
                .filter(item -> item.origin.dataSetId() == dataSetId)
                .toList();
    }

    BackupList createList(@Nullable BackupSchedule schedule) {
        List<BackupSummary> complete = new ArrayList<>();
        List<BackupList.Incomplete> incomplete = new ArrayList<>(unreadable);
        for (Item item : backups) {
            if (item.defect == null) {
                complete.add(item.summary);
            } else {
                incomplete.add(new BackupList.Incomplete(item.summary.name(), item.defect));
            }
        }
        unfinishedNames.forEach(
                name -> incomplete.add(new BackupList.Incomplete(name, "it is running, or was interrupted")));
        incomplete.sort(Comparator.comparing(BackupList.Incomplete::name));
        return new BackupList(complete, incomplete, schedule);
    }
}
