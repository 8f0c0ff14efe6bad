package io.orthant.testkit.cli;

import static io.orthant.testkit.cli.CampaignModel.FIRST_DAY;
import static io.orthant.testkit.cli.CampaignModel.LAST_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.api.IdType;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The campaign of docs/data-modelling.md on a secure cluster of string IDs, with documented commands only. */
class CampaignTest {
    private static final String AUDIENCE =
            "ANY(age:25 TO age:34) AND ANY(visited:2026-12-26 TO visited:2027-01-08) AND NOT opted-out";
    private static final String SALT = "spring-test";

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    static Shell operator;

    private final CampaignModel model = new CampaignModel();
    private final IntPredicate isInAudience = user -> CampaignModel.getAge(user) >= 25
            && CampaignModel.getAge(user) <= 34
            && model.countVisits(user, LAST_DAY.minusDays(13), LAST_DAY) > 0
            && !CampaignModel.hasOptedOut(user);
    private final IntPredicate isHeldOut = isInAudience.and(user -> CampaignModel.isSampled(user, 10, SALT));
    private final IntPredicate isTargeted = isInAudience.and(isHeldOut.negate());

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                LocalClusterOptions.ofFreePorts(3)
                        .withHeap("256m")
                        .withSecurity()
                        .withIdType(IdType.STRING));
        operator = createShell(cluster.getSecurityDirectory().resolve("admin-token"));
    }

    @Test
    void everyCountEqualsTheModel() throws IOException {
        loadWarehouseExports();
        checkSourceCounts();
        saveCampaign();
        checkCampaign();

        suppressUserAndReload();
        checkSourceCounts();
        checkCampaign();

        expireOldestDay();
        checkSourceCounts();
        checkCampaign();
    }

    private void loadWarehouseExports() throws IOException {
        Files.createDirectory(directory.resolve("visits"));
        for (LocalDate day : CampaignModel.listDays()) {
            Files.write(
                    directory.resolve("visits/" + day + ".txt"),
                    model.listUserIds(user -> model.countVisits(user, day, day) > 0));
        }
        Files.write(directory.resolve("opted-out.txt"), model.listUserIds(CampaignModel::hasOptedOut));

        importUsers();
        operator.runOrthant("import", "visits", "--tag-prefix", "visited:");
        operator.runOrthant("import", "opted-out.txt", "--tag", "opted-out", "--replace");
    }

    private static void importUsers() throws IOException {
        Path parts = Path.of("src/test/resources/tables/users").toAbsolutePath();
        operator.runOrthant("import", parts, "--id-column", "uid", "--tag-columns", "gender,age", "--replace");
    }

    private void saveCampaign() throws IOException {
        String token = operator.runOrthant("token", "create", "ana", "--role", "write", "--tag-prefix", "ana/");
        Shell analyst = createShell(Files.writeString(directory.resolve("ana-token"), token));

        analyst.runOrthant("save", "ana/holdout", AUDIENCE + " AND SAMPLE(0, 10, '" + SALT + "')");
        analyst.runOrthant("save", "ana/target", AUDIENCE + " AND SAMPLE(10, 100, '" + SALT + "')");

        assertThat(analyst.tryOrthant("save", "opted-out", "ana/holdout").errors())
                .contains("ana/");
    }

    private void suppressUserAndReload() throws IOException {
        int user = model.selectUsers(isTargeted.and(visitor -> model.countVisits(visitor, LAST_DAY, LAST_DAY) > 0))
                .findFirst()
                .orElseThrow();
        operator.runOrthant("delete-users", "--suppress", CampaignModel.formatUserId(user));
        model.deleteUser(user);

        operator.runOrthant("import", "visits/" + LAST_DAY + ".txt", "--tag-prefix", "visited:");
        importUsers();
    }

    /** All days were loaded together, so the oldest gets a rule of its own, whose longer prefix takes precedence. */
    private void expireOldestDay() throws IOException {
        operator.runOrthant("retention", "set", "visited:", "30d");
        operator.runOrthant("retention", "set", "visited:" + FIRST_DAY, "1s");
        model.dropDay(FIRST_DAY);

        Waits.waitUntil("the oldest day is dropped", Duration.ofMinutes(2), () -> !isListed("visited:" + FIRST_DAY));
        assertThat(operator.runOrthant("tags", "--prefix", "visited:").lines().skip(1))
                .hasSize(29);
    }

    private void checkSourceCounts() throws IOException {
        checkCount("ALL", _ -> true);
        checkCount("gender:f AND NOT opted-out", user -> user % 3 == 0 && !CampaignModel.hasOptedOut(user));
        checkCount("visited:" + LAST_DAY, user -> model.countVisits(user, LAST_DAY, LAST_DAY) > 0);
        checkCount(
                "AT_LEAST(3, visited:" + FIRST_DAY + " TO visited:" + LAST_DAY + ")",
                user -> model.countVisits(user, FIRST_DAY, LAST_DAY) >= 3);
        checkCount(AUDIENCE, isInAudience);
    }

    private void checkCampaign() throws IOException {
        checkCount("ana/holdout", isHeldOut);
        checkCount("ana/target", isTargeted);
        operator.runOrthant("export", "ana/target", "--output", "target.txt");
        assertThat(Files.readAllLines(directory.resolve("target.txt")))
                .containsExactlyInAnyOrderElementsOf(model.listUserIds(isTargeted));
    }

    private void checkCount(String expression, IntPredicate condition) throws IOException {
        assertThat(Long.parseLong(operator.runOrthant("count", expression).strip()))
                .as(expression)
                .isPositive()
                .isEqualTo(model.selectUsers(condition).count());
    }

    private static boolean isListed(String tag) {
        try {
            return operator.runOrthant("tags", "--prefix", tag).contains(tag);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Shell createShell(Path tokenFile) throws IOException {
        Shell shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", String.join(",", cluster.getUrls()));
        shell.setVariable("ORTHANT_CA_FILE", cluster.getSecurityDirectory() + "/ca.pem");
        shell.setVariable("ORTHANT_TOKEN_FILE", tokenFile.toString());
        return shell;
    }
}
