package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.controller.CommandFence;
import io.orthant.server.replica.range.RangeDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandFenceTest {
    private final PlacementCluster cluster = PlacementCluster.found(1, 5, 0);

    private CommandOptions prepareCommand() {
        return new CommandOptions(TIMEOUT, cluster.await(cluster.getAdmin().issueFencingToken(TIMEOUT)), () -> false);
    }

    private String findControllerId() {
        return cluster.getRunningNodeIds().stream()
                .filter(nodeId -> cluster.getNode(nodeId)
                        .replicas()
                        .getReplicas()
                        .contains(cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID)))
                .findFirst()
                .orElseThrow();
    }

    private void assertIsFenced(CompletableFuture<Void> command) {
        assertThatThrownBy(() -> cluster.await(command)).hasMessageContaining("fencing_token");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedChangeDoesNotOverrideALaterOne(boolean restartsController) {
        CommandOptions delayed = prepareCommand();
        cluster.await(cluster.getAdmin().updateMetadata("rule", () -> "90d", TIMEOUT));
        if (restartsController) {
            String controllerId = findControllerId();
            cluster.killNode(controllerId);
            cluster.restartNode(controllerId);
        }

        assertIsFenced(cluster.getAdmin().updateMetadata("rule", () -> "9s", delayed));

        assertThat(cluster.getView("n4").getMetadata()).containsEntry("rule", "90d");
    }

    @Test
    void deletionOfAnAbsentKeyFencesItsDelayedCreationButNoOtherKey() {
        CommandOptions delayed = prepareCommand();
        cluster.await(cluster.getAdmin().updateMetadata("rule", () -> null, TIMEOUT));

        assertIsFenced(cluster.getAdmin().updateMetadata("rule", () -> "9s", delayed));
        cluster.await(cluster.getAdmin().updateMetadata("other", () -> "9s", delayed));

        assertThat(cluster.getView("n4").getMetadata()).containsOnlyKeys("other");
    }

    @Test
    void abandonedChangeOnACutOffNodeDoesNotOverrideALaterOne() {
        AtomicBoolean isAbandoned = new AtomicBoolean();
        cluster.simulation.getNetwork().isolateNode("n4");
        CompletableFuture<Void> abandoned = cluster.getAdmin("n4")
                .updateMetadata("rule", () -> "9s", new CommandOptions(TIMEOUT, null, isAbandoned::get));
        cluster.runFor(2);
        isAbandoned.set(true);
        cluster.await(cluster.getAdmin("n1").updateMetadata("rule", () -> "90d", TIMEOUT));

        cluster.simulation.getNetwork().healLinks();
        cluster.waitUntil(abandoned::isDone);
        cluster.runFor(2);

        assertThat(cluster.getView("n1").getMetadata()).containsEntry("rule", "90d");
    }

    @Test
    void everyAcknowledgedConcurrentChangeTakesEffect() {
        List<CompletableFuture<Void>> changes = new ArrayList<>();
        for (String nodeId : cluster.getRunningNodeIds()) {
            changes.add(cluster.getAdmin(nodeId)
                    .updateMetadata(
                            "key",
                            () -> cluster.getView(nodeId).getMetadata().getOrDefault("key", "") + nodeId,
                            TIMEOUT));
        }
        changes.forEach(cluster::await);
        cluster.runFor(2);

        assertThat(cluster.getView("n0").getMetadata().get("key")).contains(cluster.getRunningNodeIds());
    }

    @Test
    void manyCallersOfOneCommandAllSucceed() {
        Duration timeout = Duration.ofSeconds(15);
        List<Function<ClusterAdmin, CompletableFuture<Void>>> commands = List.of(
                admin -> admin.drainNode("n3", timeout),
                admin -> admin.resumeNode("n3", timeout),
                admin -> admin.updateMetadata("rule", () -> "90d", timeout));
        for (Function<ClusterAdmin, CompletableFuture<Void>> command : commands) {
            IntStream.range(0, 30)
                    .mapToObj(index -> command.apply(cluster.getAdmin("n" + index % 5)))
                    .toList()
                    .forEach(cluster::await);
        }

        assertThat(cluster.getView("n0").getMetadata()).containsEntry("rule", "90d");
    }

    @Test
    void delayedNodeCommandsDoNotUndoLaterOnes() {
        CommandOptions beforeDrain = prepareCommand();
        cluster.await(cluster.getAdmin().drainNode("n3", TIMEOUT));
        assertIsFenced(cluster.getAdmin().resumeNode("n3", beforeDrain));

        CommandOptions beforeResume = prepareCommand();
        cluster.await(cluster.getAdmin().resumeNode("n3", TIMEOUT));
        assertIsFenced(cluster.getAdmin().drainNode("n3", beforeResume));
        assertIsFenced(cluster.getAdmin().removeNode("n3", beforeResume));

        cluster.runFor(2);
        assertThat(Objects.requireNonNull(cluster.getView("n0").findNode("n3")).state())
                .isEqualTo(NodeState.UP);
    }

    @Test
    void delayedMoveDoesNotUndoALaterOne() {
        List<String> voters = cluster.listRanges().getFirst().getVoterNodeIds();
        String source = voters.getFirst();
        String target = cluster.getRunningNodeIds().stream()
                .filter(nodeId -> !voters.contains(nodeId))
                .findFirst()
                .orElseThrow();
        CommandOptions delayed = prepareCommand();
        cluster.await(cluster.getAdmin().move(0, source, target, TIMEOUT));
        cluster.await(cluster.getAdmin().move(0, target, source, TIMEOUT));

        assertIsFenced(cluster.getAdmin().move(0, source, target, delayed));

        assertThat(cluster.listRanges().getFirst().getVoterNodeIds()).containsExactlyInAnyOrderElementsOf(voters);
    }

    @Test
    void forgottenSubjectStaysFenced() {
        CommandFence fence = new CommandFence(new SplittableRandom(1));
        long delayedToken = fence.issueToken();
        for (int index = 0; index < 5000; index++) {
            assertThat(fence.tryAdmit("subject" + index, fence.issueToken())).isTrue();
        }

        assertThat(fence.tryAdmit("subject0", delayedToken)).isFalse();
        assertThat(fence.tryAdmit("subject0", fence.issueToken() + 1)).isFalse();
    }
}
