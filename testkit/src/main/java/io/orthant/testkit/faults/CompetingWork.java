package io.orthant.testkit.faults;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.orthant.benchmarks.load.BenchmarkRun;
import io.orthant.benchmarks.workload.Query;
import io.orthant.benchmarks.workload.QueryGenerator;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.Update;
import io.orthant.server.security.SecurityDirectory;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/** What a second client, with its own token if the cluster has tokens, does beside the reference workload. */
final class CompetingWork implements AutoCloseable {
    private static final int DURATION_SECONDS = 10;
    private static final int MAX_IN_FLIGHT = 3_000;
    private static final int DELETIONS_PER_SECOND = 100;
    private static final int MASS_DELETION_SIZE = 100_000;
    private static final int DROP_COUNT = 30;
    private static final int EXPENSIVE_QUERY_COUNT = 3;
    private static final int STALLED_UPLOADS_PER_NODE = 4;

    /** Beyond the reference data, whose answer check does not model deletions. */
    private static final long FIRST_OWN_ID = 1L << 32;

    /** Two ticks of the kernel's CPU accounting. */
    private static final Duration CPU_SAMPLE_PERIOD = Duration.ofMillis(20);

    private static final List<String> EXPENSIVE_EXPRESSIONS = IntStream.rangeClosed(1, 100)
            .mapToObj(threshold -> "AT_LEAST(" + threshold + ", t*)")
            .toList();

    private final TestCluster cluster;
    private final BenchmarkRun run;
    private final @Nullable String token;
    private final OrthantClient client;
    private final List<String> failures = new CopyOnWriteArrayList<>();
    private volatile double overloadGoodput;

    CompetingWork(TestCluster cluster, BenchmarkRun run) throws IOException {
        this.cluster = cluster;
        this.run = run;
        token = cluster.getLauncher().getSecurityDirectory() == null
                ? null
                : cluster.getClient().getAdmin().createToken("competitor-" + System.currentTimeMillis(), "admin");
        client = cluster.getLauncher().createClientBuilder().token(token).build();
    }

    /** Returns and forgets the errors of requests that should have succeeded. */
    List<String> drainFailures() {
        List<String> drained = List.copyOf(failures);
        failures.clear();
        return drained;
    }

    void writeBackup() {
        expectSuccess(() -> client.postAsync(
                        "/v1/admin/backup", Map.of("name", "b" + System.nanoTime()), Map.class, Duration.ofMinutes(10))
                .join());
    }

    void deleteUsersSingly() {
        int userCount = DELETIONS_PER_SECOND * DURATION_SECONDS;
        client.update(List.of(Update.add("own:single", listOwnIds(2 * userCount))));
        sendAtRate(DELETIONS_PER_SECOND, index -> expectSuccess(() -> client.deleteUsers(FIRST_OWN_ID + index)));
        checkCount("own:single", userCount);
    }

    void deleteInBulk() {
        client.update(List.of(Update.add("own:bulk", listOwnIds(2 * MASS_DELETION_SIZE))));
        expectSuccess(() -> client.deleteUsers(listOwnIds(MASS_DELETION_SIZE)));
        checkCount("own:bulk", MASS_DELETION_SIZE);
        expectSuccess(
                () -> client.getBreakdown("t1", TagSelection.ofPrefix("t12").withTop(20), QueryOptions.DEFAULT));
        for (int index = 0; index < DROP_COUNT; index++) {
            String tag = "own:dropped" + index;
            client.update(List.of(Update.add(tag, index, FIRST_OWN_ID)));
            expectSuccess(() -> client.dropTag(tag));
        }
    }

    void sendExpensiveQueries() {
        for (int index = 0; index < EXPENSIVE_QUERY_COUNT; index++) {
            CompletableFuture<?> query = startExpensiveQuery();
            Waits.sleep(Duration.ofSeconds(1));
            sendProbes();
            query.join();
        }
    }

    /** Returns for how many milliseconds after its timeout a query keeps a quarter of the cores that it used. */
    long measureAbandonedWork() {
        Collection<ProcessHandle> nodes = cluster.getLauncher().findProcesses().values();
        double idleCores = measureCores(nodes, Duration.ofSeconds(1));
        CompletableFuture<?> query = startExpensiveQuery();
        double busyCores = measureCores(nodes, Duration.ofSeconds(4));
        query.join();
        long timeoutNanos = System.nanoTime();
        long busyMillis = 0;
        while (measureCores(nodes, CPU_SAMPLE_PERIOD) > idleCores + Math.abs(busyCores - idleCores) / 4
                && busyMillis < DURATION_SECONDS * 1_000) {
            busyMillis = (System.nanoTime() - timeoutNanos) / 1_000_000;
        }
        return busyMillis;
    }

    /** The cluster may refuse these counts, but those that it answers are checked. */
    void sendOverload(QueryGenerator queries, double countsPerSecond) throws IOException {
        long endNanos = System.nanoTime() + Duration.ofSeconds(DURATION_SECONDS).toNanos();
        LongAdder answerCount = new LongAdder();
        SslContext tls = token == null ? null : createSslContextBuilder().build();
        try (OverloadClient overloader = new OverloadClient(cluster.getUrls(), tls, token)) {
            sendAtRate(countsPerSecond, index -> {
                Query query = queries.generateQuery(index);
                Long count = run.recordAnswer(query, () -> overloader.tryCount(index, query.toExpression()));
                if (count != null && System.nanoTime() < endNanos) {
                    answerCount.increment();
                }
            });
        }
        overloadGoodput = answerCount.doubleValue() / DURATION_SECONDS;
    }

    /** Returns the counts per second that were answered while the last {@link #sendOverload} was sending. */
    double getOverloadGoodput() {
        return overloadGoodput;
    }

    void stallUploads() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        SocketFactory factory = token == null
                ? SocketFactory.getDefault()
                : ((JdkSslContext) createSslContextBuilder()
                                .sslProvider(SslProvider.JDK)
                                .build())
                        .context()
                        .getSocketFactory();
        try {
            for (URI url : cluster.getUrls().stream().map(URI::create).toList()) {
                String request = "POST /v1/import?format=csv HTTP/1.1\r\nHost: " + url.getAuthority()
                        + (token == null ? "" : "\r\nAuthorization: Bearer " + token)
                        + "\r\nContent-Type: text/csv\r\nContent-Length: 1000000000\r\n\r\nus";
                for (int index = 0; index < STALLED_UPLOADS_PER_NODE; index++) {
                    sockets.add(factory.createSocket(url.getHost(), url.getPort()));
                    sockets.getLast().getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
                }
            }
            sendAtRate(0.5, _ -> sendProbes());
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** Sends, as the first client, the kinds of request that the reference workload lacks. */
    private void sendProbes() {
        OrthantClient first = cluster.getClient();
        Query query = Query.ofTag(99);
        expectSuccess(() -> first.listTags("t123", null, 100));
        expectSuccess(() -> first.count("ANY(t1234*)"));
        expectSuccess(() -> run.recordAnswer(
                query,
                () -> first.export(query.toExpression(), QueryOptions.DEFAULT)
                        .toBitmap()
                        .getLongCardinality()));
        expectSuccess(() -> run.recordAnswer(query, () -> first.saveTag("own:saved", query.toExpression())));
        expectSuccess(() -> first.importData(ImportFormat.IDS, "own:imported", false, new byte[] {'1', '\n'}));
    }

    private CompletableFuture<?> startExpensiveQuery() {
        return client.countAllAsync(EXPENSIVE_EXPRESSIONS, QueryOptions.DEFAULT).handle((_, _) -> true);
    }

    private void checkCount(String tag, long expected) {
        long count = client.count(tag);
        if (count != expected && failures.isEmpty()) {
            throw new IllegalStateException("tag " + tag + " has " + count + " users, expected " + expected);
        }
    }

    private void expectSuccess(Runnable request) {
        try {
            request.run();
        } catch (RuntimeException exception) {
            failures.add(exception.toString());
        }
    }

    private SslContextBuilder createSslContextBuilder() {
        Path security = cluster.getLauncher().getSecurityDirectory();
        SslContextBuilder builder = SslContextBuilder.forClient();
        if (security != null) {
            builder.trustManager(
                    security.resolve(SecurityDirectory.CA_CERTIFICATE).toFile());
        }
        return builder;
    }

    /** Skips a request while {@link #MAX_IN_FLIGHT} others are unanswered, and returns after the last reply. */
    private static void sendAtRate(double ratePerSecond, IntConsumer request) {
        Semaphore connections = new Semaphore(MAX_IN_FLIGHT);
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, (int) (ratePerSecond * DURATION_SECONDS)).forEach(index -> {
                LockSupport.parkNanos(startNanos + (long) (index * 1e9 / ratePerSecond) - System.nanoTime());
                if (connections.tryAcquire()) {
                    threads.execute(() -> {
                        request.accept(index);
                        connections.release();
                    });
                }
            });
        }
    }

    private static double measureCores(Collection<ProcessHandle> processes, Duration period) {
        long startNanos = System.nanoTime();
        long startCpuNanos = sumCpuNanos(processes);
        Waits.sleep(period);
        return (double) (sumCpuNanos(processes) - startCpuNanos) / (System.nanoTime() - startNanos);
    }

    private static long sumCpuNanos(Collection<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static long[] listOwnIds(int count) {
        return LongStream.range(FIRST_OWN_ID, FIRST_OWN_ID + count).toArray();
    }
}
