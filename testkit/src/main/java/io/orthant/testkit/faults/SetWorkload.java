package io.orthant.testkit.faults;

import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.client.api.UpdateResponse;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes fresh users and tags through add or import, save, and then remove, delete, drop or replace. Nothing is retried,
 * so the outcomes that an error reports for each range are checked too. A round ends at its first error.
 */
final class SetWorkload {
    private static final String ORIGINALS = "ANY(set:*)";
    private static final String COPIES = "ANY(copy:*)";
    private static final String KNOWN_USERS = "ALL";
    private static final List<String> SETS = List.of(ORIGINALS, COPIES, KNOWN_USERS);

    private static final int USERS_PER_ROUND = 4;
    /** Reads during the test cover this many recent rounds, which bounds the history; the final read covers all. */
    private static final int RECENT_ROUND_COUNT = 200;

    private static final byte[] EMPTY_ROARING64 = new byte[Long.BYTES];

    private final Caller caller;
    private final History history;
    private final AtomicInteger nextRound = new AtomicInteger();

    SetWorkload(Caller caller, History history) {
        this.caller = caller;
        this.history = history;
    }

    void writeRound() {
        RandomGenerator random = ThreadLocalRandom.current();
        int round = nextRound.getAndIncrement();
        String tag = "set:" + round;
        long[] userIds = random.ints(0, IdLayout.SET_CHUNK_COUNT)
                .distinct()
                .limit(USERS_PER_ROUND)
                .mapToLong(chunk -> IdLayout.FIRST_SET_ID + IdLayout.getUserId(chunk, round))
                .toArray();
        Write insert = new Write(userIds, true, List.of(ORIGINALS, KNOWN_USERS));
        boolean isInserted = random.nextInt(4) == 0
                ? sendWrite(
                        "import",
                        insert,
                        client -> client.importData(ImportFormat.IDS, tag, false, formatLines(userIds)))
                : sendWrite("add", insert, client -> postUpdate(client, Update.add(tag, userIds)));
        if (!isInserted
                || !sendWrite(
                        "save",
                        new Write(userIds, true, List.of(COPIES)),
                        client -> client.saveTag("copy:" + round, "set:" + round))) {
            return;
        }
        Write remove = new Write(userIds, false, List.of(ORIGINALS));
        switch (random.nextInt(5)) {
            case 0 -> sendWrite("remove", remove, client -> postUpdate(client, Update.remove(tag, userIds)));
            case 1 -> sendWrite("drop", remove, client -> client.dropTag(tag));
            case 2 ->
                sendWrite(
                        "import",
                        remove,
                        client -> client.importData(
                                new ImportParameters(ImportFormat.ROARING64, tag, true, true), EMPTY_ROARING64));
            case 3 -> sendWrite("delete", new Write(userIds, false, SETS), client -> client.deleteUsers(userIds));
            default -> {}
        }
    }

    void readOnce() {
        RandomGenerator random = ThreadLocalRandom.current();
        long chunkStart = IdLayout.FIRST_SET_ID + IdLayout.getUserId(random.nextInt(IdLayout.SET_CHUNK_COUNT), 0);
        readSet(
                SETS.get(random.nextInt(SETS.size())),
                chunkStart + Math.max(0, nextRound.get() - RECENT_ROUND_COUNT),
                chunkStart + IdLayout.CHUNK_SIZE);
    }

    boolean readFinalState() {
        return SETS.stream().allMatch(set -> readSet(set, IdLayout.FIRST_SET_ID, Long.MAX_VALUE));
    }

    private boolean readSet(String set, long fromId, long toId) {
        QueryOptions options = QueryOptions.DEFAULT.withInterval(fromId, toId).withAllowUnknownTags(true);
        return caller.recordRead(
                "set read",
                client -> IdReads.readUserIds(client, set, options),
                (call, userIds) -> new Event.SetRead(call, set, fromId, toId, userIds));
    }

    private record Write(long[] userIds, boolean isInsert, List<String> sets) {}

    private boolean sendWrite(String operation, Write write, Consumer<OrthantClient> request) {
        Caller.Attempt<Boolean> attempt = caller.callAnyNode(operation, client -> {
            request.accept(client);
            return true;
        });
        OrthantException error = attempt.error();
        for (long userId : write.userIds) {
            // An import stops at its first error, so its failed ranges say nothing about the others.
            FailedRange.Outcome outcome = error == null
                    ? null
                    : operation.equals("import") ? FailedRange.Outcome.UNKNOWN : findOutcome(error, userId);
            if (outcome != FailedRange.Outcome.REJECTED) {
                long acknowledgedNanos = outcome == null ? attempt.call().repliedNanos() : Event.NEVER;
                for (String set : write.sets) {
                    history.addEvent(new Event.SetWrite(
                            set, userId, write.isInsert, attempt.call().sentNanos(), acknowledgedNanos));
                }
            }
        }
        return error == null;
    }

    /** Returns null if the error promises that the write is durable for the user. */
    private static FailedRange.@Nullable Outcome findOutcome(OrthantException error, long userId) {
        if (error.getCode() == ErrorCode.OVERLOADED) {
            return FailedRange.Outcome.REJECTED;
        }
        for (FailedRange range : error.getFailedRanges()) {
            if (userId >= range.fromId() && (range.toId() == null || userId < range.toId())) {
                return Objects.requireNonNullElse(range.outcome(), FailedRange.Outcome.UNKNOWN);
            }
        }
        return error.getFailedRanges().isEmpty() ? FailedRange.Outcome.UNKNOWN : null;
    }

    /** Sends no producer ID, so that the coordinator's own deduplication is tested. */
    private static void postUpdate(OrthantClient client, Update update) {
        client.post("/v1/updates", Map.of("updates", List.of(update), "timeout_ms", 1_000), UpdateResponse.class);
    }

    private static byte[] formatLines(long[] userIds) {
        return Arrays.stream(userIds)
                .mapToObj(userId -> userId + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.US_ASCII);
    }
}
