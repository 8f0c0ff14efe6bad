package io.orthant.bitmap.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IdSetsTest {
    @Test
    void mappingSlicesEqualsMappingTheWholeSet() {
        IdSet ids = IdSet.of(
                new SplittableRandom(1).longs(200_000, 0, Long.MAX_VALUE).toArray());
        IdSet evenIds =
                IdSet.of(Arrays.stream(ids.toArray()).filter(id -> id % 2 == 0).toArray());
        List<Integer> sliceSizes = new ArrayList<>();

        IdSet mapped = IdSets.mapSlices(ids.openCursor(), slice -> {
            sliceSizes.add(slice.getByteCount());
            return IdSets.intersect(slice, evenIds);
        });

        assertThat(mapped.equals(evenIds)).isTrue();
        assertThat(sliceSizes).hasSizeGreaterThan(5).allMatch(size -> size < 300_000);
    }
}
