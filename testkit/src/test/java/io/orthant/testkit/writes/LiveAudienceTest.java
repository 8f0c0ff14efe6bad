package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.importing.BulkImport;
import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.Dimension;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.UserResponse;
import io.orthant.kafka.StreamSender;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An analyst's definition and its reports equal DuckDB's answers, on history from Parquet and on two further days from Kafka. */
class LiveAudienceTest extends KafkaTestBase {
    private static final String SPEND = "SUM(spend:{today-89} TO spend:{today})";
    private static final String QUESTION = "gender:f AND age >= 25 AND age <= 34 AND " + SPEND
            + " > 200 AND SUM(visits:sports:{today-29} TO visits:sports:{today}) >= 3";

    private static final Map<String, TableColumns> COLUMNS_BY_TABLE = Map.of(
            "profile_rows",
                    TableColumns.parse(null, "gender,country")
                            .withRules(RowRules.ofProfiles(List.of("age"), true, null)),
            "orders", TableColumns.DEFAULT.withRules(RowRules.ofEvents("spend:{ts:date}", "amount", false)),
            "views", TableColumns.DEFAULT.withRules(RowRules.ofEvents("visits:{section}:{ts:date}", null, true)));

    @TempDir
    Path directory;

    private IdType idType;
    private Warehouse warehouse;

    @ParameterizedTest
    @EnumSource
    void answersEqualDuckDbThroughASplitAKilledNodeAndARestore(IdType type) throws Exception {
        idType = type;
        LocalDate secondDay = Warehouse.FIRST_DAY.plusDays(1);
        try (Warehouse source = new Warehouse(type)) {
            warehouse = source;
            try (TestCluster nodes = startNodes("source", 3)) {
                OrthantClient target = nodes.getClient();
                loadHistory(target);
                // The windows of the real date have no tags.
                target.putDefinition(new DefineRequest("target", QUESTION, null, true, false));

                produceDay(Warehouse.FIRST_DAY);
                consumeTopics(target, target::changeStreamsAsync);
                List<String> firstAudience = checkAnswers(target, Warehouse.FIRST_DAY);
                target.getAdmin().split(1L << 62);
                checkAnswers(target, Warehouse.FIRST_DAY);
                target.post("/v1/admin/backup", Map.of("name", "first-day"), Map.class);

                produceDay(secondDay);
                String leader = target.getRanges().getFirst().leader();
                AtomicInteger requestCount = new AtomicInteger();
                consumeTopics(target, (changes, updates) -> {
                    var response = target.changeStreamsAsync(changes, updates);
                    if (!updates.isEmpty() && requestCount.incrementAndGet() == 2) {
                        nodes.killNode(leader);
                    }
                    return response;
                });
                assertThat(nodes.isRunning(leader)).isFalse();
                assertThat(checkAnswers(target, secondDay)).isNotEqualTo(firstAudience);
            }
            // The backup holds the definition, the time zone and the offsets, so the consumers replay just the second
            // day.
            try (TestCluster nodes = startNodes("restored", 1)) {
                OrthantClient target = nodes.getClient();
                target.post("/v1/admin/restore", Map.of("name", "first-day"), Map.class);
                checkAnswers(target, Warehouse.FIRST_DAY);
                consumeTopics(target, target::changeStreamsAsync);
                checkAnswers(target, secondDay);
            }
        }
    }

    private TestCluster startNodes(String name, int nodeCount) throws IOException {
        List<String> arguments =
                List.of("--backup-dir", directory.resolve("source/backups").toString());
        return TestCluster.builder(directory.resolve(name))
                .nodeCount(nodeCount)
                .withOptions(options -> options.withIdType(idType).withServerArguments(_ -> arguments))
                .start();
    }

    private void loadHistory(OrthantClient target) throws Exception {
        target.setTimeZone(ZoneId.of(Warehouse.TIME_ZONE));
        target.getAdmin().split(1L << 61);
        for (var entry : COLUMNS_BY_TABLE.entrySet()) {
            new BulkImport(
                            target,
                            new ImportSettings(null, null, "", entry.getValue(), false, false, 1),
                            System.err::println)
                    .importPaths(List.of(warehouse.writeParquet(entry.getKey(), directory)), false);
            broker.createTopic(getTopic(entry.getKey()), 2);
        }
    }

    /** A user has at most one changed profile, so the records need no key. */
    private void produceDay(LocalDate day) throws SQLException {
        for (String table : COLUMNS_BY_TABLE.keySet()) {
            List<String> records = warehouse.listJsonRecords(table, day);
            assertThat(records).hasSizeGreaterThan(100);
            for (int index = 0; index < records.size(); index++) {
                broker.produceValue(getTopic(table), index % 2, records.get(index));
            }
        }
        broker.flushRecords();
    }

    private void consumeTopics(OrthantClient target, StreamSender sender) throws Exception {
        List<RunningIngest> consumers = new ArrayList<>();
        for (var entry : COLUMNS_BY_TABLE.entrySet()) {
            consumers.add(new Ingest(getTopic(entry.getKey()))
                    .withClient(target)
                    .withSender(sender)
                    .withColumns(entry.getValue())
                    .withProperty("max.poll.records", "50")
                    .startThread(true));
        }
        for (RunningIngest consumer : consumers) {
            assertThat(consumer.run().get()).isPositive();
        }
    }

    private String getTopic(String table) {
        return "audience-" + idType + "-" + table.replace('_', '-');
    }

    /** Returns the IDs of the audience. */
    private List<String> checkAnswers(OrthantClient target, LocalDate today) throws SQLException {
        warehouse.summarizeUsers(today);
        QueryOptions query = new QueryOptions(0, null, false, null, today);
        List<String> userIds = warehouse.queryLines("SELECT user_id FROM users WHERE matches ORDER BY ALL");

        CountResponse count = target.count("@target", query);
        assertThat(count.count()).isEqualTo(userIds.size()).isGreaterThan(100);
        assertThat(count.missingDays()).isNull();
        assertThat(target.listStringUsers("@target", 100_000, query).userIds())
                .containsExactlyInAnyOrderElementsOf(userIds);
        checkAggregate(target, query);
        checkCrosstab(target, query);
        checkIndexes(target, query);
        checkLookup(target, userIds.getFirst(), query);
        checkLookup(
                target,
                warehouse
                        .queryLines("SELECT min(user_id) FROM users WHERE age = 24 AND gender = 'f'")
                        .getFirst(),
                query);
        return userIds;
    }

    private void checkAggregate(OrthantClient target, QueryOptions query) throws SQLException {
        AggregateResponse spend =
                target.getAggregate("@target", SPEND, List.of(new BigDecimal(300), new BigDecimal(400)), query);

        assertThat(
                        warehouse.queryLines(
                                "SELECT count(*), sum(spend), min(spend), max(spend), avg(spend)::DECIMAL(18, 6) FROM users WHERE matches"))
                .containsExactly(joinCells(spend.count(), spend.sum(), spend.minimum(), spend.maximum(), spend.mean()));
        assertThat(LongStream.of(spend.histogram()).mapToObj(Long::toString))
                .isEqualTo(
                        warehouse.queryLines(
                                "SELECT count(*) FROM users WHERE matches GROUP BY spend >= 300, spend >= 400 ORDER BY min(spend)"));
    }

    private void checkCrosstab(OrthantClient target, QueryOptions query) throws SQLException {
        CrosstabResponse table = target.getCrosstab(
                "@target", List.of(Dimension.parse("country:*"), Dimension.parse("age < 30; age >= 30")), SPEND, query);

        assertThat(IntStream.range(0, table.counts().length)
                        .mapToObj(cell -> joinCells(
                                table.labels().getFirst().get(cell / 2),
                                cell % 2 == 1,
                                table.counts()[cell],
                                table.sums().get(cell))))
                .isEqualTo(
                        warehouse.queryLines(
                                "SELECT 'country:' || country, age >= 30, count(*), sum(spend) FROM users WHERE matches GROUP BY ALL ORDER BY ALL"));
    }

    private void checkIndexes(OrthantClient target, QueryOptions query) throws SQLException {
        TagSelection selection = TagSelection.ofPrefix("country:").withSort(TagSelection.Sort.INDEX);

        assertThat(target.getBreakdown("@target", selection, query).tags())
                .map(row -> joinCells(row.tag(), row.count(), row.baseCount(), row.index()))
                .isEqualTo(warehouse.queryLines("""
                        SELECT 'country:' || country, count_if(matches), count(*),
                            round(100 * avg(matches::INTEGER) / (SELECT avg(matches::INTEGER) FROM users), 1)
                        FROM users GROUP BY country ORDER BY avg(matches::INTEGER) DESC"""));
    }

    private void checkLookup(OrthantClient target, String userId, QueryOptions query) throws SQLException {
        UserResponse user = target.lookUpUser(userId, "spend:", "@target", query);
        String condition = " WHERE user_id::VARCHAR = '" + userId + "'";

        assertThat(user.tags())
                .map(tag -> joinCells(tag.tag(), tag.value()))
                .isEqualTo(warehouse.queryLines("SELECT 'spend:' || day, sum(amount) FROM orders" + condition
                        + " AND day <= '" + query.today() + "' GROUP BY day ORDER BY day"));
        assertThat(warehouse.queryLines(
                        "SELECT matches, gender = 'f', age >= 25, age <= 34, spend > 200, visits >= 3 FROM users"
                                + condition))
                .containsExactly(user.matches() + " "
                        + joinCells(user.operands().stream()
                                .map(UserResponse.Match::matches)
                                .toArray()));
    }

    private static String joinCells(Object... cells) {
        return String.join(" ", Arrays.stream(cells).map(String::valueOf).toList());
    }
}
