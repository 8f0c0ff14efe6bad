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
import java.util.List;

/** The rows whose ID hashes into a sample. */
record SampleCondition(SampleFilter filter, boolean isEmpty) implements Condition {
    static SampleCondition of(Expression.Sample sample) {
        try {
            ByteBuffer keys = ByteBuffer.wrap(
                    MessageDigest.getInstance("SHA-256").digest(sample.salt().getBytes(UTF_8)));
            return new SampleCondition(
                    new SampleFilter(
                            keys.getInt(),
                            keys.getInt(),
                            computeFirstHash(sample.fromBucket()),
                            computeFirstHash(sample.toBucket()) - 1),
                    sample.fromBucket() == sample.toBucket());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    @Override
    public List<Expression.TagTerm> listTagTerms() {
        return List.of();
    }

    @Override
    public boolean acceptsUntaggedRows() {
        return true;
    }

    @Override
    public Filter openFilter(Context context) {
        Workspace workspace = context.getWorkspace();
        RowDictionary dictionary = context.getVersion().getDictionary();
        return new Filter() {
            @Override
            public long getTileCost() {
                return Costs.SAMPLE_TILE;
            }

            @Override
            public void filterTile(long bitset, int tile) {
                long sparseCost = Bitsets.count(bitset) * Costs.SAMPLE_ROW;
                if (isEmpty) {
                    Bitsets.fill(bitset, 0);
                } else if (sparseCost > Costs.SAMPLE_TILE) {
                    filterAllRows(workspace, dictionary, bitset, tile * Bitsets.BITS);
                } else if (sparseCost > 0) {
                    filterMembers(workspace, dictionary, bitset, tile * Bitsets.BITS);
                }
                workspace.cost += Costs.SCRATCH_TILE + Math.min(sparseCost, Costs.SAMPLE_TILE);
            }

            @Override
            public boolean testRow(int row) {
                return !isEmpty && filter.selectsId(dictionary.getId(row));
            }
        };
    }

    private void filterAllRows(Workspace workspace, RowDictionary dictionary, long bitset, int firstRow) {
        int[] lowHalves = workspace.sampleLowHalves;
        int[] highHalves = workspace.sampleHighHalves;
        for (int offset = 0; offset < Bitsets.BITS; offset += lowHalves.length) {
            dictionary.readIds(firstRow + offset, lowHalves, highHalves);
            filter.hashIds(lowHalves, highHalves, lowHalves.length);
            for (int index = 0; index < lowHalves.length; index += Long.SIZE) {
                long address = bitset + (offset + index) / Byte.SIZE;
                Memory.putLong(address, Memory.getLong(address) & filter.selectHashes(lowHalves, index));
            }
        }
    }

    private void filterMembers(Workspace workspace, RowDictionary dictionary, long bitset, int firstRow) {
        int[] lowHalves = workspace.sampleLowHalves;
        int[] highHalves = workspace.sampleHighHalves;
        char[] offsets = workspace.sampleOffsets;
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
                for (long word = ~filter.selectHashes(lowHalves, index) & validBits; word != 0; word &= word - 1) {
                    Bitsets.clearBit(bitset, offsets[index + Long.numberOfTrailingZeros(word)]);
                }
            }
        }
    }

    private static int computeFirstHash(int bucket) {
        return (int) Math.ceilDiv((long) bucket << Integer.SIZE, Expression.Sample.BUCKET_COUNT);
    }
}
