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

/**
 * Keeps a silent voter from blocking the admission of a rebooted one, which needs both other voters (journal/replica-identity.md).
 *
 * <ul>
 *   <li>If only the link from the leader to that voter is cut, a follower that reaches it takes over.
 *   <li>If it is down, an orderly stop of this node has it demoted first.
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
    private final Set<String> answeredNodeIds = new TreeSet<>();
    private long nextTransferNanos;
    private boolean isStopping;

    /** @param replicas a live view */
    public SilentVoterHandler(ReplicaRegistry host, Collection<Replica> replicas) {
        this.host = host;
        this.replicas = replicas;
        loop = host.getEnvironment().loop();
        nextTransferNanos = loop.getNanoTime();
        host.registerHandler(ReachabilityQuery.class, this::handleQuery);
        host.registerHandler(ReachabilityReply.class, this::handleReply);
        host.registerHandler(StopNotice.class, this::handleStopNotice);
        host.registerHandler(StopAcknowledgement.class, this::handleStopAcknowledgement);
        host.repeatTask(ReplicaTicks.TICKS_PER_SECOND, this::queryLinks);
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
     * third voter has demoted it. The caller needs a timeout.
     */
    public void demoteAbsentVoters(Runnable callback) {
        isStopping = true;
        RaftChannel channel = host.getChannel();
        Set<String> unansweredNodeIds = new TreeSet<>();
        replicas.forEach(replica -> listOtherVoters(replica).forEach(voter -> unansweredNodeIds.add(voter.nodeId())));
        unansweredNodeIds.removeAll(answeredNodeIds);
        Set<String> absentNodeIds = new TreeSet<>();
        boolean isComplete = true;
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
        for (Replica replica : replicas) {
            isComplete &= requestDemotion(replica, absentNodeIds, unansweredNodeIds);
        }
        if (isComplete) {
            callback.run();
        } else {
            loop.schedule(ReplicaTicks.TICK_NANOS, () -> demoteAbsentVoters(callback));
        }
    }

    /** Includes a demoted one. */
    private static List<Member> listOtherVoters(Replica replica) {
        RaftNode raft = replica.getRaft();
        return raft.getLog().getLatestConfiguration().members().stream()
                .filter(member -> member.status() != Member.Status.LEARNER && member.replicaId() != raft.getReplicaId())
                .toList();
    }

    /** Returns whether {@code replica} needs no demotion, or has committed it. */
    private boolean requestDemotion(Replica replica, Set<String> absentNodeIds, Set<String> unansweredNodeIds) {
        RaftNode raft = replica.getRaft();
        Configuration latest = raft.getLog().getLatestConfiguration();
        List<Member> unanswered = listOtherVoters(replica).stream()
                .filter(voter -> unansweredNodeIds.contains(voter.nodeId()))
                .toList();
        if (unanswered.size() != 1
                || !absentNodeIds.contains(unanswered.getFirst().nodeId())
                || !raft.isSettledVoter()) {
            raft.setAbsentVoterId(0);
            return true;
        }
        Member absent = unanswered.getFirst();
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
