package io.orthant.server.replica.voters;

import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorDeposit;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorGrant;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorOffer;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorReceipt;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorReturn;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.runtime.AnchorStore.Position;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.transport.Transport.Lane;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the anchors that stopped peers have {@linkplain AnchorHandover handed over}. It stores each at most once, and returns it to at most
 * one process, however its messages are duplicated or delayed.
 */
final class AnchorHolder {
    private static final Logger LOGGER = LoggerFactory.getLogger(AnchorHolder.class);

    /** Far above the duration of an orderly stop. */
    private static final long GRANT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private enum GrantState {
        OPEN,
        STORING,
        STORED
    }

    /** The nonce exists only in this process, so neither a later one nor a clone accepts the deposit again. */
    private static final class Grant {
        final long nonce;
        GrantState state = GrantState.OPEN;

        Grant(long nonce) {
            this.nonce = nonce;
        }
    }

    /** @param runId of the only process that gets {@code position} */
    private record Withdrawal(long runId, CompletableFuture<@Nullable Position> position) {}

    private final ReplicaRegistry host;
    private final Environment environment;
    private final AnchorStore anchors;
    private final Map<Long, Grant> grantsByDepositId = new HashMap<>();
    private final Map<Long, Withdrawal> withdrawalsByDepositId = new HashMap<>();
    private boolean isStopping;

    AnchorHolder(ReplicaRegistry host) {
        this.host = host;
        environment = host.getEnvironment();
        anchors = environment.anchors();
        host.registerHandler(AnchorOffer.class, this::handleOffer);
        host.registerHandler(AnchorDeposit.class, this::handleDeposit);
        host.registerHandler(AnchorRequest.class, this::handleRequest);
    }

    void refuseOffers() {
        isStopping = true;
    }

    /** Returns whether an exit of this process could lose an anchor that is on its way. */
    boolean isAwaitingDeposit() {
        return grantsByDepositId.values().stream().anyMatch(grant -> grant.state != GrantState.STORED);
    }

    private void handleOffer(String senderNodeId, AnchorOffer offer) {
        long depositId = offer.depositId();
        if (!isStopping && anchors.isEnabled() && !grantsByDepositId.containsKey(depositId)) {
            grantsByDepositId.put(
                    depositId, new Grant(host.getStore().getDiskIdentity().drawId()));
            environment.loop().schedule(GRANT_NANOS, () -> grantsByDepositId.remove(depositId));
        }
        Grant grant = grantsByDepositId.get(depositId);
        sendReply(senderNodeId, new AnchorGrant(depositId, grant == null ? null : grant.nonce));
    }

    private void handleDeposit(String senderNodeId, AnchorDeposit deposit) {
        Grant grant = grantsByDepositId.get(deposit.depositId());
        if (grant == null || grant.nonce != deposit.nonce()) {
            return;
        }
        if (grant.state == GrantState.STORED) {
            sendReply(senderNodeId, new AnchorReceipt(deposit.depositId()));
        } else if (grant.state == GrantState.OPEN) {
            grant.state = GrantState.STORING;
            environment.workers().execute(Priority.BACKGROUND, () -> {
                try {
                    anchors.depositPosition(deposit.depositId(), deposit.position());
                    LOGGER.info("Keeping the anchor of node {} until it starts again", senderNodeId);
                } catch (IOException e) {
                    LOGGER.warn("Cannot keep the anchor of node {}: {}", senderNodeId, e.toString());
                }
                environment.loop().execute(() -> {
                    grant.state = GrantState.STORED;
                    handleDeposit(senderNodeId, deposit);
                });
            });
        }
    }

    private void handleRequest(String senderNodeId, AnchorRequest request) {
        Withdrawal withdrawal = withdrawalsByDepositId.computeIfAbsent(
                request.depositId(), depositId -> new Withdrawal(request.runId(), withdrawPosition(depositId)));
        var _ = withdrawal.position.thenAccept(position -> sendReply(
                senderNodeId,
                new AnchorReturn(request.runId(), withdrawal.runId == request.runId() ? position : null)));
    }

    /** The result completes on the loop. */
    private CompletableFuture<@Nullable Position> withdrawPosition(long depositId) {
        CompletableFuture<@Nullable Position> result = new CompletableFuture<>();
        environment.workers().execute(Priority.BACKGROUND, () -> {
            Position position = anchors.withdrawPosition(depositId);
            environment.loop().execute(() -> result.complete(position));
        });
        return result;
    }

    private void sendReply(String nodeId, Record reply) {
        host.getTransport().send(nodeId, Lane.INTERACTIVE, reply);
    }
}
