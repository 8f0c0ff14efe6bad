package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.storage.DirectoryStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeFileTest {
    private static final int USER_COUNT = 250_000;

    @AutoClose
    private final NativeHeap heap = new NativeHeap(0);

    @TempDir
    Path root;

    /** The users arrive in no order and fill several sections. Half of the integers are dense. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresEveryTagFromLessThanOneCopy(boolean hasStrings) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        for (int index = 0; index < 12; index++) {
            IdSet users = drawUsers(random, USER_COUNT / (1 + index), hasStrings);
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            if (index % 4 == 3) {
                long[] values = random.longs(users.getCardinality(), -99, 99).toArray();
                batch.appendValues(Kind.PUT, "values-" + index, new IdValues(users, values));
            } else {
                batch.append(Kind.ADD, "tag-" + index, users);
            }
            batch.append(
                    index % 2 == 0 ? Kind.DELETE_USERS : Kind.SUPPRESS_USERS, "", drawUsers(random, 500, hasStrings));
            store.apply(batch.append(Kind.ADD, "empty").build());
        }
        BackupDirectory directory = createDirectory();
        RangeStore restored = RangeStore.create(heap, IdInterval.ALL);

        Manifest.FileEntry file = writeFile(directory, store);
        RangeFile.readFile(directory, file, restored::apply, () -> {});

        assertThat(restored.getVersion().computeDigest())
                .isEqualTo(store.getVersion().computeDigest());
        assertThat(restored.getVersion().hasTag("empty")).isTrue();
        assertThat(file.byteCount())
                .isLessThan(restored.getDictionary().getByteCount()
                        + restored.getVersion().estimateTagBytes());
        store.close();
        restored.close();
    }

    @Test
    void detectsAFlippedBitAndATruncationInEveryByte() throws IOException {
        RangeStore store = RangeStore.create(heap, IdInterval.ALL);
        store.apply(new UpdateBatch.Builder()
                .append(Kind.ADD, "a", IdSet.of(1, 70_000, Long.MAX_VALUE))
                .append(Kind.SUPPRESS_USERS, "", IdSet.of(2))
                .build());
        BackupDirectory directory = createDirectory();
        Manifest.FileEntry file = writeFile(directory, store);
        store.close();
        Path path = root.resolve("first").resolve(file.name());
        byte[] original = Files.readAllBytes(path);

        for (int bit = 0; bit < original.length * Byte.SIZE; bit += 3) {
            byte[] flipped = original.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, bit / Byte.SIZE))) {
                Files.write(path, damaged);
                assertThatThrownBy(() -> RangeFile.readFile(directory, file, _ -> {}, () -> {}))
                        .hasMessageContaining("is damaged");
            }
        }
    }

    private BackupDirectory createDirectory() throws IOException {
        BackupDirectory directory = new BackupDirectory(new DirectoryStorage(root), "first");
        directory.createDirectory();
        return directory;
    }

    private static Manifest.FileEntry writeFile(BackupDirectory directory, RangeStore store) throws IOException {
        RangeFile.Header header = new RangeFile.Header(List.of(), ErasureLog.EMPTY);
        return RangeFile.writeFile(directory, "range", store.getVersion(), header, IdInterval.ALL, () -> {});
    }

    private static IdSet drawUsers(SplittableRandom random, int count, boolean hasStrings) {
        LongStream numbers = random.longs(count, 0, USER_COUNT);
        return hasStrings
                ? IdSet.ofStrings(numbers.mapToObj(number -> new UUID(hashNumber(number), hashNumber(~number)))
                        .map(uuid -> StringId.parse(uuid.toString(), IdHash.SHA_256))
                        .toList())
                : IdSet.of(numbers.map(number -> number % 2 == 0 ? number / 2 : hashNumber(number))
                        .toArray());
    }

    private static long hashNumber(long number) {
        return new SplittableRandom(number).nextLong(Long.MAX_VALUE);
    }
}
