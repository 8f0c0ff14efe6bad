package io.orthant.bitmap.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Stores;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NameRemovalRaceTest {
    private static final int EPOCH_COUNT = 300;
    private static final int NAME_COUNT = 1_500;

    /** Every tenth name has a tag. Another thread keeps creating the others, and removing them as unused. */
    @Test
    void aTagRangeIsCountedWhileItsUnusedNamesAreRemoved() {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            RangeStore store = RangeStore.create(heap, IdInterval.ALL);
            for (int index = 0; index < NAME_COUNT; index += 10) {
                Stores.apply(store, UpdateBatch.Kind.ADD, "day:" + index, index);
            }
            RangeVersion version = store.getVersion();
            TagDictionary dictionary = heap.getTagDictionary();
            int firstEpoch = dictionary.getEpoch();
            CountOptions options = new CountOptions(0, 1, new StoredSets(heap));
            CompletableFuture<Void> remover =
                    CompletableFuture.runAsync(() -> cycleNames(dictionary), Thread.ofPlatform()::start);
            try {
                for (int index = 0; !remover.isDone(); index = (index + 1) % 1_000) {
                    Plan plan =
                            Plan.compile(ExpressionParser.parse("ANY(day:%d TO day:%d)".formatted(index, index + 389)));
                    assertThat(Evaluator.startCounts(List.of(plan), version, IdInterval.ALL, options)
                                    .finish())
                            .containsExactly(39);
                }
            } finally {
                remover.join();
            }
            assertThat(dictionary.getEpoch()).isGreaterThanOrEqualTo(firstEpoch + EPOCH_COUNT);
        }
    }

    private static void cycleNames(TagDictionary dictionary) {
        for (int epochIndex = 0; epochIndex < EPOCH_COUNT; epochIndex++) {
            try (TagDictionary.Pin pin = dictionary.pinIds()) {
                for (int index = 0; index < NAME_COUNT; index++) {
                    pin.provideId(("day:" + index).getBytes(UTF_8));
                }
            }
            for (int epoch = dictionary.getEpoch(); dictionary.getEpoch() == epoch; ) {
                dictionary.maintainNames();
            }
        }
    }
}
