package io.orthant.testkit.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.benchmarks.workload.IdKind;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.simulated.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes enough users for direct tiles and renumbering through deletions, a split, a power cut and a move. */
@ParameterizedClass
@CsvSource({"DENSE, 63", "SNOWFLAKE, 63", "HASHED, 63", "STRING, 63", "STRING, 14"})
class IdKindScenarioTest {
    private static final int USER_COUNT = 70_000;
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(Scenario.TIMEOUT);

    private final IdKind kind;
    private final IdHash hash;
    private final Scenario scenario;

    /** @param hashBitCount the significant bits of a string's position; with 14, about four users share each position */
    IdKindScenarioTest(IdKind kind, int hashBitCount) {
        this.kind = kind;
        hash = utf8 -> IdHash.SHA_256.computePosition(utf8) & (-1L << (63 - hashBitCount));
        scenario = new Scenario(kind.getIdType());
    }

    @Test
    void deletedUsersRegainNoTagAndLeaveTheSegmentFiles() {
        IdSet deletedIds = toIds(LongStream.range(0, USER_COUNT).filter(user -> user % 7 == 0));
        IdSet returningIds = toIds(LongStream.range(0, USER_COUNT).filter(user -> user % 14 == 0));
        addUsers("old", toIds(LongStream.range(0, USER_COUNT)));
        scenario.runForMillis(30_000);
        if (kind != IdKind.DENSE) {
            assertThat(isInSegmentFile(7)).isTrue();
        }
        scenario.simulation.awaitResult(getCore().getWrites().deleteUsers(deletedIds, OPTIONS));
        addUsers("new", returningIds);

        long rightRangeId = toIds(LongStream.of(IdSet.CHUNK_SIZE)).toArray()[0] >>> IdInterval.CHUNK_BITS;
        scenario.splitRange(rightRangeId);
        scenario.getNode("n1").getMachine().cutPower();
        scenario.getNode("n1").start();
        scenario.cluster.waitUntilRecovered();
        scenario.moveReplica(rightRangeId, "n3", "n4");
        scenario.runForMillis(30_000);
        scenario.cluster.waitUntilRecovered();

        assertThat(listUsers("old"))
                .isEqualTo(toIds(LongStream.range(0, USER_COUNT).filter(user -> user % 7 != 0)));
        assertThat(listUsers("new")).isEqualTo(returningIds);
        if (kind != IdKind.DENSE) {
            assertThat(isInSegmentFile(7)).isFalse();
        }
    }

    private IdSet toIds(LongStream users) {
        return kind == IdKind.STRING
                ? IdSet.ofStrings(users.mapToObj(user -> StringId.parse(kind.toText(user), hash))
                        .toList())
                : IdSet.of(users.map(kind::toInteger).toArray());
    }

    private void addUsers(String tag, IdSet ids) {
        UpdateBatch batch =
                new UpdateBatch.Builder().append(UpdateBatch.Kind.ADD, tag, ids).build();
        scenario.simulation.awaitResult(getCore().getWrites().update(batch, OPTIONS));
    }

    private IdSet listUsers(String tag) {
        IdSet.Builder ids = new IdSet.Builder();
        for (Long fromId = 0L; fromId != null; ) {
            ReadOptions options = new ReadOptions(IdInterval.ofHalfOpen(fromId, null), false, 5000);
            if (kind == IdKind.STRING) {
                var page = scenario.simulation.awaitResult(
                        getCore().getQueries().listStringUsers(tag, 9_999, options, _ -> {}));
                page.userIds().forEach(text -> ids.add(StringId.parse(text, hash)));
                fromId = page.nextId();
            } else {
                var page =
                        scenario.simulation.awaitResult(getCore().getQueries().listUsers(tag, 9_999, options, _ -> {}));
                LongStream.of(page.userIds()).forEach(ids::add);
                fromId = page.nextId();
            }
        }
        return ids.build();
    }

    private boolean isInSegmentFile(long user) {
        String bytes = kind == IdKind.STRING
                ? kind.toText(user)
                : new String(
                        ByteBuffer.allocate(Long.BYTES)
                                .order(ByteOrder.LITTLE_ENDIAN)
                                .putLong(kind.toInteger(user))
                                .array(),
                        ISO_8859_1);
        SimulatedDisk disk = scenario.getNode("n1").getMachine().getDisk();
        return disk.listFiles().stream()
                .filter(name -> name.contains("seg"))
                .anyMatch(name -> new String(disk.getContent(name), ISO_8859_1).contains(bytes));
    }

    private NodeCore getCore() {
        return scenario.getEndpoint().findCore();
    }
}
