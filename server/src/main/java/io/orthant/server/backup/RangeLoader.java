package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.erasures.ReplayFence;
import io.orthant.server.replica.range.RestoreStep;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Turns one file of a backup, and the erasures since, into the steps of a restore. Erased users never reach a range. */
public final class RangeLoader {
    /** About 30 KB, which a range applies without a worker. */
    private static final int SEGMENTS_PER_STEP = 100;

    public interface StepHandler {
        void applyStep(RestoreStep step) throws IOException;
    }

    private final LaterErasures erasures;
    private final StepHandler output;
    private ContentCounts counts = ContentCounts.ZERO;

    public RangeLoader(LaterErasures erasures, StepHandler output) {
        this.erasures = erasures;
        this.output = output;
    }

    public void loadBatch(UpdateBatch batch) throws IOException {
        UpdateBatch remainder = erasures.filterBatch(batch);
        counts = counts.addCounts(ContentCounts.ofBatch(remainder));
        output.applyStep(new RestoreStep.Load(remainder.getBytes()));
    }

    /** Follows the last batch, and returns the counts of what was loaded. */
    public ContentCounts finishFile(RangeFile.Header header, IdInterval interval) throws IOException {
        for (UpdateBatch batch : erasures.listSuppressions()) {
            output.applyStep(new RestoreStep.Load(batch.getBytes()));
        }
        List<StreamSegment> positions = header.positions();
        for (int index = 0; index < positions.size(); index += SEGMENTS_PER_STEP) {
            output.applyStep(new RestoreStep.LoadStreams(
                    positions.subList(index, Math.min(positions.size(), index + SEGMENTS_PER_STEP))));
        }
        List<ReplayFence> fences = new ArrayList<>(header.erasures().getFilter().listFences());
        fences.addAll(erasures.listFences(positions));
        for (ReplayFence fence : fences) {
            output.applyStep(new RestoreStep.LoadErasures(interval, List.of(fence), null));
        }
        return counts;
    }
}
