package io.orthant.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Profile tables and events, with both types of ID. */
@ParameterizedClass
@EnumSource(IdType.class)
class RowImportTest {
    @TempDir
    static Path directory;

    static LocalCluster cluster;
    static OrthantClient client;
    static Shell shell;

    @Parameter
    IdType idType;

    @BeforeParameterizedClassInvocation
    static void startCluster(IdType type) throws IOException {
        cluster = LocalCluster.start(
                directory.resolve(type.name()),
                LocalClusterOptions.ofFreePorts(1).withHeap("384m").withIdType(type));
        client = cluster.createClientBuilder().build();
        client.setTimeZone(ZoneId.of("Asia/Tokyo"));
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
        shell.setVariable("XDG_CACHE_HOME", directory.toString());
    }

    @AfterParameterizedClassInvocation
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void upsertKeepsTheLastRowOfEachUser() {
        TableColumns columns =
                TableColumns.parse(null, "country,sport").withRules(RowRules.ofProfiles(List.of("age"), true, "+"));
        String header = "user_id,country,sport,age\n";
        importTable(columns, false, header + "1,DE,golf+ski,20\n2,DE,golf,30.5\n3,US,ski,40\n4,US,golf,50\n");

        importTable(columns, false, header + "1,US,golf+judo,99\n2,,,\n3,DE,ski,\n1,FR,ski+polo,21\n3,US,judo,41\n");

        assertThat(client.count("country:FR AND sport:ski AND sport:polo AND age == 21"))
                .isEqualTo(1);
        assertThat(client.count("country:US AND (sport:judo AND age == 41 OR sport:golf AND age == 50)"))
                .isEqualTo(2);
        assertThat(client.count("SUM(country:*) == 1")).isEqualTo(3);
        assertThat(client.count("SUM(sport:*) == 1")).isEqualTo(2);
        assertThat(client.count("SUM(sport:*) == 2")).isEqualTo(1);
        assertThat(client.count("age")).isEqualTo(3);
    }

    @Test
    void changedRowsNeedAMode() throws IOException {
        Files.writeString(directory.resolve("first.csv"), "user_id,home town\n1,Bonn\n2,Bonn\n");
        Files.writeString(directory.resolve("changes.csv"), "user_id,home town\n1,Lyon\n");
        shell.runOrthant("import", "first.csv", "--tag-columns", "home town");

        assertThat(shell.tryOrthant("import", "changes.csv", "--tag-columns", "home town")
                        .errors())
                .contains("2 users have one tag", "--upsert", "nothing was imported");
        assertThat(client.listTags("home town:", null, 10).tags()).hasSize(1);

        shell.runOrthant("import", "changes.csv", "--tag-columns", "home town", "--append");
        assertThat(client.count("'home town:Bonn' AND 'home town:Lyon'")).isEqualTo(1);
        // The column now has several tags per user, so a further row is no longer ambiguous.
        shell.runOrthant("import", "first.csv", "--tag-columns", "home town");
    }

    @Test
    void replaceOfAPrefixTakesValuesAndEmptiesOtherTags() throws IOException {
        Files.writeString(directory.resolve("scores.csv"), "user_id,model,score\n1,a,0.5\n2,a,2\n1,b,7\n");
        Files.writeString(directory.resolve("new-scores.csv"), "user_id,model,score\n1,a,0.25\n3,c,4\n");
        Files.writeString(directory.resolve("wide.csv"), "user_id,ml:a,ml:d\n1,9,\n2,8,1\n");
        String command = "$ORTHANT import %s --replace-prefix ml: --tag-template '%s{model}' --sum score";
        shell.runScript(command.formatted("scores.csv", "ml:"));

        shell.runScript(command.formatted("new-scores.csv", "ml:"));
        assertThat(shell.runScript(command.formatted("scores.csv", "other:") + " 2>&1 || true"))
                .contains("is not among the replaced tags", "nothing was imported");
        assertThat(client.countAll(List.of("ml:a == 0.25", "ml:c == 4", "ANY(ml:*)", "ml:b"), QueryOptions.DEFAULT)
                        .counts())
                .containsExactly(1, 1, 2, 0);

        shell.runOrthant("import", "wide.csv", "--replace-prefix", "ml:", "--value-columns", "ml:a,ml:d");
        assertThat(client.countAll(List.of("SUM(ml:*) == 9", "ml:c"), QueryOptions.DEFAULT)
                        .counts())
                .containsExactly(2, 0);
    }

    @Test
    void eventsWhoseNamesExceedOneRecordLoadInParts() {
        String prefix = "long".repeat(55);
        int tagCount = 10_000;
        TableColumns columns = TableColumns.DEFAULT.withRules(RowRules.ofEvents(prefix + ":{page}", null, true));
        String rows = IntStream.range(0, 2 * tagCount)
                .mapToObj(row -> "1," + row % tagCount + "\n")
                .collect(Collectors.joining());
        importTable(columns, false, "user_id,page\n2,last\n");

        assertThatThrownBy(() -> importTable(columns, false, "user_id,page\n" + rows + "1,last\n"))
                .hasMessageContainingAll("has members already", "nothing was imported");
        assertThat(client.listTags(prefix, null, 10).tags()).hasSize(1);

        importTable(columns, false, "user_id,page\n" + rows);
        assertThat(client.count("SUM(" + prefix + ":*) == " + 2 * tagCount)).isEqualTo(1);
        assertThat(client.dropPrefix(prefix)).isEqualTo(tagCount + 1);
    }

    @Test
    void failedFormulaIsNoMissingNumber() {
        TableColumns columns = TableColumns.DEFAULT.withRules(RowRules.ofEvents("formula", "amount", false));

        assertThatThrownBy(() -> importTable(columns, false, "user_id,amount\n1,5\n1,#DIV/0!\n"))
                .hasMessageContainingAll("line 3", "#DIV/0!", "nothing was imported");
        importTable(columns, false, "user_id,amount\n1,5\n1,#N/A\n");
        assertThat(client.count("formula == 5")).isEqualTo(1);
    }

    @Test
    void replaceDiscardsTheValuesOfOtherUsers() {
        TableColumns columns =
                TableColumns.parse(null, "plan").withRules(RowRules.ofProfiles(List.of("score"), false, null));
        importTable(columns, false, "user_id,plan,score\n1,a,1\n2,b,2\n");

        importTable(columns, true, "user_id;plan;score\n1;7,00;-2,5\n3;c;\n");

        assertThat(client.count("score == -2.5 AND plan:7")).isEqualTo(1);
        assertThat(client.count("score")).isEqualTo(1);
        assertThat(client.count("ANY(plan:*)")).isEqualTo(2);
    }

    @Test
    void sumsSpanFilesAndNeedAModeForExistingTags() throws IOException {
        Files.writeString(
                directory.resolve("a.csv"),
                "user_id,ts,amount\n1,2027-01-08T15:00:00Z,0.1\n1,2027-01-08 23:59:59,5\n2,2027-01-09,\n");
        Files.writeString(
                directory.resolve("b.csv"), "amount,ts,user_id\n0.2,1799452800000,1\n7,2027-01-09 09:00+09,3\n");
        String command = "$ORTHANT import --tag-template 'spend:{ts:date}' --sum amount ";

        shell.runScript(command + "a.csv b.csv");
        assertThat(client.count("spend:2027-01-09 == 0.3 AND spend:2027-01-08 == 5"))
                .isEqualTo(1);
        assertThat(client.count("spend:2027-01-09")).isEqualTo(2);

        assertThat(shell.runScript("! " + command + "b.csv 2>&1"))
                .contains(
                        "\"spend:2027-01-09\" has members already; pass --replace",
                        "--increment",
                        "nothing was imported");
        shell.runScript(command + "b.csv --increment && " + command + "b.csv --increment");
        assertThat(client.count("spend:2027-01-09 == 0.7 OR spend:2027-01-09 == 21"))
                .isEqualTo(2);

        shell.runScript(command + "b.csv --replace");
        assertThat(client.count("spend:2027-01-09 == 0.2 AND spend:2027-01-08 == 5"))
                .isEqualTo(1);
    }

    @Test
    void repeatedCommandContinuesAFailedIncrement() throws IOException {
        Files.writeString(directory.resolve("large.csv"), "user_id,amount\n1,9e11\n");
        Files.writeString(directory.resolve("more.csv"), "user_id,amount\n1,2e11\n2,3\n");
        String command = "$ORTHANT import --tag-template total --sum amount ";
        shell.runScript(command + "large.csv");

        assertThat(shell.runScript("! " + command + "more.csv --increment 2>&1"))
                .contains("200000000000 for the user \"1\" of the tag \"total\"");
        assertThat(shell.runScript("! " + command + "more.csv --increment 2>&1"))
                .contains("continuing the unfinished");

        assertThat(client.count("total == 3")).isEqualTo(1);
    }

    @Test
    void incrementIdRefusesOtherSumsAndAppliesReorderedRowsOnce() {
        int userCount = 100_000;
        RowRules rules = RowRules.ofEvents("reordered:{page}", null, true).withIncrementId("late.csv");
        TableColumns columns = TableColumns.DEFAULT.withRules(rules);
        for (IntUnaryOperator userOfRow : List.<IntUnaryOperator>of(row -> row / 3, row -> row % userCount)) {
            importTable(
                    columns,
                    false,
                    IntStream.range(0, 3 * userCount)
                            .mapToObj(row -> (100_000 + 7 * userOfRow.applyAsInt(row)) + ",start-page\n")
                            .collect(Collectors.joining("", "user_id,page\n", "")));
        }
        String table = "user_id,page\n100000,start-page\n";

        assertThatThrownBy(() -> importTable(columns, false, table))
                .hasMessageContainingAll("was used for other sums", "nothing was imported");
        importTable(
                columns.withRules(
                        RowRules.ofEvents("measure:{page}", null, true).withIncrementId("late.csv")),
                false,
                table);

        assertThat(client.count("SUM(reordered:*) == 3")).isEqualTo(userCount);
        assertThat(client.count("SUM(measure:*) == 1")).isEqualTo(1);
    }

    @Test
    void incrementAcceptsTheCorrectionOfAnInvalidFile() throws IOException {
        String command = "$ORTHANT import --tag-template corrected --sum amount --increment corrected.csv";
        Files.writeString(directory.resolve("corrected.csv"), "user_id,amount\n1,five\n");
        shell.runScript("! " + command);

        Files.writeString(directory.resolve("corrected.csv"), "user_id,amount\n1,5\n");
        shell.runScript(command);

        assertThat(client.count("corrected == 5")).isEqualTo(1);
    }

    @Test
    void sumsBeyondTheHeapApplyOncePerIncrementId() {
        int userCount = 150_000;
        String table = IntStream.range(0, 2 * userCount)
                .mapToObj(row -> (100_000 + row % userCount) + "," + (row % 2) + "\n")
                .collect(Collectors.joining("", "user_id,page\n", ""));
        RowRules rules = RowRules.ofEvents("visits:{page}", null, true);

        importTable(TableColumns.DEFAULT.withRules(rules), false, table);
        for (String incrementId : List.of("first", "first", "second")) {
            importTable(TableColumns.DEFAULT.withRules(rules.withIncrementId(incrementId)), false, table);
        }

        assertThat(client.count("visits:0 == 6")).isEqualTo(userCount / 2);
        assertThat(client.count("SUM(visits:*) == 6")).isEqualTo(userCount);
    }

    @Test
    void invalidCellNamesItsLineAndLoadsNothing() {
        TableColumns values = TableColumns.DEFAULT.withRules(RowRules.ofProfiles(List.of("invalid"), false, null));
        TableColumns events = TableColumns.DEFAULT.withRules(RowRules.ofEvents("invalid{ts:date}", "amount", false));

        assertThatThrownBy(() -> importTable(values, false, "user_id,invalid\n1,5\n2,$7\n"))
                .hasMessageContaining("line 3: the value \"$7\" of \"invalid\" is not a number");
        assertThatThrownBy(() -> importTable(values, false, "user_id;invalid\n1;5\n2;1.234\n"))
                .hasMessageContaining("line 3: the value \"1.234\" of \"invalid\" could have a decimal or a thousands");
        assertThatThrownBy(() -> importTable(events, false, "user_id,ts,amount\n1,2027-01-09,1\n2,1/2/2027,1\n"))
                .hasMessageContaining("line 3: the value \"1/2/2027\" of \"ts\" is not a time");
        assertThatThrownBy(
                        () -> importTable(events, false, "user_id,ts,amount\n1,2027-01-09,9e11\n1,2027-01-09,9e11\n"))
                .hasMessageContaining("line 3: up to this line, the values of user 1 add up to 1800000000000");

        assertThatThrownBy(() -> client.count("invalid")).hasMessageContaining("unknown");
        assertThatThrownBy(() -> client.count("invalid2027-01-09")).hasMessageContaining("unknown");
    }

    private static void importTable(TableColumns columns, boolean replaces, String table) {
        client.importData(
                new ImportParameters(ImportFormat.CSV, null, replaces, false, columns), table.getBytes(UTF_8));
    }
}
