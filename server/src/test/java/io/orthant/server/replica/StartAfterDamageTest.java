package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.simulated.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** What an operator finds, and does, after the log has reported a damaged file. */
class StartAfterDamageTest extends ReplicaHostFixture {
    @Test
    void onlyReplicaWithTheOldestImageSurvivesARestartRightAfterItsDamage() {
        changeMembers(0, "n1");
        split(1);
        addUsers(1, 10);
        simulation.runFor(Duration.ofSeconds(10));
        Replica damaged = hosts.get("n1").findReplica(1);
        long imageFileNumber = damaged.getPersistence().getImageFileNumber();
        for (long userId = 0;
                hosts.get("n1").getReplicas().stream()
                        .anyMatch(replica ->
                                replica != damaged && replica.getPersistence().getImageFileNumber() <= imageFileNumber);
                userId++) {
            addUser(0, userId);
            if (hosts.get("n1").getStore().getLogFileNumber() > imageFileNumber) {
                // Also makes the node image of the new log file precede the damage.
                addUser(0, userId);
                hosts.get("n1").getReplicas().stream()
                        .filter(replica -> replica != damaged)
                        .map(Replica::getPersistence)
                        .forEach(persistence -> persistence.writeImage(persistence.getImage(), persistence.getFiles()));
            }
        }
        assertThat(damaged.getPersistence().getImageFileNumber()).isEqualTo(imageFileNumber);

        hosts.get("n1").discardReplica(damaged, "injected by the test");
        addUser(0, 0);
        simulation.runFor(Duration.ofSeconds(1));
        restartNode("n1");

        awaitCount(1, 10, "n1");
    }

    @Test
    void onlyReplicaRefusesAnotherIntactFileOfTheSameSizeAtEveryStart() {
        changeMembers(0, "n1");
        addUsers(0, 1000);
        stopNode("n1");
        SimulatedDisk disk = getDisk("n1");
        String name = listFiles("n1", "segment-0-").getFirst();
        byte[] content = disk.getContent(name).clone();
        disk.setContent(name, renameTag(content));

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            restartNode("n1");
            simulation.runFor(Duration.ofSeconds(5));
            assertThat(hosts.get("n1").findReplica(0)).isNull();
            assertThat(getDamageCount("n1")).isOne();
        }

        disk.setContent(name, content);
        restartNode("n1");
        awaitCount(0, 1000, "n1");
    }

    @Test
    void replicaWithAnOlderFileUnderTheCurrentNameIsRebuilt() {
        addUsers(0, 1000);
        byte[] oldContent = getDisk("n2").getContent(getBaseFileName("n2"));
        String oldName = getBaseFileName("n2");
        for (long userId = 0; userId < 600; userId++) {
            propose(
                    0,
                    createWrite(
                            hosts.get("n1").findReplica(0).getDescriptor().interval(),
                            ++sequence,
                            UpdateBatch.Kind.REMOVE,
                            userId));
        }
        split(1);
        simulation.waitUntil(() -> !getBaseFileName("n2").equals(oldName), TIMEOUT);
        simulation.runFor(Duration.ofSeconds(10));
        String name = getBaseFileName("n2");
        stopNode("n2");
        getDisk("n2").setContent(name, oldContent);

        startNode("n2");

        awaitCount(0, 400, "n2");
        assertThat(getDamageCount("n2")).isPositive();
    }

    @Test
    void startKeepsAndIgnoresAnOperatorsCopiesOfFiles() {
        addUsers(0, 1000);
        stopNode("n2");
        SimulatedDisk disk = getDisk("n2");
        List<String> names = List.of(
                listFiles("n2", "wal-").getFirst(), listFiles("n2", "segment-").getFirst());
        names.forEach(name -> disk.setContent(name + ".bak", disk.getContent(name)));

        startNode("n2");
        addUsers(0, 2000);

        awaitCount(0, 2000, "n2");
        assertThat(disk.listFiles()).contains(names.getFirst() + ".bak", names.getLast() + ".bak");
    }

    private String getBaseFileName(String nodeId) {
        return hosts.get(nodeId)
                .findReplica(0)
                .getPersistence()
                .getFiles()
                .getFirst()
                .getName();
    }

    /** Returns a segment file with valid checksums, whose first tag has the name {@code b} instead of {@code a}. */
    private static byte[] renameTag(byte[] content) {
        byte[] edited = content.clone();
        int nameOffset = Long.BYTES + 2;
        assertThat(edited[nameOffset]).isEqualTo((byte) 'a');
        edited[nameOffset] = 'b';
        ByteBuffer buffer = ByteBuffer.wrap(edited).order(ByteOrder.LITTLE_ENDIAN);
        int checksumOffset = edited.length - Integer.BYTES;
        int contentBytes = (int) buffer.getLong(checksumOffset - Long.BYTES);
        buffer.putInt(contentBytes, computeChecksum(edited, 0, Math.min(4096, contentBytes)));
        buffer.putInt(checksumOffset, computeChecksum(edited, contentBytes, checksumOffset));
        return edited;
    }

    private static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, startOffset, endOffset - startOffset);
        return (int) checksum.getValue();
    }
}
