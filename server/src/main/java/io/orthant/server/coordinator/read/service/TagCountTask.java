package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Audience;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.TagCounts;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.runtime.TaskMemory;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts an audience in the tags of one range. */
final class TagCountTask extends EvaluationTask {
    private final Request.TagQuery query;
    private final RangeVersion version;
    private final IdInterval interval;
    private final BooleanSupplier isAbandoned;
    private final Consumer<Response.@Nullable TagTotals> callback;
    private TagTotalsBuilder builder = new TagTotalsBuilder();
    private long audienceSize;

    /** Takes over a reference to {@code version}. {@code callback} runs on a worker, with null if the task ends early. */
    TagCountTask(
            MeterRegistry metrics,
            TaskMemory.Reservation memory,
            Request.TagQuery query,
            RangeVersion version,
            IdInterval interval,
            BooleanSupplier isAbandoned,
            Consumer<Response.@Nullable TagTotals> callback) {
        super(metrics, memory);
        this.query = query;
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
        Plan plan = compilePlan(query.expression());
        Audience audience = new Audience(version, getMemory());
        addCleanup(audience::close);
        addStep(Evaluator.startAudience(plan, audience, interval), _ -> {
            audienceSize = audience.getCardinality();
            List<String> tags = query.tags();
            if (tags == null) {
                addStep(() -> countPage(audience, 0, query.fromTag()));
            } else {
                addStep(Evaluator.startTagCounts(audience, tags), counts -> builder.addTags(tags, counts));
            }
        });
    }

    private void countPage(Audience audience, int prefixIndex, @Nullable String fromTag) {
        if (prefixIndex == query.prefixes().size() || builder.getTagCount() >= query.limit()) {
            return;
        }
        long minCount = query.pruningDivisor() == 0 ? 0 : audienceSize / query.pruningDivisor();
        TagCounts page = Evaluator.getForCurrentThread()
                .countTags(
                        audience,
                        query.prefixes().get(prefixIndex),
                        fromTag,
                        query.limit() - builder.getTagCount(),
                        minCount);
        builder.recordOmission(page.omittedBound());
        builder.addTags(page.tags(), page.counts());
        addStep(
                page.nextTag() == null
                        ? () -> countPage(audience, prefixIndex + 1, query.fromTag())
                        : () -> countPage(audience, prefixIndex, page.nextTag()));
    }

    @Override
    boolean isAbandoned() {
        return isAbandoned.getAsBoolean();
    }

    @Override
    void finishTask(boolean isComplete) {
        callback.accept(isComplete ? builder.build(audienceSize) : null);
    }
}
