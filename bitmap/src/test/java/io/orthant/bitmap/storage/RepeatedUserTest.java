package io.orthant.bitmap.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A batch whose updates repeat their user by a flag must act like the one that spells out each user. */
class RepeatedUserTest {
    private static final long[] FIRST_IDS = {0, 1L << 61, 1L << 62};

    private final SplittableRandom random = new SplittableRandom(3);

    @Test
    void partsCopiesAndStoresEqualThoseOfTheExpandedBatch() {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
                RangeStore store = RangeStore.create(heap, IdInterval.ALL);
                RangeStore expectedStore = RangeStore.create(heap, IdInterval.ALL)) {
            for (int round = 0; round < 30; round++) {
                UpdateBatch.Builder expectedBuilder = new UpdateBatch.Builder();
                UpdateBatch batch = createBatch(expectedBuilder);
                UpdateBatch expected = expectedBuilder.build();
                assertThat(expand(batch).getBytes()).isEqualTo(expected.getBytes());
                long[] byteCounts = batch.measureParts(FIRST_IDS);
                for (int index = 0; index < FIRST_IDS.length; index++) {
                    UpdateBatch part = Objects.requireNonNull(batch.partition(FIRST_IDS)[index]);
                    UpdateBatch expectedPart = Objects.requireNonNull(expected.partition(FIRST_IDS)[index]);
                    part.checkStructure(IdInterval.ALL);
                    assertThat(part.getPairCount()).isEqualTo(expectedPart.getPairCount());
                    assertThat(expand(part).getBytes()).isEqualTo(expectedPart.getBytes());
                    assertThat(byteCounts[index])
                            .isEqualTo(part.getBytes().length - new UpdateBatch.Builder().getByteCount());
                }
                if (round % 3 == 0 && batch.countPairs(Kind::deletesUsers) == 0) {
                    store.stageUpdates(batch);
                    expectedStore.stageUpdates(expected);
                } else {
                    store.apply(batch);
                    expectedStore.apply(expected);
                }
                assertThat(store.getVersion().computeDigest())
                        .isEqualTo(expectedStore.getVersion().computeDigest());
            }
        }
    }

    @Test
    void refusesARepetitionThatFollowsNoAddOfOneUser() {
        for (UpdateBatch.Builder batch : List.of(
                new UpdateBatch.Builder(),
                new UpdateBatch.Builder().append(Kind.ADD, "a", IdSet.of(1, 2)),
                new UpdateBatch.Builder().append(Kind.REMOVE, "a", IdSet.of(1)))) {
            UpdateBatch malformed = batch.appendForSameUser(new byte[] {'b'}).build();
            assertThatThrownBy(() -> malformed.checkStructure(IdInterval.ALL)).hasMessageContaining("repetition");
        }
    }

    private UpdateBatch createBatch(UpdateBatch.Builder expected) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        for (int userCount = 0; userCount < 150; userCount++) {
            IdSet user = IdSet.ofStrings(List.of(StringId.parse("u" + random.nextInt(400), IdHash.SHA_256)));
            if (random.nextInt(200) == 0) {
                Kind kind = random.nextBoolean() ? Kind.DELETE_USERS : Kind.SUPPRESS_USERS;
                batch.append(kind, UpdateBatch.NO_TAG, user);
                expected.append(kind, UpdateBatch.NO_TAG, user);
                continue;
            }
            for (int index = 0, tagCount = random.nextInt(1, 5); index < tagCount; index++) {
                String tag = "t" + random.nextInt(50);
                expected.append(Kind.ADD, tag, user);
                if (index == 0) {
                    batch.append(Kind.ADD, tag, user);
                } else {
                    batch.appendForSameUser(tag.getBytes(UTF_8));
                }
            }
        }
        return batch.build();
    }

    private static UpdateBatch expand(UpdateBatch batch) {
        UpdateBatch.Builder expanded = new UpdateBatch.Builder();
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            expanded.appendUpdate(update);
        }
        return expanded.build();
    }
}
