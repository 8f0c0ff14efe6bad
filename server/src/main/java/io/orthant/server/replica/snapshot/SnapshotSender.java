package io.orthant.server.replica.snapshot;

import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.raft.Leader;
import io.orthant.raft.Member;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.maintenance.Checkpointer;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Offers images to members that lack a replica or its log, and serves their files. An image is committed state, so a
 * replica that does not lead may send it too; without that, a member that missed a split could never vote for a leader.
 */
public final class SnapshotSender {
    /** A chunk is a few milliseconds of a machine's bandwidth, so it does not delay counts noticeably. */
    private static final int CHUNK_BYTES = 1 << 20;
    /** Longer than the receiver's timeout. */
    private static final long PIN_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** A receiver that is busy or fetching ignores offers, so repeating them sooner gains little. */
    private static final long OFFER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A larger image, which has many producers or tag names, is offered as its {@link OfferPacer} allows. */
    private static final long SMALL_IMAGE_BYTES = 64 << 10;
    /** A transfer that has requested no chunk for this long has ended. Its receiver repeats a request twice as often. */
    private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The pinned files of the images that one recipient was offered. */
    private static final class OfferedFiles {
        /** The time of each file's last offer. */
        final Map<String, Long> offerNanosByName = new HashMap<>();

        long imageIndex;
        long transferEndNanos;

        OfferedFiles(long nowNanos) {
            transferEndNanos = nowNanos;
        }
    }

    private record Recipient(long rangeId, Member member) {}

    /** Keeps a file readable while a transfer uses it, even if a compaction deletes it. */
    private record Pin(SegmentFile file, long usedNanos) {}

    private final Environment environment;
    private final Transport transport;
    private final SegmentFiles segmentFiles;
    private final Checkpointer checkpointer;
    private final Map<String, Pin> pins = new HashMap<>();
    private final Map<Recipient, Long> offerNanos = new HashMap<>();
    private final Map<Recipient, OfferedFiles> offeredFiles = new LinkedHashMap<>();
    private final Map<String, OfferPacer> pacersByNodeId = new HashMap<>();
    private final Map<Long, Set<Member>> waitingForImage = new HashMap<>();

    public SnapshotSender(ReplicaRegistry host, SegmentFiles segmentFiles, Checkpointer checkpointer) {
        environment = host.getEnvironment();
        transport = host.getTransport();
        this.segmentFiles = segmentFiles;
        this.checkpointer = checkpointer;
        host.registerHandler(ChunkRequest.class, this::handleChunkRequest);
        host.repeatTask(1, () -> offerDueSnapshots(host.getTickScheduler().getActiveReplicas()));
    }

    private void offerDueSnapshots(Collection<Replica> replicas) {
        long nowNanos = environment.loop().getNanoTime();
        for (Pin pin : List.copyOf(pins.values())) {
            if (nowNanos - pin.usedNanos() > PIN_NANOS) {
                pins.remove(pin.file().getName());
                environment.workers().execute(Priority.BACKGROUND, pin.file()::release);
            }
        }
        offeredFiles
                .values()
                .forEach(offered -> offered.offerNanosByName.keySet().retainAll(pins.keySet()));
        offeredFiles.values().removeIf(offered -> offered.offerNanosByName.isEmpty());
        offerNanos.values().removeIf(nanos -> nowNanos - nanos > OFFER_INTERVAL_NANOS);
        for (Replica replica : replicas) {
            Leader leader = replica.getRaft().getLeaderRole();
            for (Member member : replica.getDescriptor().configuration().members()) {
                if (leader != null && leader.needsSnapshot(member.replicaId())) {
                    offerSnapshot(replica, member);
                }
            }
        }
    }

    /** {@code member} belongs to the replica's applied configuration. */
    public void offerSnapshot(Replica replica, Member member) {
        RangeImage image = replica.getPersistence().getImage();
        // An image from before a split could overlap the recipient's other replicas, and an older one may not name it.
        if (image == null
                || image.descriptor().getGeneration() != replica.getDescriptor().getGeneration()) {
            offerNextImage(replica, member);
        } else {
            sendOffer(replica, image, member);
        }
    }

    private void offerNextImage(Replica replica, Member member) {
        waitingForImage
                .computeIfAbsent(replica.getRangeId(), _ -> new LinkedHashSet<>())
                .add(member);
        checkpointer.requestCheckpoint(replica);
    }

    public void handleNewImage(Replica replica) {
        RangeImage image = Objects.requireNonNull(replica.getPersistence().getImage());
        for (Member member :
                Objects.requireNonNullElse(waitingForImage.remove(replica.getRangeId()), Set.<Member>of())) {
            if (image.descriptor().configuration().findMember(member.replicaId()) != null) {
                sendOffer(replica, image, member);
            }
        }
    }

    private void handleChunkRequest(String nodeId, ChunkRequest request) {
        recordTransfer(nodeId, request);
        Pin pin = pins.get(request.fileName());
        long offset = request.offset();
        if (pin == null || offset < 0 || offset > pin.file().getByteCount()) {
            sendChunk(nodeId, request, null);
            return;
        }
        pin.file().retain();
        // The receiver's budget paces the requests. The leader's is the smallest of its group, and would bound the
        // repair.
        environment.workers().execute(Priority.WRITE, () -> {
            byte[] bytes = readChunk(pin.file(), offset);
            environment.loop().execute(() -> sendChunk(nodeId, request, bytes));
        });
    }

    /** The receiver fetches the files one after another, so a request keeps the others that it was offered with them pinned too. */
    private void recordTransfer(String nodeId, ChunkRequest request) {
        long nowNanos = environment.loop().getNanoTime();
        offeredFiles.forEach((recipient, offered) -> {
            if (recipient.member().nodeId().equals(nodeId)
                    && offered.offerNanosByName.containsKey(request.fileName())) {
                offered.offerNanosByName
                        .keySet()
                        .forEach(name -> pins.computeIfPresent(name, (_, pin) -> new Pin(pin.file(), nowNanos)));
                offered.transferEndNanos = nowNanos + TRANSFER_TIMEOUT_NANOS;
                getPacer(nodeId).recordTransfer(recipient.rangeId(), nowNanos);
                checkpointer
                        .getLogHolds()
                        .recordChunkRequest(
                                recipient.rangeId(),
                                recipient.member().replicaId(),
                                request.transferId(),
                                offered.imageIndex,
                                nowNanos);
            }
        });
    }

    private OfferPacer getPacer(String nodeId) {
        return pacersByNodeId.computeIfAbsent(
                nodeId, _ -> new OfferPacer(environment.loop().getNanoTime()));
    }

    /** Releases {@code file}. Returns null if it is damaged. */
    private byte @Nullable [] readChunk(SegmentFile file, long offset) {
        try {
            return file.readBytes(offset, CHUNK_BYTES);
        } catch (CorruptSegmentException e) {
            segmentFiles.reportDamage(e);
            return null;
        } finally {
            file.release();
        }
    }

    private void sendOffer(Replica replica, RangeImage image, Member member) {
        long nowNanos = environment.loop().getNanoTime();
        Recipient recipient = new Recipient(replica.getRangeId(), member);
        if (offerNanos.containsKey(recipient)) {
            return;
        }
        OfferedFiles offered = offeredFiles.computeIfAbsent(recipient, _ -> new OfferedFiles(nowNanos));
        long imageBytes = image.estimateEncodedBytes();
        boolean isLarge = imageBytes > SMALL_IMAGE_BYTES;
        // A newer image would start another transfer right after this one, before the entries can reach the member.
        if (nowNanos - offered.transferEndNanos < 0 && (isLarge || image.index() != offered.imageIndex)) {
            return;
        }
        if (isLarge && !getPacer(member.nodeId()).tryAcquire(replica.getRangeId(), imageBytes, nowNanos)) {
            return;
        }
        if (nowNanos - offered.transferEndNanos >= 0) {
            // A member that never catches up would otherwise keep the files of all its earlier transfers on this disk.
            offered.offerNanosByName.values().removeIf(nanos -> nowNanos - nanos > PIN_NANOS);
        }
        offerNanos.put(recipient, nowNanos);
        offered.imageIndex = image.index();
        checkpointer.getLogHolds().recordOffer(replica, member.replicaId(), image.index(), nowNanos);
        for (SegmentFile file : replica.getPersistence().getFiles()) {
            offered.offerNanosByName.put(file.getName(), nowNanos);
            if (pins.put(file.getName(), new Pin(file, nowNanos)) == null) {
                file.retain();
            }
        }
        transport.send(
                member.nodeId(),
                Transport.Lane.BULK,
                new SnapshotOffer(member.replicaId(), replica.getRaft().getTerm(), image));
    }

    private void sendChunk(String nodeId, ChunkRequest request, byte @Nullable [] bytes) {
        transport.send(
                nodeId,
                Transport.Lane.BULK,
                new ChunkResponse(request.transferId(), request.fileName(), request.offset(), bytes));
    }
}
