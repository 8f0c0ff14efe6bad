package io.orthant.server.backup;

import io.micrometer.core.instrument.Gauge;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader of the first range, writes the scheduled backups and prunes the backup location. Each <em>pass</em> decides from what the
 * location holds, so another node can take over at any time. Two passes at once cost an extra backup at most.
 */
final class BackupScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupScheduler.class);
    private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Between two passes of one period. A failed backup is repeated after it. */
    private static final Duration PAUSE = Duration.ofMinutes(5);

    private static final String NAME_PREFIX = "scheduled-";
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final ClusterView view;
    private final @Nullable Storage storage;
    private final Consumer<String> backupWriter;
    private final AtomicLong lastSuccessMillis = new AtomicLong();

    // Owned by the event loop.
    private boolean isRunning;
    private long nextPassNanos;
    private long lastPeriodStartMillis;
    private @Nullable BackupSchedule lastSchedule;

    /** @param backupWriter blocks until the backup of that name is complete */
    BackupScheduler(
            Environment environment,
            LocalReplicas replicas,
            ClusterView view,
            @Nullable Storage storage,
            Consumer<String> backupWriter) {
        loop = environment.loop();
        this.replicas = replicas;
        this.view = view;
        this.storage = storage;
        this.backupWriter = backupWriter;
        nextPassNanos = loop.getNanoTime();
        Gauge.builder("orthant.backup.last.success.timestamp.seconds", lastSuccessMillis, millis -> millis.get() / 1e3)
                .description("The start of the newest complete backup that this node knows of, or 0")
                .register(environment.metrics());
        Gauge.builder("orthant.backup.interval.seconds", this, BackupScheduler::getIntervalSeconds)
                .description("The interval of the backup schedule, or 0")
                .register(environment.metrics());
    }

    void start() {
        loop.repeat(POLL_PERIOD_NANOS, this::startDuePass);
    }

    /** Any thread may call it. */
    void recordSuccess(long startedAtMillis) {
        lastSuccessMillis.accumulateAndGet(startedAtMillis, Math::max);
    }

    private double getIntervalSeconds() {
        BackupSchedule schedule = BackupSchedule.findSchedule(view);
        return schedule == null ? 0 : (double) schedule.intervalSeconds();
    }

    private void startDuePass() {
        Storage location = storage;
        LocalReplica replica = location == null ? null : replicas.findReplica(RangeDescriptor.toRangeId(0));
        if (location == null || isRunning || replica == null || !replica.isLeader()) {
            return;
        }
        long storedId = replica.getView().attributes().erasures().getDataSetId();
        BackupSchedule schedule = BackupSchedule.findSchedule(view);
        long periodStartMillis = schedule == null ? 0 : schedule.computePeriodStartMillis(loop.getWallClockMillis());
        boolean isDue = loop.getNanoTime() - nextPassNanos >= 0
                || periodStartMillis != lastPeriodStartMillis
                || !Objects.equals(schedule, lastSchedule);
        if (!isDue
                || !replica.getView().attributes().fence().isOpen()
                || (schedule == null && storedId == ErasureLog.NO_DATA_SET)) {
            return;
        }
        isRunning = true;
        lastSchedule = schedule;
        lastPeriodStartMillis = periodStartMillis;
        long dataSetId = BackupCoordinator.chooseDataSetId(storedId, view);
        Thread.startVirtualThread(() -> {
            try {
                runPass(location, dataSetId, schedule, periodStartMillis);
            } catch (IOException | RuntimeException e) {
                LOGGER.warn("The scheduled backup or the pruning of {} failed: {}", location, e.toString());
            } finally {
                loop.execute(() -> {
                    isRunning = false;
                    nextPassNanos = loop.getNanoTime() + PAUSE.toNanos();
                });
            }
        });
    }

    private void runPass(Storage location, long dataSetId, @Nullable BackupSchedule schedule, long periodStartMillis)
            throws IOException {
        BackupInventory inventory = BackupInventory.readInventory(location);
        inventory
                .selectBackups(dataSetId)
                .forEach(item -> recordSuccess(item.origin().startedAtMillis()));
        if (schedule != null) {
            String suffix = "-" + HexFormat.of().toHexDigits((int) dataSetId);
            if (listScheduled(inventory, dataSetId, suffix).stream()
                    .noneMatch(item -> item.origin().startedAtMillis() >= periodStartMillis)) {
                String name =
                        NAME_PREFIX + TIME_FORMAT.format(Instant.ofEpochMilli(loop.getWallClockMillis())) + suffix;
                backupWriter.accept(name);
                LOGGER.info("Wrote the scheduled backup {}", name);
                inventory = BackupInventory.readInventory(location);
            }
            if (pruneBackups(location, inventory, dataSetId, suffix, schedule.keepCount())) {
                inventory = BackupInventory.readInventory(location);
            }
        }
        if (!inventory.hasUnreadableManifest()) {
            // A running backup has no manifest yet.
            long oldestMillis = inventory.selectBackups(dataSetId).stream()
                    .mapToLong(item -> item.origin().startedAtMillis())
                    .reduce(loop.getWallClockMillis() - ErasureArchive.CLOCK_MARGIN_MILLIS, Math::min);
            var _ = new ErasureArchive(location, dataSetId).pruneFiles(oldestMillis);
        }
    }

    /** Deletes the scheduled backups beyond {@code keepCount}, and interrupted ones before the newest. Returns whether there were any. */
    private static boolean pruneBackups(
            Storage location, BackupInventory inventory, long dataSetId, String suffix, int keepCount)
            throws IOException {
        List<String> names = listScheduled(inventory, dataSetId, suffix).stream()
                .map(item -> item.summary().name())
                .toList();
        List<String> expired = new ArrayList<>(names.subList(0, Math.max(0, names.size() - keepCount)));
        if (!names.isEmpty() && !inventory.hasUnreadableManifest()) {
            inventory.incomplete().stream()
                    .map(BackupList.Incomplete::name)
                    .filter(name -> isScheduled(name, suffix) && name.compareTo(names.getLast()) < 0)
                    .forEach(expired::add);
        }
        for (String name : expired) {
            new BackupDirectory(location, name).deleteBackup();
            LOGGER.info("Deleted the scheduled backup {}", name);
        }
        return !expired.isEmpty();
    }

    private static List<BackupInventory.Item> listScheduled(BackupInventory inventory, long dataSetId, String suffix) {
        return inventory.selectBackups(dataSetId).stream()
                .filter(item -> isScheduled(item.summary().name(), suffix))
                .toList();
    }

    private static boolean isScheduled(String name, String suffix) {
        return name.startsWith(NAME_PREFIX) && name.endsWith(suffix);
    }
}
