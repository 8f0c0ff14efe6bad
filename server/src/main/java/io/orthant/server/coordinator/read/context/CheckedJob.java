package io.orthant.server.coordinator.read.context;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.Format4Ranges;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.CountResponse;
import io.orthant.server.coordinator.read.protocol.CheckedDays;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.service.NearMatches;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.placement.cluster.Route;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed job that also checks that its tags exist. There is no global tag dictionary (I7): a tag is unknown only if a
 * fresh version of every range lacks it.
 *
 * @param operands those to check
 * @param costClass the class of the first attempt
 */
public record CheckedJob(Job job, List<Operand> operands, CheckedDays days, CostClass costClass) {
    /** Bounds a frame, which every node parses. One expression of 10,000 names of 100 characters fits. */
    private static final int MAX_TEXT_LENGTH = ExpressionExpander.MAX_TEXT_LENGTH;

    /** It has no values, and shares its frames with counts. */
    private static final Job AVAILABILITY_PROBE = new Job(new Computation.Count(List.of()));

    /** Near matches are optional: they cover a few tags, come from a few ranges, and do not delay the error much. */
    private static final int MAX_DESCRIBED_OPERAND_COUNT = 5;

    private static final int MAX_SUGGESTING_RANGE_COUNT = 64;
    private static final long SUGGESTION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A query that allows unknown tags waits no longer than this for the ranges outside its interval. */
    private static final long OPTIONAL_CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * @param unverifiedTags the operands that only unavailable ranges outside the interval might know
     * @param unknownTags the operands that were read as empty because the request allows unknown tags
     * @param missingDays the tags of the {@link CheckedDays} that no range of the interval has
     */
    public record Answer(
            ConsistentRead.Result read,
            List<String> unverifiedTags,
            List<String> unknownTags,
            List<String> missingDays) {
        public JobResult result() {
            return read.jobResult();
        }

        /** Responses omit the field when it is empty. */
        public @Nullable List<String> findUnverifiedTags() {
            return unverifiedTags.isEmpty() ? null : unverifiedTags;
        }

        public @Nullable List<String> findUnknownTags() {
            return unknownTags.isEmpty() ? null : unknownTags;
        }

        public @Nullable List<String> findMissingDays() {
            return missingDays.isEmpty() ? null : missingDays;
        }

        public CountResponse toCountResponse(ReadScope scope) {
            return new CountResponse(
                    scope.discloseCount(result().values()[0]),
                    findUnverifiedTags(),
                    findUnknownTags(),
                    findMissingDays(),
                    null,
                    scope.findMinAudienceSize());
        }
    }

    /** Any thread may call it. */
    public static CheckedJob parse(Computation computation) {
        List<String> texts = computation.expressions();
        long textLength = texts.stream().mapToLong(String::length).sum();
        if (textLength > MAX_TEXT_LENGTH) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the expressions and tags have " + textLength + " characters; the limit is " + MAX_TEXT_LENGTH);
        }
        List<Expression> expressions =
                texts.stream().map(ExpressionParser::parse).toList();
        List<Operand> operands = Operand.listAll(expressions);
        CheckedDays days = CheckedDays.of(operands);
        Job job = new Job(declareKnownUsers(computation, expressions), operands.size() + days.dayCount());
        return new CheckedJob(job, operands, days, CostClass.selectBySize(job.getValueCount(), textLength));
    }

    /** Evaluators compile only the first expression of a check, so it must read the known users if any of {@code expressions} does. */
    private static Computation declareKnownUsers(Computation computation, List<Expression> expressions) {
        return computation instanceof Computation.CheckTags(List<String> texts, String listedPrefix)
                        && expressions.stream()
                                .skip(1)
                                .anyMatch(expression -> !(expression instanceof Expression.Tag)
                                        && Plan.compile(expression).readsKnownUsers())
                ? new Computation.CheckTags(
                        Stream.concat(Stream.of("ALL"), texts.stream()).toList(), listedPrefix)
                : computation;
    }

    public CheckedJob withoutCheck() {
        return new CheckedJob(new Job(job.computation()), List.of(), CheckedDays.NONE, costClass);
    }

    /** Returns whether the first attempt may share frames with others, which then wait for it. */
    public boolean isCheap() {
        return costClass == CostClass.NARROW;
    }

    /** Runs the count of an export plan, or the trial of a save. The result has its tiles. */
    public CompletableFuture<Answer> runPlan(ReadContext context) {
        return run(context, isCheap() ? Query.Mode.SHARED_BULK : Query.Mode.BULK, false);
    }

    public CompletableFuture<Answer> run(ReadContext context) {
        return run(context, isCheap() ? Query.Mode.SHARED : Query.Mode.ofOwnRound(costClass), false);
    }

    /** Runs the job in a round of its own, whose evaluators keep their versions. If it succeeds, the caller must release the pin. */
    public CompletableFuture<Answer> runPinned(ReadContext context) {
        return run(context, Query.Mode.ofOwnRound(costClass), true);
    }

    /** Runs the job over the request's interval. If it succeeds, the caller must release the pin. */
    public CompletableFuture<Answer> run(ReadContext context, Query.Mode mode, boolean isPinned) {
        CheckedJob sent = this;
        if (context.services().view().getFeatureVersion() < Release.SECOND_FEATURE_VERSION && !operands.isEmpty()) {
            OrthantException error = findUpgradeError(operands, context);
            if (error != null) {
                return CompletableFuture.failedFuture(error);
            }
            CheckedDays sentDays = CheckedDays.ofFormat4(operands);
            sent = new CheckedJob(
                    new Job(job.computation(), operands.size() + sentDays.dayCount()), operands, sentDays, costClass);
        }
        return sent.runAttempt(
                new ConsistentRead(context, sent.job, context.options().interval(), mode, isPinned),
                ReadVersion.INITIAL,
                1);
    }

    /** A node of release 0.4.0 stops at an expression that it cannot parse, so such a tag range must wait for the upgrade's end. */
    public static @Nullable OrthantException findUpgradeError(List<Operand> operands, ReadContext context) {
        if (context.services().view().getFeatureVersion() >= Release.SECOND_FEATURE_VERSION) {
            return null;
        }
        for (Operand operand : operands) {
            if (operand.term() instanceof Expression.TagRange range && Format4Ranges.isRefused(range)) {
                return new OrthantException(
                        ErrorCode.INVALID_EXPRESSION,
                        "the tag range " + operand.describe() + " needs every node to run release 0.5.0 or later");
            }
        }
        return null;
    }

    /**
     * Waits for the ranges as a job with {@code operands} would, but evaluates nothing. Fails if a range of the interval is unavailable,
     * and otherwise returns a context in which the job waits for no range that was.
     */
    public static CompletableFuture<ReadContext> probeRanges(List<Operand> operands, ReadContext context) {
        OrthantException error = findUpgradeError(operands, context);
        if (error != null) {
            return CompletableFuture.failedFuture(error);
        }
        IdInterval interval = context.options().interval();
        boolean mayCheckOtherRanges = !operands.isEmpty() && !interval.equals(IdInterval.ALL);
        CompletableFuture<JobResult> inside = mayCheckOtherRanges
                ? context.runJob(createCheck(operands), interval, Query.Mode.ITEMIZED)
                : context.runJob(AVAILABILITY_PROBE, interval, Query.Mode.SHARED);
        return inside.thenCompose(result -> findUnverified(selectMissing(operands, result), context))
                .thenApply(unverified -> context.withProbe(
                        new RangeProbe(unverified.stream().map(Operand::getName).collect(Collectors.toSet()))));
    }

    private static CompletableFuture<List<Operand>> findUnverified(List<Operand> missing, ReadContext context) {
        return missing.isEmpty()
                ? CompletableFuture.completedFuture(missing)
                : checkOtherRanges(context, createCheck(missing))
                        .thenApply(result -> result.status() == JobResult.Status.COMPLETE
                                ? List.of()
                                : selectMissing(missing, result));
    }

    private CompletableFuture<Answer> runAttempt(ConsistentRead reader, ReadVersion minimum, int attemptCount) {
        ReadVersion required = reader.context().options().version();
        return reader.readAtLeast(required != null && attemptCount == 1 ? required : minimum)
                .thenCompose(read -> {
                    if (required != null) {
                        // Clients repeat a request after tag_incomplete, which is futile for a part of an outdated
                        // export plan.
                        read.requireVersion(
                                reader.context(),
                                required,
                                job.computation() instanceof Computation.Count
                                        ? ErrorCode.CONFLICT
                                        : ErrorCode.TAG_INCOMPLETE);
                    }
                    if (read.jobResult().missingOperands().length == 0) {
                        return CompletableFuture.completedFuture(new Answer(read, List.of(), List.of(), List.of()));
                    }
                    return verifyMissing(reader, read, attemptCount).whenComplete((_, failure) -> {
                        if (failure != null) {
                            read.releasePin(reader.context());
                        }
                    });
                });
    }

    private CompletableFuture<Answer> verifyMissing(
            ConsistentRead reader, ConsistentRead.Result read, int attemptCount) {
        ReadContext context = reader.context();
        List<Operand> missing = selectMissing(operands, read.jobResult());
        if (missing.isEmpty()
                || (context.options().allowsUnknownTags()
                        && context.options().interval().equals(IdInterval.ALL))) {
            return createAnswer(context, read, missing, read.jobResult());
        }
        // The ranges that did not answer the probe get no second chance, since the query now holds memory.
        List<Operand> checked = missing.stream()
                .filter(operand -> !context.probe().isUnverified(operand.getName()))
                .toList();
        if (checked.isEmpty()) {
            return createAnswer(context, read, missing, JobResult.ofNoRange(job, JobResult.Status.UNAVAILABLE));
        }
        return checkOtherRanges(
                        context,
                        createCheck(checked)
                                .forAttempt(Job.NO_PIN, read.version().committedIds(), null))
                .thenCompose(result -> {
                    String newerTag = read.version().findNewerTag(result.digest());
                    if (newerTag == null) {
                        if (result.status() != JobResult.Status.COMPLETE) {
                            context.probe().recordUnavailableRange();
                        }
                        Set<Operand> unknown = Set.copyOf(selectMissing(checked, result));
                        return createAnswer(
                                context,
                                read,
                                missing.stream()
                                        .filter(operand -> unknown.contains(operand)
                                                || context.probe().isUnverified(operand.getName()))
                                        .toList(),
                                checked.size() == missing.size()
                                        ? result
                                        : JobResult.ofNoRange(job, JobResult.Status.UNAVAILABLE));
                    }
                    // A tag that a save has created since the first round would otherwise count as known and empty.
                    if (attemptCount == ConsistentRead.MAX_ATTEMPT_COUNT) {
                        throw ConsistentRead.createTagIncomplete(newerTag);
                    }
                    read.releasePin(context);
                    context.services().tagRetryCounter().increment();
                    return runAttempt(reader, read.version().addOperations(result.digest()), attemptCount + 1);
                });
    }

    private static Job createCheck(List<Operand> operands) {
        return new Job(
                new Computation.CheckTags(
                        operands.stream().map(Operand::toExpression).toList(), null),
                operands.size());
    }

    /** The check gets half of the remaining time, so that ranges outside the interval cannot fail the query (I7). */
    private static CompletableFuture<JobResult> checkOtherRanges(ReadContext context, Job check) {
        long maxTimeoutNanos = context.options().allowsUnknownTags() ? OPTIONAL_CHECK_TIMEOUT_NANOS : Long.MAX_VALUE;
        return context.withTimeout(Math.min(maxTimeoutNanos, (context.deadlineNanos() - context.getNanoTime()) / 2))
                .tryJob(check, IdInterval.ALL, Query.Mode.TAG_CHECK);
    }

    private CompletableFuture<Answer> createAnswer(
            ReadContext context, ConsistentRead.Result read, List<Operand> missing, JobResult check) {
        List<String> names = missing.stream().map(Operand::getName).toList();
        List<String> missingDays =
                days.listMissingTags(BitSet.valueOf(read.jobResult().missingOperands()), operands.size());
        boolean isComplete = check.status() == JobResult.Status.COMPLETE;
        if (missing.isEmpty() || (isComplete && context.options().allowsUnknownTags())) {
            return CompletableFuture.completedFuture(new Answer(read, List.of(), names, missingDays));
        }
        if (isComplete) {
            return rejectUnknown(context, missing);
        }
        // A query over all IDs has heard from every range, so it has no unverified tags.
        if (context.options().interval().equals(IdInterval.ALL)) {
            throw context.createFailure(check);
        }
        return CompletableFuture.completedFuture(new Answer(read, names, List.of(), missingDays));
    }

    private static List<Operand> selectMissing(List<Operand> operands, JobResult result) {
        return BitSet.valueOf(result.missingOperands()).stream()
                .takeWhile(index -> index < operands.size())
                .mapToObj(operands::get)
                .toList();
    }

    private static CompletableFuture<Answer> rejectUnknown(ReadContext context, List<Operand> unknown) {
        ReadContext limited = context.withTimeout(
                Math.min(SUGGESTION_TIMEOUT_NANOS, (context.deadlineNanos() - context.getNanoTime()) / 2));
        CompletableFuture<String> detail = CompletableFuture.completedFuture("");
        for (Operand operand : unknown.subList(0, Math.min(unknown.size(), MAX_DESCRIBED_OPERAND_COUNT))) {
            detail = detail.thenCombine(describeUnknown(limited, operand), (earlier, text) -> earlier + text + "; ");
        }
        int otherCount = unknown.size() - MAX_DESCRIBED_OPERAND_COUNT;
        return detail.thenApply(text -> {
            throw new OrthantException(
                    ErrorCode.UNKNOWN_TAG,
                    text + (otherCount > 0 ? otherCount + " more are unknown; " : "")
                            + "allow_unknown_tags reads unknown tags as empty");
        });
    }

    private static CompletableFuture<String> describeUnknown(ReadContext context, Operand operand) {
        if (!operand.isTag()) {
            return CompletableFuture.completedFuture("no tag matches " + operand.describe());
        }
        if (operand.getName().matches("[^=]+==-?[0-9.]+")) {
            return CompletableFuture.completedFuture(
                    "unknown tag " + operand.describe() + " (a comparison needs a space before \"==\")");
        }
        List<Route> routes = context.services().view().getRoutes(IdInterval.ALL);
        long lastId = routes.size() > MAX_SUGGESTING_RANGE_COUNT
                ? routes.get(MAX_SUGGESTING_RANGE_COUNT - 1).getInterval().lastId()
                : Long.MAX_VALUE;
        Job suggest = new Job(new Computation.SuggestTags(operand.getName()));
        return context.tryJob(suggest, new IdInterval(0, lastId), Query.Mode.BULK)
                .thenApply(result -> {
                    List<String> candidates = result.tiles().stream()
                            .flatMap(tile -> tile.evaluation().tagNames().stream())
                            .filter(context.options().scope()::canRead)
                            .toList();
                    List<String> matches = NearMatches.selectNearest(operand.getName(), candidates).stream()
                            .map(TagNames::describe)
                            .toList();
                    return "unknown tag " + operand.describe()
                            + (matches.isEmpty() ? "" : " (did you mean " + String.join(" or ", matches) + "?)");
                });
    }
}
