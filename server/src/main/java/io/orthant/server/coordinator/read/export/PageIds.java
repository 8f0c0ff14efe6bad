package io.orthant.server.coordinator.read.export;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The IDs of one page: the first {@code size} of {@code blocks}.
 *
 * @param nextId the position at which the next page starts, or null on the last
 */
public record PageIds(
        List<IdSet> blocks, int size, @Nullable Long nextId) {
    /**
     * Ends the page after {@code limit} IDs, or earlier if that would separate two strings of one position. Only a page of
     * a single position can exceed the limit.
     *
     * @param blocks more than {@code limit} IDs, unless the audience ends with them
     */
    static PageIds cutPage(List<IdSet> blocks, int limit) {
        long[] positions = streamPositions(blocks).toArray();
        if (positions.length <= limit) {
            return new PageIds(blocks, positions.length, null);
        }
        long position = positions[limit];
        int size = limit;
        while (size > 0 && positions[size - 1] == position) {
            size--;
        }
        if (size > 0) {
            return new PageIds(blocks, size, position);
        }
        size = (int)
                Arrays.stream(positions).takeWhile(other -> other == position).count();
        return new PageIds(blocks, size, new IdInterval(position, position).getToId());
    }

    public long[] toIntegers() {
        return streamPositions(blocks).limit(size).toArray();
    }

    public List<String> toStrings() {
        return blocks.stream()
                .flatMap(block -> block.listStrings().stream())
                .limit(size)
                .map(StringId::toString)
                .toList();
    }

    private static LongStream streamPositions(List<IdSet> blocks) {
        return blocks.stream().flatMapToLong(block -> Arrays.stream(block.toArray()));
    }
}
