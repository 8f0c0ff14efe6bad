package io.orthant.server.replica.tags;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecordMapsTest {
    private static final int RECORD_COUNT = 3_000;

    @Test
    void rangesThatSwitchedTheSameOperationsShareTheirRecords() {
        TagVersions left = switchTag(switchTag(TagVersions.EMPTY, 1, "a"), 2, "b");
        TagVersions right = switchTag(switchTag(TagVersions.EMPTY, 2, "b"), 1, "a");

        assertThat(left.idsByTag()).isSameAs(right.idsByTag());
        assertThat(left.withInternedNames().idsByTag()).isSameAs(right.idsByTag());
        assertThat(left.withCompletedId(2).withForgottenId(1).idsByTag())
                .containsOnlyKeys("b")
                .isSameAs(right.withCompletedId(2).withForgottenId(1).idsByTag());
    }

    @Test
    void switchInOneRangeLeavesTheRecordsOfAnotherUnchanged() {
        TagVersions left = switchTag(TagVersions.EMPTY, 1, "a");
        TagVersions right = switchTag(switchTag(TagVersions.EMPTY, 1, "a"), 2, "a");

        assertThat(List.of(left.getOperationId("a"), right.getOperationId("a"))).containsExactly(1L, 2L);
    }

    @Test
    void comparisonOfRecordsLooksUpNoName() {
        NavigableMap<String, Long> ids = createRecords().idsByTag();
        AtomicInteger lookupCount = new AtomicInteger();
        NavigableMap<String, Long> other = new TreeMap<>(ids) {
            @Override
            public Long get(Object key) {
                lookupCount.incrementAndGet();
                return super.get(key);
            }
        };

        assertThat(ids.equals(other)).isTrue();
        assertThat(lookupCount).hasValue(0);
    }

    @Test
    void recordsWithEqualHashCodesAreNotConfused() {
        TagVersions left = switchTag(TagVersions.EMPTY, 1, "Aa");
        TagVersions right = switchTag(TagVersions.EMPTY, 1, "BB");
        TagVersions ascending = switchTag(switchTag(TagVersions.EMPTY, 1, "Aa"), 2, "BB");
        TagVersions descending = switchTag(switchTag(TagVersions.EMPTY, 1, "BB"), 2, "Aa");

        assertThat(left.idsByTag()).hasSameHashCodeAs(right.idsByTag());
        assertThat(List.of(left.getOperationId("Aa"), right.getOperationId("Aa")))
                .containsExactly(1L, 0L);
        assertThat(ascending.idsByTag()).hasSameHashCodeAs(descending.idsByTag());
        assertThat(List.of(ascending.getOperationId("Aa"), descending.getOperationId("Aa")))
                .containsExactly(1L, 2L);
    }

    /** The ranges differ as they would if each had switched another one of 64 concurrent saves. */
    @Test
    @ExpectedToFail(value = "only equal maps are shared", withExceptions = AssertionError.class)
    void rangesThatDifferInOneRecordShareTheOthers() {
        TagVersions completed = createRecords().withCompletedId(1);
        Set<Map.Entry<String, Long>> entries = Collections.newSetFromMap(new IdentityHashMap<>());

        for (int index = 0; index < 64; index++) {
            entries.addAll(
                    switchTag(completed, 2 + index, "saved:" + index).idsByTag().entrySet());
        }

        assertThat(entries.size()).as("map entries on the heap").isLessThan(2 * RECORD_COUNT);
    }

    private static TagVersions createRecords() {
        List<String> names = IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> "dropped:" + index)
                .toList();
        return TagVersions.EMPTY.withSwitched(new TagChange(1, new TagSet(names, List.of()), false));
    }

    private static TagVersions switchTag(TagVersions versions, long operationId, String tag) {
        return versions.withSwitched(new TagChange(operationId, TagSet.ofName(tag), false));
    }
}
