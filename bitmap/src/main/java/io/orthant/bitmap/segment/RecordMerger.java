package io.orthant.bitmap.segment;

import io.orthant.bitmap.storage.TagKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Reads consecutive files of a range in one sequential pass each. */
final class RecordMerger {
    interface RecordHandler {
        void handleRecord(TagKey key, TagRecord tagRecord) throws IOException;
    }

    private RecordMerger() {}

    /** Passes one merged record per tag to {@code handler}, in ascending order. {@code files} has the oldest first. */
    static void mergeRecords(List<SegmentFile> files, RecordHandler handler) throws IOException {
        List<RecordReader> readers = new ArrayList<>();
        for (SegmentFile file : files) {
            RecordReader reader = file.openRecords();
            if (reader.readName()) {
                readers.add(reader);
            }
        }
        while (!readers.isEmpty()) {
            TagKey key = readers.getFirst().getKey();
            for (RecordReader reader : readers) {
                key = reader.compareName(key) < 0 ? reader.getKey() : key;
            }
            TagRecord merged = null;
            for (Iterator<RecordReader> iterator = readers.iterator(); iterator.hasNext(); ) {
                RecordReader reader = iterator.next();
                if (reader.compareName(key) == 0) {
                    merged = merged == null ? reader.readRecord() : merged.mergeWith(reader.readRecord());
                    if (!reader.readName()) {
                        iterator.remove();
                    }
                }
            }
            try {
                handler.handleRecord(key, Objects.requireNonNull(merged));
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }
    }
}
