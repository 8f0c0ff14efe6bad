package io.orthant.server.replica.voters;

import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorDeposit;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorGrant;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorOffer;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorReceipt;
import io.orthant.server.replica.store.DiskIdentity;
import io.orthant.server.runtime.AnchorStore.Position;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.transport.Transport.Lane;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the anchor of a stopping node to an {@link AnchorHolder}, from which the {@link AnchorReclaim} of a later process gets it even
 * after a reboot (journal/anchor-handover.md). The node first stops acting under that incarnation and deletes its own anchor, so at most
 * one process ever holds those votes.
 */
final class AnchorHandover {
    private static final Logger LOGGER = LoggerFactory.getLogger(AnchorHandover.class);

    private final ReplicaRegistry host;
    private final Environment environment;
    private final Map<String, Long> noncesByNodeId = new HashMap<>();
    private final Set<String> refusingNodeIds = new HashSet<>();

    /** 0 before the first offer. */
    private long depositId;

    /** Set once the choice of the holder is final. */
    private @Nullable String holderNodeId;

    private @Nullable AnchorDeposit deposit;
    private boolean hasEnded;

    AnchorHandover(ReplicaRegistry host) {
        this.host = host;
        environment = host.getEnvironment();
        host.registerHandler(AnchorGrant.class, this::handleGrant);
        host.registerHandler(AnchorReceipt.class, (_, receipt) -> hasEnded |= receipt.depositId() == depositId);
    }

    boolean hasRefused(String nodeId) {
        return refusingNodeIds.contains(nodeId);
    }

    /** Asks {@code nodeId} to hold the anchor, or begins the handover if it has agreed. The caller repeats the call until {@link #hasBegun}. */
    void offerAnchor(String nodeId) {
        Long nonce = noncesByNodeId.get(nodeId);
        if (nonce != null) {
            beginHandover(nodeId, nonce);
            return;
        }
        if (depositId == 0) {
            depositId = host.getStore().getDiskIdentity().drawId();
        }
        host.getTransport().send(nodeId, Lane.INTERACTIVE, new AnchorOffer(depositId));
    }

    boolean hasBegun() {
        return holderNodeId != null;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Does nothing while this node still has its anchor. */
    void sendDeposit() {
        if (holderNodeId != null && deposit != null && !hasEnded) {
            host.getTransport().send(holderNodeId, Lane.INTERACTIVE, deposit);
        }
    }

    private void handleGrant(String senderNodeId, AnchorGrant grant) {
        if (grant.depositId() != depositId) {
            return;
        }
        if (grant.nonce() == null) {
            refusingNodeIds.add(senderNodeId);
        } else {
            noncesByNodeId.put(senderNodeId, grant.nonce());
        }
    }

    private void beginHandover(String nodeId, long nonce) {
        LOGGER.info("A voter is absent, so node {} keeps this node's anchor until its next start", nodeId);
        holderNodeId = nodeId;
        AnchorTicket ticket =
                new AnchorTicket(depositId, host.getStore().getIdentity().incarnationId(), nodeId);
        environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                ticket.writeTo(environment.disk());
                environment.loop().execute(() -> releaseIncarnation(nonce));
            } catch (IOException e) {
                LOGGER.warn("Cannot record the holder of the anchor, so this node keeps it: {}", e.toString());
                environment.loop().execute(() -> hasEnded = true);
            }
        });
    }

    private void releaseIncarnation(long nonce) {
        DiskIdentity identity = host.getStore().getDiskIdentity();
        // Otherwise the ranges without an absent voter would admit the temporary incarnation.
        host.getChannel().discardEnvelopes();
        host.replaceIncarnation(identity.drawId(), () -> {
            Position position = identity.getAnchorPosition();
            deposit = new AnchorDeposit(depositId, nonce, position);
            sendDeposit();
        });
    }
}
