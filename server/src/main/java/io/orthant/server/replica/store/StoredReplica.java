package io.orthant.server.replica.store;

import io.orthant.raft.HardState;
import io.orthant.raft.LogWrite;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.RangeState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A replica as a start finds it in the shared log, and its state once the files are loaded. */
public final class StoredReplica {
    public final int replicaId;
    public RangeImage image;
    public final RaftLog log;
    public HardState hardState;
    /** By file name; empty if the image is from a log before version 3. */
    Map<String, Integer> checksums = Map.of();
    /** Null if a file is missing or damaged. */
    public @Nullable RangeState state;

    /** Whether {@link #state} has only a placeholder for its tags, which the opened replica loads. */
    public boolean isDeferred;

    public @Nullable String damage;

    public StoredReplica(ReplicaImage stored) {
        replicaId = stored.replicaId();
        image = stored.image();
        log = new RaftLog(image.index(), image.term(), image.descriptor().configuration());
        hardState = stored.write().hardState();
        replayWrite(stored.write());
    }

    public boolean isOnlyVoter() {
        return log.getLatestConfiguration().isOnlyVoter(replicaId);
    }

    boolean needsRebuild() {
        return state == null && !isOnlyVoter();
    }

    public void closeStore() {
        if (state != null) {
            state.getStore().close();
        }
    }

    public ReplicaImage toRecord() {
        long firstIndex = image.index() + 1;
        return new ReplicaImage(
                replicaId,
                image,
                new LogWrite(hardState, firstIndex, log.getEntries(firstIndex, log.getLastIndex(), Long.MAX_VALUE)));
    }

    public void replayWrite(LogWrite write) {
        hardState = write.hardState();
        log.replaceSuffix(write.firstIndex(), write.entries());
    }
}
