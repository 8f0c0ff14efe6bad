package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Scratch;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable version of all tags of one range. Any thread may read it. */
public final class RangeVersion {
    private final IdInterval interval;
    /** Oldest first. */
    final Layer[] layers;

    /** Shared by the versions of one store, as long as equal positions of their deltas imply equal content. */
    final Set<CachedTag> cachedTags;

    RangeVersion(IdInterval interval, Layer[] layers) {
        this(interval, layers, ConcurrentHashMap.newKeySet());
    }

    RangeVersion(IdInterval interval, Layer[] layers, Set<CachedTag> cachedTags) {
        this.cachedTags = cachedTags;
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
        return streamKeys(prefixKey, from);
    }

    /** Returns the version that {@link RangeStore#switchToStaged} would produce. It copies the staged tags. */
    public RangeVersion withSwitchedTags(List<TagSwitch> switches) {
        Layer[] extended = Arrays.copyOf(layers, layers.length + 1);
        extended[layers.length] = new Delta(getTopDelta().getPosition());
        RangeVersion version = new RangeVersion(interval, extended);
        for (TagSwitch tagSwitch : switches) {
            version = StagedTags.switchTags(version, tagSwitch);
        }
        return version;
    }

    Stream<TagKey> streamStagedKeys() {
        TagKey prefix = TagKey.of("").toStagedKey();
        return streamKeys(prefix, prefix);
    }

    /** Lists staged copies if {@code prefixKey} is a staged key, and ordinary tags otherwise. */
    Stream<TagKey> streamKeys(TagKey prefixKey, TagKey from) {
        NameMerger names = new NameMerger(List.of(layers), from);
        boolean isStaged = prefixKey.isInternal();
        boolean mayHaveDroppedTags = isStaged || hasTombstones();
        return Stream.iterate(
                        names.readNext(),
                        key -> key != null && key.isInternal() == isStaged && key.startsWith(prefixKey),
                        _ -> names.readNext())
                .map(Objects::requireNonNull)
                .filter(key ->
                        (!mayHaveDroppedTags && layers[names.getOldestLayer()] instanceof SegmentFile) || hasTag(key));
    }

    /** Returns a hash of the tags, the staged copies and the known users that does not depend on the layers. Reads all. */
    public long computeDigest() {
        TagCursor cursor = new TagCursor(new Scratch());
        return Stream.concat(Stream.concat(streamTags("", null), streamStagedKeys()), Stream.of(TagKey.KNOWN_USERS))
                .mapToLong(key -> computeTagDigest(cursor, key))
                .sum();
    }

    /** Compares all files with their checksums. Whoever stores what it has read calls this afterwards. */
    public void verifyFiles() throws CorruptSegmentException {
        for (Layer layer : layers) {
            if (layer instanceof SegmentFile file) {
                file.verify();
            }
        }
    }

    /** Returns the bytes of the containers and edits that reading {@code tag} involves, for the roofline of benchmarks. */
    public long computeTagBytes(String tag) {
        TagCursor cursor = new TagCursor(new Scratch());
        return sumChunks(cursor, TagKey.of(tag), _ -> cursor.getByteCount());
    }

    /** Loads each chunk of a tag into {@code cursor}, and sums the results of {@code measure} for their indexes. */
    long sumChunks(TagCursor cursor, TagKey key, LongUnaryOperator measure) {
        try {
            cursor.open(this, key);
            long sum = 0;
            for (long chunk = cursor.loadNextChunk(0);
                    chunk != TagCursor.NO_CHUNK;
                    chunk = cursor.loadNextChunk(chunk + 1)) {
                sum += measure.applyAsLong(chunk);
            }
            return sum;
        } finally {
            Reference.reachabilityFence(cursor);
        }
    }

    /** See {@link Layer#prefetch}. */
    int prefetchDeltas(TagKey[] keys) {
        int sum = 0;
        for (Layer layer : layers) {
            sum += layer instanceof Delta ? layer.prefetch(keys) : 0;
        }
        return sum;
    }

    int prefetchFiles(TagKey[] keys) {
        try {
            int sum = 0;
            for (Layer layer : layers) {
                sum += layer instanceof SegmentFile ? layer.prefetch(keys) : 0;
            }
            return sum;
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Returns false only if all data is in one file. */
    boolean isLayered() {
        return layers.length != 2 || layers[0] instanceof Delta || getTopDelta().getByteCount() > 0;
    }

    Delta getTopDelta() {
        return (Delta) layers[layers.length - 1];
    }

    boolean hasTombstones() {
        for (Layer layer : layers) {
            if (layer.hasTombstones()) {
                return true;
            }
        }
        return false;
    }

    private long computeTagDigest(TagCursor cursor, TagKey key) {
        long digest = sumChunks(cursor, key, chunk -> computeContainerDigest(chunk, cursor.readContainer()));
        for (byte next : key.name) {
            digest = mixDigest(digest, next);
        }
        return mixDigest(digest, key.name.length);
    }

    private static long computeContainerDigest(long chunkIndex, char[] container) {
        if (Containers.isEmpty(container)) {
            return 0;
        }
        long digest = mixDigest(0, chunkIndex);
        for (char unit : container) {
            digest = mixDigest(digest, unit);
        }
        return mixDigest(digest, container.length);
    }

    private static long mixDigest(long digest, long value) {
        return Long.rotateLeft((digest ^ value) * 0x9E3779B97F4A7C15L, 29) + 1;
    }
}
