package io.orthant.server.replica.limits;

import io.orthant.raft.Configuration;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.server.replica.protocol.ReplicaMessages.LimitReport;
import io.orthant.server.replica.protocol.ReplicaMessages.TagClaimRequest;
import io.orthant.server.replica.range.DiskLevel;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReplicaTicks;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells the other members of a node's ranges which of its limits it is near, and keeps their reports. A leader then refuses
 * what one of them has no space for; a follower cannot, since every later entry of the range waits for the one that it drops.
 */
public final class LimitExchange {
    private static final LimitReport UNLIMITED =
            new LimitReport(DiskLevel.AMPLE, 0, Long.MAX_VALUE, Long.MAX_VALUE, 1, null, false);

    private static final int REPORT_TICKS = ReplicaTicks.TICKS_PER_SECOND / 2;

    /** Ends a report whose revocation was lost, or whose sender has restarted. */
    private static final int EXPIRY_TICKS = 6 * REPORT_TICKS;

    /**
     * See {@link LimitReport}.
     *
     * @param tagShareBytes the part of {@code freeTagBytes} that this leader may fill without a {@link TagClaim}
     * @param usableTagBytes the part that it may fill now, given the claims
     */
    public record Limits(
            boolean isDiskLow,
            int producerUsagePercent,
            long freeTagBytes,
            long freeTagRecoveryBytes,
            long tagShareBytes,
            long usableTagBytes) {
        Limits combineWith(Limits other) {
            return new Limits(
                    isDiskLow || other.isDiskLow,
                    Math.max(producerUsagePercent, other.producerUsagePercent),
                    Math.min(freeTagBytes, other.freeTagBytes),
                    Math.min(freeTagRecoveryBytes, other.freeTagRecoveryBytes),
                    Math.min(tagShareBytes, other.tagShareBytes),
                    Math.min(usableTagBytes, other.usableTagBytes));
        }
    }

    private record ReceivedReport(LimitReport report, long tick) {}

    private final MemoryBudget memory;
    private final Map<String, ReceivedReport> reportsByNodeId = new HashMap<>();
    private final TagClaim tagClaim = new TagClaim();
    private final Set<String> claimRecipientNodeIds = new TreeSet<>();
    private String ownNodeId = "";
    private int leaderCount = 1;
    private List<String> peerNodeIds = List.of();
    private boolean areMembersStale = true;
    private LimitReport sentReport = UNLIMITED;
    private boolean wasNearLimit;
    private long tickCount;

    LimitExchange(MemoryBudget memory) {
        this.memory = memory;
    }

    public void handleReport(String nodeId, LimitReport report) {
        reportsByNodeId.put(nodeId, new ReceivedReport(report, tickCount));
    }

    public void tick(Environment environment, Transport transport, Collection<? extends LocalReplica> replicas) {
        tickCount++;
        reportsByNodeId.values().removeIf(received -> tickCount - received.tick() > EXPIRY_TICKS);
        ownNodeId = environment.nodeId();
        if (areMembersStale || tickCount % EXPIRY_TICKS == 0) {
            updateMembers(replicas);
        }
        tagClaim.tick();
        claimRecipientNodeIds.forEach(
                nodeId -> transport.send(nodeId, Transport.Lane.INTERACTIVE, new TagClaimRequest()));
        claimRecipientNodeIds.clear();
        LimitReport own = createOwnReport();
        boolean isNearLimit = memory.getDiskSpace().isLow()
                || own.producerUsagePercent() >= ProducerBudget.NEW_PRODUCER_PERCENT
                || own.tagClaimantNodeId() != null
                || memory.getTagBudget().isHalfFull();
        // Each of several leaders must know its share, also one that hosts none of the others' ranges.
        boolean isReporting = isNearLimit || leaderCount > 1;
        LimitReport report = isReporting ? own : UNLIMITED;
        boolean hasUrgentChange = (isNearLimit || wasNearLimit)
                ? !report.equals(sentReport)
                : report.leaderCount() != sentReport.leaderCount();
        wasNearLimit = isNearLimit;
        if (hasUrgentChange || (isReporting && tickCount % REPORT_TICKS == 0)) {
            sentReport = report;
            peerNodeIds.forEach(nodeId -> transport.send(nodeId, Transport.Lane.INTERACTIVE, report));
        }
    }

    /** Reports that a replica was created, or that its leader or its members have changed. */
    public void invalidateMembers() {
        areMembersStale = true;
    }

    private void updateMembers(Collection<? extends LocalReplica> replicas) {
        areMembersStale = false;
        leaderCount = (int) replicas.stream()
                .filter(replica -> replica.getDescriptor().getRangeId() != RangeDescriptor.SYSTEM_RANGE_ID)
                .map(LocalReplica::getLeaderNodeId)
                .filter(Objects::nonNull)
                .distinct()
                .count();
        peerNodeIds = replicas.stream()
                .flatMap(replica -> replica.getLatestConfiguration().members().stream())
                .map(Member::nodeId)
                .filter(nodeId -> !nodeId.equals(ownNodeId))
                .distinct()
                .toList();
    }

    /** Returns the strictest of the limits of this node and of the live members of {@code configuration}. */
    public Limits combineReports(Configuration configuration, Leader leader) {
        Limits combined = toLimits(createOwnReport());
        for (Member member : configuration.members()) {
            ReceivedReport received = reportsByNodeId.get(member.nodeId());
            if (received != null && leader.isLive(member.replicaId())) {
                combined = combined.combineWith(toLimits(received.report()));
            }
        }
        return combined;
    }

    /** Returns whether every quorum of the live members of {@code configuration} includes a full disk. */
    public boolean needsFullDisk(Configuration configuration, Leader leader) {
        return !configuration.hasQuorum(member -> leader.isLive(member.replicaId()) && !isDiskFull(member.nodeId()));
    }

    private boolean isDiskFull(String nodeId) {
        if (nodeId.equals(ownNodeId)) {
            return memory.getDiskSpace().getLevel() == DiskLevel.FULL;
        }
        ReceivedReport received = reportsByNodeId.get(nodeId);
        return received != null && received.report().diskLevel() == DiskLevel.FULL;
    }

    /** Asks the members for all of their free space for tag names. The caller repeats the call while it needs that. */
    public void requestTagClaim(Configuration configuration) {
        configuration.members().forEach(member -> claimRecipientNodeIds.add(member.nodeId()));
    }

    public void handleTagClaimRequest(String nodeId) {
        tagClaim.handleRequest(nodeId);
    }

    private Limits toLimits(LimitReport report) {
        long shareBytes = report.freeTagBytes() / Math.max(1, report.leaderCount());
        boolean isClaimant = ownNodeId.equals(report.tagClaimantNodeId());
        return new Limits(
                report.diskLevel().hasReached(DiskLevel.LOW),
                report.producerUsagePercent(),
                report.freeTagBytes(),
                report.freeTagRecoveryBytes(),
                shareBytes,
                report.tagClaimantNodeId() != null && !isClaimant
                        ? 0
                        : isClaimant && report.isTagClaimGranted() ? report.freeTagBytes() : shareBytes);
    }

    private LimitReport createOwnReport() {
        return new LimitReport(
                memory.getDiskSpace().getLevel(),
                memory.getProducerBudget().getUsagePercent(),
                memory.getTagBudget().getFreeBytes(),
                memory.getTagBudget().getFreeRecoveryBytes(),
                leaderCount,
                tagClaim.getClaimantNodeId(),
                tagClaim.isGranted());
    }
}
