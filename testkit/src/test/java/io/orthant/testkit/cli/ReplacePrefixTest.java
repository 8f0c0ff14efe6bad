package io.orthant.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.cli.importing.prefix.PrefixReplace;
import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.Update;
import io.orthant.server.ExpectedToFail;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The replace of all tags of a prefix, over two ranges. */
@ParameterizedClass
@EnumSource(IdType.class)
class ReplacePrefixTest {
    /** Three parts. */
    private static final int TAG_COUNT = 4_500;

    private static final String HEADER = "user_id,tag\n";

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static OrthantClient client;
    private static Shell shell;

    @Parameter
    IdType idType;

    @BeforeParameterizedClassInvocation
    static void startCluster(IdType idType) throws IOException {
        cluster = TestCluster.builder(directory.resolve(idType.name()))
                .nodeCount(1)
                .withOptions(options -> options.withSecurity().withIdType(idType))
                .start();
        client = cluster.getClient();
        client.getAdmin().split(1L << 62);
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", cluster.getUrl("n1"));
        shell.setVariable("ORTHANT_CA_FILE", cluster.getLauncher().getSecurityDirectory() + "/ca.pem");
        shell.setVariable("ORTHANT_TOKEN", client.getAdmin().createToken("etl", List.of("write"), "cli", true));
    }

    @AfterParameterizedClassInvocation
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void commandMakesItsFilesTheWholeContentOfThePrefix() throws IOException {
        List<String> absentTags = List.of("cli:", "cli:2000x", "cli:\uD83D\uDE00");
        for (String tag : List.of("cli", "cli;", "cli:7", absentTags.get(0), absentTags.get(1), absentTags.get(2))) {
            addUsers(tag, 100, 101);
        }
        Files.writeString(directory.resolve("a.csv"), HEADER + formatRows("cli:", TAG_COUNT, 0, 1));
        Files.writeString(directory.resolve("b.csv"), HEADER + formatRows("cli:", TAG_COUNT, 1, 2));

        String output = shell.runOrthant("import", "a.csv", "b.csv", "--replace-prefix", "cli:");

        assertThat(output).contains("4,500 tags and 18,000 pairs from 2 files");
        Map<String, Long> counts = readCounts("cli");
        assertThat(absentTags).map(counts::remove).containsOnly(0L);
        assertThat(List.of("cli", "cli;")).map(counts::remove).containsOnly(2L);
        assertThat(counts).hasSize(TAG_COUNT);
        assertThat(counts.values()).containsOnly(3L);
        assertThat(client.count("cli:7 AND cli:4499 AND ALL AND NOT cli")).isEqualTo(3);
    }

    @Test
    void commandRefusesDoubtfulInputWithoutAChange() throws IOException {
        addUsers("cli/guard:0", 0, 1, 2, 3, 4);
        String twoPairs = HEADER + formatRows("cli/guard:", 1, 0, 1);
        String threePairs = HEADER + formatRows("cli/guard:", 1, 0, 1, 2);

        assertRefusal("from 5 to 2 members", twoPairs, twoPairs);
        assertRefusal("\"cli/other\" does not start with the prefix", threePairs + getId(1) + ",cli/other\n");
        assertRefusal("it is empty, as a failed export leaves it", threePairs, "\n");
        assertRefusal("pass --allow-empty", HEADER);
        assertRefusal("only the final members", threePairs, "user_id,tag,op\n" + getId(4) + ",cli/guard:0,remove\n");
        assertThat(client.count("\"cli/guard:0\"")).isEqualTo(5);

        Files.writeString(directory.resolve("none.csv"), HEADER);
        shell.runOrthant("import", "none.csv", "--replace-prefix", "cli/guard:", "--allow-empty");
        assertThat(readCounts("cli/guard:")).isEqualTo(Map.of("cli/guard:0", 0L));
        client.dropTag("cli/guard:0");
    }

    @Test
    void requestReplacesOnlyItsIntervalOfThePrefix() throws IOException {
        List.of("api:a", "api:b", "api:c", "api:d").forEach(tag -> addUsers(tag, 0, 1));
        ReplacedPrefix middle = new ReplacedPrefix("api:", "api:b", "api:d");

        assertThatThrownBy(() -> replaceTags(client, middle, "api:c", "api:d"))
                .hasMessageContainingAll("\"api:d\"", "is not among the replaced tags", "nothing was imported");
        assertThatThrownBy(() -> replaceTags(client, middle, "api:c")).hasMessageContaining("from 4 to 1 members");
        assertThatThrownBy(() -> replaceTags(client, new ReplacedPrefix(""), "api:c"))
                .hasMessageContaining("prefix is empty");
        String token = client.getAdmin().createToken("narrow", List.of("write"), "api:b");
        try (OrthantClient narrow =
                cluster.getLauncher().createClientBuilder().token(token).build()) {
            assertThatThrownBy(() -> replaceTags(narrow, middle, "api:b", "api:bb"))
                    .hasMessageContaining("limited to");
        }
        replaceTags(client, middle, "api:bb", "api:c");

        assertThat(readCounts("api:"))
                .isEqualTo(Map.of("api:a", 2L, "api:b", 0L, "api:bb", 1L, "api:c", 1L, "api:d", 2L));
    }

    @Test
    void repetitionReplacesThePartsThatAnotherCommandHasChanged() throws Exception {
        Assumptions.assumeTrue(idType == IdType.INTEGER);
        assertThatThrownBy(() -> runReplace(1, 2)).hasMessage("interrupted");
        assertThat(readCounts("resume:")).hasSize(4_000);
        client.importData(
                ImportParameters.ofPrefix(ImportFormat.CSV, new ReplacedPrefix("resume:"), false, false),
                IntStream.range(0, TAG_COUNT)
                        .mapToObj(index -> "2,resume:" + index + "\n")
                        .collect(Collectors.joining("", "user_id,tag\n", ""))
                        .getBytes(StandardCharsets.UTF_8));

        runReplace(1, 3);

        assertThat(client.count("ANY(resume:*)")).isEqualTo(1);
        assertThat(readCounts("resume:")).hasSize(TAG_COUNT);
    }

    @Test
    void laterReplaceEndsARunningOne() {
        Assumptions.assumeTrue(idType == IdType.INTEGER);
        ThrowingConsumer<Integer> overtaker = partNumber -> {
            if (partNumber == 2) {
                runReplace("race:", 2, _ -> {});
            }
        };

        assertThatThrownBy(() -> runReplace("race:", 1, overtaker)).hasMessageContaining("a later replace");

        assertThat(client.count("ANY(race:*)")).isEqualTo(1);
        assertThat(readCounts("race:")).hasSize(TAG_COUNT);
    }

    @Test
    @ExpectedToFail(
            reason = "each prefix orders only its own replaces",
            message = "Expecting code to raise a throwable")
    void laterReplaceOfALongerPrefixEndsARunningOne() {
        Assumptions.assumeTrue(idType == IdType.INTEGER);
        ThrowingConsumer<Integer> overtaker = partNumber -> {
            if (partNumber == 2) {
                client.importData(
                        ImportParameters.ofPrefix(ImportFormat.CSV, new ReplacedPrefix("nested:1"), false, true),
                        (HEADER + "2,nested:1\n").getBytes(StandardCharsets.UTF_8));
            }
        };

        assertThatThrownBy(() -> runReplace("nested:", 1, overtaker)).hasMessageContaining("a later replace");
    }

    @Test
    void shrinkGuardCountsOnlyTheUsersThatTheTokenCanAdd() throws IOException {
        addUsers("known:a", 0, 1, 2, 3);
        Files.writeString(
                directory.resolve("token"), client.getAdmin().createToken("partner", List.of("write"), "known:"));
        String command = "ORTHANT_TOKEN=$(cat token) $ORTHANT import known.csv --replace-prefix known: 2>&1";

        Files.writeString(directory.resolve("known.csv"), HEADER + formatRows("known:", 1, 0, 901, 902, 903));
        assertThat(shell.runScript("! " + command)).contains("from 4 to 1 members", "unknown users");

        Files.writeString(directory.resolve("known.csv"), HEADER + formatRows("known:", 1, 0, 1, 902, 903));
        shell.runScript(command);
        assertThat(readCounts("known:")).isEqualTo(Map.of("known:0", 2L, "known:a", 0L));
    }

    @Test
    void importsWorkUnderAMinimumAudienceSize() throws IOException {
        addUsers("small:0", 0, 1, 2);
        addUsers("small:1", 3, 4, 5);
        Files.writeString(directory.resolve("small.csv"), HEADER + formatRows("small:", 1, 0, 1));
        Files.writeString(directory.resolve("tiers.csv"), "user_id,tier\n" + getId(0) + ",gold\n");
        Files.writeString(
                directory.resolve("admin"), client.getAdmin().createToken("admin-" + idType, List.of("admin"), null));

        String output = shell.runScript("""
                export ORTHANT_TOKEN=$(cat admin)
                $ORTHANT group set small --role write --write-prefix small: --write-prefix tier: --min-audience-size 5
                export ORTHANT_TOKEN=$($ORTHANT token create member --group small)
                $ORTHANT import small.csv --replace-prefix small: 2>&1 || true
                $ORTHANT import tiers.csv --tag-columns tier
                $ORTHANT import tiers.csv --tag-columns tier 2>&1 || true
                """);

        assertThat(output).contains("from 6 to 2 members", "Imported 1 pair", "some users have one tag");
    }

    /** Fails after {@code maxPartCount} parts. */
    private static void runReplace(long userId, int maxPartCount) throws IOException, InterruptedException {
        runReplace("resume:", userId, partNumber -> {
            if (partNumber > maxPartCount) {
                throw new IllegalStateException("interrupted");
            }
        });
    }

    /** Gives each tag the one member {@code userId}, and calls {@code beforePart} with 1, 2 and 3. */
    private static void runReplace(String prefix, long userId, ThrowingConsumer<Integer> beforePart)
            throws IOException, InterruptedException {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        IntStream.range(0, TAG_COUNT)
                .forEach(index -> batch.append(UpdateBatch.Kind.ADD, prefix + index, IdSet.of(userId)));
        ImportSettings settings = new ImportSettings(null, null, "", TableColumns.DEFAULT, false, false, 1);
        AtomicInteger partCount = new AtomicInteger();
        try (PrefixReplace replace = new PrefixReplace(client, settings, prefix)) {
            replace.addBatch("input", batch.build());
            replace.replaceParts((_, parameters, opener) -> {
                beforePart.accept(partCount.incrementAndGet());
                try (InputStream body = opener.openBody()) {
                    return client.importData(parameters, body);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            assertThat(replace.getProgress())
                    .isEqualTo(new PrefixReplace.Progress(TAG_COUNT, TAG_COUNT, TAG_COUNT, TAG_COUNT));
        }
    }

    private static void assertRefusal(String expectedError, String... contents) throws IOException {
        Path input = Files.createTempDirectory(directory, "input");
        for (int index = 0; index < contents.length; index++) {
            Files.writeString(input.resolve(index + ".csv"), contents[index]);
        }
        Shell.Result result = shell.tryOrthant("import", input, "--replace-prefix", "cli/guard:");
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.errors()).contains(expectedError, "nothing was imported");
    }

    private void replaceTags(OrthantClient sender, ReplacedPrefix replaced, String... tags) {
        String rows =
                List.of(tags).stream().map(tag -> getId(5) + "," + tag + "\n").collect(Collectors.joining());
        sender.importData(
                ImportParameters.ofPrefix(ImportFormat.CSV, replaced, false, false), (HEADER + rows).getBytes(UTF_8));
    }

    private String formatRows(String prefix, int tagCount, int... userIndexes) {
        return IntStream.of(userIndexes)
                .boxed()
                .flatMap(user -> IntStream.range(0, tagCount).mapToObj(tag -> getId(user) + "," + prefix + tag + "\n"))
                .collect(Collectors.joining());
    }

    private void addUsers(String tag, int... userIndexes) {
        client.update(List.of(new Update(
                Update.Op.ADD,
                tag,
                IntStream.of(userIndexes).mapToObj(this::getId).toList())));
    }

    /** Consecutive integer IDs alternate between the ranges; string IDs spread by their hashes. */
    private String getId(int index) {
        return idType == IdType.STRING ? "user-" + index : Long.toString((index % 2L << 62) + index);
    }

    private static Map<String, Long> readCounts(String prefix) {
        return client.listTags(prefix, null, 2 * TAG_COUNT).tags().stream()
                .collect(Collectors.toMap(TagCount::tag, TagCount::count));
    }
}
