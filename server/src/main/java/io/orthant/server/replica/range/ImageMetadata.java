package io.orthant.server.replica.range;

import io.orthant.server.replica.definitions.RangeDefinitions;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The metadata of a {@link RangeImage}, which encodes its attributes, {@link TagImage} and definitions only while it is read. Every range keeps its last
 * image on the heap, and the encoding would hold a separate copy of the same tag names for each. Immutable.
 */
public final class ImageMetadata extends AbstractMap<String, String> {
    private final Map<String, String> plainEntries;
    private final RangeAttributes attributes;
    private final TagImage tags;
    private final RangeDefinitions definitions;
    private volatile long tagBytes = -1;

    public ImageMetadata(
            Map<String, String> plainEntries, RangeAttributes attributes, TagImage tags, RangeDefinitions definitions) {
        this.plainEntries = plainEntries;
        this.attributes = attributes;
        this.tags = tags;
        this.definitions = definitions;
    }

    public static ImageMetadata copyOf(Map<String, String> metadata) {
        if (metadata instanceof ImageMetadata decoded) {
            return decoded;
        }
        NavigableMap<String, String> entries = new TreeMap<>(metadata);
        TagImage tags = TagImage.takeFrom(entries);
        RangeDefinitions definitions = RangeDefinitions.takeFrom(entries);
        RangeAttributes attributes = RangeAttributes.takeFrom(entries);
        return new ImageMetadata(Collections.unmodifiableMap(entries), attributes, tags, definitions);
    }

    /** Returns the entries other than those of the tags and the definitions. */
    public Map<String, String> getPlainEntries() {
        return plainEntries;
    }

    public RangeAttributes getAttributes() {
        return attributes;
    }

    public ImageMetadata withAttributes(RangeAttributes newAttributes) {
        return new ImageMetadata(plainEntries, newAttributes, tags, definitions);
    }

    public TagImage getTags() {
        return tags;
    }

    public RangeDefinitions getDefinitions() {
        return definitions;
    }

    ImageMetadata withDefinitions(RangeDefinitions newDefinitions) {
        return new ImageMetadata(plainEntries, attributes, tags, newDefinitions);
    }

    long getTagBytes() {
        if (tagBytes < 0) {
            tagBytes = tags.estimateEncodedBytes();
        }
        return tagBytes;
    }

    @Override
    public Set<Entry<String, String>> entrySet() {
        Map<String, String> entries = tags.addTo(plainEntries);
        attributes.writeTo(entries);
        definitions.writeTo(entries);
        return Collections.unmodifiableMap(entries).entrySet();
    }
}
