package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Stores.apply;
import static io.orthant.bitmap.storage.Stores.count;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the result of {@link RangeVersion#retainTags}, in a range with many other tags and their unsaved edits. */
class RetainedTagsTest {
    private static final int MEMBER_COUNT = 1 << 16;

    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);
    private final List<RangeVersion> versions = new ArrayList<>();

    @BeforeEach
    void addTags() throws IOException {
        for (int index = 0; index < 20_000; index++) {
            apply(store, Kind.ADD, "other" + index, 1);
        }
        apply(
                store,
                Kind.ADD,
                "audience",
                LongStream.range(0, MEMBER_COUNT).map(id -> 2 * id).toArray());
        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);
        for (int index = 0; index < 20_000; index++) {
            apply(store, Kind.ADD, "other" + index, 2);
        }
        apply(store, Kind.ADD, "audience", 3, 5);
    }

    @AfterEach
    void checkNothingLeaks() {
        versions.forEach(RangeVersion::release);
        store.close();
        assertThat(heap.getUsedBytes()).isZero();
        heap.close();
    }

    @Test
    void holdsNoHeapForOtherTags() {
        RangeVersion retained = retainAudience();

        HeapFootprint footprint = new HeapFootprint();
        Objects.requireNonNull(store.getSource()).addIndexesTo(footprint);
        assertThat(footprint.addVersion(retained)).isLessThan(1_000);
        assertThat(count(retained, "audience")).isEqualTo(MEMBER_COUNT + 2);
        assertThat(retained.hasTag("other19999")).isFalse();
    }

    @Test
    void sharesTheKeysOfALongPrefixAndListsNoOthers() {
        versions.add(store.getVersion().retainTags(TagSet.ofPrefix("other1")));
        RangeVersion retained = versions.getLast();

        assertThat(retained.listTags("", null, Integer.MAX_VALUE))
                .hasSize(11_111)
                .allMatch(tag -> tag.startsWith("other1"));
        assertThat(count(retained, "ANY(other1*)")).isEqualTo(2);
        assertThat(measureOwnBytes(retained)).isLessThan(2_000);
    }

    @Test
    void holdsNoKeysOfOtherTagsAfterANewTag() {
        versions.add(store.getVersion().retainTags(new TagSet(List.of(), List.of("other2", "other3"))));

        apply(store, Kind.ADD, "unrelated", 1);
        store.getVersion().hasTagWithPrefix("unrelated");

        assertThat(measureOwnBytes(versions.getLast())).isLessThan(2_000);
    }

    @Test
    void forksShareTheKeysOfAPrefixDespiteOtherNamesAndNewTags() {
        assertThat(measureSecondForkBytes("other2")).isLessThan(2_000);
    }

    @Test
    void forksShareTheKeysOfAPrefixWithMostTagsDespiteNewTags() {
        assertThat(measureSecondForkBytes("other1")).isLessThan(2_000);
    }

    @Test
    void listsTheSameTagsAsTheRangeForRandomTagSets() {
        Random random = new Random(1);
        List<String> allTags = store.getVersion().listTags("", null, Integer.MAX_VALUE);
        for (int round = 0; round < 30; round++) {
            TagSet tags = new TagSet(createNames(random, 5, 20_000), createNames(random, 6, 30));
            RangeVersion retained = store.getVersion().retainTags(tags);
            RangeVersion switched = retained.withSwitchedTags(List.of(new TagSwitch(TagSet.ofName("absent"), "new")));
            List<RangeVersion> forks =
                    List.of(retained, retained.retainWithoutBitsets(), retained.retainTags(tags), switched);
            versions.addAll(forks);
            List<String> keptTags = allTags.stream().filter(tags::contains).toList();
            List<String> prefixes = new ArrayList<>(List.of("", "other", "unknown"));
            prefixes.addAll(tags.prefixes());
            prefixes.addAll(tags.names());
            for (String prefix : prefixes) {
                String fromTag = random.nextBoolean() ? prefix : prefix + random.nextInt(100);
                List<String> expected = keptTags.stream()
                        .filter(tag -> tag.startsWith(prefix) && tag.compareTo(fromTag) >= 0)
                        .toList();
                for (RangeVersion fork : forks) {
                    assertThat(fork.listTags(prefix, fromTag, Integer.MAX_VALUE))
                            .as("%s from %s in %s", prefix, fromTag, tags)
                            .isEqualTo(expected);
                }
            }
        }
    }

    @Test
    void keepsTheUnsavedEditsOfAColdTagAndCountsThemOnceTheyAreSaved() throws IOException {
        store.evictTags(Long.MAX_VALUE);
        for (int index = 0; index < 20_000; index++) {
            apply(store, Kind.REMOVE, "audience", 2L * index);
        }
        assertThat(store.getVersion().isCold(TagKey.of("audience"))).isTrue();
        RangeVersion retained = retainAudience();
        assertThat(measureOwnBytes(retained)).isLessThan(10_000);

        Stores.finishCheckpoint(store, store.beginCheckpoint(false), 0);

        assertThat(measureOwnBytes(retained)).isGreaterThan(20_000 * Long.BYTES);
        assertThat(count(retained, "audience")).isEqualTo(MEMBER_COUNT + 2 - 20_000);
    }

    @Test
    void itsForksKeepTheUnsavedEditsAndCanBeWritten() {
        RangeVersion retained = retainAudience();
        versions.add(retained.retainWithoutBitsets());
        assertThat(count(versions.getLast(), "audience")).isEqualTo(MEMBER_COUNT + 2);

        versions.add(retained.withSwitchedTags(List.of(new TagSwitch(TagSet.ofName("audience"), "new"))));

        assertThat(versions.getLast().hasTag("audience")).isFalse();
        assertThat(count(versions.getLast(), "ALL")).isEqualTo(MEMBER_COUNT + 3);
        assertThat(count(retained, "audience")).isEqualTo(MEMBER_COUNT + 2);
    }

    private static List<String> createNames(Random random, int nameCount, int numberBound) {
        return random.ints(nameCount, 0, numberBound)
                .mapToObj(number -> "other" + number)
                .toList();
    }

    /** Forks {@code prefix} twice, each time with another name and before a new tag, and returns what the second fork adds. */
    private long measureSecondForkBytes(String prefix) {
        for (int index = 0; index < 2; index++) {
            versions.add(store.getVersion().retainTags(new TagSet(List.of("other9" + index), List.of(prefix))));
            apply(store, Kind.ADD, "unrelated" + index, 1);
            store.getVersion().hasTagWithPrefix("unrelated");
        }
        HeapFootprint footprint = new HeapFootprint();
        footprint.addVersion(store.getVersion());
        footprint.addVersion(versions.getFirst());
        return footprint.addVersion(versions.getLast());
    }

    private RangeVersion retainAudience() {
        versions.add(store.getVersion().retainTags(TagSet.ofName("audience")));
        return versions.getLast();
    }

    private long measureOwnBytes(RangeVersion version) {
        HeapFootprint footprint = new HeapFootprint();
        footprint.addVersion(store.getVersion());
        return footprint.addVersion(version);
    }
}
