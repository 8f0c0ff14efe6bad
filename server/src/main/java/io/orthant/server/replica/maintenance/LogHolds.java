package io.orthant.server.replica.maintenance;

import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.raft.Leader;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the entries after the image that a member fetches until that member is in sync, since it would otherwise need another
 * snapshot. Those that the leader trims from its log go to a {@link LogSpill}, so a hold needs no heap and delays no update.
 */
public final class LogHolds {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogHolds.class);

    /** A hold ends once its member has neither requested a chunk nor stored an entry for this long. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A member that has requested no chunk this long after an offer has declined it. */
    private static final long OFFER_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A link that is faster than the updates carries the files before the updates reach their size. The rest covers the load. */
    private static final int MAX_SPILL_BYTES_PER_FILE_BYTE = 2;

    /** Each takes a file descriptor. */
    private static final int MAX_FILE_COUNT = 1024;

    private record Recipient(Leader leader, int replicaId) {}

    private static final class Hold {
        final Replica replica;
        long transferId;
        long imageIndex;
        long matchIndex;
        long activeNanos;

        @Nullable
        LogSpill spill;

        Hold(Replica replica) {
            this.replica = replica;
        }

        /** The member has or is fetching the state at this index. */
        long getStartIndex() {
            return Math.max(imageIndex, matchIndex);
        }
    }

    private final ReplicaRegistry host;
    private final Environment environment;
    private final MemoryBudget memory;
    private final Map<Recipient, Hold> holds = new LinkedHashMap<>();

    LogHolds(ReplicaRegistry host, Environment environment, MemoryBudget memory) {
        this.host = host;
        this.environment = environment;
        this.memory = memory;
    }

    /** Starts a hold, because a checkpoint may trim the entries after {@code imageIndex} before the first chunk request arrives. */
    public void recordOffer(Replica replica, int replicaId, long imageIndex, long nowNanos) {
        Leader leader = replica.getRaft().getLeaderRole();
        if (leader != null) {
            holds.computeIfAbsent(new Recipient(leader, replicaId), _ -> {
                Hold hold = new Hold(replica);
                hold.imageIndex = imageIndex;
                hold.activeNanos = nowNanos - EXPIRY_NANOS + OFFER_EXPIRY_NANOS;
                return hold;
            });
        }
    }

    /** @param imageIndex that of the last offer to the member */
    public void recordChunkRequest(long rangeId, int replicaId, long transferId, long imageIndex, long nowNanos) {
        Replica replica = host.findReplica(rangeId);
        Leader leader = replica == null ? null : replica.getRaft().getLeaderRole();
        if (replica == null || leader == null) {
            return;
        }
        Hold hold = holds.computeIfAbsent(new Recipient(leader, replicaId), _ -> new Hold(replica));
        if (hold.transferId != transferId) {
            hold.transferId = transferId;
            hold.imageIndex = imageIndex;
        }
        hold.activeNanos = nowNanos;
    }

    /** Must precede the calls of {@link #trimLog} in the same loop task. */
    void updateHolds(long nowNanos) {
        for (Map.Entry<Recipient, Hold> entry : List.copyOf(holds.entrySet())) {
            if (!updateHold(entry.getKey(), entry.getValue(), nowNanos)) {
                closeSpill(entry.getKey(), entry.getValue());
                holds.remove(entry.getKey());
            }
        }
    }

    /** Drops the entries through {@code index} from the heap, and spills those that a member needs. */
    void trimLog(Replica replica, long index) {
        RaftLog log = replica.getRaft().getLog();
        if (index > log.getBaseIndex()) {
            holds.forEach((recipient, hold) -> {
                if (hold.replica.equals(replica)) {
                    spillEntries(recipient, hold, index);
                }
            });
            log.trimPrefix(index);
        }
    }

    /** Returns whether the member still needs the hold. */
    private boolean updateHold(Recipient recipient, Hold hold, long nowNanos) {
        Leader leader = recipient.leader();
        RaftLog log = hold.replica.getRaft().getLog();
        if (hold.replica.isClosed()
                || !leader.equals(hold.replica.getRaft().getLeaderRole())
                || log.getLatestConfiguration().findMember(recipient.replicaId()) == null) {
            return false;
        }
        long matchIndex = leader.getMatchIndex(recipient.replicaId());
        if (matchIndex > hold.matchIndex) {
            hold.activeNanos = nowNanos;
        }
        hold.matchIndex = matchIndex;
        LogSpill spill = hold.spill;
        if (spill != null) {
            if (hold.getStartIndex() >= log.getBaseIndex()) {
                closeSpill(recipient, hold);
            } else if (spill.getFailure() != null || memory.getDiskSpace().isLow()) {
                abortSpill(
                        recipient,
                        hold,
                        memory.getDiskSpace().isLow() ? "the disk is low" : String.valueOf(spill.getFailure()));
            } else {
                spill.trimPrefix(hold.getStartIndex());
            }
        }
        boolean hasCaughtUp =
                hold.spill == null && matchIndex >= hold.imageIndex && leader.isInSync(recipient.replicaId());
        return !hasCaughtUp && nowNanos - hold.activeNanos <= EXPIRY_NANOS;
    }

    private void spillEntries(Recipient recipient, Hold hold, long throughIndex) {
        RaftLog log = hold.replica.getRaft().getLog();
        long startIndex = hold.getStartIndex();
        if (startIndex >= throughIndex || (hold.spill == null && startIndex < log.getBaseIndex())) {
            return;
        }
        String exceededLimit = findExceededLimit(hold, log.getBytesBetween(startIndex, throughIndex));
        if (exceededLimit != null) {
            abortSpill(recipient, hold, exceededLimit);
            return;
        }
        if (hold.spill == null) {
            hold.spill = new LogSpill(environment, startIndex, log.getTerm(startIndex), hold.replica::scheduleFlush);
            recipient.leader().setSpilledEntries(recipient.replicaId(), hold.spill);
        }
        hold.spill.appendEntries(
                log, throughIndex, host.getStore().getSegmentFiles().createName(hold.replica.getRangeId()));
    }

    long getUnwrittenBytes() {
        return streamSpills().mapToLong(LogSpill::getUnwrittenBytes).sum();
    }

    private Stream<LogSpill> streamSpills() {
        return holds.values().stream().flatMap(hold -> Stream.ofNullable(hold.spill));
    }

    private @Nullable String findExceededLimit(Hold hold, long addedBytes) {
        long unwrittenBytes = getUnwrittenBytes();
        int fileCount = streamSpills().mapToInt(LogSpill::getFileCount).sum();
        long fileBytes = hold.replica.getPersistence().getFiles().stream()
                .mapToLong(SegmentFile::getByteCount)
                .sum();
        long maxBytes = MAX_SPILL_BYTES_PER_FILE_BYTE * fileBytes + environment.heapBytes();
        if (hold.spill != null && hold.spill.getBytesBetween(0, Long.MAX_VALUE) + addedBytes > maxBytes) {
            return "it is more than " + maxBytes + " bytes of updates behind";
        }
        if (unwrittenBytes > 0
                && unwrittenBytes + addedBytes > memory.getSpillMemory().getLimitBytes()) {
            return unwrittenBytes + " bytes of earlier entries are not written yet";
        }
        if (fileCount >= MAX_FILE_COUNT) {
            return fileCount + " files of entries are open";
        }
        // All spills together take at most half of the spare space, since checkpoints need the rest.
        long spilledBytes = streamSpills()
                .mapToLong(spill -> spill.getBytesBetween(0, Long.MAX_VALUE))
                .sum();
        return memory.getDiskSpace().hasSpareSpaceFor(spilledBytes + addedBytes)
                ? null
                : "such entries would take over half of the spare disk space";
    }

    private static void abortSpill(Recipient recipient, Hold hold, String reason) {
        LOGGER.warn(
                "Replica {} of range {} will need another snapshot, because this node cannot keep the entries for it: {}",
                recipient.replicaId(),
                hold.replica.getDescriptor().interval(),
                reason);
        closeSpill(recipient, hold);
    }

    private static void closeSpill(Recipient recipient, Hold hold) {
        if (hold.spill != null) {
            recipient.leader().setSpilledEntries(recipient.replicaId(), null);
            hold.spill.close();
            hold.spill = null;
        }
    }
}
