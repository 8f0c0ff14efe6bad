package io.orthant.server.replica;

import io.orthant.server.replica.group.ApplyQueue;
import io.orthant.server.replica.group.RaftChannel;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.group.TickScheduler;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.maintenance.Checkpointer;
import io.orthant.server.replica.maintenance.Defragmenter;
import io.orthant.server.replica.maintenance.Evictor;
import io.orthant.server.replica.maintenance.IntegrityChecker;
import io.orthant.server.replica.protocol.ReplicaMessages.CommittedHistory;
import io.orthant.server.replica.protocol.ReplicaMessages.ConversionReport;
import io.orthant.server.replica.protocol.ReplicaMessages.LimitReport;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaMissing;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaRemoved;
import io.orthant.server.replica.protocol.ReplicaMessages.TagClaimRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.VoterReport;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.NodeHealth;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.ReplicaTicks;
import io.orthant.server.replica.recovery.ConversionBarrier;
import io.orthant.server.replica.recovery.ReplicaRecovery;
import io.orthant.server.replica.snapshot.RemovalChecker;
import io.orthant.server.replica.snapshot.SnapshotReceiver;
import io.orthant.server.replica.snapshot.SnapshotSender;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.store.NodeStore;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.replica.store.StoreLoader;
import io.orthant.server.replica.store.StoredNode;
import io.orthant.server.replica.voters.DegradedNodeHandler;
import io.orthant.server.replica.voters.SilentVoterHandler;
import io.orthant.server.replica.voters.VoterReporter;
import io.orthant.server.replica.voters.WitnessNotifier;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assembles the services of a node's replicas, starts them, and drives their ticks and flushes. {@link ReplicaTable} creates and deletes them. */
public final class ReplicaHost implements ReplicaRegistry {
    /** Far above the fsync of a busy disk, and within the 2 s for which writes may stall. */
    private static final long DISK_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The number of replicas up to which every tick scans them all for maintenance work. */
    private static final int MIN_SCANNED_REPLICAS_PER_TICK = 32;

    private final Environment environment;
    private final TickScheduler tickScheduler = new TickScheduler(this);
    private final Transport transport;
    private final StartProgress startProgress;
    private final MemoryBudget memory;
    private final SegmentFiles segmentFiles;
    private final Checkpointer checkpointer;
    private final ApplyQueue applyQueue;
    private final SnapshotSender snapshotSender;
    private final EnvelopeRouter router;
    private final IntegrityChecker integrityChecker;
    private final RemovalChecker removalChecker;
    private final ReplicaRecovery recovery;
    private final WitnessNotifier witnessNotifier;
    private final VoterReporter voterReporter;
    private final SilentVoterHandler silentVoterHandler;
    private final DegradedNodeHandler degradedNodeHandler;
    private final ReplicaTable table = new ReplicaTable(this);
    private final Collection<Replica> replicas = table.getReplicas();
    private final List<Consumer<LocalReplica>> changeListeners = new ArrayList<>();
    private final List<Runnable> handlerRegistrations = new ArrayList<>();
    private final List<Runnable> tickTasks = new ArrayList<>();
    private final List<Runnable> startTasks = new ArrayList<>();
    private List<Replica> flushQueue = new ArrayList<>();
    private long clusterId;
    private Supplier<List<String>> clusterNodeIds = List::of;
    private Supplier<List<RangeDescriptor>> routedRanges = List::of;
    private BooleanSupplier keepsFormatOf040 = () -> false;
    private BooleanSupplier mayHandOverAnchor = () -> false;
    private @Nullable NodeStore store;
    private @Nullable RaftChannel channel;
    private @Nullable ReplicaMetrics metrics;
    private boolean isStarted;
    private long tickCount;
    private long scanCredit;
    private boolean isStopping;
    private boolean isWarmingUp;

    public ReplicaHost(Environment environment, Transport transport) {
        this.environment = environment;
        this.transport = transport;
        startProgress = new StartProgress(this);
        memory = new MemoryBudget(environment.memory(), environment.nativeHeap().getTagDictionary());
        segmentFiles = new SegmentFiles(environment, table::discardReplicasUsing);
        checkpointer = new Checkpointer(this, environment, memory);
        var _ = new Evictor(this, checkpointer::requestCheckpoint);
        var _ = new Defragmenter(this);
        applyQueue = new ApplyQueue(environment.workers(), environment.loop());
        snapshotSender = new SnapshotSender(this, segmentFiles, checkpointer);
        router = new EnvelopeRouter(this, table, snapshotSender, new SnapshotReceiver(this, environment));
        integrityChecker = new IntegrityChecker(this, environment);
        recovery = new ReplicaRecovery(this, checkpointer, segmentFiles);
        removalChecker = new RemovalChecker(this);
        witnessNotifier = new WitnessNotifier(this, replicas, () -> clusterNodeIds.get());
        voterReporter = new VoterReporter(this, () -> clusterNodeIds.get());
        degradedNodeHandler = new DegradedNodeHandler(this);
        silentVoterHandler = new SilentVoterHandler(this, replicas, () -> mayHandOverAnchor.getAsBoolean());
    }

    /** Supplies the sorted IDs from which witnesses outside the replica groups are chosen. Must precede {@link #start}. */
    public void setClusterNodeIds(Supplier<List<String>> clusterNodeIds) {
        this.clusterNodeIds = clusterNodeIds;
    }

    /** Supplies whether release 0.4.0 must be able to read what the node writes to its log. Must precede {@link #start}. */
    public void setKeepsFormatOf040(BooleanSupplier keepsFormatOf040) {
        this.keepsFormatOf040 = keepsFormatOf040;
    }

    /** Names the anchor of an earlier release. Must precede {@link #start}. */
    public void setClusterId(long clusterId) {
        this.clusterId = clusterId;
    }

    /** Supplies the descriptors of all routes, including the system range. Must precede {@link #start}. */
    public void setRoutedRanges(Supplier<List<RangeDescriptor>> routedRanges) {
        this.routedRanges = routedRanges;
    }

    /** Supplies whether the cluster's feature version has the handover of an anchor. */
    public void setMayHandOverAnchor(BooleanSupplier mayHandOverAnchor) {
        this.mayHandOverAnchor = mayHandOverAnchor;
    }

    public VoterReporter getVoterReporter() {
        return voterReporter;
    }

    public ReplicaRecovery getRecovery() {
        return recovery;
    }

    @Override
    public boolean isFrozen() {
        return recovery.isFrozen();
    }

    /** Loads the stored replicas in the background; {@link #isStarted} tells when they serve. */
    public void start() {
        start(Runnable::run, Duration.ZERO);
    }

    /**
     * @param activator the loaded replicas contact no peer until it runs its task, which it must do on the loop
     * @param catchUpTimeout limits the time from then, or from the end of their loads, until {@link #hasCaughtUp}
     */
    public void start(Executor activator, Duration catchUpTimeout) {
        startTasks.addFirst(() -> startProgress.awaitCatchUp(catchUpTimeout));
        transport.register(RaftFrame.class, (nodeId, frame) -> {
            if (channel != null) {
                channel.handleFrame(nodeId, frame);
            }
        });
        registerHandler(ReplicaMissing.class, router::handleMissingReplica);
        registerHandler(LimitReport.class, memory.getLimitExchange()::handleReport);
        registerHandler(
                TagClaimRequest.class, (nodeId, _) -> memory.getLimitExchange().handleTagClaimRequest(nodeId));
        handlerRegistrations.forEach(Runnable::run);
        transport.register(VoterReport.class, voterReporter::handleReport);
        transport.addDisconnectListener(router::handleDisconnect);
        ConversionBarrier barrier =
                new ConversionBarrier(environment, transport, routedRanges, () -> !replicas.isEmpty());
        transport.register(ConversionReport.class, barrier::handleReport);
        StoreLoader.loadStore(
                environment,
                clusterId,
                segmentFiles,
                !recovery.isInstalling(),
                stored -> recovery.openStore(stored, barrier, activator, this::openStore));
    }

    @Override
    public Collection<Replica> getReplicas() {
        return isStarted ? replicas : List.of();
    }

    @Override
    public @Nullable Replica findReplica(long rangeId) {
        return isStarted ? table.findReplica(rangeId) : null;
    }

    @Override
    public @Nullable Replica findReplicaContaining(long userId) {
        return isStarted ? table.findReplicaContaining(userId) : null;
    }

    @Override
    public boolean isStarted() {
        return isStarted;
    }

    @Override
    public void foundCluster(Runnable onDurable) {
        if (!isStarted) {
            startTasks.add(() -> foundCluster(onDurable));
            return;
        }
        table.foundCluster(onDurable);
    }

    @Override
    public void removeIfObsolete(RangeDescriptor descriptor) {
        if (!isFrozen()) {
            removalChecker.handleRoute(descriptor);
        }
    }

    @Override
    public void removeIfObsolete(RangeImage image) {
        removalChecker.handleRemoval(new ReplicaRemoved(image.descriptor(), CommittedHistory.ofImage(image)));
    }

    @Override
    public void deleteRemovedReplica(Replica replica) {
        table.deleteReplica(replica, false);
    }

    @Override
    public void addChangeListener(Consumer<LocalReplica> listener) {
        changeListeners.add(listener);
    }

    @Override
    public Environment getEnvironment() {
        return environment;
    }

    @Override
    public Transport getTransport() {
        return transport;
    }

    @Override
    public MemoryBudget getMemory() {
        return memory;
    }

    @Override
    public NodeStore getStore() {
        return Objects.requireNonNull(store);
    }

    @Override
    public ApplyQueue getApplyQueue() {
        return applyQueue;
    }

    @Override
    public TickScheduler getTickScheduler() {
        return tickScheduler;
    }

    @Override
    public boolean isWarmingUp() {
        return isWarmingUp || isLoading();
    }

    @Override
    public boolean isLoading() {
        return startProgress.isLoading();
    }

    @Override
    public NodeHealth getHealth() {
        return new NodeHealth(
                degradedNodeHandler.isDegraded(), memory.getDiskSpace().getLevel());
    }

    /** The replicas vote and replicate during the warm-up, but followers evaluate no query. */
    public void setWarmingUp(boolean isWarmingUp) {
        this.isWarmingUp = isWarmingUp;
    }

    @Override
    public RaftChannel getChannel() {
        return Objects.requireNonNull(channel);
    }

    @Override
    public void scheduleFlush(Replica replica) {
        if (flushQueue.isEmpty() && isStarted) {
            environment.loop().execute(this::flushReplicas);
        }
        flushQueue.add(replica);
    }

    @Override
    public void announceChange(Replica replica) {
        memory.getLimitExchange().invalidateMembers();
        changeListeners.forEach(listener -> listener.accept(replica));
    }

    @Override
    public void announceImage(Replica replica) {
        snapshotSender.handleNewImage(replica);
    }

    @Override
    public void compareDigests(Replica replica, long index, RangeState.Result.DigestDue digest) {
        integrityChecker.computeDigest(replica, index, digest);
    }

    @Override
    public boolean hasHostedRightHalf(RangeDescriptor descriptor) {
        return table.hasHostedRightHalf(descriptor);
    }

    @Override
    public void createRightHalf(Replica parent, RangeState state) {
        table.createRightHalf(parent, state, checkpointer::requestCheckpoint);
    }

    @Override
    public void discardReplica(Replica replica, String reason) {
        table.discardReplica(replica, reason);
    }

    @Override
    public <M extends Record> void registerHandler(Class<M> messageType, Transport.Handler<M> handler) {
        // The transport belongs to the event loop, and the constructors run on another thread.
        handlerRegistrations.add(() -> transport.register(messageType, (nodeId, message) -> {
            if (isStarted) {
                handler.handleMessage(nodeId, message);
            }
        }));
    }

    @Override
    public void repeatTask(int periodTicks, Runnable task) {
        tickTasks.add(() -> {
            if (tickCount % periodTicks == 0) {
                task.run();
            }
        });
    }

    @Override
    public boolean isDiskStalled() {
        return getStore().getStallNanos() > DISK_STALL_NANOS;
    }

    private void openStore(StoredNode stored, Executor activator) {
        store = new NodeStore(
                environment,
                segmentFiles,
                stored,
                () -> replicas.stream()
                        .mapToLong(replica -> replica.getPersistence().getImageFileNumber()),
                keepsFormatOf040);
        table.openReplicas(stored, startProgress, () -> activator.execute(this::openChannel));
    }

    private void openChannel() {
        channel = new RaftChannel(environment, transport, getStore(), router);
        witnessNotifier.awaitEchoes(this::startReplicas);
    }

    private void startReplicas() {
        isStarted = true;
        segmentFiles.setLogReserveBytes(memory.getDiskSpace().getLogReserveBytes());
        metrics = new ReplicaMetrics(environment.metrics());
        for (Replica replica : List.copyOf(replicas)) {
            if (!isFrozen()
                    && replica.getRaft().getLog().getLatestConfiguration().getVoterCount() == 1) {
                replica.getRaft().campaign();
            }
            announceChange(replica);
        }
        environment.loop().execute(this::flushReplicas);
        environment.loop().repeat(ReplicaTicks.TICK_NANOS, this::tickReplicas);
        integrityChecker.start();
        silentVoterHandler.start();
        startTasks.forEach(Runnable::run);
    }

    @Override
    public boolean hasCaughtUp() {
        return startProgress.hasCaughtUp() && !isWarmingUp;
    }

    /** See {@link SilentVoterHandler#demoteAbsentVoters}. The node must stop afterwards. */
    public void demoteAbsentVoters(Runnable callback) {
        if (isStarted) {
            silentVoterHandler.demoteAbsentVoters(callback);
        } else {
            callback.run();
        }
    }

    /** See {@link SilentVoterHandler#handOverAnchor}. */
    public void handOverAnchor(Runnable callback) {
        if (isStarted) {
            silentVoterHandler.handOverAnchor(callback);
        } else {
            callback.run();
        }
    }

    @Override
    public void replaceIncarnation(long incarnationId, Runnable callback) {
        getStore().replaceIncarnation(incarnationId, callback);
        for (Replica replica : replicas) {
            replica.getRaft().replaceIncarnation(incarnationId);
            replica.scheduleFlush();
        }
    }

    /** Transfers all leaderships and seeks no new ones. Runs {@code callback} once none is left that another voter could take. */
    public void transferLeaderships(Runnable callback) {
        isStopping = true;
        if (replicas.stream()
                .anyMatch(replica -> replica.isLeader()
                        && replica.getDescriptor().configuration().getVoterCount() > 1)) {
            environment.loop().schedule(ReplicaTicks.TICK_NANOS, () -> transferLeaderships(callback));
        } else {
            callback.run();
        }
    }

    private void tickReplicas() {
        if (!isFrozen()) {
            tickScheduler.tickReplicas(isDiskStalled() || isStopping);
        }
        if (takeScanCredit()) {
            checkpointer.startCheckpoints();
        }
        memory.getLimitExchange().tick(environment, transport, replicas);
        tickTasks.forEach(Runnable::run);
        if (tickCount++ % ReplicaTicks.TICKS_PER_SECOND == 0) {
            tickScheduler.setClusterSize(clusterNodeIds.get().size());
            memory.getDiskSpace().startCheck(environment);
            Objects.requireNonNull(metrics).update(replicas, tickScheduler.getActiveReplicas(), getStore(), memory);
        }
    }

    /** Scans all replicas in every tick while all are active, and every two seconds while all are quiescent. */
    private boolean takeScanCredit() {
        scanCredit += tickScheduler.getActiveReplicas().size()
                + Math.max(MIN_SCANNED_REPLICAS_PER_TICK, replicas.size() / (2 * ReplicaTicks.TICKS_PER_SECOND));
        if (scanCredit < replicas.size() && memory.getUsedBytes() <= memory.getCheckpointThreshold()) {
            return false;
        }
        scanCredit = 0;
        return true;
    }

    private void flushReplicas() {
        List<Replica> flushed = flushQueue;
        flushQueue = new ArrayList<>();
        flushed.forEach(Replica::flushRaft);
        getChannel().flush();
        // The rest queues behind the tasks that send the frames and start the fsync.
        environment.loop().execute(() -> {
            flushed.forEach(Replica::finishFlush);
            applyQueue.startWorkers();
            getChannel().flush();
        });
    }

    @Override
    public Replica createReplica(int replicaId, RangeState state, long term, long storeId) {
        return table.createReplica(replicaId, state, term, storeId);
    }
}
