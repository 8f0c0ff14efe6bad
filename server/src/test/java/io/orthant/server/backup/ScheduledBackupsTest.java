package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.IdType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ScheduledBackupsTest {
    private static final long DATA_SET_ID = 1;
    private static final long CLUSTER_ID = 2;
    private static final long DAY_SECONDS = 86_400;

    private final BackupInventory inventory =
            new BackupInventory(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    @Test
    void changeWithoutKeepCountKeepsThePreviousOne() {
        IntStream.rangeClosed(1, 31).forEach(day -> addBackup(day, CLUSTER_ID, null));
        BackupSchedule schedule =
                new BackupSchedule.Request(DAY_SECONDS, 0, null).createSchedule(createSchedule(30), toMillis(31));

        assertThat(selectBackups(schedule, 31).listExpiredNames()).containsExactly(formatName(1));
    }

    @Test
    void defaultKeepCountDeletesOnlyLaterBackups() {
        IntStream.rangeClosed(1, 20).forEach(day -> addBackup(day, CLUSTER_ID, null));
        BackupSchedule.Request request = new BackupSchedule.Request(DAY_SECONDS, 0, null);
        BackupSchedule schedule = request.createSchedule(request.createSchedule(null, toMillis(13)), toMillis(20));

        assertThat(selectBackups(schedule, 20).listExpiredNames()).containsExactly(formatName(13));
    }

    @Test
    void backupsOfAnotherClusterNeitherCountNorExpire() {
        addBackup(1, 3, null);
        inventory.unfinishedNames().add(ScheduledBackups.formatName(toMillis(2), 3));
        addBackup(3, CLUSTER_ID, null);
        addBackup(4, 3, null);

        assertThat(selectBackups(createSchedule(1), 4).findCurrentName()).isNull();
        assertThat(selectBackups(createSchedule(1), 4).listExpiredNames()).isEmpty();
    }

    @Test
    void incompleteBackupsDoNotCountAndExpireNoEarlierThanCompleteOnes() {
        inventory.unfinishedNames().addAll(List.of(formatName(1), formatName(4)));
        addBackup(2, CLUSTER_ID, "a file is missing");
        addBackup(3, CLUSTER_ID, null);
        addBackup(5, CLUSTER_ID, null);
        addBackup(6, CLUSTER_ID, "a file is missing");

        assertThat(selectBackups(createSchedule(2), 6).findCurrentName()).isNull();
        assertThat(selectBackups(createSchedule(2), 6).listExpiredNames())
                .containsExactly(formatName(1), formatName(2));
    }

    @Test
    void backupFromAClockThatWasAheadCountsAsTheOldest() {
        addBackup(1, CLUSTER_ID, null);
        addBackup(400, CLUSTER_ID, null);
        inventory.unfinishedNames().add(formatName(3));
        assertThat(selectBackups(createSchedule(2), 2).findCurrentName()).isNull();

        addBackup(2, CLUSTER_ID, null);

        assertThat(selectBackups(createSchedule(2), 2).findCurrentName()).isEqualTo(formatName(2));
        assertThat(selectBackups(createSchedule(2), 2).listExpiredNames()).containsExactly(formatName(400));
    }

    @Test
    void namedBackupsNeverExpire() {
        inventory.unfinishedNames().addAll(List.of("scheduled-1-00000002", "scheduled-19691399T000000Z-00000002"));
        addBackup(1, CLUSTER_ID, null);

        assertThat(selectBackups(createSchedule(1), 1).listExpiredNames()).isEmpty();
    }

    private ScheduledBackups selectBackups(BackupSchedule schedule, int day) {
        return new ScheduledBackups(inventory, DATA_SET_ID, Set.of(CLUSTER_ID), schedule, toMillis(day));
    }

    private void addBackup(int day, long clusterId, @Nullable String defect) {
        Manifest.Origin origin = new Manifest.Origin(DATA_SET_ID, clusterId, toMillis(day));
        Manifest manifest =
                new Manifest(Manifest.FORMAT_VERSION, "", "", origin, IdType.INTEGER, List.of(), null, List.of(), null);
        inventory.backups().add(new BackupInventory.Item(manifest.createSummary(formatName(day)), origin, defect));
    }

    private static BackupSchedule createSchedule(int keepCount) {
        return new BackupSchedule.Request(DAY_SECONDS, 0, keepCount).createSchedule(null, 0);
    }

    private static String formatName(int day) {
        return ScheduledBackups.formatName(toMillis(day), CLUSTER_ID);
    }

    private static long toMillis(int day) {
        return TimeUnit.DAYS.toMillis(day);
    }
}
