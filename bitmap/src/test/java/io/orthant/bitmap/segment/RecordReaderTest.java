package io.orthant.bitmap.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.StoredTag;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merged delta file of commit 69a9d54 has unsorted and repeated edits. */
class RecordReaderTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 8_192, 8_193, 65_536, 65_537, 200_000})
    void lastEditOfEachRowCounts(int editCount) throws IOException {
        int[] edits = generateEdits(editCount);
        Map<Integer, Integer> expected = new TreeMap<>();
        for (int edit : edits) {
            expected.put(Math.max(edit, ~edit), edit);
        }

        StoredTag tag = readRecord(writeRecord(edits));

        List<Integer> lastEdits = new ArrayList<>();
        tag.edits().forEachLastEdit(lastEdits::add);
        assertThat(lastEdits).isEqualTo(List.copyOf(expected.values()));
        assertThat(tag.computeMembers().collectRows())
                .isEqualTo(IdSet.of(expected.values().stream()
                        .filter(edit -> edit >= 0)
                        .mapToLong(edit -> edit)
                        .toArray()));
    }

    @Test
    void editsThatAreDamagedAfterTheFirstReadAreRefused() throws IOException {
        ByteArrayFile file = writeRecord(generateEdits(100_000));
        RowSet members = readRecord(file).computeMembers();
        file.bytes[file.bytes.length / 2] ^= 1;

        assertThatThrownBy(members::countRows)
                .isInstanceOf(UncheckedIOException.class)
                .hasCauseInstanceOf(CorruptSegmentException.class);
    }

    /** The rows lie on both sides of the bounds of parts, and include the highest one. */
    private static int[] generateEdits(int editCount) {
        SplittableRandom random = new SplittableRandom(editCount);
        int partRows = RowSet.PART_TILES * IdSet.CHUNK_SIZE;
        int[] edits = random.ints(editCount, -5_000, 5_000)
                .map(offset -> (partRows * (1 + 2 * random.nextInt(3)) + offset) ^ -random.nextInt(2))
                .toArray();
        edits[editCount / 2] = ~Integer.MAX_VALUE;
        return edits;
    }

    private static ByteArrayFile writeRecord(int[] edits) throws IOException {
        long[] codes = new long[edits.length];
        long byteCount = 0;
        for (int index = 0; index < edits.length; index++) {
            codes[index] = SegmentWriter.encodeEdit(index == 0 ? 0 : edits[index - 1], edits[index]);
            byteCount += ChecksummedOutput.getVarintBytes(codes[index]);
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ChecksummedOutput output = new ChecksummedOutput(Channels.newChannel(bytes));
        output.write(0);
        output.writeVarint(byteCount);
        for (long code : codes) {
            output.writeVarint(code);
        }
        output.finishFile();
        return new ByteArrayFile(bytes.toByteArray());
    }

    private static StoredTag readRecord(ByteArrayFile input) throws IOException {
        VerifiedFile file = VerifiedFile.open("delta", input);
        return new RecordReader(new VerifiedInput(file, 0, file.getContentBytes()), new byte[0], false)
                .readRecord()
                .content();
    }
}
