package io.orthant.server.replica.maintenance;

import io.orthant.raft.Entry;
import io.orthant.raft.RaftLog;
import io.orthant.raft.SpilledEntries;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entries that a leader has trimmed from its log and still owes to one member. Only the loop calls it. */
final class LogSpill implements SpilledEntries {
    private static final long MAX_BLOCK_BYTES = 1 << 20;

    /** The blocks of one call of {@link #appendEntries}. */
    private static final class Batch {
        /** One for each retained block, and one for a running write or read. */
        int referenceCount;

        /** By block; empty once {@link #file} has them. */
        List<List<Entry>> unwrittenBlocks = new ArrayList<>();

        @Nullable
        SpillFile file;
    }

    /** The offsets count the sizes of all entries of this spill. */
    private record Block(long firstIndex, long startOffset, long endOffset, Batch batch, int indexInBatch) {}

    private final Environment environment;
    private final Runnable onRead;
    private final NavigableMap<Long, Block> blocksByLastIndex = new TreeMap<>();
    private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();
    private long baseIndex;
    private long lastIndex;
    private long endOffset;
    private long unwrittenBytes;
    private int fileCount;
    private boolean isReading;
    private @Nullable Block loadedBlock;
    private List<Entry> loadedEntries = List.of();
    private @Nullable IOException failure;

    LogSpill(Environment environment, long baseIndex, long baseTerm, Runnable onRead) {
        this.environment = environment;
        this.baseIndex = baseIndex;
        this.onRead = onRead;
        lastIndex = baseIndex;
        termsByFirstIndex.put(baseIndex, baseTerm);
    }

    @Override
    public long getBaseIndex() {
        return baseIndex;
    }

    @Override
    public long getTerm(long index) {
        return Objects.requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
    }

    @Override
    public long getBytesBetween(long afterIndex, long throughIndex) {
        long firstIndex = Math.max(afterIndex, baseIndex) + 1;
        long endIndex = Math.min(throughIndex, lastIndex);
        return firstIndex > endIndex
                ? 0
                : getBlock(endIndex).endOffset() - getBlock(firstIndex).startOffset();
    }

    @Override
    public List<Entry> pollEntries(long firstIndex) {
        Block block = getBlock(firstIndex);
        SpillFile file = block.batch().file;
        List<Entry> entries;
        if (file == null) {
            entries = block.batch().unwrittenBlocks.get(block.indexInBatch());
        } else if (block.equals(loadedBlock)) {
            entries = loadedEntries;
            loadedBlock = null;
            loadedEntries = List.of();
        } else {
            startRead(block, file);
            return List.of();
        }
        return entries.subList((int) (firstIndex - block.firstIndex()), entries.size());
    }

    /** Returns the heap of the entries whose write is running. */
    long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    int getFileCount() {
        return fileCount;
    }

    /** Returns the error of a write or a read. The owner must then close this spill. */
    @Nullable
    IOException getFailure() {
        return failure;
    }

    /** Adds the entries of {@code log} that follow those of this spill, through {@code throughIndex}. */
    void appendEntries(RaftLog log, long throughIndex, String fileName) {
        Batch batch = new Batch();
        long startOffset = endOffset;
        while (lastIndex < throughIndex) {
            long firstIndex = lastIndex + 1;
            List<Entry> entries = log.getEntries(firstIndex, throughIndex, MAX_BLOCK_BYTES);
            for (Entry entry : entries) {
                if (entry.term() != getTerm(lastIndex++)) {
                    termsByFirstIndex.put(lastIndex, entry.term());
                }
            }
            long byteCount = log.getBytesBetween(firstIndex - 1, lastIndex);
            blocksByLastIndex.put(
                    lastIndex,
                    new Block(firstIndex, endOffset, endOffset + byteCount, batch, batch.unwrittenBlocks.size()));
            batch.unwrittenBlocks.add(entries);
            batch.referenceCount++;
            endOffset += byteCount;
        }
        startWrite(batch, endOffset - startOffset, fileName);
    }

    /** Releases the blocks that end at or before {@code index}. */
    void trimPrefix(long index) {
        while (!blocksByLastIndex.isEmpty() && blocksByLastIndex.firstKey() <= index) {
            Map.Entry<Long, Block> first = blocksByLastIndex.pollFirstEntry();
            baseIndex = first.getKey();
            releaseBatch(first.getValue().batch());
        }
    }

    void close() {
        trimPrefix(lastIndex);
    }

    private Block getBlock(long index) {
        return Objects.requireNonNull(blocksByLastIndex.ceilingEntry(index)).getValue();
    }

    private void startWrite(Batch batch, long byteCount, String fileName) {
        List<List<Entry>> blocks = batch.unwrittenBlocks;
        batch.referenceCount++;
        unwrittenBytes += byteCount;
        fileCount++;
        environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                SpillFile file = SpillFile.writeBlocks(environment.disk(), fileName, blocks);
                environment.loop().execute(() -> {
                    batch.file = file;
                    batch.unwrittenBlocks = List.of();
                    unwrittenBytes -= byteCount;
                    releaseBatch(batch);
                });
            } catch (IOException e) {
                reportFailure(e, batch);
            }
        });
    }

    private void startRead(Block block, SpillFile file) {
        if (isReading) {
            return;
        }
        isReading = true;
        block.batch().referenceCount++;
        environment.workers().execute(Priority.WRITE, () -> {
            try {
                List<Entry> entries = file.readBlock(block.indexInBatch());
                environment.loop().execute(() -> {
                    isReading = false;
                    loadedBlock = block;
                    loadedEntries = entries;
                    releaseBatch(block.batch());
                    onRead.run();
                });
            } catch (IOException e) {
                reportFailure(e, block.batch());
            }
        });
    }

    /** Runs on a worker. */
    private void reportFailure(IOException error, Batch batch) {
        environment.loop().execute(() -> {
            failure = error;
            releaseBatch(batch);
        });
    }

    private void releaseBatch(Batch batch) {
        if (--batch.referenceCount == 0) {
            fileCount--;
            if (batch.file != null) {
                // Closing a deleted file frees its blocks, which takes too long for the loop.
                environment.workers().execute(Priority.BACKGROUND, batch.file::close);
            }
        }
    }
}
