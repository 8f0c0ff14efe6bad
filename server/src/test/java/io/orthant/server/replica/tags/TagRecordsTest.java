package io.orthant.server.replica.tags;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TagRecordsTest {
    private static final int RECORD_COUNT = 3_000;

    /** The last three have another order by code point than by UTF-16, or no successor. */
    private static final List<String> CHARACTERS = List.of("a", "b", "\uFFFD", "\uD83D\uDE00", "\uDBFF\uDFFF");

    @Test
    void rangesThatSwitchedTheSameOperationsShareTheirRecords() {
        TagVersions left = switchTag(switchTag(TagVersions.EMPTY, 1, "a"), 2, "b");
        TagVersions right = switchTag(switchTag(TagVersions.EMPTY, 2, "b"), 1, "a");
        TagRecords decoded = TagRecords.copyOf(List.of(new TagRecord("a", null, 1), new TagRecord("b", null, 2)));

        assertThat(countInstances(List.of(left.records(), right.records(), decoded)))
                .isEqualTo(2);
        assertThat(left.withCompletedId(2).withForgottenId(1).records()).containsExactly(new TagRecord("b", null, 2));
    }

    @Test
    void switchInOneRangeLeavesTheRecordsOfAnotherUnchanged() {
        TagVersions left = switchTag(TagVersions.EMPTY, 1, "a");
        TagVersions right = switchTag(switchTag(TagVersions.EMPTY, 1, "a"), 2, "a");

        assertThat(List.of(left.getOperationId("a"), right.getOperationId("a"))).containsExactly(1L, 2L);
    }

    @Test
    void recordsWithEqualHashCodesAreNotConfused() {
        TagVersions toC = switchTags(TagVersions.EMPTY, 1, TagSet.ofInterval(new TagInterval("a", "c")));
        TagVersions toD = switchTags(TagVersions.EMPTY, 1, TagSet.ofInterval(new TagInterval("a", "d")));

        assertThat(List.of(toC.getOperationId("c"), toD.getOperationId("c"))).containsExactly(0L, 1L);
    }

    /** The ranges differ as they would if each had switched another one of 64 concurrent saves. */
    @Test
    void rangesThatDifferInOneRecordShareTheOthers() {
        List<String> names = IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> "dropped:" + index)
                .toList();
        // The first range has switched no save yet.
        List<List<TagRecord>> ranges = new ArrayList<>();
        ranges.add(
                switchTags(TagVersions.EMPTY, 1, new TagSet(names, List.of())).records());

        for (int index = 0; index < 64; index++) {
            TagVersions completed = switchTags(TagVersions.EMPTY, 1, new TagSet(names, List.of()));
            ranges.add(switchTag(completed.withCompletedId(1), 2 + index, "saved:" + index)
                    .records());
        }

        assertThat(countInstances(ranges)).as("records on the heap").isEqualTo(RECORD_COUNT + 64);
    }

    @Test
    void recordsGiveTheLastOperationOnEachTag() {
        Random random = new Random(1);
        List<String> names = listNames();
        Map<String, Long> expectedIds = new HashMap<>();
        TagVersions versions = TagVersions.EMPTY;
        for (long operationId = 1; operationId <= 300; operationId++) {
            int index = random.nextInt(names.size() - 1);
            TagSet targets = switch (random.nextInt(3)) {
                case 0 -> TagSet.ofName(names.get(index));
                case 1 -> TagSet.ofPrefix(operationId % 50 == 0 ? "" : names.get(index));
                default ->
                    TagSet.ofInterval(new TagInterval(
                            names.get(index), names.get(Math.min(names.size() - 1, index + 1 + random.nextInt(20)))));
            };
            long forgottenId = Math.max(0, operationId - 40);
            versions = switchTags(versions, operationId, targets)
                    .withCompletedId(operationId)
                    .withForgottenId(forgottenId);
            for (String name : names.stream().filter(targets::contains).toList()) {
                expectedIds.put(name, operationId);
            }
            expectedIds.values().removeIf(id -> id <= forgottenId);

            for (String name : names) {
                assertThat(versions.getOperationId(name)).isEqualTo(expectedIds.getOrDefault(name, 0L));
            }
            String prefix = names.get(random.nextInt(names.size()));
            List<TagRecord> visited = new ArrayList<>();
            versions.forEachRecord(prefix, visited::add);
            assertThat(visited)
                    .isEqualTo(versions.records().stream()
                            .filter(entry -> entry.getTags().overlaps(TagInterval.ofPrefix(prefix)))
                            .toList());
            assertThat(new HashSet<>(versions.records())).hasSameSizeAs(versions.records());
        }
    }

    @Test
    void recordsOfFormat3EqualThoseOfTheSameSwitches() {
        TagVersions switched = switchTag(TagVersions.EMPTY, 1, "ab");
        switched = switchTag(switchTags(switched, 2, TagSet.ofPrefix("a")), 3, "ac");

        TagVersions upgraded = new TagFormat3.TagVersions(
                        0,
                        0,
                        List.of(),
                        List.of(1L, 2L, 3L),
                        new TreeMap<>(Map.of("ab", 1L, "ac", 3L)),
                        new TreeMap<>(Map.of("a", 2L)),
                        List.of())
                .upgrade();

        assertThat(upgraded).isEqualTo(switched);
        assertThat(List.of("ab", "ac", "ad", "b")).map(upgraded::getOperationId).containsExactly(2L, 3L, 2L, 0L);
    }

    /** Returns all names of up to three {@link #CHARACTERS}, in order. */
    private static List<String> listNames() {
        List<String> names = new ArrayList<>(CHARACTERS);
        for (int index = 0; names.get(index).codePoints().count() < 3; index++) {
            String start = names.get(index);
            CHARACTERS.forEach(character -> names.add(start + character));
        }
        names.sort(TagNames.ORDER);
        return names;
    }

    private static int countInstances(List<List<TagRecord>> ranges) {
        Set<TagRecord> instances = Collections.newSetFromMap(new IdentityHashMap<>());
        ranges.forEach(instances::addAll);
        return instances.size();
    }

    private static TagVersions switchTag(TagVersions versions, long operationId, String tag) {
        return switchTags(versions, operationId, TagSet.ofName(tag));
    }

    private static TagVersions switchTags(TagVersions versions, long operationId, TagSet targets) {
        return versions.withSwitched(new TagChange(operationId, targets, false));
    }
}
