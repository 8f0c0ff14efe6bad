package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.ReadTags;
import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.coordinator.read.protocol.VersionLimit;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeAttributes;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.Workers;
import io.orthant.server.transport.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the version of a range that a save, replace or drop ends, while a running read has asked for its tags. Any thread may call it.
 *
 * <p>A version serves only the reads that were running at its switch, since it lacks later updates and deletions. It may vanish at
 * any time; its reader then sees the newer one, and repeats or fails. That is what bounds them (I8): by bytes, by count, by the
 * readers' timeouts, and by the budget of native memory. See journal/bugs/reads-fail-beside-saves.md.
 */
public final class ReplacedVersions {
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the scan of a lookup, which holds the monitor. */
    private static final int MAX_VERSION_COUNT = 4_096;

    /** Bounds the heap of the readers' tag names, and the work of a switch, which visits all of them. */
    private static final long MAX_READER_BYTES = 2 << 20;

    private static final int READER_HEAP_BYTES = 512;
    private static final int NAME_HEAP_BYTES = 64;
    private static final int VERSION_HEAP_BYTES = 2 << 10;
    private static final int READER_ID_HEAP_BYTES = 48;

    private record Reader(long readerId, ReadTags tags, long byteCount, long startNanos, long expiryNanos) {}

    /** A restore or a loss of entries starts another history. */
    private record History(long restoreVersion, long reconciledOperationId) {
        static History of(ReadView view) {
            return new History(
                    RestoreVersions.readVersion(view.attributes().fence()),
                    view.attributes().reconciledOperationId());
        }
    }

    /** {@code view} has only the tags of {@code readerIds}, as they were before the switch of {@code operationId}, and no metadata. */
    private record Version(
            LocalReplica replica,
            Set<Long> readerIds,
            long operationId,
            ReadView view,
            History history,
            long byteCount,
            long keptNanos) {
        /** After a split, this version still has all users of {@code current}. */
        boolean precedesView(ReadView current) {
            return view.appliedIndex() < current.appliedIndex()
                    && view.descriptor()
                            .interval()
                            .contains(current.descriptor().interval())
                    && history.equals(History.of(current));
        }

        boolean matchesLimit(VersionLimit limit) {
            return readerIds.contains(limit.readerId()) && limit.isExceededBy(operationId, view.tagVersions());
        }
    }

    private final Environment environment;
    private final LocalReplicas replicas;
    private final MemoryPool memory;

    /** The oldest first. */
    private final Map<Long, Reader> readersById = new LinkedHashMap<>();

    /** The oldest first. */
    private final Deque<Version> versions = new ArrayDeque<>();

    private long readerBytes;

    public ReplacedVersions(Environment environment, LocalReplicas replicas) {
        this.environment = environment;
        this.replicas = replicas;
        memory = environment.getPool(MemoryUse.REPLACED_VERSIONS);
    }

    /** Only the event loop may call it. */
    public void start(Transport transport) {
        environment.metrics().gauge("orthant.read.replaced.bytes", memory, MemoryPool::getUsedBytes);
        transport.register(Message.KeepVersions.class, (_, message) -> addReader(message));
        transport.register(Message.ReleaseVersions.class, (_, message) -> removeReader(message.readerId()));
        replicas.getReplicas().forEach(this::observeReplica);
        replicas.addChangeListener(this::observeReplica);
        environment.loop().repeat(CHECK_PERIOD_NANOS, this::releaseUnneededVersions);
    }

    /** Returns a source of the version within {@code limit} if one is kept, and otherwise of the version of {@code source}. */
    ViewSource limitSource(ViewSource source, LocalReplica replica, VersionLimit limit) {
        return () -> source.leaseView().<@Nullable ViewLease>thenApply(lease -> {
            ReadView limited = lease == null ? null : retainView(replica, limit, lease.getView());
            if (lease == null || limited == null) {
                return lease;
            }
            lease.close();
            return ViewLease.of(limited);
        });
    }

    /** The result has the index and the descriptor of {@code current}, which the quorum confirms. */
    private synchronized @Nullable ReadView retainView(LocalReplica replica, VersionLimit limit, ReadView current) {
        Version version = findVersion(replica, limit);
        if (version == null || !version.precedesView(current)) {
            return null;
        }
        return new ReadView(
                current.descriptor(),
                current.appliedIndex(),
                current.leaderTerm(),
                version.view.data().retain(),
                current.metadata(),
                current.attributes(),
                version.view.tagVersions(),
                current.tagRegistry(),
                version.view.streams(),
                current.catalog(),
                current.clockMillis());
    }

    private @Nullable Version findVersion(LocalReplica replica, VersionLimit limit) {
        return versions.stream()
                .filter(version -> version.replica.equals(replica) && version.matchesLimit(limit))
                .findFirst()
                .orElse(null);
    }

    private void observeReplica(LocalReplica replica) {
        replica.setSwitchListener((before, change) -> keepVersion(replica, before, change));
    }

    /** Makes one fork for all readers, outside the monitor. */
    private void keepVersion(LocalReplica replica, ReadView before, TagChange change) {
        List<Reader> readers = listReaders().stream()
                .filter(reader -> reader.tags.isChangedBy(change))
                .toList();
        if (readers.isEmpty()) {
            return;
        }
        List<TagSet> tagSets =
                readers.stream().map(reader -> reader.tags.tags()).toList();
        TagSet tags = new TagSet(
                tagSets.stream()
                        .flatMap(tagSet -> tagSet.names().stream())
                        .distinct()
                        .toList(),
                tagSets.stream()
                        .flatMap(tagSet -> tagSet.prefixes().stream())
                        .distinct()
                        .toList());
        RangeVersion data = before.data().retainTags(tags);
        addVersion(new Version(
                replica,
                readers.stream().map(Reader::readerId).collect(Collectors.toUnmodifiableSet()),
                change.operationId(),
                new ReadView(
                        before.descriptor(),
                        before.appliedIndex(),
                        0,
                        data,
                        Map.of(),
                        RangeAttributes.INITIAL,
                        before.tagVersions(),
                        TagOperationRegistry.EMPTY,
                        before.streams(),
                        before.catalog(),
                        0),
                History.of(before),
                VERSION_HEAP_BYTES
                        + (long) READER_ID_HEAP_BYTES * readers.size()
                        + data.estimateTagBytes()
                        + before.tagVersions().estimateHeapBytes(),
                getNanoTime()));
    }

    private synchronized List<Reader> listReaders() {
        return List.copyOf(readersById.values());
    }

    /** A reader most likely needs a recent version, so the oldest make room. */
    private synchronized void addVersion(Version added) {
        if (added.byteCount > memory.getLimitBytes()) {
            added.view.data().release();
            return;
        }
        versions.add(added);
        memory.addBytes(added.byteCount);
        if (isOverLimit()) {
            releaseVersions(_ -> isOverLimit());
        }
    }

    private boolean isOverLimit() {
        return memory.isOverLimit() || versions.size() > MAX_VERSION_COUNT;
    }

    private synchronized void addReader(Message.KeepVersions message) {
        TagSet tags = message.tags().tags();
        long byteCount = READER_HEAP_BYTES
                + Stream.concat(tags.names().stream(), tags.prefixes().stream())
                        .mapToLong(name -> NAME_HEAP_BYTES + (long) Character.BYTES * name.length())
                        .sum();
        if (readerBytes + byteCount <= MAX_READER_BYTES && !readersById.containsKey(message.readerId())) {
            long now = getNanoTime();
            long expiryNanos = now + Math.min(message.timeoutNanos(), PinTable.EXPIRY_NANOS);
            readersById.put(
                    message.readerId(), new Reader(message.readerId(), message.tags(), byteCount, now, expiryNanos));
            readerBytes += byteCount;
        }
    }

    private synchronized void removeReader(long readerId) {
        Reader reader = readersById.remove(readerId);
        if (reader != null) {
            readerBytes -= reader.byteCount;
        }
    }

    private synchronized void releaseUnneededVersions() {
        long now = getNanoTime();
        listReaders().stream()
                .filter(reader -> now - reader.expiryNanos >= 0)
                .forEach(reader -> removeReader(reader.readerId));
        if (versions.isEmpty()) {
            return;
        }
        if (readersById.isEmpty() || environment.nativeHeap().isExhausted()) {
            releaseVersions(_ -> true);
            return;
        }
        long oldestStartNanos = readersById.values().iterator().next().startNanos;
        releaseVersions(version -> isOverLimit()
                || version.keptNanos - oldestStartNanos < 0
                || !version.replica.equals(
                        replicas.findReplica(version.view.descriptor().getRangeId())));
    }

    private void releaseVersions(Predicate<Version> filter) {
        List<RangeVersion> released = new ArrayList<>();
        for (Iterator<Version> iterator = versions.iterator(); iterator.hasNext(); ) {
            Version version = iterator.next();
            if (filter.test(version)) {
                iterator.remove();
                memory.addBytes(-version.byteCount);
                released.add(version.view.data());
            }
        }
        if (!released.isEmpty()) {
            environment.workers().execute(Workers.Priority.WRITE, () -> released.forEach(RangeVersion::release));
        }
    }

    private long getNanoTime() {
        return environment.loop().getNanoTime();
    }
}
