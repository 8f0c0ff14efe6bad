package io.orthant.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Update;
import io.orthant.server.backup.BackupSummary;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Overwrites a page of a segment file under a real, running node. */
class SegmentDamageTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int USER_COUNT = 200_000;
    private static final int PAGE_BYTES = 4096;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void zeroedPageOfALeaderReachesNoCountNoSavedTagAndNoBackup() throws IOException {
        try (TestCluster cluster = startCluster("source")) {
            OrthantClient client = cluster.getClient();
            client.update(List.of(Update.add(
                    "a", LongStream.range(0, USER_COUNT).map(index -> 2 * index).toArray())));
            cluster.awaitReplication();
            // The right half of a split is written to a file.
            client.getAdmin().split(1 << 16);
            cluster.awaitReplication();
            String leaderId =
                    Objects.requireNonNull(client.getRanges().getLast().leader());
            Path dataDirectory = cluster.getDataDirectory(leaderId);
            List<File> damagedFiles = new ArrayList<>();
            try (OrthantClient leader = cluster.connectToNode(leaderId)) {
                assertThat(leader.count("a")).isEqualTo(USER_COUNT);
                Waits.waitUntil("a page is zeroed", TIMEOUT, () -> damagedFiles.addAll(damageFiles(dataDirectory)));
                assertCountIsRightOrFails(leader);
                leader.saveTag("saved", "a");
                leader.post("/v1/admin/backup", Map.of("name", "first"), BackupSummary.class);
            }

            Waits.waitUntil("a damaged file is quarantined, and none is in use", TIMEOUT, () -> {
                if (damagedFiles.stream().anyMatch(File::exists)) {
                    return false;
                }
                if (damagedFiles.stream().anyMatch(SegmentDamageTest::isQuarantined)) {
                    return true;
                }
                // The compaction after the split has replaced the files before the scrub found their damage.
                damagedFiles.addAll(damageFiles(dataDirectory));
                return false;
            });
            cluster.awaitReplication();
            for (String nodeId : cluster.getNodeIds()) {
                try (OrthantClient direct = cluster.connectToNode(nodeId)) {
                    assertThat(direct.count("a AND saved")).isEqualTo(USER_COUNT);
                }
            }
        }
        try (TestCluster cluster = startCluster("target")) {
            OrthantClient client = cluster.getClient();
            client.post("/v1/admin/restore", Map.of("name", "first"), BackupSummary.class);
            assertThat(client.count("a AND saved")).isEqualTo(USER_COUNT);
            assertThat(client.count("ALL")).isEqualTo(USER_COUNT);
        }
    }

    private TestCluster startCluster(String name) throws IOException {
        return TestCluster.builder(directory.resolve(name))
                .withOptions(options -> options.withServerArguments(_ ->
                        List.of("--backup-dir", directory.resolve("backups").toString())))
                .start();
    }

    private static List<File> damageFiles(Path dataDirectory) {
        return listLargeFiles(dataDirectory, "segment-1-").stream()
                .filter(SegmentDamageTest::tryZeroPage)
                .toList();
    }

    private static boolean isQuarantined(File file) {
        return new File(file.getParentFile(), "quarantine-" + file.getName()).exists();
    }

    /** Returns false if the node has deleted the file. */
    private static boolean tryZeroPage(File file) {
        try (FileChannel channel = FileChannel.open(file.toPath(), StandardOpenOption.WRITE)) {
            return channel.write(ByteBuffer.allocate(PAGE_BYTES), PAGE_BYTES) > 0;
        } catch (IOException e) {
            return false;
        }
    }

    private static void assertCountIsRightOrFails(OrthantClient client) {
        try {
            assertThat(client.count("a")).isEqualTo(USER_COUNT);
        } catch (OrthantException e) {
            assertThat(e.getCode().isRetryable()).isTrue();
        }
    }

    private static List<File> listLargeFiles(Path dataDirectory, String prefix) {
        return List.of(Objects.requireNonNull(dataDirectory
                .toFile()
                .listFiles(file -> file.getName().startsWith(prefix) && file.length() > 2 * PAGE_BYTES)));
    }
}
