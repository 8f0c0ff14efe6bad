package io.orthant.server.replica.erasures;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import java.util.List;

/**
 * Users that a restore has erased, with the offsets that the streams had reached at their erasure. A range ignores the records of
 * these users below those offsets. It is a stored format.
 */
public record ReplayFence(List<String> streams, List<Group> groups) {
    /**
     * @param digests an encoded {@link IdSet} of {@link UserDigests}
     * @param offsets by the index of the stream
     */
    public record Group(byte[] digests, long[] offsets) {}

    public ReplayFence clipTo(IdInterval interval) {
        return new ReplayFence(
                streams,
                groups.stream()
                        .map(group -> new Group(
                                UserDigests.clipSet(IdSet.fromBytes(group.digests), interval)
                                        .toBytes(),
                                group.offsets))
                        .filter(group -> group.digests.length > 0)
                        .toList());
    }

    public long estimateBytes() {
        return groups.stream()
                .mapToLong(group -> group.digests.length + (long) group.offsets.length * Long.BYTES)
                .sum();
    }
}
