package io.orthant.server.http.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownUserSearchTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "10, 1", "50000, 3"})
    void asksAboutEachUserOnceInBoundedSlices(int userCount, int sliceCount) {
        List<String> userIds =
                IntStream.range(0, userCount).mapToObj("u%0199d"::formatted).toList();
        List<Integer> sliceSizes = new ArrayList<>();

        List<String> unknown = UnknownUserSearch.findUsers(
                        IdSet.ofStrings(userIds.stream()
                                .map(userId -> StringId.parse(userId, IdHash.SHA_256))
                                .toList()),
                        Duration.ofMinutes(5),
                        (slice, _) -> {
                            sliceSizes.add(slice.getBytes().length);
                            return CompletableFuture.completedFuture(List.of(slice));
                        })
                .join();

        assertThat(unknown.stream().sorted().toList()).isEqualTo(userIds);
        assertThat(sliceSizes).hasSize(sliceCount).allMatch(size -> size < UnknownUserSearch.SLICE_BYTES + 1_000);
    }
}
