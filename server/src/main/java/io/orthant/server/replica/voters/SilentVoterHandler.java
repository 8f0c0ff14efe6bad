package io.orthant.server.replica.voters;

import io.orthant.raft.Configuration;
import io.orthant.raft.Member;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.RaftChannel;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.ReachabilityQuery;
import io.orthant.server.replica.protocol.ReplicaMessages.ReachabilityReply;
import io.orthant.server.replica.protocol.ReplicaMessages.StopAcknowledgement;
import io.orthant.server.replica.protocol.ReplicaMessages.StopNotice;
import io.orthant.server.replica.range.ReplicaTicks;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a silent voter from blocking the admission of a rebooted one, which needs both other voters (journal/replica-identity.md).
 *
 * <ul>
 *   <li>If only the link from the leader to that voter is cut, a follower that reaches it takes over.
 *   <li>If it is down, an orderly stop of this node {@linkplain AnchorHandover hands its anchor} to a peer, so that it needs no admission.
 *       If no peer can keep the anchor, or this node's ranges differ in their voters, the stop has that voter demoted instead.
 * </ul>
 */
public final class SilentVoterHandler {
    /** The controller may move a leadership back, so this bounds the rate of transfers. */
    private static final long TRANSFER_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A node that was stopped on purpose may return before this one does, and after a demotion it could not stand in for it. */
    private static final long RESTART_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A node that stops at the same time answers within this, and takes part in the demotion of a third. */
    private static final long ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Link(String followerNodeId, String silentNodeId) {}

    private final Replica.Host host;
    private final EventLoop loop;
    private final Collection<Replica> replicas;
    private final BooleanSupplier mayHandOver;
    private final AnchorHolder holder;
    private final AnchorHandover handover;
    private final AnchorReclaim reclaim;

    /** In the order of their answers. */
    private final Set<String> answeredNodeIds = new LinkedHashSet<>();

    /** The peer that shall keep the anchor; null if the last check found no need, or no such peer. */
    private @Nullable String holderNodeId;

    private long nextTransferNanos;
    private long stopNanos;
    private boolean isStopping;

    /**
     * @param replicas a live view
     * @param mayHandOver whether the cluster's feature version has the handover of an anchor
     */
    public SilentVoterHandler(ReplicaRegistry host, Collection<Replica> replicas, BooleanSupplier mayHandOver) {
        this.host = host;
        this.mayHandOver = mayHandOver;
        holder = new AnchorHolder(host);
        handover = new AnchorHandover(host);
        reclaim = new AnchorReclaim(host);
        this.replicas = replicas;
        loop = host.getEnvironment().loop();
        nextTransferNanos = loop.getNanoTime();
        host.registerHandler(ReachabilityQuery.class, this::handleQuery);
        host.registerHandler(ReachabilityReply.class, this::handleReply);
        host.registerHandler(StopNotice.class, this::handleStopNotice);
        host.registerHandler(StopAcknowledgement.class, this::handleStopAcknowledgement);
        host.repeatTask(ReplicaTicks.TICKS_PER_SECOND, this::queryLinks);
    }

    /** Called once the replicas have started. */
    public void start() {
        reclaim.start();
    }

    private void queryLinks() {
        if (loop.getNanoTime() - nextTransferNanos < 0) {
            return;
        }
        Set<Link> links = new LinkedHashSet<>();
        host.getTickScheduler().getActiveReplicas().forEach(replica -> links.addAll(listUsefulLinks(replica)));
        for (Link link : links) {
            host.getTransport()
                    .send(
                            link.followerNodeId(),
                            Transport.Lane.INTERACTIVE,
                            new ReachabilityQuery(link.silentNodeId()));
        }
    }

    private void handleQuery(String senderNodeId, ReachabilityQuery query) {
        if (!host.getChannel().isSilent(query.nodeId())) {
            host.getTransport().send(senderNodeId, Transport.Lane.INTERACTIVE, new ReachabilityReply(query.nodeId()));
        }
    }

    private void handleReply(String senderNodeId, ReachabilityReply reply) {
        for (Replica replica : replicas) {
            if (listUsefulLinks(replica).contains(new Link(senderNodeId, reply.nodeId()))) {
                replica.transferLeadership(senderNodeId);
                nextTransferNanos = loop.getNanoTime() + TRANSFER_PERIOD_NANOS;
            }
        }
    }

    private void handleStopNotice(String senderNodeId, StopNotice notice) {
        host.getChannel().recordStopNotice(senderNodeId, notice.runId());
        host.getTransport().send(senderNodeId, Transport.Lane.INTERACTIVE, new StopAcknowledgement(notice.runId()));
    }

    private void handleStopAcknowledgement(String senderNodeId, StopAcknowledgement acknowledgement) {
        // Any other answers the notice of this node's previous process. 0.4.0 sends no runId.
        Long runId = acknowledgement.runId();
        if (isStopping
                && (runId == null || runId == host.getStore().getDiskIdentity().getRunId())) {
            answeredNodeIds.add(senderNodeId);
        }
    }

    /**
     * Announces the stop. Runs {@code callback} once each other voter has answered or is silent, and each range with one absent
     * third voter has demoted it, unless a peer can keep the anchor. The caller needs a timeout.
     */
    public void demoteAbsentVoters(Runnable callback) {
        if (!isStopping) {
            isStopping = true;
            stopNanos = loop.getNanoTime();
            holder.refuseOffers();
        }
        pollUntil(this::checkVoters, callback);
    }

    /** The last step before the exit, since the replicas no longer count after a handover. The caller needs a timeout. */
    public void handOverAnchor(Runnable callback) {
        pollUntil(() -> advanceHandover() && !holder.isAwaitingDeposit(), callback);
    }

    private void pollUntil(BooleanSupplier condition, Runnable callback) {
        if (condition.getAsBoolean()) {
            callback.run();
        } else {
            loop.schedule(ReplicaTicks.TICK_NANOS, () -> pollUntil(condition, callback));
        }
    }

    /** Returns whether the handover has ended, or is not needed. */
    private boolean advanceHandover() {
        if (handover.hasBegun()) {
            handover.sendDeposit();
            return handover.hasEnded();
        }
        boolean isChecked = checkVoters();
        // A peer that is stopped at the same time may reboot too, and has announced that by then.
        if (isChecked && holderNodeId != null && loop.getNanoTime() - stopNanos >= ANSWER_NANOS) {
            reclaim.cancel();
            handover.offerAnchor(holderNodeId);
        }
        return isChecked && holderNodeId == null;
    }

    private @Nullable String selectHolder() {
        return answeredNodeIds.stream()
                .filter(nodeId -> mayHandOver.getAsBoolean()
                        && !host.getChannel().hasAnnouncedStop(nodeId)
                        && !host.getChannel().isSilent(nodeId)
                        && !handover.hasRefused(nodeId)
                        && sharesAllRangesWith(nodeId))
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns whether all replicas have the same two other voters, of which {@code nodeId} is one. A handover gives up the votes in all
     * ranges, so any other range would depend on the holder even after a restart without a reboot.
     */
    private boolean sharesAllRangesWith(String nodeId) {
        Set<Set<String>> peerSets = replicas.stream()
                .map(replica ->
                        listOtherVoters(replica).stream().map(Member::nodeId).collect(Collectors.toSet()))
                .collect(Collectors.toSet());
        return peerSets.size() == 1 && peerSets.stream().allMatch(peers -> peers.size() == 2 && peers.contains(nodeId));
    }

    /** Requests the demotions that are needed, or else sets {@link #holderNodeId}. Returns whether nothing is left to wait for. */
    private boolean checkVoters() {
        RaftChannel channel = host.getChannel();
        Set<String> unansweredNodeIds = new TreeSet<>();
        replicas.forEach(replica -> listOtherVoters(replica).forEach(voter -> unansweredNodeIds.add(voter.nodeId())));
        unansweredNodeIds.removeAll(answeredNodeIds);
        Set<String> absentNodeIds = new TreeSet<>();
        boolean isComplete =
                answeredNodeIds.stream().noneMatch(nodeId -> reclaim.isWaitingFor(nodeId) && !channel.isSilent(nodeId));
        for (String nodeId : unansweredNodeIds) {
            host.getTransport()
                    .send(
                            nodeId,
                            Transport.Lane.INTERACTIVE,
                            new StopNotice(host.getStore().getDiskIdentity().getRunId()));
            long silenceNanos = channel.getSilenceNanos(nodeId);
            if (channel.hasAnnouncedStop(nodeId) && silenceNanos < RESTART_NANOS) {
                isComplete &= silenceNanos >= ANSWER_NANOS;
            } else if (channel.isSilent(nodeId)) {
                absentNodeIds.add(nodeId);
            } else {
                isComplete = false;
            }
        }
        String candidateNodeId = selectHolder();
        holderNodeId = null;
        for (Replica replica : replicas) {
            Member absent = findAbsentVoter(replica, absentNodeIds, unansweredNodeIds);
            boolean handsOver = absent != null && absent.isVoter() && candidateNodeId != null;
            if (handsOver) {
                holderNodeId = candidateNodeId;
            }
            isComplete &= requestDemotion(replica.getRaft(), handsOver ? null : absent);
        }
        return isComplete;
    }

    /** Includes a demoted one. */
    private static List<Member> listOtherVoters(Replica replica) {
        RaftNode raft = replica.getRaft();
        return raft.getLog().getLatestConfiguration().members().stream()
                .filter(member -> member.status() != Member.Status.LEARNER && member.replicaId() != raft.getReplicaId())
                .toList();
    }

    /** Returns the only other voter that has not answered, if it is absent and {@code replica} has a vote to lose. */
    private static @Nullable Member findAbsentVoter(
            Replica replica, Set<String> absentNodeIds, Set<String> unansweredNodeIds) {
        List<Member> unanswered = listOtherVoters(replica).stream()
                .filter(voter -> unansweredNodeIds.contains(voter.nodeId()))
                .toList();
        return unanswered.size() == 1
                        && absentNodeIds.contains(unanswered.getFirst().nodeId())
                        && replica.getRaft().isSettledVoter()
                ? unanswered.getFirst()
                : null;
    }

    /** Returns whether {@code absent} is null, or its demotion has committed. */
    private static boolean requestDemotion(RaftNode raft, @Nullable Member absent) {
        if (absent == null) {
            raft.setAbsentVoterId(0);
            return true;
        }
        Configuration latest = raft.getLog().getLatestConfiguration();
        raft.setAbsentVoterId(absent.replicaId());
        // A repair that has promoted a fourth voter removes the absent one next.
        return absent.isVoter()
                ? latest.getVoterCount() < 3
                : raft.getCommitIndex() >= raft.getLog().getLatestConfigurationIndex();
    }

    /** Returns the links over which a follower would reach a voter that {@code replica}, the leader, does not. */
    private List<Link> listUsefulLinks(Replica replica) {
        if (!replica.isLeader()) {
            return List.of();
        }
        List<String> peerNodeIds = replica.getDescriptor().configuration().getVoters().stream()
                .filter(voter -> voter.replicaId() != replica.getRaft().getReplicaId())
                .map(Member::nodeId)
                .toList();
        return peerNodeIds.stream()
                .filter(host.getChannel()::isSilent)
                .flatMap(silentNodeId -> peerNodeIds.stream()
                        .filter(nodeId -> !host.getChannel().isSilent(nodeId))
                        .map(nodeId -> new Link(nodeId, silentNodeId)))
                .toList();
    }
}
