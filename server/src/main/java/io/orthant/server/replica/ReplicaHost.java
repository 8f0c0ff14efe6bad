package io.orthant.server.replica;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.raft.Configuration;
import io.orthant.raft.HardState;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.raft.RaftLog;
import io.orthant.raft.RaftMessage;
import io.orthant.raft.RaftNode;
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
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.LimitReport;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaMissing;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaRemoved;
import io.orthant.server.replica.protocol.ReplicaMessages.TagClaimRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.VoterReport;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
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
import io.orthant.server.replica.store.StoredReplica;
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
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, drives, creates and deletes the replicas of a node. A replica comes into being in three ways only: the founding
 * of the cluster, a split of a local replica, or a snapshot. A Raft message never creates one.
 */
public final class ReplicaHost implements ReplicaRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHost.class);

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
    private final SnapshotReceiver snapshotReceiver;
    private final IntegrityChecker integrityChecker;
    private final RemovalChecker removalChecker;
    private final ReplicaRecovery recovery;
    private final WitnessNotifier witnessNotifier;
    private final VoterReporter voterReporter;
    private final SilentVoterHandler silentVoterHandler;
    private final DegradedNodeHandler degradedNodeHandler;
    private final NavigableMap<Long, Replica> replicas = new TreeMap<>();
    private final List<Consumer<LocalReplica>> changeListeners = new ArrayList<>();
    private final List<Runnable> handlerRegistrations = new ArrayList<>();
    private final List<Runnable> tickTasks = new ArrayList<>();
    private final List<Runnable> startTasks = new ArrayList<>();
    private List<Replica> flushQueue = new ArrayList<>();
    private long clusterId;
    private Supplier<List<String>> clusterNodeIds = List::of;
    private Supplier<List<RangeDescriptor>> routedRanges = List::of;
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
        segmentFiles = new SegmentFiles(environment, this::discardReplicasUsing);
        checkpointer = new Checkpointer(this, environment, memory);
        var _ = new Evictor(this, checkpointer::requestCheckpoint);
        var _ = new Defragmenter(this);
        applyQueue = new ApplyQueue(environment.workers(), environment.loop());
        snapshotSender = new SnapshotSender(this, segmentFiles, checkpointer);
        snapshotReceiver = new SnapshotReceiver(this, environment);
        integrityChecker = new IntegrityChecker(this, environment);
        recovery = new ReplicaRecovery(this, checkpointer, segmentFiles);
        removalChecker = new RemovalChecker(this);
        witnessNotifier = new WitnessNotifier(this, replicas.values(), () -> clusterNodeIds.get());
        voterReporter = new VoterReporter(this, () -> clusterNodeIds.get());
        degradedNodeHandler = new DegradedNodeHandler(this);
        silentVoterHandler = new SilentVoterHandler(this, replicas.values());
    }

    /** Supplies the sorted IDs from which witnesses outside the replica groups are chosen. Must precede {@link #start}. */
    public void setClusterNodeIds(Supplier<List<String>> clusterNodeIds) {
        this.clusterNodeIds = clusterNodeIds;
    }

    /** Names the anchor of an earlier release. Must precede {@link #start}. */
    public void setClusterId(long clusterId) {
        this.clusterId = clusterId;
    }

    /** Supplies the descriptors of all routes, including the system range. Must precede {@link #start}. */
    public void setRoutedRanges(Supplier<List<RangeDescriptor>> routedRanges) {
        this.routedRanges = routedRanges;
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
        registerHandler(ReplicaMissing.class, this::handleMissingReplica);
        registerHandler(LimitReport.class, memory.getLimitExchange()::handleReport);
        registerHandler(
                TagClaimRequest.class, (nodeId, _) -> memory.getLimitExchange().handleTagClaimRequest(nodeId));
        handlerRegistrations.forEach(Runnable::run);
        transport.register(VoterReport.class, voterReporter::handleReport);
        transport.addDisconnectListener(this::handleDisconnect);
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
        return isStarted ? replicas.values() : List.of();
    }

    @Override
    public @Nullable Replica findReplica(long rangeId) {
        return isStarted ? replicas.get(rangeId) : null;
    }

    @Override
    public @Nullable Replica findReplicaContaining(long userId) {
        Map.Entry<Long, Replica> floor = replicas.floorEntry(RangeDescriptor.toRangeId(userId));
        return isStarted
                        && floor != null
                        && floor.getValue().getDescriptor().interval().contains(userId)
                ? floor.getValue()
                : null;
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
        Configuration configuration =
                Configuration.ofFounder(environment.nodeId(), getStore().getIdentity());
        for (IdInterval interval : List.of(RangeDescriptor.SYSTEM_INTERVAL, IdInterval.ALL)) {
            RangeImage image = RangeImage.createEmpty(new RangeDescriptor(interval, configuration));
            long rangeId = image.descriptor().getRangeId();
            if (replicas.containsKey(rangeId) || getStore().hasTombstone(rangeId)) {
                throw new IllegalStateException("node " + environment.nodeId() + " already has range " + rangeId);
            }
            Replica replica = createReplica(
                    1,
                    new RangeState(image, RangeStore.create(environment.nativeHeap(), image.getStoreInterval())),
                    0,
                    getStore().getIdentity().storeId());
            replica.getPersistence().writeImage(image, List.of());
            replica.getRaft().campaign();
        }
        getStore().writeNodeImage(onDurable);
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
        deleteReplica(replica, false);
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
        long rangeId = descriptor.getRangeId();
        if (rangeId == RangeDescriptor.SYSTEM_RANGE_ID) {
            return false;
        }
        long lastRangeId = RangeDescriptor.toRangeId(descriptor.interval().lastId());
        return !replicas.subMap(rangeId, false, lastRangeId, true).isEmpty()
                || getStore().hasTombstoneBetween(rangeId, lastRangeId);
    }

    @Override
    public void createRightHalf(Replica parent, RangeState state) {
        RangeImage image = state.createImage();
        long rangeId = image.descriptor().getRangeId();
        if (replicas.containsKey(rangeId) || getStore().hasTombstone(rangeId)) {
            state.getStore().close();
            return;
        }
        RaftNode parentRaft = parent.getRaft();
        Replica replica = createReplica(
                parentRaft.getReplicaId(),
                state,
                image.term(),
                parentRaft.getIdentity().storeId());
        parent.getPersistence().addRightHalf(replica.getPersistence());
        checkpointer.requestCheckpoint(replica);
        if (parent.isLeader()) {
            replica.getRaft().campaign();
        }
    }

    private void discardReplicasUsing(CorruptSegmentException corruption) {
        for (Replica replica : List.copyOf(replicas.values())) {
            if (replica.getPersistence().getFiles().stream()
                    .anyMatch(file -> file.getName().equals(corruption.getFileName()))) {
                discardReplica(replica, String.valueOf(corruption.getMessage()));
            }
        }
    }

    @Override
    public void discardReplica(Replica replica, String reason) {
        String message = "The replica of range " + replica.getDescriptor().interval() + " is damaged: " + reason;
        if (replica.getRaft()
                .getLog()
                .getLatestConfiguration()
                .isOnlyVoter(replica.getRaft().getReplicaId())) {
            LOGGER.error("{}; {}", message, StoreLoader.ONLY_REPLICA_NOTICE);
            closeOnlyReplica(replica);
        } else {
            LOGGER.error("{}; it will be rebuilt", message);
            deleteReplica(replica, true);
        }
        recordDamage(1);
    }

    private void closeOnlyReplica(Replica replica) {
        RaftNode raft = replica.getRaft();
        RangeImage image = replica.getPersistence().getImage();
        // A right half without an image has accepted no write, and the log of its parent creates it again.
        if (image != null) {
            ReplicaImage preserved = new ReplicaImage(raft.getReplicaId(), image, raft.beginFullWrite(image.index()));
            getStore().preserveReplica(preserved);
            // The next batch may delete the log file with the previous image, which only open replicas keep.
            getStore().appendImage(preserved, () -> {});
            getStore().writeNodeImage(() -> {});
        }
        replicas.remove(replica.getRangeId());
        replica.close();
    }

    private void recordDamage(long replicaCount) {
        environment.metrics().counter("orthant.replica.damaged").increment((double) replicaCount);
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

    /** Writes the whole state as the first batch of a new log file, which makes all that was read durable. */
    private void openStore(StoredNode stored, Executor activator) {
        NodeStore opened = new NodeStore(
                environment,
                segmentFiles,
                stored,
                () -> replicas.values().stream()
                        .mapToLong(replica -> replica.getPersistence().getImageFileNumber()));
        store = opened;
        recordDamage(stored.countDamagedReplicas());
        for (StoredReplica storedReplica : stored.replicas()) {
            RangeState state = storedReplica.state;
            long rangeId = storedReplica.image.descriptor().getRangeId();
            if (state == null) {
                opened.addTombstone(rangeId, storedReplica.replicaId, true);
            } else {
                replicas.put(
                        rangeId,
                        new Replica(this, storedReplica.replicaId, state, storedReplica.log, storedReplica.hardState));
            }
        }
        List<String> previousNames = new ArrayList<>();
        for (StoredReplica storedReplica : stored.replicas()) {
            Replica replica = replicas.get(storedReplica.image.descriptor().getRangeId());
            if (replica != null) {
                List<SegmentFile> files = replica.getPersistence().getFiles();
                replica.getPersistence().writeImage(storedReplica.image.withFiles(files), files);
                storedReplica.image.files().forEach(file -> previousNames.add(file.name()));
                if (storedReplica.isDeferred) {
                    replica.loadTags(startProgress.beginLoad());
                }
            }
        }
        // Files of format 1 are deleted once the images of their conversions are durable.
        previousNames.forEach(segmentFiles::retainFile);
        opened.writeNodeImage(() -> {
            previousNames.forEach(name -> segmentFiles.releaseFile(name, false));
            activator.execute(this::openChannel);
        });
    }

    private void openChannel() {
        RaftChannel.Listener listener = new RaftChannel.Listener() {
            @Override
            public void onRollback(boolean sparesSettledReplicas) {
                for (Replica replica : replicas.values()) {
                    if (!sparesSettledReplicas || !replica.getRaft().isSettledVoter()) {
                        replica.replaceStore(getStore().getIdentity().storeId());
                    }
                }
            }

            @Override
            public void onEnvelope(String senderNodeId, Envelope envelope) {
                if (isStarted) {
                    handleEnvelope(senderNodeId, envelope);
                }
            }

            @Override
            public void onWakeUp(String senderNodeId) {
                tickScheduler.activateWatchers(senderNodeId, 0);
            }
        };
        channel = new RaftChannel(environment, transport, getStore(), listener);
        witnessNotifier.awaitEchoes(this::startReplicas);
    }

    private void startReplicas() {
        isStarted = true;
        segmentFiles.setLogReserveBytes(memory.getDiskSpace().getLogReserveBytes());
        metrics = new ReplicaMetrics(environment.metrics());
        for (Replica replica : List.copyOf(replicas.values())) {
            if (!isFrozen()
                    && replica.getRaft().getLog().getLatestConfiguration().getVoterCount() == 1) {
                replica.getRaft().campaign();
            }
            announceChange(replica);
        }
        environment.loop().execute(this::flushReplicas);
        environment.loop().repeat(ReplicaTicks.TICK_NANOS, this::tickReplicas);
        integrityChecker.start();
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

    /** Transfers all leaderships and seeks no new ones. Runs {@code callback} once none is left that another voter could take. */
    public void transferLeaderships(Runnable callback) {
        isStopping = true;
        if (replicas.values().stream()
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
        memory.getLimitExchange().tick(environment, transport, replicas.values());
        tickTasks.forEach(Runnable::run);
        if (tickCount++ % ReplicaTicks.TICKS_PER_SECOND == 0) {
            tickScheduler.setClusterSize(clusterNodeIds.get().size());
            memory.getDiskSpace().startCheck(environment);
            Objects.requireNonNull(metrics)
                    .update(replicas.values(), tickScheduler.getActiveReplicas(), getStore(), memory);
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

    private void handleEnvelope(String senderNodeId, Envelope envelope) {
        long rangeId = envelope.rangeId();
        Replica stored = replicas.get(rangeId);
        Replica replica = stored == null || stored.isPreSplit() ? null : stored;
        if (envelope.message() instanceof RaftMessage.Append
                && (replica == null || !replica.getRaft().isNamed())) {
            snapshotReceiver.recordLeaderContact(rangeId, senderNodeId);
        }
        if (replica != null && replica.getRaft().getReplicaId() == envelope.recipientId()) {
            replica.handleEnvelope(senderNodeId, envelope);
            return;
        }
        // The right half of a split that this node has yet to apply needs no snapshot.
        Replica parent = stored == null && rangeId != RangeDescriptor.SYSTEM_RANGE_ID
                ? findReplicaContaining(rangeId << IdInterval.CHUNK_BITS)
                : null;
        boolean isSplitPending = parent != null && !parent.isPreSplit();
        if (!isSplitPending && !getStore().isRemoved(rangeId, envelope.recipientId())) {
            transport.send(
                    senderNodeId, Transport.Lane.REPLICATION, new ReplicaMissing(rangeId, envelope.recipientId()));
        }
    }

    private void handleMissingReplica(String nodeId, ReplicaMissing missing) {
        Replica replica = replicas.get(missing.rangeId());
        Member member =
                replica == null ? null : replica.getDescriptor().configuration().findMember(missing.replicaId());
        if (replica != null && member != null && member.nodeId().equals(nodeId)) {
            Leader leader = replica.getRaft().getLeaderRole();
            if (leader != null) {
                leader.handleMissingReplica(member.replicaId());
            }
            snapshotSender.offerSnapshot(replica, member);
        }
    }

    private void handleDisconnect(String nodeId) {
        if (isStarted) {
            tickScheduler.wakeUpPair(nodeId);
        }
        for (Replica replica : getReplicas()) {
            if (nodeId.equals(replica.getLeaderNodeId())) {
                replica.getRaft().suspectLeader();
            }
        }
    }

    @Override
    public Replica createReplica(int replicaId, RangeState state, long term, long storeId) {
        RangeImage image = state.createImage();
        RaftLog log =
                new RaftLog(image.index(), image.term(), image.descriptor().configuration());
        Replica replica =
                new Replica(this, replicaId, state, log, HardState.createInitial(term, image.index(), storeId));
        replicas.put(replica.getRangeId(), replica);
        environment.loop().execute(() -> {
            if (!replica.isClosed()) {
                announceChange(replica);
            }
        });
        return replica;
    }

    private void deleteReplica(Replica replica, boolean isDamaged) {
        replicas.remove(replica.getRangeId());
        getStore().addTombstone(replica.getRangeId(), replica.getRaft().getReplicaId(), isDamaged);
        replica.getPersistence().deleteReplica(isDamaged);
        getStore().writeNodeImage(() -> {});
        replica.close();
    }
}
