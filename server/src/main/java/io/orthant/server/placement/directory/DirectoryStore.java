package io.orthant.server.placement.directory;

import io.orthant.server.codec.Checksums;
import io.orthant.server.codec.MalformedRecordException;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.UnreadableFileException;
import io.orthant.server.runtime.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the cluster ID and the directory on disk, so that a restart needs neither seeds nor the controller (I7). */
public final class DirectoryStore {
    /** Whose data directory this is. Only a recovery changes its cluster ID. */
    public record Identity(long clusterId, String nodeId, long diskId) {}

    /** Repeats the identity, so that one damaged file cannot leave a node's replicas without their cluster. */
    public record StoredDirectory(Identity identity, DirectoryDelta content) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryStore.class);
    private static final String IDENTITY_FILE = "cluster-identity";
    private static final String DIRECTORY_FILE = "cluster-directory";

    /** A file is this version, a CRC-32C of the rest, and one record. */
    private static final int FORMAT_VERSION = 2;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final RecordCodec CODEC = new RecordCodec(List.of(Identity.class, StoredDirectory.class));

    /** Routes change often and are learned again within a round trip, so they are saved rarely. */
    private static final long ROUTE_SAVE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Environment environment;
    private final Directory directory;
    private final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
    private List<String> storedAddresses = List.of();
    private long clusterId;
    private long savedSequence;
    private long savedMembershipVersion;
    private long savedAtNanos;
    private boolean isSaving;
    private boolean hasReadFormat1;

    public DirectoryStore(Environment environment, Directory directory) {
        this.environment = environment;
        this.directory = directory;
    }

    /** Loads the directory and returns the cluster ID, or 0 if this node has to join. Blocks; only for the start. */
    public long load() {
        StoredDirectory stored = readRecord(DIRECTORY_FILE) instanceof StoredDirectory value ? value : null;
        Identity storedIdentity = readRecord(IDENTITY_FILE) instanceof Identity value ? value : null;
        Identity identity = storedIdentity != null || stored == null ? storedIdentity : stored.identity();
        if (identity == null) {
            return 0;
        }
        if (!identity.nodeId().equals(environment.nodeId())) {
            throw new IllegalStateException(
                    "the data directory belongs to node " + identity.nodeId() + ", not to " + environment.nodeId());
        }
        directory.setDiskId(identity.diskId());
        if (stored != null) {
            directory.mergeDelta(stored.content());
            storedAddresses = stored.content().members().stream()
                    .map(MemberRecord::node)
                    .filter(node -> node.nodeId().equals(environment.nodeId()))
                    .map(NodeInfo::address)
                    .toList();
        }
        markSaved();
        clusterId = identity.clusterId();
        // Otherwise later damage to the other file would leave the replicas without their cluster.
        if (storedIdentity == null) {
            tryWriteRecord(IDENTITY_FILE, identity);
        } else if (stored == null) {
            tryWriteRecord(DIRECTORY_FILE, captureDirectory());
        }
        return clusterId;
    }

    /** Replaces both files, unless the identity has {@code newClusterId} already. Blocks, and must precede {@link #load}. */
    void replaceCluster(long newClusterId, long diskId, DirectoryDelta content) {
        Identity identity = new Identity(newClusterId, environment.nodeId(), diskId);
        if (!identity.equals(readRecord(IDENTITY_FILE))) {
            writeBothFiles(new StoredDirectory(identity, content));
        }
    }

    /** Returns whether an earlier release, which may still have to start on this disk, wrote a file that {@link #load} has read. */
    public boolean hasReadFormat1() {
        return hasReadFormat1;
    }

    /** Returns the addresses that {@link #load} has found for this node itself. */
    public List<String> getStoredAddresses() {
        return storedAddresses;
    }

    /** Saves the directory and then the cluster ID. */
    public void saveIdentity(long newClusterId, Runnable onDurable) {
        clusterId = newClusterId;
        StoredDirectory stored = captureDirectory();
        environment.workers().execute(Workers.Priority.BACKGROUND, () -> {
            writeBothFiles(stored);
            environment.loop().execute(onDurable);
        });
    }

    /** Completes on the event loop after an attempt to save the directory as it is now, with whether it succeeded. */
    public CompletableFuture<Boolean> saveNow() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        waiters.add(result);
        saveIfChanged();
        return result;
    }

    public void saveIfChanged() {
        boolean areRoutesDue = directory.getSequence() != savedSequence
                && environment.loop().getNanoTime() - savedAtNanos >= ROUTE_SAVE_NANOS;
        boolean isDue = areRoutesDue || directory.getMembershipVersion() != savedMembershipVersion;
        if (isSaving || (!isDue && waiters.isEmpty())) {
            return;
        }
        isSaving = true;
        List<CompletableFuture<Boolean>> servedWaiters = List.copyOf(waiters);
        waiters.clear();
        StoredDirectory stored = captureDirectory();
        environment.workers().execute(Workers.Priority.BACKGROUND, () -> {
            boolean isSaved = tryWriteRecord(DIRECTORY_FILE, stored);
            environment.loop().execute(() -> {
                isSaving = false;
                savedSequence = isSaved ? savedSequence : -1;
                servedWaiters.forEach(waiter -> waiter.complete(isSaved));
                if (!waiters.isEmpty()) {
                    saveIfChanged();
                }
            });
        });
    }

    private void writeBothFiles(StoredDirectory stored) {
        try {
            writeRecord(DIRECTORY_FILE, stored);
            writeRecord(IDENTITY_FILE, stored.identity());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot save the cluster ID", e);
        }
    }

    private boolean tryWriteRecord(String name, Record value) {
        try {
            writeRecord(name, value);
            return true;
        } catch (IOException e) {
            LOGGER.warn("Cannot save {}; will retry: {}", name, e.toString());
            return false;
        }
    }

    private StoredDirectory captureDirectory() {
        markSaved();
        DirectoryDelta delta = directory.createFullDelta();
        List<MemberRecord> members = new ArrayList<>(delta.members());
        // The next start takes every stored record as accepted.
        members.replaceAll(directory::getAcceptedRecord);
        // No merge takes a record of version 0. It keeps this address also before the controller has published it.
        members.add(new MemberRecord(directory.getSelf(), 0));
        return new StoredDirectory(
                new Identity(
                        clusterId, environment.nodeId(), directory.getSelf().diskId()),
                new DirectoryDelta(delta.cursor(), members, delta.routes(), delta.metadata()));
    }

    private void markSaved() {
        savedSequence = directory.getSequence();
        savedMembershipVersion = directory.getMembershipVersion();
        savedAtNanos = environment.loop().getNanoTime();
    }

    private void writeRecord(String name, Record value) throws IOException {
        byte[] body = CODEC.encode(value);
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(FORMAT_VERSION)
                .putInt(Checksums.computeCrc32c(ByteBuffer.wrap(body)))
                .put(body);
        environment.disk().replaceFile(name, content.array());
    }

    /** Returns null for a missing or damaged file; other nodes have everything that it held. */
    private @Nullable Record readRecord(String name) {
        byte[] bytes;
        try {
            bytes = environment.disk().readFile(name);
        } catch (UnreadableFileException e) {
            LOGGER.warn("Ignoring {}: {}", name, e.getMessage());
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + name, e);
        }
        if (bytes == null) {
            return null;
        }
        ByteBuffer content = ByteBuffer.wrap(bytes);
        int version = bytes.length < HEADER_BYTES ? 0 : content.getInt();
        if (version < 1 || version > FORMAT_VERSION || content.getInt() != Checksums.computeCrc32c(content.slice())) {
            LOGGER.warn("Ignoring {}: it is damaged, or not of a format version from 1 to {}", name, FORMAT_VERSION);
            return null;
        }
        try {
            hasReadFormat1 |= version == 1;
            return (version == 1 ? DirectoryFormat1.DECODER : CODEC).decode(content);
        } catch (MalformedRecordException e) {
            LOGGER.warn("Ignoring {}: {}", name, e.getMessage());
            return null;
        }
    }
}
