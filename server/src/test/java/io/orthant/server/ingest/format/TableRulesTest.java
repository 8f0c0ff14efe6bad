package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.IdType;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for the shape of a row, the value of a cell, removals in ignored columns, and the shape of string IDs. */
class TableRulesTest {
    private static final TableColumns CITY = TableColumns.parse(null, "city");

    private static final Map<String, Function<Random, String>> ID_GENERATORS = Map.of(
            "UUID", random -> new UUID(random.nextLong(), random.nextLong()).toString(),
            "hash", random -> HexFormat.of().toHexDigits(random.nextLong()).repeat(4),
            "number", random -> Long.toString(random.nextLong() >> random.nextInt(40)),
            "phone", random -> "+49" + random.nextLong(1L << 36),
            "prefixed", random -> "user_" + random.nextInt(1 << random.nextInt(20, 31)),
            "e-mail", random -> createToken(random, random.nextInt(5, 20)) + "@example.org",
            "token", random -> createToken(random, 28));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user_id|city|note\n1|Paris|unit\\\n12\n2|Lyon|x\n",
                "user_id|note|city\n1|call\\\n555|Paris\n",
                "user_id\tcity\tnote\n1\tParis\tunit\n12\n",
                "user_id,city,plan\n1,Paris\\, TX,\n",
                "user_id,city,plan\n1,Paris\\, TX,\n2,Rome\\, GA,\n",
                "user_id,city,plan\n1,Paris, TX,\n",
                "user_id,city,plan\n1,Paris, TX,\n2,Lyon,paid\n",
                "user_id,city,plan\n1,Paris,paid\n2,Ber",
                "\"user_id\",\"city\",\"plan\"\n\"1\",\"Paris\",\"paid\"\n\"2\""
            })
    void refusesARowWithAnotherFieldCountThanTheHeader(String text) {
        for (IdType idType : IdType.values()) {
            assertThatThrownBy(() -> readPairs(text, null, CITY, idType))
                    .hasMessageMatching("line [23]: the row has . fields?, but the header has 3;.*");
            assertThatThrownBy(() -> TableImportReader.readUserIds(openText(text), IdScheme.of(idType), _ -> {}))
                    .hasMessageContaining("but the header has 3");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user_id,city,note,other\n1,Paris,,\n2,,,",
                "user_id,city,,\n1,Paris,,\n2,,,\n",
                "user_id,city,\n1,Paris\n2,\n",
                "user_id|city\n1|Paris|\n2||\n",
                "user_id,city,path\n1,Paris,C:\\\n,,,,,\n \n2,,\"a, [b]\nc\"\n"
            })
    void readsRowsWithEmptyTrailingCells(String text) throws IOException {
        for (IdType idType : IdType.values()) {
            assertThat(readPairs(text, null, CITY, idType)).containsExactly("city:Paris=1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', quoteCharacter = '`', textBlock = """
            34.0 > 34
            34.000000000 > 34
            -5.00 > -5
            -0.00 > 0
            0E-9 > 0
            34,00 > 34
            007.0 > 007
            12345678901234567.0 > 12345678901234567
            2027-01-08 00:00:00 > 2027-01-08
            2027-01-08T00:00 > 2027-01-08
            2027-01-08T00:00:00.000Z > 2027-01-08
            2027-01-08 00:00:00 UTC > 2027-01-08
            2027-01-08 00:00:00.000 +0100 > 2027-01-08
            2027-01-08 00:00:00.000 Europe/Berlin > 2027-01-08
            2027-01-08T00:00+01:00[Europe/Berlin] > 2027-01-08
            2027/01/08 00:00:00 PST > 2027/01/08
            1/8/2027 0:00 > 1/8/2027
            1/8/2027 12:00:00 AM > 1/8/2027
            08.01.2027 00:00 > 08.01.2027
            1/8/2027 12:00 > 1/8/2027 12:00
            2027-01-08 00:00-06:00 shift > 2027-01-08 00:00-06:00 shift
            1.0E7 > 10000000
            -1.25E7 > -12500000
            2.5e-05 > 0.000025
            1e+16 > 10000000000000000
            1e5 > 1e5
            12e-45 > 12e-45
            1.0E300 > 1.0E300
            2027-01-08 00:00:01 > 2027-01-08 00:00:01
            007 > 007
            1.10 > 1.10
            1.0.0 > 1.0.0
            v2.0 > v2.0
            1,000 > 1,000
            -.0 > -.0
            34. > 34.
            Paris, TX > Paris, TX
            [draft] sale, week [2] > [draft] sale, week [2]
            [unknown] > [unknown]
            (18, 25] > (18, 25]
            (none, yet) > (none, yet)
            "Hi", she said, "bye" > "Hi", she said, "bye"
            {5b1e7c20-0d4a} > {5b1e7c20-0d4a}
            """)
    void givesAValueOneSpelling(String cell, String expected) throws IOException {
        assertThat(readPairs("user_id,city\n1," + quoteCell(cell), null, CITY, IdType.INTEGER))
                .containsExactly("city:" + expected + "=1");
        if (!cell.startsWith("\"")) {
            assertThat(readPairs("user_id|city\n1|" + cell, null, CITY, IdType.INTEGER))
                    .containsExactly("city:" + expected + "=1");
        }
    }

    @Test
    void takesATagNameAsWrittenAndRefusesPossibleThousands() throws IOException {
        assertThat(readPairs("user_id,tag\n1,2.0\n", null, TableColumns.DEFAULT, IdType.INTEGER))
                .containsExactly("2.0=1");
        assertThatThrownBy(() -> readPairs("user_id;city\n1;25.000\n", null, CITY, IdType.INTEGER))
                .hasMessageContaining("thousands separator");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"golf\",\"ski\"",
                "'golf', 'ski'",
                "[\"golf\",\"ski\"]",
                "[\"golf\"]",
                "[]",
                "{ }",
                "{golf,ski}",
                "[golf, ski]",
                "['golf' 'ski']",
                "('golf',)",
                "[[1, 2], [3]]",
                "{\"sport\": \"golf\"}"
            })
    void refusesAListInACellThatGivesATag(String cell) throws IOException {
        assertThatThrownBy(() -> readPairs("user_id,city\n1," + quoteCell(cell), null, CITY, IdType.INTEGER))
                .hasMessageContainingAll("line 2", "is a list");
        assertThatThrownBy(
                        () -> readPairs("user_id,tag\n1," + quoteCell(cell), null, TableColumns.DEFAULT, IdType.STRING))
                .hasMessageContainingAll("line 2", "is a list");
        assertThat(readPairs("user_id,ignored\n1," + quoteCell(cell), "a", TableColumns.DEFAULT, IdType.INTEGER))
                .containsExactly("a=1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"golf,ski/golf/ski", "ski/golf/golf, ski/golf, polo", "a/b/c/c|a|b", "1/2/1;2", "1/2/3/1,2,3"})
    void refusesCellsThatJoinOtherValuesOfTheirColumn(String cells) {
        assertThatThrownBy(() -> readPairs(formatColumn("city", cells), null, CITY, IdType.INTEGER))
                .hasMessageContaining("is a list");
        assertThatThrownBy(() -> readPairs(formatColumn("tag", cells), null, TableColumns.DEFAULT, IdType.STRING))
                .hasMessageContaining("is a list");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Paris/Paris, TX/Austin, TX",
                "Singapore/Singapore, Singapore",
                "Paris/France/Paris, France/Lyon, France/Rome, Italy",
                "Sports/Sports|Golf/Sports|Golf|Clubs",
                "1/5/1,5"
            })
    void readsValuesThatContainASeparator(String cells) throws IOException {
        assertThat(readPairs(formatColumn("city", cells), null, CITY, IdType.INTEGER))
                .hasSameSizeAs(cells.split("/"));
    }

    @ParameterizedTest
    @CsvSource({
        "is_deleted, true",
        "__deleted, true",
        "deleted_at, 2027-01-08",
        "is_current, 0",
        "change_type, D",
        "_change_type, delete"
    })
    void refusesAnAdditionThatAnotherColumnMarksAsARemoval(String name, String cell) throws IOException {
        String text = "user_id," + name + ",op\n1," + cell;
        assertThatThrownBy(() -> readPairs(text + ",add", "a", TableColumns.DEFAULT, IdType.INTEGER))
                .hasMessageContainingAll("line 2", "op is add", name);
        assertThat(readPairs(text + ",remove", "a", TableColumns.DEFAULT, IdType.INTEGER))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"is_deleted, false", "reason, deleted", "action, remove_from_cart", "action_code, 12", "delta, -1"})
    void letsTheOpColumnDecideBesideOrdinaryData(String name, String cell) throws IOException {
        assertThat(readPairs("user_id,op," + name + "\n1,add," + cell, "a", TableColumns.DEFAULT, IdType.INTEGER))
                .containsExactly("a=1");
    }

    @Test
    void refusesAnOutlierOfALargeInputBeforeItsBatchIsPassedOn() {
        List<String> lines = new ArrayList<>(generateIds("UUID", 20_000));
        for (int index : List.of(15_000, 20_000)) {
            List<String> withOutlier = new ArrayList<>(lines);
            withOutlier.add(index, "Total");
            Set<String> pairs = new TreeSet<>();

            assertThatThrownBy(() -> collectPairs(
                            String.join("\n", withOutlier), "a", TableColumns.DEFAULT, IdType.STRING, pairs))
                    .hasMessageStartingWith("line " + (index + 1) + ": user_id \"Total\"");
            assertThat(pairs.contains("a=Total")).isFalse();
        }
    }

    @Test
    void readsALargeInputThatIsSortedByTheShapeOfItsIds() throws IOException {
        assertThat(readList(String.join("\n", generateIds("UUID", 20_000)) + "\n"
                        + String.join("\n", generateIds("e-mail", 3000))))
                .hasSize(23_000);
    }

    @Test
    @ExpectedToFail(
            reason = "a last row without a line end is ordinary",
            message = "Expecting code to raise a throwable")
    void refusesALastRowThatIsCutInsideItsLastField() {
        assertThatThrownBy(() -> readPairs("user_id,city\n1,Berlin\n2,Ber", null, CITY, IdType.INTEGER))
                .isInstanceOf(InvalidImportException.class);
    }

    @Test
    @ExpectedToFail(
            reason = "only other cells tell a list from a name with a comma",
            message = "Expecting code to raise a throwable")
    void refusesAListWhoseItemsOccurInNoOtherCell() {
        assertThatThrownBy(() -> readPairs(formatColumn("city", "golf,ski/polo"), null, CITY, IdType.INTEGER))
                .hasMessageContaining("is a list");
    }

    @Test
    @ExpectedToFail(reason = "0 is a valid ID", message = "Expecting code to raise a throwable")
    void refusesTheHeaderOfAnUnnamedPandasSeries() {
        assertThatThrownBy(() -> readPairs("0\n1001\n1002\n", "a", TableColumns.DEFAULT, IdType.INTEGER))
                .isInstanceOf(InvalidImportException.class);
    }

    @Test
    @ExpectedToFail(
            reason = "only known names and words mark a removal",
            message = "Expecting code to raise a throwable")
    void refusesARemovalInUnknownWords() {
        assertThatThrownBy(() -> readPairs("user_id,in_audience\n1,false\n", "a", TableColumns.DEFAULT, IdType.INTEGER))
                .hasMessageContaining("suggests a removal");
    }

    @Test
    void refusesAListOfIdsInACell() {
        assertThatThrownBy(() -> readPairs("user_id\n\"[ann, bob]\"\n", "a", TableColumns.DEFAULT, IdType.STRING))
                .hasMessageContaining("is a list");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', quoteCharacter = '`', textBlock = """
            change_type > UPDATE-DELETE
            _change_type > update_preimage
            cdc$operation > 3
            op_code > 1
            IBMSNAP_OPERATION > X
            dml_type > UB
            action > DeleteRow
            event_type > DELETE
            event > user.deleted
            mutation > soft_delete
            sign > -1
            _cdc > {"op": "D", "offset": 7}
            cdc > {type=D}
            meta > {'source': {'table': 'a', 'is_deleted': True}}
            """)
    void refusesARemovalInAnIgnoredColumn(String name, String cell) {
        String text = "user_id,city," + name + "\n1,Paris," + quoteCell(cell);
        assertThatThrownBy(() -> readPairs(text, null, CITY, IdType.INTEGER))
                .hasMessageContainingAll("line 2", "suggests a removal");
        assertThatThrownBy(() -> readPairs(text, "a", TableColumns.DEFAULT, IdType.STRING))
                .hasMessageContainingAll("line 2", "suggests a removal");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', quoteCharacter = '`', textBlock = """
            change_type > UPDATE-INSERT
            change_type > I
            action > buy
            action > NA
            action > drop_off
            call_to_action > Drop by today
            delta > 5
            change > -3
            sign > 1
            event_name > remove_from_cart
            status > not_deleted
            note > Please remove
            url > /account/delete
            grade > D
            change > {"before": 1, "after": 2}
            meta > {"op": "I", "deleted_at": null, "grade": "D", "menu": ["delete"]}
            """)
    void readsARowWhoseIgnoredColumnMarksNoRemoval(String name, String cell) throws IOException {
        String text = "user_id,city," + name + "\n1,Paris," + quoteCell(cell);
        assertThat(readPairs(text, null, CITY, IdType.INTEGER)).containsExactly("city:Paris=1");
        assertThat(readPairs(text, "a", TableColumns.DEFAULT, IdType.STRING)).containsExactly("a=1");
    }

    static Stream<String> listGeneratorNames() {
        return ID_GENERATORS.keySet().stream().sorted();
    }

    @ParameterizedTest
    @MethodSource("listGeneratorNames")
    void refusesAHeaderOfAnyNameAboveGeneratedIds(String generatorName) {
        for (String header : List.of("madid", "$distinct_id", "_COL_0", "?column?", "sha256", "Kundennummer")) {
            for (int idCount : List.of(3, 2000)) {
                String text = header + "\n" + String.join("\n", generateIds(generatorName, idCount));
                assertThatThrownBy(() -> readList(text), "%s, %d IDs", header, idCount)
                        .hasMessageContainingAll("line 1", "could be a header");
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listGeneratorNames")
    void refusesAnOutlierInAnyLineUnlessItIsAllowed(String generatorName) throws IOException {
        for (int idCount : List.of(12, 3000)) {
            for (String outlier : List.of("Total", "anonymous", "s3://bucket/part-0.gz", "5b1e7c20-0d")) {
                List<String> lines = new ArrayList<>(generateIds(generatorName, idCount));
                int index = outlier.length() % 2 == 0 ? idCount / 2 : idCount;
                lines.add(index, outlier);
                String text = "user_id\n" + String.join("\n", lines);

                assertThatThrownBy(() -> readList(text))
                        .hasMessageStartingWith("line " + (index + 2) + ": user_id \"" + outlier + "\" may be no ID");
                assertThat(readPairs(text, "a", TableColumns.DEFAULT.withMixedIds(true), IdType.STRING))
                        .hasSize(idCount + 1);
            }
        }
    }

    @Test
    void refusesSeveralLinesOfTitleAboveAShortList() {
        String text = "# Source: CRM\n# Day: 2027-01-08\n# Rows: 6\n" + String.join("\n", generateIds("UUID", 6));
        assertThatThrownBy(() -> readList(text)).hasMessageContainingAll("line 1", "could be a header");
    }

    @Test
    void countsARepeatedPlaceholderAsOneOutlier() {
        String text = generateIds("UUID", 500).stream().collect(Collectors.joining("\nN/A\n"));
        assertThatThrownBy(() -> readList("user_id\n" + text)).hasMessageContaining("line 3: user_id \"N/A\"");
    }

    @ParameterizedTest
    @MethodSource("listGeneratorNames")
    void readsGeneratedIdsAloneAndBeforeOthers(String generatorName) throws IOException {
        for (int idCount : List.of(1, 2, 5, 50, 2000)) {
            List<String> userIds = generateIds(generatorName, idCount);
            assertThat(readList(String.join("\n", userIds))).hasSize(idCount);
            for (String otherName : listGeneratorNames().toList()) {
                Set<String> mixed = new LinkedHashSet<>(userIds);
                mixed.addAll(generateIds(otherName, idCount / 5 + 1));
                assertThat(readList(String.join("\n", mixed))).hasSameSizeAs(mixed);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "alice\nbob17\ncarol\ndave\neve\nfrank\ngrace\nheidi\nivan\njudy\nmallory",
                "alice\n5b1e7c20-0d4a-4f61-9a35-000000000001\nbob@example.org\n12345",
                "auth0|17\ngoogle-oauth2|18\ngithub|19",
                "auth0|17\nauth0|18\nauth0|19",
                "u1\nu2\nu3\nadmin"
            })
    void readsMixedIds(String text) throws IOException {
        assertThat(readList(text)).hasSize((int) text.lines().count());
    }

    @Test
    void refusesAPipeSeparatedTableWithoutAHeader() {
        assertThatThrownBy(() -> readList(String.join("|25\n", generateIds("UUID", 3)) + "|31"))
                .hasMessageContaining("could belong to the ID");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', quoteCharacter = '`', textBlock = """
            425a68393141592653590001 > bzip2
            fd377a585a000004 > xz
            4f52430a0600 > ORC
            4f626a010416 > Avro
            """)
    void namesABinaryFormat(String hexBytes, String name) throws IOException {
        assertThatThrownBy(() -> BinaryFormats.checkNotBinary(HexFormat.of().parseHex(hexBytes)))
                .hasMessageStartingWith("the input is " + name + ", which");
        assertThat(readList("ORC17\nORC18")).hasSize(2);
    }

    @Test
    @ExpectedToFail(reason = "any text is a valid string ID", message = "Expecting code to raise a throwable")
    void refusesATotalBelowIdsWithoutAShape() {
        assertThatThrownBy(() -> readPairs("user_id\nann\nbob\nTotal\n", "a", TableColumns.DEFAULT, IdType.STRING))
                .hasMessageContaining("line 4");
    }

    @Test
    @ExpectedToFail(reason = "a rounded ID is a valid ID", message = "Expecting code to raise a throwable")
    void refusesLongIdsThatASpreadsheetHasRounded() {
        String table = "user_id\n123456789012345000\n987654321098765000\n555555555512345000\n";

        assertThatThrownBy(() -> readPairs(table, "a", TableColumns.DEFAULT, IdType.INTEGER))
                .isInstanceOf(InvalidImportException.class);
    }

    @Test
    @ExpectedToFail(reason = "pandas writes the integer 2 as 2.0", message = "could not find.*version:2.0=1")
    void keepsTheTrailingZeroOfAVersion() throws IOException {
        assertThat(readPairs(
                        "user_id,version\n1,2.0\n2,2.1\n", null, TableColumns.parse(null, "version"), IdType.INTEGER))
                .contains("version:2.0=1");
    }

    private static List<String> generateIds(String generatorName, int idCount) {
        Random random = new Random(idCount);
        return Stream.generate(() -> ID_GENERATORS.get(generatorName).apply(random))
                .distinct()
                .limit(idCount)
                .toList();
    }

    private static String createToken(Random random, int length) {
        return random.ints('0', 'z' + 1)
                .filter(Character::isLetterOrDigit)
                .limit(length)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }

    private static String quoteCell(String cell) {
        return '"' + cell.replace("\"", "\"\"") + '"';
    }

    /** Returns a table with one row for each of the slash-separated {@code cells}. */
    private static String formatColumn(String name, String cells) {
        return Stream.of(cells.split("/"))
                .map(cell -> "1," + quoteCell(cell) + "\n")
                .collect(Collectors.joining("", "user_id," + name + "\n", ""));
    }

    private static ByteArrayInputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }

    private static Set<String> readList(String text) throws IOException {
        return readPairs(text, "a", TableColumns.DEFAULT, IdType.STRING);
    }

    /** Returns {@code tag=user} for each update. Small blocks make the line numbers of a large input depend on their merge. */
    private static Set<String> readPairs(String text, @Nullable String tag, TableColumns columns, IdType idType)
            throws IOException {
        return collectPairs(text, tag, columns, idType, new TreeSet<>());
    }

    private static Set<String> collectPairs(
            String text, @Nullable String tag, TableColumns columns, IdType idType, Set<String> pairs)
            throws IOException {
        ImportBatch.Sink sink = batch -> {
            for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
                String prefix = update.getTag() + "=";
                IdSet userIds = IdSets.collect(update.getIds());
                if (idType == IdType.STRING) {
                    userIds.listStrings().forEach(userId -> pairs.add(prefix + userId));
                } else {
                    userIds.forEach(userId -> pairs.add(prefix + userId));
                }
            }
        };
        new TableImportReader(
                        openText(text),
                        tag,
                        columns,
                        TableUsage.CSV_IMPORT,
                        IdScheme.of(idType),
                        Runnable::run,
                        10_000,
                        sink)
                .readRows();
        return pairs;
    }
}
