package io.orthant.benchmarks.load;

import io.orthant.benchmarks.check.Answer;
import io.orthant.benchmarks.check.CheckResult;
import io.orthant.benchmarks.check.Observations;
import io.orthant.benchmarks.check.RequestTimes;
import io.orthant.benchmarks.result.BenchmarkResult;
import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.result.Measurement;
import io.orthant.benchmarks.result.NodeUsage;
import io.orthant.benchmarks.result.RequestKind;
import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Query;
import io.orthant.benchmarks.workload.QueryGenerator;
import io.orthant.benchmarks.workload.UpdateGenerator;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One or more measurements on a loaded cluster, and then the check of all their answers. */
public final class BenchmarkRun {
    /** Time for all clients to receive the start time and compute their schedules. */
    private static final double START_DELAY_SECONDS = 0.5;

    /** Preparing and encoding one update request takes about 2 ms, so a thread is then busy a tenth of the time. */
    private static final double UPDATE_REQUESTS_PER_THREAD = 50;

    private static final int COUNT_THREADS = 2;
    private static final int BURST_THREADS = 4;

    private record Ledger(Dataset dataset, long appliedCount, long reservedCount) {}

    private final OrthantClient client;
    private final OrthantClient listingClient;
    private final ClientGroup group;
    private final RunLedger ledger;
    private final DataGenerator data;
    private final UpdateStream updates;
    private final long earlierRequestCount;
    private final SplittableRandom seeds;
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final List<Measurement> measurements = new ArrayList<>();
    private long requestCount;

    /** {@code seed} selects the queries and the arrival times; client 0's is used. */
    public BenchmarkRun(OrthantClient client, ClientGroup group, long seed) throws IOException {
        this(client, client, group, seed);
    }

    /**
     * {@code listingClient} lists tags. A node connects to all others for that, so in a large cluster it should have one
     * URL.
     */
    public BenchmarkRun(OrthantClient client, OrthantClient listingClient, ClientGroup group, long seed)
            throws IOException {
        this.client = client;
        this.listingClient = listingClient;
        this.group = group;
        ledger = new RunLedger(listingClient);
        Dataset dataset = ledger.findDataset();
        if (dataset == null) {
            throw new IllegalArgumentException("the cluster holds no benchmark data; run 'orthant bench load' first");
        }
        Ledger state = group.gatherValues(
                        new Ledger(dataset, ledger.getAppliedCount(), ledger.getReservedCount()), Ledger.class)
                .getFirst();
        data = new DataGenerator(state.dataset());
        updates = new UpdateStream(client, group, data);
        seeds = new SplittableRandom(group.gatherValues(seed, Long.class).getFirst());
        earlierRequestCount = state.appliedCount();
        requestCount = state.reservedCount();
        LongStream.range(earlierRequestCount, requestCount)
                .filter(group::ownsItem)
                .forEach(updates::addUnfinishedRequest);
        updates.resendFailedRequests();
    }

    /** Applies the load, and returns what all clients recorded. */
    public Measurement measureLoad(LoadSettings settings) throws IOException {
        return measureLoad(settings, client);
    }

    /** Like {@link #measureLoad(LoadSettings)}, but sends the counts through {@code countClient}. */
    public Measurement measureLoad(LoadSettings settings, OrthantClient countClient) throws IOException {
        long[] countSchedule = Schedule.createPoissonArrivals(seeds.nextLong(), settings.countsPerSecond(), settings);
        double requestsPerSecond = settings.updatesPerSecond() / UpdateGenerator.PAIRS_PER_REQUEST;
        long[] updateSchedule = Schedule.createPoissonArrivals(seeds.nextLong(), requestsPerSecond, settings);
        QueryGenerator queries =
                new QueryGenerator(seeds.nextLong(), data.getDataset().tagCount());
        long firstRequest = requestCount;
        requestCount += updateSchedule.length;
        if (group.isFirst()) {
            ledger.recordReservedCount(requestCount);
        }
        NodeMonitor monitor = new NodeMonitor(client, group, group.isFirst() ? client.getNodes() : List.of());
        long startNanos = Collections.max(group.gatherValues(group.getNanos(), Long.class))
                + Schedule.toNanos(START_DELAY_SECONDS + settings.warmUpSeconds());
        double startEpochSeconds = System.currentTimeMillis() / 1e3 + (startNanos - group.getNanos()) / 1e9;

        SampleRecorder recorder = new SampleRecorder(startNanos);
        OpenLoopSender sender = new OpenLoopSender(group, recorder, startNanos, settings.connectionCount());
        CompletableFuture<Void> load = CompletableFuture.allOf(
                sender.startSending(
                        RequestKind.COUNT,
                        countSchedule,
                        COUNT_THREADS,
                        index -> prepareCount(countClient, queries.generateQuery(index))),
                sender.startSending(
                        RequestKind.BURST_COUNT,
                        Schedule.createBursts(settings),
                        BURST_THREADS,
                        index -> prepareCount(countClient, queries.generateQuery(~index))),
                sender.startSending(
                        RequestKind.UPDATE,
                        updateSchedule,
                        2 + (int) (requestsPerSecond / group.getClientCount() / UPDATE_REQUESTS_PER_THREAD),
                        index -> updates.prepareRequest(firstRequest + index)),
                new ExportLoad(client, group, recorder, answers::add).startExports(settings, startNanos));

        group.sleepUntil(startNanos);
        Duration startCpuTime = getCpuTime();
        List<NodeUsage> nodes = monitor.measureUsage(startNanos, settings.durationSeconds());
        group.sleepUntil(startNanos + Schedule.toNanos(settings.durationSeconds()));
        double cpuCores = getCpuTime().minus(startCpuTime).toMillis() / 1e3 / settings.durationSeconds();
        ParallelTasks.awaitCompletion(load);
        updates.resendFailedRequests();

        int rangeCount = Retries.callWithRetries(client::getRanges).size();
        Measurement own = recorder.createMeasurement(settings, startEpochSeconds, cpuCores, rangeCount, nodes);
        Measurement merged = group.gatherValues(own, Measurement.class).stream()
                .reduce(Measurement::merge)
                .orElseThrow();
        measurements.add(merged);
        return merged;
    }

    /** Runs {@code request}, which evaluates {@code query} or returns null, and adds its count to the checked answers. */
    public @Nullable Long recordAnswer(Query query, Supplier<@Nullable Long> request) {
        long sentNanos = group.getNanos();
        Long count = request.get();
        if (count != null) {
            answers.add(new Answer(query, sentNanos, group.getNanos(), count));
        }
        return count;
    }

    /** Returns the measurements so far, without observations. */
    public BenchmarkResult getUncheckedResult() {
        return createResult(null);
    }

    /** Ends the run, and checks the answers of all clients on this one. */
    public BenchmarkResult checkAnswers() throws IOException {
        return finishRun().checkAnswers();
    }

    /** Reads the final size of every tag, and returns an unchecked result with the observations of all clients. */
    public BenchmarkResult finishRun() throws IOException {
        Map<Integer, Long> tagSizes = new HashMap<>();
        if (group.isFirst()) {
            ledger.recordAppliedCount(requestCount);
            Map<String, Long> sizes = TagSizes.listSizes(listingClient, Dataset.TAG_PREFIX);
            for (int rank = 1; rank <= data.getDataset().tagCount(); rank++) {
                tagSizes.put(rank, sizes.getOrDefault(Dataset.getTagName(rank), -1L));
            }
        }
        // Each client widens its intervals by the error of its clock.
        long errorNanos = group.measureClockError();
        List<RequestTimes> ownRequests = updates.getRequestTimes().stream()
                .map(times -> new RequestTimes(
                        times.requestIndex(), times.sentNanos() - errorNanos, times.acknowledgedNanos() + errorNanos))
                .toList();
        List<Answer> ownAnswers = answers.stream()
                .map(answer -> new Answer(
                        answer.query(),
                        answer.sentNanos() - errorNanos,
                        answer.repliedNanos() + errorNanos,
                        answer.count()))
                .toList();
        Observations own = new Observations(earlierRequestCount, ownRequests, ownAnswers, tagSizes);
        return createResult(group.gatherValues(own, Observations.class).stream()
                .reduce(Observations::merge)
                .orElseThrow());
    }

    private BenchmarkResult createResult(@Nullable Observations observations) {
        return new BenchmarkResult(
                BenchmarkResult.FORMAT_VERSION,
                data.getDataset(),
                measurements,
                List.of(),
                CheckResult.EMPTY,
                observations);
    }

    private OpenLoopSender.Request prepareCount(OrthantClient countClient, Query query) {
        String expression = query.toExpression();
        return () -> {
            long sentNanos = group.getNanos();
            return countClient
                    .countAsync(expression)
                    .thenAccept(
                            response -> answers.add(new Answer(query, sentNanos, group.getNanos(), response.count())));
        };
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
