package io.orthant.testkit.history;

import io.orthant.testkit.history.Event.Call;
import io.orthant.testkit.history.Event.InvariantRead;
import io.orthant.testkit.history.Event.LogCount;
import io.orthant.testkit.history.Event.SetRead;
import io.orthant.testkit.history.Event.SetWrite;
import io.orthant.testkit.history.Event.TokenRead;
import io.orthant.testkit.history.Event.TokenWrite;
import io.orthant.testkit.history.Event.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Checks that every read reflects all writes acknowledged before it was sent, and none sent after its reply. A read may
 * or may not reflect a write in between, so reads are not required to be monotonic.
 */
public final class HistoryChecker {
    private static final int CHUNK_BITS = 16;

    private final List<String> violations = new ArrayList<>();
    /** By writer: the version that was first sent, or acknowledged, at each time. */
    private final Map<Integer, NavigableMap<Long, Integer>> sentVersions = new HashMap<>();

    private final Map<Integer, NavigableMap<Long, Integer>> acknowledgedVersions = new HashMap<>();
    /** By set and user ID. */
    private final Map<String, NavigableMap<Long, SetWrite>> inserts = new HashMap<>();

    private final Map<String, NavigableMap<Long, SetWrite>> removes = new HashMap<>();

    private HistoryChecker() {}

    /** Returns a description of each violation. */
    public static List<String> findViolations(History history) {
        HistoryChecker checker = new HistoryChecker();
        for (TokenWrite write : history.listEvents(TokenWrite.class)) {
            getIndex(checker.sentVersions, write.writer()).put(write.sentNanos(), write.version());
            getIndex(checker.acknowledgedVersions, write.writer()).put(write.acknowledgedNanos(), write.version());
        }
        for (SetWrite write : history.listEvents(SetWrite.class)) {
            getIndex(write.isInsert() ? checker.inserts : checker.removes, write.set())
                    .put(write.userId(), write);
        }
        history.listEvents(Violation.class).forEach(event -> checker.violations.add(event.description()));
        history.listEvents(InvariantRead.class).forEach(checker::checkInvariant);
        history.listEvents(TokenRead.class).forEach(checker::checkTokens);
        history.listEvents(LogCount.class).forEach(checker::checkLogCount);
        history.listEvents(SetRead.class).forEach(checker::checkSet);
        return checker.violations;
    }

    private void checkInvariant(InvariantRead read) {
        if (read.actual() != read.expected()) {
            addViolation(
                    read.call(),
                    "broken invariant: %s is %d, expected %d"
                            .formatted(read.description(), read.actual(), read.expected()));
        }
    }

    private void checkTokens(TokenRead read) {
        long[] chunks = Arrays.stream(read.userIds())
                .map(userId -> userId >> CHUNK_BITS)
                .toArray();
        if (!Arrays.equals(
                chunks, LongStream.range(read.fromChunk(), read.toChunk()).toArray())) {
            addViolation(
                    read.call(),
                    "token missed or repeated: writer %d has tokens in chunks %s, expected one in each of [%d, %d)"
                            .formatted(read.writer(), Arrays.toString(chunks), read.fromChunk(), read.toChunk()));
            return;
        }
        int lower = getOldestAllowedVersion(read.writer(), read.call());
        int upper = getNewestAllowedVersion(read.writer(), read.call());
        for (long userId : read.userIds()) {
            int version = (char) userId;
            if (version < lower || version > upper) {
                addViolation(
                        read.call(),
                        "%s version: writer %d has version %d in chunk %d, expected [%d, %d]"
                                .formatted(
                                        version < lower ? "stale" : "future",
                                        read.writer(),
                                        version,
                                        userId >> CHUNK_BITS,
                                        lower,
                                        upper));
                return;
            }
        }
    }

    private void checkLogCount(LogCount read) {
        long lower = (getOldestAllowedVersion(read.writer(), read.call()) + 1L) * read.chunkCount();
        long upper = (getNewestAllowedVersion(read.writer(), read.call()) + 1L) * read.chunkCount();
        if (read.count() < lower || read.count() > upper) {
            addViolation(
                    read.call(),
                    "%s count: the log of writer %d has %d users, expected [%d, %d]"
                            .formatted(
                                    read.count() < lower ? "stale" : "future",
                                    read.writer(),
                                    read.count(),
                                    lower,
                                    upper));
        }
    }

    private void checkSet(SetRead read) {
        Call call = read.call();
        NavigableMap<Long, SetWrite> candidates =
                getIndex(inserts, read.set()).subMap(read.fromId(), true, read.toId(), false);
        Set<Long> members = new HashSet<>();
        long previousId = -1;
        for (long userId : read.userIds()) {
            SetWrite insert = candidates.get(userId);
            SetWrite remove = getIndex(removes, read.set()).get(userId);
            if (userId <= previousId) {
                addViolation(call, "repeated or unordered user: %d in %s".formatted(userId, read.set()));
            } else if (insert == null || insert.sentNanos() > call.repliedNanos()) {
                addViolation(
                        call,
                        "unexpected user: %d in %s was never sent, or was rejected".formatted(userId, read.set()));
            } else if (remove != null && remove.acknowledgedNanos() < call.sentNanos()) {
                addViolation(call, "resurrected user: present after " + remove);
            }
            members.add(userId);
            previousId = userId;
        }
        for (SetWrite insert : candidates.values()) {
            SetWrite remove = getIndex(removes, read.set()).get(insert.userId());
            if (insert.acknowledgedNanos() < call.sentNanos()
                    && (remove == null || remove.sentNanos() > call.repliedNanos())
                    && !members.contains(insert.userId())) {
                addViolation(call, "lost update: absent after " + insert);
            }
        }
    }

    private int getOldestAllowedVersion(int writer, Call call) {
        var entry = getIndex(acknowledgedVersions, writer).lowerEntry(call.sentNanos());
        return entry == null ? -1 : entry.getValue();
    }

    private int getNewestAllowedVersion(int writer, Call call) {
        var entry = getIndex(sentVersions, writer).floorEntry(call.repliedNanos());
        return entry == null ? -1 : entry.getValue();
    }

    private void addViolation(Call call, String description) {
        violations.add(description + "; " + call);
    }

    private static <K, V> NavigableMap<Long, V> getIndex(Map<K, NavigableMap<Long, V>> indexes, K key) {
        return indexes.computeIfAbsent(key, _ -> new TreeMap<>());
    }
}
