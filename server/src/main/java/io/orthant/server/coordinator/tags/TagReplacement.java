package io.orthant.server.coordinator.tags;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.concurrent.CompletableFuture;

/** A replace whose new members are being staged. Any thread may call it, and each call has the request's whole timeout. */
public final class TagReplacement {
    private final TagTransaction transaction;
    private final TagSet targets;

    TagReplacement(TagTransaction transaction, TagSet targets) {
        this.transaction = transaction;
        this.targets = targets;
    }

    /** Stages additions to the targets. After {@code overloaded} the call may be repeated; any other failure is final. */
    public CompletableFuture<Void> addMembers(UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() != UpdateBatch.Kind.ADD) {
                throw new IllegalArgumentException(
                        "a range would stage the IDs of " + update.getKind() + " as members");
            }
            if (!targets.contains(update.getTag())) {
                throw new IllegalArgumentException("tag " + TagNames.describe(update.getTag()) + " is not a target");
            }
        }
        return transaction.stageMembers(batch);
    }

    /** Switches all ranges to the new members. Every call of {@link #addMembers} must have succeeded. */
    public CompletableFuture<Void> commit() {
        transaction.restartTimeout();
        return transaction.commitOperation().thenAccept(_ -> {});
    }

    /** Discards the new members in the background. It does nothing after {@link #commit}. */
    public void abort() {
        transaction.abortOperation();
    }
}
