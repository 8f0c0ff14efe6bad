package io.orthant.server.backup;

/** The response to a request to abandon a restore. */
public record AbandonResult(String outcome) {
    /** What the restore had loaded is discarded. */
    public static final AbandonResult ABANDONED = new AbandonResult("abandoned");

    /** Some range was already serving the restored data, so the others were opened with theirs. */
    public static final AbandonResult FINISHED = new AbandonResult("finished");

    public static final AbandonResult NO_RESTORE = new AbandonResult("no_restore");
}
