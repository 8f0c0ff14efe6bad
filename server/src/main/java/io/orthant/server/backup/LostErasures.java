package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.range.Write;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a recovery, gives the ranges that this node leads the erasures that they have lost and the backup location has. Such a range
 * {@linkplain ErasureLog#isRecovering refuses updates} until then, so the steps may be repeated, also by another leader. Runs on the event
 * loop.
 */
final class LostErasures {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostErasures.class);
    private static final Duration POLL_PERIOD = Duration.ofMillis(200);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** Updates must not wait for the backup location without limit. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

    private final Environment environment;
    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final ClusterView view;
    private final @Nullable Storage storage;
    private boolean isRunning;

    LostErasures(Environment environment, LocalReplicas replicas, ClusterView view, @Nullable Storage storage) {
        this.environment = environment;
        loop = environment.loop();
        this.replicas = replicas;
        this.view = view;
        this.storage = storage;
    }

    void start() {
        loop.repeat(POLL_PERIOD.toNanos(), this::startRound);
    }

    private void startRound() {
        if (isRunning || view.getPreviousClusterIds().isEmpty()) {
            return;
        }
        List<? extends LocalReplica> recovering = replicas.getReplicas().stream()
                .filter(replica ->
                        replica.hasAppliedOwnTerm() && getLog(replica.getView()).isRecovering())
                .toList();
        if (recovering.isEmpty()) {
            return;
        }
        isRunning = true;
        List<ReadView> views = recovering.stream().map(LocalReplica::getView).toList();
        CompletableFuture<ErasureChain> chain = CompletableFuture.supplyAsync(
                        () -> awaitChain(views), Thread::startVirtualThread)
                .orTimeout(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    LOGGER.warn(
                            "Cannot read the erasures that the recovery may have lost, so repeat the deletions of users: {}",
                            failure.toString());
                    return ErasureChain.EMPTY;
                });
        CompletableFuture<?> round = chain;
        for (LocalReplica replica : recovering) {
            round = round.thenComposeAsync(_ -> repairRange(replica, chain.join()), loop);
        }
        var _ = round.whenCompleteAsync(
                (_, failure) -> {
                    isRunning = false;
                    if (failure != null) {
                        LOGGER.warn("Cannot repeat the erasures that the recovery has lost: {}", failure.toString());
                    }
                },
                loop);
    }

    private ErasureChain awaitChain(List<ReadView> views) {
        Storage location = BackupDirectory.requireStorage(storage);
        long startNanos = loop.getNanoTime();
        while (true) {
            try {
                return readChain(location, views);
            } catch (IOException e) {
                if (loop.getNanoTime() - startNanos
                        > READ_TIMEOUT.minus(RETRY_DELAY.multipliedBy(2)).toNanos()) {
                    throw new UncheckedIOException(e);
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    /** Reads the files of the previous cluster, from the last backup on whose erasures all of {@code views} have. */
    private ErasureChain readChain(Storage location, List<ReadView> views) throws IOException {
        long dataSetId = getLog(views.getFirst()).getDataSetId();
        ErasureArchive archive = new ErasureArchive(location, dataSetId);
        if (!archive.exists()) {
            throw new IOException(archive + " does not exist");
        }
        DataSetClaims claims = archive.readClaims();
        long clusterId = claims.selectLastClusterId(view.getPreviousClusterIds());
        long startMillis = 0;
        for (BackupInventory.Item item :
                BackupInventory.readInventory(location).selectBackups(dataSetId).reversed()) {
            DataSetClaims.Relation relation = claims.getRelation(clusterId, item.origin());
            if (relation == DataSetClaims.Relation.LATER
                    || (relation == DataSetClaims.Relation.SAME
                            && hasErasuresOf(
                                    new BackupDirectory(location, item.summary().name()).readManifest(), views))) {
                startMillis = item.origin().startedAtMillis();
                break;
            }
        }
        return archive.readClusterChain(new Manifest.Origin(dataSetId, clusterId, startMillis));
    }

    private static boolean hasErasuresOf(Manifest manifest, List<ReadView> views) {
        return views.stream()
                .allMatch(range -> manifest.files().stream()
                        .filter(file ->
                                file.toInterval().overlaps(range.descriptor().interval()))
                        .allMatch(
                                file -> file.erasureSequence() <= getLog(range).getLastSequence()));
    }

    /** A step that fails ends the attempt, and the next round repeats it. */
    private CompletableFuture<Boolean> repairRange(LocalReplica replica, ErasureChain chain) {
        ViewLease lease = replica.tryLeaseView();
        if (lease == null) {
            return CompletableFuture.completedFuture(false);
        }
        IdInterval interval = lease.getView().descriptor().interval();
        return CompletableFuture.supplyAsync(
                        () -> {
                            try (lease) {
                                return listOperations(lease.getView(), chain);
                            }
                        },
                        task -> environment.workers().execute(Workers.Priority.BULK, task))
                .thenComposeAsync(operations -> proposeInOrder(replica, interval, operations.iterator()), loop);
    }

    private static List<Operation> listOperations(ReadView range, ErasureChain chain) {
        IdInterval interval = range.descriptor().interval();
        long lastSequence = getLog(range).getLastSequence();
        String defect = chain.findDefect(interval, lastSequence);
        if (defect != null) {
            LOGGER.warn("The recovery may have lost erasures, so repeat the deletions of users: {}", defect);
        }
        List<StreamSegment> positions = range.streams().listSegments("", interval);
        LaterErasures erasures = new LaterErasures(chain, interval, lastSequence, positions);
        RangeVersion version = range.data();
        List<RestoreStep> steps = new ArrayList<>();
        erasures.listChanges(version, interval).forEach(batch -> steps.add(new RestoreStep.Load(batch.getBytes())));
        erasures.listFences(positions)
                .forEach(fence -> steps.add(new RestoreStep.LoadErasures(interval, List.of(fence), null)));
        List<Operation> operations = new ArrayList<>();
        steps.forEach(step -> operations.add(new Operation.Restore(ErasureLog.RECOVERY_EPOCH, step)));
        operations.add(new Operation.ChangeErasures(ErasureLog.Step.RECORD_SOURCES, 0));
        return operations;
    }

    private CompletableFuture<Boolean> proposeInOrder(
            LocalReplica replica, IdInterval interval, Iterator<Operation> operations) {
        if (!operations.hasNext()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        replica.proposeWrite(new Write(interval, "", 0, operations.next()), (outcome, _) -> result.complete(outcome));
        return result.thenComposeAsync(
                outcome -> outcome == Outcome.DONE
                        ? proposeInOrder(replica, interval, operations)
                        : CompletableFuture.completedFuture(false),
                loop);
    }

    private static ErasureLog getLog(ReadView range) {
        return range.attributes().erasures();
    }
}
