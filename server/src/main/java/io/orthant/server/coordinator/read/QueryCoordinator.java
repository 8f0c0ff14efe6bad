package io.orthant.server.coordinator.read;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.BreakdownResponse;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.CountsResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.OverlapResponse;
import io.orthant.client.api.StringUsersResponse;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.TagsResponse;
import io.orthant.client.api.UsersResponse;
import io.orthant.server.coordinator.read.admission.ClientQueues;
import io.orthant.server.coordinator.read.admission.JobAdmission;
import io.orthant.server.coordinator.read.admission.QueryTicket;
import io.orthant.server.coordinator.read.admission.RootAdmission;
import io.orthant.server.coordinator.read.breakdown.IdleTimes;
import io.orthant.server.coordinator.read.breakdown.TagReport;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.RestoreCheck;
import io.orthant.server.coordinator.read.encoding.RoaringEncoder;
import io.orthant.server.coordinator.read.encoding.TextEncoder;
import io.orthant.server.coordinator.read.export.Export;
import io.orthant.server.coordinator.read.export.ExportPlan;
import io.orthant.server.coordinator.read.export.ExportStream;
import io.orthant.server.coordinator.read.export.PinnedAudience;
import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.coordinator.read.export.UserPage;
import io.orthant.server.coordinator.read.fanout.Dispatcher;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.repeats.RepeatedCounts;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.coordinator.read.service.FrameAdmission;
import io.orthant.server.coordinator.read.service.FrameService;
import io.orthant.server.coordinator.read.service.PinTable;
import io.orthant.server.coordinator.read.service.ReplacedVersions;
import io.orthant.server.coordinator.read.service.SaveCost;
import io.orthant.server.coordinator.read.service.SelectService;
import io.orthant.server.coordinator.read.service.TagCountService;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.RestoreFence;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.FairQuota;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.SlicedThread;
import io.orthant.server.trace.Stage;
import io.orthant.server.transport.Transport;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of all queries. Any thread may call it. Futures fail with an {@link OrthantException}; cancelling one
 * cancels its query. They complete on the event loop or a worker, so dependent actions must not block.
 *
 * <p>Methods validate on the calling thread, and throw {@code ExpressionException} for a malformed expression and {@link
 * OrthantException} past a limit. Tag names and prefixes outside expressions must be normalized.
 */
public final class QueryCoordinator {
    private static final int MAX_COUNTS_EXPRESSION_COUNT = 1_024;

    /** Each range returns the whole matrix: 32 KiB at this size. */
    private static final int MAX_OVERLAP_EXPRESSION_COUNT = 64;

    private static final int MAX_PAGE_SIZE = 1_000_000;

    /** Larger pages queue with the wide breakdowns; 2,048 pages of this size take 64 MiB. */
    private static final int MAX_SMALL_PAGE_SIZE = 4_096;

    /** What the start of an export costs outside the workers: HTTP, the audit log and a round on the event loop. */
    private static final long EXPORT_START_NANOS = 2_000_000;

    /** The same for each further node that it asks, which usually needs a new connection. */
    private static final long REMOTE_COST_NANOS = 250_000;

    /** A dependent stage would wrap any other exception, and record a stack trace for it. */
    private static final class EarlyRefusal extends CompletionException {
        private static final long serialVersionUID = 1;

        EarlyRefusal(OrthantException cause) {
            super(cause);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private final ReadContext.Services services;
    private final EventLoop loop;
    private final PinTable pins;
    private final ReplacedVersions replacedVersions;
    private final RepeatedCounts repeats;
    private final FrameAdmission frameAdmission;
    private final JobAdmission jobAdmission;
    private final SelectService selectService;
    private final TagCountService tagCountService;
    private final ClientQueues clientQueues;
    private final FairQuota exports;

    public QueryCoordinator(
            Environment environment,
            Transport transport,
            FailureDetector detector,
            LocalReplicas replicas,
            ClusterView view) {
        this(environment, transport, detector, replicas, view, FanOut.DEFAULT);
    }

    public QueryCoordinator(
            Environment environment,
            Transport transport,
            FailureDetector detector,
            LocalReplicas replicas,
            ClusterView view,
            FanOut fanOut) {
        loop = environment.loop();
        RpcClient rpc = new RpcClient(environment, transport, detector);
        services = new ReadContext.Services(
                environment,
                transport,
                view,
                rpc,
                new Dispatcher(environment, view, rpc, fanOut, new RootAdmission(loop)),
                environment.metrics().counter("orthant.read.tag.retries"),
                environment.metrics().counter("orthant.read.refusals"));
        pins = new PinTable(environment, replicas);
        replacedVersions = new ReplacedVersions(environment, replicas);
        repeats = new RepeatedCounts(environment, transport, replicas);
        frameAdmission = new FrameAdmission(
                environment,
                new FrameService(environment, replicas, pins, replacedVersions, repeats, () -> fanOut.isDirect(view)));
        jobAdmission = new JobAdmission(environment);
        selectService = new SelectService(environment, pins);
        tagCountService = new TagCountService(environment, pins, rpc);
        clientQueues = new ClientQueues(loop);
        exports = new FairQuota(environment.getPool(MemoryUse.EXPORTS));
    }

    /** Starts serving the requests of other coordinators. Only the event loop may call it. */
    public void start() {
        services.rpc().start(services.environment().random());
        pins.start(services.transport());
        replacedVersions.start(services.transport());
        repeats.start();
        new RpcServer(loop, services.transport()).start((request, call) -> {
            switch (request) {
                case Request.Frame frame -> frameAdmission.handleFrame(frame, call);
                case Request.Delegate delegate -> services.dispatcher().handleDelegate(delegate, call);
                case Request.SelectIds select -> selectService.handleRequest(select, call);
                case Request.SelectRanges select -> selectService.handleRequest(select, call);
                case Request.CountTags countTags -> tagCountService.handleRequest(countTags, call);
            }
        });
    }

    public CompletableFuture<CountResponse> count(String expression, ReadOptions options) {
        if (clientQueues.isFull(options.clientId(), options.interval())
                && CostClass.selectBySize(1, expression.length()) == CostClass.NARROW) {
            return CompletableFuture.failedFuture(new EarlyRefusal(services.createOverloadRefusal()));
        }
        CheckedJob job = CheckedJob.parse(new Computation.Count(expression));
        return submitJob(job, options, answer -> answer.toCountResponse(options.scope()));
    }

    public CompletableFuture<CountsResponse> countAll(List<String> expressions, ReadOptions options) {
        ReadOptions.checkBounds("the number of expressions", expressions.size(), 0, MAX_COUNTS_EXPRESSION_COUNT);
        CheckedJob job = CheckedJob.parse(new Computation.Count(expressions));
        return submitJob(
                job,
                options,
                answer -> new CountsResponse(
                        options.scope().discloseCounts(answer.result().values()),
                        answer.findUnverifiedTags(),
                        answer.findUnknownTags(),
                        answer.findMissingDays(),
                        null,
                        options.scope().findMinAudienceSize()));
    }

    public CompletableFuture<OverlapResponse> computeOverlap(List<String> expressions, ReadOptions options) {
        int size = expressions.size();
        ReadOptions.checkBounds("the number of expressions", size, 0, MAX_OVERLAP_EXPRESSION_COUNT);
        return submitJob(CheckedJob.parse(new Computation.Overlap(List.copyOf(expressions))), options, answer -> {
            long[][] matrix = new long[size][];
            Arrays.setAll(matrix, row -> Arrays.copyOfRange(answer.result().values(), row * size, (row + 1) * size));
            return new OverlapResponse(
                    Arrays.stream(matrix).map(options.scope()::discloseCounts).toList(),
                    answer.findUnverifiedTags(),
                    answer.findUnknownTags(),
                    answer.findMissingDays(),
                    null,
                    options.scope().findMinAudienceSize());
        });
    }

    public CompletableFuture<BreakdownResponse> computeBreakdown(
            String expression, TagSelection selection, ReadOptions options) {
        TagReport report = TagReport.ofBreakdown(expression, selection, options);
        return submitRequest(
                options,
                false,
                context -> report.isWide()
                        ? jobAdmission.runGrowingQuery(report.check().operands(), context, report::readBreakdown)
                        : report.readBreakdown(context, Long.MAX_VALUE));
    }

    /** {@code sizeListener} receives the page's size on the event loop before any ID is read, and may throw to refuse it. */
    public CompletableFuture<UsersResponse> listUsers(
            String expression, int limit, ReadOptions options, IntConsumer sizeListener) {
        return readUserPage(
                expression,
                limit,
                options,
                sizeListener,
                (ids, answer) -> new UsersResponse(
                        ids.toIntegers(),
                        ids.nextId(),
                        answer.findUnverifiedTags(),
                        answer.findUnknownTags(),
                        answer.findMissingDays(),
                        null));
    }

    /** Like {@link #listUsers}, in a cluster of string IDs. */
    public CompletableFuture<StringUsersResponse> listStringUsers(
            String expression, int limit, ReadOptions options, IntConsumer sizeListener) {
        return readUserPage(
                expression,
                limit,
                options,
                sizeListener,
                (ids, answer) -> new StringUsersResponse(
                        ids.toStrings(),
                        ids.nextId(),
                        answer.findUnverifiedTags(),
                        answer.findUnknownTags(),
                        answer.findMissingDays(),
                        null));
    }

    private <T> CompletableFuture<T> readUserPage(
            String expression,
            int limit,
            ReadOptions options,
            IntConsumer sizeListener,
            UserPage.ResponseFactory<T> factory) {
        ReadOptions.checkBounds("limit", limit, 1, MAX_PAGE_SIZE);
        CheckedJob job = CheckedJob.parse(new Computation.Count(expression));
        return submitResult(
                limit > MAX_SMALL_PAGE_SIZE,
                job.operands(),
                options,
                context -> UserPage.readPage(context, job, limit, sizeListener, factory));
    }

    public CompletableFuture<TagsResponse> listTags(
            String prefix, @Nullable String fromTag, int limit, ReadOptions options) {
        TagReport report = TagReport.ofListing(prefix, fromTag, limit, options);
        return submitResult(report.isWide(), List.of(), options, report::readListing);
    }

    /** Checks the tags and that every range is available, so that these errors precede the first byte. */
    public CompletableFuture<ExportStream> openExport(String expression, ExportFormat format, ReadOptions options) {
        return openExport(expression, format, false, options);
    }

    /**
     * With {@code needsLength}, a text export reads its audience twice to know its length, as a Roaring export always does. It then
     * fails if it has to read a range again, and that has changed its length meanwhile.
     */
    public CompletableFuture<ExportStream> openExport(
            String expression, ExportFormat format, boolean needsLength, ReadOptions options) {
        CheckedJob parsed = CheckedJob.parse(new Computation.Count(expression));
        // A stream does not list unknown tags, since each part of an export would have to ask every range.
        CheckedJob job = options.allowsUnknownTags() ? parsed.withoutCheck() : parsed;
        boolean isRoaring = format == ExportFormat.ROARING64;
        long clientId = options.clientId();
        return submitExport(options, context -> {
            OrthantException error = CheckedJob.findUpgradeError(parsed.operands(), context);
            if (error != null) {
                return CompletableFuture.failedFuture(error);
            }
            if (!exports.hasRoom(clientId, Export.MEMORY_BYTES)) {
                return CompletableFuture.failedFuture(services.createRefusal(
                        "this node already streams " + exports.getTotalAmount() / Export.MEMORY_BYTES + " exports, "
                                + exports.getAmount(clientId) / Export.MEMORY_BYTES + " of them to this client"));
            }
            exports.addAmount(clientId, Export.MEMORY_BYTES);
            // All ranges are pinned at once, so that a save during the stream does not end it.
            return job.run(context, Query.Mode.BULK, true)
                    .<ExportStream>thenApply(answer -> new Export(
                            context,
                            new PinnedAudience(expression, answer.read(), context, isRoaring || needsLength),
                            isRoaring ? new RoaringEncoder() : new TextEncoder(needsLength),
                            answer.unverifiedTags(),
                            () -> exports.addAmount(clientId, -Export.MEMORY_BYTES)))
                    .whenComplete(
                            (_, failure) -> exports.addAmount(clientId, failure == null ? 0 : -Export.MEMORY_BYTES));
        });
    }

    public CompletableFuture<ExportPlan> planExport(String expression, ReadOptions options) {
        // The ranges learn of a drop's completion up to a minute late.
        // A version below the drop would expire with its record.
        boolean reportsResolvedPrefix = options.interval().equals(IdInterval.ALL);
        CheckedJob job = CheckedJob.parse(new Computation.Count(List.of(expression), reportsResolvedPrefix));
        return submitRequest(options, false, context -> job.runPlan(context).thenApply(ExportPlan::of));
    }

    /**
     * Evaluates the expression of a save as a trial, and returns its unknown tags and missing days.
     * It fails as a count would, and past the limits of {@link SaveCost}.
     */
    public CompletableFuture<CheckedJob.Answer> checkSave(String expression, ReadOptions options) {
        CheckedJob job = CheckedJob.parse(new Computation.MeasureSave(expression));
        ReadOptions limited = options.withTimeoutMillis(Math.min(options.timeoutMillis(), SaveCost.MAX_TRIAL_MILLIS));
        return submitRequest(
                limited,
                false,
                context -> job.runPlan(context).thenApply(answer -> {
                    SaveCost.checkHeapLimit(
                            answer.result().tiles(), services.environment().heapBytes());
                    return answer;
                }));
    }

    /**
     * Pins fresh versions that tile the interval and agree on all tags, on the nodes that hold them, for {@link
     * PinTable#EXPIRY_NANOS}.
     */
    public CompletableFuture<List<PinnedRange>> pinRanges(ReadOptions options) {
        CheckedJob job = CheckedJob.parse(new Computation.CheckTags(List.of(), ""));
        return submitRequest(
                options,
                false,
                context -> job.run(context, Query.Mode.BULK, true)
                        .thenApply(answer -> answer.result().tiles().stream()
                                .map(tile -> new PinnedRange(
                                        tile.getInterval(),
                                        tile.nodeId(),
                                        answer.read().pinId(),
                                        tile.evaluation().appliedIndex(),
                                        answer.read().version()))
                                .toList()));
    }

    /** Any thread may call it. */
    public int getFeatureVersion() {
        return services.view().getFeatureVersion();
    }

    /** Checks the tags of {@code expressions} as a count does, and evaluates nothing. */
    public CompletableFuture<CheckedJob.Answer> checkTags(List<String> expressions, ReadOptions options) {
        CheckedJob job = CheckedJob.parse(new Computation.CheckTags(expressions, null));
        return submitJob(job, options, answer -> answer);
    }

    /** Runs a computation that reads no tag, on a fresh version of each range of the interval. */
    public CompletableFuture<JobResult> readRangeState(Computation computation, Query.Mode mode, ReadOptions options) {
        return submitRequest(
                options,
                mode == Query.Mode.SHARED,
                context -> context.runJob(new Job(computation), options.interval(), mode));
    }

    /** Runs {@code reader}, whose jobs read no tag, on the event loop once there is memory for a large result. */
    public <T> CompletableFuture<T> readLargeResult(
            ReadOptions options, Function<ReadContext, CompletableFuture<T>> reader) {
        return submitResult(true, List.of(), options, reader);
    }

    /** Returns the fence of every range, each from a fresh version. */
    public CompletableFuture<List<RestoreFence>> readRestoreFences(long timeoutMillis) {
        Job job = new Job(new Computation.ReadFence());
        return submitRequest(
                new ReadOptions(IdInterval.ALL, true, timeoutMillis, true),
                false,
                context ->
                        context.runJob(job, IdInterval.ALL, Query.Mode.ITEMIZED).thenApply(RestoreCheck::listFences));
    }

    /** Returns one page of the tags of {@code prefix}, from {@code fromTag} on. It reads no members. */
    public CompletableFuture<IdleTimes> readIdleTimes(String prefix, String fromTag, long timeoutMillis) {
        Job job = new Job(new Computation.ReadIdleTimes(prefix, fromTag));
        return submitRequest(
                new ReadOptions(IdInterval.ALL, true, timeoutMillis),
                false,
                admitted -> jobAdmission.runIdleTimeQuery(
                        admitted,
                        context -> context.runJob(job, IdInterval.ALL, Query.Mode.BULK)
                                .thenApplyAsync(IdleTimes::of, context.getBulkExecutor())));
    }

    /** Unpins a version on this node for the caller to release; null if it is gone. Only the event loop may call it. */
    public @Nullable RangeVersion takePinnedVersion(PinnedRange range) {
        return pins.takeVersion(range.pinId(), new PinnedVersion(range.interval(), range.appliedIndex()));
    }

    /** Like {@link #takePinnedVersion}, for all but the tags of a version of {@link #pinRanges}. */
    public @Nullable ReadView takePinnedView(PinnedRange range) {
        return pins.takeView(range.pinId(), new PinnedVersion(range.interval(), range.appliedIndex()));
    }

    /** Runs {@code job} once there is memory for its values, and converts its answer. */
    public <T> CompletableFuture<T> submitJob(
            CheckedJob job, ReadOptions options, Function<CheckedJob.Answer, T> converter) {
        return submitRequest(
                options,
                job.isCheap(),
                context -> jobAdmission.runJob(job, context).thenApply(converter));
    }

    /** Like {@link #submitJob}, for a job whose ranges return many names. {@code converter} runs on a worker. */
    public <T> CompletableFuture<T> submitLargeJob(
            CheckedJob job, ReadOptions options, Function<CheckedJob.Answer, T> converter) {
        return submitResult(
                true,
                job.operands(),
                options,
                context -> job.run(context).thenApplyAsync(converter, context.getBulkExecutor()));
    }

    private <T> CompletableFuture<T> submitResult(
            boolean isLarge,
            List<Operand> operands,
            ReadOptions options,
            Function<ReadContext, CompletableFuture<T>> reader) {
        return submitRequest(
                options, false, isLarge ? context -> jobAdmission.runLargeQuery(operands, context, reader) : reader);
    }

    private <T> CompletableFuture<T> submitRequest(
            ReadOptions options, boolean isCheap, Function<ReadContext, CompletableFuture<T>> reader) {
        CompletableFuture<T> result = new CompletableFuture<>();
        QueryTicket ticket = new QueryTicket(clientQueues, services, options, isCheap, result::isDone);
        if (isCheap) {
            services.environment().workers().getScheduler().recordCount();
        }
        loop.execute(() ->
                ticket.awaitTurn(() -> runRequest(ticket.getContext(), reader, result, ticket::release), () -> {
                    if (!result.isDone()) {
                        result.completeExceptionally(services.createOverloadRefusal());
                    }
                }));
        return result;
    }

    /** An export waits for its turn before its timeout starts. A refusal would shed next to nothing, and fail a whole stream. */
    private CompletableFuture<ExportStream> submitExport(
            ReadOptions options, Function<ReadContext, CompletableFuture<ExportStream>> reader) {
        CompletableFuture<ExportStream> result = new CompletableFuture<>();
        loop.execute(() -> {
            int nodeCount = Math.min(
                    services.view().getNodes().size(),
                    services.view().getRoutes(options.interval()).size());
            services.getExportAccount(options.clientId()).execute(() -> {
                if (!result.isDone()) {
                    SlicedThread.chargeTime(EXPORT_START_NANOS + (nodeCount - 1) * REMOTE_COST_NANOS);
                    loop.execute(() -> runRequest(createContext(options, result), reader, result, () -> {}));
                }
            });
        });
        return result;
    }

    private ReadContext createContext(ReadOptions options, CompletableFuture<?> result) {
        return new ReadContext(services, options, loop.getNanoTime() + options.getTimeoutNanos(), result::isDone);
    }

    private <T> void runRequest(
            ReadContext context,
            Function<ReadContext, CompletableFuture<T>> reader,
            CompletableFuture<T> result,
            Runnable endListener) {
        if (!services.view().isReady()) {
            result.completeExceptionally(new OrthantException(
                    ErrorCode.RANGE_UNAVAILABLE,
                    "this node is not ready: it has not joined a cluster or is still starting",
                    ReadContext.toFailedRanges(List.of(context.options().interval()))));
            loop.execute(endListener);
            return;
        }

        long startNanos = loop.getNanoTime();
        context.options().trace().endStage(Stage.ADMISSION, startNanos);
        EventLoop.Timer timer = loop.schedule(
                Math.max(0, context.deadlineNanos() - startNanos),
                () -> result.completeExceptionally(context.createTimeout()));
        CompletableFuture<?> _ = reader.apply(context).whenComplete((value, failure) -> {
            OrthantException error = failure == null ? null : OrthantException.from(failure);
            if (error != null) {
                result.completeExceptionally(context.options().scope().redactError(error));
            } else if (!result.complete(value) && value instanceof ExportStream unclaimed) {
                unclaimed.close();
            }
            loop.execute(() -> {
                timer.cancel();
                endListener.run();
            });
        });
    }
}
