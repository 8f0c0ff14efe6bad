package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Audience;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.runtime.TaskMemory;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts an audience in the tags of one range. Its result has the listed tags; those of prefixes go to the node's {@link TagSums}. */
final class TagCountTask extends EvaluationTask {
    private final Request.TagQuery query;
    private final TagSums sums;
    private final RangeVersion version;
    private final IdInterval interval;
    private final BooleanSupplier isAbandoned;
    private final Consumer<Response> callback;
    private TagTotalsBuilder builder = new TagTotalsBuilder();
    private long audienceSize;

    // The tags so far, which go to the sums only at the end, since an attempt may be discarded.
    private IntStream.Builder positions = IntStream.builder();
    private LongStream.Builder counts = LongStream.builder();
    private int tagCount;

    /** Takes over a reference to {@code version}. {@code callback} runs on a worker, with the totals or a refusal. */
    TagCountTask(
            MeterRegistry metrics,
            TaskMemory.Reservation memory,
            Request.TagQuery query,
            TagSums sums,
            RangeVersion version,
            IdInterval interval,
            BooleanSupplier isAbandoned,
            Consumer<Response> callback) {
        super(metrics, memory);
        this.query = query;
        this.sums = sums;
        this.version = version;
        this.interval = interval;
        this.isAbandoned = isAbandoned;
        this.callback = callback;
    }

    @Override
    void startTask() {
        addCleanup(version::release);
    }

    @Override
    void addFirstSteps() {
        builder = new TagTotalsBuilder();
        positions = IntStream.builder();
        counts = LongStream.builder();
        tagCount = 0;
        Plan plan = compilePlan(query.expression());
        Audience audience = new Audience(version, getMemory());
        addCleanup(audience::close);
        addStep(Evaluator.startAudience(plan, audience, interval), _ -> {
            audienceSize = audience.getCardinality();
            List<String> tags = query.tags();
            if (tags == null) {
                addStep(() -> countChunk(audience, 0));
            } else {
                addStep(Evaluator.startTagCounts(audience, tags), tagCounts -> builder.addTags(tags, tagCounts));
            }
        });
    }

    private void countChunk(Audience audience, int chunkIndex) {
        int[] tagIds = sums.provideChunk(version.getTagDictionary(), chunkIndex);
        long minCount = query.pruningDivisor() == 0 ? 0 : Math.max(1, audienceSize / query.pruningDivisor());
        addStep(Evaluator.startTagCounts(audience, tagIds, query.limit() - tagCount, minCount), chunkCounts -> {
            for (int offset = 0; offset < chunkCounts.length; offset++) {
                if (chunkCounts[offset] >= minCount) {
                    positions.add(chunkIndex * TagSums.CHUNK_SIZE + offset);
                    counts.add(chunkCounts[offset]);
                    tagCount++;
                } else if (chunkCounts[offset] != Evaluator.NO_COUNT) {
                    builder.recordOmission(chunkCounts[offset]);
                }
            }
            if (tagIds.length == TagSums.CHUNK_SIZE && tagCount < query.limit()) {
                countChunk(audience, chunkIndex + 1);
            } else {
                sums.addCounts(
                        version.getTagDictionary(),
                        positions.build().toArray(),
                        counts.build().toArray());
            }
        });
    }

    @Override
    boolean isAbandoned() {
        return isAbandoned.getAsBoolean();
    }

    @Override
    void finishTask(boolean isComplete) {
        callback.accept(isComplete ? builder.build(audienceSize) : new Response.Refusal(findFailure()));
    }
}
