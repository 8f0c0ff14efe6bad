package io.orthant.server.replica.tags;

/**
 * The reply to {@link TagStep.Decide} and {@link TagStep.Expire}, encoded like an {@link Admission}.
 *
 * @param completedId see {@link TagVersions}
 */
public record Decision(Status status, long completedId) {
    /** The outcome of the operation. */
    public enum Status {
        /** This step committed it. */
        COMMITTED,
        COMMITTED_EARLIER,
        ABORTED,
        UNDECIDED,
        /** It finished so long ago that the registry no longer knows the outcome. */
        UNKNOWN
    }

    public static Decision decode(long number) {
        return new Decision(Status.values()[(byte) number], number >>> Byte.SIZE);
    }

    public boolean isCommitted() {
        return status == Status.COMMITTED || status == Status.COMMITTED_EARLIER;
    }

    @SuppressWarnings("EnumOrdinal") // The ordinals are part of the wire format.
    public long encode() {
        return completedId << Byte.SIZE | status.ordinal();
    }
}
