package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.replica.tags.TagChange;

/** All that a job reads, and later requests under its pin may read. */
public record ReadTags(TagSet tags, boolean readsKnownUsers) {
    /** Returns whether the job's {@link OperationDigest} covers {@code change}. */
    public boolean isChangedBy(TagChange change) {
        return (readsKnownUsers && change.addsUsers()) || tags.overlaps(change.targets());
    }
}
