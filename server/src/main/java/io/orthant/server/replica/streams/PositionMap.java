package io.orthant.server.replica.streams;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamChange.ExpectedOffset;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.StreamSegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * The position of one stream for every user ID. Immutable.
 *
 * @param steps ascending from ID 0; adjacent ones have different positions
 */
public record PositionMap(List<Step> steps) {
    public static final PositionMap ABSENT = of(IdInterval.ALL, StreamPosition.ABSENT);

    private static final Comparator<Step> ID_ORDER = Comparator.comparingLong(Step::fromId);

    /** Holds from {@code fromId} to that of the next step. */
    public record Step(long fromId, StreamPosition position) {}

    /** Returns a map that is absent outside {@code interval}. */
    public static PositionMap of(IdInterval interval, StreamPosition position) {
        return ofSegments(List.of(new StreamSegment("", interval.firstId(), interval.getToId(), position)));
    }

    /** Returns a map that is absent outside {@code segments}, which are ascending and disjoint. */
    public static PositionMap ofSegments(List<StreamSegment> segments) {
        List<Step> steps = new ArrayList<>();
        appendStep(steps, 0, StreamPosition.ABSENT);
        for (StreamSegment segment : segments) {
            appendStep(steps, segment.fromId(), segment.position());
            Long toId = segment.toId();
            if (toId != null) {
                appendStep(steps, toId, StreamPosition.ABSENT);
            }
        }
        return new PositionMap(List.copyOf(steps));
    }

    /** Returns the map of each stream in {@code segments}, which are ascending and disjoint within a stream. */
    public static Map<String, PositionMap> groupByStream(List<StreamSegment> segments) {
        return segments.stream()
                .collect(Collectors.groupingBy(
                        StreamSegment::stream,
                        LinkedHashMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), PositionMap::ofSegments)));
    }

    /** Returns the epoch and the offsets that an advance expects, without metadata. */
    public static PositionMap ofExpected(StreamChange advance) {
        List<Step> steps = new ArrayList<>();
        for (ExpectedOffset expected : advance.expected()) {
            appendStep(
                    steps,
                    steps.isEmpty() ? 0 : expected.fromId(),
                    new StreamPosition(advance.position().epoch(), expected.offset(), ""));
        }
        return new PositionMap(steps);
    }

    /** Returns the change that expects this map's offsets in {@code interval}. */
    public StreamChange createAdvance(String stream, IdInterval interval, StreamPosition next) {
        List<ExpectedOffset> expected = new ArrayList<>();
        for (StreamSegment segment : listSegments(stream, interval)) {
            long offset = segment.position().offset();
            if (expected.isEmpty() || expected.getLast().offset() != offset) {
                expected.add(new ExpectedOffset(expected.isEmpty() ? 0 : segment.fromId(), offset));
            }
        }
        return new StreamChange(StreamChange.Op.ADVANCE, stream, next, expected);
    }

    public StreamPosition getPosition(long userId) {
        return steps.get(findStepIndex(userId)).position();
    }

    public List<StreamPosition> listPositions() {
        return steps.stream().map(Step::position).toList();
    }

    public long getMaxEpoch() {
        return steps.stream().mapToLong(step -> step.position().epoch()).max().orElseThrow();
    }

    public long getMinOffset() {
        return steps.stream().mapToLong(step -> step.position().offset()).min().orElseThrow();
    }

    public long getMaxOffset() {
        return steps.stream().mapToLong(step -> step.position().offset()).max().orElseThrow();
    }

    /** Returns the position that a seek to {@code next} leaves. */
    public static StreamPosition applySeek(StreamPosition stored, StreamPosition next) {
        return next.epoch() > stored.epoch() ? next : stored;
    }

    public PositionMap withoutMetadata() {
        return combineWith(ABSENT, (position, _) -> new StreamPosition(position.epoch(), position.offset(), ""));
    }

    /** Returns the segments that tile {@code interval}, the absent ones too. */
    public List<StreamSegment> listSegments(String stream, IdInterval interval) {
        List<StreamSegment> segments = new ArrayList<>();
        for (int index = findStepIndex(interval.firstId());
                index < steps.size() && steps.get(index).fromId() <= interval.lastId();
                index++) {
            long lastId = index + 1 < steps.size() ? steps.get(index + 1).fromId() - 1 : Long.MAX_VALUE;
            IdInterval common = new IdInterval(steps.get(index).fromId(), lastId).intersect(interval);
            segments.add(new StreamSegment(
                    stream, common.firstId(), common.getToId(), steps.get(index).position()));
        }
        return segments;
    }

    /** Returns the map of {@code function} applied to the positions of this map and of {@code other}, for each ID. */
    public PositionMap combineWith(PositionMap other, BinaryOperator<StreamPosition> function) {
        List<Step> combined = new ArrayList<>();
        int index = 0;
        int otherIndex = 0;
        while (index < steps.size() || otherIndex < other.steps.size()) {
            long fromId = Math.min(getFromId(index), other.getFromId(otherIndex));
            index += index < steps.size() && getFromId(index) == fromId ? 1 : 0;
            otherIndex += otherIndex < other.steps.size() && other.getFromId(otherIndex) == fromId ? 1 : 0;
            appendStep(
                    combined,
                    fromId,
                    function.apply(
                            steps.get(index - 1).position(),
                            other.steps.get(otherIndex - 1).position()));
        }
        return new PositionMap(List.copyOf(combined));
    }

    /** Returns whether {@code predicate} accepts the position of {@code segment} and that of this map, for each of its IDs. */
    public boolean matchesSegment(StreamSegment segment, BiPredicate<StreamPosition, StreamPosition> predicate) {
        return listSegments("", IdInterval.ofHalfOpen(segment.fromId(), segment.toId())).stream()
                .allMatch(own -> predicate.test(segment.position(), own.position()));
    }

    /** The highest ID also stands for the end. */
    private long getFromId(int index) {
        return index < steps.size() ? steps.get(index).fromId() : Long.MAX_VALUE;
    }

    private int findStepIndex(long userId) {
        int index = Collections.binarySearch(steps, new Step(userId, StreamPosition.ABSENT), ID_ORDER);
        return index >= 0 ? index : ~index - 1;
    }

    private static void appendStep(List<Step> steps, long fromId, StreamPosition position) {
        if (!steps.isEmpty() && steps.getLast().fromId() == fromId) {
            steps.removeLast();
        }
        if (steps.isEmpty() || !steps.getLast().position().equals(position)) {
            steps.add(new Step(fromId, position));
        }
    }
}
