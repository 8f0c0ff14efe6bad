package io.orthant.server.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.server.backup.BackupCoordinator;
import io.orthant.server.http.HttpOptions;
import io.orthant.server.http.HttpServer;
import io.orthant.server.http.NodeServices;
import io.orthant.server.ingest.Importer;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.placement.membership.DuplicateMarker;
import io.orthant.server.recovery.SupersededException;
import io.orthant.server.runtime.AnchorFiles;
import io.orthant.server.runtime.DirectoryDisk;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.runtime.NettyEventLoop;
import io.orthant.server.runtime.ResidentBudget;
import io.orthant.server.runtime.ThreadPriority;
import io.orthant.server.runtime.WorkerPools;
import io.orthant.server.security.NodeSecurity;
import io.orthant.server.storage.Storage;
import io.orthant.server.transport.NettyTransport;
import io.orthant.server.transport.TransportOptions;
import io.orthant.server.wal.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: the core on real threads, sockets and files, and the HTTP server. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    /** Node IDs appear in logs, metrics and file names. */
    private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    /** {@code EX_SOFTWARE} of sysexits.h. */
    private static final int FATAL_EXIT_CODE = 70;

    /** Direct memory is limited to the size of the heap, and received frames and HTTP need some too. */
    private static final int HEAP_BYTES_PER_QUEUED_BYTE = 4;

    /** A range without a majority must not keep the node from serving the others. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

    /** A transfer takes one or two ticks. It never ends if the other voters are down or stop too. */
    private static final long TRANSFER_TIMEOUT_MILLIS = 500;

    /** Covers 3 s of a voter's silence and a demotion or a handover on a busy disk. The whole stop must fit in 10 s. */
    private static final long DEMOTION_TIMEOUT_MILLIS = 7_000;

    /** For one small file in the backup location, and only if erasures are pending. */
    private static final long FLUSH_TIMEOUT_MILLIS = 2_000;

    /** Enough for counts and updates. Exports and imports can take minutes, and the clients repeat them elsewhere. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

    /** Closed in reverse order of opening. */
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    private final CountDownLatch closed = new CountDownLatch(1);
    private final IntConsumer processHalter;

    /** Set once the core runs no more tasks. Until then a stopping node still serves, so an error must halt it. */
    private volatile boolean isClosing;

    private boolean isReopening;

    /** The time that an orderly stop has left for the demotion and the handover. */
    private long remainingVoterNanos = TimeUnit.MILLISECONDS.toNanos(DEMOTION_TIMEOUT_MILLIS);

    /** Whether the node belongs to the cluster of a {@link WarmUp}, and so must leave the process as it found it. */
    private final boolean isTemporary;

    private final boolean usesRelays;

    private Node(boolean isTemporary, boolean usesRelays, IntConsumer processHalter) {
        this.processHalter = processHalter;
        this.usesRelays = usesRelays;
        this.isTemporary = isTemporary;
    }

    /**
     * Starts a node and returns once it listens. From then on, an uncaught error on any thread halts the process.
     *
     * @param warmUpTimeout the longest time for which the process runs its code on temporary data before it serves
     * @throws IllegalArgumentException if {@code options} are invalid or unsafe
     * @throws IOException if the data directory is in use or an address cannot be resolved or bound
     */
    public static Node start(NodeOptions options, Duration warmUpTimeout) throws IOException {
        Node node = start(options, warmUpTimeout, Runtime.getRuntime()::halt);
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> node.haltProcess(error));
        return node;
    }

    /** @param processHalter receives the exit status after a fatal error */
    static Node start(NodeOptions options, Duration warmUpTimeout, IntConsumer processHalter) throws IOException {
        return openNode(new Node(false, false, processHalter), options, warmUpTimeout);
    }

    /** @param usesRelays as in {@link NodeCore.Options} */
    static Node startTemporary(NodeOptions options, boolean usesRelays) throws IOException {
        return openNode(new Node(true, usesRelays, _ -> {}), options, Duration.ZERO);
    }

    private static Node openNode(Node node, NodeOptions options, Duration warmUpTimeout) throws IOException {
        if (!NODE_ID.matcher(options.nodeId()).matches()) {
            throw new IllegalArgumentException("node ID '" + options.nodeId() + "' must match " + NODE_ID);
        }
        try {
            node.open(options, warmUpTimeout);
        } catch (IOException | RuntimeException e) {
            node.isClosing = true;
            node.close();
            throw e;
        }
        return node;
    }

    /** Blocks until {@link #close} has finished. */
    public void awaitClose() throws InterruptedException {
        closed.await();
    }

    /** Stops the node. Whatever it has acknowledged is durable. */
    @Override
    public synchronized void close() {
        closeResources();
        closed.countDown();
    }

    private void closeResources() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                LOG.warn("Cannot close the node cleanly", e);
            }
        }
    }

    /**
     * Starts all components anew after a recovery, so that no route, pin or request of the previous cluster survives. The process and its
     * compiled code stay.
     */
    private synchronized void reopen(NodeOptions options) {
        if (closed.getCount() == 0) {
            return;
        }
        isReopening = true;
        closeResources();
        isReopening = false;
        isClosing = false;
        try {
            open(options, Duration.ZERO);
        } catch (IOException | RuntimeException e) {
            haltProcess(e);
        }
    }

    private void open(NodeOptions options, Duration warmUpTimeout) throws IOException {
        ProcessorCheck.warnIfSlow();
        NodeSecurity security = NodeSecurity.load(options.security());
        NodeAddresses addresses = NodeAddresses.resolve(options, security);
        DirectoryDisk disk = addResource(DirectoryDisk.open(options.dataDirectory()));
        DuplicateMarker.requireNoMarker(disk, options.dataDirectory(), options.nodeId());
        LogReader.freeSpaceForStart(disk);
        AnchorFiles anchors = addResource(
                isTemporary
                        ? AnchorFiles.createDisabled(options.dataDirectory())
                        : AnchorFiles.open(options.anchorDirectory(), options.dataDirectory()));
        CompletableFuture<?> warmUp = addResource(
                        WarmUp.start(options.dataDirectory(), security.isEnabled(), warmUpTimeout))
                .getResult();
        PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        NativeHeap nativeHeap = new NativeHeap(0);
        // Otherwise the heap ends with the process, since a backup thread may still be reading it.
        addResource(() -> {
            if (isTemporary || isReopening) {
                nativeHeap.close();
            }
        });
        MemoryPools memory = new MemoryPools(Runtime.getRuntime().maxMemory());
        memory.registerMetrics(metrics);
        WorkerPools workers = addResource(
                new WorkerPools(Runtime.getRuntime().availableProcessors(), memory, metrics, this::haltProcess));
        NettyEventLoop loop = addResource(new NettyEventLoop(this::haltProcess));
        Environment environment = new Environment(
                options.nodeId(),
                loop,
                workers,
                disk,
                anchors,
                new SplittableRandom(new SecureRandom().nextLong()),
                metrics,
                memory,
                nativeHeap,
                this::haltProcess);
        ResidentBudget.startUpdates(environment);
        NettyTransport transport = new NettyTransport(
                loop,
                new TransportOptions(
                        options.nodeId(),
                        addresses.nodeAddress(),
                        WireFormat.CODEC,
                        WireFormat.VERSION,
                        environment.heapBytes() / HEAP_BYTES_PER_QUEUED_BYTE,
                        security.getNodeServerContext(),
                        security.getNodeClientContext()),
                metrics);
        PlacementOptions placement = new PlacementOptions(
                addresses.nodeAddress(),
                addresses.httpUrl(),
                options.zone(),
                addresses.seedAddresses(),
                options.rangeBytes(),
                options.isPlacementAutomatic());
        NodeCore core = new NodeCore(
                environment, transport, new NodeCore.Options(placement, usesRelays, security.getAdminTokenHash()));
        BackupCoordinator backups = new BackupCoordinator(
                environment,
                transport,
                core.getView(),
                core.getAdmin(),
                core.getQueries(),
                core.getWrites(),
                core.getDefinitions(),
                core.getReplicas(),
                options.backupLocation() == null ? null : addResource(Storage.open(options.backupLocation())));
        addResource(() -> {
            if (isReopening) {
                backups.stopThreads();
            }
        });
        var _ = core.getRecovery()
                .getRestartRequest()
                .thenRun(() -> ThreadPriority.startBlockingTask(() -> reopen(options)));
        Importer importer = new Importer(
                environment,
                core.getWrites(),
                core.getTagOperations(),
                core.getAdmin(),
                core.getView()::getFeatureVersion);
        transport.listen(addresses.nodeBind());
        Executor afterWarmUp = task -> {
            var _ = warmUp.thenRun(() -> loop.execute(task));
        };
        loop.execute(() -> {
            core.start(afterWarmUp, warmUpTimeout.isPositive() ? CATCH_UP_TIMEOUT : Duration.ZERO);
            backups.start();
        });
        HttpServer httpServer = addResource(HttpServer.start(
                new HttpOptions(
                        addresses.httpBind(),
                        options.dataDirectory().resolve("audit.log"),
                        options.slowQueryThreshold()),
                environment,
                metrics,
                security,
                new NodeServices(
                        core.getView(),
                        core.getAdmin(),
                        core.getTokens(),
                        core.getQueries(),
                        core.getWrites(),
                        core.getTagOperations(),
                        core.getDefinitions(),
                        importer,
                        backups,
                        core.getRecovery(),
                        core.getVoterReporter())));
        registerProcessMetrics(metrics, options.dataDirectory());
        if (!isTemporary) {
            addResource(() -> {
                loop.discardTasks();
                isClosing = true;
            });
            addResource(() -> {
                if (!isReopening) {
                    awaitVoterStep(loop, core::handOverAnchor, "the handover of an anchor");
                    flushErasures(loop, backups);
                }
            });
            addResource(() -> drainRequests(httpServer));
            addResource(() -> {
                // A node that a recovery has frozen leads nothing, and hears no reply.
                if (!isReopening) {
                    awaitVoterStep(loop, core::demoteAbsentVoters, "the demotion of absent voters");
                    transferLeaderships(loop, core);
                }
            });
        }
        LOG.info(
                "Node {} listens for clients at {} and for nodes at {}",
                options.nodeId(),
                addresses.httpUrl(),
                addresses.nodeAddress());
    }

    /** Otherwise a range with a voter that is down would wait for that one after a reboot of this node. */
    private void awaitVoterStep(NettyEventLoop loop, Consumer<Runnable> step, String description)
            throws InterruptedException {
        if (remainingVoterNanos <= 0) {
            return;
        }
        long startNanos = System.nanoTime();
        CountDownLatch ended = new CountDownLatch(1);
        loop.execute(() -> step.accept(ended::countDown));
        if (!ended.await(remainingVoterNanos, TimeUnit.NANOSECONDS)) {
            LOG.warn("Stopping after {} ms without {}", DEMOTION_TIMEOUT_MILLIS, description);
        }
        remainingVoterNanos -= System.nanoTime() - startNanos;
    }

    /** Otherwise the writes to this node's ranges would wait for an election. */
    private static void transferLeaderships(NettyEventLoop loop, NodeCore core) throws InterruptedException {
        CountDownLatch transferred = new CountDownLatch(1);
        loop.execute(() -> core.transferLeaderships(transferred::countDown));
        if (transferred.await(TRANSFER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
            LOG.info("Stopping after the transfer of all leaderships");
        } else {
            LOG.info("Stopping with leaderships that no voter took within {} ms", TRANSFER_TIMEOUT_MILLIS);
        }
    }

    /** The same task ends the loop, so that the node acknowledges no later erasure. */
    private static void flushErasures(NettyEventLoop loop, BackupCoordinator backups) throws InterruptedException {
        try {
            CompletableFuture.supplyAsync(
                            () -> {
                                loop.discardTasks();
                                return backups.flushErasures();
                            },
                            loop)
                    .thenCompose(write -> write)
                    .get(FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn(
                    "Stopping with erasures that the backup location may lack; the ranges keep them: {}", e.toString());
        }
    }

    private static void drainRequests(HttpServer httpServer) throws InterruptedException {
        if (!httpServer.drainRequests(DRAIN_TIMEOUT)) {
            LOG.info("Stopping with requests that did not end within {} ms", DRAIN_TIMEOUT.toMillis());
        }
    }

    private void registerProcessMetrics(MeterRegistry metrics, Path dataDirectory) {
        Stream.of(
                        addResource(new JvmGcMetrics()),
                        new JvmMemoryMetrics(),
                        new ProcessMemoryMetrics(),
                        new ThreadCpuMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new UptimeMetrics(),
                        new FileDescriptorMetrics(),
                        new DiskSpaceMetrics(dataDirectory.toFile()))
                .forEach(binder -> binder.bindTo(metrics));
    }

    <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    /** State is unknown after an unexpected error, and a crash is a fault that the cluster is built to tolerate. */
    void haltProcess(Throwable error) {
        if (isClosing || isTemporary) {
            return;
        }
        try {
            if (error instanceof SupersededException) {
                LOG.error("The node stops: {}", error.getMessage());
            } else {
                LOG.error("The node stops: {}", error.toString(), error);
            }
        } finally {
            processHalter.accept(FATAL_EXIT_CODE);
        }
    }
}
