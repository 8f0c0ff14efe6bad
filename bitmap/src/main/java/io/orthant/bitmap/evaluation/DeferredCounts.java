package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagCursor;
import java.util.Arrays;

/**
 * One {@link Program} per chunk of a window. Plans record their counts one after another, each while its cursors and tables
 * are in the CPU cache. The programs then run chunk by chunk, each while its bitsets are. See journal/shared-passes.md.
 */
final class DeferredCounts {
    /** 1.5 MiB; the chunks of further edited arrays are counted at once. */
    private static final int MAX_LIST_BLOCKS = 192;

    private static final int NOT_RECORDING = -1;

    private final Program[] programs = new Program[TagCursor.WINDOW_CHUNKS];
    private final Scratch listBlocks = new Scratch();

    /** Has a bit for each program with instructions. */
    private int pendingPrograms;

    private int countIndex = NOT_RECORDING;
    private long nextList;
    private int freeListBytes;

    DeferredCounts() {
        Arrays.setAll(programs, _ -> new Program());
    }

    /** Lets the plan with this index into the counts defer its passes. */
    void startRecording(int newCountIndex) {
        countIndex = newCountIndex;
    }

    boolean isRecording() {
        return countIndex != NOT_RECORDING;
    }

    int getCountIndex() {
        return countIndex;
    }

    Program provideProgram(long chunkIndex) {
        int offset = (int) chunkIndex & (TagCursor.WINDOW_CHUNKS - 1);
        pendingPrograms |= 1 << offset;
        return programs[offset];
    }

    /** Returns memory for {@code valueCount} values that stays valid until the programs have run, or 0. */
    long allocateList(int valueCount) {
        int byteCount = valueCount * Character.BYTES;
        int requiredBytes = byteCount + ValueLists.OVERRUN_BYTES;
        if (requiredBytes > freeListBytes) {
            if (!isRecording() || requiredBytes > Bitsets.BYTES || listBlocks.getDepth() == MAX_LIST_BLOCKS) {
                return 0;
            }
            nextList = listBlocks.push();
            freeListBytes = Bitsets.BYTES;
        }
        freeListBytes -= byteCount;
        nextList += byteCount;
        return nextList - byteCount;
    }

    /** Adds the deferred cardinalities to {@code counts}. It must precede any load of a chunk of another window. */
    void runPrograms(long[] counts) {
        for (int pending = pendingPrograms; pending != 0; pending &= pending - 1) {
            programs[Integer.numberOfTrailingZeros(pending)].run(counts);
        }
        reset();
    }

    void reset() {
        for (; pendingPrograms != 0; pendingPrograms &= pendingPrograms - 1) {
            programs[Integer.numberOfTrailingZeros(pendingPrograms)].reset();
        }
        countIndex = NOT_RECORDING;
        freeListBytes = 0;
        listBlocks.popTo(0);
    }
}
