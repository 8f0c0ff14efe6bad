package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.segment.ByteArrayFile;
import io.orthant.bitmap.segment.CheckpointWriter;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;

/** Shortcuts for tests. */
public final class Stores {
    private Stores() {}

    public static void apply(RangeStore store, UpdateBatch.Kind kind, String tag, long... userIds) {
        store.apply(
                new UpdateBatch.Builder().append(kind, tag, IdSet.of(userIds)).build());
    }

    public static SuppressionList createEmptySuppressionList() {
        return new SuppressionList(RangeStore.create(new NativeHeap(0), IdInterval.ALL)
                .getVersion()
                .getContent());
    }

    /** Writes a file after the first {@code retainedCount} files of the store, and ends the checkpoint. */
    public static SegmentSource finishCheckpoint(RangeStore store, Checkpoint checkpoint, int retainedCount)
            throws IOException {
        List<SegmentFile> oldFiles = SegmentSource.listFiles(store);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new CheckpointWriter(checkpoint, new PurgeState(0, false), Channels.newChannel(output))
                .writeFile(oldFiles, retainedCount);
        List<SegmentFile> files = new ArrayList<>(oldFiles.subList(0, retainedCount));
        files.add(SegmentFile.open("segment", new ByteArrayFile(output.toByteArray())));
        SegmentSource source = new SegmentSource(files, _ -> {});
        if (checkpoint.isRenumbering()) {
            RangeStore reopened =
                    source.loadStore(store.getHeap(), checkpoint.getVersion().getInterval());
            // About half of the checkpoints replay their changes in advance.
            if (output.size() % 2 == 0) {
                reopened.replayChanges(checkpoint);
            }
            store.finishRenumbering(checkpoint, reopened);
        } else {
            store.finishCheckpoint(checkpoint, source);
        }
        return source;
    }

    public static long count(RangeVersion version, String expression) {
        return Evaluator.getForCurrentThread()
                .count(Plan.compile(ExpressionParser.parse(expression)), version, IdInterval.ALL);
    }
}
