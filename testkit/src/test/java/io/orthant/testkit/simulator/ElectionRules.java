package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.raft.Member.Status;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the logs and identities which ranges must continue without an operator, while all members run and reach each other.
 * It restates the rules of docs/guarantees.md, and uses no quorum function of the product.
 */
final class ElectionRules {
    private final SimulatedCluster cluster;
    private final Set<String> lostNodeIds;

    ElectionRules(SimulatedCluster cluster, Set<String> lostNodeIds) {
        this.cluster = cluster;
        this.lostNodeIds = lostNodeIds;
    }

    /** Returns whether some range needs the operator, and every range that does not has a leader. */
    boolean isWaitingOnlyForOperator() {
        Collection<RangeDescriptor> ranges = cluster.collectDescriptors().values();
        List<RangeDescriptor> leaderlessRanges = ranges.stream()
                .filter(range -> cluster.findLeader(range.getRangeId()) == null)
                .toList();
        List<Long> blockedRangeIds = leaderlessRanges.stream()
                .map(RangeDescriptor::getRangeId)
                .filter(rangeId -> !canElectLeader(rangeId))
                .toList();
        // A node gets no right half before its unsplit parent has caught up, which needs a leader of that parent.
        List<IdInterval> blockedIntervals = blockedRangeIds.stream()
                .flatMap(rangeId -> listReplicas(rangeId).stream())
                .map(replica -> replica.getDescriptor().interval())
                .toList();
        return (!blockedRangeIds.isEmpty() || !coversAllIds(ranges))
                && leaderlessRanges.stream()
                        .allMatch(range -> blockedRangeIds.contains(range.getRangeId())
                                || blockedIntervals.stream().anyMatch(range.interval()::overlaps));
    }

    private static boolean coversAllIds(Collection<RangeDescriptor> ranges) {
        return ranges.stream().anyMatch(range -> range.getRangeId() == RangeDescriptor.SYSTEM_RANGE_ID)
                && ranges.stream()
                        .map(range -> range.interval().lastId())
                        .filter(lastId -> lastId != Long.MAX_VALUE)
                        .allMatch(lastId ->
                                ranges.stream().anyMatch(next -> next.interval().contains(lastId + 1)));
    }

    /** Considers only the replicas with the newest log, to which all others grant their votes. */
    private boolean canElectLeader(long rangeId) {
        Comparator<LocalReplica> logOrder =
                Comparator.comparingLong(ReplicaLogs::getLastTerm).thenComparingLong(ReplicaLogs::getLastIndex);
        List<LocalReplica> replicas = listReplicas(rangeId);
        return replicas.stream()
                .filter(candidate -> replicas.stream().allMatch(other -> logOrder.compare(other, candidate) <= 0))
                .anyMatch(candidate -> canWin(rangeId, candidate));
    }

    private boolean canWin(long rangeId, LocalReplica candidate) {
        List<Member> voters = ReplicaLogs.getLatestConfiguration(candidate).getVoters();
        if (voters.stream().noneMatch(voter -> candidate.equals(findReplica(rangeId, voter)))) {
            return false;
        }
        long settledCount = voters.stream()
                .filter(voter ->
                        voter.status() == Status.SETTLED && voter.identity().equals(getIdentity(rangeId, voter)))
                .count();
        boolean isUnanimous = voters.stream()
                .allMatch(voter -> voter.status() != Status.PENDING_NEW_STORE
                        && voter.identity().storeId()
                                == getIdentity(rangeId, voter).storeId());
        boolean isPair = voters.size() == 2
                && ReplicaLogs.getLatestConfiguration(candidate).members().stream()
                        .noneMatch(member -> member.status() == Status.DEMOTED);
        return settledCount > voters.size() / 2 || isUnanimous || (isPair && settledCount == 1);
    }

    /** A node without a replica has promised nothing in that range, unless it has lost or deleted the replica. */
    private Identity getIdentity(long rangeId, Member voter) {
        LocalReplica replica = findReplica(rangeId, voter);
        if (replica != null) {
            return ReplicaLogs.getIdentity(replica);
        }
        SimulatedNode node = cluster.getNode(voter.nodeId());
        return lostNodeIds.contains(voter.nodeId())
                        || !node.isRunning()
                        || ReplicaLogs.hasTombstone(node.findCore().getReplicas(), rangeId, voter.replicaId())
                ? Identity.UNKNOWN
                : ReplicaLogs.getNodeIdentity(node.findCore().getReplicas());
    }

    private @Nullable LocalReplica findReplica(long rangeId, Member voter) {
        LocalReplica replica = cluster.getNode(voter.nodeId()).findReplica(rangeId);
        return replica == null
                        || ReplicaLogs.isPreSplit(replica)
                        || ReplicaLogs.getReplicaId(replica) != voter.replicaId()
                ? null
                : replica;
    }

    private List<LocalReplica> listReplicas(long rangeId) {
        return cluster.getNodes().stream()
                .map(node -> node.findReplica(rangeId))
                .filter(Objects::nonNull)
                .filter(replica -> !ReplicaLogs.isPreSplit(replica))
                .toList();
    }
}
