package io.orthant.bitmap.segment;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.DenseChunks;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.TagKey;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts the segment files of format 1 of one range to a base file of the current format. */
public final class Version1Converter implements AutoCloseable {
    private final IdInterval interval;
    private final List<InputFile> inputs = new ArrayList<>();
    private final List<Version1File> files = new ArrayList<>();

    public Version1Converter(IdInterval interval) {
        this.interval = interval;
    }

    /** Looks at the header only. If damage has changed it, the reader of either format refuses the file. */
    public static boolean isVersion1(String name, InputFile input) throws CorruptSegmentException {
        return VerifiedFile.readUnverified(name, input, 0, SegmentFile.HEADER_BYTES)
                        .getLong()
                == SegmentFile.encodeHeader(1);
    }

    /** Verifies the range's next file, starting with the base file. Takes over {@code input}. */
    public void addFile(String name, InputFile input) throws IOException {
        inputs.add(input);
        files.add(new Version1File(name, input, interval));
    }

    /** Adds the known users of the files to {@code chunks}. */
    public void collectDenseChunks(DenseChunks chunks) throws CorruptSegmentException {
        forEachSlice(TagKey.KNOWN_USERS, members -> chunks.addUsers(members.openCursor()));
    }

    /**
     * Holds the whole range in {@code heap} meanwhile. The result has no deleted user and no dropped tag.
     *
     * @param clockMillis the range's clock, which counts as the time of each tag's last add, since format 1 has none
     */
    public void writeBaseFile(NativeHeap heap, long nowMillis, long clockMillis, WritableByteChannel channel)
            throws IOException {
        try (RangeStore store = RangeStore.create(heap, interval)) {
            store.setClockMillis(clockMillis);
            copyTags(store);
            Checkpoint checkpoint =
                    store.beginCheckpoint(store.getVersion().getDictionary().needsRenumbering());
            try {
                new CheckpointWriter(checkpoint, new PurgeState(nowMillis, false), channel)
                        .writeFile(List.of(), 0, true);
            } finally {
                store.abortCheckpoint(checkpoint);
            }
        }
    }

    @Override
    public void close() {
        inputs.forEach(InputFile::close);
    }

    private void copyTags(RangeStore store) throws CorruptSegmentException {
        // The known users come first, so that rows are assigned in the order of the IDs.
        copyTag(TagKey.KNOWN_USERS, store);
        Set<TagKey> keys = new TreeSet<>();
        files.forEach(file -> keys.addAll(file.getKeys()));
        for (TagKey key : keys) {
            if (!key.isInternal()) {
                copyTag(key, store);
            }
        }
    }

    private void copyTag(TagKey key, RangeStore store) throws CorruptSegmentException {
        Kind kind = key.isInternal() ? Kind.ADD_KNOWN_USERS : Kind.ADD;
        String tag = key.isInternal() ? UpdateBatch.NO_TAG : key.toString();
        forEachSlice(
                key,
                members -> store.apply(
                        new UpdateBatch.Builder().append(kind, tag, members).build()));
    }

    private void forEachSlice(TagKey key, Consumer<IdSet> visitor) throws CorruptSegmentException {
        NavigableSet<Long> firstIds = new TreeSet<>(List.of(interval.firstId()));
        for (Version1File file : files) {
            firstIds.addAll(file.listSliceStarts(key));
        }
        for (long firstId : firstIds) {
            Long nextId = firstIds.higher(firstId);
            IdSet members = readMembers(key, new IdInterval(firstId, nextId == null ? interval.lastId() : nextId - 1));
            if (members != null) {
                visitor.accept(members);
            }
        }
    }

    private @Nullable IdSet readMembers(TagKey key, IdInterval slice) throws CorruptSegmentException {
        IdSet members = null;
        for (Version1File file : files) {
            members = file.applyRecord(key, slice, members);
        }
        return members;
    }
}
