package io.orthant.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.CatalogUpdate;
import io.orthant.server.replica.definitions.StoredDefinition;
import io.orthant.server.replica.range.LogRecords;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.wal.LogReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The disk space that the definitions of many ranges take. */
class SharedDefinitionsTest extends ReplicaHostFixture {
    private static final int RANGE_COUNT = 12;

    private final Random random = new Random(1);
    private boolean keepsFormatOf040;
    private Catalog catalog;

    @Override
    long getHeapBytes() {
        return 16 << 20;
    }

    @Override
    void startNode(String nodeId) {
        super.startNode(nodeId);
        hosts.get(nodeId).setKeepsFormatOf040(() -> keepsFormatOf040);
    }

    @BeforeEach
    void splitRangeWithDefinitions() {
        assertThat(proposeStep(createStage(1, "large", 200_000))).isEqualTo(Outcome.DONE);
        assertThat(proposeStep(new TagStep.Resolve(1, true, 0))).isEqualTo(Outcome.DONE);
        for (int chunkIndex = RANGE_COUNT - 1; chunkIndex > 0; chunkIndex--) {
            split(chunkIndex);
        }
        simulation.runFor(Duration.ofSeconds(3));
        catalog = getCatalog(0);
        assertThat(catalog.getDefinitions()).containsOnlyKeys("large");
    }

    @Test
    void everyLogFileHoldsTheDefinitionsOnce() {
        restartSecondNode();
        // The entry that has staged them is the second copy.
        assertThat(measureLogBytes()).isLessThan(3L * catalog.encode().length());

        simulation.runFor(Duration.ofMinutes(45));
        restartSecondNode();

        assertAllRangesHaveTheCatalog();
    }

    @Test
    void stagedChangeSurvivesInAnImage() {
        assertThat(proposeStep(createStage(2, "staged", 1000))).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(2));
        restartSecondNode();
        simulation.runFor(Duration.ofMinutes(2));
        restartSecondNode();

        assertThat(proposeStep(new TagStep.Resolve(2, true, 0))).isEqualTo(Outcome.DONE);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(getCatalog(0).getDefinitions()).containsOnlyKeys("large", "staged");
    }

    @Test
    void release040CanReadTheLogUntilTheFeatureVersionRises() throws IOException {
        keepsFormatOf040 = true;

        restartSecondNode();

        try (Arena arena = Arena.ofConfined()) {
            assertThat(LogReader.readLog(processes.get("n2").getEnvironment().disk(), arena).records().stream()
                            .map(LogRecords.CODEC::decode))
                    .doesNotHaveAnyElementsOfTypes(LogRecords.SharedText.class, LogRecords.ImageDefinitions.class);
        }
        assertAllRangesHaveTheCatalog();
    }

    @Test
    void startsAfterAStartThatFilledTheDisk() {
        keepsFormatOf040 = true;
        restartSecondNode();
        killNode("n2");
        getDisk("n2")
                .setContent("wal-000000000099", new byte[4 * catalog.encode().length()]);
        getDisk("n2").setFreeBytes(0);

        startNode("n2");
        simulation.runFor(Duration.ofSeconds(3));
        restartSecondNode();

        assertAllRangesHaveTheCatalog();
    }

    @Test
    void lowDiskRefusesOnlyALargeChange() {
        List.of("n1", "n2", "n3").forEach(nodeId -> getDisk(nodeId).setFreeBytes(12 << 20));
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(proposeStep(createStage(2, "refused", 10_000))).isEqualTo(Outcome.LOW_DISK);
        assertThat(proposeStep(createStage(2, "admitted", 100))).isEqualTo(Outcome.DONE);
    }

    private TagStep createStage(long version, String name, int randomByteCount) {
        byte[] bytes = new byte[randomByteCount];
        random.nextBytes(bytes);
        StoredDefinition definition = new StoredDefinition(HexFormat.of().formatHex(bytes), "", "ana", 0);
        CatalogUpdate update =
                new CatalogUpdate(version, false, "UTC", new TreeMap<>(Map.of(name, definition)), List.of());
        return new TagStep.Stage(version, new TagOperation.Define(update.encode()));
    }

    private Outcome proposeStep(TagStep step) {
        return propose(
                0,
                new Write(
                        hosts.get("n1").findReplica(0).getDescriptor().interval(),
                        "producer",
                        ++sequence,
                        new Operation.ChangeTags(step)));
    }

    private void restartSecondNode() {
        killNode("n2");
        startNode("n2");
        simulation.runFor(Duration.ofSeconds(3));
    }

    private long measureLogBytes() {
        return listFiles("n2", "wal-").stream()
                .mapToLong(getDisk("n2")::getFileSize)
                .sum();
    }

    private Catalog getCatalog(long rangeId) {
        return hosts.get("n2").findReplica(rangeId).getView().catalog();
    }

    private void assertAllRangesHaveTheCatalog() {
        for (long rangeId = 0; rangeId < RANGE_COUNT; rangeId++) {
            assertThat(getCatalog(rangeId)).isEqualTo(catalog);
        }
    }
}
