package io.orthant.server.replica.range;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.server.replica.definitions.RangeDefinitions;
import io.orthant.server.replica.streams.StreamTable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A range's replicated state at one applied index: the unit of checkpoints and snapshots.
 *
 * @param term that of the entry at {@code index}
 * @param clockMillis the range's own clock, by which producers and tags expire
 */
public record RangeImage(
        long index,
        long term,
        RangeDescriptor descriptor,
        long clockMillis,
        List<Producer> producers,
        Map<String, String> metadata,
        List<StoredFile> files) {

    /** Shares what splits and operations on whole tags have copied to many ranges, so that a start needs no more heap than before it. */
    public RangeImage {
        producers = ProducerList.copyOf(producers);
        metadata = ImageMetadata.copyOf(metadata);
    }

    /** @param count null if the write of {@code sequence} had the count 0 */
    public record Producer(
            String producerId,
            long sequence,
            long clockMillis,
            @Nullable StoredCount count) {
        public Producer(String producerId, long sequence, long clockMillis) {
            this(producerId, sequence, clockMillis, null);
        }
    }

    public record StoredFile(String name, long size) {}

    public static RangeImage createEmpty(RangeDescriptor descriptor) {
        return new RangeImage(0, 0, descriptor, 0, List.of(), Map.of(), List.of());
    }

    /** The system range has no IDs, so its store stays empty whatever its interval is. */
    public IdInterval getStoreInterval() {
        return descriptor.interval().isEmpty() ? IdInterval.ALL : descriptor.interval();
    }

    /** Returns the size in the log or in a message of the parts that can be large. */
    public long estimateEncodedBytes() {
        return ProducerList.copyOf(producers).getEncodedBytes()
                + ImageMetadata.copyOf(metadata).getTagBytes()
                + getDefinitions().estimateEncodedBytes()
                + ImageMetadata.copyOf(metadata).getAttributes().erasures().estimateTextBytes()
                + StreamTable.getEncodedBytes(ImageMetadata.copyOf(metadata).getPlainEntries());
    }

    public RangeDefinitions getDefinitions() {
        return ImageMetadata.copyOf(metadata).getDefinitions();
    }

    public RangeImage withDefinitions(RangeDefinitions definitions) {
        ImageMetadata newMetadata = ImageMetadata.copyOf(metadata).withDefinitions(definitions);
        return new RangeImage(index, term, descriptor, clockMillis, producers, newMetadata, files);
    }

    public RangeImage withFiles(List<SegmentFile> segmentFiles) {
        List<StoredFile> storedFiles = segmentFiles.stream()
                .map(file -> new StoredFile(file.getName(), file.getByteCount()))
                .toList();
        return new RangeImage(index, term, descriptor, clockMillis, producers, metadata, storedFiles);
    }
}
