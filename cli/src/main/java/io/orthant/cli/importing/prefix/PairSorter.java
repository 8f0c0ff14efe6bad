package io.orthant.cli.importing.prefix;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Sorts batches of additions by tag into the runs of a {@link SpoolFile}. Several threads may add batches at once. */
final class PairSorter {
    /** The heap of a tag's map entry and buffer, besides its characters. */
    private static final int TAG_OVERHEAD_BYTES = 192;

    /** The additions to some tags. A pair counts once for each batch that has it. */
    record Size(long pairCount, long byteCount) {
        static final Size ZERO = new Size(0, 0);

        Size plus(Size other) {
            return new Size(pairCount + other.pairCount, byteCount + other.byteCount);
        }
    }

    /** The encoded sets of one tag, each after its length. */
    private static final class TagBuffer extends ByteArrayOutputStream {
        long pairCount;

        ByteBuffer wrapBytes() {
            return ByteBuffer.wrap(buf, 0, count);
        }
    }

    private static final class RunBuffer {
        final Map<String, TagBuffer> buffersByTag = new HashMap<>();
        long byteCount;
    }

    private final SpoolFile file;
    private final long maxRunBytes;
    private final long maxTagCount;

    /** A thread takes one for each batch, so there are no more than threads. */
    private final Deque<RunBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

    private final NavigableMap<String, Size> sizesByTag = new TreeMap<>(TagNames.ORDER);

    /** @param heapBytes for all threads together */
    PairSorter(SpoolFile file, long heapBytes, int threadCount) {
        this.file = file;
        // A buffer may have twice the capacity that it uses.
        maxRunBytes = Math.min(heapBytes / 4 / threadCount, 128 << 20);
        maxTagCount = heapBytes / 2 / TAG_OVERHEAD_BYTES;
    }

    void addBatch(UpdateBatch batch) throws IOException {
        RunBuffer idle = idleBuffers.pollFirst();
        RunBuffer run = idle == null ? new RunBuffer() : idle;
        ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            TagBuffer buffer = run.buffersByTag.computeIfAbsent(update.getTag(), tag -> {
                run.byteCount += TAG_OVERHEAD_BYTES + tag.length();
                return new TagBuffer();
            });
            IdSet userIds = IdSets.collect(update.getIds());
            buffer.writeBytes(length.putInt(0, userIds.getByteCount()).array());
            buffer.writeBytes(userIds.toBytes());
            buffer.pairCount += userIds.getCardinality();
            run.byteCount += Integer.BYTES + userIds.getByteCount();
        }
        if (run.byteCount >= maxRunBytes) {
            writeRun(run);
        } else {
            idleBuffers.addFirst(run);
        }
    }

    /** Writes the remaining runs, and returns the size of each tag. The sizes do not depend on the order of the batches. */
    NavigableMap<String, Size> finishSorting() throws IOException {
        try {
            List.copyOf(idleBuffers).parallelStream().forEach(run -> {
                try {
                    writeRun(run);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        idleBuffers.clear();
        return sizesByTag;
    }

    private void writeRun(RunBuffer run) throws IOException {
        recordSizes(run);
        SpoolFile.RunWriter writer = file.new RunWriter();
        IdSetUnion union = new IdSetUnion();
        for (Map.Entry<String, TagBuffer> entry : run.buffersByTag.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(TagNames.ORDER))
                .toList()) {
            for (ByteBuffer sets = entry.getValue().wrapBytes(); sets.hasRemaining(); ) {
                byte[] bytes = new byte[sets.getInt()];
                sets.get(bytes);
                union.addSet(IdSet.fromBytes(bytes));
                if (union.isFull() || !sets.hasRemaining()) {
                    writer.writeEntry(entry.getKey(), union.takeUnion());
                }
            }
        }
        writer.finishRun();
    }

    private synchronized void recordSizes(RunBuffer run) {
        run.buffersByTag.forEach(
                (tag, buffer) -> sizesByTag.merge(tag, new Size(buffer.pairCount, buffer.size()), Size::plus));
        if (sizesByTag.size() > maxTagCount) {
            throw new IllegalArgumentException(
                    "the input has more than " + maxTagCount
                            + " tags, which do not fit the command's heap; raise -Xmx in ORTHANT_JAVA_OPTS; nothing was imported");
        }
    }
}
