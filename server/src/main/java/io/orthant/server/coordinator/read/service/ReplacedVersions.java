package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.ReadTags;
import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.coordinator.read.protocol.VersionLimit;
import io.orthant.server.replica.LocalReplica;
import io.orthant.server.replica.LocalReplicas;
import io.orthant.server.replica.ReadView;
import io.orthant.server.replica.ReconciliationKeys;
import io.orthant.server.replica.ViewLease;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagVersions;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the version of a range that a save, replace or drop ends, while a read has asked for its tags. Any thread may call it.
 *
 * <p>A version may vanish at any time; its reader then sees the newer one, and repeats or fails. That is what bounds them (I8): by
 * bytes, by age, and by the budget of native memory. See journal/bug-reads-fail-beside-saves.md.
 */
public final class ReplacedVersions {
    /** A version holds deleted users and replaced files, which must leave within an hour. */
    private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RENEWAL_PERIOD_NANOS = PinTable.EXPIRY_NANOS / 8;
    private static final int HEAP_DIVISOR = 8;

    /** The readers and limits, whose tags take a few KB each. */
    private static final int MAX_REQUEST_COUNT = 1_024;

    private record Reader(ReadTags tags, long expiryNanos) {}

    /** A restore or a loss of entries starts another history. */
    private record History(long restoreVersion, long reconciledOperationId) {
        static History of(ReadView view) {
            return new History(
                    RestoreVersions.readVersion(view.metadata()), ReconciliationKeys.readOperationId(view.metadata()));
        }
    }

    /** {@code view} has only {@code tags}, as they were before the switch of {@code operationId}, and no metadata. */
    private record Version(
            LocalReplica replica,
            ReadTags tags,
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
            return limit.isExceededBy(operationId, view.tagVersions()) && tags.equals(limit.tags());
        }
    }

    private final Environment environment;
    private final LocalReplicas replicas;
    private final long maxBytes;

    /** The reads that do not know their limit yet, and so need every version. */
    private final Map<Long, Reader> readersById = new LinkedHashMap<>();

    /** Each limit needs one version per range. */
    private final Map<VersionLimit, Long> renewalNanosByLimit = new LinkedHashMap<>();

    /** The oldest first. */
    private final List<Version> versions = new ArrayList<>();

    private long totalBytes;

    public ReplacedVersions(Environment environment, LocalReplicas replicas) {
        this.environment = environment;
        this.replicas = replicas;
        maxBytes = environment.heapBytes() / HEAP_DIVISOR;
    }

    /** Only the event loop may call it. */
    public void start(Transport transport) {
        environment.metrics().gauge("orthant.read.replaced.bytes", this, ReplacedVersions::getTotalBytes);
        transport.register(Message.KeepVersions.class, (_, message) -> addReader(message));
        transport.register(Message.ReleaseVersions.class, (_, message) -> removeReader(message));
        replicas.getReplicas().forEach(this::observeReplica);
        replicas.addChangeListener(this::observeReplica);
        environment.loop().repeat(CHECK_PERIOD_NANOS, this::releaseUnneededVersions);
    }

    /** Returns true at most once per renewal period of {@code limit}, whichever node has renewed it. */
    public synchronized boolean tryStartRenewal(VersionLimit limit) {
        Long renewalNanos = renewalNanosByLimit.get(limit);
        return renewalNanos != null
                && getNanoTime() - renewalNanos >= RENEWAL_PERIOD_NANOS
                && renewalNanosByLimit.replace(limit, renewalNanos, getNanoTime());
    }

    /** Returns a source of the version within {@code limit} if one is kept, and otherwise of the version of {@code source}. */
    ViewSource limitSource(ViewSource source, LocalReplica replica, VersionLimit limit) {
        return () -> {
            ViewLease lease = source.leaseView();
            ReadView limited = lease == null ? null : retainView(replica, limit, lease.getView());
            if (lease == null || limited == null) {
                return lease;
            }
            lease.close();
            return ViewLease.of(limited);
        };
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
                version.view.tagVersions(),
                current.tagRegistry(),
                current.clockMillis());
    }

    private @Nullable Version findVersion(LocalReplica replica, VersionLimit limit) {
        return versions.stream()
                .filter(version -> version.replica.equals(replica) && version.matchesLimit(limit))
                .findFirst()
                .orElse(null);
    }

    private void observeReplica(LocalReplica replica) {
        replica.setSwitchListener((before, change) -> {
            for (ReadTags tags : listNeededTags(replica, before.tagVersions(), change)) {
                RangeVersion data = before.data().retainTags(tags.tags());
                addVersion(new Version(
                        replica,
                        tags,
                        change.operationId(),
                        new ReadView(
                                before.descriptor(),
                                before.appliedIndex(),
                                0,
                                data,
                                Map.of(),
                                before.tagVersions(),
                                TagOperationRegistry.EMPTY,
                                0),
                        History.of(before),
                        data.estimateTagBytes() + before.tagVersions().estimateEncodedBytes(),
                        getNanoTime()));
            }
        });
    }

    private synchronized List<ReadTags> listNeededTags(LocalReplica replica, TagVersions before, TagChange change) {
        List<ReadTags> needed = new ArrayList<>();
        readersById.values().forEach(reader -> needed.add(reader.tags));
        for (VersionLimit limit : renewalNanosByLimit.keySet()) {
            if (limit.tags().isChangedBy(change)
                    && limit.isExceededBy(change.operationId(), before)
                    && findVersion(replica, limit) == null) {
                needed.add(limit.tags());
            }
        }
        return needed.stream()
                .distinct()
                .filter(tags -> tags.isChangedBy(change))
                .toList();
    }

    /** A reader most likely needs a recent version, so the oldest that no limit needs make room. */
    private synchronized void addVersion(Version added) {
        if (totalBytes + added.byteCount > maxBytes && added.byteCount <= maxBytes && !readersById.isEmpty()) {
            Set<Version> limited = listLimitedVersions();
            releaseVersions(version -> totalBytes + added.byteCount > maxBytes && !limited.contains(version));
        }
        if (totalBytes + added.byteCount > maxBytes) {
            added.view.data().release();
        } else {
            versions.add(added);
            totalBytes += added.byteCount;
        }
    }

    private synchronized void addReader(Message.KeepVersions message) {
        if (hasRoomForRequest()) {
            readersById.put(
                    message.readerId(),
                    new Reader(
                            message.tags(), getNanoTime() + Math.min(message.timeoutNanos(), PinTable.EXPIRY_NANOS)));
        }
    }

    private synchronized void removeReader(Message.ReleaseVersions message) {
        readersById.remove(message.readerId());
        VersionLimit limit = message.keptLimit();
        if (limit != null && (hasRoomForRequest() || renewalNanosByLimit.containsKey(limit))) {
            renewalNanosByLimit.put(limit, getNanoTime());
        }
    }

    private boolean hasRoomForRequest() {
        return readersById.size() + renewalNanosByLimit.size() < MAX_REQUEST_COUNT;
    }

    private synchronized void releaseUnneededVersions() {
        long now = getNanoTime();
        readersById.values().removeIf(reader -> now - reader.expiryNanos >= 0);
        renewalNanosByLimit.values().removeIf(renewalNanos -> now - renewalNanos >= PinTable.EXPIRY_NANOS);
        if (versions.isEmpty()) {
            return;
        }
        boolean isExhausted = environment.nativeHeap().isExhausted();
        Set<Version> limited = listLimitedVersions();
        Set<ReadTags> readTags =
                Set.copyOf(readersById.values().stream().map(Reader::tags).toList());
        releaseVersions(version -> isExhausted
                || !version.replica.equals(
                        replicas.findReplica(version.view.descriptor().getRangeId()))
                || now - version.keptNanos >= MAX_AGE_NANOS
                || !(limited.contains(version) || readTags.contains(version.tags)));
    }

    /** Returns the versions that {@link #findVersion} selects for any limit. */
    private Set<Version> listLimitedVersions() {
        Map<ReadTags, List<Version>> versionsByTags = new LinkedHashMap<>();
        versions.forEach(version -> versionsByTags
                .computeIfAbsent(version.tags, _ -> new ArrayList<>())
                .add(version));
        Set<Version> limited = Collections.newSetFromMap(new IdentityHashMap<>());
        for (VersionLimit limit : renewalNanosByLimit.keySet()) {
            Map<LocalReplica, Version> firstByReplica = new LinkedHashMap<>();
            for (Version version : versionsByTags.getOrDefault(limit.tags(), List.of())) {
                if (limit.isExceededBy(version.operationId, version.view.tagVersions())) {
                    firstByReplica.putIfAbsent(version.replica, version);
                }
            }
            limited.addAll(firstByReplica.values());
        }
        return limited;
    }

    private void releaseVersions(Predicate<Version> filter) {
        List<RangeVersion> released = new ArrayList<>();
        for (Iterator<Version> iterator = versions.iterator(); iterator.hasNext(); ) {
            Version version = iterator.next();
            if (filter.test(version)) {
                iterator.remove();
                totalBytes -= version.byteCount;
                released.add(version.view.data());
            }
        }
        if (!released.isEmpty()) {
            environment.workers().execute(Workers.Priority.WRITE, () -> released.forEach(RangeVersion::release));
        }
    }

    private synchronized long getTotalBytes() {
        return totalBytes;
    }

    private long getNanoTime() {
        return environment.loop().getNanoTime();
    }
}
