package io.orthant.server.replica;

import io.orthant.raft.HardState;
import io.orthant.raft.LogWrite;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.LogRecords.ReplicaImage;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A replica as a start finds it in the shared log, and its state once the files are loaded. */
final class StoredReplica {
    final int replicaId;
    RangeImage image;
    final RaftLog log;
    HardState hardState;
    /** By file name; empty if the image is from a log before version 3. */
    Map<String, Integer> checksums = Map.of();
    /** Null if a file is missing or damaged. */
    @Nullable
    RangeState state;

    @Nullable
    String damage;

    StoredReplica(ReplicaImage stored) {
        replicaId = stored.replicaId();
        image = stored.image();
        log = new RaftLog(image.index(), image.term(), image.descriptor().configuration());
        hardState = stored.write().hardState();
        replayWrite(stored.write());
    }

    boolean isOnlyVoter() {
        return log.getLatestConfiguration().isOnlyVoter(replicaId);
    }

    boolean needsRebuild() {
        return state == null && !isOnlyVoter();
    }

    void closeStore() {
        if (state != null) {
            state.getStore().close();
        }
    }

    ReplicaImage toRecord() {
        long firstIndex = image.index() + 1;
        return new ReplicaImage(
                replicaId,
                image,
                new LogWrite(hardState, firstIndex, log.getEntries(firstIndex, log.getLastIndex(), Long.MAX_VALUE)));
    }

    void replayWrite(LogWrite write) {
        hardState = write.hardState();
        log.replaceSuffix(write.firstIndex(), write.entries());
    }
}
