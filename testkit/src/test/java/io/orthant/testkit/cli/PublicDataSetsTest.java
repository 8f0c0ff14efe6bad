package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Loads the public data sets through the command line and compares random expressions with RoaringBitmap. */
@EnabledIfEnvironmentVariable(named = "ORTHANT_TEST_DATA", matches = ".+")
class PublicDataSetsTest {
    private static final int EXPRESSION_COUNT = 300;

    private record Expression(String text, RoaringBitmap userIds) {}

    private final Path dataDirectory =
            Path.of(System.getenv("ORTHANT_TEST_DATA")).toAbsolutePath();
    private final List<Expression> tags = new ArrayList<>();
    private final RoaringBitmap knownUsers = new RoaringBitmap();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void countsEqualRoaringBitmapBeforeAndAfterKillingEveryNode(@TempDir Path directory) throws IOException {
        for (String name : List.of("census-income", "census1881", "wikileaks-noquotes", "dimension_033")) {
            readArchive(dataDirectory.resolve("real/" + name + ".zip"));
        }
        try (TestCluster cluster =
                TestCluster.builder(directory.resolve("cluster")).start()) {
            Shell shell = new Shell(directory, Shell.CHECKOUT);
            shell.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
            shell.runOrthant("split", 1 << 20);

            assertThat(shell.runOrthant("import", dataDirectory.resolve("real")))
                    .startsWith("Imported 12,068,084 pairs from 773 files");
            assertRandomExpressions(cluster.getClient());

            cluster.getNodeIds().forEach(cluster::killNode);
            cluster.getNodeIds().forEach(cluster::startNode);
            cluster.awaitReplication();
            assertRandomExpressions(cluster.getClient());
            assertThat(shell.runOrthant("count", "ANY(dimension_033*)")).isEqualTo("3866847\n");

            shell.setVariable(
                    "FORMAT_DIRECTORY", dataDirectory.resolve("roaring-format").toString());
            shell.runScript("\"$ORTHANT\" import \"$FORMAT_DIRECTORY\"/*.bin --tag-prefix spec:");
            assertThat(shell.runOrthant("tags", "--prefix", "spec:").lines())
                    .containsExactly(
                            "tag,count",
                            "spec:bitmap64,1032769",
                            "spec:bitmapwithoutruns,200100",
                            "spec:bitmapwithruns,200100",
                            "spec:portable_bitmap64,188424");
        }
    }

    private void assertRandomExpressions(OrthantClient client) {
        QueryOptions query = QueryOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));
        for (int index = 0; index < EXPRESSION_COUNT; index++) {
            Expression expression = generateExpression(1 + index % 4);
            assertThat(client.count(expression.text, query).count())
                    .as(expression.text)
                    .isEqualTo(expression.userIds.getLongCardinality());
            if (index % 30 == 0) {
                RoaringBitmap exported = new RoaringBitmap();
                client.export(expression.text, query).forEach(userId -> exported.add(Math.toIntExact(userId)));
                assertThat(exported.equals(expression.userIds))
                        .as(expression.text)
                        .isTrue();
            }
        }
    }

    private Expression generateExpression(int depth) {
        if (depth == 0) {
            return tags.get(random.nextInt(tags.size()));
        }
        Expression left = generateExpression(depth - 1);
        Expression right = generateExpression(depth - 1);
        String template = "(" + left.text + " %s " + right.text + ")";
        return switch (random.nextInt(7)) {
            case 0 -> new Expression(template.formatted("AND"), RoaringBitmap.and(left.userIds, right.userIds));
            case 1 -> new Expression(template.formatted("XOR"), RoaringBitmap.xor(left.userIds, right.userIds));
            case 2 -> new Expression(template.formatted("BUT NOT"), RoaringBitmap.andNot(left.userIds, right.userIds));
            case 3 -> new Expression("(NOT " + left.text + ")", RoaringBitmap.andNot(knownUsers, left.userIds));
            case 4 -> {
                Expression third = generateExpression(depth - 1);
                RoaringBitmap majority =
                        RoaringBitmap.and(third.userIds, RoaringBitmap.or(left.userIds, right.userIds));
                majority.or(RoaringBitmap.and(left.userIds, right.userIds));
                yield new Expression(
                        "AT_LEAST(2, " + left.text + ", " + right.text + ", " + third.text + ")", majority);
            }
            default -> new Expression(template.formatted("OR"), RoaringBitmap.or(left.userIds, right.userIds));
        };
    }

    private void readArchive(Path path) throws IOException {
        try (ZipFile archive = new ZipFile(path.toFile())) {
            for (ZipEntry entry : Collections.list(archive.entries())) {
                String text = new String(archive.getInputStream(entry).readAllBytes(), StandardCharsets.US_ASCII);
                RoaringBitmap userIds =
                        RoaringBitmap.bitmapOf(Stream.of(text.strip().split(",", -1))
                                .mapToInt(Integer::parseInt)
                                .toArray());
                tags.add(new Expression(entry.getName().replace(".txt", ""), userIds));
                knownUsers.or(userIds);
            }
        }
    }
}
