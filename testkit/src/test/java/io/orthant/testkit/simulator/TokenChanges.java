package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.security.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Creates and revokes API tokens of a few names concurrently through any node, and checks which nodes accept them. */
final class TokenChanges {
    private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A token whose creation was acknowledged. */
    private static final class Token {
        final String name;
        final String secret;

        /** The nodes that have lost state or had a second machine since the creation, and so may lack the revocation. */
        final Set<String> rolledBackNodeIds = new TreeSet<>();

        boolean mayBeRevoked;

        /** The nodes that every acknowledged revocation listed; null before the first. */
        @Nullable
        Set<String> pendingNodeIds;

        Token(String name, String secret, boolean mayBeRevoked) {
            this.name = name;
            this.secret = secret;
            this.mayBeRevoked = mayBeRevoked;
        }

        void recordRevocation(Collection<String> reportedNodeIds) {
            pendingNodeIds = pendingNodeIds == null ? new TreeSet<>(reportedNodeIds) : pendingNodeIds;
            pendingNodeIds.retainAll(reportedNodeIds);
        }

        boolean mayBeAcceptedBy(SimulatedNode node) {
            return pendingNodeIds == null
                    || pendingNodeIds.contains(node.getNodeId())
                    || rolledBackNodeIds.contains(node.getNodeId());
        }
    }

    private final SimulatedCluster cluster;
    private final RunStatistics statistics;
    private final RandomGenerator random;
    private final List<String> names;
    private final List<Token> tokens = new ArrayList<>();
    private final List<SimulatedNode> joiningNodes = new ArrayList<>();

    /** The name of each revocation that was sent, and of each that may still take effect. */
    private final List<String> sentRevocations = new ArrayList<>();

    private final List<String> openRevocations = new ArrayList<>();
    private int creationCount;
    private boolean isStopped;
    private boolean checksReplies = true;

    /** No token's name may start with {@code namePrefix} yet. */
    TokenChanges(SimulatedCluster cluster, RunStatistics statistics, String namePrefix) {
        names = List.of(namePrefix + "first", namePrefix + "second");
        this.cluster = cluster;
        this.statistics = statistics;
        random = cluster.getSimulation().getRandom().split();
    }

    void start() {
        // Short gaps are the most likely, so that changes of one name overlap.
        cluster.getSimulation().schedule(random.nextLong(MAX_GAP_NANOS >> random.nextInt(8)), () -> {
            if (!isStopped) {
                sendRandomRequest();
                start();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Stops, and ignores all later replies, because a recovery is about to lose acknowledged changes. */
    void stopChecks() {
        stop();
        checksReplies = false;
    }

    /** No revocation can list {@code node} before it is a member, so it must refuse revoked tokens only once it is ready. */
    void recordJoin(SimulatedNode node) {
        joiningNodes.add(node);
    }

    void recordStateLoss(SimulatedNode node) {
        tokens.forEach(token -> token.rolledBackNodeIds.add(node.getNodeId()));
    }

    /** Returns null once all nodes accept every valid token and refuse every revoked one. */
    @Nullable
    String findStaleNode() {
        for (Token token : tokens) {
            for (SimulatedNode node : cluster.getNodes()) {
                if (isAccepted(node.findCore(), token) ? token.pendingNodeIds != null : !token.mayBeRevoked) {
                    return "node " + node + " lacks the last acknowledged change of " + token.secret;
                }
            }
        }
        return null;
    }

    private void sendRandomRequest() {
        checkRevokedTokens();
        String name = names.get(random.nextInt(names.size()));
        SimulatedNode node = cluster.drawNode(random);
        Duration timeout = Duration.ofMillis(random.nextInt(4) == 0 ? 200 : 5000);
        switch (random.nextInt(3)) {
            case 0 -> createToken(node, name, timeout);
            case 1 -> revokeToken(node, name, timeout);
            default -> countWithRevokedTokens(node, timeout);
        }
    }

    private void createToken(SimulatedNode node, String name, Duration timeout) {
        String secret = name + "-token-" + ++creationCount;
        boolean hasOpenRevocation = openRevocations.contains(name);
        int sentRevocationCount = sentRevocations.size();
        this.<Void>sendRequest(
                node,
                "create " + secret,
                timeout,
                core -> core.getTokens().addToken(name, secret, List.of(Role.EXPORT), null, timeout),
                (_, error) -> {
                    if (error != null) {
                        checkErrorCode(error, error.getCode() == ErrorCode.CONFLICT);
                        return;
                    }
                    statistics.incrementCounter("created tokens");
                    tokens.add(new Token(
                            name,
                            secret,
                            hasOpenRevocation || sentRevocations.lastIndexOf(name) >= sentRevocationCount));
                    cluster.getExtraNodes().forEach(this::recordStateLoss);
                    if (listTokens(name).stream()
                                    .filter(token -> !token.mayBeRevoked)
                                    .count()
                            > 1) {
                        throw new Violation(Violation.Check.TOKEN, secret + " has the name of a valid token");
                    }
                });
    }

    private void revokeToken(SimulatedNode node, String name, Duration timeout) {
        List<Token> earlierTokens = listTokens(name);
        earlierTokens.forEach(token -> token.mayBeRevoked = true);
        sentRevocations.add(name);
        openRevocations.add(name);
        this.<List<String>>sendRequest(
                node,
                "revoke " + name,
                timeout,
                core -> core.getTokens().revokeToken(name, timeout),
                (nodeIds, error) -> {
                    if (error == null || error.getCode() == ErrorCode.NOT_FOUND) {
                        openRevocations.remove(name);
                    }
                    if (error != null) {
                        checkErrorCode(error, error.getCode() == ErrorCode.NOT_FOUND && earlierTokens.isEmpty());
                        return;
                    }
                    statistics.incrementCounter(nodeIds.isEmpty() ? "complete revocations" : "incomplete revocations");
                    earlierTokens.forEach(token -> token.recordRevocation(nodeIds));
                    checkRevokedTokens();
                });
    }

    /** A count needs a second replica, so it must inform a node that is the only one to have missed a revocation. */
    private void countWithRevokedTokens(SimulatedNode node, Duration timeout) {
        List<Token> revokedTokens = tokens.stream()
                .filter(token ->
                        cluster.getNodes().stream().allMatch(other -> token.mayBeAcceptedBy(other) == (other == node)))
                .toList();
        if (revokedTokens.isEmpty() || cluster.getNodes().size() == 1) {
            return;
        }
        this.<Boolean>sendRequest(
                node,
                "count with revoked tokens",
                timeout,
                core -> core.getQueries()
                        .count("ALL", new ReadOptions(IdInterval.ALL, true, timeout.toMillis()))
                        .thenApply(_ -> revokedTokens.stream().anyMatch(token -> isAccepted(core, token))),
                (isAccepted, error) -> {
                    if (error == null && isAccepted) {
                        throw new Violation(Violation.Check.TOKEN, "node " + node + " served a revoked token");
                    }
                });
    }

    private <T> void sendRequest(
            SimulatedNode node,
            String description,
            Duration timeout,
            Function<NodeCore, CompletableFuture<? extends T>> request,
            SimulatedNode.Callback<T> callback) {
        node.<T>sendRequest(description, timeout, request, (result, error) -> {
            if (checksReplies) {
                callback.handleReply(result, error);
            }
        });
    }

    private void checkRevokedTokens() {
        joiningNodes.removeIf(
                node -> node.isRunning() && node.findCore().getView().isReady());
        for (Token token : tokens) {
            for (SimulatedNode node : cluster.getNodes()) {
                if (!token.mayBeAcceptedBy(node)
                        && !joiningNodes.contains(node)
                        && isAccepted(node.findCore(), token)) {
                    throw new Violation(
                            Violation.Check.TOKEN,
                            "node " + node + " accepts " + token.secret + ", though it was not listed as pending");
                }
            }
        }
    }

    private List<Token> listTokens(String name) {
        return tokens.stream().filter(token -> token.name.equals(name)).toList();
    }

    private static boolean isAccepted(@Nullable NodeCore core, Token token) {
        return core != null && core.getTokens().findPrincipal(token.secret) != null;
    }

    private static void checkErrorCode(OrthantException error, boolean isExpected) {
        if (!isExpected && !error.getCode().isRetryable()) {
            throw new Violation(Violation.Check.ERROR_CODE, "a token change failed: " + error.getMessage());
        }
    }
}
