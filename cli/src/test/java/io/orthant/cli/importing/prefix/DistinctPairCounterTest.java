package io.orthant.cli.importing.prefix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.client.api.IdType;
import io.orthant.server.ingest.batch.IdScheme;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DistinctPairCounterTest {
    @ParameterizedTest
    @EnumSource
    void countsTheRepeatedUsersOfATagOnce(IdType idType) {
        DistinctPairCounter counter = new DistinctPairCounter();

        long largeCount = counter.addEntry(createEntry(idType, "large", 0, 200_000))
                + counter.addEntry(createEntry(idType, "large", 100_000, 300_000))
                + counter.addEntry(createEntry(idType, "large", 0, 200_000));

        assertThat(largeCount).isCloseTo(300_000, withinPercentage(1));
        assertThat(counter.addEntry(createEntry(idType, "small", 0, 7))).isEqualTo(7);
    }

    private static SpoolFile.Entry createEntry(IdType idType, String tag, long startId, long endId) {
        LongStream userIds = LongStream.range(startId, endId);
        IdScheme scheme = IdScheme.of(idType);
        return new SpoolFile.Entry(
                tag,
                scheme.hasStrings()
                        ? IdSet.ofStrings(userIds.mapToObj(userId -> StringId.parse("u" + userId, scheme.hash()))
                                .toList())
                        : IdSet.of(userIds.toArray()));
    }
}
