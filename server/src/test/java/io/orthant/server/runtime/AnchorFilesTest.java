package io.orthant.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.orthant.server.runtime.AnchorStore.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnchorFilesTest {
    private static final long INCARNATION_ID = 5;
    private static final Position POSITION = new Position(-7, 42);

    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path anchorDirectory;

    @AfterEach
    void deleteSharedMemory() {
        AnchorFiles.deleteFromSharedMemory(dataDirectory);
    }

    @Test
    void keepsTheLastPositionPerPathAndIncarnation(@TempDir Path otherDataDirectory) throws IOException {
        writeAnchor(anchorDirectory);
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            assertThat(anchors.readPosition(INCARNATION_ID + 1)).isNull();
            assertThat(anchors.readPosition(INCARNATION_ID)).isEqualTo(POSITION);
            anchors.writePosition(INCARNATION_ID, new Position(1, 43));
        }
        assertThat(readAnchor(anchorDirectory)).isEqualTo(new Position(1, 43));
        assertThat(Files.getPosixFilePermissions(findAnchorFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, otherDataDirectory)) {
            assertThat(anchors.readPosition(INCARNATION_ID)).isNull();
        }
    }

    @Test
    void newIncarnationLeavesTheAnchorThatItHasRead() throws IOException {
        writeAnchor(anchorDirectory);
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            anchors.readPosition(INCARNATION_ID);
            anchors.writePosition(INCARNATION_ID + 1, new Position(1, 1));
        }
        assertThat(readAnchor(anchorDirectory)).isEqualTo(POSITION);
    }

    @Test
    void returnsADepositOnceAlsoAfterARestart() throws IOException {
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            anchors.depositPosition(INCARNATION_ID, POSITION);
        }
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            assertThat(anchors.readPosition(INCARNATION_ID)).isNull();
            assertThat(anchors.withdrawPosition(INCARNATION_ID + 1)).isNull();
            assertThat(anchors.withdrawPosition(INCARNATION_ID)).isEqualTo(POSITION);
            assertThat(anchors.withdrawPosition(INCARNATION_ID)).isNull();
        }
        assertThat(anchorDirectory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 19, 20})
    void returnsNoDamagedDeposit(int byteCount) throws IOException {
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            anchors.depositPosition(INCARNATION_ID, POSITION);
            Files.write(findAnchorFile(), new byte[byteCount]);

            assertThat(anchors.withdrawPosition(INCARNATION_ID)).isNull();
        }
    }

    @Test
    void resumesAnIncarnationWhoseAnchorWasDeleted() throws IOException {
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            anchors.writePosition(INCARNATION_ID, new Position(1, 1));
            anchors.writePosition(INCARNATION_ID + 1, new Position(1, 2));
            anchors.deletePosition(INCARNATION_ID);
            assertThat(anchors.readPosition(INCARNATION_ID)).isNull();
            anchors.writePosition(INCARNATION_ID, POSITION);
        }
        assertThat(readAnchor(anchorDirectory)).isEqualTo(POSITION);
    }

    @Test
    void usesSharedMemoryByDefault() throws IOException {
        writeAnchor(null);
        assertThat(readAnchor(null)).isEqualTo(POSITION);

        AnchorFiles.deleteFromSharedMemory(dataDirectory);

        assertThat(readAnchor(null)).isNull();
    }

    @Test
    void ignoresADamagedOrTruncatedFile() throws IOException {
        writeAnchor(anchorDirectory);
        byte[] content = Files.readAllBytes(findAnchorFile());
        for (int offset = 0; offset < content.length; offset++) {
            byte[] damaged = content.clone();
            damaged[offset] ^= 1;
            for (byte[] variant : new byte[][] {damaged, Arrays.copyOf(content, offset)}) {
                Files.write(findAnchorFile(), variant);
                assertThat(readAnchor(anchorDirectory)).isNull();
            }
        }
    }

    @Test
    void ignoresTheFileOfAnotherUser() throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"));
        writeAnchor(anchorDirectory);
        Files.setAttribute(findAnchorFile(), "unix:uid", 12_345);
        assertThat(readAnchor(anchorDirectory)).isNull();
    }

    @Test
    void ignoresAnAnchorThatIsInUse() throws IOException {
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            anchors.writePosition(INCARNATION_ID, POSITION);
            assertThat(readAnchor(anchorDirectory)).isNull();
        }
    }

    @Test
    void refusesADirectoryInsideTheDataOrOneThatCannotBeCreated() throws IOException {
        Path link = Files.createSymbolicLink(anchorDirectory.resolve("link"), dataDirectory);
        assertThatThrownBy(() -> AnchorFiles.open(link, dataDirectory))
                .hasMessageContaining("must be outside the data directory");
        Path file = Files.createFile(anchorDirectory.resolve("file"));
        assertThatThrownBy(() -> AnchorFiles.open(file, dataDirectory))
                .hasMessageContaining("cannot create files in --anchor-dir " + file);
    }

    @Test
    void readsThePositionOfRelease020WhoseFileNamesNoNode() throws IOException {
        writeFormat3Position("123", 77);
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            assertThat(anchors.readFormat3Position(0xab, "n1")).isEqualTo(77);
        }
    }

    @Test
    void readsTheFormat3PositionOfItsOwnClusterAndNode() throws IOException {
        writeFormat3Position("ab-n1@123", 77);
        try (AnchorFiles anchors = AnchorFiles.open(anchorDirectory, dataDirectory)) {
            assertThat(anchors.readFormat3Position(0xab, "n1")).isEqualTo(77);
            assertThat(anchors.readFormat3Position(0xac, "n1")).isZero();
            assertThat(anchors.readFormat3Position(0xab, "n")).isZero();
        }
    }

    private void writeFormat3Position(String fileSuffix, long position) throws IOException {
        UUID pathId = UUID.nameUUIDFromBytes(dataDirectory.toString().getBytes(UTF_8));
        Files.write(
                Path.of("/dev/shm", "orthant-1-" + pathId + "-" + fileSuffix),
                ByteBuffer.allocate(Long.BYTES)
                        .order(ByteOrder.nativeOrder())
                        .putLong(position)
                        .array());
    }

    private void writeAnchor(@Nullable Path directory) throws IOException {
        try (AnchorFiles anchors = AnchorFiles.open(directory, dataDirectory)) {
            anchors.writePosition(INCARNATION_ID, POSITION);
        }
    }

    private @Nullable Position readAnchor(@Nullable Path directory) throws IOException {
        try (AnchorFiles anchors = AnchorFiles.open(directory, dataDirectory)) {
            return anchors.readPosition(INCARNATION_ID);
        }
    }

    private Path findAnchorFile() throws IOException {
        try (Stream<Path> files = Files.list(anchorDirectory)) {
            return files.findFirst().orElseThrow();
        }
    }
}
