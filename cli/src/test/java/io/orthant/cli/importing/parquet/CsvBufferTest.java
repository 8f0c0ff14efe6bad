package io.orthant.cli.importing.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.IdType;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.format.TableImportReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class CsvBufferTest {
    private static final List<String> FRAGMENTS = List.of(
            "\\",
            "\\\\",
            ",",
            ";",
            "|",
            "\"",
            "'",
            "N",
            "NULL",
            "user_id",
            "17",
            ".0",
            "-",
            "---",
            "long",
            "(3 rows)",
            "é",
            "a b",
            "x\uFEFF");

    @Test
    void nodeReadsEachTextIdAsWrittenExceptForALeadingByteOrderMark() throws IOException {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            boolean hasOtherColumn = random.nextInt(3) == 0;
            CsvBuffer csv = new CsvBuffer();
            csv.appendColumnName("user_id", true);
            if (hasOtherColumn) {
                csv.appendColumnName("note", false);
            }
            csv.endHeader();
            Set<String> expected = new HashSet<>();
            for (int rowCount = random.nextInt(1, 4); rowCount > 0; rowCount--) {
                String userId = createText(random);
                expected.add(userId);
                csv.appendTextId(
                        (List.of("", "", "\uFEFF", " \uFEFF").get(random.nextInt(4)) + userId).getBytes(UTF_8));
                if (hasOtherColumn) {
                    csv.appendText(createText(random).getBytes(UTF_8));
                }
                csv.endRow();
            }
            ByteArrayOutputStream table = new ByteArrayOutputStream();
            csv.drainTo(table);
            Set<String> actual = new HashSet<>();

            List<String> ignoredColumns = TableImportReader.readUnsuppressedUserIds(
                    new ByteArrayInputStream(table.toByteArray()),
                    IdScheme.of(IdType.STRING),
                    userIds -> userIds.listStrings().forEach(userId -> actual.add(userId.toString())));

            assertThat(actual).as("seed %d, table %s", seed, table).isEqualTo(expected);
            assertThat(ignoredColumns).isEqualTo(hasOtherColumn ? List.of("note") : List.of());
        }
    }

    private static String createText(Random random) {
        return random.ints(random.nextInt(1, 5), 0, FRAGMENTS.size())
                .mapToObj(FRAGMENTS::get)
                .collect(Collectors.joining());
    }
}
