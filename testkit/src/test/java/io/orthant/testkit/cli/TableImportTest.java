package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.QueryOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parquet, zstd and tables of user attributes, through {@code bin/orthant}. */
class TableImportTest {
    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @AutoClose
    static OrthantClient client;

    static Shell shell;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"), LocalClusterOptions.ofFreePorts(1).withHeap("256m"));
        client = cluster.createClientBuilder().build();
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
        shell.setVariable(
                "TABLES", Path.of("src/test/resources/tables").toAbsolutePath().toString());
    }

    @ParameterizedTest
    @CsvSource({
        "$ORTHANT import $TABLES/pairs.parquet",
        "$ORTHANT import $TABLES/pairs.csv.zst",
        "gzip < $TABLES/pairs.parquet | $ORTHANT import -"
    })
    void importsPairs(String command) throws IOException {
        client.dropTag("pair:1");

        assertThat(shell.runScript(command)).contains("3,000 pairs");

        assertThat(client.count("pair:1")).isEqualTo(1500);
    }

    @Test
    void importsEachItemOfAParquetList() throws IOException {
        assertThat(shell.runScript("$ORTHANT import $TABLES/lists.parquet --tag-columns sports,sizes"))
                .contains("6 pairs");

        assertThat(client.count("sports:golf AND sizes:7")).isEqualTo(2);
        assertThat(client.count("\"sports:a,b\" AND sizes:25")).isEqualTo(1);
    }

    @Test
    void readsTheItemsOfAnUnsignedListWithoutASign() throws IOException {
        shell.runScript("$ORTHANT import $TABLES/unsigned-lists.parquet --tag-columns u32,u64");

        assertThat(client.count("u32:4000000000 AND u64:18000000000000000000")).isEqualTo(1);
    }

    @Test
    void refusesAnInt96TimeWhoseDateDependsOnItsUnknownZone() throws IOException {
        String command = "$ORTHANT import $TABLES/int96.parquet --tag-template 'int96:{ts:date}' --time-zone ";

        assertThat(shell.runScript("! " + command + "America/New_York 2>&1"))
                .contains("could be on 2027-01-09 or on 2027-01-08", "--time-zone");
        shell.runScript(command + "Europe/Berlin");

        assertThat(client.count("int96:2027-01-09")).isEqualTo(1);
    }

    @Test
    void importsParquetWithAnUnnamedColumn() throws IOException {
        shell.runScript("$ORTHANT import $TABLES/unnamed.parquet --tag unnamed");

        assertThat(client.listUsers("unnamed", 10, QueryOptions.DEFAULT).userIds())
                .containsExactly(17, 42);
    }

    @Test
    void replacesAllValuesOfTheColumnsFromADirectory() throws IOException {
        shell.runScript("$ORTHANT import $TABLES/users.parquet --id-column uid --tag-columns gender,age");
        assertThat(client.count("gender:f AND age:18")).isEqualTo(20);
        assertThat(client.count("ANY(gender:*)")).isEqualTo(2000);

        shell.runScript("""
                mkdir parts
                printf 'Report\\n\\nGender;UID\\nf;1\\n\\nNULL;2\\n;3\\n' > parts/part-0.csv
                printf 'uid,gender,status\\n4,x,deleted\\n5,f,\\n' | gzip > parts/part-1.csv.gz
                $ORTHANT import parts --id-column uid --tag-columns gender --replace --allow-shrink
                """);

        assertThat(listUsers("gender:f")).containsExactly(1, 5);
        assertThat(listUsers("ANY(gender:*)")).containsExactly(1, 4, 5);
        assertThat(client.count("ANY(age:*)")).isEqualTo(3000);
    }

    @Test
    void splitsARangeForALargeReplaceInAnyOrder() throws IOException {
        int rangeCount = client.getRanges().size();

        shell.runScript("""
                awk 'BEGIN { print "uid,a,b,c,d,e,f,g,h"
                    for (i = 0; i < 1600000; i++) print (i * 7919 % 1600000) * 16 ",1,1,1,1,1,1,1," i % 2 }' |
                    $ORTHANT import - --id-column uid --tag-columns a,b,c,d,e,f,g,h --replace
                """);

        assertThat(client.count("a:1 AND h:0")).isEqualTo(800_000);
        assertThat(client.getRanges()).hasSizeGreaterThan(rangeCount);
    }

    @Test
    void givesAWholeNumberOrADateOneTagWhateverItsTypeAndQuoting() throws IOException {
        shell.runScript("printf 'user_id,amount\\n4,34.0\\n5,\"34.0\"' | $ORTHANT import - --tag-columns amount");
        shell.runScript("$ORTHANT import $TABLES/spellings.parquet --tag-columns amount,local,utc --append");

        assertThat(listUsers("amount:34")).containsExactly(3, 4, 5);
        assertThat(listUsers("ANY(amount:0 TO amount:34)")).containsExactly(1, 2, 3, 4, 5);
        assertThat(listUsers("local:2027-01-08")).containsExactly(2);
        assertThat(listUsers("local:2027-01-08T09:30")).containsExactly(3);
        assertThat(listUsers("ANY(utc:2027-01-01 TO utc:2027-01-08)")).containsExactly(1, 2);
    }

    @Test
    void writesEachParquetTypeAsText() throws IOException {
        String output = shell.runScript(
                "$ORTHANT import $TABLES/types.parquet --id-column uid --tag-columns day,flag,score,price,name,city,missing,blank");

        assertThat(output).contains("6 pairs");
        assertThat(listUsers("day:2027-01-08 AND flag:true AND score:25 AND price:9.50 AND name:NULL"))
                .containsExactly(4_000_000_000L);
        assertThat(client.listTags("city:a,\"b\"", null, 10).tags()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            $ORTHANT import $TABLES/users.parquet --id-column uid --tag-columns country --replace # no column
            $ORTHANT import $TABLES/users.parquet --tag-columns gender --append # --id-column
            $ORTHANT import $TABLES/users.parquet --tag a # has no column "user_id"
            $ORTHANT delete-users --file $TABLES/users.parquet # has no column "user_id"
            $ORTHANT import $TABLES/users.parquet --id-column uid --value-columns devices # is a list
            $ORTHANT import $TABLES/users.parquet --id-column uid --tag-columns age,Age --append # must be different
            $ORTHANT import $TABLES/types.parquet --id-column rounded --tag-columns uid # scientific notation
            $ORTHANT import $TABLES/types.parquet --id-column huge --tag-columns uid # above the largest ID
            $ORTHANT import $TABLES/deleted.parquet --id-column uid --tag-columns plan # suggests a removal
            $ORTHANT import $TABLES/unnamed-removal.parquet --tag a # suggests a removal
            $ORTHANT import $TABLES/removal-struct.parquet --tag a # suggests a removal
            $ORTHANT import $TABLES/removal-struct.parquet --tag-columns plan # suggests a removal
            $ORTHANT import $TABLES/removal-flag.parquet --tag-columns plan # suggests a removal
            $ORTHANT import $TABLES/removal-map.parquet --tag-columns plan # suggests a removal
            $ORTHANT import $TABLES/removal-verb.parquet --tag-columns plan # suggests a removal
            $ORTHANT import $TABLES/removal-median.parquet --tag-columns plan # suggests a removal
            $ORTHANT import $TABLES/brotli.parquet --tag-columns plan # write it with Snappy
            echo 1 > a.txt; echo x > b.txt; $ORTHANT import [ab].txt --tag-prefix list: # b.txt: line 1
            mkdir rows; echo 1001,25 > rows/0.csv; echo 1002,31 > rows/1.csv; $ORTHANT import rows --tag a --replace # one row of a table
            head -c 9000 $TABLES/pairs.parquet | $ORTHANT import - # damaged
            head -c -9 $TABLES/pairs.csv.zst | $ORTHANT import - # cannot read
            printf 'user_id,age\\n1,200' > 0.csv; printf 'user_id,age\\nx,200' > 1.csv; $ORTHANT import [01].csv --append --tag-columns age # 1.csv: line 2
            echo user_id,age | $ORTHANT import - --tag-columns age --replace # --allow-empty
            """)
    void refusesBadInputAndChangesNothing(String command, String expectedError) throws IOException {
        var expectedTags = client.listTags("", null, 1000).tags();

        assertThat(shell.runScript(command + " 2>&1 || echo exit code $?")).contains(expectedError, "exit code 2");

        assertThat(client.listTags("", null, 1000).tags()).isEqualTo(expectedTags);
    }

    @ParameterizedTest
    @CsvSource({"pairs.parquet", "pairs.csv.zst"})
    void nodeRefersParquetAndZstdToTheCommand(String fileName) throws IOException {
        byte[] body = Files.readAllBytes(Path.of("src/test/resources/tables", fileName));

        assertThatThrownBy(() -> client.importData(ImportFormat.CSV, null, false, body))
                .hasMessageContaining("only orthant import reads");
    }

    @ParameterizedTest
    @CsvSource({
        "multipart/form-data; boundary=x, 11/22, is multipart",
        "application/x-www-form-urlencoded, 1122, no line break",
        "application/x-www-form-urlencoded, 11/22, \"update_count\":2"
    })
    void nodeTakesOnlyAFileThatCurlSendsUnchanged(String contentType, String lines, String expected) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.getUrls().getFirst() + "/v1/import?format=csv&tag=curl"))
                .headers("Content-Type", contentType, "User-Agent", "curl/8.5.0")
                .POST(HttpRequest.BodyPublishers.ofString(lines.replace('/', '\n')))
                .build();

        try (HttpClient http = HttpClient.newHttpClient()) {
            assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                    .contains(expected);
        }
    }

    private static long[] listUsers(String expression) {
        return client.listUsers(expression, 100, QueryOptions.DEFAULT).userIds();
    }
}
