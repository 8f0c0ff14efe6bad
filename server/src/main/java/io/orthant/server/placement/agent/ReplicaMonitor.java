package io.orthant.server.placement.agent;

import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.PlacementMessages.RangeReport;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.membership.Membership;
import io.orthant.server.replica.range.Attestation;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ReplicaStatus;
import io.orthant.server.replica.state.ReconciliationKeys;
import io.orthant.server.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Connects the local replicas with the directory: measures them, publishes their state, and deletes removed ones. */
public final class ReplicaMonitor {
    private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A node with more replicas samples them less often, down to every two seconds. */
    private static final int REPLICAS_PER_SAMPLE_PERIOD = 500;

    private static final int MAX_STRIDE = 4;

    /** Invitations and deletions are not urgent. */
    private static final int SAMPLES_PER_SWEEP = 2;

    private final Environment environment;
    private final LocalReplicas replicas;
    private final Directory directory;
    private final Membership membership;
    private Map<Long, LoadMeter> metersByRangeId = new HashMap<>();
    private long sampleCount;

    public ReplicaMonitor(Environment environment, LocalReplicas replicas, Directory directory, Membership membership) {
        this.environment = environment;
        this.replicas = replicas;
        this.directory = directory;
        this.membership = membership;
    }

    public void start() {
        environment.loop().schedule(SAMPLE_PERIOD_NANOS, this::runPeriod);
    }

    private void runPeriod() {
        int stride = Math.clamp(replicas.getReplicas().size() / REPLICAS_PER_SAMPLE_PERIOD, 1, MAX_STRIDE);
        environment.loop().schedule(stride * SAMPLE_PERIOD_NANOS, this::runPeriod);
        if (replicas.isStarted()) {
            sampleReplicas();
            if (++sampleCount % SAMPLES_PER_SWEEP == 0) {
                inviteSilentPeers();
                removeObsoleteReplicas();
            }
        }
    }

    /** Records the replica's descriptor and leader, and the system range's metadata, in the directory. */
    public void publishReplica(LocalReplica replica) {
        // A route that outlives its only replica would keep every init from creating it again. The election publishes
        // it.
        if (membership.isSavingFirstRanges()) {
            return;
        }
        ReplicaStatus status = replica.getStatus();
        directory
                .getRoutes()
                .learnRoute(
                        status.descriptor(), status.leaderNodeId(), status.leaderNodeId() == null ? 0 : status.term());
        if (status.descriptor().getRangeId() == RangeDescriptor.SYSTEM_RANGE_ID) {
            ReadView view = replica.getView();
            directory.mergeMetadata(new Metadata(
                    ReconciliationKeys.readMetadataVersion(view.metadata(), view.appliedIndex()), view.metadata()));
        }
    }

    public List<RangeReport> reportLedRanges() {
        List<RangeReport> reports = new ArrayList<>();
        if (replicas.isStarted()) {
            int tagCount = environment.nativeHeap().getTagDictionary().getNameCount();
            for (LocalReplica replica : replicas.getReplicas()) {
                if (replica.isLeader()) {
                    ReplicaStatus status = replica.getStatus();
                    reports.add(getMeter(status).createReport(status, tagCount));
                }
            }
        }
        return reports;
    }

    /** See {@code ClusterView#listRangesWithoutVote}. The routes also name the replicas that an empty disk has yet to receive. */
    public List<Long> listRangesWithoutVote() {
        List<Long> rangeIds = new ArrayList<>();
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            Member member = route.descriptor().configuration().findMember(environment.nodeId());
            if (member != null && member.status() != Member.Status.LEARNER && !isSettled(route, member)) {
                rangeIds.add(route.descriptor().getRangeId());
            }
        }
        return rangeIds;
    }

    /** Either of the route and the replica can be the newer one. */
    private boolean isSettled(Route route, Member member) {
        LocalReplica replica = replicas.findReplica(route.descriptor().getRangeId());
        Attestation attestation = replica == null || replica.getStatus().isRecovering() ? null : replica.attest();
        return attestation != null && member.isSettled() && member.isHeldBy(attestation.identity());
    }

    private LoadMeter getMeter(ReplicaStatus status) {
        LoadMeter meter = metersByRangeId.get(status.descriptor().getRangeId());
        return meter != null && meter.hasSameBounds(status)
                ? meter
                : new LoadMeter(status, environment.loop().getNanoTime());
    }

    private void sampleReplicas() {
        Map<Long, LoadMeter> meters = new HashMap<>();
        for (LocalReplica replica : replicas.getReplicas()) {
            ReplicaStatus status = replica.getStatus();
            LoadMeter meter = getMeter(status);
            if (meter != metersByRangeId.get(status.descriptor().getRangeId())) {
                publishReplica(replica);
            }
            meter.addSample(
                    status, replica.getView().leaderTerm(), environment.loop().getNanoTime());
            meters.put(status.descriptor().getRangeId(), meter);
        }
        metersByRangeId = meters;
    }

    /** A peer with an empty disk ignores everything but invitations, and the controller may be down (I7). */
    private void inviteSilentPeers() {
        Set<String> nodeIds = new TreeSet<>();
        for (LocalReplica replica : replicas.getReplicas()) {
            if (replica.isLeader() || replica.getLeaderNodeId() == null) {
                ReplicaStatus status = replica.getStatus();
                for (Member member : status.descriptor().configuration().members()) {
                    if (!status.inSyncNodeIds().contains(member.nodeId())) {
                        nodeIds.add(member.nodeId());
                    }
                }
            }
        }
        nodeIds.remove(environment.nodeId());
        nodeIds.forEach(membership::inviteNode);
    }

    private void removeObsoleteReplicas() {
        for (LocalReplica replica : List.copyOf(replicas.getReplicas())) {
            RangeDescriptor local = replica.getDescriptor();
            Route route = directory.getRoutes().findRouteOfRange(local.getRangeId());
            if (route != null && route.descriptor().getGeneration() >= local.getGeneration()) {
                replicas.removeIfObsolete(route.descriptor());
            }
        }
    }
}
