package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeSegment;
import io.orthant.bitmap.memory.Scratch;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * Counts for each row of a range how many of a pattern's cold tags have it, with one bitset per binary digit. The later windows of a
 * pass read these bitsets, so that a tag which cannot stay resident is read from its file once. A count saturates at all ones.
 */
final class ColdMatchCounts {
    /** The limit for all patterns of a pass. A further pattern loads its cold tags for each window. */
    static final long MAX_TOTAL_BYTES = 64 << 20;

    /** The positions of the added tags among the pattern's matches. */
    private final BitSet addedMatches = new BitSet();

    private final long[] digitWords = new long[Bitsets.WORDS];
    private final MemoryAccount account;
    private final NativeSegment segment;
    private final int digitCount;
    private final long digitBytes;
    private final int firstRegister;

    /** @param threshold the count from which a higher one makes no difference */
    ColdMatchCounts(Window window, MemoryAccount account, int threshold) {
        this.account = account;
        digitCount = countDigits(threshold);
        digitBytes = computeDigitBytes(window);
        long byteCount = computeBytes(window, threshold);
        account.reserveBytes(byteCount);
        segment = NativeSegment.acquire(byteCount);
        Native.fill(segment.getAddress(), digitCount * digitBytes, 0);
        window.workspace.cost += (long) digitCount * window.version.getTileCount() * Costs.SCRATCH_TILE;
        firstRegister = window.addRangeRegisters(segment.getAddress(), digitBytes, digitCount);
    }

    static long computeBytes(Window window, int threshold) {
        return NativeSegment.roundBytes(countDigits(threshold) * computeDigitBytes(window));
    }

    long getByteCount() {
        return segment.getByteCount();
    }

    boolean hasMatch(int matchIndex) {
        return addedMatches.get(matchIndex);
    }

    /** Returns a step that adds the tag in all tiles of the range. */
    Step createAdditionStep(int matchIndex, TagKey key) {
        addedMatches.set(matchIndex);
        return window -> {
            window.workspace.reserveBytes(TagView.computeDecodingBytes(window.version.getTileCount()));
            window.workspace.cost += Costs.COLD_LOAD;
            RowSet rows = window.version.readRows(key);
            Iterator<IdSet> parts = rows.iterator();
            long[] words = new long[Bitsets.WORDS];
            return () -> {
                if (parts.hasNext()) {
                    for (IdSet.Cursor tile = parts.next().openCursor(); tile.next(); ) {
                        tile.copyWords(words);
                        addTile(tile.getChunkIndex(), words);
                        window.workspace.cost += Costs.RESULT_TILE;
                    }
                }
                return parts.hasNext();
            };
        };
    }

    /** Returns registers in which each row occurs as often as its count says: that of digit {@code i} is listed 2^i times. */
    List<Integer> listAddends() {
        List<Integer> registers = new ArrayList<>();
        int usedDigitCount = Math.min(digitCount, countDigits(addedMatches.cardinality()));
        for (int digit = 0; digit < usedDigitCount; digit++) {
            registers.addAll(Collections.nCopies(1 << digit, firstRegister + digit));
        }
        return registers;
    }

    void release() {
        account.releaseBytes(segment.getByteCount());
        segment.release();
    }

    /** Adds {@code carries} to the lowest digit, and overwrites them. */
    private void addTile(long tile, long[] carries) {
        long address = segment.getAddress() + tile * Bitsets.BYTES;
        boolean hasCarry = true;
        for (int digit = 0; digit < digitCount && hasCarry; digit++) {
            Memory.read(address + digit * digitBytes, digitWords);
            hasCarry = addCarries(digitWords, carries);
            Memory.write(address + digit * digitBytes, digitWords);
        }
        for (int digit = 0; digit < digitCount && hasCarry; digit++) {
            Memory.read(address + digit * digitBytes, digitWords);
            setBits(digitWords, carries);
            Memory.write(address + digit * digitBytes, digitWords);
        }
    }

    /** Leaves the carries into the next digit in {@code carries}, and returns whether there are any. */
    private static boolean addCarries(long[] words, long[] carries) {
        long allCarries = 0;
        for (int index = 0; index < words.length; index++) {
            long carry = words[index] & carries[index];
            words[index] ^= carries[index];
            carries[index] = carry;
            allCarries |= carry;
        }
        return allCarries != 0;
    }

    private static void setBits(long[] words, long[] bits) {
        for (int index = 0; index < words.length; index++) {
            words[index] |= bits[index];
        }
    }

    private static int countDigits(int count) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(count);
    }

    private static long computeDigitBytes(Window window) {
        return (long) window.version.getTileCount() * Bitsets.BYTES + Scratch.PADDING_BYTES;
    }
}
