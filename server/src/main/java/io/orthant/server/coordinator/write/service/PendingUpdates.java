package io.orthant.server.coordinator.write.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.range.LocalReplica.WriteCallback;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.trace.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The proposed updates that have no outcome yet. A retry gets the outcome of its pending original instead of a log entry
 * that would apply nothing. Only the event loop may call it. See journal/bugs/retries-sustain-overload.md.
 */
final class PendingUpdates {
    /** The heap of a waiting retry. It is in no budget, so the retries of an update may take only as much as its batch. */
    private static final int BYTES_PER_RETRY = 512;

    private record Key(String producerId, long sequence, IdInterval interval) {}

    private final Map<Key, PendingUpdate> updatesByKey = new HashMap<>();

    /** Calls {@code callback} exactly once, as {@code proposer} must. */
    void proposeWrite(Write write, WriteCallback callback, BiConsumer<Write, WriteCallback> proposer) {
        byte[] batch = write.operation().findBatch();
        if (!write.operation().isUpdate() || batch == null || batch.length < BYTES_PER_RETRY) {
            proposer.accept(write, callback);
            return;
        }
        Key key = new Key(write.producerId(), write.sequence(), write.interval());
        PendingUpdate original = updatesByKey.get(key);
        if (original != null && original.retries.size() < original.maxRetryCount) {
            original.retries.add(callback);
        } else {
            PendingUpdate update = new PendingUpdate(key, callback, batch.length / BYTES_PER_RETRY);
            updatesByKey.put(key, update);
            proposer.accept(write, update);
        }
    }

    private final class PendingUpdate implements WriteCallback {
        private final Key key;
        private final WriteCallback callback;
        private final int maxRetryCount;
        private final List<WriteCallback> retries = new ArrayList<>();

        PendingUpdate(Key key, WriteCallback callback, int maxRetryCount) {
            this.key = key;
            this.callback = callback;
            this.maxRetryCount = maxRetryCount;
        }

        @Override
        public Trace getTrace() {
            return callback.getTrace();
        }

        @Override
        public void onPayload(byte[] payload) {
            // A retry that arrives from now on would miss the payload.
            updatesByKey.remove(key, this);
            callback.onPayload(payload);
            retries.forEach(retry -> retry.onPayload(payload));
        }

        @Override
        public void onOutcome(Outcome outcome, long count) {
            updatesByKey.remove(key, this);
            callback.onOutcome(outcome, count);
            retries.forEach(retry -> retry.onOutcome(outcome, count));
        }
    }
}
