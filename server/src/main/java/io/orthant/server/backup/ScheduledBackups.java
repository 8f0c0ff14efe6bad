package io.orthant.server.backup;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scheduled backups that some clusters have in a location, and which of them a schedule deletes. A backup that is dated after the
 * current period was written under another clock. It exists already, so it counts as older than all others.
 */
final class ScheduledBackups {
    private static final Pattern NAME = Pattern.compile("scheduled-([0-9]{8}T[0-9]{6}Z)-[0-9a-f]{8}");
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    private record Backup(String name, long startMillis, boolean isComplete) {}

    private final BackupSchedule schedule;
    private final long periodStartMillis;
    private final long periodEndMillis;

    /** Newest first. */
    private final List<Backup> backups;

    ScheduledBackups(
            BackupInventory inventory, long dataSetId, Set<Long> clusterIds, BackupSchedule schedule, long nowMillis) {
        this.schedule = schedule;
        periodStartMillis = schedule.computePeriodStartMillis(nowMillis);
        periodEndMillis = schedule.computePeriodEndMillis(nowMillis);
        backups = Stream.concat(
                        inventory.selectBackups(dataSetId).stream()
                                .filter(item ->
                                        clusterIds.contains(item.origin().clusterId()))
                                .map(item -> parseName(item.summary().name(), item.isComplete())),
                        inventory.unfinishedNames().stream()
                                .filter(name -> clusterIds.stream().anyMatch(id -> name.endsWith(formatSuffix(id))))
                                .map(name -> parseName(name, false))
                                // It may be running on a node whose clock is ahead.
                                .filter(backup -> backup != null && backup.startMillis < periodEndMillis))
                .filter(Objects::nonNull)
                .sorted(Comparator.<Backup, Boolean>comparing(backup -> backup.startMillis < periodEndMillis)
                        .thenComparingLong(Backup::startMillis)
                        .reversed())
                .toList();
    }

    static String formatName(long startMillis, long clusterId) {
        return "scheduled-" + TIME_FORMAT.format(Instant.ofEpochMilli(startMillis)) + formatSuffix(clusterId);
    }

    /** Returns the name of the newest complete backup of the current period. */
    @Nullable
    String findCurrentName() {
        return backups.stream()
                .filter(backup -> backup.isComplete()
                        && backup.startMillis >= periodStartMillis
                        && backup.startMillis < periodEndMillis)
                .map(Backup::name)
                .findFirst()
                .orElse(null);
    }

    /** Returns those behind {@code keepCount} complete ones, oldest first. Appearing incomplete never makes a backup expire earlier. */
    List<String> listExpiredNames() {
        int index = 0;
        for (int keptCount = 0; index < backups.size() && keptCount < schedule.keepCount(); index++) {
            keptCount += backups.get(index).isComplete() ? 1 : 0;
        }
        return backups.subList(index, backups.size()).reversed().stream()
                .filter(backup -> schedule.mayPrune(backup.startMillis))
                .map(Backup::name)
                .toList();
    }

    private static String formatSuffix(long clusterId) {
        return "-" + HexFormat.of().toHexDigits((int) clusterId);
    }

    /** Returns null for a name that a user has chosen. */
    private static @Nullable Backup parseName(String name, boolean isComplete) {
        Matcher matcher = NAME.matcher(name);
        try {
            return matcher.matches()
                    ? new Backup(
                            name,
                            TIME_FORMAT.parse(matcher.group(1), Instant::from).toEpochMilli(),
                            isComplete)
                    : null;
        } catch (DateTimeParseException _) {
            return null;
        }
    }
}
