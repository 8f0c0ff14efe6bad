package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Scratch;
import java.lang.ref.Reference;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable version of all tags of one range. Any thread may read it. */
public final class RangeVersion {
    private final IdInterval interval;
    /** Oldest first. */
    final Layer[] layers;

    RangeVersion(IdInterval interval, Layer[] layers) {
        this.interval = interval;
        this.layers = layers;
    }

    public IdInterval getInterval() {
        return interval;
    }

    public boolean hasTag(String tag) {
        return hasTag(TagKey.of(tag));
    }

    public boolean hasTag(TagKey key) {
        // Without tombstones any layer may answer, and the base file usually does.
        if (!hasTombstones() && layers[0].findState(key) == TagState.REPLACED) {
            return true;
        }
        for (int index = layers.length - 1; index >= 0; index--) {
            TagState state = layers[index].findState(key);
            if (state != null && state != TagState.REDUCED) {
                return state != TagState.DROPPED;
            }
        }
        return false;
    }

    public boolean hasTagWithPrefix(String prefix) {
        return streamTags(prefix, null).findFirst().isPresent();
    }

    /** Returns up to {@code limit} names from {@code fromTag} on (inclusive; null for the first), in code point order. */
    public List<String> listTags(String prefix, @Nullable String fromTag, int limit) {
        return streamTags(prefix, fromTag).limit(limit).map(TagKey::toString).toList();
    }

    /** Like {@link #listTags}, but lazy. */
    public Stream<TagKey> streamTags(String prefix, @Nullable String fromTag) {
        TagKey prefixKey = TagKey.of(prefix);
        TagKey from = fromTag == null ? prefixKey : Collections.max(List.of(prefixKey, TagKey.of(fromTag)));
        NameMerger names = new NameMerger(List.of(layers), from);
        boolean mayHaveDroppedTags = hasTombstones();
        return Stream.iterate(
                        names.readNext(),
                        key -> key != null && !key.isInternal() && key.startsWith(prefixKey),
                        _ -> names.readNext())
                .map(Objects::requireNonNull)
                .filter(key ->
                        (!mayHaveDroppedTags && layers[names.getOldestLayer()] instanceof SegmentFile) || hasTag(key));
    }

    /** Overlaps the cache misses of opening cursors on {@code keys}. The result means nothing, but must be consumed. */
    public int prefetch(TagKey[] keys) {
        int sum = 0;
        for (Layer layer : layers) {
            sum += layer.prefetch(keys);
        }
        Reference.reachabilityFence(this);
        return sum;
    }

    /** Returns a hash of the tags, their members and the known users that does not depend on the layers. Reads all. */
    public long computeDigest() {
        TagCursor cursor = new TagCursor(new Scratch());
        long digest = 0;
        Iterator<TagKey> keys = Stream.concat(streamTags("", null), Stream.of(TagKey.KNOWN_USERS))
                .iterator();
        while (keys.hasNext()) {
            TagKey key = keys.next();
            digest = mixDigest(digest, ~key.name.length);
            for (byte next : key.name) {
                digest = mixDigest(digest, next);
            }
            cursor.open(this, key);
            for (long chunk = cursor.loadNextChunk(0);
                    chunk != TagCursor.NO_CHUNK;
                    chunk = cursor.loadNextChunk(chunk + 1)) {
                char[] container = cursor.readContainer();
                if (!Containers.isEmpty(container)) {
                    digest = mixDigest(mixDigest(digest, chunk), container.length);
                    for (char unit : container) {
                        digest = mixDigest(digest, unit);
                    }
                }
            }
        }
        Reference.reachabilityFence(cursor);
        return digest;
    }

    /** Returns the bytes of the containers and edits that reading {@code tag} involves. */
    public long computeTagBytes(String tag) {
        return sumChunks(TagKey.of(tag), TagCursor::getByteCount);
    }

    long sumChunks(TagKey key, ToLongFunction<TagCursor> measure) {
        TagCursor cursor = new TagCursor(new Scratch());
        cursor.open(this, key);
        long sum = 0;
        for (long chunk = cursor.loadNextChunk(0);
                chunk != TagCursor.NO_CHUNK;
                chunk = cursor.loadNextChunk(chunk + 1)) {
            sum += measure.applyAsLong(cursor);
        }
        Reference.reachabilityFence(cursor);
        return sum;
    }

    boolean hasTombstones() {
        for (Layer layer : layers) {
            if (layer.hasTombstones()) {
                return true;
            }
        }
        return false;
    }

    private static long mixDigest(long digest, long value) {
        return Long.rotateLeft((digest ^ value) * 0x9E3779B97F4A7C15L, 29) + 1;
    }
}
