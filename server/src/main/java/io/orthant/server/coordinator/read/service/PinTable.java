package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps evaluated versions for the later requests of a page, export or breakdown (I3). Only the event loop may call it.
 *
 * <p>A pin may vanish at any time; its coordinator then reads the range again or fails. That is what bounds it (I8): by
 * count, by expiry, and by a soft reference, since only the collector knows how much of a version's heap is shared.
 */
public final class PinTable {
    /** A reader may stall this long. It also delays the release of files that a compaction has replaced. */
    public static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** 300 exports of 400 ranges each, all evaluated here; about 20 MB of entries. */
    private static final int MAX_VERSION_COUNT = 131_072;

    private static final class Pin {
        final Map<PinnedVersion, SoftReference<RangeVersion>> versions = new HashMap<>();
        long expiryNanos;
    }

    private final EventLoop loop;

    /** In order of expiry. */
    private final LinkedHashMap<Long, Pin> pinsById = new LinkedHashMap<>();

    private int versionCount;

    public PinTable(EventLoop loop) {
        this.loop = loop;
    }

    public void start(Transport transport) {
        transport.register(Message.RenewPin.class, (_, message) -> {
            Pin pin = renewPin(message.pinId());
            if (pin != null) {
                // Reading a soft reference resets its age for the collector.
                pin.versions.values().forEach(SoftReference::get);
            }
        });
        transport.register(Message.ReleasePin.class, (_, message) -> releasePin(message.pinId()));
        loop.repeat(EXPIRY_NANOS / 8, this::evictPins);
    }

    void pinVersion(long pinId, PinnedVersion key, RangeVersion version) {
        if (pinsById.computeIfAbsent(pinId, _ -> new Pin()).versions.put(key, new SoftReference<>(version)) == null) {
            versionCount++;
        }
        renewPin(pinId);
        evictPins();
    }

    public @Nullable RangeVersion findVersion(long pinId, PinnedVersion key) {
        Pin pin = renewPin(pinId);
        SoftReference<RangeVersion> reference = pin == null ? null : pin.versions.get(key);
        return reference == null ? null : reference.get();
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
