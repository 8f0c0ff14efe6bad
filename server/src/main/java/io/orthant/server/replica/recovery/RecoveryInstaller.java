package io.orthant.server.replica.recovery;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.segment.CheckpointWriter;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.raft.Configuration;
import io.orthant.raft.Entry;
import io.orthant.raft.HardState;
import io.orthant.raft.LogWrite;
import io.orthant.raft.Member;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.ImageMetadata;
import io.orthant.server.replica.range.LogRecords.NodeImage;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.RangeAttributes;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.store.CompactionPolicy;
import io.orthant.server.replica.store.ReplicaLoader;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.replica.store.StoredNode;
import io.orthant.server.replica.store.StoredReplica;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the replicas that a start has loaded into those of a recovery's plan, before any of them is opened.
 *
 * <p>A source commits its whole log, followed by the entries that give it the new voters. If the plan has other bounds, it is first
 * applied, split and saved. Another voter with the planned bounds keeps its log under a new replica ID, which its own configuration
 * lacks, so only the source can lead. All other replicas are quarantined. One batch of the log makes the result durable, and a
 * repetition after a crash recognizes it by the replica IDs.
 */
final class RecoveryInstaller {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryInstaller.class);

    private final Environment environment;
    private final SegmentFiles segmentFiles;
    private final StoredNode stored;

    /** Those with a voter on this node. */
    private final List<RangePlan> plans;

    private final Map<Long, StoredReplica> oldReplicas = new TreeMap<>();
    private final Map<Long, StoredReplica> newReplicas = new TreeMap<>();
    private final Map<Long, String> fileNames = new HashMap<>();

    /** By range ID of a source whose bounds change, its parts by first ID. */
    private final Map<Long, NavigableMap<Long, RangeState>> partsBySource = new TreeMap<>();

    RecoveryInstaller(Environment environment, SegmentFiles segmentFiles, StoredNode stored, List<RangePlan> allPlans) {
        this.segmentFiles = segmentFiles;
        this.stored = stored;
        this.environment = environment;
        plans = allPlans.stream()
                .filter(plan -> plan.descriptor().configuration().findMember(environment.nodeId()) != null)
                .toList();
        stored.replicas()
                .forEach(replica -> oldReplicas.put(replica.image.descriptor().getRangeId(), replica));
        plans.forEach(plan -> fileNames.computeIfAbsent(plan.descriptor().getRangeId(), segmentFiles::createName));
    }

    /** Passes the result to {@code opener} on the loop. Its first batch supersedes all earlier log files. */
    void installPlan(BiConsumer<StoredNode, Executor> opener, Executor activator) {
        environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                for (RangePlan plan : plans) {
                    StoredReplica replica = createReplica(plan);
                    if (replica != null) {
                        newReplicas.put(plan.descriptor().getRangeId(), replica);
                    }
                }
            } catch (IOException e) {
                throw ReplicaLoader.createStartError(e);
            }
            partsBySource
                    .values()
                    .forEach(parts ->
                            parts.values().forEach(part -> part.getStore().close()));
            oldReplicas.values().forEach(StoredReplica::closeStore);
            environment.loop().execute(() -> openReplicas(opener, activator));
        });
    }

    private void openReplicas(BiConsumer<StoredNode, Executor> opener, Executor activator) {
        // The loader has moved the files of a damaged replica aside. Those that a new replica uses keep their
        // references.
        List<String> oldFileNames = stored.replicas().stream()
                .filter(replica -> replica.damage == null || replica.isOnlyVoter())
                .flatMap(replica -> replica.image.files().stream())
                .map(RangeImage.StoredFile::name)
                .toList();
        oldFileNames.forEach(segmentFiles::retainFile);
        NodeImage image = stored.nodeImage();
        opener.accept(
                new StoredNode(
                        stored.log(),
                        // The tombstones and the positions of peers belong to the previous cluster.
                        image == null
                                ? null
                                : new NodeImage(image.nodeId(), image.identity(), image.runs(), Map.of(), Map.of()),
                        stored.anchor(),
                        newReplicas.values(),
                        stored.isLogQuarantined()),
                task -> {
                    oldFileNames.forEach(name -> segmentFiles.releaseFile(name, true));
                    activator.execute(task);
                });
    }

    /** Returns null if this node's replica comes from a snapshot of the source. */
    private @Nullable StoredReplica createReplica(RangePlan plan) throws IOException {
        RangeDescriptor descriptor = plan.descriptor();
        Member member = Objects.requireNonNull(descriptor.configuration().findMember(environment.nodeId()));
        StoredReplica old = oldReplicas.get(descriptor.getRangeId());
        boolean hasPlannedBounds = old != null
                && old.state != null
                && old.image.descriptor().interval().equals(descriptor.interval());
        boolean isSource = plan.getSourceNodeId().equals(environment.nodeId());
        if (old != null && hasPlannedBounds && (!isSource || old.replicaId == member.replicaId())) {
            return !isSource && isPreSplit(old) ? null : takeReplica(old, member);
        }
        if (!isSource) {
            return null;
        }
        StoredReplica source = plan.sourceRangeId() == null
                ? createEmptyReplica(plan, member)
                : old != null && hasPlannedBounds && plan.sourceRangeId() == descriptor.getRangeId()
                        ? takeReplica(old, member)
                        : cutSource(plan, member);
        if (source == null) {
            LOGGER.error(
                    "The source of range {} is damaged or missing since the recovery was planned; run orthant recover again",
                    descriptor.interval());
        } else {
            appendEntries(source, plan);
        }
        return source;
    }

    private static boolean isPreSplit(StoredReplica replica) {
        return ImageMetadata.copyOf(replica.image.metadata()).getAttributes().isPreSplit();
    }

    private static StoredReplica takeReplica(StoredReplica old, Member member) {
        LogWrite write = old.toRecord().write();
        HardState state = HardState.createInitial(
                old.hardState.term(),
                old.hardState.commitIndex(),
                member.identity().storeId());
        StoredReplica replica = new StoredReplica(new ReplicaImage(
                member.replicaId(), old.image, new LogWrite(state, write.firstIndex(), write.entries())));
        replica.state = old.state;
        old.state = null;
        return replica;
    }

    private static StoredReplica createReplica(RangeImage image, RangeState state, Member member) {
        HardState hardState = HardState.createInitial(
                image.term(), image.index(), member.identity().storeId());
        StoredReplica replica = new StoredReplica(
                new ReplicaImage(member.replicaId(), image, new LogWrite(hardState, image.index() + 1, List.of())));
        replica.state = state;
        return replica;
    }

    private StoredReplica createEmptyReplica(RangePlan plan, Member member) {
        RangeDescriptor descriptor =
                new RangeDescriptor(plan.descriptor().interval(), new Configuration(0, List.of(), 0));
        ImageMetadata metadata =
                ImageMetadata.copyOf(Map.of()).withAttributes(RangeAttributes.ofFence(plan.restoreFence()));
        RangeImage image = new RangeImage(0, 0, descriptor, 0, List.of(), metadata, List.of());
        return createReplica(
                image,
                new RangeState(image, RangeStore.create(environment.nativeHeap(), image.getStoreInterval())),
                member);
    }

    /** Returns the planned interval of the source, with a file of its own, or null if the source lacks it. */
    private @Nullable StoredReplica cutSource(RangePlan plan, Member member) throws IOException {
        IdInterval interval = plan.descriptor().interval();
        NavigableMap<Long, RangeState> parts =
                partsBySource.computeIfAbsent(plan.sourceRangeId(), rangeId -> applyWholeLog(oldReplicas.get(rangeId)));
        splitPart(parts, interval.firstId(), plan.term());
        splitPart(parts, interval.lastId() + 1, plan.term());
        RangeState part = parts.get(interval.firstId());
        if (part == null || !part.createView().descriptor().interval().equals(interval)) {
            return null;
        }
        parts.remove(interval.firstId());
        RangeStore store = part.getStore();
        List<SegmentFile> files = new ArrayList<>(SegmentSource.listFiles(store));
        PurgeState purgeState = new CompactionPolicy(files, 0).getPurgeState(store);
        String fileName = Objects.requireNonNull(fileNames.get(plan.descriptor().getRangeId()));
        Checkpoint checkpoint = store.beginCheckpoint(false);
        segmentFiles.writeFile(
                fileName,
                output -> new CheckpointWriter(checkpoint, purgeState, output).writeFile(files, files.size()));
        files.add(segmentFiles.openFile(fileName));
        store.finishCheckpoint(checkpoint, segmentFiles.createSource(files));
        files.getLast().release();
        return createReplica(part.createImage().withFiles(files), part, member);
    }

    private static NavigableMap<Long, RangeState> applyWholeLog(@Nullable StoredReplica source) {
        NavigableMap<Long, RangeState> parts = new TreeMap<>();
        RangeState state = source == null ? null : source.state;
        if (source != null && state != null) {
            source.state = null;
            parts.put(source.image.descriptor().interval().firstId(), state);
            for (Entry entry : source.toRecord().write().entries()) {
                applyEntry(parts, state, entry);
            }
        }
        return parts;
    }

    private static void splitPart(NavigableMap<Long, RangeState> parts, long atId, long term) {
        Map.Entry<Long, RangeState> lower = parts.lowerEntry(atId);
        if (lower != null
                && lower.getValue().createView().descriptor().interval().contains(atId)) {
            applyEntry(parts, lower.getValue(), createEntry(term, new Command.Split(atId)));
        }
    }

    private static void applyEntry(NavigableMap<Long, RangeState> parts, RangeState state, Entry entry) {
        switch (state.apply(entry, RangeState.decodeCommand(entry))) {
            case RangeState.Result.SplitOff(List<RangeState> rightHalves) ->
                rightHalves.forEach(half ->
                        parts.put(half.createView().descriptor().interval().firstId(), half));
            case RangeState.Result.DigestDue digest -> digest.version().release();
            default -> {}
        }
    }

    /** The configuration comes last, so that every image that names the new voters includes the other entries. */
    private static void appendEntries(StoredReplica source, RangePlan plan) {
        IdInterval interval = plan.descriptor().interval();
        List<TagStep> steps = new ArrayList<>();
        for (long operationId : plan.committedOperationIds()) {
            TagStep resolution = new TagStep.Resolve(operationId, true, 0);
            // The plan resolves it in all ranges, so the first range need not wait for its expiry.
            steps.addAll(
                    interval.contains(0)
                            ? List.of(
                                    new TagStep.Decide(operationId, true), resolution, new TagStep.Finish(operationId))
                            : List.of(resolution));
        }
        List<Entry> entries = new ArrayList<>(List.of(createEntry(plan.term(), plan.reconcile())));
        for (TagStep step : steps) {
            Write write = new Write(interval, Write.NODE_PRODUCER_PREFIX, 0, new Operation.ChangeTags(step));
            entries.add(createEntry(plan.term(), new Command.ApplyWrite(write, 0, Write.MAX_PRODUCER_COUNT)));
        }
        entries.add(new Entry(plan.term(), plan.descriptor().configuration(), new byte[0]));
        long lastIndex = source.log.getLastIndex();
        HardState state = HardState.createInitial(plan.term(), lastIndex + entries.size(), source.hardState.storeId());
        source.replayWrite(new LogWrite(state, lastIndex + 1, entries));
    }

    private static Entry createEntry(long term, Command command) {
        return new Entry(term, null, RangeState.encodeCommand(command));
    }
}
