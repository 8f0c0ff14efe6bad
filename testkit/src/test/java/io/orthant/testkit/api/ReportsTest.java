package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.orthant.client.OrthantClient;
import io.orthant.client.Producer;
import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.Dimension.NamedExpression;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.Update;
import io.orthant.client.api.UserResponse;
import io.orthant.client.api.UserResponse.Match;
import io.orthant.client.api.UserResponse.TagValue;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Aggregates, crosstabs and lookups against a model, on three nodes with two ranges of two tiles each. */
class ReportsTest {
    private static final int USER_COUNT = 150_000;
    private static final int COUNTRY_COUNT = 5;
    private static final String SPEND = "SUM(spend:{today-1} TO spend:{today})";
    private static final QueryOptions QUERY = new QueryOptions(0, null, false, null, LocalDate.of(2027, 1, 2));

    private record Profile(String userId, int age, int country, boolean isActive, BigDecimal spend) {}

    private final List<Profile> profiles = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void reportsEqualTheModel(IdType idType, @TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.builder(directory)
                .nodeCount(3)
                .withOptions(options -> options.withIdType(idType))
                .start()) {
            OrthantClient client = cluster.getClient();
            client.getAdmin().split(1L << 62);
            loadProfiles(client, idType);
            checkAggregates(client);
            checkCrosstabs(client);
            checkRefusals(client);
            checkIndexes(client);
            checkSpreadsheetForms(client, cluster.getUrl("n1"));
            checkLookups(client);
        }
    }

    private void loadProfiles(OrthantClient client, IdType idType) {
        SplittableRandom random = new SplittableRandom(1);
        try (Producer producer = client.createProducer()) {
            for (long index = 0; index < USER_COUNT; index++) {
                Profile profile = new Profile(
                        idType == IdType.STRING ? "user-" + index : Long.toString(((index % 2) << 62) + index),
                        random.nextInt(90),
                        random.nextInt(COUNTRY_COUNT),
                        random.nextInt(3) > 0,
                        BigDecimal.valueOf(random.nextInt(10) == 0 ? random.nextLong(-1L << 46, 1L << 46) : 0, 2));
                profiles.add(profile);
                producer.put("age", profile.userId, BigDecimal.valueOf(profile.age));
                producer.add("country:" + profile.country, profile.userId);
                if (profile.isActive) {
                    producer.add("active", profile.userId);
                }
                if (profile.spend.signum() != 0) {
                    producer.put("spend:2027-01-0" + random.nextInt(1, 3), profile.userId, profile.spend);
                }
            }
        }
    }

    private void checkAggregates(OrthantClient client) {
        List<BigDecimal> amounts =
                profiles.stream().filter(Profile::isActive).map(Profile::spend).toList();
        BigDecimal sum = amounts.stream().reduce(BigDecimal.ZERO, BigDecimal::add);

        AggregateResponse spend = client.getAggregate("active", SPEND, List.of(), QUERY);
        assertThat(spend.count()).isEqualTo(amounts.size());
        assertThat(List.of(spend.sum(), spend.minimum(), spend.maximum(), spend.mean()))
                .containsExactly(
                        formatDecimal(sum),
                        formatDecimal(Collections.min(amounts)),
                        formatDecimal(Collections.max(amounts)),
                        formatDecimal(sum.divide(BigDecimal.valueOf(amounts.size()), 6, RoundingMode.HALF_EVEN)));
        assertThat(spend.today()).isEqualTo("2027-01-02");

        List<BigDecimal> bounds = List.of(new BigDecimal("18"), new BigDecimal("64.5"), new BigDecimal("1000"));
        assertThat(client.getAggregate("NOT active", "age", bounds, QUERY).histogram())
                .containsExactly(
                        countProfiles(profile -> !profile.isActive && profile.age < 18),
                        countProfiles(profile -> !profile.isActive && profile.age >= 18 && profile.age < 65),
                        countProfiles(profile -> !profile.isActive && profile.age >= 65),
                        0);
        assertThat(client.getAggregate("age > 100", "age", List.of(), QUERY))
                .extracting("count", "sum", "minimum", "mean")
                .containsExactly(0L, "0", null, null);
    }

    private void checkCrosstabs(OrthantClient client) {
        // The ages overlap, and the largest dimension is in the middle.
        Dimension ages = Dimension.ofExpressions(
                List.of(new NamedExpression("young", "age < 40"), new NamedExpression("adult", "age >= 18")));
        Dimension activity = Dimension.ofExpressions(List.of(
                new NamedExpression("yes", "active"),
                new NamedExpression("no", "NOT active"),
                new NamedExpression("any", "ALL")));
        List<Dimension> dimensions = List.of(activity, Dimension.ofPrefix("country:"), ages);
        CrosstabResponse withSums = client.getCrosstab("age != 30", dimensions, SPEND, QUERY);
        CrosstabResponse withoutSums = client.getCrosstab("age != 30", dimensions, null, QUERY);

        assertThat(withSums.labels().get(1))
                .containsExactly("country:0", "country:1", "country:2", "country:3", "country:4");
        assertThat(withSums.counts()).hasSize(3 * COUNTRY_COUNT * 2).isEqualTo(withoutSums.counts());
        IntStream.range(0, withSums.counts().length).forEach(cell -> {
            int activityIndex = cell / 2 / COUNTRY_COUNT;
            List<Profile> members = profiles.stream()
                    .filter(profile -> profile.age != 30
                            && (activityIndex == 2 || profile.isActive == (activityIndex == 0))
                            && profile.country == cell / 2 % COUNTRY_COUNT
                            && (cell % 2 == 0 ? profile.age < 40 : profile.age >= 18))
                    .toList();
            assertThat(withSums.counts()[cell]).isEqualTo(members.size());
            assertThat(withSums.sums().get(cell))
                    .isEqualTo(formatDecimal(
                            members.stream().map(Profile::spend).reduce(BigDecimal.ZERO, BigDecimal::add)));
        });

        Dimension years = createYears(316);
        long[] counts =
                client.getCrosstab("active", List.of(years, years), null, QUERY).counts();
        assertThat(counts[20 * 316 + 20]).isEqualTo(countProfiles(profile -> profile.isActive && profile.age == 20));
        assertThat(counts[20 * 316 + 21]).isZero();
        // Two labels of one row rule out the index of labels, and the cells must not change.
        List<NamedExpression> overlapping = new ArrayList<>(years.expressions());
        overlapping.set(315, new NamedExpression("any", "ALL"));
        long[] otherCounts = client.getCrosstab(
                        "active", List.of(Dimension.ofExpressions(overlapping), years), null, QUERY)
                .counts();
        assertThat(Arrays.copyOf(otherCounts, 315 * 316)).isEqualTo(Arrays.copyOf(counts, 315 * 316));
    }

    private void checkIndexes(OrthantClient client) {
        TagSelection selection =
                TagSelection.ofPrefix("country:").withBase("age >= 18").withSort(TagSelection.Sort.INDEX);
        Predicate<Profile> audience = profile -> profile.country == 3 || profile.age < 30 + profile.country / 4 * 10;
        String expression = "country:3 OR age < 30 OR (country:4 AND age < 40)";
        long audienceCount = countProfiles(audience);
        long baseCount = countProfiles(profile -> profile.age >= 18);

        BreakdownResponse breakdown = client.getBreakdown(expression, selection, QUERY);
        assertThat(breakdown).extracting("count", "baseCount").containsExactly(audienceCount, baseCount);
        assertThat(breakdown.tags()).hasSize(COUNTRY_COUNT).allSatisfy(row -> {
            Predicate<Profile> isMember = profile -> row.tag().equals("country:" + profile.country);
            assertThat(row.count()).isEqualTo(countProfiles(isMember.and(audience)));
            assertThat(row.baseCount()).isEqualTo(countProfiles(isMember.and(profile -> profile.age >= 18)));
            assertThat(row.index())
                    .isCloseTo(100.0 * row.count() / audienceCount * baseCount / row.baseCount(), within(0.051));
        });
        assertThat(breakdown.tags()).map(TagCount::tag).startsWith("country:3", "country:4");
        // The largest tag of this audience is age, and the one with the highest index is among the smallest.
        TagSelection byIndex =
                TagSelection.ALL.withSort(TagSelection.Sort.INDEX).withTop(1);
        assertThat(client.getBreakdown("spend:2027-01-01 OR age < 20", byIndex, QUERY)
                        .tags())
                .map(TagCount::tag)
                .containsExactly("spend:2027-01-01");
        assertThat(client.getBreakdown(
                                "country:1",
                                TagSelection.ofPrefix("country:")
                                        .withMinCount(1)
                                        .withBase("country:2"),
                                QUERY)
                        .tags())
                .containsExactly(new TagCount("country:1", countProfiles(profile -> profile.country == 1), 0L, null));
    }

    private void checkSpreadsheetForms(OrthantClient client, String url) {
        client.update(
                List.of(Update.put("=1+1", List.of(profiles.getFirst().userId), List.of(new BigDecimal("-2.5")))));
        try (HttpClient http = HttpClient.newHttpClient()) {
            ApiClient api = new ApiClient(http, url, null);
            api.get("/v1/counts?expressions=ALL&expressions=NOT+ALL").expectJson("{'counts': [" + USER_COUNT + ", 0]}");
            assertThat(api.get("/v1/count?expression=ALL&format=csv").getText())
                    .isEqualTo("count\n" + USER_COUNT + "\n");
            assertThat(api.post("/v1/breakdown", "{'expression': 'ALL', 'prefix': '=', 'base': 'ALL', 'format': 'csv'}")
                            .getText())
                    .isEqualTo("tag,count,base_count,index\n'=1+1,1,1,100.0\n");
            assertThat(api.get("/v1/aggregate?expression=ALL&value=%22%3D1%2B1%22&bounds=-2.5&bounds=0&format=csv")
                            .getText())
                    .isEqualTo("from,below,count\n,-2.5,0\n-2.5,0,1\n0,,0\n");
            assertThat(api.get(
                                    "/v1/crosstab?expression=ALL&dimensions=%3D*&dimensions=ALL;NOT+ALL&value=%22%3D1%2B1%22&format=csv")
                            .getText())
                    .isEqualTo("first,second,count,sum\n'=1+1,ALL,1,-2.5\n'=1+1,NOT ALL,0,0\n");
            api.get("/v1/count?expression=aeg&format=csv").expectProblem(400, "unknown_tag", "aeg");
        }
        client.dropTag("=1+1");
    }

    private static void checkRefusals(OrthantClient client) {
        List<BigDecimal> descending = List.of(BigDecimal.TEN, BigDecimal.ONE);
        Dimension years = createYears(317);

        assertThatThrownBy(() -> client.getAggregate("ALL", "aeg", List.of(), QUERY))
                .hasMessageContaining("unknown tag");
        assertThatThrownBy(() -> client.getAggregate("ALL", "active OR age", List.of(), QUERY))
                .hasMessageContaining("position 8");
        assertThatThrownBy(() -> client.getAggregate("ALL", "age", descending, QUERY))
                .hasMessageContaining("bounds[1]: 1 is not above");
        assertThatThrownBy(() -> client.getCrosstab("ALL", List.of(years), null, QUERY))
                .hasMessageContaining("2 or 3");
        assertThatThrownBy(() -> client.getCrosstab("ALL", List.of(years, years), null, QUERY))
                .hasMessageContaining("number of cells");
        assertThatThrownBy(() -> client.getCrosstab("ALL", List.of(years, Dimension.ofPrefix("city:")), null, QUERY))
                .hasMessageContaining("no tag has the prefix");
    }

    private void checkLookups(OrthantClient client) {
        Profile profile = profiles.reversed().stream()
                .filter(other -> other.isActive && other.spend.signum() == 0)
                .findFirst()
                .orElseThrow();
        client.update(List.of(Update.put("refund", List.of(profile.userId), List.of(new BigDecimal("-0.50")))));

        UserResponse user = client.lookUpUser(
                profile.userId,
                "",
                "NOT active OR (ANY(country:*) AND SUM(refund, spend:*) > 0) OR SAMPLE(0, 100, \"\")",
                QUERY);
        assertThat(user.tags())
                .containsExactly(
                        new TagValue("active", "1"),
                        new TagValue("age", Integer.toString(profile.age)),
                        new TagValue("country:" + profile.country, "1"),
                        new TagValue("refund", "-0.5"));
        assertThat(user).extracting("known", "suppressed", "matches").containsExactly(true, false, true);
        assertThat(user.operands())
                .containsExactly(
                        new Match("active", true),
                        new Match("ANY(country:*)", true),
                        new Match("SUM(refund, spend:*) > 0", false),
                        new Match("SAMPLE(0, 100, \"\")", true));
        assertThat(client.lookUpUser(profile.userId, "re", null, QUERY).tags()).hasSize(1);

        client.post("/v1/users/delete", Map.of("user_ids", List.of(profile.userId), "suppress", true), Map.class);
        assertThat(client.lookUpUser(profile.userId, "", "NOT active", QUERY))
                .extracting("known", "suppressed", "tags", "matches")
                .containsExactly(false, true, List.of(), false);
        assertThat(client.lookUpUser("999999999", "", null, QUERY))
                .extracting("known", "suppressed", "tags")
                .containsExactly(false, false, List.of());
    }

    private long countProfiles(Predicate<Profile> filter) {
        return profiles.stream().filter(filter).count();
    }

    private static Dimension createYears(int yearCount) {
        return Dimension.ofExpressions(IntStream.range(0, yearCount)
                .mapToObj(year -> new NamedExpression("year " + year, "age == " + year))
                .toList());
    }

    private static String formatDecimal(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
