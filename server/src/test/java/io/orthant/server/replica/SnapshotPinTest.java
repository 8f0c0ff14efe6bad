package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.SimulatedProcess;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The sender compacts the offered base and delta files away, and the receiver requests the delta file after the pins' 10 s. */
class SnapshotPinTest extends AdmissionFixture {
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ChunkRequest> requests = new ArrayList<>();

    @Test
    void keepalivesForTheBaseFileKeepTheDeltaFilePinnedDuringASlowFsync() {
        getDisk("n4").setSyncLatencyNanos(Duration.ofSeconds(15).toNanos());
        Replica leader = hosts.get("n1").findReplica(0);
        addRandomUsers(20_000);
        saveImage();
        addUsers(0, 2);
        simulation.getNetwork().setInterceptor((_, _, message) -> {
            if (message instanceof ChunkRequest request) {
                requests.add(request);
            }
            return 0;
        });
        leader.changeMembers(Set.of("n1", "n2", "n4"), _ -> {});
        simulation.waitUntil(() -> !requests.isEmpty(), TIMEOUT);
        List<String> offeredNames = listImageFiles();
        assertThat(offeredNames).hasSize(2);

        addRandomUsers(20_000);
        saveImage();
        assertThat(listImageFiles()).doesNotContainAnyElementsOf(offeredNames);
        simulation.waitUntil(() -> hosts.get("n4").findReplica(0) != null, TIMEOUT);

        assertThat(requests)
                .extracting(ChunkRequest::transferId)
                .containsOnly(requests.getFirst().transferId());
    }

    /** The test plays a member that is too slow to catch up, and so starts one transfer after another. */
    @Test
    void laterTransfersDoNotKeepTheFilesOfTheFirst() {
        addRandomUsers(20_000);
        saveImage();
        List<SnapshotOffer> offers = new ArrayList<>();
        List<ChunkResponse> responses = new ArrayList<>();
        simulation.getNetwork().setInterceptor((_, _, message) -> switch (message) {
            case SnapshotOffer offer when offers.add(offer) -> Interceptor.DROP;
            case ChunkResponse response when responses.add(response) -> Interceptor.DROP;
            default -> 0;
        });
        hosts.get("n1").findReplica(0).changeMembers(Set.of("n1", "n2", "n4"), _ -> {});
        simulation.waitUntil(() -> !offers.isEmpty(), TIMEOUT);
        String firstName = offers.getLast().image().files().getFirst().name();

        for (int transferId = 1; transferId <= 9; transferId++) {
            sendRequest(new ChunkRequest(
                    transferId, offers.getLast().image().files().getFirst().name(), -1));
            addRandomUsers(20_000);
            saveImage();
            simulation.runFor(Duration.ofSeconds(3));
        }
        assertThat(listImageFiles()).doesNotContain(firstName);
        sendRequest(new ChunkRequest(10, firstName, 0));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(responses.getLast().transferId()).isEqualTo(10);
        assertThat(responses.getLast().bytes()).isNull();
    }

    private void sendRequest(ChunkRequest request) {
        SimulatedProcess receiver = processes.get("n4");
        receiver.getEnvironment()
                .loop()
                .execute(() -> receiver.getTransport().send("n1", Transport.Lane.BULK, request));
    }

    private void addRandomUsers(int userCount) {
        long[] userIds = random.longs(userCount, 0, Long.MAX_VALUE).sorted().toArray();
        assertThat(propose(0, createWrite(IdInterval.ALL, ++sequence, UpdateBatch.Kind.ADD, userIds)))
                .isEqualTo(Outcome.DONE);
    }

    /** Exceeds the checkpoint threshold of 2 MiB with an entry that adds at most one user. */
    private void saveImage() {
        Replica leader = hosts.get("n1").findReplica(0);
        assertThat(proposeOnce(createLargeUpdate(0, 2_200_000))).isEqualTo(Outcome.DONE);
        long appliedIndex = leader.getAppliedIndex();
        simulation.waitUntil(() -> leader.getPersistence().getImageIndex() >= appliedIndex, TIMEOUT);
    }

    private List<String> listImageFiles() {
        return hosts.get("n1").findReplica(0).getPersistence().getFiles().stream()
                .map(file -> file.getName())
                .toList();
    }
}
