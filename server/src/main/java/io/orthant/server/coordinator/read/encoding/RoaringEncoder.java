package io.orthant.server.coordinator.read.encoding;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes the 64-bit portable format of RoaringFormatSpec without holding the bitmap.
 *
 * <p>The format starts with the number of buckets (2^32 IDs each), and a bucket with the cardinality of each of its chunks.
 * So the encoder first reads the summary of the whole audience to count buckets, and then keeps the summary one bucket
 * ahead of the IDs. It checks each chunk against the summary, so the output is valid or the export fails.
 */
public final class RoaringEncoder implements ExportEncoder {
    private static final int COOKIE_WITHOUT_RUNS = 12_346;
    private static final int BITSET_BYTES = IdSet.CHUNK_SIZE / Byte.SIZE;

    /** A summary of up to this many chunks (2^30 dense IDs, 128 KiB) is kept instead of being read twice. */
    private static final int MAX_RETAINED_CHUNK_COUNT = 16_384;

    /** The key of a bucket, the cookie and the number of chunks. */
    private static final int BUCKET_HEADER_BYTES = 3 * Integer.BYTES;

    /** The key and cardinality of a chunk, and its offset. */
    private static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;

    private enum Phase {
        COUNTING_BUCKETS,
        WRITING_BUCKET_COUNT,
        WRITING_BUCKETS
    }

    private Phase phase = Phase.COUNTING_BUCKETS;
    private long byteCount = Long.BYTES;
    private long remainingBucketCount;
    private long lastCountedBucket = -1;
    private boolean isSummaryRetained = true;
    private boolean isSummaryAtEnd;

    /** The summary of the chunks that are not written yet starts at {@code chunkIndex}. */
    private long[] chunks = new long[0];

    private int chunkIndex;

    /** The number of chunks that the last bucket header has announced and that are not written yet. */
    private int announcedCount;

    private IdSet.@Nullable Cursor cursor;
    private boolean areIdsAtEnd;

    @Override
    public void addIds(@Nullable IdSet ids) {
        areIdsAtEnd = ids == null;
        cursor = ids == null ? null : ids.openCursor();
    }

    @Override
    public void addSummary(long @Nullable [] newChunks) {
        if (newChunks == null) {
            isSummaryAtEnd = phase != Phase.COUNTING_BUCKETS || isSummaryRetained;
            phase = phase == Phase.COUNTING_BUCKETS ? Phase.WRITING_BUCKET_COUNT : phase;
            return;
        }
        if (phase == Phase.COUNTING_BUCKETS) {
            for (long chunk : newChunks) {
                if (getBucket(chunk) != lastCountedBucket) {
                    lastCountedBucket = getBucket(chunk);
                    remainingBucketCount++;
                    byteCount += BUCKET_HEADER_BYTES;
                }
                byteCount += (long) CHUNK_HEADER_BYTES + getContainerBytes(chunk);
            }
            isSummaryRetained &= chunks.length + newChunks.length <= MAX_RETAINED_CHUNK_COUNT;
            if (!isSummaryRetained) {
                chunks = new long[0];
                return;
            }
        }
        int keptCount = chunks.length - chunkIndex;
        chunks = Arrays.copyOfRange(chunks, chunkIndex, chunks.length + newChunks.length);
        System.arraycopy(newChunks, 0, chunks, keptCount, newChunks.length);
        chunkIndex = 0;
    }

    @Override
    public Long findByteCount() {
        return byteCount;
    }

    @Override
    public Step encodeNext() {
        if (phase == Phase.COUNTING_BUCKETS) {
            return Signal.NEEDS_SUMMARY;
        }
        Step pendingSignal = phase == Phase.WRITING_BUCKETS ? findPendingSignal() : null;
        if (pendingSignal != null) {
            return pendingSignal;
        }
        ByteBuffer output = allocateBuffer(PIECE_BYTES);
        if (phase == Phase.WRITING_BUCKET_COUNT) {
            output.putLong(remainingBucketCount);
            phase = Phase.WRITING_BUCKETS;
        }
        Step step = null;
        while (step == null && output.remaining() >= BITSET_BYTES) {
            if (announcedCount > 0) {
                step = writeChunk(output);
            } else if (!isSummaryAtEnd
                    && (chunkIndex == chunks.length
                            || getBucket(chunks[chunkIndex]) == getBucket(chunks[chunks.length - 1]))) {
                step = Signal.NEEDS_SUMMARY;
            } else if (chunkIndex == chunks.length) {
                step = checkEnd();
            } else {
                output = writeBucketHeader(output);
            }
        }
        return step == null || (output.position() > 0 && step != Signal.INCONSISTENT)
                ? new Output(output.flip())
                : step;
    }

    /** Returns what the caller must do before there can be any output, so that no buffer is allocated in vain. */
    private @Nullable Signal findPendingSignal() {
        if (announcedCount > 0) {
            return cursor == null && !areIdsAtEnd ? Signal.NEEDS_IDS : null;
        }
        return isSummaryAtEnd && chunkIndex == chunks.length ? checkEnd() : null;
    }

    /** Returns {@code output}, or a larger copy if the header, of at most 512 KiB, does not fit. */
    private ByteBuffer writeBucketHeader(ByteBuffer output) {
        long bucket = getBucket(chunks[chunkIndex]);
        while (chunkIndex + announcedCount < chunks.length
                && getBucket(chunks[chunkIndex + announcedCount]) == bucket) {
            announcedCount++;
        }
        remainingBucketCount--;
        int headerBytes = BUCKET_HEADER_BYTES + announcedCount * CHUNK_HEADER_BYTES;
        // Offsets count from the cookie.
        int offset = headerBytes - Integer.BYTES;
        ByteBuffer target = output.remaining() >= headerBytes
                ? output
                : allocateBuffer(output.position() + headerBytes).put(output.flip());
        target.putInt((int) bucket).putInt(COOKIE_WITHOUT_RUNS).putInt(announcedCount);
        for (int index = chunkIndex; index < chunkIndex + announcedCount; index++) {
            target.putChar((char) (chunks[index] >>> IdInterval.CHUNK_BITS)).putChar((char) chunks[index]);
        }
        for (int index = chunkIndex; index < chunkIndex + announcedCount; index++) {
            target.putInt(offset);
            offset += getContainerBytes(chunks[index]);
        }
        return target;
    }

    /** Returns null if it has written a chunk. */
    private @Nullable Signal writeChunk(ByteBuffer output) {
        IdSet.Cursor chunk = advanceChunk();
        if (chunk == null) {
            return areIdsAtEnd ? Signal.INCONSISTENT : Signal.NEEDS_IDS;
        }
        if (chunk.getBaseId() + (chunk.getCardinality() - 1) != chunks[chunkIndex]) {
            return Signal.INCONSISTENT;
        }
        // An IdSet switches from arrays to bitsets at the same cardinality as the format does.
        if (chunk.isArray()) {
            for (int index = 0; index < chunk.getCardinality(); index++) {
                output.putChar(chunk.getValue(index));
            }
        } else {
            for (int index = 0; index < IdSet.WORD_COUNT; index++) {
                output.putLong(chunk.getWord(index));
            }
        }
        chunkIndex++;
        announcedCount--;
        return null;
    }

    private Signal checkEnd() {
        if (remainingBucketCount != 0 || advanceChunk() != null) {
            return Signal.INCONSISTENT;
        }
        return areIdsAtEnd ? Signal.END : Signal.NEEDS_IDS;
    }

    private IdSet.@Nullable Cursor advanceChunk() {
        if (cursor != null && !cursor.next()) {
            cursor = null;
        }
        return cursor;
    }

    private static int getContainerBytes(long chunk) {
        return Math.min(BITSET_BYTES, ((char) chunk + 1) * Character.BYTES);
    }

    private static long getBucket(long chunk) {
        return chunk >>> Integer.SIZE;
    }

    private static ByteBuffer allocateBuffer(int byteCount) {
        return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }
}
