package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.util.List;

/** Shortcuts for tests. */
public final class Stores {
    private Stores() {}

    static RangeStore createStore() {
        return RangeStore.open(IdInterval.ALL, List.of());
    }

    public static void apply(RangeStore store, UpdateBatch.Kind kind, String tag, long... userIds) {
        store.apply(
                new UpdateBatch.Builder().append(kind, tag, IdSet.of(userIds)).build());
    }

    static byte[] writeBytes(Checkpoint checkpoint) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        checkpoint.writeTo(Channels.newChannel(output));
        return output.toByteArray();
    }

    static SegmentFile writeFile(Checkpoint checkpoint) throws IOException {
        return SegmentFile.open("segment", MemorySegment.ofArray(writeBytes(checkpoint)));
    }

    public static SegmentFile runCheckpoint(RangeStore store, boolean forceCompaction) throws IOException {
        Checkpoint checkpoint = store.beginCheckpoint(forceCompaction);
        SegmentFile file = writeFile(checkpoint);
        store.finishCheckpoint(checkpoint, file);
        return file;
    }

    static long count(RangeVersion version, String expression) {
        return Evaluator.getForCurrentThread()
                .count(Plan.compile(ExpressionParser.parse(expression)), version, IdInterval.ALL);
    }
}
