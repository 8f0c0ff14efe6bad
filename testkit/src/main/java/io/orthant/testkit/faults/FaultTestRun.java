package io.orthant.testkit.faults;

import io.orthant.client.OrthantClient;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import io.orthant.testkit.history.HistoryChecker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of the black-box test: workloads, faults, and then the check of the history. */
public final class FaultTestRun {
    /**
     * @param duration the minimum; every fault is injected at least once
     * @param faults injected in random order, again and again
     * @param minAdminOperations the run lasts until this many splits and moves have succeeded
     * @param expectsFailures whether faults are injected, here or from outside; otherwise every request must succeed
     * @param constantData the zip file of {@code dimension_033}, or null for synthetic data
     */
    public record Options(
            long seed,
            Duration duration,
            List<Fault> faults,
            int minAdminOperations,
            boolean expectsFailures,
            int tokenChunkCount,
            @Nullable Path constantData) {}

    public record Result(History history, int splitCount, int moveCount, List<String> violations) {}

    /** Short under faults, so that clients leave a paused node and many outcomes are unknown. */
    private static final Duration FAULT_TIMEOUT = Duration.ofMillis(1_500);

    private static final Duration NORMAL_TIMEOUT = Duration.ofSeconds(10);
    /** The time by which the last fault or the admin operations may prolong a run. */
    private static final Duration MAX_EXTENSION = Duration.ofMinutes(15);

    private static final int ADMIN_THREAD_COUNT = 3;

    private FaultTestRun() {}

    /** Tests an empty cluster. {@code cluster} is null if it runs elsewhere, and then no fault is injected here. */
    public static Result runTest(Options options, List<String> urls, @Nullable TestCluster cluster)
            throws IOException, InterruptedException {
        History history = new History();
        IdLayout layout = new IdLayout(options.tokenChunkCount);
        try (OrthantClient client = OrthantClient.builder().urls(urls).build();
                Caller caller = new Caller(
                        history,
                        OrthantClient.builder(),
                        urls,
                        options.expectsFailures ? FAULT_TIMEOUT : NORMAL_TIMEOUT);
                ClientThreads threads = new ClientThreads(history)) {
            Workloads workloads = new Workloads(caller, history, layout, threads);
            if (!client.listTags("token:", null, 1).tags().isEmpty()) {
                throw new IllegalArgumentException(
                        "expected a cluster on which no fault test has run, but it has token tags");
            }
            ConstantWorkload.loadData(client, options.constantData);
            AdminWorkload admin = new AdminWorkload(client, history, layout, options.seed);
            FaultInjector injector =
                    cluster == null ? null : new FaultInjector(cluster, history, admin, caller, options.seed);
            try {
                workloads.startThreads(options.duration.plus(MAX_EXTENSION));
                threads.startThreads(ADMIN_THREAD_COUNT, Duration.ofMillis(100), admin::runOperation);
                runFaults(options, admin, injector);
                workloads.finishAndReadAll();
            } catch (RuntimeException exception) {
                history.addViolation("the test could not finish: " + exception + ", caused by " + exception.getCause());
            }
            List<String> violations = HistoryChecker.findViolations(history);
            if (!options.expectsFailures) {
                history.listEvents(Event.Failure.class)
                        .forEach(failure -> violations.add("failure without a fault: " + failure));
            }
            return new Result(history, admin.getSplitCount(), admin.getMoveCount(), violations);
        }
    }

    private static void runFaults(Options options, AdminWorkload admin, @Nullable FaultInjector injector)
            throws IOException {
        long endNanos = System.nanoTime() + options.duration.toNanos();
        RandomGenerator random = new SplittableRandom(options.seed);
        List<Fault> faults = new ArrayList<>(options.faults);
        for (int index = 0;
                index < faults.size()
                        || System.nanoTime() < endNanos
                        || admin.getSplitCount() + admin.getMoveCount() < options.minAdminOperations;
                index++) {
            if (System.nanoTime() > endNanos + MAX_EXTENSION.toNanos()) {
                throw new IllegalStateException(
                        "only " + admin.getSplitCount() + " splits and " + admin.getMoveCount() + " moves succeeded");
            }
            if (injector == null || faults.isEmpty()) {
                Waits.sleep(Duration.ofMillis(100));
            } else {
                if (index % faults.size() == 0) {
                    Collections.shuffle(faults, random);
                }
                injector.injectFault(faults.get(index % faults.size()));
            }
        }
    }
}
