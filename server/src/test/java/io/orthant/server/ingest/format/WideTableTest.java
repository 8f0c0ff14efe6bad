package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.IdType;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each empty cell of a value column is one byte of input, and becomes a removal with the whole string ID. */
class WideTableTest {
    private static final int ROW_COUNT = 900;
    private static final List<String> COLUMNS =
            IntStream.range(0, 300).mapToObj(index -> "s" + index).toList();
    private static final TableColumns RULES =
            TableColumns.DEFAULT.withRules(new RowRules(COLUMNS, true, null, null, null, false, null, null));

    private final Set<String> expectedPairs = new HashSet<>();

    @Test
    void theBatchesOfOneBlockTakeAFewMebibytes() throws IOException {
        String table = formatTable("\n", "");
        TableImportReader reader = openReader(table, TableImportReader.BLOCK_BYTES, _ -> {});
        TableLayout layout = reader.getLayout();
        byte[] rows = table.substring(table.indexOf('\n') + 1).getBytes(UTF_8);

        List<ImportBatch> batches = new TableBlockParser(
                        layout,
                        TableSample.inspectRows(layout, table, true),
                        null,
                        TableUsage.CSV_IMPORT,
                        IdScheme.of(IdType.STRING))
                .parseBlock(rows, rows.length)
                .batches();

        assertThat(batches.stream()
                        .mapToLong(batch -> batch.updates().getBytes().length)
                        .sum())
                .isBetween(1L << 20, 7L << 20);
    }

    /** The ignored column has line breaks and quotes that are escaped with a backslash. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, TableImportReader.BLOCK_BYTES})
    void everyCellIsReadOnce(int blockBytes) throws IOException {
        List<String> pairs = new ArrayList<>();
        long[] cellCount = {0};

        openReader(formatTable("\r\n", "\"a\nsays \\\"b\\\" c\""), blockBytes, batch -> {
                    cellCount[0] += batch.updates().getPairCount();
                    for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
                        if (update.getKind() == UpdateBatch.Kind.PUT) {
                            for (StringId userId :
                                    IdSets.collect(update.getIds()).listStrings()) {
                                pairs.add(userId + update.getTag());
                            }
                        }
                    }
                })
                .readRows();

        assertThat(cellCount[0]).isEqualTo((long) ROW_COUNT * COLUMNS.size());
        assertThat(pairs).hasSameSizeAs(expectedPairs);
        assertThat(new HashSet<>(pairs)).isEqualTo(expectedPairs);
    }

    @Test
    void anErrorAfterAFullBlockNamesItsLine() {
        String table = formatTable("\n", "") + "f".repeat(128) + ",,x" + ",".repeat(COLUMNS.size() - 1) + "\n";

        assertThatThrownBy(() -> openReader(table, TableImportReader.BLOCK_BYTES, _ -> {})
                        .readRows())
                .hasMessageStartingWith("line " + (ROW_COUNT + 2) + ": the value \"x\"");
    }

    private String formatTable(String lineEnd, String note) {
        SplittableRandom random = new SplittableRandom(1);
        StringBuilder table = new StringBuilder("user_id,note," + String.join(",", COLUMNS) + lineEnd);
        for (int row = 0; row < ROW_COUNT; row++) {
            String userId = "%016x".formatted(random.nextLong()).repeat(8);
            table.append(userId).append(',').append(row > ROW_COUNT / 2 ? note : "");
            for (String column : COLUMNS) {
                boolean hasValue = random.nextInt(20) == 0;
                table.append(hasValue ? ",7" : ",");
                if (hasValue) {
                    expectedPairs.add(userId + column);
                }
            }
            table.append(lineEnd);
        }
        return table.toString();
    }

    private static TableImportReader openReader(String table, int blockBytes, ImportBatch.Sink sink)
            throws IOException {
        return new TableImportReader(
                new ByteArrayInputStream(table.getBytes(UTF_8)),
                null,
                RULES,
                TableUsage.CSV_IMPORT,
                IdScheme.of(IdType.STRING),
                Runnable::run,
                blockBytes,
                sink);
    }
}
