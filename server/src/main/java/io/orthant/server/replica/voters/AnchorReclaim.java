package io.orthant.server.replica.voters;

import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.raft.Member;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorReturn;
import io.orthant.server.replica.range.ReplicaTicks;
import io.orthant.server.replica.store.DiskIdentity;
import io.orthant.server.runtime.AnchorStore.Position;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.transport.Transport.Lane;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the anchor that an earlier process has {@linkplain AnchorHandover handed over}, and resumes its incarnation. The start does not
 * wait for the holder: until that answers, the replicas run as after a reboot.
 */
final class AnchorReclaim {
    private static final Logger LOGGER = LoggerFactory.getLogger(AnchorReclaim.class);

    private static final long REQUEST_PERIOD_NANOS = 2 * ReplicaTicks.TICK_NANOS;

    private final ReplicaRegistry host;
    private final Environment environment;

    /** Null unless this process waits for the holder. */
    private @Nullable AnchorTicket ticket;

    private boolean isReadingTicket;

    AnchorReclaim(ReplicaRegistry host) {
        this.host = host;
        environment = host.getEnvironment();
        host.registerHandler(AnchorReturn.class, this::handleReturn);
    }

    void start() {
        isReadingTicket = true;
        environment.workers().execute(Priority.BACKGROUND, () -> {
            AnchorTicket stored = readTicket();
            environment.loop().execute(() -> {
                isReadingTicket = false;
                ticket = stored;
                requestAnchor();
            });
        });
    }

    /** Returns whether {@code nodeId} may be about to return the anchor. */
    boolean isWaitingFor(String nodeId) {
        return isReadingTicket || (ticket != null && ticket.holderNodeId().equals(nodeId));
    }

    void cancel() {
        ticket = null;
    }

    private @Nullable AnchorTicket readTicket() {
        try {
            return AnchorTicket.readFrom(environment.disk());
        } catch (IOException e) {
            LOGGER.warn("Cannot read which node keeps this node's anchor: {}", e.toString());
            return null;
        }
    }

    private void requestAnchor() {
        if (ticket == null || !hasVoteUnder(ticket.incarnationId())) {
            ticket = null;
            return;
        }
        long runId = host.getStore().getDiskIdentity().getRunId();
        host.getTransport().send(ticket.holderNodeId(), Lane.INTERACTIVE, new AnchorRequest(ticket.depositId(), runId));
        environment.loop().schedule(REQUEST_PERIOD_NANOS, this::requestAnchor);
    }

    private void handleReturn(String senderNodeId, AnchorReturn reply) {
        DiskIdentity identity = host.getStore().getDiskIdentity();
        if (ticket == null || reply.runId() != identity.getRunId() || host.isFrozen()) {
            return;
        }
        long incarnationId = ticket.incarnationId();
        ticket = null;
        Position position = reply.position();
        if (position == null || identity.lacksBatch(position.runId(), position.sequence())) {
            LOGGER.info("Node {} has no anchor of this disk; the replicas vote once readmitted", senderNodeId);
        } else if (host.getReplicas().stream().anyMatch(this::needsCurrentIncarnation)) {
            LOGGER.info(
                    "Discarding the anchor from node {}: a range with a silent voter has admitted this process",
                    senderNodeId);
        } else if (hasVoteUnder(incarnationId)) {
            LOGGER.info("Node {} has returned the anchor, so the replicas keep their votes", senderNodeId);
            host.replaceIncarnation(incarnationId, () -> {});
        }
    }

    /** Returns whether the range of {@code replica} names this incarnation, and has a silent voter that would block the admission of another. */
    private boolean needsCurrentIncarnation(Replica replica) {
        RaftNode raft = replica.getRaft();
        Configuration configuration = raft.getLog().getLatestConfiguration();
        Member member = configuration.findMember(raft.getReplicaId());
        return member != null
                && member.isHeldBy(raft.getIdentity())
                && configuration.getVoters().stream()
                        .anyMatch(voter ->
                                !voter.equals(member) && host.getChannel().isSilent(voter.nodeId()));
    }

    /** Returns whether some replica would be a named voter under {@code incarnationId}, and is none now. */
    private boolean hasVoteUnder(long incarnationId) {
        for (Replica replica : host.getReplicas()) {
            RaftNode raft = replica.getRaft();
            Member member = raft.getLog().getLatestConfiguration().findMember(raft.getReplicaId());
            Identity resumed = raft.getIdentity().withIncarnationId(incarnationId);
            if (member != null && member.isHeldBy(resumed) && !resumed.equals(raft.getIdentity())) {
                return true;
            }
        }
        return false;
    }
}
