package io.orthant.testkit.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * One entry of a history. Times are {@link System#nanoTime} values of the test's process.
 *
 * <p>Two data models make anomalies visible. A <i>token</i> tag of a writer holds exactly one user in each chunk, whose
 * offset in the chunk is the writer's version; each request moves it in all chunks. In a <i>set</i>, each user is
 * inserted at most once and then removed at most once.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
    /** The {@code acknowledgedNanos} of a write whose outcome is unknown. */
    long NEVER = Long.MAX_VALUE;

    /** When and where a read ran. */
    record Call(String url, long sentNanos, long repliedNanos) {}

    /** A writer's request, from its first attempt to its acknowledgement. Versions count from 0 without gaps. */
    record TokenWrite(int writer, int version, long sentNanos, long acknowledgedNanos) implements Event {}

    /** The members of a writer's token tag, or of a copy of it, in {@code [fromChunk, toChunk)}. */
    record TokenRead(Call call, int writer, int fromChunk, int toChunk, long[] userIds) implements Event {}

    /** The size of a writer's log tag, which gains one user in each of {@code chunkCount} chunks per version. */
    record LogCount(Call call, int writer, int chunkCount, long count) implements Event {}

    /** A result that has the same value in every consistent state. */
    record InvariantRead(Call call, String description, long expected, long actual) implements Event {}

    /** A write that may have inserted or removed a user. A write that was rejected there is not recorded. */
    record SetWrite(String set, long userId, boolean isInsert, long sentNanos, long acknowledgedNanos)
            implements Event {}

    /** The members of a set in {@code [fromId, toId)}. */
    record SetRead(Call call, String set, long fromId, long toId, long[] userIds) implements Event {}

    /** A request that failed. */
    record Failure(Call call, String operation, String error) implements Event {}

    /** A fault or an admin operation, to explain the other events. */
    record Action(long nanos, String description) implements Event {}

    /** A broken guarantee that needs no other event as evidence. */
    record Violation(long nanos, String description) implements Event {}
}
