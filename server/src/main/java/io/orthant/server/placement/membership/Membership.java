package io.orthant.server.placement.membership;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.Invitation;
import io.orthant.server.placement.cluster.PlacementMessages.JoinReply;
import io.orthant.server.placement.cluster.PlacementMessages.JoinRequest;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.DirectoryStore;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets this node a cluster ID: from its disk, from any member, or by founding. Only an explicit request founds, so a
 * node that has lost its disk can never start a second cluster.
 */
public final class Membership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);

    /** The period grows, so that a local cluster starts quickly and 1,000 waiting nodes do not saturate their seeds. */
    private static final long MIN_JOIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_JOIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The first member to answer suffices, so a long seed list is tried a few at a time. */
    private static final int SEEDS_PER_ATTEMPT = 3;

    /** Lets the old process stop, so that a node may return empty at a new address. */
    private static final long CONFLICT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** A request to found, while it waits for the seeds' answers. */
    private record SeedCheck(Set<String> silentSeeds, CompletableFuture<Void> result) {}

    private final Environment environment;
    private final Transport transport;
    private final LocalReplicas replicas;
    private final Directory directory;
    private final DirectoryStore store;
    private final List<String> seedAddresses;
    private final ClusterChoice clusterChoice;
    private final DuplicateGuard duplicateGuard;

    /** The joiners whose known address is being probed. They repeat their requests. */
    private final Set<String> probedNodeIds = new TreeSet<>();

    private boolean hasLoggedInvitation;
    private volatile long clusterId;
    private boolean isSavingIdentity;
    private boolean isSavingFirstRanges;
    private int nextSeedIndex;
    private long joinPeriodNanos = MIN_JOIN_PERIOD_NANOS;
    private @Nullable SeedCheck seedCheck;

    /** The latest deadline of the requests that share {@link #seedCheck}. */
    private long seedCheckDeadlineNanos;

    private @Nullable Long firstConflictNanos;

    public Membership(
            Environment environment,
            Transport transport,
            LocalReplicas replicas,
            Directory directory,
            DirectoryStore store,
            List<String> seedAddresses) {
        this.environment = environment;
        this.transport = transport;
        this.replicas = replicas;
        this.directory = directory;
        this.store = store;
        this.seedAddresses = seedAddresses.stream()
                .filter(address -> !address.equals(directory.getSelf().address()))
                .toList();
        clusterChoice = new ClusterChoice(environment.loop(), this.seedAddresses);
        duplicateGuard = new DuplicateGuard(environment, transport, directory);
    }

    public void start() {
        transport.register(JoinRequest.class, (sender, request) -> handleJoinRequest(request));
        transport.register(JoinReply.class, this::handleJoinReply);
        transport.register(Invitation.class, (sender, invitation) -> handleInvitation(invitation));
        clusterId = store.load();
        if (clusterId != 0) {
            transport.setClusterId(clusterId);
        }
        duplicateGuard.start(hasJoined(), store.getStoredAddresses());
        nextSeedIndex = environment.random().nextInt(Math.max(1, seedAddresses.size()));
        contactSeeds();
    }

    /** Runs {@code task} once no other process has answered as this node. */
    public void runAfterDuplicateCheck(Runnable task) {
        duplicateGuard.runAfterCheck(task);
    }

    /** Stops the process if the metadata shows that the cluster refuses it. */
    public void stopIfRefused() {
        NodeInfo self = directory.getSelf();
        String reason;
        if (directory.isRetired(self)) {
            DuplicateMarker.writeMarker(environment.disk(), self.nodeId());
            reason = " was removed from the cluster, and a node with another data directory has joined with that ID."
                    + " A new node needs an empty data directory and its own --node-id";
        } else if (directory.isTooOld(self)) {
            reason = " runs release " + self.release().version() + ", which supports feature version "
                    + self.release().featureVersion() + ", but the cluster uses " + directory.getFeatureVersion()
                    + ". Install the release of the other nodes";
        } else {
            return;
        }
        environment.fatalErrorHandler().accept(new IllegalStateException("node " + self.nodeId() + reason));
    }

    public boolean hasJoined() {
        return clusterId != 0;
    }

    /** Returns whether this node is founding, and a power loss could still undo its replicas. */
    public boolean isSavingFirstRanges() {
        return isSavingFirstRanges;
    }

    public long getClusterId() {
        return clusterId;
    }

    /** Completes once this node belongs to a cluster whose founding can be finished. Every seed must answer first, since a silent one may belong to a cluster. */
    public CompletableFuture<Void> foundCluster(Duration timeout) {
        if (directory.isFounded()) {
            return CompletableFuture.failedFuture(createConflict("node " + environment.nodeId()));
        }
        long deadlineNanos = environment.loop().getNanoTime() + timeout.toNanos();
        if (seedCheck == null || deadlineNanos - seedCheckDeadlineNanos > 0) {
            seedCheckDeadlineNanos = deadlineNanos;
        }
        if (seedCheck == null) {
            seedCheck = new SeedCheck(new TreeSet<>(seedAddresses), new CompletableFuture<>());
            SeedCheck check = seedCheck;
            advanceSeedCheck(check);
            return check.result;
        }
        return seedCheck.result;
    }

    /** Lets a member that has lost its disk find the cluster again, also if it has no seeds. */
    public void inviteNode(String nodeId) {
        transport.send(
                nodeId,
                Lane.INTERACTIVE,
                new Invitation(nodeId, directory.getSelf().address()));
    }

    /** Returns the next few seeds in turn. */
    public List<String> selectSeeds() {
        List<String> selected = new ArrayList<>();
        while (selected.size() < Math.min(SEEDS_PER_ATTEMPT, seedAddresses.size())) {
            nextSeedIndex = (nextSeedIndex + 1) % seedAddresses.size();
            selected.add(seedAddresses.get(nextSeedIndex));
        }
        return selected;
    }

    /** A node that joins in a cluster's first moments can receive the route before any member's address. */
    private boolean knowsSystemRange() {
        Route route = directory.getRoutes().findSystemRoute();
        return route != null
                && route.descriptor().configuration().members().stream()
                        .anyMatch(member -> directory.findMember(member.nodeId()) != null);
    }

    /** Ends once founding has finished, or this node has joined a finished cluster. */
    private void contactSeeds() {
        boolean isMember = hasJoined() && knowsSystemRange();
        if (isMember && directory.isFounded()) {
            return;
        }
        for (String address : selectSeeds()) {
            if (!isMember) {
                requestJoin(address);
            } else if (directory.getNodes().stream()
                    .noneMatch(node -> node.address().equals(address))) {
                // A seed may have no seeds of its own.
                transport.sendToAddress(
                        address, new Invitation(null, directory.getSelf().address()));
            }
        }
        joinPeriodNanos = Math.min(joinPeriodNanos * 11 / 10, MAX_JOIN_PERIOD_NANOS);
        environment.loop().schedule(joinPeriodNanos, this::contactSeeds);
    }

    private void requestJoin(String address) {
        // A new node would be given replicas during its warm-up.
        if (hasJoined() || replicas.isStarted()) {
            clusterChoice.recordRequest(address);
            transport.sendToAddress(address, new JoinRequest(directory.getSelf(), address));
        }
    }

    private void handleInvitation(Invitation invitation) {
        if (!(hasJoined() && knowsSystemRange())
                && (invitation.nodeId() == null || invitation.nodeId().equals(environment.nodeId()))) {
            requestJoin(invitation.seedAddress());
        }
    }

    /** Only the controller changes a node's state, and it may need the joiner to run at all, so the known address decides. */
    private void handleJoinRequest(JoinRequest request) {
        NodeInfo joiner = request.node();
        MemberRecord known = directory.findMember(joiner.nodeId());
        if (known == null || known.node().address().equals(joiner.address())) {
            answerJoinRequest(request, null);
        } else if (probedNodeIds.add(joiner.nodeId())) {
            transport.probeNode(joiner.nodeId(), known.node().address(), runningAddress -> {
                probedNodeIds.remove(joiner.nodeId());
                answerJoinRequest(request, joiner.address().equals(runningAddress) ? null : runningAddress);
            });
        }
    }

    private void answerJoinRequest(JoinRequest request, @Nullable String conflictingAddress) {
        boolean admits = hasJoined() && knowsSystemRange() && conflictingAddress == null;
        DirectoryDelta delta = admits ? directory.createFullDelta() : null;
        boolean isFounding = seedCheck != null || isSavingIdentity;
        transport.sendToAddress(
                request.node().address(),
                new JoinReply(request.seedAddress(), clusterId, isFounding, conflictingAddress, delta));
    }

    private void handleJoinReply(String senderNodeId, JoinReply reply) {
        if (!hasJoined() && !clusterChoice.acceptReply(reply)) {
            if (!hasLoggedInvitation) {
                hasLoggedInvitation = true;
                LOGGER.warn(
                        "Node {} at {} invites this node, which waits for its --seeds {} to name that cluster",
                        senderNodeId,
                        reply.seedAddress(),
                        seedAddresses);
            }
            return;
        }
        if (reply.conflictingAddress() != null) {
            handleConflict(reply.conflictingAddress());
        } else if (reply.directory() != null && !isSavingIdentity && (!hasJoined() || reply.clusterId() == clusterId)) {
            directory.mergeDelta(reply.directory());
            if (!hasJoined()) {
                adoptClusterId(
                        reply.clusterId(), () -> LOGGER.info("Joined the cluster through node {}", senderNodeId));
            }
        }
        SeedCheck check = seedCheck;
        if (check == null) {
            return;
        }
        if (reply.clusterId() != 0 && reply.clusterId() != clusterId && reply.directory() == null) {
            endSeedCheck(check, createConflict("seed " + reply.seedAddress()));
        } else if (!reply.isFounding() || senderNodeId.compareTo(environment.nodeId()) >= 0) {
            // Of two nodes that are asked to found at once, the one with the lower ID does; this one joins it.
            check.silentSeeds.remove(reply.seedAddress());
        }
    }

    private void handleConflict(String conflictingAddress) {
        long now = environment.loop().getNanoTime();
        if (hasJoined() || isSavingIdentity) {
            return;
        }
        if (firstConflictNanos == null) {
            firstConflictNanos = now;
            LOGGER.warn(
                    "Node ID {} is in use at {}; waiting for that node to stop",
                    environment.nodeId(),
                    conflictingAddress);
        } else if (now - firstConflictNanos > CONFLICT_TIMEOUT_NANOS) {
            duplicateGuard.stopAsDuplicate(conflictingAddress);
        }
    }

    private void advanceSeedCheck(SeedCheck check) {
        if (directory.isFounded()) {
            endSeedCheck(check, createConflict("a seed"));
        } else if (hasJoined() && directory.getRoutes().findSystemRoute() != null) {
            endSeedCheck(check, null);
        } else if (check.silentSeeds.isEmpty() && !isSavingIdentity && replicas.isStarted()) {
            Runnable createRanges = () -> createFirstRanges(check);
            if (!replicas.getReplicas().isEmpty()) {
                endSeedCheck(check, createConflict("the data directory of node " + environment.nodeId()));
            } else if (hasJoined()) {
                // An earlier attempt ended between saving the cluster ID and creating the ranges.
                createRanges.run();
            } else {
                adoptClusterId(environment.random().nextLong(1, Long.MAX_VALUE), createRanges);
            }
        } else if (!replicas.isStarted() && isSeedCheckOverdue()) {
            endSeedCheck(
                    check,
                    new OrthantException(
                            ErrorCode.TIMEOUT, "no cluster was founded, because this node is still warming up"));
        } else if (!check.silentSeeds.isEmpty() && isSeedCheckOverdue()) {
            endSeedCheck(
                    check,
                    new OrthantException(
                            ErrorCode.TIMEOUT,
                            "no cluster was founded, because the seeds " + check.silentSeeds
                                    + " do not answer and may belong to one; start them, or remove them from --seeds"));
        } else {
            check.silentSeeds.forEach(this::requestJoin);
            environment.loop().schedule(MIN_JOIN_PERIOD_NANOS, () -> {
                if (!check.result.isDone()) {
                    advanceSeedCheck(check);
                }
            });
        }
    }

    private void createFirstRanges(SeedCheck check) {
        isSavingFirstRanges = true;
        replicas.foundCluster(() -> {
            isSavingFirstRanges = false;
            endSeedCheck(check, null);
        });
    }

    private boolean isSeedCheckOverdue() {
        return environment.loop().getNanoTime() - seedCheckDeadlineNanos >= 0;
    }

    private void endSeedCheck(SeedCheck check, @Nullable OrthantException failure) {
        seedCheck = null;
        if (failure == null) {
            check.result.complete(null);
        } else {
            check.result.completeExceptionally(failure);
        }
    }

    private void adoptClusterId(long newClusterId, Runnable onDurable) {
        isSavingIdentity = true;
        store.saveIdentity(newClusterId, () -> {
            isSavingIdentity = false;
            clusterId = newClusterId;
            transport.setClusterId(newClusterId);
            onDurable.run();
        });
    }

    private static OrthantException createConflict(String owner) {
        return new OrthantException(
                ErrorCode.CONFLICT, owner + " already belongs to a cluster; init is needed only once");
    }
}
