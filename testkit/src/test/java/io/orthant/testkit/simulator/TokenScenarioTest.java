package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.SimulatedCluster.BOOTSTRAP_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.AdminCommand.CompareAndSetMetadata;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.placement.cluster.PlacementMessages;
import io.orthant.server.placement.cluster.PlacementMessages.AdminRequest;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.security.Role;
import io.orthant.server.security.TokenRegistry;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revocations that race with other changes, or that some of five nodes miss. */
class TokenScenarioTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String NAME = "analyst";
    private static final String TOKEN = "secret";

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(5, 16 << 20));
    private final Simulation simulation = cluster.getSimulation();
    private SimulatedNode controller;

    /** The two nodes without a replica of the system range. */
    private List<SimulatedNode> minority;

    private SimulatedNode target;

    @BeforeEach
    void foundCluster() {
        cluster.initialize();
        controller = cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID);
        minority = cluster.getNodes().stream()
                .filter(node -> node.findReplica(RangeDescriptor.SYSTEM_RANGE_ID) == null)
                .toList();
        target = minority.getFirst();
        simulation.awaitResult(addToken(controller, NAME, TOKEN));
    }

    @Test
    void revocationOfAnUnknownNameFencesItsDelayedCreation() {
        Long fencingToken = callNode(controller, core -> core.getAdmin().issueFencingToken(TIMEOUT));
        assertThat(awaitErrorCode(controller.findCore().getTokens().revokeToken("late", TIMEOUT)))
                .isEqualTo(ErrorCode.NOT_FOUND);

        CompletableFuture<Void> creation = target.findCore()
                .getTokens()
                .addToken(
                        "late",
                        "late-secret",
                        List.of(Role.EXPORT),
                        new TagScope(null, true),
                        new CommandOptions(TIMEOUT, fencingToken, () -> false));

        assertThat(awaitErrorCode(creation)).isEqualTo(ErrorCode.STALE_FENCING_TOKEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffNodeDoesNotCallANewerTokenInvalid(boolean isControllerCutOff) {
        SimulatedNode cutOffNode = isControllerCutOff ? controller : target;
        TokenRegistry tokens = cutOffNode.findCore().getTokens();
        revokeToken(NAME);
        assertThat(tokens.isKnownInvalid("wrong")).isTrue();
        simulation.getNetwork().isolateNode(cutOffNode.getNodeId());

        simulation.awaitResult(addToken(minority.getLast(), "newer", "newer-secret"));

        assertThat(tokens.findPrincipal("newer-secret")).isNull();
        assertThat(tokens.isKnownInvalid("newer-secret")).isFalse();
        assertThat(tokens.isKnownInvalid(TOKEN)).isTrue();
        assertThat(minority.getLast().findCore().getTokens().isKnownInvalid("wrong"))
                .isTrue();
        simulation.getNetwork().healLinks();
        simulation.waitUntil(() -> tokens.isKnownInvalid("wrong"), TIMEOUT);
        assertThat(tokens.findPrincipal("newer-secret")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 1000, 2500, 3900})
    void creationWithAShortTimeoutCreatesNothingWhileANodeIsCutOff(long timeoutMillis) {
        Duration timeout = Duration.ofMillis(timeoutMillis);
        simulation.awaitResult(addToken(controller, "early", "early-secret", timeout));
        simulation.getNetwork().isolateNode(target.getNodeId());

        checkTimesOut(addToken(controller, "newer", "newer-secret", timeout), timeout, "created no token");

        simulation.awaitResult(addToken(controller, "newer", "newest-secret", Duration.ofSeconds(4)));
        checkIsNeverKnownInvalid(target.findCore().getTokens(), "newest-secret");
    }

    @Test
    void creationWithAShortTimeoutFailsIfANodeIsCutOffMeanwhile() {
        Duration timeout = Duration.ofSeconds(1);
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof AdminRequest request && request.command() instanceof CompareAndSetMetadata) {
                simulation.getNetwork().isolateNode(target.getNodeId());
            }
        });

        checkTimesOut(addToken(minority.getLast(), "newer", "newer-secret", timeout), timeout, "revoke \"newer\"");

        assertThat(target.findCore().getTokens().isKnownInvalid("newer-secret")).isTrue();
        revokeToken("newer");
        simulation.awaitResult(addToken(controller, "newer", "newest-secret"));
    }

    private void checkTimesOut(CompletableFuture<Void> creation, Duration timeout, String expectedDetail) {
        simulation.runFor(timeout.plusMillis(10));
        assertThat(creation).isCompletedExceptionally();
        OrthantException error = OrthantException.from(creation.exceptionNow());
        assertThat(error.getCode()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(error.getDetail()).contains(target.getNodeId(), expectedDetail);
    }

    @Test
    void delayedReplyOfTheControllerDoesNotMakeANewerTokenInvalid() {
        TokenRegistry tokens = target.findCore().getTokens();
        long delayNanos = Duration.ofSeconds(6).toNanos();
        simulation.getNetwork().setInterceptor((_, receiver, message) -> {
            boolean isToTarget = receiver.equals(target.getNodeId());
            return isToTarget && message instanceof ReportReply ? delayNanos : 0;
        });
        simulation.runFor(Duration.ofSeconds(1));
        simulation
                .getNetwork()
                .setInterceptor((_, receiver, _) -> receiver.equals(target.getNodeId()) ? Interceptor.DROP : 0);
        simulation.awaitResult(addToken(controller, "newer", "newer-secret"));

        checkIsNeverKnownInvalid(tokens, "newer-secret");
    }

    @Test
    void resumedControllerDoesNotConfirmItsOwnMetadata() {
        TokenRegistry tokens = controller.findCore().getTokens();
        controller.pause();
        simulation.getNetwork().isolateNode(controller.getNodeId());
        simulation.awaitResult(addToken(target, "newer", "newer-secret"));
        controller.resume();

        checkIsNeverKnownInvalid(tokens, "newer-secret");
    }

    @Test
    void removedNodeDoesNotCallANewerTokenInvalid() {
        callNode(controller, core -> core.getAdmin().drainNode(target.getNodeId(), TIMEOUT));
        callNode(controller, core -> core.getAdmin().removeNode(target.getNodeId(), TIMEOUT));
        simulation.runFor(Duration.ofSeconds(1));

        for (int index = 0; index < 5; index++) {
            simulation.awaitResult(addToken(controller, "newer-" + index, "secret-" + index));
            assertThat(target.findCore().getTokens().isKnownInvalid("secret-" + index))
                    .isFalse();
        }
    }

    private void checkIsNeverKnownInvalid(TokenRegistry tokens, String token) {
        for (int elapsedMillis = 0; elapsedMillis < 5000; elapsedMillis += 10) {
            assertThat(tokens.isKnownInvalid(token))
                    .as("after %d ms", elapsedMillis)
                    .isFalse();
            simulation.runFor(Duration.ofMillis(10));
        }
        assertThat(tokens.findPrincipal(token)).isNull();
    }

    /** The next controller refuses the creation's fencing token, so the node prepares the command again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creationWhoseReplyIsLostDoesNotUndoARevocation(boolean isNameReused) {
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof AdminRequest request
                    && request.command() instanceof CompareAndSetMetadata command
                    && command.key().equals("token/late")) {
                cluster.getNodes()
                        .forEach(node -> simulation.getNetwork().cutLink(node.getNodeId(), target.getNodeId()));
            }
        });
        CompletableFuture<Void> creation = addToken(target, "late", "late-secret");
        simulation.waitUntil(() -> controller.findCore().getTokens().findPrincipal("late-secret") != null, TIMEOUT);
        simulation.getNetwork().setObserver(null);
        revokeToken("late");
        if (isNameReused) {
            simulation.awaitResult(addToken(controller, "late", "later-secret"));
            revokeToken("late");
        }
        controller.restart();
        simulation.runFor(Duration.ofSeconds(5));
        simulation.getNetwork().healLinks();

        simulation.waitUntil(creation::isDone, TIMEOUT);

        assertThat(target.findCore().getTokens().listPrincipals())
                .noneMatch(principal -> principal.name().equals("late"));
        if (isNameReused) {
            assertThat(awaitErrorCode(creation)).isEqualTo(ErrorCode.CONFLICT);
        } else {
            assertThat(creation).isCompleted();
        }
    }

    @Test
    void oneOfConcurrentCreationsWins() {
        List<CompletableFuture<Void>> creations = cluster.getNodes().stream()
                .map(node -> addToken(node, "shared", node.getNodeId()))
                .toList();
        simulation.runFor(TIMEOUT);
        assertThat(creations)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(4)
                .allMatch(creation -> awaitErrorCode(creation) == ErrorCode.CONFLICT);
    }

    @Test
    void cutOffMajorityOfARangeIsPendingAndRefusesOnceItHearsAnything() {
        List<String> minorityIds = cutOffMinorityWithARange();
        assertThat(revokeToken(NAME)).isEqualTo(minorityIds);
        simulation.runFor(Duration.ofSeconds(40));
        assertThat(revokeToken(NAME)).isEqualTo(minorityIds);
        assertThat(isAccepted(target, BOOTSTRAP_TOKEN)).isTrue();
        callNode(target, core -> core.getQueries().count("ALL", new ReadOptions(IdInterval.ALL, true, 5000)));

        // Only one of the two reconnects, and no metadata arrives.
        String isolatedId = minority.getLast().getNodeId();
        simulation
                .getNetwork()
                .setInterceptor((sender, receiver, message) -> PlacementMessages.TYPES.contains(message.getClass())
                                || (receiver.equals(isolatedId) && !minorityIds.contains(sender))
                        ? Interceptor.DROP
                        : 0);
        callNode(controller, core -> core.getQueries().count("ALL", new ReadOptions(IdInterval.ALL, true, 5000)));
        callNode(
                minority.getLast(),
                core -> core.getQueries().count("ALL", new ReadOptions(IdInterval.ALL, true, 5000)));
        assertThat(minority).noneMatch(node -> isAccepted(node, TOKEN));

        simulation.getNetwork().setInterceptor(null);
        assertThat(revokeToken(NAME)).isEmpty();
    }

    @Test
    void nodeThatWasDownRefusesItsFirstRequestWithoutAController() {
        target.getMachine().killProcess();
        assertThat(revokeToken(NAME)).containsExactly(target.getNodeId());
        cluster.getNodes().stream().filter(node -> !minority.contains(node)).forEach(SimulatedNode::pause);
        target.start();
        assertThat(isAccepted(target, TOKEN)).isFalse();
        assertThat(isAccepted(target, BOOTSTRAP_TOKEN)).isTrue();
    }

    @Test
    void nodeThatWasDownRefusesItsFirstRequestAfterASlowDuplicateCheck() {
        target.getMachine().killProcess();
        assertThat(revokeToken(NAME)).containsExactly(target.getNodeId());
        target.getMachine().setProbeNanos(Duration.ofSeconds(1).toNanos());
        // No message reaches the node within the 250 ms after which it asks its peers.
        simulation
                .getNetwork()
                .setInterceptor((_, receiver, _) -> receiver.equals(target.getNodeId()) ? 400_000_000 : 0);
        target.start();
        assertThat(isAccepted(target, TOKEN)).isFalse();
        assertThat(isAccepted(target, BOOTSTRAP_TOKEN)).isTrue();
    }

    @Test
    void revocationIsStillGossipedAfterItsNameIsReusedAndAllNodesRestart() {
        simulation.getNetwork().isolateNode(target.getNodeId());
        revokeToken(NAME);
        for (String token : List.of("second-secret", "third-secret")) {
            simulation.awaitResult(addToken(controller, NAME, token));
            revokeToken(NAME);
        }
        cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        simulation.getNetwork().healLinks();
        simulation
                .getNetwork()
                .setInterceptor((_, receiver, message) ->
                        receiver.equals(target.getNodeId()) && PlacementMessages.TYPES.contains(message.getClass())
                                ? Interceptor.DROP
                                : 0);
        cluster.getNodes().forEach(SimulatedNode::start);
        simulation.runFor(TIMEOUT);
        callNode(target, core -> core.getQueries().count("ALL", new ReadOptions(IdInterval.ALL, true, 5000)));
        assertThat(isAccepted(target, TOKEN)).isFalse();
    }

    @Test
    void pausedControllerRefusesItsFirstRequest() {
        controller.pause();
        List<String> pendingNodeIds = callNode(target, core -> core.getTokens().revokeToken(NAME, TIMEOUT));
        assertThat(pendingNodeIds).containsExactly(controller.getNodeId());
        assertThat(controller.findCore().getTokens().awaitFreshness()).isNotDone();
        controller.resume();
        assertThat(isAccepted(controller, TOKEN)).isFalse();
    }

    @Test
    void nodeWithAFullDiskIsPending() {
        target.getMachine().getDisk().setFreeBytes(0);
        assertThat(revokeToken(NAME)).containsExactly(target.getNodeId());
    }

    @Test
    void nodeWithAnEmptyDiskRefusesARevokedBootstrapToken() {
        assertThat(revokeToken("bootstrap")).isEmpty();
        target.getMachine().killProcess();
        target.getMachine().getDisk().deleteAllFiles();
        checkRefusesBootstrapTokenAfterRestart(target);
    }

    @Test
    void nodeWithoutItsDirectoryFileRefusesARevokedBootstrapToken() {
        assertThat(revokeToken("bootstrap")).isEmpty();
        target.getMachine().killProcess();
        target.getMachine().getDisk().deleteFile("cluster-directory");
        checkRefusesBootstrapTokenAfterRestart(target);
    }

    @Test
    void readsTheEntriesOfDiskFormat1() {
        putMetadata("token/old", """
                {"sha256":"%s","principal":{"name":"old","roles":["export"],"created_at":"2027-01-01T00:00:00Z"}}""".formatted(TokenRegistry.hashToken("old-secret")));
        putMetadata("revoked-bootstrap-token/" + TokenRegistry.hashToken("replaced-token"), "true");
        assertThat(isAccepted(controller, "old-secret")).isTrue();
        assertThat(isAccepted(controller, BOOTSTRAP_TOKEN)).isTrue();
        putMetadata("revoked-bootstrap-token/" + TokenRegistry.hashToken(BOOTSTRAP_TOKEN), "true");
        assertThat(isAccepted(controller, BOOTSTRAP_TOKEN)).isFalse();
    }

    @Test
    void storedHashIsNotTheTokenAndDoesNotAuthenticate() {
        assertThat(target.findCore().getTokens().findPrincipal(TOKEN).roles()).containsExactly(Role.EXPORT);
        assertThat(target.findCore().getView().getMetadata().toString())
                .contains(TokenRegistry.hashToken(TOKEN))
                .doesNotContain(TOKEN);
        assertThat(isAccepted(target, TokenRegistry.hashToken(TOKEN))).isFalse();
    }

    @Test
    void deletesTheOldestRevokedEntriesExceptThatOfTheBootstrapToken() {
        revokeToken("bootstrap");
        revokeToken(NAME);
        for (int index = 0; index < 520; index++) {
            simulation.awaitResult(addToken(controller, "job-" + index, "secret-" + index));
            revokeToken("job-" + index);
        }
        assertThat(controller.findCore().getView().getMetadata().size()).isBetween(500, 502);
        assertThat(List.of(BOOTSTRAP_TOKEN, TOKEN, "secret-519")).noneMatch(token -> isAccepted(target, token));
    }

    @Test
    void nodeThatIsCutOffRightAfterItsJoinIsPendingOrRefusesTheToken() {
        SimulatedCluster growing = createGrowingCluster();
        Simulation growth = growing.getSimulation();
        SimulatedNode founder = growing.getNode("n1");
        SimulatedNode joiner = growing.addNode();
        growth.waitUntil(
                () -> joiner.findCore() != null && joiner.findCore().getTokens().findPrincipal(TOKEN) != null, TIMEOUT);
        growth.getNetwork().isolateNode(joiner.getNodeId());

        List<String> pendingNodeIds =
                growth.awaitResult(founder.findCore().getTokens().revokeToken(NAME, TIMEOUT));

        checkIsPendingOrRefusesToken(growth, joiner, pendingNodeIds);
    }

    @Test
    void nodeThatOnlyAFailedControllerHasListedIsPendingOrRefusesTheToken() {
        SimulatedCluster growing = createGrowingCluster();
        Simulation growth = growing.getSimulation();
        SimulatedNode founder = growing.getNode("n1");
        SimulatedNode joiner = growing.addNode();
        growth.waitUntil(
                () -> joiner.findCore() != null
                        && joiner.findCore().getView().getNodes().size() == 4,
                TIMEOUT);
        growth.getNetwork()
                .setInterceptor((_, receiver, message) ->
                        message instanceof ReportReply && !receiver.equals(joiner.getNodeId()) ? Interceptor.DROP : 0);
        growth.waitUntil(() -> joiner.findCore().getView().isReady(), TIMEOUT);
        growth.getNetwork().isolateNode(joiner.getNodeId());
        growth.getNetwork().isolateNode(founder.getNodeId());
        growth.getNetwork().setInterceptor(null);

        List<String> pendingNodeIds =
                growth.awaitResult(growing.getNode("n2").findCore().getTokens().revokeToken(NAME, TIMEOUT));

        checkIsPendingOrRefusesToken(growth, joiner, pendingNodeIds);
    }

    @Test
    @ExpectedToFail(reason = "a node's copy of the tokens has no maximum age", message = "accepts the revoked token")
    void nodesThatAreCutOffTogetherRefuseARevokedToken() {
        cutOffMinorityWithARange();
        revokeToken(NAME);
        simulation.runFor(Duration.ofMinutes(5));

        assertThat(isAccepted(target, TOKEN)).as("accepts the revoked token").isFalse();
    }

    /** Three of four nodes run, and know the token. */
    private static SimulatedCluster createGrowingCluster() {
        SimulatedCluster growing =
                new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(4, 16 << 20), _ -> "", 3);
        growing.initialize();
        growing.getSimulation().awaitResult(addToken(growing.getNode("n1"), NAME, TOKEN));
        return growing;
    }

    private static void checkIsPendingOrRefusesToken(
            Simulation growth, SimulatedNode joiner, List<String> pendingNodeIds) {
        TokenRegistry tokens = joiner.findCore().getTokens();
        boolean isAccepted = growth.awaitResult(
                tokens.awaitFreshness().handle((_, failure) -> failure == null && tokens.findPrincipal(TOKEN) != null));
        assertThat(isAccepted && !pendingNodeIds.contains(joiner.getNodeId()))
                .as("accepts the token without being pending")
                .isFalse();
    }

    private void checkRefusesBootstrapTokenAfterRestart(SimulatedNode node) {
        simulation.getNetwork().isolateNode(node.getNodeId());
        simulation.runFor(Duration.ofSeconds(1));
        node.start();
        assertThat(awaitErrorCode(node.findCore().getTokens().awaitFreshness())).isEqualTo(ErrorCode.RANGE_UNAVAILABLE);
        simulation.getNetwork().healLinks();
        cluster.waitUntilRecovered();
        assertThat(isAccepted(node, BOOTSTRAP_TOKEN)).isFalse();
        assertThat(isAccepted(node, TOKEN)).isTrue();
    }

    private static CompletableFuture<Void> addToken(SimulatedNode node, String name, String token) {
        return addToken(node, name, token, TIMEOUT);
    }

    private static CompletableFuture<Void> addToken(SimulatedNode node, String name, String token, Duration timeout) {
        return node.findCore().getTokens().addToken(name, token, List.of(Role.EXPORT), null, timeout);
    }

    private List<String> revokeToken(String name) {
        return callNode(controller, core -> core.getTokens().revokeToken(name, TIMEOUT));
    }

    private void putMetadata(String key, String value) {
        callNode(controller, core -> core.getAdmin().updateMetadata(key, () -> value, TIMEOUT));
    }

    /** Gives {@code minority} a majority of range 0, cuts it off, and returns its node IDs. */
    private List<String> cutOffMinorityWithARange() {
        for (SimulatedNode node : minority) {
            if (node.findReplica(0) == null) {
                String sourceNodeId = cluster.collectDescriptors().get(0L).configuration().getVoters().stream()
                        .filter(member -> !minority.contains(cluster.getNode(member.nodeId())))
                        .findFirst()
                        .orElseThrow()
                        .nodeId();
                callNode(controller, core -> core.getAdmin().move(0, sourceNodeId, node.getNodeId(), TIMEOUT));
            }
        }
        List<String> minorityIds =
                minority.stream().map(SimulatedNode::getNodeId).toList();
        simulation
                .getNetwork()
                .setInterceptor((sender, receiver, _) ->
                        minorityIds.contains(sender) == minorityIds.contains(receiver) ? 0 : Interceptor.DROP);
        return minorityIds;
    }

    private boolean isAccepted(SimulatedNode node, String token) {
        TokenRegistry tokens = node.findCore().getTokens();
        return simulation.awaitResult(tokens.awaitFreshness().thenApply(_ -> tokens.findPrincipal(token) != null));
    }

    private ErrorCode awaitErrorCode(CompletableFuture<?> future) {
        return simulation.awaitResult(
                future.handle((_, failure) -> OrthantException.from(failure).getCode()));
    }

    private <T> T callNode(SimulatedNode node, Function<NodeCore, CompletableFuture<T>> request) {
        return simulation.awaitResult(request.apply(node.findCore()));
    }
}
