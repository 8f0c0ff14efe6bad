package io.orthant.server.replica.erasures;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.streams.PositionMap;
import io.orthant.server.replica.streams.StreamTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Applies the {@link ReplayFence}s of a range to the batches of its streams. Immutable.
 *
 * <p>A batch does not say which offset each update has. If it ends at or below a user's fence, the range omits that user. If the fence lies
 * inside the batch, the range applies nothing, and raises that one user's offset to the fence. The consumer then omits the earlier
 * records itself, as for any interval of IDs that is ahead.
 */
public final class ReplayFilter {
    public static final ReplayFilter EMPTY = new ReplayFilter(List.of());

    /** @param raisedSegments unless it is empty, the range must store these positions instead of applying {@code batch} */
    public record Result(UpdateBatch batch, List<StreamSegment> raisedSegments) {}

    /** @param maxOffsets by the index of the stream */
    private record Index(ReplayFence fence, UserDigests users, long[] maxOffsets) {}

    private final List<Index> indexes;

    private ReplayFilter(List<Index> indexes) {
        this.indexes = indexes;
    }

    public List<ReplayFence> listFences() {
        return indexes.stream().map(Index::fence).toList();
    }

    public boolean isEmpty() {
        return indexes.isEmpty();
    }

    /** Adds the parts of {@code fences} inside {@code interval}. A repeated fence has no further effect. */
    public ReplayFilter withFences(List<ReplayFence> fences, IdInterval interval) {
        List<Index> combined = new ArrayList<>(indexes);
        for (ReplayFence whole : fences) {
            ReplayFence fence = whole.clipTo(interval);
            long[] maxOffsets = new long[fence.streams().size()];
            List<IdSet> digests = new ArrayList<>();
            for (ReplayFence.Group group : fence.groups()) {
                Arrays.setAll(maxOffsets, index -> Math.max(maxOffsets[index], group.offsets()[index]));
                digests.add(IdSet.fromBytes(group.digests()));
            }
            if (!digests.isEmpty()) {
                combined.add(new Index(fence, new UserDigests(digests), maxOffsets));
            }
        }
        return new ReplayFilter(combined);
    }

    /** Removes the fences that all their streams have passed. */
    public ReplayFilter withoutPassedFences(StreamTable streams, IdInterval interval) {
        return new ReplayFilter(indexes.stream()
                .filter(index -> !isPassed(index, streams, interval))
                .toList());
    }

    /** {@code advance} must expect the offsets that {@code streams} has. */
    public Result filterBatch(UpdateBatch batch, StreamChange advance, StreamTable streams) {
        PositionMap positions = streams.getPositions(advance.stream());
        SortedMap<Long, Long> raisedOffsets = new TreeMap<>();
        List<IdSet> omittedDigests = new ArrayList<>();
        for (Index index : indexes) {
            int streamIndex = index.fence.streams().indexOf(advance.stream());
            IdSet users = streamIndex < 0 ? IdSet.EMPTY : selectUsers(index.users, batch);
            if (users.isEmpty()) {
                continue;
            }
            IdSet digests = UserDigests.computeDigests(users);
            for (ReplayFence.Group group : index.fence.groups()) {
                long offset = group.offsets()[streamIndex];
                IdSet matches = IdSets.intersect(digests, IdSet.fromBytes(group.digests()));
                if (advance.position().offset() <= offset) {
                    omittedDigests.add(matches);
                } else {
                    matches.forEach(userId -> {
                        if (positions.getPosition(userId).offset() < offset) {
                            raisedOffsets.merge(userId, offset, Math::max);
                        }
                    });
                }
            }
        }
        List<StreamSegment> segments = new ArrayList<>();
        raisedOffsets.forEach((userId, offset) -> {
            StreamPosition stored = positions.getPosition(userId);
            segments.add(new StreamSegment(
                    advance.stream(),
                    userId,
                    new IdInterval(userId, userId).getToId(),
                    new StreamPosition(stored.epoch(), offset, stored.metadata())));
        });
        return new Result(new UserDigests(omittedDigests).omitUsers(batch, _ -> true), segments);
    }

    private static IdSet selectUsers(UserDigests users, UpdateBatch batch) {
        List<IdSet> matches = new ArrayList<>();
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            matches.add(users.selectUsers(update.getIds()));
        }
        return UserDigests.uniteSets(matches);
    }

    private static boolean isPassed(Index index, StreamTable streams, IdInterval interval) {
        for (int streamIndex = 0; streamIndex < index.maxOffsets.length; streamIndex++) {
            long maxOffset = index.maxOffsets[streamIndex];
            if (streams.getPositions(index.fence.streams().get(streamIndex)).listSegments("", interval).stream()
                    .anyMatch(segment -> segment.position().offset() < maxOffset)) {
                return false;
            }
        }
        return true;
    }
}
