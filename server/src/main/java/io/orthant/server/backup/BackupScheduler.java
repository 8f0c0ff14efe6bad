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
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

    /** A time that is further ahead comes from a wrong clock. */
    private static final long MAX_CLOCK_SKEW_MILLIS = TimeUnit.MINUTES.toMillis(1);

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final ClusterView view;
    private final @Nullable Storage storage;
    private final Consumer<String> backupWriter;
    private final Consumer<String> backupVerifier;
    private final AtomicLong lastSuccessMillis = new AtomicLong();

    // Owned by the event loop.
    private boolean isRunning;
    private long nextPassNanos;
    private long lastPeriodStartMillis;
    private @Nullable BackupSchedule lastSchedule;

    /**
     * @param backupWriter blocks until the backup of that name is complete
     * @param backupVerifier throws unless the backup of that name can be restored
     */
    BackupScheduler(
            Environment environment,
            LocalReplicas replicas,
            ClusterView view,
            @Nullable Storage storage,
            Consumer<String> backupWriter,
            Consumer<String> backupVerifier) {
        loop = environment.loop();
        this.replicas = replicas;
        this.view = view;
        this.storage = storage;
        this.backupWriter = backupWriter;
        this.backupVerifier = backupVerifier;
        nextPassNanos = loop.getNanoTime();
        Gauge.builder("orthant.backup.last.success.timestamp.seconds", this, BackupScheduler::getLastSuccessSeconds)
                .description("The start of the cluster's newest complete backup that this node knows of, or 0")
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
        lastSuccessMillis.updateAndGet(millis -> Math.max(omitFutureTime(millis), omitFutureTime(startedAtMillis)));
    }

    private double getLastSuccessSeconds() {
        return omitFutureTime(lastSuccessMillis.get()) / 1e3;
    }

    private long omitFutureTime(long millis) {
        return millis > loop.getWallClockMillis() + MAX_CLOCK_SKEW_MILLIS ? 0 : millis;
    }

    private double getIntervalSeconds() {
        BackupSchedule schedule = BackupSchedule.findSchedule(view);
        return schedule == null ? 0 : (double) schedule.intervalSeconds();
    }

    /** Returns null unless this node leads the first range, and no restore has closed it. Only the event loop may call it. */
    static @Nullable Long findLedDataSetId(LocalReplicas replicas) {
        LocalReplica replica = replicas.findReplica(RangeDescriptor.toRangeId(0));
        return replica != null
                        && replica.isLeader()
                        && replica.getView().attributes().fence().isOpen()
                ? replica.getView().attributes().erasures().getDataSetId()
                : null;
    }

    private void startDuePass() {
        Storage location = storage;
        Long storedId = location == null ? null : findLedDataSetId(replicas);
        if (location == null || isRunning || storedId == null) {
            return;
        }
        BackupSchedule schedule = BackupSchedule.findSchedule(view);
        long periodStartMillis = schedule == null ? 0 : schedule.computePeriodStartMillis(loop.getWallClockMillis());
        boolean isDue = loop.getNanoTime() - nextPassNanos >= 0
                || periodStartMillis != lastPeriodStartMillis
                || !Objects.equals(schedule, lastSchedule);
        if (!isDue || (schedule == null && storedId == ErasureLog.NO_DATA_SET)) {
            return;
        }
        isRunning = true;
        lastSchedule = schedule;
        lastPeriodStartMillis = periodStartMillis;
        long dataSetId = BackupCoordinator.chooseDataSetId(DataSetKey.resolveDataSetId(view, storedId), view);
        Thread.startVirtualThread(() -> {
            try {
                runPass(location, dataSetId, schedule);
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

    private void runPass(Storage location, long dataSetId, @Nullable BackupSchedule schedule) throws IOException {
        List<Long> lineage = ClaimProtocol.listLineage(view);
        Set<Long> ownIds = Set.copyOf(lineage);
        BackupInventory inventory = BackupInventory.readInventory(location);
        inventory.selectBackups(dataSetId).stream()
                .filter(item ->
                        item.isComplete() && ownIds.contains(item.origin().clusterId()))
                .forEach(item -> recordSuccess(item.origin().startedAtMillis()));
        if (schedule != null) {
            long nowMillis = loop.getWallClockMillis();
            String name = new ScheduledBackups(inventory, dataSetId, ownIds, schedule, nowMillis).findCurrentName();
            if (name == null) {
                name = ScheduledBackups.formatName(nowMillis, lineage.getFirst());
                backupWriter.accept(name);
                LOGGER.info("Wrote the scheduled backup {}", name);
                inventory = BackupInventory.readInventory(location);
            }
            Set<Long> prunableIds = new ErasureArchive(location, dataSetId)
                    .readClaims()
                    .selectPrunableIds(
                            lineage,
                            inventory.selectBackups(dataSetId).stream()
                                    .mapToLong(item -> item.origin().clusterId()));
            List<String> expiredNames =
                    new ScheduledBackups(inventory, dataSetId, prunableIds, schedule, nowMillis).listExpiredNames();
            // A concurrent pass may have written a newer one, which this pass would not verify.
            if (!expiredNames.isEmpty() && !expiredNames.contains(name)) {
                backupVerifier.accept(name);
                deleteBackups(location, expiredNames, schedule);
                inventory = BackupInventory.readInventory(location);
            }
        }
        if (inventory.unreadable().isEmpty()) {
            // A running backup has no manifest yet.
            long oldestMillis = inventory.selectBackups(dataSetId).stream()
                    .mapToLong(item -> item.origin().startedAtMillis())
                    .reduce(loop.getWallClockMillis() - ErasureArchive.CLOCK_MARGIN_MILLIS, Math::min);
            var _ = new ErasureArchive(location, dataSetId).pruneFiles(oldestMillis);
        } else {
            LOGGER.warn(
                    "Old erasure records stay until these manifests are readable or deleted: {}",
                    inventory.unreadable());
        }
    }

    /** Stops once {@code schedule} has been replaced, which may have happened during a backup of hours. */
    private void deleteBackups(Storage location, List<String> names, BackupSchedule schedule) throws IOException {
        for (String name : names) {
            if (!schedule.equals(BackupSchedule.findSchedule(view))) {
                return;
            }
            try {
                new BackupDirectory(location, name).deleteBackup();
                LOGGER.info("Deleted the scheduled backup {}", name);
            } catch (DirectoryTimeoutException e) {
                throw e;
            } catch (IOException e) {
                LOGGER.warn("The pruning of the scheduled backup {} failed: {}", name, e.toString());
            }
        }
    }
}
