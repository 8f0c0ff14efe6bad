package io.orthant.server.placement.controller;

import io.orthant.server.placement.directory.TermVersions;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.Write;
import org.jspecify.annotations.Nullable;

/** Writes the system range's metadata for one controller term, one entry at a time. */
final class MetadataWriter {
    private static final String PRODUCER_ID = "orthant-controller";

    private final LocalReplica systemReplica;
    private final Runnable onOutcome;
    private long lastSequence;
    private boolean isWriting;

    /** {@code onOutcome} runs whenever another write can start. */
    MetadataWriter(LocalReplica systemReplica, long term, Runnable onOutcome) {
        this.systemReplica = systemReplica;
        this.onOutcome = onOutcome;
        // Earlier controllers wrote below the applied index.
        lastSequence = term < TermVersions.MIN_LARGE_TERM
                ? TermVersions.getFirstVersion(term)
                : TermVersions.getFirstVersion(TermVersions.MIN_LARGE_TERM)
                        + (systemReplica.getView().appliedIndex() << 24);
    }

    boolean isWriting() {
        return isWriting;
    }

    /** Does nothing during another write. {@code onDone} runs only on success, so the caller retries until it has run. */
    void tryPut(String key, @Nullable String value, Runnable onDone) {
        if (isWriting) {
            return;
        }
        isWriting = true;
        Write write = new Write(
                RangeDescriptor.SYSTEM_INTERVAL, PRODUCER_ID, ++lastSequence, new Operation.PutMetadata(key, value));
        systemReplica.proposeWrite(write, (outcome, count) -> {
            isWriting = false;
            if (outcome == Outcome.DONE) {
                onDone.run();
            }
            onOutcome.run();
        });
    }
}
