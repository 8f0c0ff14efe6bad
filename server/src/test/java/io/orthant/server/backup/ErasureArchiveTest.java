package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.IdType;
import io.orthant.server.replica.erasures.Erasure;
import io.orthant.server.replica.erasures.UserDigests;
import io.orthant.server.storage.DirectoryStorage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureArchiveTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long CLUSTER_ID = 5;

    @TempDir
    Path root;

    private ErasureArchive archive;

    @BeforeEach
    void createArchive() {
        archive = new ErasureArchive(new DirectoryStorage(root), 1);
    }

    @Test
    void pruningKeepsWhatTheOldestBackupNeedsAndRefusesOlderOnes() throws IOException {
        archive.startRecord(10 * DAY_MILLIS);
        for (long day = 10; day < 15; day++) {
            archive.writeFile(createFile(CLUSTER_ID, day * DAY_MILLIS, day, Erasure.Kind.DELETE, IdSet.of(day)));
        }
        archive.verifyFiles(createManifest(10, 0), false);

        assertThat(archive.pruneFiles(13 * DAY_MILLIS)).isEqualTo(2);

        assertThat(archive.readFiles(0))
                .map(file -> file.writtenAtMillis() / DAY_MILLIS)
                .containsExactlyInAnyOrder(12L, 13L, 14L);
        archive.verifyFiles(createManifest(13, 0), false);
        assertThatIOException()
                .isThrownBy(() -> archive.verifyFiles(createManifest(10, 0), false))
                .withMessageContaining("does not reach back");
        archive.verifyFiles(createManifest(10, 0), true);
    }

    @Test
    void refusesOnlyTheBackupsBeforeAGap() throws IOException {
        archive.startRecord(0);
        archive.writeFile(createFile(CLUSTER_ID, DAY_MILLIS, 8, Erasure.Kind.GAP, IdSet.EMPTY));

        archive.verifyFiles(createManifest(1, 8), false);
        assertThatIOException()
                .isThrownBy(() -> archive.verifyFiles(createManifest(1, 7), false))
                .withMessageContaining("--allow-missing-erasures");
    }

    @Test
    void refusesADamagedFileEvenIfGapsAreAllowed() throws IOException {
        archive.writeFile(createFile(CLUSTER_ID, DAY_MILLIS, 1, Erasure.Kind.DELETE, IdSet.of(1)));
        try (Stream<Path> files = Files.walk(root)) {
            Path file = files.filter(Files::isRegularFile).findFirst().orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[20] ^= 1;
            Files.write(file, bytes);
        }

        assertThatIOException()
                .isThrownBy(() -> archive.verifyFiles(createManifest(1, 0), true))
                .withMessageContaining("is damaged");
    }

    @Test
    void erasuresOfAContestedClusterRefuseTheRestoreOrAreOmitted() throws IOException {
        archive.startRecord(0);
        archive.writeClaim(new DataSetClaims.Entry(1, 6, 6, DataSetClaims.Kind.CLAIM));
        archive.writeFile(createFile(6, 2 * DAY_MILLIS, 1, Erasure.Kind.DELETE, IdSet.of(1)));
        Manifest manifest = createManifest(1, 0);
        assertThat(archive.readApplicableFiles(manifest.origin())).hasSize(1);

        archive.writeClaim(new DataSetClaims.Entry(1, 6, 3 * DAY_MILLIS, DataSetClaims.Kind.OBJECTION));

        assertThatIOException()
                .isThrownBy(() -> archive.verifyFiles(manifest, false))
                .withMessageContaining("test copy");
        archive.verifyFiles(manifest, true);
        assertThat(archive.readApplicableFiles(manifest.origin())).isEmpty();
    }

    @Test
    void sequencesDecideInTheBackupsClusterAndClocksInAnother() {
        List<ErasureFile> files = List.of(
                createFile(CLUSTER_ID, 2 * DAY_MILLIS, 7, Erasure.Kind.DELETE, IdSet.of(1)),
                createFile(CLUSTER_ID, 0, 8, Erasure.Kind.DELETE, IdSet.of(2)),
                createFile(6, 0, 100, Erasure.Kind.DELETE, IdSet.of(3)),
                createFile(6, 2 * DAY_MILLIS, 1, Erasure.Kind.DELETE, IdSet.of(4)));

        assertThat(filterUsers(files, IdSet.of(1, 2, 3, 4))).isEqualTo(IdSet.of(1, 3));
    }

    @Test
    void deletionSparesAnotherStringAtTheSamePosition() {
        StringId ann = new StringId(9, "ann".getBytes(StandardCharsets.UTF_8));
        StringId bob = new StringId(9, "bob".getBytes(StandardCharsets.UTF_8));
        IdSet digests = UserDigests.computeDigests(IdSet.ofStrings(List.of(ann)));
        List<ErasureFile> files = List.of(createFile(CLUSTER_ID, 0, 8, Erasure.Kind.DELETE, digests));

        assertThat(filterUsers(files, IdSet.ofStrings(List.of(ann, bob))).listStrings())
                .containsExactly(bob);
    }

    private static IdSet filterUsers(List<ErasureFile> files, IdSet userIds) {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", userIds)
                .build();
        UpdateBatch.Cursor update = new LaterErasures(
                        files, createManifest(1, 7).origin(), IdInterval.ALL, 7, List.of())
                .filterBatch(batch)
                .openCursor();
        assertThat(update.next()).isTrue();
        return IdSets.collect(update.getIds());
    }

    private static ErasureFile createFile(long clusterId, long millis, long sequence, Erasure.Kind kind, IdSet ids) {
        Erasure erasure = new Erasure(sequence, kind, ids.toBytes(), Map.of());
        return new ErasureFile(1, clusterId, millis, List.of(new ErasureFile.Part(IdInterval.ALL, List.of(erasure))));
    }

    private static Manifest createManifest(long day, long lastSequence) {
        return new Manifest(
                Manifest.FORMAT_VERSION,
                "id",
                "2027-01-01T00:00:00Z",
                new Manifest.Origin(1, CLUSTER_ID, day * DAY_MILLIS),
                IdType.INTEGER,
                List.of(new Manifest.FileEntry("a", 0, null, 0, "", ContentCounts.ZERO, lastSequence)),
                null,
                List.of());
    }
}
