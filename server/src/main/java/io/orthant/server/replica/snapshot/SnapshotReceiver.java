package io.orthant.server.replica.snapshot;

import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkRequest;
import io.orthant.server.replica.protocol.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.RangeImage.StoredFile;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the files of offered images, one chunk in flight per transfer, at a limited rate. */
public final class SnapshotReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);

    /** Enough to overlap the round trips and fsyncs of small ranges. */
    private static final int MAX_TRANSFER_COUNT = 4;
    /** 125 MB/s for the node: a range of 100 MB moves in about a second, at a fraction of one core. */
    private static final long NANOS_PER_BYTE = 8;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_RETRY_COUNT = 6;
    private static final long KEEPALIVE_OFFSET = -1;
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Ten heartbeats. */
    private static final long LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record LeaderContact(String nodeId, long receivedNanos) {}

    private final ReplicaRegistry host;
    private final SnapshotInstaller installer;
    private final Environment environment;
    private final Map<Long, Transfer> transfers = new TreeMap<>();
    private final Map<Long, LeaderContact> leaderContactsByRangeId = new HashMap<>();
    private long nextRequestNanos;
    private long nextWarningNanos;

    public SnapshotReceiver(ReplicaRegistry host, Environment environment) {
        this.host = host;
        installer = new SnapshotInstaller(host);
        this.environment = environment;
        nextRequestNanos = environment.loop().getNanoTime();
        nextWarningNanos = nextRequestNanos;
        host.registerHandler(SnapshotOffer.class, this::handleOffer);
        host.registerHandler(ChunkResponse.class, (_, chunk) -> handleChunk(chunk));
    }

    /** Notes an append for a replica that is missing, or whose identity the configuration does not name. */
    public void recordLeaderContact(long rangeId, String leaderNodeId) {
        leaderContactsByRangeId.put(
                rangeId, new LeaderContact(leaderNodeId, environment.loop().getNanoTime()));
    }

    private void handleOffer(String senderNodeId, SnapshotOffer offer) {
        long rangeId = offer.image().descriptor().getRangeId();
        host.getStore().releaseOutdatedReplica(offer.image().descriptor());
        if (!transfers.containsKey(rangeId)
                && transfers.size() < MAX_TRANSFER_COUNT
                && installer.needsSnapshot(offer)
                && !awaitsOtherSender(rangeId, senderNodeId)
                && hasSpaceFor(offer.image())) {
            Transfer transfer = new Transfer(senderNodeId, offer);
            transfers.put(rangeId, transfer);
            transfer.scheduleKeepalive();
            transfer.advance();
        }
    }

    /**
     * While a range has a leader, only its image creates a replica. Another sender's may be of a history that has
     * diverged after an unnoticed rollback.
     */
    private boolean awaitsOtherSender(long rangeId, String senderNodeId) {
        long nowNanos = environment.loop().getNanoTime();
        leaderContactsByRangeId.values().removeIf(contact -> nowNanos - contact.receivedNanos() > LEADER_TIMEOUT_NANOS);
        LeaderContact contact = leaderContactsByRangeId.get(rangeId);
        return contact != null && !contact.nodeId().equals(senderNodeId) && host.findReplica(rangeId) == null;
    }

    /** The sender repeats its offer. A lagging replica needs no memory beyond what its leader has admitted for it. */
    private boolean hasSpaceFor(RangeImage image) {
        MemoryBudget memory = host.getMemory();
        long fileBytes = Stream.concat(
                        Stream.of(image), transfers.values().stream().map(transfer -> transfer.offer.image()))
                .flatMap(other -> other.files().stream())
                .mapToLong(StoredFile::size)
                .sum();
        Replica replica = host.findReplica(image.descriptor().getRangeId());
        boolean isNew = replica == null;
        RangeImage replaced = replica == null ? null : replica.getPersistence().getImage();
        long replacedBytes = replaced == null
                ? 0
                : replaced.files().stream().mapToLong(StoredFile::size).sum();
        String resource;
        if (!memory.getDiskSpace().hasSpaceToReplace(fileBytes, replacedBytes)) {
            resource = "disk space for " + fileBytes + " bytes";
        } else if (isNew && !memory.getProducerBudget().admitsReplica(image)) {
            resource = "heap for its producer table";
        } else if (isNew && !memory.getTagBudget().admitsReplica()) {
            resource = "heap for tag names";
        } else {
            return true;
        }
        long nowNanos = environment.loop().getNanoTime();
        if (nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
            LOGGER.warn(
                    "The snapshot of range {} waits, because this node lacks {}",
                    image.descriptor().interval(),
                    resource);
        }
        return false;
    }

    private void handleChunk(ChunkResponse response) {
        for (Transfer transfer : List.copyOf(transfers.values())) {
            if (transfer.transferId == response.transferId()) {
                transfer.handleChunk(response);
            }
        }
    }

    private interface FileTask {
        void run() throws IOException;
    }

    /** The loop and one worker task at a time take turns with its fields. */
    private final class Transfer {
        final long transferId = environment.random().nextLong();
        private final SegmentFiles segmentFiles = host.getStore().getSegmentFiles();
        private final String senderNodeId;
        private final SnapshotOffer offer;
        private final long rangeId;
        private final List<String> localNames = new ArrayList<>();
        private final List<SegmentFile> files = new ArrayList<>();
        private Disk.@Nullable OutputFile output;
        private @Nullable RangeState state;
        private long offset;
        private @Nullable ChunkRequest request;

        /** Has a negative offset, which is new for each sending of {@link #request}. The sender answers it without bytes. */
        private @Nullable ChunkRequest probe;

        private long probeOffset = KEEPALIVE_OFFSET;
        private int retryCount;
        private EventLoop.@Nullable Timer retryTimer;
        private EventLoop.@Nullable Timer keepaliveTimer;

        Transfer(String senderNodeId, SnapshotOffer offer) {
            this.senderNodeId = senderNodeId;
            this.offer = offer;
            rangeId = offer.image().descriptor().getRangeId();
            offer.image().files().forEach(_ -> localNames.add(segmentFiles.createName(rangeId)));
        }

        void advance() {
            if (state != null) {
                installer.installSnapshot(offer, state, this::finish);
            } else if (files.size() == localNames.size()) {
                runOnWorker(() -> state = new RangeState(offer.image(), segmentFiles.loadStore(offer.image(), files)));
            } else {
                request = new ChunkRequest(transferId, getCurrentFile().name(), offset);
                long delayNanos =
                        Math.max(0, nextRequestNanos - environment.loop().getNanoTime());
                retryCount = 0;
                retryTimer = environment.loop().schedule(delayNanos, () -> {
                    sendRequest();
                    scheduleProbe();
                });
            }
        }

        void handleChunk(ChunkResponse response) {
            ChunkRequest answered = new ChunkRequest(transferId, response.fileName(), response.offset());
            if (answered.equals(probe)) {
                // Responses keep their order, so the chunk or its request was lost.
                sendRequest();
            }
            if (!answered.equals(request)) {
                return;
            }
            request = null;
            probe = null;
            Objects.requireNonNull(retryTimer).cancel();
            byte[] bytes = response.bytes();
            if (bytes == null || bytes.length == 0) {
                finish(false);
                return;
            }
            // The chunks of the other transfers from that node have waited behind this one.
            transfers.values().stream()
                    .filter(other -> other.senderNodeId.equals(senderNodeId))
                    .forEach(other -> other.retryCount = 0);
            long nowNanos = environment.loop().getNanoTime();
            nextRequestNanos = nowNanos + Math.max(0, nextRequestNanos - nowNanos) + bytes.length * NANOS_PER_BYTE;
            environment.metrics().counter("orthant.snapshot.received.bytes").increment(bytes.length);
            runOnWorker(() -> writeChunk(bytes));
        }

        private StoredFile getCurrentFile() {
            return offer.image().files().get(files.size());
        }

        private void sendRequest() {
            host.getTransport().send(senderNodeId, Transport.Lane.BULK, Objects.requireNonNull(request));
            probe = new ChunkRequest(transferId, request.fileName(), --probeOffset);
        }

        /** A late chunk may only be queued on a slow link, where repeating the request would lengthen the queue without end. */
        private void scheduleProbe() {
            retryTimer = environment.loop().schedule(RETRY_NANOS, () -> {
                if (++retryCount > MAX_RETRY_COUNT) {
                    finish(false);
                } else {
                    host.getTransport().send(senderNodeId, Transport.Lane.BULK, Objects.requireNonNull(probe));
                    scheduleProbe();
                }
            });
        }

        private void writeChunk(byte[] bytes) throws IOException {
            String name = localNames.get(files.size());
            Disk.OutputFile file = output == null ? environment.disk().createFile(name) : output;
            output = file;
            for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                file.write(buffer);
            }
            offset += bytes.length;
            if (offset >= getCurrentFile().size()) {
                file.sync();
                closeOutput();
                files.add(segmentFiles.openFile(name));
                offset = 0;
            }
        }

        private void closeOutput() throws IOException {
            Disk.OutputFile file = output;
            output = null;
            if (file != null) {
                file.close();
            }
        }

        /** An fsync or the load of the files can take seconds, during which the sender must keep its pins and its log. */
        private void scheduleKeepalive() {
            keepaliveTimer = environment.loop().schedule(RETRY_NANOS, () -> {
                if (request == null && !localNames.isEmpty()) {
                    String name = offer.image().files().getFirst().name();
                    host.getTransport()
                            .send(
                                    senderNodeId,
                                    Transport.Lane.BULK,
                                    new ChunkRequest(transferId, name, KEEPALIVE_OFFSET));
                }
                scheduleKeepalive();
            });
        }

        private void runOnWorker(FileTask task) {
            environment.workers().execute(Priority.BACKGROUND, () -> {
                try {
                    task.run();
                    environment.loop().execute(this::advance);
                } catch (IOException e) {
                    LOGGER.warn(
                            "Cannot store the snapshot of range {} from {}: {}", rangeId, senderNodeId, e.toString());
                    environment.loop().execute(() -> finish(false));
                }
            });
        }

        private void finish(boolean isInstalled) {
            transfers.remove(rangeId);
            Objects.requireNonNull(keepaliveTimer).cancel();
            files.forEach(SegmentFile::release);
            if (isInstalled) {
                return;
            }
            if (state != null) {
                state.getStore().close();
            }
            try {
                closeOutput();
            } catch (IOException e) {
                LOGGER.warn("Cannot close a snapshot file of range {}: {}", rangeId, e.toString());
            }
            localNames.forEach(name -> segmentFiles.removeFile(name, false));
        }
    }
}
