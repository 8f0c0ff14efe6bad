package io.orthant.bitmap.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.SampleFilter;
import io.orthant.bitmap.rows.RowDictionary;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Removes from {@code register} the rows whose ID does not hash into a sample or, if {@code isExcluded}, those that do. */
record SampleStep(SampleFilter filter, boolean isExcluded, int register) implements TileStep {
    static Step create(Expression.Sample sample, boolean isExcluded, int register) {
        if (sample.fromBucket() == sample.toBucket()) {
            return isExcluded ? _ -> Operation.FINISHED : Step.fillRegister(register, 0);
        }
        try {
            ByteBuffer keys = ByteBuffer.wrap(
                    MessageDigest.getInstance("SHA-256").digest(sample.salt().getBytes(UTF_8)));
            return new SampleStep(
                    new SampleFilter(
                            keys.getInt(),
                            keys.getInt(),
                            computeFirstHash(sample.fromBucket()),
                            computeFirstHash(sample.toBucket()) - 1),
                    isExcluded,
                    register);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    @Override
    public void processTile(Window window, int tile) {
        long bitset = window.locateTile(register, tile);
        long sparseCost = Bitsets.count(bitset) * Costs.SAMPLE_ROW;
        if (sparseCost > Costs.SAMPLE_TILE) {
            filterAllRows(window, bitset, tile * Bitsets.BITS);
        } else if (sparseCost > 0) {
            filterMembers(window, bitset, tile * Bitsets.BITS);
        }
        window.workspace.cost += Costs.BITSET_TILE + Math.min(sparseCost, Costs.SAMPLE_TILE);
    }

    private void filterAllRows(Window window, long bitset, int firstRow) {
        int[] lowHalves = window.workspace.sampleLowHalves;
        int[] highHalves = window.workspace.sampleHighHalves;
        for (int offset = 0; offset < Bitsets.BITS; offset += lowHalves.length) {
            window.version.getDictionary().readIds(firstRow + offset, lowHalves, highHalves);
            filter.hashIds(lowHalves, highHalves, lowHalves.length);
            for (int index = 0; index < lowHalves.length; index += Long.SIZE) {
                long address = bitset + (offset + index) / Byte.SIZE;
                Memory.putLong(address, Memory.getLong(address) & ~findRemovedBits(lowHalves, index));
            }
        }
    }

    private void filterMembers(Window window, long bitset, int firstRow) {
        int[] lowHalves = window.workspace.sampleLowHalves;
        int[] highHalves = window.workspace.sampleHighHalves;
        char[] offsets = window.workspace.sampleOffsets;
        RowDictionary dictionary = window.version.getDictionary();
        for (int offset = 0; offset < Bitsets.BITS; ) {
            int count = 0;
            for (; offset < Bitsets.BITS && count <= lowHalves.length - Long.SIZE; offset += Long.SIZE) {
                for (long word = Memory.getLong(bitset + offset / Byte.SIZE); word != 0; word &= word - 1) {
                    offsets[count++] = (char) (offset + Long.numberOfTrailingZeros(word));
                }
            }
            for (int index = 0; index < count; index++) {
                long id = dictionary.getId(firstRow + offsets[index]);
                lowHalves[index] = (int) id;
                highHalves[index] = (int) (id >>> Integer.SIZE);
            }
            filter.hashIds(lowHalves, highHalves, count);
            for (int index = 0; index < count; index += Long.SIZE) {
                long validBits = -1L >>> Math.max(0, index + Long.SIZE - count);
                for (long word = findRemovedBits(lowHalves, index) & validBits; word != 0; word &= word - 1) {
                    Bitsets.clearBit(bitset, offsets[index + Long.numberOfTrailingZeros(word)]);
                }
            }
        }
    }

    private long findRemovedBits(int[] hashes, int fromIndex) {
        long selectedBits = filter.selectHashes(hashes, fromIndex);
        return isExcluded ? selectedBits : ~selectedBits;
    }

    private static int computeFirstHash(int bucket) {
        return (int) Math.ceilDiv((long) bucket << Integer.SIZE, Expression.Sample.BUCKET_COUNT);
    }
}
