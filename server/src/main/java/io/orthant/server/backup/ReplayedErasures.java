package io.orthant.server.backup;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.erasures.Erasure;
import io.orthant.server.replica.erasures.ErasureSource;
import io.orthant.server.replica.erasures.UserDigests;
import io.orthant.server.replica.streams.PositionMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Recognizes the erasures from a stream that one file of a backup includes, although a replay has recorded them again after it.
 *
 * <p>The backup includes an erasure if the user's position has passed its batch. A replay cuts its batches anew, so one can span that
 * position. The user's erasure in it is then the same as one in an overlapping batch that the position has passed.
 */
final class ReplayedErasures {
    private record Candidate(Erasure erasure, ErasureSource source) {}

    private final Map<String, PositionMap> positionsByStream;
    private final Map<String, List<Candidate>> candidatesByStream = new HashMap<>();

    /** @param positions those of the backup's file */
    ReplayedErasures(List<StreamSegment> positions) {
        positionsByStream = PositionMap.groupByStream(positions);
    }

    /** Must be called for each known erasure from a stream, earlier or later than the backup, before {@link #omitIncludedUsers}. */
    void addErasure(Erasure erasure, ErasureSource source) {
        if (source.endOffset() <= getPositions(source).getMaxOffset()) {
            candidatesByStream
                    .computeIfAbsent(source.stream(), _ -> new ArrayList<>())
                    .add(new Candidate(erasure, source));
        }
    }

    /** Returns the IDs of {@code erasure} for which it is later than the backup. */
    IdSet omitIncludedUsers(Erasure erasure, ErasureSource source) {
        IdSet ids = erasure.getIds();
        if (source.startOffset() >= getPositions(source).getMaxOffset()) {
            return ids;
        }
        ids = IdSets.subtract(ids, selectPassedUsers(erasure, source));
        for (Candidate candidate : candidatesByStream.getOrDefault(source.stream(), List.of())) {
            if (ids.isEmpty()) {
                break;
            }
            if (candidate.erasure.kind() == erasure.kind() && candidate.source.overlaps(source)) {
                ids = IdSets.subtract(ids, selectPassedUsers(candidate.erasure, candidate.source));
            }
        }
        return ids;
    }

    /** Returns whether the backup's position of some user of {@code erasure} has passed its batch. */
    boolean hasPassedUsers(Erasure erasure, ErasureSource source) {
        return source.endOffset() <= getPositions(source).getMaxOffset()
                && !selectPassedUsers(erasure, source).isEmpty();
    }

    private IdSet selectPassedUsers(Erasure erasure, ErasureSource source) {
        PositionMap positions = getPositions(source);
        TreeSet<Long> bounds =
                positions.steps().stream().map(PositionMap.Step::fromId).collect(Collectors.toCollection(TreeSet::new));
        return UserDigests.uniteSets(UserDigests.splitSet(erasure.getIds(), bounds).entrySet().stream()
                .filter(piece -> source.isPassedBy(positions.getPosition(piece.getKey())))
                .map(Map.Entry::getValue)
                .toList());
    }

    private PositionMap getPositions(ErasureSource source) {
        return positionsByStream.getOrDefault(source.stream(), PositionMap.ABSENT);
    }
}
