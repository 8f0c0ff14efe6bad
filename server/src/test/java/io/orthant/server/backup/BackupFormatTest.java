package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.CheckpointWriter;
import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.runtime.DirectoryDisk;
import io.orthant.server.storage.DirectoryStorage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a backup that the first release wrote, which every later release must restore. */
class BackupFormatTest {
    private static final Path FIXTURES = Path.of("src/test/resources/backups");
    private static final RangeFile.Header EMPTY_HEADER = new RangeFile.Header(List.of(), ErasureLog.EMPTY);

    @Test
    void readsFormatVersion1() throws IOException {
        BackupDirectory directory = new BackupDirectory(new DirectoryStorage(FIXTURES), "version-1");
        Map<String, List<Long>> sets = new HashMap<>();

        for (Manifest.FileEntry file : directory.readManifest().files()) {
            RangeFile.readFile(
                    directory,
                    file,
                    batch -> {
                        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                            List<Long> userIds = sets.computeIfAbsent(update.getTag(), _ -> new ArrayList<>());
                            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                                ids.forEachId(userIds::add);
                            }
                        }
                    },
                    () -> {});
        }

        assertThat(sets).containsOnlyKeys("a", "dense", "empty", "größe", UpdateBatch.NO_TAG);
        assertThat(sets.get("a")).containsExactly(1L, 70_000L);
        assertThat(sets.get("dense"))
                .isEqualTo(LongStream.rangeClosed(131_072, 136_000).boxed().toList());
        assertThat(sets.get("empty")).isEmpty();
        assertThat(sets.get("größe")).containsExactly(Long.MAX_VALUE);
        assertThat(sets.get(UpdateBatch.NO_TAG)).hasSize(4933).contains(5L);
    }

    @Test
    void detectsEveryFlippedBitAndTruncation(@TempDir Path root) throws IOException {
        Manifest.FileEntry file = new BackupDirectory(new DirectoryStorage(FIXTURES), "version-1")
                .readManifest()
                .files()
                .getFirst();
        byte[] original = Files.readAllBytes(FIXTURES.resolve("version-1").resolve(file.name()));
        BackupDirectory copy = new BackupDirectory(new DirectoryStorage(root), "copy");
        copy.createDirectory();

        for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
            byte[] flipped = original.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, bit / Byte.SIZE))) {
                Files.write(root.resolve("copy").resolve(file.name()), damaged);
                assertThatThrownBy(() -> RangeFile.readFile(copy, file, _ -> {}, () -> {}))
                        .hasMessageContaining("is damaged");
            }
        }
    }

    @Test
    void refusesToBackUpADamagedSegmentFile(@TempDir Path root) throws IOException {
        NativeHeap heap = new NativeHeap(0);
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        IdSet evenIds =
                IdSet.of(LongStream.range(0, 30_000).map(index -> 2 * index).toArray());
        store.apply(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "a", evenIds)
                .build());
        Checkpoint checkpoint = store.beginCheckpoint(false);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new CheckpointWriter(checkpoint, new PurgeState(0, false), Channels.newChannel(bytes)).writeFile(List.of(), 0);
        DirectoryDisk disk = DirectoryDisk.open(root.resolve("data"));
        Path path = Files.write(root.resolve("data/segment-0"), bytes.toByteArray());
        SegmentFile segment = SegmentFile.open("segment-0", disk.openFile("segment-0"));
        store.finishCheckpoint(checkpoint, new SegmentSource(List.of(segment), _ -> {}));
        segment.release();
        store.evictTags(Long.MAX_VALUE);
        BackupDirectory backup = new BackupDirectory(new DirectoryStorage(root), "a");
        backup.createDirectory();
        RangeFile.writeFile(backup, "intact", store.getVersion(), EMPTY_HEADER, IdInterval.ALL, () -> {});

        // The offset lies inside the tag's bitset, so the file's structure stays valid.
        byte[] damaged = bytes.toByteArray();
        damaged[1000] ^= 1;
        Files.write(path, damaged);

        assertThatThrownBy(() -> RangeFile.writeFile(
                        backup, "damaged", store.getVersion(), EMPTY_HEADER, IdInterval.ALL, () -> {}))
                .hasCauseInstanceOf(CorruptSegmentException.class);
        store.close();
        heap.close();
        disk.close();
    }

    @Test
    void staysInsideTheBackupDirectory(@TempDir Path parent) throws IOException {
        Path root = Files.createDirectory(parent.resolve("backups"));
        Path outside = Files.writeString(parent.resolve("manifest.json"), "{}");
        BackupDirectory backup = new BackupDirectory(new DirectoryStorage(root), "a");
        backup.createDirectory();
        Files.createSymbolicLink(root.resolve("a/link"), outside);
        Files.createSymbolicLink(root.resolve("linked"), parent);

        assertThatThrownBy(() -> new BackupDirectory(new DirectoryStorage(root), ".."))
                .hasMessageContaining("invalid_request");
        assertThatThrownBy(() -> new BackupDirectory(null, "a")).hasMessageContaining("--backup-dir");
        assertThatThrownBy(() -> backup.openFile("../../manifest.json")).hasMessageContaining("invalid file name");
        assertThatThrownBy(() -> backup.openFile("link")).isInstanceOf(IOException.class);
        assertThatThrownBy(new BackupDirectory(new DirectoryStorage(root), "linked")::readManifest)
                .hasMessageContaining("not a directory");
    }
}
