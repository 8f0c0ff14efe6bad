package io.orthant.server.replica.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.orthant.raft.Entry;
import io.orthant.server.codec.Checksums;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.RangeDefinitions;
import io.orthant.server.replica.range.LogRecords.ImageDefinitions;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.LogRecords.SharedText;
import io.orthant.server.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the definitions out of the images of a log batch, and writes each of their chunks and staged updates once per log file.
 * Only the log's thread may call it.
 */
final class SharedDefinitionsWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedDefinitionsWriter.class);

    /** A batch with copies must leave as much space as they take, up to this, for the batches that follow it. */
    private static final long MAX_MARGIN_BYTES = 32 << 20;

    private final Disk disk;

    /** By SHA-256, so that replaced definitions leave the heap. */
    private final Map<String, Integer> indexesByDigest = new HashMap<>();

    private long fileNumber;

    SharedDefinitionsWriter(Disk disk) {
        this.disk = disk;
    }

    /**
     * Returns the records to write in place of {@code batch}.
     *
     * @param keepsFormatOf040 whether release 0.4.0 must be able to read them. It is ignored for a batch that the disk has no space
     *     for in that format
     */
    List<Record> shareDefinitions(long batchFileNumber, List<Record> batch, boolean keepsFormatOf040)
            throws IOException {
        if (batch.stream().noneMatch(SharedDefinitionsWriter::hasDefinitions)
                || (keepsFormatOf040 && fitsWithCopies(batch))) {
            return batch;
        }
        if (batchFileNumber != fileNumber) {
            fileNumber = batchFileNumber;
            indexesByDigest.clear();
            if (keepsFormatOf040) {
                LOGGER.warn("The log has no space for a copy of the definitions per range, so it stores one copy."
                        + " To return to release 0.4.0, free disk space and restart the node with this release first");
            }
        }
        List<Record> records = new ArrayList<>();
        IdentityHashMap<Object, Integer> indexesByIdentity = new IdentityHashMap<>();
        ToIntFunction<String> indexer = text -> indexesByIdentity.computeIfAbsent(text, _ -> addText(text, records));
        for (Record logRecord : batch) {
            if (logRecord instanceof ReplicaImage replica && hasDefinitions(replica)) {
                ImageDefinitions definitions = toReferences(replica.image().getDefinitions(), indexer);
                records.add(new ReplicaImage(
                        replica.replicaId(), replica.image().withDefinitions(RangeDefinitions.EMPTY), replica.write()));
                records.add(definitions);
            } else {
                records.add(logRecord);
            }
        }
        return records;
    }

    private static boolean hasDefinitions(Record logRecord) {
        return logRecord instanceof ReplicaImage replica
                && !replica.image().getDefinitions().equals(RangeDefinitions.EMPTY);
    }

    private boolean fitsWithCopies(List<Record> batch) throws IOException {
        long byteCount = 0;
        long copyBytes = 0;
        for (Record logRecord : batch) {
            if (logRecord instanceof ReplicaImage replica) {
                copyBytes += replica.image().getDefinitions().estimateEncodedBytes();
                byteCount += replica.image().estimateEncodedBytes()
                        + replica.write().entries().stream()
                                .mapToLong(Entry::getSizeBytes)
                                .sum();
            }
        }
        return byteCount + Math.min(copyBytes, MAX_MARGIN_BYTES) <= Math.min(Integer.MAX_VALUE, disk.getFreeBytes());
    }

    private static ImageDefinitions toReferences(RangeDefinitions definitions, ToIntFunction<String> indexer) {
        Catalog catalog = definitions.catalog();
        List<Integer> chunkIndexes = new ArrayList<>();
        catalog.getChunks().forEach(chunk -> chunkIndexes.add(indexer.applyAsInt(chunk.encode())));
        Map<Long, Integer> stagedIndexes = new TreeMap<>();
        definitions
                .stagedUpdates()
                .forEach((operationId, update) -> stagedIndexes.put(operationId, indexer.applyAsInt(update)));
        return new ImageDefinitions(catalog.getVersion(), catalog.getTimeZone(), chunkIndexes, stagedIndexes);
    }

    /** Returns the index of {@code text}, and adds it to {@code records} unless the current file has it. */
    private int addText(String text, List<Record> records) {
        String digest = HexFormat.of().formatHex(Checksums.createSha256().digest(text.getBytes(US_ASCII)));
        Integer index = indexesByDigest.get(digest);
        if (index == null) {
            index = indexesByDigest.size();
            indexesByDigest.put(digest, index);
            records.add(new SharedText(index, text));
        }
        return index;
    }
}
