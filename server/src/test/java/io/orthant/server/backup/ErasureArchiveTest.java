package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.IdType;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.ExpectedToFail;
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
            writeDeletion(CLUSTER_ID, day * DAY_MILLIS, day, day);
        }
        archive.readChain(createManifest(10, 9), false);

        assertThat(archive.pruneFiles(13 * DAY_MILLIS)).isEqualTo(2);

        assertThat(archive.readChain(createManifest(10, 9), true).listFiles())
                .map(file -> file.writtenAtMillis() / DAY_MILLIS)
                .containsExactlyInAnyOrder(12L, 13L, 14L);
        archive.readChain(createManifest(13, 12), false);
        assertRefusal(createManifest(10, 9), "does not reach back");
    }

    @Test
    void startOfAnOlderCopyDoesNotHideThePruning() throws IOException {
        archive.startRecord(10 * DAY_MILLIS);
        writeDeletion(CLUSTER_ID, 10 * DAY_MILLIS, 1, 7);
        assertThat(archive.pruneFiles(13 * DAY_MILLIS)).isOne();

        Files.createFile(root.resolve("_erasures/0000000000000001/" + 10 * DAY_MILLIS + "-start"));

        assertRefusal(createManifest(10, 0), "does not reach back");
        // The clock that has pruned was ahead.
        archive.startRecord(12 * DAY_MILLIS);
        archive.readChain(createManifest(12, 1), false);
        assertRefusal(createManifest(10, 0), "does not reach back");
    }

    @Test
    void refusesOnlyTheBackupsBeforeAGap() throws IOException {
        archive.startRecord(0);
        archive.writeFile(createFile(CLUSTER_ID, DAY_MILLIS, 8, Erasure.Kind.GAP, IdSet.EMPTY));

        archive.readChain(createManifest(1, 8), false);
        assertRefusal(createManifest(1, 7), "never reached");
    }

    @Test
    void refusesAHoleInOneHalfOfASplit() throws IOException {
        archive.startRecord(0);
        writeDeletion(CLUSTER_ID, DAY_MILLIS, 1, 7);
        IdInterval right = new IdInterval(1 << 16, Long.MAX_VALUE);
        writePart(new IdInterval(0, (1 << 16) - 1), 2);
        writePart(right, 3);
        assertRefusal(createManifest(1, 0), "erasure 2 of cluster 5 for the IDs from 65536 is missing");

        writePart(right, 2);

        archive.readChain(createManifest(1, 0), false);
    }

    @Test
    void chainContinuesThroughARecoveryAndARestoreWhateverTheirClocks() throws IOException {
        archive.startRecord(0);
        archive.writeClaim(new DataSetClaims.Entry(0, CLUSTER_ID, 0, CLUSTER_ID, DataSetClaims.Kind.CLAIM));
        archive.writeClaim(new DataSetClaims.Entry(0, CLUSTER_ID, 1, 6, DataSetClaims.Kind.CLAIM));
        archive.writeClaim(new DataSetClaims.Entry(1, 7, 0, 7, DataSetClaims.Kind.TAKEOVER));
        writeDeletion(6, 1, 9, 2);
        assertRefusal(createManifest(1, 7), "erasure 8 of cluster 6");
        writeDeletion(CLUSTER_ID, DAY_MILLIS, 8, 1);
        writeDeletion(7, 1, 2, 4);
        assertRefusal(createManifest(1, 7), "erasure 1 of cluster 7");

        writeDeletion(7, 1, 1, 3);

        assertThat(filterUsers(archive.readChain(createManifest(1, 7), false), IdSet.of(1, 2, 3, 4, 5)))
                .isEqualTo(IdSet.of(5));
    }

    @Test
    void findsTheErasureOfANodeWhoseClockIsBehind() throws IOException {
        archive.startRecord(5 * DAY_MILLIS);
        writeDeletion(CLUSTER_ID, DAY_MILLIS, 8, 1);

        assertThat(filterUsers(archive.readChain(createManifest(5, 7), false), IdSet.of(1, 2)))
                .isEqualTo(IdSet.of(2));
    }

    @Test
    void refusesASequenceThatOlderDisksHaveRepeated() throws IOException {
        archive.startRecord(0);
        writeDeletion(CLUSTER_ID, 0, 1, 7);
        writeDeletion(CLUSTER_ID, 5 * DAY_MILLIS, 1, 7);
        archive.readChain(createManifest(5, 1), false);

        writeDeletion(CLUSTER_ID, 9 * DAY_MILLIS, 1, 8);

        assertRefusal(createManifest(9, 1), "older disks");
        archive.readChain(createManifest(10, 1), false);
    }

    @Test
    @ExpectedToFail(
            reason = "nothing in the location proves the end of a chain",
            message = "Expecting code to raise a throwable")
    void refusesTheLossOfTheNewestFile() throws IOException {
        archive.startRecord(0);
        writeDeletion(CLUSTER_ID, DAY_MILLIS, 8, 1);
        Files.delete(findErasureFile());

        assertRefusal(createManifest(1, 7), "missing");
    }

    @Test
    void writesNothingIntoAnEmptyMountPoint() {
        assertThatIOException().isThrownBy(() -> writeDeletion(CLUSTER_ID, 0, 1, 7));

        assertThat(root).isEmptyDirectory();
    }

    @Test
    void damagedFileIsAGap() throws IOException {
        archive.startRecord(0);
        writeDeletion(CLUSTER_ID, DAY_MILLIS, 8, 1);
        byte[] bytes = Files.readAllBytes(findErasureFile());
        bytes[20] ^= 1;
        Files.write(findErasureFile(), bytes);
        assertRefusal(createManifest(1, 7), "is damaged");
        writeDeletion(CLUSTER_ID, DAY_MILLIS, 9, 2);

        assertThat(filterUsers(archive.readChain(createManifest(1, 7), true), IdSet.of(1, 2)))
                .isEqualTo(IdSet.of(1));
    }

    @Test
    void backupWithoutAClusterIsRefusedOnceAnotherDataSetHasErasures() throws IOException {
        Manifest current = createManifest(1, 0);
        Manifest manifest = new Manifest(
                3,
                "id",
                current.createdAt(),
                new Manifest.Origin(2, Manifest.Origin.UNKNOWN_CLUSTER, DAY_MILLIS),
                IdType.INTEGER,
                current.files(),
                null,
                List.of(),
                null);
        ErasureArchive upgraded = archive;
        upgraded.startRecord(2 * DAY_MILLIS);
        archive = new ErasureArchive(new DirectoryStorage(root), 2);
        archive.readChain(manifest, false);

        upgraded.writeFile(createFile(CLUSTER_ID, 2 * DAY_MILLIS, 1, Erasure.Kind.DELETE, IdSet.of(1)));

        assertRefusal(manifest, "0.3.0");
    }

    @Test
    void erasuresOfAContestedClusterRefuseTheRestoreOrAreOmitted() throws IOException {
        archive.startRecord(0);
        archive.writeClaim(new DataSetClaims.Entry(1, 6, 0, 6, DataSetClaims.Kind.CLAIM));
        writeDeletion(6, 2 * DAY_MILLIS, 1, 1);
        Manifest manifest = createManifest(1, 7);
        assertThat(filterUsers(archive.readChain(manifest, false), IdSet.of(1, 2)))
                .isEqualTo(IdSet.of(2));

        archive.writeClaim(new DataSetClaims.Entry(1, 6, 0, 3 * DAY_MILLIS, DataSetClaims.Kind.OBJECTION));

        assertRefusal(manifest, "test copy");
        assertThat(filterUsers(archive.readChain(manifest, true), IdSet.of(1, 2)))
                .isEqualTo(IdSet.of(1, 2));
    }

    @Test
    void sequencesDecideInTheBackupsClusterAndClocksInOneWithoutAClaim() {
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

    @Test
    void erasureOfARecreatedStreamIsLaterThanTheBackup() {
        Map<String, Long> source = Map.of("\u0005epoch/crm", 1L, "\u0005end/crm", 1L);
        Erasure erasure = new Erasure(8, Erasure.Kind.DELETE, IdSet.of(1).toBytes(), source);
        ErasureFile file = new ErasureFile(
                1, CLUSTER_ID, DAY_MILLIS, List.of(new ErasureFile.Part(IdInterval.ALL, List.of(erasure))));
        ErasureChain chain =
                new ErasureChain(List.of(file), createManifest(1, 7).origin());
        List<StreamSegment> positions = List.of(new StreamSegment("crm", 0, null, new StreamPosition(1, 100, "")));

        assertThat(filterUsers(chain, positions, IdSet.of(1, 2)).toArray()).containsExactly(2);
    }

    private Path findErasureFile() throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(path -> path.toString().endsWith(".erasures"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void assertRefusal(Manifest manifest, String cause) {
        assertThatIOException()
                .isThrownBy(() -> archive.readChain(manifest, false))
                .withMessageContainingAll(cause, "--allow-missing-erasures");
    }

    private void writeDeletion(long clusterId, long millis, long sequence, long userId) throws IOException {
        archive.writeFile(createFile(clusterId, millis, sequence, Erasure.Kind.DELETE, IdSet.of(userId)));
    }

    private void writePart(IdInterval interval, long sequence) throws IOException {
        Erasure erasure = new Erasure(
                sequence, Erasure.Kind.DELETE, IdSet.of(interval.firstId()).toBytes(), Map.of());
        archive.writeFile(
                new ErasureFile(1, CLUSTER_ID, DAY_MILLIS, List.of(new ErasureFile.Part(interval, List.of(erasure)))));
    }

    private static IdSet filterUsers(List<ErasureFile> files, IdSet userIds) {
        return filterUsers(new ErasureChain(files, createManifest(1, 7).origin()), userIds);
    }

    private static IdSet filterUsers(ErasureChain chain, IdSet userIds) {
        return filterUsers(chain, List.of(), userIds);
    }

    private static IdSet filterUsers(ErasureChain chain, List<StreamSegment> positions, IdSet userIds) {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", userIds)
                .build();
        UpdateBatch.Cursor update = new LaterErasures(chain, IdInterval.ALL, 7, positions)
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
                List.of(),
                null);
    }
}
