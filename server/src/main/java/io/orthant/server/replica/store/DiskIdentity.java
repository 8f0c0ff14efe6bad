package io.orthant.server.replica.store;

import io.orthant.raft.Identity;
import io.orthant.server.replica.range.LogRecords.DiskPosition;
import io.orthant.server.replica.range.LogRecords.NodeImage;
import io.orthant.server.replica.range.LogRecords.Run;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.wal.LogCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity under which this node's disk votes (I6). A process keeps it only if it can prove that the disk is current.
 *
 * <p>The proof is the <em>anchor</em>, a file outside the data directory that gets the position of each log batch before anything relies on
 * that batch. A position is the random ID of a process's <em>run</em> and the batch's sequence, and the log lists its recent runs. So:
 *
 * <ul>
 *   <li>If the log contains the anchor's position, the process keeps the store ID and the incarnation ID.
 *   <li>Without an anchor, as after a reboot, the disk may or may not be current. It keeps the store ID, and gets a new incarnation ID.
 *   <li>If the directory is empty, the log is damaged, or it lacks the anchor's position, both IDs are new.
 * </ul>
 *
 * <p>A {@link WitnessTracker witness} can later show a position that the log lacks, which also replaces the store ID.
 */
public final class DiskIdentity {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskIdentity.class);

    /** Bounds the size of a node image. A position from before these runs proves nothing. */
    private static final int MAX_RUN_COUNT = 1024;

    private final RandomGenerator random;
    private final List<Run> runs = new ArrayList<>();
    private final long runId;
    private final boolean isStoreNew;
    private Identity identity;
    private long durableStoreId;
    private long durableSequence;

    DiskIdentity(StoredNode stored, RandomGenerator random) {
        this.random = random;
        NodeImage image = stored.nodeImage();
        Identity previous = image == null ? Identity.UNKNOWN : image.identity();
        runs.addAll(image == null ? List.of() : image.runs());
        durableSequence = stored.log().sequence();
        String loss = describeLoss(stored.log().condition(), stored.anchor());
        if (loss != null) {
            LOGGER.error("{}, so the data directory is damaged or an old copy; its replicas count as new", loss);
        }
        isStoreNew = loss != null || previous.storeId() == 0;
        if (loss == null && image != null && isStoreNew) {
            LOGGER.warn(
                    "Under the previous release, this disk was rolled back, or was empty and never caught up; it counts as new");
        }
        boolean isIncarnationNew = isStoreNew || stored.anchor() == null;
        if (isIncarnationNew && !isStoreNew) {
            LOGGER.info(
                    "No anchor proves that the disk is current, as after a reboot; its replicas vote once readmitted");
        }
        identity = new Identity(
                isStoreNew ? drawId() : previous.storeId(), isIncarnationNew ? drawId() : previous.incarnationId());
        runId = drawId();
        runs.add(new Run(runId, durableSequence + 1));
        if (runs.size() > MAX_RUN_COUNT) {
            runs.removeFirst();
        }
    }

    Identity getIdentity() {
        return identity;
    }

    /** Returns whether this start has replaced the store ID. */
    boolean isStoreNew() {
        return isStoreNew;
    }

    public long getRunId() {
        return runId;
    }

    public List<Run> getRuns() {
        return List.copyOf(runs);
    }

    /** Returns a random ID other than 0. */
    public long drawId() {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    public void replaceStoreId() {
        identity = identity.withStoreId(drawId());
    }

    void setIncarnationId(long incarnationId) {
        identity = identity.withIncarnationId(incarnationId);
    }

    /** Returns the last batch that anything may rely on. */
    public AnchorStore.Position getAnchorPosition() {
        return new AnchorStore.Position(runId, durableSequence);
    }

    void setDurableStoreId(long storeId) {
        durableStoreId = storeId;
    }

    void setDurableSequence(long sequence) {
        durableSequence = sequence;
    }

    /** Returns null until the store ID is durable, since a witness that takes a new position forgets the evidence against the old one. */
    public @Nullable DiskPosition findDurablePosition() {
        return durableStoreId == identity.storeId() ? new DiskPosition(identity, runId, durableSequence) : null;
    }

    /** Returns whether this store has written {@code position} and lost it. That of another store says nothing about this one. */
    public boolean hasLost(DiskPosition position) {
        return position.identity().storeId() == identity.storeId() && lacksBatch(position.runId(), position.sequence());
    }

    private @Nullable String describeLoss(LogCondition condition, AnchorStore.@Nullable Position anchor) {
        if (condition == LogCondition.LOST_END || (anchor != null && lacksBatch(anchor.runId(), anchor.sequence()))) {
            return "The log lacks batches that were fsynced";
        }
        return condition == LogCondition.UNKNOWN_END && anchor == null
                ? "The file log-end is missing or damaged"
                : null;
    }

    public boolean lacksBatch(long batchRunId, long sequence) {
        long endSequence = durableSequence + 1;
        for (Run run : runs.reversed()) {
            if (run.runId() == batchRunId) {
                break;
            }
            endSequence = run.firstSequence();
        }
        return sequence >= endSequence;
    }
}
