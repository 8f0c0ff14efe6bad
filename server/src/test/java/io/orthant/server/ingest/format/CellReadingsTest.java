package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.IdType;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cells of events and string IDs that have one reading, or two. */
class CellReadingsTest {
    private static final TableColumns EVENTS =
            TableColumns.DEFAULT.withRules(RowRules.ofEvents("spend:{shop}:{ts:date}", "amount", false));
    private static final String ORDERS = "user_id,shop,ts,amount,event,action\n1,a,2027-01-09,10,,\n";

    private final AtomicLong skippedRowCount = new AtomicLong();

    @ParameterizedTest
    @ValueSource(strings = {"", "NA", "nan", "None", "\"NULL\"", "#N/A", "NaT"})
    void countsAnEventWithoutAnAmountOrATimeAsSkipped(String marker) throws IOException {
        assertThat(countPairs(ORDERS + "2,a,2027-01-09," + marker + ",,\n3,a," + marker + ",5,,\n", null, EVENTS))
                .isEqualTo(1);
        assertThat(skippedRowCount).hasValue(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2,a,#VALUE!,5,,",
                "2,#REF!,2027-01-09,5,,",
                "2,a,1.8E+12,5,,",
                "2,a,2027-01-09,5,delete,",
                "2,a,2027-01-09,5,,D",
                "2,a,2027-01-09,5,,update_preimage",
                "2,a,2027-01-09,5,,soft_delete"
            })
    void refusesAnEventThatMayBeMisread(String row) {
        assertThatThrownBy(() -> countPairs(ORDERS + row + "\n", null, EVENTS)).hasMessageStartingWith("line 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"product_removed,", ",remove_from_cart", ",itemDeleted"})
    void acceptsAnEventThatNamesWhatWasRemoved(String fields) throws IOException {
        assertThat(countPairs(ORDERS + "2,a,2027-01-09,5," + fields + "\n", null, EVENTS))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "undefined",
                "None",
                "nan",
                "(null)",
                "<nil>",
                "'00123",
                "'ann'",
                "b'ann'",
                "UUID('7f3a')",
                "Some(7)"
            })
    void refusesACellThatStandsForNoIdOrWrapsOneUnlessItIsQuoted(String cell) throws IOException {
        assertRefusedId(cell);
        assertThat(TableImportReader.needsQuotes(cell.getBytes(UTF_8))).isTrue();
        assertThat(countPairs("user_id\nann\n\"" + cell + "\"\n", "a", TableColumns.DEFAULT))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"=\"00123\"", "\"=\"\"00123\"\"\"", "\"ObjectId(\"\"7f3a\"\")\""})
    void refusesAnIdInTheQuotesOfAFormula(String cell) {
        assertRefusedId(cell);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nat", "Nan", "o'neil", "'t Hart", "ann(2)", "used"})
    void acceptsAnIdThatOnlyResemblesThose(String cell) throws IOException {
        assertThat(countPairs("user_id\nann\n" + cell + "\n", "a", TableColumns.DEFAULT))
                .isEqualTo(2);
    }

    @Test
    @ExpectedToFail(reason = "quotes state that the text is the ID", message = "Expecting code to raise a throwable")
    void refusesAPlaceholderFromAWriterThatQuotesEveryField() {
        assertThatThrownBy(() -> countPairs("\"user_id\"\n\"ann\"\n\"undefined\"\n", "a", TableColumns.DEFAULT))
                .hasMessageStartingWith("line 3");
    }

    private void assertRefusedId(String cell) {
        String table = "user_id\nann\n" + cell + "\n";
        assertThatThrownBy(() -> countPairs(table, "a", TableColumns.DEFAULT)).hasMessageStartingWith("line 3");
        assertThatThrownBy(() -> TableImportReader.readUserIds(
                        new ByteArrayInputStream(table.getBytes(UTF_8)), IdScheme.of(IdType.STRING), _ -> {}))
                .hasMessageStartingWith("line 3");
    }

    private long countPairs(String table, @Nullable String tag, TableColumns columns) throws IOException {
        AtomicLong pairCount = new AtomicLong();
        TableImportReader reader = new TableImportReader(
                new ByteArrayInputStream(table.getBytes(UTF_8)),
                tag,
                columns,
                TableUsage.CSV_IMPORT,
                IdScheme.of(IdType.STRING),
                Runnable::run,
                10_000,
                batch -> pairCount.addAndGet(batch.updates().getPairCount()));
        reader.setSkippedRowListener(skippedRowCount::addAndGet);
        reader.readRows();
        return pairCount.get();
    }
}
