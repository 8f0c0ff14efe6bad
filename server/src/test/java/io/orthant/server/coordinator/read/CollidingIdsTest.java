package io.orthant.server.coordinator.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.StringUsersResponse;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a hash that gives 90 string IDs only nine positions, among them the last one. */
class CollidingIdsTest {
    private static final IdHash HASH = utf8 -> {
        int bucket = Math.floorMod(Arrays.hashCode(utf8), 9);
        return bucket == 8 ? Long.MAX_VALUE : bucket * 30_000L;
    };
    private static final WriteOptions WRITE = WriteOptions.withTimeout(ReadCluster.ADMIN_TIMEOUT);

    private final ReadCluster cluster = new ReadCluster(1, 4, FanOut.DEFAULT);
    private final ReadCluster.TestNode node = cluster.nodes.getFirst();
    private final List<StringId> users = new ArrayList<>(IntStream.range(0, 90)
            .mapToObj(index -> StringId.parse("user-" + index, HASH))
            .sorted()
            .toList());

    @BeforeEach
    void loadUsersThenSplitAndMove() {
        for (StringId user : users.reversed()) {
            UpdateBatch batch = new UpdateBatch.Builder()
                    .append(UpdateBatch.Kind.ADD, "a", IdSet.ofStrings(List.of(user)))
                    .build();
            cluster.simulation.awaitResult(node.writes().update(batch, WRITE));
        }
        cluster.simulation.awaitResult(node.writes().deleteUsers(IdSet.ofStrings(List.of(users.remove(5))), WRITE));
        cluster.createRanges(3, 65_536);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9, 10, 25, 88, 89})
    void pageNeverEndsInsideAPosition(int limit) {
        List<StringId> listed = new ArrayList<>();
        for (Long fromId = 0L; fromId != null; ) {
            ReadOptions options = new ReadOptions(IdInterval.ofHalfOpen(fromId, null), false, 5_000);
            StringUsersResponse page =
                    cluster.simulation.awaitResult(node.queries().listStringUsers("a", limit, options, _ -> {}));
            List<StringId> ids = page.userIds().stream()
                    .map(text -> StringId.parse(text, HASH))
                    .toList();
            if (ids.size() > limit) {
                assertThat(ids.getLast().getPosition()).isEqualTo(ids.getFirst().getPosition());
            }
            listed.addAll(ids);
            assertThat(listed).doesNotHaveDuplicates();
            fromId = page.nextId();
        }
        assertThat(listed).isEqualTo(users);
    }

    @Test
    void exportListsEveryUser() {
        ExportStream stream = cluster.simulation.awaitResult(
                node.queries().openExport("a", ExportFormat.TEXT, ReadCluster.EVERYWHERE));
        StringBuilder text = new StringBuilder();
        for (ByteBuffer block; (block = cluster.simulation.awaitResult(stream.readBlock())) != null; ) {
            text.append(UTF_8.decode(block));
        }
        assertThat(text.toString().lines().toList())
                .isEqualTo(users.stream().map(StringId::toString).toList());
    }
}
