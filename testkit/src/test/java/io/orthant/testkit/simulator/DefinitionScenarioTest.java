package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.IdType;
import io.orthant.server.backup.RestoreProtocol;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.definitions.Expansion;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.StoredDefinition;
import io.orthant.server.replica.range.RestoreStep;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Definitions on two ranges. n6 is the entry node, and holds no data. */
class DefinitionScenarioTest {
    private static final WriteOptions OPTIONS = ScenarioOperator.WRITE_OPTIONS;

    /** With string IDs it starts empty, as a restore requires. */
    private final Scenario scenario = new Scenario(IdType.STRING);

    private final ScenarioOperator operator = new ScenarioOperator(scenario.cluster);

    @Test
    void queryNeedsOnlyItsOwnRangesToSeeAChange() {
        define("n1", "audience", "old");
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(0, List.of("n3", "n4", "n5"));
        assertThat(expand("n6", "@audience", RIGHT_HALF).getExpression()).isEqualTo("(old)");

        define("n1", "audience", "new");
        // The first range and the system range lose their majorities.
        operator.killNodes("n4", "n5");

        assertThat(expand("n6", "@audience", RIGHT_HALF).getExpression()).isEqualTo("(new)");
        assertThatThrownBy(() -> expand("n6", "@audience", IdInterval.ALL)).hasMessageContaining("range_unavailable");
        assertThatThrownBy(() -> define("n6", "audience", "newer")).hasMessageContaining("range_unavailable");
        operator.startNodes("n4", "n5");
        scenario.cluster.waitUntilRecovered();
        assertThat(expand("n4", "@audience", IdInterval.ALL).getExpression()).isEqualTo("(new)");
    }

    @Test
    void timeZoneOfAnImportNeedsOnlyOneRange() {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(0, List.of("n3", "n4", "n5"));
        define("n1", "audience", "new");
        operator.killNodes("n4", "n5");

        CompletableFuture<Catalog> catalog =
                getDefinitions("n6").readCatalogFromAnyRange(new ReadOptions(IdInterval.ALL, false, 10_000));
        operator.runForSeconds(10);

        assertThat(catalog).isCompletedWithValueMatching(fresh -> fresh.getVersion() > Catalog.EMPTY.getVersion());
    }

    @Test
    void concurrentChangesFormNoCycleAndDeleteNothingInUse() {
        Stream.of("a", "b", "c", "d").forEach(name -> define("n6", name, "x"));

        List<CompletableFuture<?>> cycle = List.of(startDefinition("n5", "a", "@b"), startDefinition("n6", "b", "@a"));
        List<CompletableFuture<?>> use =
                List.of(startDefinition("n4", "c", "@d"), getDefinitions("n3").deleteDefinition("d", OPTIONS));
        operator.runForSeconds(5);

        for (List<CompletableFuture<?>> pair : List.of(cycle, use)) {
            assertThat(pair).allMatch(CompletableFuture::isDone);
            assertThat(pair)
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .hasSize(1);
        }
        assertThat(expand("n1", "@a OR @b OR @c", IdInterval.ALL).getExpression())
                .doesNotContain("@");
    }

    @Test
    void onlyASmallExpansionRunsOnTheCallersThread() {
        define("n6", "small", "x");
        define("n6", "large", "x OR ".repeat(2000) + "x");
        define("n6", "nested", "@large");
        expand("n6", "@small", IdInterval.ALL);
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, ScenarioOperator.TIMEOUT.toMillis());

        for (String text : List.of("@small", "@large", "@nested")) {
            CompletableFuture<Expansion> started = new CompletableFuture<>();
            CompletableFuture<?> result = getDefinitions("n6").runQuery(List.of(text), null, options, expansion -> {
                started.complete(expansion);
                return started;
            });

            assertThat(started.isDone()).as(text).isEqualTo(text.equals("@small"));
            scenario.simulation.awaitResult(result);
        }
    }

    @Test
    void todayFollowsTheTimeZone() {
        setTimeZone("Etc/GMT+12");
        LocalDate west = expand("n6", "d:{today}", IdInterval.ALL).today();
        setTimeZone("Etc/GMT-12");

        Expansion east = expand("n6", "d:{today-1}", IdInterval.ALL);

        assertThat(east.today()).isEqualTo(west.plusDays(1));
        assertThat(east.getExpression()).isEqualTo("d:" + west);
    }

    @Test
    void rangeThatARecoveryHasEmptiedGetsAllDefinitionsWithTheNextChange() {
        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n4", "n5", "n6"));
        define("n1", "kept", "x");
        operator.killNodes("n1", "n2", "n3");
        operator.recover("n4", new RecoveryOptions(Set.of("n1", "n2", "n3"), Set.of(0L), true, Scenario.TIMEOUT));
        assertThat(expand("n5", "@kept", IdInterval.ALL).getExpression()).isEqualTo("(x)");

        define("n6", "added", "@kept");

        assertThat(getCatalog(0).getDefinitions()).containsOnlyKeys("added", "kept");
        assertThat(getCatalog(0)).isEqualTo(getCatalog(RIGHT_RANGE_ID));
    }

    @Test
    void abandonedRestoreLeavesNoDefinition() {
        restoreDefinitions(Map.of("lost", new StoredDefinition("x", "", "", 0)), false);
        scenario.simulation.awaitResult(createRestoreProtocol().abandonRestore());

        assertThat(getCatalog(0)).isEqualTo(Catalog.EMPTY);
    }

    @Test
    void thousandsOfRestoredDefinitionsSurviveASplitAMoveAndARestart() {
        define("n6", "existing", "x");
        Map<String, StoredDefinition> definitions = new TreeMap<>();
        for (int index = 0; index < 19_999; index++) {
            definitions.put("d" + index, new StoredDefinition("tag" + index + " OR NOT other", "text", "ana", index));
        }
        restoreDefinitions(definitions, true);

        scenario.splitRange(RIGHT_RANGE_ID);
        scenario.placeRange(RIGHT_RANGE_ID, List.of("n4", "n5", "n3"));
        define("n6", "existing", "@d19998");
        assertThatThrownBy(() -> define("n6", "further", "x")).hasMessageContaining("20001 definitions");
        operator.killNodes("n1", "n2", "n3", "n4", "n5", "n6");
        operator.startNodes("n1", "n2", "n3", "n4", "n5", "n6");
        scenario.cluster.waitUntilRecovered();

        assertThat(expand("n6", "@existing", RIGHT_HALF).getExpression()).isEqualTo("((tag19998 OR NOT other))");
        assertThat(getCatalog(0).getTimeZone()).isEqualTo("Asia/Tokyo");
        assertThat(getCatalog(0)).as("the ranges share one copy").isSameAs(getCatalog(RIGHT_RANGE_ID));
    }

    /** Unless {@code isFinished}, the restore stalls after it has loaded the definitions. */
    private void restoreDefinitions(Map<String, StoredDefinition> definitions, boolean isFinished) {
        NodeCore core = operator.getCore("n6");
        CompletableFuture<Long> loaded = new CompletableFuture<>();
        CompletableFuture<?> restore = createRestoreProtocol().restoreBackup(new RestoreProtocol.Source() {
            @Override
            public long getBackupHash() {
                return 1;
            }

            @Override
            public CompletableFuture<?> verifyBackup() {
                return CompletableFuture.allOf();
            }

            @Override
            public CompletableFuture<?> loadBackup(long epoch) {
                return core.getDefinitions()
                        .planRestore(definitions, "Asia/Tokyo", Scenario.TIMEOUT.toMillis())
                        .thenCompose(update -> core.getWrites()
                                .applyRestoreStep(epoch, new RestoreStep.LoadDefinitions(update), Scenario.TIMEOUT))
                        .thenAccept(loaded::complete)
                        .thenCompose(_ -> isFinished ? CompletableFuture.allOf() : new CompletableFuture<>());
            }
        });
        CompletableFuture<?> awaited = isFinished ? restore : loaded;
        scenario.simulation.awaitResult(awaited);
    }

    private RestoreProtocol createRestoreProtocol() {
        NodeCore core = operator.getCore("n6");
        return new RestoreProtocol(
                scenario.getNode("n6").getMachine().findProcess().getEnvironment(),
                core.getQueries(),
                core.getWrites(),
                Scenario.TIMEOUT);
    }

    private Catalog getCatalog(long rangeId) {
        return scenario.cluster
                .findLeader(rangeId)
                .findReplica(rangeId)
                .getView()
                .catalog();
    }

    private void setTimeZone(String zoneId) {
        scenario.simulation.awaitResult(getDefinitions("n1").setTimeZone(ZoneId.of(zoneId), OPTIONS));
    }

    private void define(String nodeId, String name, String expression) {
        scenario.simulation.awaitResult(startDefinition(nodeId, name, expression));
    }

    private CompletableFuture<?> startDefinition(String nodeId, String name, String expression) {
        return getDefinitions(nodeId)
                .putDefinition(new DefineRequest(name, expression, null, true, false), "ana", OPTIONS);
    }

    private Expansion expand(String nodeId, String text, IdInterval interval) {
        ReadOptions options = new ReadOptions(interval, true, ScenarioOperator.TIMEOUT.toMillis());
        return scenario.simulation.awaitResult(
                getDefinitions(nodeId).runQuery(List.of(text), null, options, CompletableFuture::completedFuture));
    }

    private DefinitionCoordinator getDefinitions(String nodeId) {
        return operator.getCore(nodeId).getDefinitions();
    }
}
