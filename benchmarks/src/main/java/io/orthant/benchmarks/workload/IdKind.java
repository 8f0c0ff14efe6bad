package io.orthant.benchmarks.workload;

import io.orthant.client.api.IdType;
import java.util.UUID;

/** The ID that a cluster gets for each user index of a data set. Every kind is injective, so counts do not depend on it. */
public enum IdKind {
    /** The index itself. */
    DENSE,
    /** Ascending: a millisecond, 10 bits of machine and 12 of sequence. Two users sign up at a time, about once a second. */
    SNOWFLAKE,
    /** Uniform in 63 bits. */
    HASHED,
    /** The 36 characters of a UUID. */
    STRING;

    private static final long FIRST_MILLIS = 1L << 38;

    public IdType getIdType() {
        return this == STRING ? IdType.STRING : IdType.INTEGER;
    }

    /** Returns the ID of a kind other than {@link #STRING}. */
    public long toInteger(long userIndex) {
        return switch (this) {
            case DENSE -> userIndex;
            case SNOWFLAKE -> {
                long millis = FIRST_MILLIS + ((userIndex >>> 1) << 10);
                long delayAndMachine = Randomness.mix(userIndex >>> 1) >>> (Long.SIZE - 20);
                yield (millis << 22) + (delayAndMachine << 12) + (userIndex & 1);
            }
            case HASHED -> permuteBits(permuteBits(userIndex + 1));
            case STRING -> throw new IllegalStateException("the kind STRING has no integer IDs");
        };
    }

    public String toText(long userIndex) {
        return this == STRING
                ? new UUID(Randomness.mix(userIndex), Randomness.mix(~userIndex)).toString()
                : Long.toString(toInteger(userIndex));
    }

    /** Both steps are invertible on 63 bits. */
    private static long permuteBits(long value) {
        long product = (value * Randomness.INCREMENT) & Long.MAX_VALUE;
        return product ^ (product >>> 31);
    }
}
