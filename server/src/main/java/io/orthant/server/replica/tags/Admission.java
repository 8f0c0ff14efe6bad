package io.orthant.server.replica.tags;

/** The reply to {@link TagStep.Begin}. It travels as the one number that the acknowledgement of a write carries. */
public record Admission(Status status, long operationId) {
    /** What {@code operationId} stands for. */
    public enum Status {
        /** The caller's operation, which is undecided. */
        ADMITTED,
        /** The operation of an earlier attempt of the request, which has committed; 0 if it has finished too. */
        COMMITTED,
        /** An operation that must finish first. */
        BLOCKED,
        /** None: the producer has sent a higher sequence. */
        STALE
    }

    public static Admission decode(long number) {
        return new Admission(Status.values()[(byte) number], number >>> Byte.SIZE);
    }

    @SuppressWarnings("EnumOrdinal") // The ordinals are part of the wire format.
    public long encode() {
        return operationId << Byte.SIZE | status.ordinal();
    }
}
