package io.orthant.server.replica;

import java.util.List;

/** The payload of a log entry. An entry with an empty payload only starts a term or changes the members. */
public sealed interface Command {
    List<Class<? extends Record>> TYPES =
            List.of(ApplyWriteV1.class, Split.class, CompareDigests.class, AdvanceClock.class, ApplyWrite.class);

    /**
     * @param elapsedMillis monotonic time since this leader's previous write, so no clock jump expires a producer
     * @param maxProducerCount a range that remembers this many producers refuses the write of a new one
     */
    record ApplyWrite(Write write, long elapsedMillis, int maxProducerCount) implements Command {}

    /** A write in a log of format version 1. Its replay must refuse what was refused then. */
    record ApplyWriteV1(Write write, long elapsedMillis) {
        ApplyWrite toCommand() {
            return new ApplyWrite(write, elapsedMillis, 100_000);
        }
    }

    /** The IDs from {@code atId} on become a new range with the same replicas. */
    record Split(long atId) implements Command {}

    /** Each replica computes a digest of its content at this index and sends it to the others. */
    record CompareDigests() implements Command {}

    /** Lets producers and tags expire without a write; {@code elapsedMillis} is as in {@link ApplyWrite}. */
    record AdvanceClock(long elapsedMillis) implements Command {}
}
