package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.BundleWriter;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

class ImportReadersTest {
    private static final Map<String, Set<Long>> CLEAN_RESULT =
            Map.of("café, bar", Set.of(1L, Long.MAX_VALUE), "b", Set.of(70_000L));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user_id,tag\n1,\"café, bar\"\n70000,b\n9223372036854775807,\"café, bar\"",
                "\uFEFFuser_id;tag\r\n1;café, bar\r\n70000;b\r\n9223372036854775807;cafe\u0301, bar\r\n",
                "Tag\tUser ID\rcafé, bar\t1\rb\t70000\rcafé, bar\t9223372036854775807\r",
                """
                Audience "Q1

                ,Notes,"USER-ID",tag,,
                0,"x
                y",1,"café, bar",,
                ,,,

                1,,70000.0,b
                2,,9223372036854775807,"café, bar"
                """,
                "user_id , tag\n 1 , \"café, bar\" \n\u00A070000 , b \n9223372036854775807, \"café, bar\"\n",
                "op|user_id|tag\nadd|1|café, bar\nadd|5|b\nADD|70000|b\nRemove|5|b\nadd|9223372036854775807|café, bar"
            })
    void readsTablesAsPeopleSaveThem(String text) throws IOException {
        assertThat(readTable(text.getBytes(UTF_8), null)).isEqualTo(CLEAN_RESULT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,2\n",
                "2, 1,2",
                "2\n1\n",
                "\uFEFF1\r\n\r\n 2",
                "Buyers\nID\n1\n\"2\"\n",
                "user_id,op,event\n1,add,remove\n2,add,view\n",
                "user_id,grade,airport,action,deleted\n1,D,DEL,click,0\n2,-,,view,NULL\n",
                "name;user_id\nx;1\ny;2\n",
                "Report,2027-01-09\nname,user_id\nx,1\ny,2\n",
                "user_id,\"total\r\nspend\"\r\n1,5\r\n2,6\r\n",
                "\tuser_id\n0\t1\n1\t2\n",
                "user_id,__DORIS_DELETE_SIGN__,deletion_status,deleted_posts\n1,0,none,1\n2,0,,1\n"
            })
    void readsIdLists(String text) throws IOException {
        assertThat(readTable(text.getBytes(UTF_8), "a")).isEqualTo(Map.of("a", Set.of(1L, 2L)));
    }

    static Stream<Arguments> listInvalidTables() {
        return Stream.of(
                Arguments.of(
                        "title\nuser_id,tag\n1,a\n1.23457E+15,a\n", null, "line 4: user_id \"1.23457E+15\" is in sci"),
                Arguments.of("user_id,tag\n-1,a\n", null, "line 2: user_id \"-1\" is not"),
                Arguments.of("user_id,tag\n1.000,a\n", null, "line 2: user_id \"1.000\" is not"),
                Arguments.of("user_id,tag\n9223372036854775808,a\n", null, "above the largest ID"),
                Arguments.of("user_id,tag\n,a\n", null, "line 2: user_id is empty"),
                Arguments.of("user_id,tag\n1,\n", null, "line 2: tag name is empty"),
                Arguments.of("user_id,tag\n1\n", null, "line 2: the row has 1 field"),
                Arguments.of("user_id,tag\n1,a,b\n", null, "line 2: field 3"),
                Arguments.of("user_id,tag,op\n1,a,delete\n", null, "line 2: op is \"delete\""),
                Arguments.of("user_id,tag,Action\n1,a,add\n1,a,remove\n", null, "line 3: field 3 is \"remove\""),
                Arguments.of("change,user_id\nREMOVE,1\n", "a", "line 2: field 1 is \"REMOVE\""),
                Arguments.of("user_id,tag,x\n1,a,view\n1,a, Delete \n", null, "line 3: field 3 is \"Delete\""),
                Arguments.of("user_id,status\n1,removed\n", "a", "line 2: field 2 is \"removed\""),
                Arguments.of("user_id,Change type\n1,I\n2,D\n", "a", "line 3: field 2 is \"D\""),
                Arguments.of("user_id,action\n1,+\n2,-\n", "a", "line 3: field 2 is \"-\""),
                Arguments.of("user_id,is_deleted\n1,FALSE\n2,TRUE\n", "a", "line 3: field 2 is \"TRUE\""),
                Arguments.of("user_id,removed_at\n1,\n2,2027-01-05\n", "a", "line 3: field 2 is \"2027-01-05\""),
                Arguments.of("user_id,tag,_fivetran_deleted\n1,a,true\n", null, "line 2: field 3 is \"true\""),
                Arguments.of("user_id,_ab_cdc_deleted_at\n1,\n2,2027-01-05\n", "a", "line 3: field 2"),
                Arguments.of("user_id,rowIsDeleted\n1,0\n2,1\n", "a", "line 3: field 2"),
                Arguments.of("user_id,_fivetran_active\n1,t\n2,f\n", "a", "line 3: field 2"),
                Arguments.of("user_id,header__change_oper\n1,I\n2,D\n", "a", "line 3: field 2"),
                Arguments.of("user_id,tag\n2,\\N\n", null, "line 2: tag \"\\N\" stands for a missing value"),
                Arguments.of("user_id\ttag\n2\tNULL\n", null, "missing value"),
                Arguments.of("user_id;tag\n2;#N/A\n", null, "missing value"),
                Arguments.of("user_id\ttag\n2\ta\\\\b\n", null, "two backslashes"),
                Arguments.of(
                        "user_id\ttag\tnote\n1\ta\t\"Best of\n2\ta\tx\n3\ta\ttv 55\"\n",
                        null,
                        "line 2: a pair of quotes"),
                Arguments.of("note|user_id\n\"Best of|1\ntv 55\"|2\n", "a", "line 2: a pair of quotes"),
                Arguments.of("user_id,x,y\n1,\"Best of,\n2,,55\"\n", "a", "line 2: a pair of quotes"),
                Arguments.of("user_id\tx\ty\ttag\tz\n1\t\"Best of\t55\"\ta\tb\n", null, "line 2: the row has 4 fields"),
                // The sample of 32 KiB ends inside the name of the op column.
                Arguments.of(
                        "user_id,tag," + "x".repeat((32 << 10) - 14) + ",op\n1,a,,remove\n",
                        null,
                        "the header must end"),
                Arguments.of("user_id,tag,note\n1,a,\"open\n2,a,x\n", null, "line 2: a quote is opened"),
                Arguments.of("user_id,tag,note\n1, \"a\",\"open\n2,a,x\n", null, "line 2: a quote is opened"),
                Arguments.of("user_id,tag\n1,\"a\"b\n", null, "line 2: malformed quoting"),
                Arguments.of("1,a\nuser_id,tag\n2,a\n", null, "found no header"),
                Arguments.of("a,1\ntag,user_id\nb,2\n", null, "line 1: \"a,1\" could be a title or a row"),
                Arguments.of("Report\n17.0,a\nuser_id,tag\n", null, "line 2: \"17.0,a\" could be a title"),
                Arguments.of("\"a,b\",1\ntag,user_id\n", null, "could be a title"),
                Arguments.of("x,\"a\nb\",1\nname,note,user_id\n", "a", "could be a title"),
                Arguments.of("user_id,\"note\n1,x\n2,55\"\n", "a", "line 1: a quote in the header"),
                Arguments.of("user_id,tag,__DORIS_DELETE_SIGN__\n1,a,1\n", null, "suggests a removal"),
                Arguments.of("user_id,deleteRequested\n1,true\n", "a", "suggests a removal"),
                Arguments.of("user_id,is_not_deleted\n1,false\n", "a", "suggests a removal"),
                Arguments.of("user_id,row_kind\n1,-D\n", "a", "suggests a removal"),
                Arguments.of("user_id\ttag\n1\tmen\\'s\n", null, "a backslash before a quote"),
                Arguments.of("\"[1,8,15]\"\n", "a", "user_id \"[1,8,15]\""),
                Arguments.of("user_id,tag,Tag\n", null, "both mean tag"),
                Arguments.of("17,2024\n18,2024\n", "a", "line 1: field 2"),
                Arguments.of("1,2,x\n", "a", "value 3: user_id \"x\""),
                Arguments.of("1,234,567\n", "a", "thousands separators"),
                Arguments.of("1,".repeat(20_000) + "\n2", "a", "on a single line"),
                Arguments.of("user_id\n1\n", null, "has no tag column"),
                Arguments.of("", null, "the input is empty"),
                Arguments.of("user_id,tag\n1,a\n", "b", "omit one of them"),
                Arguments.of("1\n1,234\n", "a", "line 2: field 2"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidTables")
    void namesTheLineAndCauseOfAnError(String text, String tag, String expected) {
        assertThatThrownBy(() -> readTable(text.getBytes(UTF_8), tag))
                .isInstanceOf(InvalidImportException.class)
                .hasMessageContaining(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"{\\\"k\\\":1}\"",
                "\"tv 55\\\"\"",
                "\"x\\\",y\"",
                "\"\\\"a\\\" C:\\\\\"",
                "\"C:\\\"",
                "\"{\"\"k\"\":\"\"\\\"\"\"\"}\"",
                "\"Flat 2\n12, High Street\nLondon\"",
                "\\N"
            })
    void readsIgnoredFieldsWithDoubledOrEscapedQuotes(String note) throws IOException {
        byte[] bytes = ("user_id,note,tag,other\n1,,a,\n2," + note + ",a,\n3,,a,\n4," + note + ",a,\n").getBytes(UTF_8);
        for (int blockBytes = 1; blockBytes <= bytes.length; blockBytes++) {
            assertThat(readTable(bytes, null, blockBytes)).isEqualTo(Map.of("a", Set.of(1L, 2L, 3L, 4L)));
        }
    }

    @Test
    void quotesResolveAnAmbiguity() throws IOException {
        String text = "\"user_id\",tag,note\n1,\"NULL\",\"x\n2,a,y\"\n3,\"55\\\" tv\",\n4,a\\\\b,\n";
        assertThat(readTable(text.getBytes(UTF_8), null))
                .isEqualTo(Map.of("NULL", Set.of(1L), "55\" tv", Set.of(3L), "a\\\\b", Set.of(4L)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 256})
    void readsTheDefaultSerializationOfRoaring64NavigableMap(int bucketCount) throws IOException {
        long[] userIds =
                LongStream.range(0, bucketCount).map(key -> key << 32 | 7).toArray();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Roaring64NavigableMap.bitmapOf(userIds).serialize(new DataOutputStream(bytes));
        ByteArrayOutputStream bundle = new ByteArrayOutputStream();
        BundleWriter writer = new BundleWriter(bundle);
        writer.writeRoaring64("a", bytes.toByteArray());
        writer.finish();
        Map<String, Set<Long>> tags = new HashMap<>();

        new RoaringImportReader(openContent(bytes.toByteArray()), IdScheme.INTEGER, batch -> applyBatch(batch, tags))
                .readBitmap("a", true);

        assertThat(tags.get("a"))
                .containsExactlyInAnyOrderElementsOf(
                        Arrays.stream(userIds).boxed().toList());
        assertThat(readBundle(bundle.toByteArray())).isEqualTo(tags);
    }

    @Test
    void readsUserIdsFromATable() throws IOException {
        List<Long> userIds = new ArrayList<>();
        TableImportReader.readUserIds(
                openContent("Erasure\nUser ID;request_type\n\"7\";delete\n9.0;Deletion\n".getBytes(UTF_8)),
                IdScheme.INTEGER,
                ids -> ids.forEach(userIds::add));
        assertThat(userIds).containsExactly(7L, 9L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "17,2027\n",
                "user_id,op\n1,remove\n",
                "user_id,tag\n1,a\n",
                "user_id,request_type\n1,delete\n2,access\n",
                "user_id,request_type\n2,access\n",
                "user_id,is_deleted\n1,false\n2,false\n",
                "user_id,deleted_at\n1,\n",
                "user_id,is_current\n1,true\n",
                "user_id,do_not_delete\n1,true\n",
                "user_id,deletion_approved\n1,no\n",
                "user_id,action\n1,insert\n",
                "user_id,delete_requested\n1,\n",
                "user_id,erased\n1,NULL\n",
                "user_id,deleted_at\n1,99991231\n",
                "user_id,deleted_at\n1,19700101\n",
                "user_id,deleted_at\n1,2999-12-31\n",
                "user_id,deleted_at\n1,01-JAN-70\n",
                "user_id,deleted_at\n1,-1\n",
                "user_id,deletion_status\n1,rejected 2026-01-01\n",
                "user_id,deleted_at\n1,2027-01-08 10:00:00\n2,0000-00-00 00:00:00\n",
                "user_id,deleted_at\n1,2027-01-08 10:00:00\n2,1970-01-01 00:00:00\n",
                "user_id,is_deleted\n1,WAHR\n2,FALSCH\n",
                "user_id,is_deleted\n1,1.00\n2,0.00\n",
                "user_id,deletion_status\n1,approved\n2,rejected\n",
                "ann,1\nname,user_id\nbob,2\n"
            })
    void refusesUserIdsFromAnAmbiguousTable(String text) {
        assertThatThrownBy(() ->
                        TableImportReader.readUserIds(openContent(text.getBytes(UTF_8)), IdScheme.INTEGER, _ -> {}))
                .isInstanceOf(InvalidImportException.class);
    }

    @Test
    void explainsWhyAListOfUsersTakesNoTagColumn() {
        assertThatThrownBy(() -> TableImportReader.readUserIds(
                        openContent("user_id,tag\n1,a\n".getBytes(UTF_8)), IdScheme.INTEGER, _ -> {}))
                .hasMessageContaining("each row stands for a whole user")
                .hasMessageNotContaining("the request names a tag");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "is_deleted\n7,true",
                "deletion_status\n7,pending",
                "last_action\n7,click",
                "deleted_at\n7,08.01.2027",
                "deleted_at\n7,2026-03-01 10:11:12.1970",
                "deleted_at\n7,1799500000000"
            })
    void deletesAUserWhoseRowDoesNotSayOtherwise(String text) throws IOException {
        List<Long> userIds = new ArrayList<>();
        TableImportReader.readUserIds(
                openContent(("user_id," + text).getBytes(UTF_8)), IdScheme.INTEGER, ids -> ids.forEach(userIds::add));
        assertThat(userIds).containsExactly(7L);
    }

    @Test
    void readsABitmapWhoseBucketCountEqualsTheGzipSignature() throws IOException {
        Roaring64NavigableMap bitmap = new Roaring64NavigableMap();
        LongStream.range(0, 0x088B1F).forEach(key -> bitmap.addLong(key << 32));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bitmap.serializePortable(new DataOutputStream(bytes));
        List<ImportBatch> batches = new ArrayList<>();

        new RoaringImportReader(openContent(bytes.toByteArray()), IdScheme.INTEGER, batches::add).readBitmap("a", true);

        assertThat(batches.stream().mapToLong(ImportBatch::submittedCount).sum())
                .isEqualTo(0x088B1F);
    }

    @Test
    void refusesOtherEncodings() {
        String text = "user_id,tag\n1,a\n2,café\n";

        assertThatThrownBy(() -> readTable(text.getBytes(ISO_8859_1), null)).hasMessageMatching("line 3: .*UTF-8");
        assertThatThrownBy(() -> readTable(text.getBytes(UTF_16), null)).hasMessageMatching("line 1: .*UTF-16.*");
    }

    @Property(tries = 30)
    void groupingByTagKeepsTheEffectOfRowOrder(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> spellings = List.of("a", "\u00E9", "e\u0301");
        StringBuilder text = new StringBuilder("user_id,tag,op\n");
        Map<String, Set<Long>> expected = new HashMap<>();
        for (int row = 0; row < 300; row++) {
            long userId = random.nextLong(10);
            String tag = spellings.get(random.nextInt(spellings.size()));
            boolean isAdd = random.nextBoolean();
            text.append(userId).append(',').append(tag).append(isAdd ? ",add\n" : ",remove\n");
            Set<Long> members = expected.computeIfAbsent(TagNames.normalize(tag), _ -> new HashSet<>());
            if (isAdd) {
                members.add(userId);
            } else {
                members.remove(userId);
            }
        }

        assertThat(readTable(text.toString().getBytes(UTF_8), null)).isEqualTo(expected);
    }

    @Property(tries = 1500)
    void resultDoesNotDependOnTheBlockBounds(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> lineEnds = List.of("\n", "\r\n", "\r", "\n\n");
        List<String> notes =
                List.of("", "é", "5\" disk", "\"5\\\" disk\"", "\"a\n1,b,add,\r\nc\"", " \"\"\"\r\"\"\" ", "\"\n\n\"");
        StringBuilder text = new StringBuilder("Title\r\nuser_id,tag,op,note\n");
        for (int row = random.nextInt(20); row > 0; row--) {
            text.append(random.nextInt(5))
                    .append(random.nextBoolean() ? ",a" : ",\"é\"")
                    .append(random.nextBoolean() ? ",add," : ",remove,")
                    .append(notes.get(random.nextInt(notes.size())))
                    .append(lineEnds.get(random.nextInt(lineEnds.size())));
        }
        if (random.nextBoolean()) {
            text.insert(
                    random.nextInt(text.indexOf("note\n") + "note\n".length(), text.length() + 1),
                    "\"\n,x".charAt(random.nextInt(4)));
        }
        byte[] bytes = text.toString().getBytes(UTF_8);

        assertThat(readTableOrError(bytes, random.nextInt(1, 60))).isEqualTo(readTableOrError(bytes, bytes.length + 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2,b,\"", "2,b,", "2,b,\"\n"})
    void refusesAnEndlessRowWithItsLine(String rowStart) {
        byte[] bytes = ("user_id,tag,note\n1,a,\n" + rowStart
                        + (rowStart.endsWith("\n") ? "x\n" : "xx").repeat(4 << 20))
                .getBytes(UTF_8);
        assertThatThrownBy(() -> readTable(bytes, null)).hasMessageStartingWith("line 3: ");
    }

    @Test
    void batchesCoverAllRowsAndNameTheLineThroughWhichTheyAreComplete() throws IOException {
        int rowCount = 300_000;
        byte[] bytes = "user_id\n".concat("7\n".repeat(rowCount)).getBytes(UTF_8);
        List<ImportBatch> batches = new ArrayList<>();
        new TableImportReader(
                        openContent(bytes),
                        "a",
                        TableColumns.DEFAULT,
                        TableUsage.CSV_IMPORT,
                        IdScheme.INTEGER,
                        Runnable::run,
                        400_000,
                        batches::add)
                .readRows();

        assertThat(batches).extracting(ImportBatch::submittedCount).containsExactly(131_072L, 68_928L, 100_000L);
        assertThat(batches)
                .extracting(ImportBatch::endPosition)
                .containsExactly("line 1", "line 200001", "line 300001");
    }

    @Test
    void readsEveryGzipMemberAndRefusesADamagedOne() throws IOException {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        members.write(compressText("1\n"));
        int secondOffset = members.size();
        members.write(compressText("2\n3\n"));
        byte[] damaged = members.toByteArray();
        damaged[secondOffset]++;

        assertThat(readTable(members.toByteArray(), "a")).isEqualTo(Map.of("a", Set.of(1L, 2L, 3L)));
        assertThatThrownBy(() -> readTable(damaged, "a")).hasMessageContaining("last complete member");
        for (int length = secondOffset + 1; length < members.size(); length++) {
            byte[] truncated = Arrays.copyOf(members.toByteArray(), length);
            assertThatThrownBy(() -> readTable(truncated, "a")).isInstanceOf(IOException.class);
        }
    }

    @Test
    void readsABundleAndRefusesEveryTruncation() throws IOException {
        byte[] bundle = createBundle();

        assertThat(readBundle(bundle)).isEqualTo(Map.of("a", Set.of(1L, 2L, 70_000L), "empty", Set.of()));
        for (int length = 0; length < bundle.length; length++) {
            byte[] truncated = Arrays.copyOf(bundle, length);
            assertThatThrownBy(() -> readBundle(truncated)).isInstanceOf(InvalidImportException.class);
        }
    }

    @Test
    void mutatedInputIsReadOrRefusedButNeverCrashes() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        byte[] table = "Title\nuser_id,tag,op\n1,\"a, b\",add\r\n22, \"c\",remove\n".getBytes(UTF_8);
        byte[] alphabet = "\"\r\n,; 19e.\0".getBytes(UTF_8);
        int refusedCount = 0;
        for (int round = 0; round < 6000; round++) {
            byte[] bytes = round % 2 == 0 ? table.clone() : createBundle();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                bytes[random.nextInt(bytes.length)] =
                        random.nextBoolean() ? alphabet[random.nextInt(alphabet.length)] : (byte) random.nextInt();
            }
            try {
                assertThat(round % 2 == 0 ? readTable(bytes, null) : readBundle(bytes))
                        .hasSizeLessThan(5);
            } catch (InvalidImportException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(3000, 5900);
    }

    private static byte[] createBundle() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BundleWriter writer = new BundleWriter(bytes);
        writer.write("a", RoaringBitmap.bitmapOf(1, 70_000));
        writer.write("empty", new RoaringBitmap());
        writer.write("a", RoaringBitmap.bitmapOf(2));
        writer.finish();
        return bytes.toByteArray();
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static Map<String, Set<Long>> readTable(byte[] bytes, String tag) throws IOException {
        return readTable(bytes, tag, TableImportReader.BLOCK_BYTES);
    }

    /** Returns the members of the tags, or the message of the error. */
    private static Object readTableOrError(byte[] bytes, int blockBytes) throws IOException {
        try {
            return readTable(bytes, null, blockBytes);
        } catch (InvalidImportException e) {
            // The rest of FastCSV's message counts lines from the start of the block.
            return e.getMessage().replaceFirst("(?s)(malformed quoting).*", "$1");
        }
    }

    private static Map<String, Set<Long>> readTable(byte[] bytes, String tag, int blockBytes) throws IOException {
        Map<String, Set<Long>> tags = new HashMap<>();
        new TableImportReader(
                        openContent(bytes),
                        tag,
                        TableColumns.DEFAULT,
                        TableUsage.CSV_IMPORT,
                        IdScheme.INTEGER,
                        ForkJoinPool.commonPool(),
                        blockBytes,
                        batch -> applyBatch(batch, tags))
                .readRows();
        return tags;
    }

    private static Map<String, Set<Long>> readBundle(byte[] bytes) throws IOException {
        Map<String, Set<Long>> tags = new HashMap<>();
        new RoaringImportReader(openContent(bytes), IdScheme.INTEGER, batch -> applyBatch(batch, tags)).readBundle();
        return tags;
    }

    private static InputStream openContent(byte[] bytes) throws IOException {
        return new ImportBody(new ByteArrayInputStream(bytes)).openContent();
    }

    private static void applyBatch(ImportBatch batch, Map<String, Set<Long>> tags) {
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            Set<Long> members = tags.computeIfAbsent(update.getTag(), _ -> new HashSet<>());
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                ids.forEachId(update.getKind() == UpdateBatch.Kind.ADD ? members::add : members::remove);
            }
        }
    }
}
