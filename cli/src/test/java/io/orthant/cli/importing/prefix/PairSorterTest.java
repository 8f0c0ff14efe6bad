package io.orthant.cli.importing.prefix;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PairSorterTest {
    /** The input takes about ten runs of several blocks. */
    private static final long HEAP_BYTES = 4 << 20;

    @Test
    void intervalsOfTheRunsHoldExactlyTheirTags() throws IOException {
        Random random = new Random(1);
        NavigableMap<String, IdSet> expected = new TreeMap<>(TagNames.ORDER);
        List<UpdateBatch> batches = new ArrayList<>();
        for (int batchIndex = 0; batchIndex < 60; batchIndex++) {
            UpdateBatch.Builder batch = new UpdateBatch.Builder();
            for (int count = 0; count < 200; count++) {
                String tag = List.of("a", "\uFFFD", "\uD83D\uDE00").get(random.nextInt(3)) + random.nextInt(300);
                IdSet userIds =
                        IdSet.of(random.longs(random.nextInt(600), 0, 1 << 19).toArray());
                batch.append(UpdateBatch.Kind.ADD, tag, userIds);
                expected.merge(tag, userIds, IdSets::unite);
            }
            batches.add(batch.build());
        }

        try (SpoolFile file = new SpoolFile();
                SpoolFile otherFile = new SpoolFile()) {
            PairSorter sorter = sortBatches(file, batches);
            PairSorter reversed = sortBatches(otherFile, batches.reversed());
            assertThat(sorter.finishSorting())
                    .containsOnlyKeys(expected.keySet())
                    .isEqualTo(reversed.finishSorting());

            List<String> tags = List.copyOf(expected.keySet());
            for (int start = 0; start < tags.size(); start += 37) {
                TagInterval interval = new TagInterval(
                        tags.get(start), start + 37 < tags.size() ? tags.get(start + 37) : "\uD83D\uDE01");
                List<Map.Entry<String, IdSet>> entries = new ArrayList<>();
                SpoolFile.MergingReader reader = file.new MergingReader(interval);
                for (SpoolFile.Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                    entries.add(Map.entry(entry.tag(), entry.userIds()));
                }
                assertThat(entries)
                        .containsExactlyElementsOf(expected.subMap(interval.fromName(), interval.toName())
                                .entrySet());
            }
        }
    }

    private static PairSorter sortBatches(SpoolFile file, List<UpdateBatch> batches) throws IOException {
        PairSorter sorter = new PairSorter(file, HEAP_BYTES, 1);
        for (UpdateBatch batch : batches) {
            sorter.addBatch(batch);
        }
        return sorter;
    }
}
