package io.orthant.server.replica.range;

import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.tags.TagFormat3;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagVersions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A range's state of the staged commit, as checkpoints and snapshots store it. It is an optional entry in the metadata of
 * the {@link RangeImage}, so an image of disk format 1 needs no migration.
 */
public record TagImage(TagVersions versions, TagOperationRegistry registry) {
    private static final String METADATA_KEY = "tag-operations-4";
    private static final String FORMAT_3_KEY = "tag-operations";
    private static final RecordCodec CODEC = new RecordCodec(List.of(TagImage.class));
    private static final RecordCodec FORMAT_3_DECODER = CODEC.withPredecessors(TagFormat3.PREDECESSORS);
    private static final TagImage EMPTY = new TagImage(TagVersions.EMPTY, TagOperationRegistry.EMPTY);

    /** Decodes the entry of {@code metadata} and removes it. */
    static TagImage takeFrom(Map<String, String> metadata) {
        boolean isFormat3 = metadata.containsKey(FORMAT_3_KEY);
        String value = metadata.remove(isFormat3 ? FORMAT_3_KEY : METADATA_KEY);
        return value == null
                ? EMPTY
                : (TagImage) (isFormat3 ? FORMAT_3_DECODER : CODEC)
                        .decode(ByteBuffer.wrap(Base64.getDecoder().decode(value)));
    }

    /** Returns a copy of {@code metadata} with this image. */
    Map<String, String> addTo(Map<String, String> metadata) {
        Map<String, String> copy = new TreeMap<>(metadata);
        if (!equals(EMPTY)) {
            copy.put(METADATA_KEY, Base64.getEncoder().encodeToString(CODEC.encode(this)));
        }
        return copy;
    }

    /** Returns the size of the names and expressions in the entry, where Base64 takes 4 characters for 3 bytes. */
    long estimateEncodedBytes() {
        return (versions.estimateEncodedBytes() + registry.estimateEncodedBytes()) * 4 / 3;
    }

    /** Omits the records of completed operations. Replicas that were upgraded at different log indexes expire them at different ones. */
    public long computeDigest() {
        return Arrays.hashCode(CODEC.encode(new TagImage(versions.withForgottenId(versions.completedId()), registry)));
    }
}
