package io.orthant.server.replica.range;

import io.orthant.bitmap.ids.UpdateBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The payload of a log entry. An entry with an empty payload only starts a term or changes the members. */
public sealed interface Command {
    /** The types before {@link ApplyWrites} are encoded as in log format 3; see {@code TagFormat3}. */
    List<Class<? extends Record>> TYPES = List.of(
            ApplyWriteV1.class,
            Format3.Split.class,
            CompareDigests.class,
            AdvanceClock.class,
            Format3.ApplyWrite.class,
            Reconcile.class,
            ApplyWrites.class,
            Split.class,
            ApplyWrite.class);

    /**
     * @param elapsedMillis monotonic time since this leader's previous write, so no clock jump expires a producer
     * @param maxProducerCount a range that remembers this many producers refuses the write of a new one
     */
    record ApplyWrite(Write write, long elapsedMillis, int maxProducerCount) implements Command {
        @Override
        public List<UpdateBatch> listBatches() {
            byte[] batch = write.operation().findBatch();
            return batch == null ? List.of() : List.of(UpdateBatch.wrap(batch));
        }
    }

    /** Ordinary updates that share one entry. Each has its own producer or offsets, and its own outcome. */
    record ApplyWrites(List<ApplyWrite> writes) implements Command {
        @Override
        public List<UpdateBatch> listBatches() {
            List<UpdateBatch> batches = new ArrayList<>(writes.size());
            writes.forEach(write -> batches.addAll(write.listBatches()));
            return batches;
        }
    }

    /** A write in a log of format version 1. Its replay must refuse what was refused then. */
    record ApplyWriteV1(Write write, long elapsedMillis) {
        public ApplyWrite toCommand() {
            return new ApplyWrite(write, elapsedMillis, 100_000);
        }
    }

    /**
     * The IDs from {@code atId} on become a new range with the same replicas.
     *
     * @param disownsTags whether the new range may omit the tags in which it has no member; false in logs of release 0.3.0
     */
    record Split(long atId, boolean disownsTags) implements Command {
        public Split(long atId) {
            this(atId, true);
        }
    }

    /** Commands that only logs of the formats 1 to 3 have, under their names of that time. */
    interface Format3 {
        record Split(long atId) {}

        record ApplyWrite(Write write, long elapsedMillis, int maxProducerCount) {}
    }

    /** Each replica computes a digest of its content at this index and sends it to the others. */
    record CompareDigests() implements Command {}

    /** Lets producers and tags expire without a write; {@code elapsedMillis} is as in {@link ApplyWrite}. */
    record AdvanceClock(long elapsedMillis) implements Command {}

    /**
     * Marks a recovery, and moves the range past the values that other nodes have derived from lost entries.
     *
     * @param acceptsDataLoss the range may lack entries, so it discards its staged replaces
     * @param lostSplits ascending; empty except in logs of release 0.3.0
     * @param operationId no node knows a higher ID of a save, replace or drop; 0 if that does not concern the range
     * @param metadata for the system range, the newest copy that any node has; its version is {@code metadataVersion}. For another
     *     range, empty or {@link #RESTART_IDLE_TIMES}
     */
    record Reconcile(
            boolean acceptsDataLoss,
            List<LostSplit> lostSplits,
            long operationId,
            long metadataVersion,
            Map<String, String> metadata)
            implements Command {
        /** Some range has lost writes, which may have been the only recent adds to a tag. Needs the second feature version. */
        public static final Map<String, String> RESTART_IDLE_TIMES = Map.of("idle-times", "restart");
    }

    /** @param createsRightHalf false if that half still has a replica, so that the range only gives up its IDs */
    record LostSplit(long atId, boolean createsRightHalf) {}

    /** Returns the batches of the command's writes, in order. */
    default List<UpdateBatch> listBatches() {
        return List.of();
    }
}
