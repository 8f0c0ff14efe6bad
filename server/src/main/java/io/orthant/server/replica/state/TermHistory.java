package io.orthant.server.replica.state;

import io.orthant.raft.RaftLog;
import io.orthant.server.replica.range.ImageMetadata;
import io.orthant.server.replica.range.LogPosition;
import io.orthant.server.replica.range.RangeImage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The indexes at which the term of a range's committed entries rose. It outlives the entries, so a replica that is far behind can
 * still tell whether its own committed entries belong to that history. Any subset of the changes gives no false conflict.
 */
public record TermHistory(List<TermChange> changes) {
    /** The key in the metadata of an image. It is stored, so a change needs a migration. */
    private static final String KEY = "recovery/terms";

    private static final int MAX_CHANGE_COUNT = 64;

    /** The entry at {@code index} has {@code term}, and its predecessor has {@code previousTerm}. */
    public record TermChange(long index, long previousTerm, long term) {}

    public TermHistory {
        changes = List.copyOf(changes);
    }

    static TermHistory readFrom(Map<String, String> plainMetadata) {
        String text = plainMetadata.get(KEY);
        return new TermHistory(
                text == null
                        ? List.of()
                        : Arrays.stream(text.split(",", -1))
                                .map(change -> Arrays.stream(change.split(":", -1))
                                        .mapToLong(Long::parseLong)
                                        .toArray())
                                .map(values -> new TermChange(values[0], values[1], values[2]))
                                .toList());
    }

    public static TermHistory readFrom(@Nullable RangeImage image) {
        return readFrom(
                image == null
                        ? Map.of()
                        : ImageMetadata.copyOf(image.metadata()).getPlainEntries());
    }

    public static TermHistory collect(@Nullable RangeImage image, RaftLog log, long lastIndex) {
        TermHistory history = readFrom(image);
        long firstIndex = Math.max(log.getBaseIndex(), image == null ? 0 : image.index()) + 1;
        for (long index = firstIndex; index <= lastIndex; index++) {
            history = history.withEntry(index, log.getTerm(index - 1), log.getTerm(index));
        }
        return history;
    }

    static Map<String, String> removeFrom(Map<String, String> plainMetadata) {
        return new TermHistory(List.of()).writeTo(plainMetadata);
    }

    /** Returns a copy of {@code plainMetadata} that holds this history. */
    Map<String, String> writeTo(Map<String, String> plainMetadata) {
        String text = changes.stream()
                .map(change -> change.index() + ":" + change.previousTerm() + ":" + change.term())
                .collect(Collectors.joining(","));
        Map<String, String> copy = new TreeMap<>(plainMetadata);
        copy.compute(KEY, (_, _) -> text.isEmpty() ? null : text);
        return Collections.unmodifiableMap(copy);
    }

    /** At the limit, the oldest change is dropped. */
    TermHistory withEntry(long index, long previousTerm, long term) {
        if (term == previousTerm) {
            return this;
        }
        List<TermChange> extended = new ArrayList<>(changes);
        if (extended.size() >= MAX_CHANGE_COUNT) {
            extended.removeFirst();
        }
        extended.add(new TermChange(index, previousTerm, term));
        return new TermHistory(extended);
    }

    /** Returns whether this history, which ends at {@code lastEntry}, certainly lacks {@code entry}. */
    public boolean lacksEntry(LogPosition entry, LogPosition lastEntry) {
        return entry.index() > lastEntry.index()
                || areIncompatible(entry, lastEntry.index(), lastEntry.term())
                || changes.stream()
                        .anyMatch(change -> areIncompatible(entry, change.index(), change.term())
                                || areIncompatible(entry, change.index() - 1, change.previousTerm()));
    }

    /** Returns the last index of {@code log} that this history, which ends at {@code lastEntry}, certainly contains; 0 if none. */
    public long findLastSharedIndex(RaftLog log, LogPosition lastEntry) {
        List<LogPosition> termEnds = new ArrayList<>(List.of(lastEntry));
        changes.forEach(change -> termEnds.add(new LogPosition(change.previousTerm(), change.index() - 1)));
        // One leader wrote all entries of a term, so a later one implies the earlier ones.
        return termEnds.stream()
                .map(end -> new LogPosition(end.term(), Math.min(end.index(), log.getLastIndex())))
                .filter(entry -> log.hasEntry(entry.index(), entry.term()))
                .mapToLong(LogPosition::index)
                .max()
                .orElse(0);
    }

    /** Terms never fall within one log. */
    private static boolean areIncompatible(LogPosition entry, long index, long term) {
        return (index <= entry.index() && term > entry.term()) || (index >= entry.index() && term < entry.term());
    }
}
