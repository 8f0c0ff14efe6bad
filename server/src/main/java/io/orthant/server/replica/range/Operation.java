package io.orthant.server.replica.range;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.erasures.ReplayFence;
import io.orthant.server.replica.streams.PositionMap;
import io.orthant.server.replica.tags.TagStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change that a client can propose to a range. */
public sealed interface Operation {
    /**
     * Applies an encoded {@code UpdateBatch}, whose IDs all lie inside the range. The count of the reply is the number of skipped
     * pairs if the batch skips unknown users, and otherwise the number of users that it has deleted or unsuppressed.
     */
    record Update(byte[] batch) implements Operation {
        @Override
        public byte[] findBatch() {
            return batch;
        }

        @Override
        public Operation withBatch(byte[] newBatch) {
            return new Update(newBatch);
        }
    }

    /** Replaces the members of {@code tag} with the result of {@code expression}; unknown tags read as empty. Only logs of format 1 hold it. */
    record SaveTag(String tag, String expression) implements Operation {}

    /** Sets a metadata value of the system range, or removes it if {@code value} is null. In logs of format 3, also a cursor. */
    record PutMetadata(String key, @Nullable String value) implements Operation {}

    /** A step of a restore. The {@link RestoreFence} orders it by {@code epoch}, so its producer is not recorded. */
    record Restore(long epoch, RestoreStep step) implements Operation {
        @Override
        public byte @Nullable [] findBatch() {
            return step instanceof RestoreStep.Load load ? load.batch() : null;
        }

        @Override
        public Operation withBatch(byte[] newBatch) {
            return new Restore(epoch, new RestoreStep.Load(newBatch));
        }

        @Override
        public @Nullable Operation clipTo(IdInterval interval) {
            if (step instanceof RestoreStep.LoadErasures load && !interval.overlaps(load.interval())) {
                return null;
            }
            return step instanceof RestoreStep.LoadStreams(List<StreamSegment> segments)
                            && segments.stream()
                                    .noneMatch(segment ->
                                            interval.overlaps(IdInterval.ofHalfOpen(segment.fromId(), segment.toId())))
                    ? null
                    : this;
        }
    }

    /** A step of a save, replace or drop. */
    record ChangeTags(TagStep step) implements Operation {
        @Override
        public byte @Nullable [] findBatch() {
            return step instanceof TagStep.StageMembers members ? members.batch() : null;
        }

        @Override
        public Operation withBatch(byte[] newBatch) {
            return new ChangeTags(new TagStep.StageMembers(((TagStep.StageMembers) step).operationId(), newBatch));
        }

        @Override
        public boolean recordsProducer() {
            return step instanceof TagStep.Stage || step instanceof TagStep.StageMembers;
        }
    }

    /**
     * Changes nothing. The payload of the reply is the {@code UpdateBatch} of those additions of {@code batch} whose users are
     * unknown, and its count their number.
     */
    record FindUnknownUsers(byte[] batch) implements Operation {
        @Override
        public byte[] findBatch() {
            return batch;
        }

        @Override
        public Operation withBatch(byte[] newBatch) {
            return new FindUnknownUsers(newBatch);
        }

        @Override
        public boolean recordsProducer() {
            return false;
        }
    }

    /**
     * Changes the positions of streams; see {@code StreamTable}. The payload of the reply is the range's positions afterwards.
     *
     * @param batch unless null, the only change is an advance, and this {@code UpdateBatch} applies if that does
     */
    record Ingest(List<StreamChange> changes, byte @Nullable [] batch) implements Operation {
        private static final int CHANGE_OVERHEAD_BYTES = 16;

        @Override
        public byte @Nullable [] findBatch() {
            return batch;
        }

        @Override
        public Operation withBatch(byte[] newBatch) {
            return new Ingest(changes, newBatch);
        }

        @Override
        public Operation clipTo(IdInterval interval) {
            return new Ingest(
                    changes.stream()
                            .map(change -> change.expected().size() > 1
                                    ? PositionMap.ofExpected(change)
                                            .createAdvance(change.stream(), interval, change.position())
                                    : change)
                            .toList(),
                    batch);
        }

        @Override
        public boolean recordsProducer() {
            return false;
        }

        @Override
        public int estimateEncodedBytes() {
            int byteCount = batch == null ? 0 : batch.length;
            for (StreamChange change : changes) {
                byteCount += CHANGE_OVERHEAD_BYTES * (1 + change.expected().size())
                        + change.stream().length()
                        + change.position().metadata().length();
            }
            return byteCount;
        }
    }

    /** Changes the range's {@link ErasureLog}. Each step is idempotent. */
    record ChangeErasures(ErasureLog.Step step, long value) implements Operation {
        @Override
        public boolean recordsProducer() {
            return false;
        }
    }

    /** Returns whether this operation is a client's update, with or without the offsets of a stream. */
    default boolean isUpdate() {
        return this instanceof Update || this instanceof Ingest;
    }

    /** Returns this operation without what concerns only IDs outside {@code interval}, apart from its batch; null if nothing remains. */
    default @Nullable Operation clipTo(IdInterval interval) {
        return this;
    }

    /** Returns whether the range checks and records the producer's sequence. */
    default boolean recordsProducer() {
        return !(this instanceof Restore);
    }

    /** Returns about the size of this operation in a message or a log entry, or 0 if it is small whatever the request is. */
    default int estimateEncodedBytes() {
        byte[] batch = findBatch();
        if (batch != null) {
            return batch.length;
        }
        return Math.toIntExact(
                switch (this) {
                    case ChangeTags(TagStep.Begin begin) -> begin.operation().estimateEncodedBytes();
                    case ChangeTags(TagStep.Stage stage) -> stage.operation().estimateEncodedBytes();
                    case Restore(long _, RestoreStep.LoadDefinitions(String update)) -> update.length();
                    case Restore(long _, RestoreStep.LoadErasures load) ->
                        load.fences().stream()
                                .mapToLong(ReplayFence::estimateBytes)
                                .sum();
                    default -> 0;
                });
    }

    /** Returns the encoded {@code UpdateBatch} of this operation, or null if every range gets the whole operation. */
    default byte @Nullable [] findBatch() {
        return null;
    }

    /** Returns this operation with a part of the batch that {@link #findBatch} returned. */
    default Operation withBatch(byte[] newBatch) {
        throw new IllegalStateException(this + " has no batch");
    }
}
