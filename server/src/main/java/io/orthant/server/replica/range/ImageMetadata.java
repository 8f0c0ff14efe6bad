package io.orthant.server.replica.range;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The metadata of a {@link RangeImage}, which encodes its {@link TagImage} only while it is read. Every range keeps its last
 * image on the heap, and the encoding would hold a separate copy of the same tag names for each. Immutable.
 */
public final class ImageMetadata extends AbstractMap<String, String> {
    private final Map<String, String> plainEntries;
    private final TagImage tags;
    private volatile long tagBytes = -1;

    public ImageMetadata(Map<String, String> plainEntries, TagImage tags) {
        this.plainEntries = plainEntries;
        this.tags = tags;
    }

    public static ImageMetadata copyOf(Map<String, String> metadata) {
        if (metadata instanceof ImageMetadata decoded) {
            return decoded;
        }
        Map<String, String> entries = new TreeMap<>(metadata);
        TagImage tags = TagImage.takeFrom(entries);
        return new ImageMetadata(Collections.unmodifiableMap(entries), tags);
    }

    /** Returns the entries other than that of the tags. */
    public Map<String, String> getPlainEntries() {
        return plainEntries;
    }

    public TagImage getTags() {
        return tags;
    }

    long getTagBytes() {
        if (tagBytes < 0) {
            tagBytes = tags.estimateEncodedBytes();
        }
        return tagBytes;
    }

    @Override
    public Set<Entry<String, String>> entrySet() {
        return Collections.unmodifiableMap(tags.addTo(plainEntries)).entrySet();
    }
}
