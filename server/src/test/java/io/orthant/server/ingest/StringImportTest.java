package io.orthant.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.BundleWriter;
import io.orthant.client.api.IdType;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import io.orthant.server.ingest.format.RoaringImportReader;
import io.orthant.server.ingest.format.TableImportReader;
import io.orthant.server.ingest.format.TableUsage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class StringImportTest {
    /** All IDs of one length collide. */
    private static final IdScheme SCHEME = new IdScheme(IdType.STRING, utf8 -> utf8.length);

    private final Map<String, Set<String>> tags = new HashMap<>();

    @Test
    void keepsCollidingIdsApartAndAppliesRowsInOrder() throws IOException {
        readTable(
                "\uFEFFReport\r\nuser_id,tag,op\r\n007,a,add\r\n7,a,add\r\nann,a,add\r\nAnn,a,add\r\nann,a,remove\r\n"
                        + "bob,a,remove\r\n bob ,a,add\r\n\"Doe, \"\"J\"\"\",b,add\r\n\"NULL\",b,add\r\n12e45,b,add\r\n",
                null,
                TableUsage.CSV_IMPORT);
        assertThat(tags)
                .isEqualTo(Map.of("a", Set.of("007", "7", "Ann", "bob"), "b", Set.of("Doe, \"J\"", "NULL", "12e45")));
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesAVeryLongFirstLineAtOnce() {
        for (String line : List.of("x".repeat(2000), "ab ".repeat(9000) + "x")) {
            assertThatThrownBy(() -> readTable(line + "\nann\n", "a", TableUsage.ID_IMPORT))
                    .isInstanceOf(InvalidImportException.class);
        }
    }

    @Test
    void readsEachLineOfAnIdListVerbatim() throws IOException {
        List<String> userIds =
                List.of("ann", "id", "user", "a,b", "\"quoted\"", "\"open", "auth0|1", "größe", "-42", "x".repeat(256));
        readTable(String.join("\n", userIds), "a", TableUsage.ID_IMPORT);
        readTable("ID\nann\n", "b", TableUsage.ID_IMPORT);
        assertThat(tags).isEqualTo(Map.of("a", Set.copyOf(userIds), "b", Set.of("ann")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', textBlock = """
        email/ann@example.org > could be a header or an ID
        ann/user_id/bob > could be a title or a row
        ann,bob > could belong to the ID
        uid,name/7,Ann > could belong to the ID
        "ann"/"bob" > could belong to the ID
        ann/NULL > stands for a missing value
        ann/1.23457E+18 > scientific notation
        ann/b\uFFFDb > is not valid UTF-8
        ann/b\7b > control character
        """)
    void refusesAmbiguousInput(String lines, String cause) {
        assertThatThrownBy(() -> readTable(lines.replace('/', '\n'), "a", TableUsage.ID_IMPORT))
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', quoteCharacter = '`', textBlock = """
        user_id/ann/user_id/bob > line 3: user_id "user_id" looks like a header
        "user_id","note"/"ann",""/"user_id","note" > line 3: user_id "user_id" looks like a header
        user_id,note/ann,x/note,user_id/y,bob > line 3: user_id "note" looks like a header
        "id"/"ann"/\uFEFF"id" > looks like a header
        "user_id","note"/"String","Nullable(String)"/"ann","" > line 2
        user_id/---------/ann > underline
        user_id/ann/(1 row) > row count
        {"id":"ann"}/{"id":"bob"} > the output of another program
        'user_id'/'ann' > the output of another program
        user_id=ann/user_id=bob > the output of another program
        customerId/ann > could be a header or an ID
        name/ann > could be a header or an ID
        Member-ID/ann > could be a header or an ID
        customer|score/ann|5 > could belong to the ID
        user_id/-1.2345678901234568e+18 > scientific notation
        user_id/1.2345678901234568E18 > scientific notation
        user_id/17.0 > floating-point column
        user_id/"CORP\\\\ann" > two backslashes
        user_id/o\\'brien > a backslash before a quote
        """)
    void refusesALineThatMayBeNoUser(String lines, String cause) {
        assertThatThrownBy(() -> readTable(lines.replace('/', '\n'), "a", TableUsage.CSV_IMPORT))
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', quoteCharacter = '`', textBlock = """
        user_id,"total/spend"/ann,5 > ann
        user_id;/ann; > ann
        user_id,note/note,x/text,y > note text
        user_id/"user_id"/"17.0" > user_id 17.0
        astrid/david > astrid david
        user|ann/user|bob > user|ann user|bob
        user_id/CORP\\tom/1.5/12e45 > CORP\\tom 1.5 12e45
        """)
    void readsIdsThatResembleOtherLines(String lines, String userIds) throws IOException {
        readTable(lines.replace('/', '\n'), "a", TableUsage.CSV_IMPORT);
        assertThat(tags).isEqualTo(Map.of("a", Set.of(userIds.split(" "))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[\n  \"ann\",\n  \"bob\"\n]",
                "\n[\n\"ann\"\n]",
                "[\"ann\"]",
                "[\n  17\n]",
                "[ \"ann\",\n  \"bob\" ]",
                "['ann',\n 'bob']",
                "[\n\t{\"id\":\"ann\"},\n\t{\"id\":\"bob\"}\n]",
                "{\n  \"user_id\":{\n    \"0\":\"ann\"\n  }\n}",
                "{'id': 'ann'}\n{'id': 'bob'}",
                "const ids = [\n  \"ann\"\n];",
                "'ann',\n'bob'",
                "ann,\nbob",
                "<table border=\"1\">\n  <thead>\n    <tr>\n      <th>email</th>",
                "<?xml version='1.0'?>\n<data>\n  <row>",
                "<ids>\n<id>ann</id>\n</ids>",
                "<ids>\n<item id='ann'/>",
                "- ann\n- bob",
                "---\nids:\n  - ann",
                "+-----+\n| ann |\n+-----+",
                "shape: (1, 1)\n┌─────┐\n│ ann │",
                "  user_id\n0     ann\n1     bob",
                " user_id\n0 ann\n1 bob",
                "   user_id\n0      ann\n1       cy\n..     ...\n99     bob",
                "0    ann\n1    bob\ndtype: object",
                "      handle\n0        ann\n1        bob",
                "  user_id  score\n0     ann      5",
                "user_id requested_on\nann 2027-01-08",
                "Report\n\nday user_id\n2027-01-08 ann",
                "customer_id day\nann Monday",
                "User ID  Score\nann      5",
                "email since\nann@example.org 2027",
                "INSERT INTO users (user_id) VALUES\n('ann')"
            })
    void refusesStructuredTextAsAListOfIds(String text) {
        for (TableUsage usage : TableUsage.values()) {
            assertThatThrownBy(() -> readTable(text, "a", usage)).hasMessageContaining("one plain ID per line");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{550e8400-e29b-41d4-a716-446655440000}\n{123e4567-e89b-12d3-a456-426614174000}",
                "[2001:db8::1]\n[::1]",
                "[clan]ann\n[17]bob\n{}\n[",
                "[17]ann\n[18]bob",
                "{tenant}:17\n{tenant}:18",
                "<ann@example.org>\n<bob@example.org>",
                "<ann>\n<bob>",
                "Ann Lee <ann@example.org>\nBob <bob@example.org>",
                "Guest User\nAnn Lee\nAstrid Name",
                "user 17\ncustomer 18",
                "id 17\nuid 18",
                "uid ann\nuid bob",
                "1234 5678 9012\n2234 5678 9012",
                "12 Main St\n7 High St",
                "AB  123\nCD  456",
                "user_id:17\nanonymous_id:18\nuser_id_19",
                "+/8=\n/+A=\n----\n-_-_",
                "+1 555 0100\n-42\n- x",
                "'t Hart\no'brien"
            })
    void readsIdsWithSpacesAndBrackets(String text) throws IOException {
        readTable(text, "a", TableUsage.ID_IMPORT);
        readTable("user_id\n" + text, "b", TableUsage.CSV_IMPORT);
        Set<String> userIds = Set.of(text.split("\n"));
        assertThat(tags).isEqualTo(Map.of("a", userIds, "b", userIds));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ann 2027-01-09\nbob 2027-01-10",
                "ann 1/9/2027\nbob\ncy 1/10/2027",
                "ann@example.org 5",
                "ann 1799524740\nbob 1799524741",
                "ann Jan 9 2027",
                "17 550e8400-e29b-41d4-a716-446655440000"
            })
    void refusesATableWithSingleSpacesAndNoHeader(String text) throws IOException {
        for (TableUsage usage :
                List.of(TableUsage.CSV_IMPORT, TableUsage.USER_DELETION, TableUsage.USER_UNSUPPRESSION)) {
            assertThatThrownBy(() -> readTable(text, "a", usage))
                    .hasMessageContainingAll("one plain ID per line", "spaces", "header user_id");
        }

        readTable(text, "a", TableUsage.ID_IMPORT);
        readTable("user_id\n" + text, "b", TableUsage.USER_DELETION);
        Set<String> userIds = Set.of(text.split("\n"));
        assertThat(tags).isEqualTo(Map.of("a", userIds, "b", userIds));
    }

    @Test
    void needsAFormatOnlyForAnImportWhoseIdsMostlyHaveSpaces() throws IOException {
        String text = "Ann Lee\nBob <bob@example.org>";
        assertThatThrownBy(() -> readTable(text, "a", TableUsage.CSV_IMPORT))
                .hasMessageContaining("set the format to ids");

        readTable("user_id\n" + text, "a", TableUsage.USER_DELETION);
        readTable("Ann Lee\n bob \n", "b", TableUsage.CSV_IMPORT);
        assertThat(tags).isEqualTo(Map.of("a", Set.of(text.split("\n")), "b", Set.of("Ann Lee", "bob")));
    }

    @Test
    void readsRightAlignedIdsAndQuotedOnesThatResembleNumberedRows() throws IOException {
        readTable("user_id\n    ann\n robert", "a", TableUsage.CSV_IMPORT);
        readTable("user_id\n\"0  ann\"\n\"1  bob\"", "b", TableUsage.CSV_IMPORT);
        assertThat(tags).isEqualTo(Map.of("a", Set.of("ann", "robert"), "b", Set.of("0  ann", "1  bob")));
    }

    @Test
    void readsEveryIdOfATextExport() throws IOException {
        List<String> userIds = List.of("ann", "\uFFFEann", "ann\uFEFF", "17.0", "a\\\\b", "o\\'b", "\uD83D\uDC00");
        readTable(String.join("\n", userIds), "a", TableUsage.ID_IMPORT);
        assertThat(tags).isEqualTo(Map.of("a", Set.copyOf(userIds)));
    }

    @Test
    void readsATableWithOnlyTheNamedIdColumn() throws IOException {
        readTable("customer_id\nann\n", "a", TableColumns.parse("customer_id", null), TableUsage.CSV_IMPORT);
        assertThat(tags).isEqualTo(Map.of("a", Set.of("ann")));
    }

    @Test
    void refusesARowAboveTheHeaderWhoseFirstAttributeIsMissing() {
        TableColumns columns = TableColumns.parse(null, "gender,country");
        assertThatThrownBy(() -> readTable("ann,,DE\nuser_id,gender,country\n", null, columns, TableUsage.CSV_IMPORT))
                .hasMessageContaining("could be a title or a row");
    }

    @Test
    void readsABundleWithSeveralIdTables() throws IOException {
        List<String> userIds =
                IntStream.range(0, 70_000).mapToObj(index -> "u" + index).toList();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BundleWriter bundle = new BundleWriter(bytes);
        bundle.write(
                userIds,
                Map.of(
                        "all",
                        RoaringBitmap.bitmapOfRange(0, 70_000),
                        "few",
                        RoaringBitmap.bitmapOf(0, 65_535, 65_536),
                        "empty",
                        new RoaringBitmap()));
        bundle.finish();
        readBundle(bytes, IdScheme.of(IdType.STRING));
        assertThat(tags)
                .isEqualTo(Map.of(
                        "all", new HashSet<>(userIds), "few", Set.of("u0", "u65535", "u65536"), "empty", Set.of()));
        assertThatThrownBy(() -> readBundle(bytes, IdScheme.INTEGER))
                .hasMessageContaining("needs a cluster of string IDs");
    }

    @Test
    void refusesAnIndexPastTheIdTable() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BundleWriter bundle = new BundleWriter(bytes);
        bundle.write(List.of("ann"), Map.of());
        bundle.write("a", RoaringBitmap.bitmapOf(1));
        bundle.finish();
        assertThatThrownBy(() -> readBundle(bytes, SCHEME))
                .hasMessageContaining("the index 1, but the ID table has 1 IDs");
    }

    private void readBundle(ByteArrayOutputStream bytes, IdScheme scheme) throws IOException {
        new RoaringImportReader(new ByteArrayInputStream(bytes.toByteArray()), scheme, this::applyBatch).readBundle();
    }

    private void readTable(String text, @Nullable String tag, TableUsage usage) throws IOException {
        readTable(text, tag, TableColumns.DEFAULT, usage);
    }

    private void readTable(String text, @Nullable String tag, TableColumns columns, TableUsage usage)
            throws IOException {
        new TableImportReader(
                        new ByteArrayInputStream(text.getBytes(UTF_8)),
                        tag,
                        columns,
                        usage,
                        SCHEME,
                        Runnable::run,
                        TableImportReader.BLOCK_BYTES,
                        this::applyBatch)
                .readRows();
    }

    private void applyBatch(ImportBatch batch) {
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            Set<String> members = tags.computeIfAbsent(update.getTag(), _ -> new HashSet<>());
            IdSets.collect(update.getIds()).listStrings().stream()
                    .map(StringId::toString)
                    .forEach(update.getKind() == UpdateBatch.Kind.ADD ? members::add : members::remove);
        }
    }
}
