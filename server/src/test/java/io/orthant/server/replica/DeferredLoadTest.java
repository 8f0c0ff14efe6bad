package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeferredLoadTest extends ReplicaHostFixture {
    private static final int SAVED_USER_COUNT = 1000;
    private static final Duration LOAD_TIME = Duration.ofSeconds(50);

    @BeforeEach
    void saveUsers() {
        addUsers(0, SAVED_USER_COUNT);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(listFiles("n2", "segment-0-")).isNotEmpty();
        machines.get("n2").setLoadNanos(LOAD_TIME.toNanos());
    }

    @Test
    void loadingReplicaVotesAppendsAndAttestsButShowsNoTags() {
        killNode("n2");
        startNode("n2");
        simulation.runFor(Duration.ofSeconds(1));
        killNode("n1");
        for (int index = 0; index < 10; index++) {
            assertThat(addUser(0, SAVED_USER_COUNT + index)).isEqualTo(Outcome.DONE);
        }

        Replica loading = hosts.get("n2").findReplica(0);
        assertThat(hosts.get("n2").isLoading()).isTrue();
        assertThat(hosts.get("n2").hasCaughtUp()).isFalse();
        assertThat(loading.getLeaderNodeId()).isEqualTo("n3");
        assertThat(loading.attest()).isNotNull();
        assertThat(loading.tryLeaseView()).isNull();
        CompletableFuture<@Nullable ViewLease> lease = loading.leaseView(0);
        assertThat(lease).isNotDone();
        CompletableFuture<@Nullable ReadView> view = new CompletableFuture<>();
        loading.awaitView(0, view::complete);
        assertThat(view).isCompletedWithValue(null);

        simulation.waitUntil(lease::isDone, TIMEOUT);
        try (ViewLease granted = lease.join()) {
            assertThat(granted.getView().data().hasTag("a")).isTrue();
        }
        simulation.waitUntil(hosts.get("n2")::hasCaughtUp, TIMEOUT);
        awaitCount(0, SAVED_USER_COUNT + 10, "n2");
    }

    @Test
    void loadingReplicaTakesNoLeadership() {
        killNode("n2");
        startNode("n2");
        simulation.runFor(Duration.ofSeconds(1));
        for (int attempt = 0; attempt < 10; attempt++) {
            hosts.values().stream()
                    .map(host -> host.findReplica(0))
                    .filter(replica -> replica != null)
                    .forEach(replica -> replica.transferLeadership("n2"));
            simulation.runFor(Duration.ofMillis(200));
            assertThat(hosts.get("n2").findReplica(0).isLeader()).isFalse();
        }
    }

    @Test
    void replicaWhoseLoadMeetsDamageIsRebuilt() {
        killNode("n2");
        String name = listFiles("n2", "segment-0-").getFirst();
        startNode("n2");
        simulation.runFor(Duration.ofMillis(500));
        assertThat(hosts.get("n2").findReplica(0).getApplier().isLoading()).isTrue();
        getDisk("n2").makeUnreadable(name);

        simulation.waitUntil(() -> !hosts.get("n2").isLoading(), TIMEOUT);
        assertThat(getDamageCount("n2")).isOne();
        awaitCount(0, SAVED_USER_COUNT, "n2");
    }
}
