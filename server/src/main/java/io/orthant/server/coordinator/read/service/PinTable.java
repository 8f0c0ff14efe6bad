package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.storage.HeapFootprint;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.Workers;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps evaluated versions for the later requests of a page, export or breakdown (I3). Only the event loop may call it.
 *
 * <p>A pin may vanish at any time; its coordinator then reads the range again or fails. That is what bounds it (I8): by
 * count, by expiry, by the Java heap that only pins hold, and by the budget of native memory, since updates copy the blocks that a pin holds.
 */
public final class PinTable {
    /** A reader may stall this long. It also delays the release of files that a compaction has replaced. */
    public static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** 300 exports of 400 ranges each, all evaluated here; about 20 MB of entries. */
    private static final int MAX_VERSION_COUNT = 131_072;

    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A measurement visits all versions, so one runs early only once the new ones may take this fraction of the limit. */
    private static final int UNMEASURED_DIVISOR = 8;

    private static final class Pin {
        final Map<PinnedVersion, RangeVersion> versions = new HashMap<>();

        /** The stream positions of each version, if a backup may read it. */
        final Map<PinnedVersion, ReadView> views = new HashMap<>(0);

        long expiryNanos;
    }

    private final Environment environment;
    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final MemoryPool memory;

    /** In order of expiry. */
    private final LinkedHashMap<Long, Pin> pinsById = new LinkedHashMap<>();

    /** The version of each interval that was pinned last, while it stays pinned. */
    private final Map<IdInterval, RangeVersion> lastVersions = new HashMap<>();

    private int versionCount;
    private long unmeasuredBytes;

    public PinTable(Environment environment, LocalReplicas replicas) {
        this.replicas = replicas;
        memory = environment.getPool(MemoryUse.PINS);
        this.environment = environment;
        loop = environment.loop();
    }

    public void start(Transport transport) {
        environment.metrics().gauge("orthant.read.pinned.versions", this, table -> table.versionCount);
        transport.register(Message.RenewPin.class, (_, message) -> renewPin(message.pinId()));
        transport.register(Message.ReleasePin.class, (_, message) -> releasePin(message.pinId()));
        loop.repeat(CHECK_PERIOD_NANOS, () -> {
            evictPins();
            enforceHeapLimit();
            // The oldest pins hold the most copies.
            for (int count = environment.nativeHeap().isExhausted() ? Math.ceilDiv(pinsById.size(), 8) : 0;
                    count > 0;
                    count--) {
                releasePin(pinsById.firstEntry().getKey());
            }
        });
    }

    /** Takes over a reference to {@code version}. */
    void pinVersion(long pinId, PinnedVersion key, RangeVersion version) {
        HeapFootprint footprint = new HeapFootprint();
        RangeVersion lastVersion = lastVersions.put(key.interval(), version);
        if (lastVersion != null) {
            // Charging these shared parts again could cause several measurements for each query.
            footprint.addRowsAndFiles(lastVersion);
        }
        unmeasuredBytes += footprint.addVersion(version);
        RangeVersion replaced =
                pinsById.computeIfAbsent(pinId, _ -> new Pin()).versions.put(key, version);
        if (replaced == null) {
            versionCount++;
        } else {
            replaced.release();
        }
        renewPin(pinId);
        evictPins();
        if (unmeasuredBytes > memory.getLimitBytes() / UNMEASURED_DIVISOR) {
            enforceHeapLimit();
        }
    }

    /** Call it after {@link #pinVersion}. */
    void pinView(long pinId, PinnedVersion key, ReadView view) {
        Pin pin = pinsById.get(pinId);
        if (pin != null) {
            pin.views.put(key, view.withoutData());
        }
    }

    public @Nullable ReadView takeView(long pinId, PinnedVersion key) {
        Pin pin = pinsById.get(pinId);
        return pin == null ? null : pin.views.remove(key);
    }

    /** The caller must retain the version to use it after the current task of the event loop. */
    @Nullable
    RangeVersion findVersion(long pinId, PinnedVersion key) {
        Pin pin = renewPin(pinId);
        return pin == null ? null : pin.versions.get(key);
    }

    /** Removes a version from its pin, and returns it for the caller to release. */
    public @Nullable RangeVersion takeVersion(long pinId, PinnedVersion key) {
        Pin pin = renewPin(pinId);
        RangeVersion version = pin == null ? null : pin.versions.remove(key);
        if (version != null) {
            versionCount--;
            lastVersions.remove(key.interval(), version);
        }
        return version;
    }

    private @Nullable Pin renewPin(long pinId) {
        Pin pin = pinsById.get(pinId);
        if (pin != null) {
            pin.expiryNanos = loop.getNanoTime() + EXPIRY_NANOS;
            pinsById.putLast(pinId, pin);
        }
        return pin;
    }

    private void releasePin(long pinId) {
        Pin pin = pinsById.remove(pinId);
        if (pin != null) {
            versionCount -= pin.versions.size();
            pin.versions.forEach((key, version) -> lastVersions.remove(key.interval(), version));
            environment
                    .workers()
                    .execute(Workers.Priority.WRITE, () -> pin.versions.values().forEach(RangeVersion::release));
        }
    }

    /** Keeps the pin that was used last, and the next ones that fit. What they share with the current versions is free, unless those are being edited. */
    private void enforceHeapLimit() {
        unmeasuredBytes = 0;
        if (pinsById.size() <= 1) {
            memory.setUsedBytes(0);
            return;
        }
        HeapFootprint footprint = new HeapFootprint();
        for (LocalReplica replica : replicas.getReplicas()) {
            try (ViewLease lease = replica.tryLeaseView()) {
                if (lease != null) {
                    footprint.addVersion(lease.getView().data());
                }
            }
        }
        long limitBytes = memory.getLimitBytes();
        long byteCount = 0;
        int keptCount = 0;
        for (Pin pin : pinsById.reversed().values()) {
            for (RangeVersion version : pin.versions.values()) {
                byteCount += footprint.addVersion(version);
            }
            if (byteCount > limitBytes) {
                break;
            }
            keptCount++;
        }
        memory.setUsedBytes(Math.min(byteCount, limitBytes));
        while (pinsById.size() > Math.max(1, keptCount)) {
            releasePin(pinsById.firstEntry().getKey());
        }
    }

    private void evictPins() {
        while (!pinsById.isEmpty()
                && (versionCount > MAX_VERSION_COUNT
                        || loop.getNanoTime() - pinsById.firstEntry().getValue().expiryNanos >= 0)) {
            releasePin(pinsById.firstEntry().getKey());
        }
    }
}
