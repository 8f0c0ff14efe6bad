package io.orthant.server.coordinator.read.breakdown;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Tile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page of tags, each with the shortest time since its last add or replace in any range that has it.
 *
 * @param nextTag the first tag of the next page; null on the last page
 */
public record IdleTimes(
        Map<String, Long> secondsByTag, @Nullable String nextTag) {
    /** Merges the pages of the ranges, up to the first name that one of them may have omitted. */
    public static IdleTimes of(JobResult result) {
        List<Evaluation> pages = result.tiles().stream().map(Tile::evaluation).toList();
        String nextTag = pages.stream()
                .filter(page -> page.tagNames().size() == Computation.ReadIdleTimes.PAGE_SIZE)
                .map(page -> page.tagNames().getLast())
                .min(TagNames.ORDER)
                .orElse(null);
        Map<String, Long> secondsByTag = new HashMap<>();
        for (Evaluation page : pages) {
            for (int index = 0; index < page.tagNames().size(); index++) {
                secondsByTag.merge(page.tagNames().get(index), page.values()[index], Math::min);
            }
        }
        if (nextTag != null) {
            secondsByTag.keySet().removeIf(tag -> TagNames.ORDER.compare(tag, nextTag) >= 0);
        }
        return new IdleTimes(secondsByTag, nextTag);
    }
}
