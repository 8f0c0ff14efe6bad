package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.Producer;
import io.orthant.client.api.RetentionRule;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The commands that read and write data, through {@code bin/orthant}, on three nodes. */
class DataCommandsTest {
    @TempDir
    static Path directory;

    @AutoClose
    static TestCluster cluster;

    static Shell shell;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.builder(directory.resolve("cluster")).start();
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
        shell.runOrthant("split", 65_536);
        cluster.getClient()
                .update(List.of(
                        Update.add("q:a", 1, 2, 70_000, Long.MAX_VALUE),
                        Update.add("q:b", 2, 3),
                        Update.add("=q()", 2)));
    }

    @Test
    void countsTagRangesSamplesAndLongLists() throws IOException {
        var client = cluster.getClient();
        client.update(List.of(
                Update.add("size:08", 42),
                Update.add("size:9", 42, 70_000),
                Update.add("size:10", 70_000),
                Update.add("size:80", 3)));

        assertThat(shell.runOrthant(
                        "counts", "ANY(size:8 TO size:34)", "AT_LEAST(2, size:8 TO size:9)", "--format", "json"))
                .isEqualTo("{\"counts\":[2,1]}\n");
        assertThat(shell.runOrthant("counts", "ANY(size:11 TO size:79)", "--allow-unknown-tags", "--format", "json"))
                .isEqualTo("{\"counts\":[0],\"unknown_tags\":[\"size:11 TO size:79\"]}\n");
        assertThatThrownBy(() -> client.count("ANY(size:11 TO size:79)")).hasMessageContaining("no tag matches");
        // The example of docs/expressions.md.
        assertThat(client.saveTag("holdout", "size:9 AND SAMPLE(58.7640, 58.7641, 'spring-test')"))
                .isOne();
        assertThat(shell.runOrthant("users", "ANY(" + "holdout,".repeat(9_999) + "size:08)"))
                .isEqualTo("42\n");
    }

    @Test
    void definesAudiencesAndWarnsOfMissingDays() throws IOException {
        cluster.getClient().update(List.of(Update.add("seen:2027-02-26", 1), Update.add("seen:2027-03-02", 2)));
        shell.runOrthant(
                "define",
                "@seen",
                "ANY(seen:{today-5}\n  TO seen:{today})",
                "--description",
                "=six days",
                "--allow-unknown-tags");
        shell.runOrthant("time-zone", "Europe/Berlin");

        assertThat(shell.tryOrthant("count", "@seen", "--today", "2027-03-03"))
                .isEqualTo(new Shell.Result(
                        0,
                        "2\n",
                        "orthant: warning: 4 days have no tag: seen:2027-02-27 TO seen:2027-03-01, seen:2027-03-03\n"));
        assertThat(shell.runOrthant("export", "@seen", "--today", "2027-03-01")).isEqualTo("1\n");
        assertThat(shell.runOrthant("save", "seen-then", "@seen", "--today", "2027-03-07"))
                .isEqualTo("1\n");
        assertThat(shell.runOrthant("time-zone")).isEqualTo("Europe/Berlin\n");
        assertThat(shell.runOrthant("definitions"))
                .startsWith("name,owner,updated_at,description,expression\nseen,anonymous,")
                .endsWith("Z,'=six days,ANY(seen:{today-5} TO seen:{today})\n");
        assertThat(shell.tryOrthant("define", "seen").exitCode()).isEqualTo(2);
        shell.runOrthant("define", "seen", "--delete");
        assertThat(shell.tryOrthant("count", "@seen").errors()).contains("unknown definition");
    }

    @Test
    void printsQueryResults() throws IOException {
        assertThat(shell.runOrthant("count", "q:a AND NOT q:b")).isEqualTo("3\n");
        assertThat(shell.runOrthant(
                        "count", "q:a OR q:missing", "--from-id", 2, "--to-id", 70_000, "--allow-unknown-tags"))
                .isEqualTo("1\n");
        assertThat(shell.runOrthant("counts", "q:a", "q:b", "--format", "json")).isEqualTo("{\"counts\":[4,2]}\n");
        assertThat(shell.runOrthant("overlap", "q:a", "q:b")).isEqualTo("expression,q:a,q:b\nq:a,4,1\nq:b,1,2\n");
        assertThat(shell.runOrthant("aggregate", "q:a", "--value", "SUM(q:a, q:b)"))
                .isEqualTo("count,sum,minimum,maximum,mean\n4,5,1,2,1.25\n");
        assertThat(shell.runOrthant("aggregate", "q:a", "--value", "q:b", "--bounds=-1.5,1"))
                .isEqualTo("from,below,count\n,-1.5,0\n-1.5,1,0\n1,,1\n");
        assertThat(shell.runOrthant(
                        "crosstab", "q:b", "--by", "=", "--by-expressions", "q:b; NOT SAMPLE(0, 100, 'a;b')"))
                .isEqualTo("first,second,count\n'=q(),q:b,1\n'=q(),\"NOT SAMPLE(0, 100, 'a;b')\",0\n");
        assertThat(shell.runOrthant("user", "2", "--explain", "q:a AND NOT q:b"))
                .isEqualTo("expression,matches\nq:a AND NOT q:b,false\nq:a,true\nq:b,true\n");
        assertThat(shell.runOrthant("breakdown", "q:b", "--prefix", "=")).isEqualTo("tag,count\n'=q(),1\n");
        assertThat(shell.runOrthant("tags", "--prefix", "q:")).isEqualTo("tag,count\nq:a,4\nq:b,2\n");
        assertThat(shell.runOrthant("users", "q:a", "--limit", 3)).isEqualTo("1\n2\n70000\n");
        assertThat(shell.runOrthant("ranges")).contains("\n0,0,65536,");
    }

    @Test
    void exportsCompleteFilesOnly() throws IOException {
        Path exports = Files.createDirectory(directory.resolve("exports"));
        Path file = exports.resolve("a.roaring");
        assertThat(shell.runOrthant("export", "q:a")).isEqualTo("1\n2\n70000\n" + Long.MAX_VALUE + "\n");
        shell.runOrthant("export", "q:a", "--format", "roaring64", "--output", file);

        Shell.Result failure = shell.tryOrthant("export", "q:x", "--output", file);

        assertThat(failure.exitCode()).isEqualTo(2);
        assertThat(failure.errors()).contains("unknown_tag", "q:x").hasLineCount(1);
        assertThat(exports.toFile().list()).containsExactly("a.roaring");
        Roaring64NavigableMap exported = new Roaring64NavigableMap();
        try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
            exported.deserializePortable(input);
        }
        assertThat(exported.toArray()).containsExactly(1, 2, 70_000, Long.MAX_VALUE);
        shell.runOrthant("import", file, "--tag", "copy");
        assertThat(cluster.getClient().count("copy XOR q:a")).isZero();
    }

    @Test
    void importsTextFromFilesAndPipesInTheCLocale() throws IOException {
        String output = shell.runScript("""
                printf 'User ID;Tag\\r\\n11;größe\\r\\n' | gzip > rows.csv.gz
                printf '12;größe\\r\\n' | gzip >> rows.csv.gz
                "$ORTHANT" import rows.csv.gz >&2
                seq 100 199 | "$ORTHANT" import - --tag piped >&2
                "$ORTHANT" import <(seq 150 159 | gzip) --tag piped --replace --allow-shrink >&2
                "$ORTHANT" count 'größe OR piped'
                """);

        assertThat(output).isEqualTo("12\n");
    }

    @Test
    void readsANoBreakSpaceAsASpaceInEveryCommand() throws IOException {
        cluster.getClient().update(List.of(Update.add("New\u00A0York", 1)));
        String output = shell.runScript("""
                printf 'user_id,tag\\n2,New\u202FYork\\n' | "$ORTHANT" import - >&2
                echo 3 | "$ORTHANT" import - --tag 'New\u2007York' >&2
                "$ORTHANT" save 'New\u00A0Jersey' '"New\u00A0York"' >&2
                "$ORTHANT" tags --prefix 'New\u00A0'
                "$ORTHANT" drop 'New\u202FYork' >&2
                "$ORTHANT" breakdown 'ANY("New\u00A0"*)' --prefix 'New\u00A0'
                """);

        assertThat(output).isEqualTo("tag,count\nNew Jersey,3\nNew York,3\ntag,count\nNew Jersey,3\n");
    }

    @Test
    void refusesToReplaceOneTagFromTwoSpellingsOfItsName() throws IOException {
        String output = shell.runScript("""
                mkdir spellings
                echo 1 > 'spellings/a b.txt'
                echo 2 > 'spellings/a\u00A0b.txt'
                ! "$ORTHANT" import spellings --tag-prefix spelled: --replace 2>&1
                """);

        assertThat(output).contains("have the same tag");
    }

    @Test
    void appliesFilesWithRemovalsInTheStatedOrder() throws IOException {
        String output = shell.runScript("""
                seq 1000000 1500000 > day1.txt
                printf 'user_id,op\\n1500000,remove\\n' > day2.csv
                "$ORTHANT" import day1.txt day2.csv --tag ordered --in-order >&2
                "$ORTHANT" count ordered
                """);

        assertThat(output).isEqualTo("500000\n");
    }

    @Test
    void importsADirectoryOfBitmapsTwice() throws IOException {
        Path bitmaps = Files.createDirectory(directory.resolve("bitmaps"));
        for (int index = 1; index <= 40; index++) {
            try (DataOutputStream output =
                    new DataOutputStream(Files.newOutputStream(bitmaps.resolve("v1." + index + ".roaring")))) {
                RoaringBitmap.bitmapOfRange(1_000, 1_000 + 5_000L * index).serialize(output);
            }
        }

        for (int round = 0; round < 2; round++) {
            assertThat(shell.runOrthant("import", bitmaps, "--tag-prefix", "file:"))
                    .startsWith("Imported 4,100,000 pairs from 40 files");
        }

        assertThat(cluster.getClient().listTags("file:", null, 100).tags())
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 40)
                        .mapToObj(index -> new TagCount("file:v1." + index, 5_000L * index))
                        .toList());
    }

    @Test
    void refusesDamagedInputAndChangesNothing() throws IOException {
        shell.runScript("""
                printf 'user_id,tag\\n1,bad\\n1.23457E+15,bad\\n' > rounded.csv
                seq 1000000 | gzip > whole.gz
                head -c 1000000 whole.gz > truncated.gz
                (echo 1 | gzip; echo 2 | gzip | tail -c +2) > second-member.gz
                """);

        Shell.Result rounded = shell.tryOrthant("import", "rounded.csv");
        Shell.Result truncated = shell.tryOrthant("import", "truncated.gz", "--tag", "bad");
        Shell.Result damaged = shell.tryOrthant("import", "second-member.gz", "--tag", "bad");
        Shell.Result joined = shell.tryOrthant("import", "whole.gz", "truncated.gz", "--tag", "bad", "--replace");

        assertThat(List.of(rounded, truncated, damaged, joined))
                .extracting(Shell.Result::exitCode)
                .containsOnly(2);
        assertThat(rounded.errors()).contains("rounded.csv", "line 3", "1.23457E+15");
        assertThat(truncated.errors()).contains("cannot read truncated.gz");
        assertThat(joined.errors()).contains("truncated.gz", "nothing was imported");
        assertThat(cluster.getClient().listTags("bad", null, 10).tags()).isEmpty();
    }

    @Test
    void refusesToDropANameWithAnAsteriskThatMatchesNoTag() throws IOException {
        cluster.getClient().update(List.of(Update.add("visited:2026-12-01", 1), Update.add("visited:5*", 1)));

        Shell.Result result = shell.tryOrthant("drop", "visited:5*", "visited:2026-12-0*");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.errors()).contains("visited:2026-12-0*", "nothing was dropped");
        assertThat(shell.tryOrthant("drop", "--prefix", "visited:*").exitCode()).isEqualTo(2);
        assertThat(cluster.getClient().listTags("visited:", null, 10).tags()).hasSize(2);
        shell.runOrthant("drop", "visited:5*");
        assertThat(shell.runOrthant("tags", "--prefix", "visited:")).isEqualTo("tag,count\nvisited:2026-12-01,1\n");
    }

    @Test
    void refusesTheSyntaxOfExpressionsInLiteralNames() throws IOException {
        OrthantClient client = cluster.getClient();
        client.update(List.of(Update.add("literal:2027-01-01", 1)));
        client.getAdmin().setRetention("literal:", Duration.ofDays(900));
        Files.writeString(directory.resolve("literal.txt"), "5\n6\n");

        assertThat(List.<ThrowingCallable>of(
                        () -> client.update(List.of(Update.add("literal:{today}", 1))),
                        () -> client.saveTag("literal:{ Today - 1 }", "ALL"),
                        () -> client.dropTags(List.of("literal:{today-90}")),
                        () -> client.dropTags(List.of("\"literal:2027-01-01\"")),
                        () -> client.dropPrefix("literal:*"),
                        () -> client.getAdmin().setRetention("literal:*", Duration.ofDays(1)),
                        () -> client.getAdmin().deleteRetention("literal")))
                .allSatisfy(request -> assertThatThrownBy(request)
                        .isInstanceOfSatisfying(
                                OrthantException.class,
                                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST)));
        assertThat(List.of(
                        shell.tryOrthant("import", "literal.txt", "--tag", "literal:{today-1}", "--replace"),
                        shell.tryOrthant("import", "literal.txt", "--tag-prefix", "literal:{today}:"),
                        shell.tryOrthant("breakdown", "ALL", "--prefix", "literal:*")))
                .allSatisfy(result -> {
                    assertThat(result.exitCode()).isEqualTo(2);
                    assertThat(result.errors()).contains("only expressions expand");
                });
        assertThat(shell.runOrthant("tags", "--prefix", "literal:")).isEqualTo("tag,count\nliteral:2027-01-01,1\n");
        client.getAdmin().deleteRetention("literal:");
        client.getAdmin().deleteRetention("literal:");
    }

    @Test
    void acceptsTheDocumentedOptionsOfLookupsAndCrosstabs() throws IOException {
        cluster.getClient().update(List.of(Update.add("men's wear", 2), Update.add("women's wear", 2, 3)));

        assertThat(shell.runOrthant("user", 2, "--explain", "q:a OR absent", "--allow-unknown-tags"))
                .contains("absent,false");
        assertThat(shell.runOrthant(
                        "crosstab",
                        "q:b",
                        "--by-expressions",
                        "“men's wear”; “women's wear”",
                        "--by-expressions",
                        "q:b"))
                .contains("“men's wear”", "“women's wear”");
    }

    @Test
    void retentionRuleDropsAnIdleTag() throws IOException {
        cluster.getClient().update(List.of(Update.add("expiring:a", 800_001), Update.add("expiring:kept", 800_001)));
        shell.runOrthant("retention", "set", "expiring:kept", "30min");
        assertThat(shell.runOrthant("retention", "list")).contains("expiring:kept,1800");
        shell.runOrthant("retention", "set", "expiring:kept", "90d");
        shell.runOrthant("retention", "set", "expiring:", "1s");
        assertThat(shell.runOrthant("retention", "list")).contains("expiring:kept", "7776000");
        for (String maxIdle : List.of("0", "0s", "90", "a week", "6m", "6M", "1y")) {
            assertThat(shell.tryOrthant("retention", "set", "expiring:kept", maxIdle)
                            .exitCode())
                    .as(maxIdle)
                    .isEqualTo(2);
        }
        assertThat(shell.tryOrthant("retention", "set", "expiring:*", "90d").errors())
                .contains("omit the *");
        assertThat(shell.tryOrthant("retention", "delete", "expiring").exitCode())
                .isEqualTo(2);

        Waits.waitUntil(
                "the drop",
                Duration.ofMinutes(1),
                () -> cluster.getClient().listTags("expiring:a", null, 1).tags().isEmpty());
        shell.runOrthant("retention", "delete", "expiring:");
        assertThat(cluster.getClient().getAdmin().listRetentionRules())
                .containsExactly(new RetentionRule("expiring:kept", 7_776_000));
        assertThat(cluster.getClient().count("expiring:kept")).isOne();
    }

    @Test
    void saveNamesTheUnknownTagsThatItReadAsEmpty() throws IOException {
        Shell.Result result = shell.tryOrthant("save", "saved-empty", "misspelt", "--allow-unknown-tags");

        assertThat(result.output()).isEqualTo("0\n");
        assertThat(result.errors()).contains("read as empty: misspelt");
    }

    @Test
    void savesDropsAndDeletes() throws IOException {
        try (Producer producer = cluster.getClient().createProducer()) {
            LongStream.range(500_000, 700_000).forEach(userId -> producer.add("source", userId));
        }
        Files.writeString(directory.resolve("erase.txt"), "500001\r\n\r\n500002\r\n");

        assertThat(shell.runOrthant("save", "my audience", "source")).isEqualTo("200000\n");
        assertThat(shell.tryOrthant("delete-users", 500_003, "5e5").exitCode()).isEqualTo(2);
        shell.runOrthant("delete-users", 500_000, "--file", "erase.txt");
        shell.runScript("\"$ORTHANT\" delete-users --file <(echo user_id; seq 600000 619999)");
        shell.runOrthant("drop", "source");

        assertThat(cluster.getClient().count("'my audience'")).isEqualTo(179_997);
        assertThat(cluster.getClient().listTags("source", null, 10).tags()).isEmpty();
    }
}
