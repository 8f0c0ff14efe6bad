package io.orthant.server.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.replica.store.CompactionPolicy;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagVersions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TagStagerTest {
    private static final TagOperation SAVE = TagOperation.Save.parse("saved", "ALL");

    private final RangeStore store = RangeStore.create(new NativeHeap(Long.MAX_VALUE), IdInterval.ALL);
    private final TagStager stager = new TagStager(TagVersions.EMPTY, store);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaceMakesARenumberingDueOnlyIfItHoldsTheIdOfADeletedUser(boolean deletesUser) {
        stager.stageOperation(new TagStep.Stage(1, new TagOperation.Replace(TagSet.ofName("a"))));
        stager.stageMembers(new TagStep.StageMembers(
                1,
                new UpdateBatch.Builder()
                        .append(UpdateBatch.Kind.ADD, "a", IdSet.of(7))
                        .build()
                        .getBytes()));
        if (deletesUser) {
            stager.applyUpdates(new UpdateBatch.Builder()
                    .append(UpdateBatch.Kind.DELETE_USERS, UpdateBatch.NO_TAG, IdSet.of(1L << 40))
                    .build());
        }
        stager.resolveOperation(new TagStep.Resolve(1, true, 0));
        assertThat(CompactionPolicy.gainsFromRenumbering(store)).isEqualTo(deletesUser);
    }

    @Test
    void saveInALogOfFormat3SelectsEveryNameBetweenItsBounds() {
        stager.applyUpdates(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "age:34-44", IdSet.of(1))
                .append(UpdateBatch.Kind.ADD, "age:70", IdSet.of(2, 3))
                .build());
        TagSet sources = TagSet.ofPrefix("age");

        applyOperation(1, new TagOperation.Save("refused", "ANY(age:25 TO ages:34)", sources, false));
        applyOperation(2, new TagOperation.Save("old", "ANY(age:25 TO age:34)", sources, false));
        applyOperation(3, TagOperation.Save.parse("new", "ANY(age:25 TO age:34)"));

        assertThat(store.countPairs(TagSet.ofName("refused"))).isEqualTo(3);
        assertThat(store.countPairs(TagSet.ofName("old"))).isZero();
        assertThat(store.countPairs(TagSet.ofName("new"))).isEqualTo(1);
    }

    @Test
    void saveBeforeTheSecondFeatureVersionSelectsAsRelease040() {
        stager.applyUpdates(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "b:2027-01-05:store7", IdSet.of(1))
                .append(UpdateBatch.Kind.ADD, "b:2027-01-05:store12", IdSet.of(2, 3))
                .build());
        String window = "ANY(b:2027-01-01:store12 TO b:2027-01-31:store12)";
        TagOperation.Save old = TagOperation.Save.parse("old", window, false);

        applyOperation(1, old);
        applyOperation(2, TagOperation.Save.parse("new", window));

        assertThat(old.expression()).isEqualTo("\u0004" + window);
        assertThat(store.countPairs(TagSet.ofName("old"))).isEqualTo(3);
        assertThat(store.countPairs(TagSet.ofName("new"))).isEqualTo(2);
    }

    @Test
    void saveMakesNoCompactionDue() {
        applyOperation(1, SAVE);
        assertThat(store.getVersion().hasTag("saved")).isTrue();
        assertThat(store.hasUnsavedDrops()).isFalse();
    }

    @Test
    void stagingThatArrivesAfterTheAbortIsIgnored() {
        stager.resolveOperation(new TagStep.Resolve(1, false, 0));
        stager.stageOperation(new TagStep.Stage(1, SAVE));
        assertThat(stager.getVersions().staged()).isEmpty();
    }

    @Test
    void dropDiscardsTheStagedCopyOfAnOperationWhoseResolutionWasLost() {
        stager.stageOperation(new TagStep.Stage(1, SAVE));
        applyOperation(2, new TagOperation.Drop(SAVE.targets()));
        assertThat(store.getVersion().hasTag("saved")).isFalse();
    }

    @Test
    void completedOperationKeepsNoStagedCopy() {
        stager.stageOperation(new TagStep.Stage(1, SAVE));
        applyOperation(2, new TagOperation.Drop(TagSet.ofName("other")));
        assertThat(stager.getVersions().staged()).isEmpty();
    }

    @Test
    void stepWithoutEffectRepliesNotApplied() {
        TagOperation drop = new TagOperation.Drop(SAVE.targets());
        assertThat(stager.resolveOperation(new TagStep.Resolve(1, true, 0))).isEqualTo(TagStep.NOT_APPLIED);
        assertThat(stager.stageOperation(new TagStep.Stage(1, drop))).isEqualTo(TagStep.NOT_APPLIED);
        assertThat(stager.stageMembers(new TagStep.StageMembers(2, new byte[0])))
                .isEqualTo(TagStep.NOT_APPLIED);

        assertThat(stager.stageOperation(new TagStep.Stage(4, drop))).isZero();
        assertThat(stager.stageOperation(new TagStep.Stage(3, SAVE))).isEqualTo(TagStep.NOT_APPLIED);
        assertThat(stager.stageOperation(new TagStep.Stage(4, TagOperation.Save.parse("other", "ALL"))))
                .isEqualTo(TagStep.NOT_APPLIED);
    }

    @Test
    void oldestRecordsAreDeletedAndTheirStepsStayIgnored() {
        List<String> names = IntStream.range(0, TagVersions.MAX_RECORD_COUNT - 2)
                .mapToObj(index -> "tag-" + index)
                .toList();
        applyOperation(1, SAVE);
        applyOperation(2, new TagOperation.Drop(TagSet.ofName("saved")));
        applyOperation(3, new TagOperation.Drop(new TagSet(names, List.of("prefix"))));
        assertThat(stager.getVersions().getOperationId("saved")).isEqualTo(2);

        applyOperation(4, new TagOperation.Drop(TagSet.ofName("other")));
        assertThat(stager.getVersions().forgottenId()).isEqualTo(2);
        assertThat(stager.getVersions().getOperationId("saved")).isZero();
        assertThat(stager.getVersions().getOperationId("prefix-1")).isEqualTo(3);

        applyOperation(1, SAVE);
        assertThat(store.getVersion().hasTag("saved")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaceEmptiesTheTagsThatItsInputLacksAndOnlyAPrefixRenewsTheirTime(boolean isPrefix) {
        List<String> tags = List.of("p", "p:a", "p:b", "p:c", "p;");
        tags.forEach(tag -> stager.applyUpdates(createAdd(tag, 1, 2)));
        store.setClockMillis(100_000);
        TagSet targets = isPrefix ? TagSet.ofPrefix("p:") : TagSet.ofInterval(new TagInterval("p:", "p;"));

        stager.stageOperation(new TagStep.Stage(1, new TagOperation.Replace(targets)));
        stager.applyUpdates(createAdd("p:c", 9));
        stager.stageMembers(
                new TagStep.StageMembers(1, createAdd("p:a", 3, 4, 5).getBytes()));
        stager.resolveOperation(new TagStep.Resolve(1, true, 0));

        assertThat(store.getVersion().listTags("", null, 9)).isEqualTo(tags);
        assertThat(tags).map(tag -> store.countPairs(TagSet.ofName(tag))).containsExactly(2L, 3L, 0L, 1L, 2L);
        assertThat(tags)
                .map(tag -> store.getVersion().getIdleSeconds(TagKey.of(tag), 100_000))
                .containsExactly(100L, 0L, isPrefix ? 0L : 100L, 0L, 100L);
        assertThat(store.getVersion().readRows(TagKey.KNOWN_USERS).countRows()).isEqualTo(6);
    }

    /** Replicas differ in the empty tags that their range does not own, so a replace must not make it own them. */
    @Test
    void replaceOfAPrefixDropsTheTagsThatTheRangeDoesNotOwn() {
        stager.applyUpdates(createAdd("p:a", 1));
        store.disownTags();

        applyOperation(1, new TagOperation.Replace(TagSet.ofPrefix("p:")));

        assertThat(store.getVersion().hasTag("p:a")).isFalse();
    }

    /** A replica that applied the {@code Stage} step in release 0.3.0 has an empty copy of every target, and the others have none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaceAcrossASplitDoesNotDependOnEmptyCopies(boolean hasEmptyCopies) {
        List<String> tags = List.of("p:absent", "p:left", "p:right", "p:updated");
        tags.forEach(tag -> stager.applyUpdates(createAdd(tag, 1, IdSet.CHUNK_SIZE)));
        stager.stageOperation(new TagStep.Stage(1, new TagOperation.Replace(TagSet.ofPrefix("p:"))));
        for (String tag : hasEmptyCopies ? tags : List.<String>of()) {
            store.stageUpdates(new UpdateBatch.Builder()
                    .append(UpdateBatch.Kind.CLEAR, tag)
                    .build());
        }
        stager.stageMembers(new TagStep.StageMembers(1, createAdd("p:left", 2).getBytes()));
        stager.stageMembers(new TagStep.StageMembers(
                1, createAdd("p:right", IdSet.CHUNK_SIZE + 1).getBytes()));

        try (RangeStore right = store.splitOff(IdSet.CHUNK_SIZE)) {
            right.disownTags();
            TagStager rightStager = new TagStager(stager.getVersions(), right);
            rightStager.applyUpdates(createAdd("p:updated"));
            rightStager.resolveOperation(new TagStep.Resolve(1, true, 0));
            stager.resolveOperation(new TagStep.Resolve(1, true, 0));

            assertThat(right.getVersion().listTags("", null, 9)).containsExactly("p:right", "p:updated");
            assertThat(right.countPairs(TagSet.ofPrefix("p:"))).isEqualTo(1);
            assertThat(store.getVersion().listTags("", null, 9)).isEqualTo(tags);
        }
    }

    private static UpdateBatch createAdd(String tag, long... userIds) {
        return new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, tag, IdSet.of(userIds))
                .build();
    }

    private void applyOperation(long operationId, TagOperation operation) {
        stager.stageOperation(new TagStep.Stage(operationId, operation));
        stager.resolveOperation(new TagStep.Resolve(operationId, true, operationId - 1));
    }
}
