package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.StringId;
import io.orthant.client.OrthantClient;
import io.orthant.client.OverflowException;
import io.orthant.client.Producer;
import io.orthant.client.api.IdType;
import io.orthant.client.api.Overflow;
import io.orthant.client.api.Update;
import io.orthant.client.api.UserMatches;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Values and assignments on real nodes, through splits, a restart, a backup and a restore. */
class ValuesTest {
    private static final int USER_COUNT = 6000;
    private static final int DAY_COUNT = 3;
    private static final String LARGEST = "999999999999.999999";

    private static final class Profile {
        int age;
        int country;
        BigDecimal spend = BigDecimal.ZERO;
    }

    private final Map<String, Profile> profiles = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    private IdType idType;

    @ParameterizedTest
    @EnumSource
    void valuesSurviveSplitsARestartAndARestore(IdType type) throws IOException {
        idType = type;
        try (TestCluster source = startCluster("source")) {
            OrthantClient client = source.getClient();
            sendUpdates(client);
            client.getAdmin().split(1L << 62);
            sendUpdates(client);
            client.deleteUsers(List.of(formatId(5)));
            profiles.remove(formatId(5));
            checkCounts(client);
            checkOverflows(client);
            checkRefusals(client);
            checkPrefixToken(source);

            source.killNode("n1");
            source.startNode("n1");
            source.awaitReadiness();
            checkCounts(client);
            client.post("/v1/admin/backup", Map.of("name", "first"), Map.class);
        }
        try (TestCluster target = startCluster("target")) {
            target.getClient().post("/v1/admin/restore", Map.of("name", "first"), Map.class);
            checkCounts(target.getClient());
            assertThat(target.getClient().count("large == " + LARGEST)).isEqualTo(2);
        }
    }

    private void sendUpdates(OrthantClient client) {
        try (Producer producer = client.createProducer()) {
            for (int index = 0; index < USER_COUNT; index++) {
                String userId = formatId(random.nextInt(USER_COUNT));
                Profile profile = profiles.computeIfAbsent(userId, _ -> new Profile());
                BigDecimal amount = BigDecimal.valueOf(random.nextInt(-2000, 20_000), 2);
                profile.age = random.nextInt(90);
                profile.country = random.nextInt(4);
                profile.spend = profile.spend.add(amount);
                producer.put("age", userId, BigDecimal.valueOf(profile.age));
                producer.assign("country:", profile.country == 0 ? null : "country:" + profile.country, userId);
                producer.increment("spend:" + random.nextInt(1, DAY_COUNT + 1), userId, amount);
            }
        }
    }

    private void checkCounts(OrthantClient client) {
        assertThat(client.count("age >= 25 AND age <= 34 AND country:1 AND SUM(spend:1 TO spend:3) > 199.99"))
                .isPositive()
                .isEqualTo(countProfiles(profile -> profile.age >= 25
                        && profile.age <= 34
                        && profile.country == 1
                        && profile.spend.compareTo(new BigDecimal("199.99")) > 0));
        assertThat(client.count("SUM(spend:*) < 0")).isEqualTo(countProfiles(profile -> profile.spend.signum() < 0));
        assertThat(client.count("age == 0")).isEqualTo(countProfiles(profile -> profile.age == 0));
        assertThat(client.count("age AND SUM(country:*) != 1"))
                .isEqualTo(countProfiles(profile -> profile.country == 0));
    }

    private void checkOverflows(OrthantClient client) {
        List<String> userIds = List.of(formatId(0), formatId(1), formatId(2));
        client.update(List.of(Update.put("large", userIds, parseDecimals(LARGEST, LARGEST, "5"))));
        List<Update> increments = List.of(Update.increment("large", userIds, parseDecimals("1", "0.000001", "2")));

        for (int attempt = 0; attempt < 3; attempt++) {
            if (attempt == 2) {
                // The duplicate then reaches each user in a range of its own.
                userIds.stream()
                        .mapToLong(userId -> findPosition(client, userId) & ~0xFFFFL)
                        .filter(atId -> atId > 0)
                        .forEach(client.getAdmin()::split);
            }
            assertThatThrownBy(
                            () -> client.updateAsync(increments, "overflows", 1).join())
                    .cause()
                    .isInstanceOfSatisfying(
                            OverflowException.class,
                            exception -> assertThat(exception.getOverflows())
                                    .containsExactlyInAnyOrder(
                                            new Overflow("large", formatId(0), "1"),
                                            new Overflow("large", formatId(1), "0.000001")));
        }
        assertThat(client.count("large == 7")).isEqualTo(1);
        assertThat(client.count("SUM(" + "large, ".repeat(10) + "large) == 10999999999999.999989"))
                .isEqualTo(2);
    }

    private static long findPosition(OrthantClient client, String userId) {
        return client.getIdType() == IdType.STRING
                ? StringId.parse(userId, IdScheme.of(IdType.STRING).hash()).getPosition()
                : Long.parseLong(userId);
    }

    private void checkRefusals(OrthantClient client) {
        Map<String, Object> add = Map.of("op", "add", "tag", "refused", "user_ids", List.of(formatId(0)));
        Map<String, Object> increment =
                Map.of("op", "increment", "tag", "refused", "user_ids", List.of(formatId(0)), "values", List.of(1));

        assertThatThrownBy(() -> client.post("/v1/updates", Map.of("updates", List.of(add, increment)), Map.class))
                .hasMessageContaining("needs \"producer_id\"");
        assertThatThrownBy(() -> client.update(List.of(
                        Update.add("refused", List.of(formatId(0))),
                        Update.put("refused", List.of(formatId(0)), parseDecimals("0.30000000000000004")))))
                .hasMessageContaining("updates[1].values[0]: \"0.30000000000000004\" has more than 6 decimal places");
        assertThatThrownBy(() -> client.count("refused")).hasMessageContaining("unknown tag");
        assertThatThrownBy(() -> client.count("large==7")).hasMessageContaining("a comparison needs a space");
    }

    private void checkPrefixToken(TestCluster cluster) throws IOException {
        String token = cluster.getClient().getAdmin().createToken("bob", List.of("write"), "bob/");
        List<String> userIds = List.of(formatId(USER_COUNT), formatId(0), formatId(USER_COUNT + 1), formatId(1));
        try (OrthantClient bob =
                cluster.getLauncher().createClientBuilder().token(token).build()) {
            assertThat(bob.updateWithDetails(List.of(
                                    Update.put("bob/score", userIds, parseDecimals("1", "2", "3", "4")),
                                    Update.assign("bob/tier:", "bob/tier:a", userIds)))
                            .matches())
                    .isEqualTo(new UserMatches(4, 4));
            for (Update update : List.of(
                    Update.assign("bob", "bob/tier:a", userIds),
                    Update.assign("country:", null, userIds),
                    Update.increment("age", userIds.subList(1, 2), parseDecimals("1")))) {
                assertThatThrownBy(() -> bob.update(List.of(update))).hasMessageContaining("forbidden");
            }
        }
        assertThat(cluster.getClient().count("bob/tier:a AND (bob/score == 2 OR bob/score == 4)"))
                .isEqualTo(2);
    }

    private long countProfiles(Predicate<Profile> filter) {
        return profiles.values().stream().filter(filter).count();
    }

    /** Consecutive integer IDs alternate between the ranges; string IDs spread by their hashes. */
    private String formatId(long index) {
        return idType == IdType.STRING ? "user-" + index : Long.toString((index % 2 << 62) + index);
    }

    private static List<BigDecimal> parseDecimals(String... texts) {
        return Arrays.stream(texts).map(BigDecimal::new).toList();
    }

    private TestCluster startCluster(String name) throws IOException {
        return TestCluster.builder(directory.resolve(name))
                .nodeCount(1)
                .withOptions(options -> options.withSecurity()
                        .withIdType(idType)
                        .withServerArguments(_ -> List.of(
                                "--backup-dir",
                                directory.resolve("source/backups").toString())))
                .start();
    }
}
