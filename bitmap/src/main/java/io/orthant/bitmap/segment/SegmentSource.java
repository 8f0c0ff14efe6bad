package io.orthant.bitmap.segment;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.EditSequence;
import io.orthant.bitmap.storage.HeapFootprint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.StoreBuilder;
import io.orthant.bitmap.storage.StoredTag;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagSource;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.bitmap.values.ValueSequence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The files of one checkpoint of a range: a base file, then delta files from the oldest to the newest. Thread-safe. */
public final class SegmentSource implements TagSource {
    private final List<SegmentFile> files;
    private final Consumer<CorruptSegmentException> damageListener;

    /** @param damageListener learns, on the reader's thread, why {@link #readTag} fails */
    public SegmentSource(List<SegmentFile> files, Consumer<CorruptSegmentException> damageListener) {
        this.files = List.copyOf(files);
        this.damageListener = damageListener;
    }

    /** Returns the files of the last checkpoint of {@code store}. */
    public static List<SegmentFile> listFiles(RangeStore store) {
        return store.getSource() instanceof SegmentSource source ? source.files : List.of();
    }

    /** See {@link SegmentFile#getExpandedByteCount}. */
    public static long countBytes(List<SegmentFile> files) {
        long byteCount = 0;
        for (SegmentFile file : files) {
            byteCount += file.getExpandedByteCount();
        }
        return byteCount;
    }

    /** Reads and verifies all files. Tags become resident while {@code heap} has room. The store retains the files. */
    public RangeStore loadStore(NativeHeap heap, IdInterval interval) throws IOException {
        StoreBuilder loader = new StoreBuilder(heap, interval, loadDictionary(heap, interval), this);
        try {
            RecordMerger.mergeRecords(files, (key, tagRecord) -> {
                if (tagRecord.kind() == TagRecord.Kind.DROPPED) {
                    return;
                }
                if (heap.hasRoom() || key.isAlwaysResident()) {
                    loader.addTag(key, tagRecord.content(), tagRecord.addSeconds());
                } else {
                    loader.addColdTag(key, tagRecord.content().values() != null, tagRecord.addSeconds());
                }
            });
        } catch (IOException | RuntimeException e) {
            loader.abort();
            throw e;
        }
        return loader.finish();
    }

    /** Returns a store that retains the files, but has none of their content. It stands in for the result of {@link #loadStore}, and must not be read. */
    public RangeStore createPlaceholder(NativeHeap heap, IdInterval interval) {
        return new StoreBuilder(heap, interval, RowDictionary.create(heap, interval), this).finish();
    }

    @Override
    public StoredTag readTag(TagKey key) {
        TagRecord merged = TagRecord.ofEdits(EditSequence.EMPTY, null, 0);
        try {
            for (int index = files.size() - 1; index >= 0 && merged.kind() == TagRecord.Kind.EDITED; index--) {
                TagRecord earlier = files.get(index).findRecord(key);
                merged = earlier == null ? merged : earlier.mergeWith(merged);
            }
        } catch (CorruptSegmentException e) {
            throw reportDamage(key, e);
        }
        RowSet rows = readReporting(key, merged.content()::computeMembers);
        ValueSequence values = merged.content().values();
        return new StoredTag(
                new RowSet(rows.getPartCount(), index -> readReporting(key, () -> rows.readPart(index))),
                EditSequence.EMPTY,
                values == null
                        ? null
                        : () -> {
                            ValueSequence.Reader reader = readReporting(key, values::openReader);
                            return visitor -> readReporting(key, () -> reader.readSlice(visitor));
                        });
    }

    @Override
    public long addIndexesTo(HeapFootprint footprint) {
        // Most versions share the whole source, which spares the lookup of each file.
        if (footprint.addPart(this, 1) == 0) {
            return 0;
        }
        long byteCount = 0;
        for (SegmentFile file : files) {
            byteCount += footprint.addPart(file, file.getHeapBytes());
        }
        return byteCount;
    }

    @Override
    public void retain() {
        files.forEach(SegmentFile::retain);
    }

    @Override
    public void release() {
        files.forEach(SegmentFile::release);
    }

    private <T> T readReporting(TagKey key, Supplier<T> reader) {
        try {
            return reader.get();
        } catch (UncheckedIOException e) {
            throw e.getCause() instanceof CorruptSegmentException damage ? reportDamage(key, damage) : e;
        }
    }

    private UnreadableTagException reportDamage(TagKey key, CorruptSegmentException damage) {
        damageListener.accept(damage);
        return new UnreadableTagException("cannot load tag '" + key + "': " + damage.getMessage(), damage);
    }

    private RowDictionary loadDictionary(NativeHeap heap, IdInterval interval) throws IOException {
        RowDictionary dictionary = RowDictionary.create(heap, interval);
        try {
            for (SegmentFile file : files) {
                file.readDictionaryChanges(dictionary);
            }
            return dictionary;
        } catch (IOException e) {
            dictionary.release();
            throw e;
        }
    }
}
