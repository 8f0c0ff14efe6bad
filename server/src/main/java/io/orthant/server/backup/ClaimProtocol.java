package io.orthant.server.backup;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.backup.DataSetClaims.Entry;
import io.orthant.server.backup.DataSetClaims.Kind;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes this cluster's {@link DataSetClaims}: its claim at a restore, and on the leader of the first range its objections. */
final class ClaimProtocol {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClaimProtocol.class);

    /** Each poll is one listing, for which an object store charges. */
    private static final Duration POLL_PERIOD = Duration.ofSeconds(2);

    /** A later objection still protects the backups, but no longer stops the restore. */
    private static final Duration OBJECTION_TIMEOUT = Duration.ofSeconds(5);

    private static final int OBJECTION_POLL_COUNT = 10;

    /** Each call that hangs keeps a thread. */
    private static final Duration PAUSE_AFTER_TIMEOUT = Duration.ofMinutes(5);

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final ClusterView view;
    private final DataSetKey dataSetKey;
    private final @Nullable Storage storage;

    /** That of the previous poll, so that a lasting problem is logged once. */
    private volatile String lastWarning = "";

    ClaimProtocol(
            EventLoop loop,
            LocalReplicas replicas,
            ClusterView view,
            DataSetKey dataSetKey,
            @Nullable Storage storage) {
        this.dataSetKey = dataSetKey;
        this.loop = loop;
        this.replicas = replicas;
        this.view = view;
        this.storage = storage;
    }

    /** Returns the IDs that this cluster has had, oldest first. */
    static List<Long> listLineage(ClusterView view) {
        List<Long> lineage = new ArrayList<>(view.getPreviousClusterIds());
        lineage.add(view.getClusterId());
        return lineage;
    }

    void start() {
        if (storage != null) {
            schedulePoll(POLL_PERIOD);
        }
    }

    /** Claims a data set, and throws if an earlier cluster objects. It blocks. */
    void claimDataSet(long dataSetId) throws IOException {
        ErasureArchive archive = openArchive(dataSetId);
        DataSetClaims claims = archive.readClaims();
        Entry claim = claims.createClaim(listLineage(view), Kind.CLAIM);
        Entry previous = claims.findClaim(listLineage(view));
        if (previous != null
                && previous.generation() + 1 == claim.generation()
                && claims.findObjection(previous) == null) {
            claim = previous;
        } else if (!writeClaim(archive, claim)) {
            return;
        }
        int pollCount = claim.kind() == Kind.CLAIM && claims.hasPredecessor(claim) ? OBJECTION_POLL_COUNT : 0;
        for (int index = 0; index < pollCount; index++) {
            LockSupport.parkNanos(OBJECTION_TIMEOUT.toNanos() / OBJECTION_POLL_COUNT);
            if (archive.readClaims().findObjection(claim) != null) {
                throw new OrthantException(
                        ErrorCode.INVALID_REQUEST,
                        "another cluster of the backup's data set " + Long.toHexString(dataSetId) + " is running. Pass"
                                + " --new-data-set for a test copy, or --take-over if this cluster replaces that one;"
                                + " nothing was restored");
            }
        }
    }

    /** Supersedes all other clusters of a data set. It blocks. */
    void takeOverDataSet(long dataSetId) throws IOException {
        ErasureArchive archive = openArchive(dataSetId);
        var _ = writeClaim(archive, archive.readClaims().createClaim(listLineage(view), Kind.TAKEOVER));
    }

    /** Writes this cluster's claim if it is missing, and its objections. It blocks. */
    DataSetClaims updateClaims(long dataSetId) throws IOException {
        ErasureArchive archive = openArchive(dataSetId);
        DataSetClaims claims = archive.readClaims();
        // An empty mount point must stay empty.
        if (claims.entries().isEmpty() && !archive.exists()) {
            return claims;
        }
        for (Entry entry : claims.listMissingEntries(dataSetId, listLineage(view), loop.getWallClockMillis())) {
            archive.writeClaim(entry);
            if (entry.kind() == Kind.OBJECTION) {
                LOGGER.warn(
                        "Cluster {} has begun a restore of this cluster's data set without --new-data-set or"
                                + " --take-over, and this cluster has objected",
                        Long.toHexString(entry.foundingId()));
            }
        }
        return claims;
    }

    /** Returns false for a read-only location, which this cluster cannot damage. */
    private static boolean writeClaim(ErasureArchive archive, Entry claim) throws IOException {
        try {
            archive.writeClaim(claim);
            return true;
        } catch (FileSystemException e) {
            LOGGER.warn("Cannot record this restore in the backup location: {}", e.toString());
            return false;
        }
    }

    private void schedulePoll(Duration delay) {
        loop.schedule(delay.toNanos(), () -> {
            Long dataSetId = BackupScheduler.findLedDataSetId(replicas);
            if (dataSetId == null || dataSetId == ErasureLog.NO_DATA_SET) {
                schedulePoll(POLL_PERIOD);
                return;
            }
            Thread.startVirtualThread(() -> {
                Duration nextDelay = pollClaims(dataSetId);
                loop.execute(() -> schedulePoll(nextDelay));
            });
        });
    }

    /** Returns the delay of the next poll. */
    private Duration pollClaims(long dataSetId) {
        String warning = "";
        Duration delay = POLL_PERIOD;
        try {
            dataSetKey.storeDataSetId(dataSetId);
            DataSetClaims claims = updateClaims(dataSetId);
            Entry own = claims.findClaim(listLineage(view));
            if (own != null && claims.findObjection(own) != null) {
                warning =
                        "The cluster from which this one was restored has run again, so this cluster's erasures do not"
                                + " apply to its backups. Stop whichever is not production, and take a backup";
            }
        } catch (IOException | RuntimeException e) {
            warning = "Cannot check the backup location for restores of this cluster's data set: "
                    + e.getClass().getSimpleName();
            delay = e instanceof DirectoryTimeoutException ? PAUSE_AFTER_TIMEOUT : POLL_PERIOD;
        }
        if (!warning.isEmpty() && !warning.equals(lastWarning)) {
            LOGGER.warn(warning);
        }
        lastWarning = warning;
        return delay;
    }

    private ErasureArchive openArchive(long dataSetId) {
        return new ErasureArchive(BackupDirectory.requireStorage(storage), dataSetId);
    }
}
