package io.orthant.bitmap.segment;

import static io.orthant.bitmap.segment.VerifiedFile.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.Stores;
import io.orthant.bitmap.storage.UnreadableTagException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentFileTest {
    /** Without a budget, loaded tags stay in their files. */
    @AutoClose
    private final NativeHeap heap = new NativeHeap(0);

    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private final List<CorruptSegmentException> reportedDamage = new ArrayList<>();

    @Test
    void refusesEveryFlippedByteAndEveryTruncation() throws IOException {
        Stores.apply(store, Kind.ADD, "a", 1, 5, 1L << 40);
        byte[] content = saveBaseFile();
        for (int offset = 0; offset < content.length; offset++) {
            byte[] flipped = content.clone();
            flipped[offset] ^= (byte) (1 << (offset % 8));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, offset))) {
                assertThatThrownBy(() -> loadStore(new ByteArrayFile(damaged)))
                        .isInstanceOf(CorruptSegmentException.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noReaderGetsAPageThatFailsAfterTheLoad(boolean isIoError) throws IOException {
        Stores.apply(
                store,
                Kind.ADD,
                "a",
                LongStream.range(0, 100_000).map(index -> 2 * index).toArray());
        Stores.apply(store, Kind.ADD, "b", 1, 2);
        ByteArrayFile input = new ByteArrayFile(saveBaseFile());
        RangeStore cold = loadStore(input);
        SegmentFile file = SegmentSource.listFiles(cold).getFirst();
        if (isIoError) {
            input.unreadableOffset = PAGE_BYTES;
        } else {
            Arrays.fill(input.bytes, PAGE_BYTES, 2 * PAGE_BYTES, (byte) 0);
        }

        assertThat(Stores.count(cold.getVersion(), "b")).isEqualTo(2);
        assertThatThrownBy(() -> Stores.count(cold.getVersion(), "a")).isInstanceOf(UnreadableTagException.class);
        assertThat(reportedDamage)
                .extracting(CorruptSegmentException::getFileName)
                .containsExactly("segment");
        assertThatThrownBy(() -> file.readBytes(0, Integer.MAX_VALUE)).isInstanceOf(CorruptSegmentException.class);
        assertThatThrownBy(file::verifyChecksums).isInstanceOf(CorruptSegmentException.class);
        assertThatThrownBy(() -> Stores.finishCheckpoint(cold, cold.beginCheckpoint(false), 0))
                .isInstanceOf(UnreadableTagException.class);
        assertThatThrownBy(() -> cold.saveTag("c", Plan.compile(ExpressionParser.parse("a"))))
                .isInstanceOf(UnreadableTagException.class);
    }

    @Test
    void checkpointCopiesNoByteThatIsDamagedAfterTheLoad() throws IOException {
        Stores.apply(store, Kind.ADD, "a", 1, 70_000, 1L << 50);
        Stores.apply(store, Kind.ADD, "b", LongStream.range(0, 100).toArray());
        long expectedDigest = store.getVersion().computeDigest();
        byte[] content = saveBaseFile();
        int refusedCount = 0;
        for (int offset = 0; offset < content.length; offset++) {
            for (boolean isRenumbering : List.of(false, true)) {
                ByteArrayFile input = new ByteArrayFile(content.clone());
                RangeStore cold = loadStore(input);
                input.bytes[offset] ^= (byte) 0xFF;
                try {
                    Stores.finishCheckpoint(cold, cold.beginCheckpoint(isRenumbering), 0);
                } catch (UnreadableTagException | CorruptSegmentException e) {
                    refusedCount++;
                    continue;
                }
                assertThat(cold.getVersion().computeDigest())
                        .as("offset %d", offset)
                        .isEqualTo(expectedDigest);
            }
        }
        assertThat(refusedCount).isPositive();
    }

    @Test
    void findsEveryTagThroughTheIndexOfEachFile() throws IOException {
        int tagCount = 3000;
        Stores.apply(
                store, Kind.ADD, "all", LongStream.range(0, IdSet.CHUNK_SIZE).toArray());
        for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
            for (int tagIndex = 0; tagIndex < tagCount; tagIndex += fileIndex + 1) {
                Stores.apply(store, Kind.ADD, "tag:" + tagIndex, tagIndex + (long) fileIndex * tagCount);
            }
            Stores.finishCheckpoint(store, store.beginCheckpoint(false), fileIndex);
        }
        RangeStore cold =
                new SegmentSource(SegmentSource.listFiles(store), reportedDamage::add).loadStore(heap, IdInterval.ALL);
        for (int tagIndex = 0; tagIndex < tagCount; tagIndex++) {
            assertThat(Stores.count(cold.getVersion(), "tag:" + tagIndex))
                    .isEqualTo(1 + (tagIndex % 2 == 0 ? 1 : 0) + (tagIndex % 3 == 0 ? 1 : 0));
        }
    }

    @Test
    void doesNotReportANewerFormatAsDamage() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ChecksummedOutput output = new ChecksummedOutput(Channels.newChannel(bytes));
        output.writeLong(SegmentFile.encodeHeader(5));
        output.finishFile();
        assertThatThrownBy(() -> loadStore(new ByteArrayFile(bytes.toByteArray())))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("format version 5");
    }

    private byte[] saveBaseFile() throws IOException {
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        return SegmentSource.listFiles(store).getFirst().readBytes(0, Integer.MAX_VALUE);
    }

    private RangeStore loadStore(InputFile input) throws IOException {
        return new SegmentSource(List.of(SegmentFile.open("segment", input)), reportedDamage::add)
                .loadStore(heap, IdInterval.ALL);
    }
}
