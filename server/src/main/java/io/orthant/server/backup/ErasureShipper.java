package io.orthant.server.backup;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.replica.erasures.Erasure;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the pending erasures of the ranges that this node leads to the backup location, and then confirms them in their {@link
 * ErasureLog}s. After a failure or a change of leader they are written again, which does no harm under the same cluster ID.
 * A view from before a recovery is never written: under the new ID, its erasures would count as later than all earlier backups. Runs on
 * the event loop.
 */
public final class ErasureShipper {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErasureShipper.class);
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Between two files of a node, unless a range is full. A restore reads every file since its backup. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long WARNING_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A file takes no further range from this size on. */
    private static final long TARGET_FILE_BYTES = 8 << 20;

    private record Shipment(LocalReplica replica, ErasureFile.Part part, ErasureLog log) {}

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final ClusterView view;
    private final @Nullable Function<ErasureFile, CompletableFuture<?>> writer;
    private final Counter gapCounter;
    private boolean isWriting;
    private long nextWriteNanos;
    private long nextWarningNanos;

    /** The start of the first write since the last one that succeeded, or since nothing was pending. */
    private volatile @Nullable Long delayStartNanos;

    /** @param writer stores a file durably, and must not block; null if this node has no backup location */
    public ErasureShipper(
            Environment environment,
            LocalReplicas replicas,
            ClusterView view,
            @Nullable Function<ErasureFile, CompletableFuture<?>> writer) {
        loop = environment.loop();
        this.replicas = replicas;
        this.view = view;
        this.writer = writer;
        nextWriteNanos = loop.getNanoTime();
        nextWarningNanos = nextWriteNanos;
        gapCounter = Counter.builder("orthant.backup.erasure.gaps")
                .description(
                        "Times that this node has discarded erasures which it could not write to the backup location")
                .register(environment.metrics());
        Gauge.builder("orthant.backup.erasure.delay.seconds", this, ErasureShipper::getDelaySeconds)
                .description("How long this node has been trying to write erasures to the backup location")
                .register(environment.metrics());
    }

    public void start() {
        loop.repeat(POLL_PERIOD_NANOS, this::shipErasures);
    }

    private double getDelaySeconds() {
        Long startNanos = delayStartNanos;
        return startNanos == null ? 0 : (loop.getNanoTime() - startNanos) / 1e9;
    }

    /**
     * Writes the pending erasures of all replicas on this node, whose leaders may stop too. The node must acknowledge no write afterwards.
     * The result does not need the event loop.
     */
    public CompletableFuture<?> flushErasures() {
        Map<Long, List<ErasureFile.Part>> partsByDataSetId = new HashMap<>();
        for (LocalReplica replica : replicas.getReplicas()) {
            ErasureLog log = replica.getView().attributes().erasures();
            if (replica.hasAppliedOwnMembership() && !log.listPending().isEmpty()) {
                partsByDataSetId
                        .computeIfAbsent(log.getDataSetId(), _ -> new ArrayList<>())
                        .add(new ErasureFile.Part(replica.getView().descriptor().interval(), log.listPending()));
            }
        }
        List<CompletableFuture<?>> writes = new ArrayList<>();
        partsByDataSetId.forEach((dataSetId, parts) -> {
            if (writer != null) {
                writes.add(writer.apply(
                        new ErasureFile(dataSetId, view.getClusterId(), loop.getWallClockMillis(), parts)));
            }
        });
        return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the data set to a range that has lost it in a recovery, and switches a range to the current records. */
    private void updateLogs() {
        for (LocalReplica replica : replicas.getReplicas()) {
            IdInterval interval = replica.getDescriptor().interval();
            if (!replica.hasAppliedOwnTerm()
                    || interval.isEmpty()
                    || !replica.getView().attributes().fence().isOpen()) {
                continue;
            }
            ErasureLog log = getLedLog(replica);
            long dataSetId = DataSetKey.resolveDataSetId(view, log.getDataSetId());
            Operation operation;
            if (dataSetId != log.getDataSetId()) {
                operation = new Operation.ChangeErasures(ErasureLog.Step.SET_DATA_SET, dataSetId);
            } else if (dataSetId != ErasureLog.NO_DATA_SET
                    && !log.recordsSources()
                    && view.getFeatureVersion() >= Release.SECOND_FEATURE_VERSION) {
                operation = new Operation.ChangeErasures(ErasureLog.Step.RECORD_SOURCES, 0);
            } else {
                continue;
            }
            replica.proposeWrite(new Write(interval, "", 0, operation), (_, _) -> {});
        }
    }

    private static ErasureLog getLedLog(LocalReplica replica) {
        return replica.hasAppliedOwnTerm() ? replica.getView().attributes().erasures() : ErasureLog.EMPTY;
    }

    private void shipErasures() {
        updateLogs();
        List<Shipment> shipments = isWriting ? List.of() : listShipments();
        if (shipments.isEmpty()) {
            delayStartNanos = isWriting ? delayStartNanos : null;
            return;
        }
        if (loop.getNanoTime() - nextWriteNanos < 0 && !shipments.getFirst().log.isFull()) {
            return;
        }
        nextWriteNanos = loop.getNanoTime() + PAUSE_NANOS;
        if (writer == null) {
            shipments.forEach(shipment -> discardErasures(shipment, "this node has no --backup-dir"));
            return;
        }
        isWriting = true;
        delayStartNanos = delayStartNanos == null ? Long.valueOf(loop.getNanoTime()) : delayStartNanos;
        ErasureFile file = new ErasureFile(
                shipments.getFirst().log.getDataSetId(),
                view.getClusterId(),
                loop.getWallClockMillis(),
                shipments.stream().map(Shipment::part).toList());
        var _ = writer.apply(file).whenCompleteAsync((_, failure) -> finishWrite(shipments, failure), loop);
    }

    /** Returns ranges of one data set, the full ones first. */
    private List<Shipment> listShipments() {
        List<Shipment> shipments = new ArrayList<>();
        for (LocalReplica replica : replicas.getReplicas()) {
            ErasureLog log = getLedLog(replica);
            if (!log.listPending().isEmpty()) {
                ErasureFile.Part part =
                        new ErasureFile.Part(replica.getView().descriptor().interval(), log.listPending());
                shipments.add(log.isFull() ? 0 : shipments.size(), new Shipment(replica, part, log));
            }
        }
        List<Shipment> selected = new ArrayList<>();
        long byteCount = 0;
        for (Shipment shipment : shipments) {
            if (byteCount < TARGET_FILE_BYTES
                    && shipment.log.getDataSetId() == shipments.getFirst().log.getDataSetId()) {
                selected.add(shipment);
                byteCount += shipment.log.getPendingBytes();
            }
        }
        return selected;
    }

    private void finishWrite(List<Shipment> shipments, @Nullable Throwable failure) {
        isWriting = false;
        if (failure == null) {
            delayStartNanos = null;
            shipments.forEach(shipment -> proposeStep(shipment, ErasureLog.Step.CONFIRM, () -> {}));
            return;
        }
        String cause = String.valueOf(failure.getCause() == null ? failure : failure.getCause());
        if (isWarningDue()) {
            LOGGER.warn("Cannot write erasures to the backup location; the ranges keep them meanwhile: {}", cause);
        }
        shipments.stream()
                .filter(shipment -> shipment.log.isFull())
                .forEach(shipment -> discardErasures(shipment, cause));
    }

    /** An erasure must not wait for the backup location without limit. */
    private void discardErasures(Shipment shipment, String cause) {
        if (shipment.part.erasures().getLast().kind() == Erasure.Kind.GAP) {
            return;
        }
        proposeStep(shipment, ErasureLog.Step.DISCARD, () -> {
            gapCounter.increment();
            if (writer != null || isWarningDue()) {
                LOGGER.warn(
                        "Erasures of the IDs {} will not reach the backup location, so take a new backup: {}",
                        shipment.part.interval(),
                        cause);
            }
        });
    }

    private boolean isWarningDue() {
        if (loop.getNanoTime() - nextWarningNanos < 0) {
            return false;
        }
        nextWarningNanos = loop.getNanoTime() + WARNING_PERIOD_NANOS;
        return true;
    }

    /** The bounds are those of the shipped part, so the step has no effect after a split. */
    private static void proposeStep(Shipment shipment, ErasureLog.Step step, Runnable onApplied) {
        Operation operation = new Operation.ChangeErasures(step, shipment.log.getLastSequence());
        if (shipment.replica.isLeader()) {
            shipment.replica.proposeWrite(new Write(shipment.part.interval(), "", 0, operation), (outcome, _) -> {
                if (outcome == Outcome.DONE) {
                    onApplied.run();
                }
            });
        }
    }
}
