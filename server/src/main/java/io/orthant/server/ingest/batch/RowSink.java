package io.orthant.server.ingest.batch;

import io.orthant.bitmap.ids.UpdateBatch.Kind;

/** Takes the updates of one row's user, in their order. */
public interface RowSink {
    /**
     * A change without its users.
     *
     * @param tag normalized; the prefix for {@code UNASSIGN}
     * @param prefix empty unless the kind is {@code ASSIGN} or {@code UNASSIGN}
     */
    record Target(Kind kind, String tag, String prefix) {}

    /** @param value in millionths; ignored unless the kind has values */
    void acceptUpdate(Target target, long value);
}
